package io.stillframe.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.client.AsyncClient;
import io.stillframe.client.ClientOptions;
import io.stillframe.gateway.SimGateway;
import io.stillframe.meta.Admin;
import io.stillframe.net.Connection;
import io.stillframe.net.Network;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Trail;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Pins what lies on a request's critical path in an idle cluster. A change that moves a count must move it here too, and say
 * in the journal what that costs. Node 1 leads "ann", node 2 leads "bob", and node 3 is the gateway.
 */
class RequestCostTest {
    private static final int SAMPLES = 31;
    private static final Key ANN = Key.of("ann");
    private static final Key BOB = Key.of("bob");
    private static final byte[] MILLION = "1000000".getBytes(UTF_8);

    private record Cost(long syncs, long frames, long threadChanges, long timers) {
        static Cost of(List<Trail> path) {
            return new Cost(
                    count(path, Trail.Step.SYNC),
                    count(path, Trail.Step.FRAME),
                    count(path, Trail.Step.THREAD_CHANGE),
                    count(path, Trail.Step.TIMER));
        }

        private static long count(List<Trail> path, Trail.Step kind) {
            return path.stream().filter(trail -> trail.step() == kind).count();
        }
    }

    private final TestCluster cluster = TestCluster.of(3);
    private final SimProcess user = cluster.simulator.newMachine("user").start();
    private final Loop loop = user.newLoop("user");
    private CompletableFuture<String> redisReply = new CompletableFuture<>();

    @BeforeEach
    void placeAccounts() {
        cluster.set("placement.balance", "off");
        cluster.call(new Admin.SplitRanges(List.of(BOB)));
        cluster.place(ANN, List.of(1));
        cluster.place(BOB, List.of(2));
        cluster.put("ann", "1000000");
        cluster.put("bob", "0");
        cluster.simulator.followTrails();
        cluster.runFor(Duration.ofSeconds(3));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # request   | syncs | frames | thread changes | timers
            get         | 0     | 4      | 3              | 0
            put         | 1     | 6      | 9              | 0
            conditional | 1     | 6      | 9              | 0
            transfer    | 3     | 12     | 23             | 0
            """)
    void throughJava(String request, int syncs, int frames, int threadChanges, int timers) {
        AsyncClient client = new AsyncClient(user, loop, ClientOptions.of(cluster.withId(3).address));
        List<Condition> covered = List.of(new Condition.AtLeast(ANN, 1));
        List<Step> transfer = List.of(new Step.Increment(ANN, -1), new Step.Increment(BOB, 1));

        assertCost(new Cost(syncs, frames, threadChanges, timers), () -> switch (request) {
            case "get" -> client.get(ANN);
            case "put" -> client.put(ANN, MILLION);
            case "conditional" -> client.write(new Write(covered, List.of(Step.put(ANN, MILLION)), false));
            default -> client.write(new Write(covered, transfer, false).withAnchor(ANN));
        });
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # command                                          | syncs | frames | thread changes | timers
            GET ann                                            | 0     | 6      | 4              | 0
            SET ann 1000000                                    | 1     | 8      | 10             | 0
            SET ann 1000000 XX                                 | 1     | 8      | 10             | 0
            SF.TXN IFATLEAST ann 1 INCRBY ann -1 INCRBY bob 1  | 3     | 14     | 24             | 0
            """)
    void throughRedis(String command, int syncs, int frames, int threadChanges, int timers) {
        Connection connection = connectToGateway(cluster.withId(3));

        assertCost(new Cost(syncs, frames, threadChanges, timers), () -> {
            redisReply = new CompletableFuture<>();
            connection.send((command + "\r\n").getBytes(UTF_8));
            return redisReply.thenAccept(reply -> assertThat(reply).doesNotStartWith("-"));
        });
    }

    private Connection connectToGateway(TestNode node) {
        String address = node.machine.name() + ":7401";
        SimGateway.start(node.process, address, ClientOptions.of(node.address), node.node, node.node);
        return user.network().connect(address, loop, new Network.Receiver() {
            @Override
            public void onFrame(byte[] frame) {
                redisReply.complete(new String(frame, UTF_8));
            }

            @Override
            public void onClosed(String reason) {}
        });
    }

    /** The first requests open connections, and some share a batch with the nodes' upkeep. So the usual path counts. */
    private void assertCost(Cost pinned, Supplier<CompletableFuture<?>> request) {
        List<List<Trail>> paths = new ArrayList<>();
        for (int i = 0; i < SAMPLES; i++) {
            paths.add(pathOf(request));
            cluster.runFor(Duration.ofMillis(173));
        }
        List<List<Trail>> usual = Collections.max(
                paths.stream().collect(groupingBy(Cost::of)).values(), Comparator.comparingInt(List::size));
        String steps = usual.getFirst().stream().map(Trail::toString).collect(joining("\n  "));

        assertThat(Cost.of(usual.getFirst()))
                .as("the cost of this path:%n  %s%n", steps)
                .isEqualTo(pinned);
        assertThat(usual.size()).as("requests that took the usual path").isGreaterThan(SAMPLES * 2 / 3);
    }

    private List<Trail> pathOf(Supplier<CompletableFuture<?>> request) {
        return cluster.result(CompletableFuture.completedFuture(request)
                .thenComposeAsync(
                        each -> each.get().thenApply(_ -> Trail.steps()),
                        task -> loop.execute(() -> Trail.begin("of the request", task))));
    }
}
