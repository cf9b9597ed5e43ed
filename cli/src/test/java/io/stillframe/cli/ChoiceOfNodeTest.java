package io.stillframe.cli;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
import io.stillframe.backup.api.RepairCalls.RepairRanges;
import io.stillframe.machine.NettyEnvironment;
import io.stillframe.meta.Admin;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.rpc.Self;
import io.stillframe.rpc.server.RpcServer;
import io.stillframe.runtime.Futures;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A command is given two nodes, both stand-ins, and only the second can do its work. */
class ChoiceOfNodeTest {
    private final NettyEnvironment environment = NettyEnvironment.forClient(null);
    private final RpcServer unfit = new RpcServer(environment, Self.OPERATOR);
    private final RpcServer sound = new RpcServer(environment, Self.OPERATOR);
    private List<String> addresses;

    @BeforeEach
    void listen() throws IOException {
        addresses = List.of("127.0.0.1:" + ProcessCluster.freePort(), "127.0.0.1:" + ProcessCluster.freePort());
        unfit.listen(addresses.getFirst());
        sound.listen(addresses.getLast());
    }

    @AfterEach
    void stop() {
        unfit.close();
        sound.close();
        environment.close();
    }

    @Test
    void aRepairGoesPastAnEmptyNodeToTheSurvivor() {
        unfit.onCall(
                Admin.Describe.class,
                Role.READ,
                _ -> completedFuture(new Admin.Description(0, null, false, "its cluster", null, false)));
        sound.onCall(
                Admin.Describe.class,
                Role.READ,
                _ -> completedFuture(new Admin.Description(1, "c", false, "a majority", null, false)));
        sound.onCall(RepairRanges.class, Role.ADMIN, _ -> Futures.failed(ErrorCode.ERR, "the survivor's answer"));
        String[] words = {"range", "repair", "--lost", "2,3", "--addr", String.join(",", addresses)};
        StringWriter err = new StringWriter();

        Main.parserFor(words).setErr(new PrintWriter(err)).execute(words);

        KnownIssue.expectedToFail(
                "does not serve RepairRanges", () -> assertThat(err.toString()).contains("the survivor's answer"));
    }

    /** As at a node that loses large packets, which the metadata leader's answer never reaches. */
    @Test
    void aListIsAskedOfAnotherNodeIfTheFirstNeverGivesIt() {
        CompletableFuture<Admin.Description> serving =
                completedFuture(new Admin.Description(1, "c", true, "", null, false));
        CompletableFuture<Void> askedTheUnfit = new CompletableFuture<>();
        CompletableFuture<Admin.RangeList> lost = new CompletableFuture<>();
        Admin.RangeList list = new Admin.RangeList(List.of(), null);
        unfit.onCall(Admin.Describe.class, Role.READ, _ -> serving);
        unfit.onCall(Admin.ListRanges.class, Role.READ, _ -> {
            askedTheUnfit.complete(null);
            return lost;
        });
        sound.onCall(Admin.Describe.class, Role.READ, _ -> askedTheUnfit.thenCompose(_ -> serving));
        sound.onCall(Admin.ListRanges.class, Role.READ, _ -> completedFuture(list));

        try (Remote remote = new Remote(addresses, null)) {
            CompletableFuture<Admin.RangeList> answer = CompletableFuture.supplyAsync(
                    () -> remote.call(new Admin.ListRanges()), Thread::startVirtualThread);
            assertThat(askedTheUnfit).succeedsWithin(Duration.ofMinutes(1));

            KnownIssue.expectedToFail("Incomplete", () -> assertThat(answer).succeedsWithin(Duration.ofSeconds(15)));
            lost.complete(list);
            assertThat(answer).succeedsWithin(Duration.ofMinutes(1));
        }
    }
}
