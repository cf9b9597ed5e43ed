package io.stillframe.cli;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.RepairCalls.RepairRanges;
import io.stillframe.backup.api.RepairCalls.RepairReport;
import io.stillframe.machine.NettyEnvironment;
import io.stillframe.meta.Admin;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.rpc.Self;
import io.stillframe.rpc.server.RpcServer;
import io.stillframe.runtime.Futures;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A command's one node, a stand-in, stops serving for a while. */
class RemoteTest {
    private final NettyEnvironment environment = NettyEnvironment.forClient(null);
    private final RpcServer node = new RpcServer(environment, Self.OPERATOR);
    private final AtomicInteger looksUntilServing = new AtomicInteger();
    private String address;
    private Remote remote;

    @BeforeEach
    void start() throws IOException {
        address = "127.0.0.1:" + ProcessCluster.freePort();
        node.onCall(
                Admin.Describe.class,
                Role.READ,
                _ -> completedFuture(new Admin.Description(
                        1, "c", looksUntilServing.getAndDecrement() <= 0, "its disk", null, false)));
        node.listen(address);
        remote = new Remote(List.of(address), null);
    }

    @AfterEach
    void stop() {
        remote.close();
        node.close();
        environment.close();
    }

    /** The second answer is what a node of 0.7.0 gives, even for a call that it has passed on. */
    @ParameterizedTest
    @CsvSource({"UNKNOWN, lost the connection", "UNAVAILABLE, the metadata group has no leader"})
    void aJobThatMayHaveStartedIsAskedAfterThroughTheOutageAndNeverDenied(ErrorCode code, String reason) {
        AtomicInteger attempts = new AtomicInteger();
        node.onCall(JobCalls.StartFingerprint.class, Role.ADMIN, _ -> {
            looksUntilServing.set(2);
            return attempts.incrementAndGet() == 1
                    ? Futures.failed(code, reason)
                    : Futures.failed(ErrorCode.NOPERM, "revoked");
        });

        assertThatThrownBy(() -> remote.call(new JobCalls.StartFingerprint(1, JobCalls.NEWEST)))
                .hasMessageContaining("the job may or may not have started");
        assertThat(attempts).hasValue(2);
    }

    @Test
    void aFailureAfterAChangeSaysThatTheChangeStands() {
        node.onCall(Admin.RemoveNode.class, Role.ADMIN, _ -> completedFuture(new Call.Ok()));
        remote.call(new Admin.RemoveNode(2));
        looksUntilServing.set(Integer.MAX_VALUE);

        assertThatThrownBy(() -> remote.call(new Admin.ListNodes()))
                .hasMessageContainingAll("no node serves", "stays in effect");
    }

    /** The first step bans the lost nodes on each survivor, and fails if one of those does not answer. */
    @ParameterizedTest
    @CsvSource({"true", "false"})
    void aRepairIsInDoubtIfItFailsAfterItsPlan(boolean planned) {
        RepairReport plan = new RepairReport(List.of(2), List.of(), List.of(), List.of(), List.of(), 0, "its start");
        node.onCall(
                RepairRanges.class,
                Role.ADMIN,
                call -> call.dryRun() && planned
                        ? completedFuture(plan)
                        : Futures.failed(ErrorCode.ERR, "node 3 does not answer"));
        String[] words = {"range", "repair", "--lost", "2", "--addr", address};
        StringWriter err = new StringWriter();

        int status = Main.parserFor(words).setErr(new PrintWriter(err)).execute(words);

        assertThat(status).isOne();
        assertThat(err.toString()).contains("node 3 does not answer");
        assertThat(err.toString().contains("may or may not")).as(err.toString()).isEqualTo(planned);
    }
}
