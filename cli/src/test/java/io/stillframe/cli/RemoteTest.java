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
import io.stillframe.protocol.RunOnce;
import io.stillframe.protocol.TakePermit;
import io.stillframe.rpc.Self;
import io.stillframe.rpc.server.Directives;
import io.stillframe.rpc.server.RpcServer;
import io.stillframe.runtime.Futures;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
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

    @Test
    void aJobThatMayHaveStartedIsAskedAfterThroughTheOutageAndNeverDenied() {
        AtomicInteger attempts = new AtomicInteger();
        leaderAnswers(JobCalls.StartFingerprint.class, () -> {
            looksUntilServing.set(2);
            return attempts.incrementAndGet() == 1
                    ? Futures.failed(ErrorCode.UNKNOWN, "lost the connection")
                    : Futures.failed(ErrorCode.NOPERM, "revoked");
        });

        assertThatThrownBy(() -> remote.call(new JobCalls.StartFingerprint(1, JobCalls.NEWEST)))
                .hasMessageContaining("the job may or may not have started");
        assertThat(attempts).hasValue(2);
    }

    @Test
    void aFailureAfterAChangeSaysThatTheChangeStands() {
        leaderAnswers(Admin.RemoveNode.class, () -> completedFuture(RunOnce.Outcome.of(new Call.Ok())));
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

    /** The node passes such commands on to a metadata leader, which gives every permit. */
    private <R, C extends Call<R>> void leaderAnswers(
            Class<C> kind, Supplier<CompletableFuture<RunOnce.Outcome>> outcomes) {
        node.onCall(kind, Role.ADMIN, _ -> Futures.failed(ErrorCode.ERR, "this node does not decide"));
        node.directives().relayBy(new Directives.Relay() {
            @Override
            @SuppressWarnings("unchecked")
            public <T> CompletableFuture<T> send(int decider, Call<T> call) {
                return (CompletableFuture<T>)
                        (call instanceof TakePermit
                                ? completedFuture(new TakePermit.Reply(new TakePermit.Permit(1, 0, 0)))
                                : outcomes.get());
            }
        });
    }
}
