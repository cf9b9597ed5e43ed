package io.stillframe.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.environment.NodeMemory;
import io.stillframe.environment.NodeMemory.Share;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.StepResult;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class GatewayTest {
    private static final String LARGEST_VALUE = "x".repeat(Limits.VALUE_BYTES_MAX);

    private final NodeMemory memory = new NodeMemory((1L << 30) * 11 / 8);

    @Test
    void oversizedRequestsAreRefusedAndTheConnectionGoesOn() throws IOException {
        try (TestGateway server = new TestGateway();
                RawClient client = server.connect()) {
            String big = LARGEST_VALUE;
            assertThat(client.call("SET", "k".repeat(Limits.KEY_BYTES_MAX), big))
                    .isEqualTo("+OK");
            assertThat(client.call("SET", "k".repeat(Limits.KEY_BYTES_MAX + 1), "v"))
                    .startsWith("-TOOLARGE");
            assertThat(client.call("SET", "a", big + "x")).startsWith("-TOOLARGE");
            assertThat(client.call("MSET", "a", big, "a", big, "a", big, "a", big))
                    .startsWith("-TOOLARGE");
            assertThat(client.call("GET", "a")).isEqualTo("$-1");
        }
    }

    @Test
    void longPipelineIsAnsweredInOrderEvenIfTheClientReadsOnlyAtTheEnd() throws IOException {
        try (TestGateway server = new TestGateway();
                RawClient client = server.connect()) {
            int commands = 200_000;
            client.send(RawClient.encode("INCR", "a").repeat(commands));
            client.endInput();
            for (int i = 1; i <= commands; i++) {
                assertThat(client.reply()).isEqualTo(":" + i);
            }
            assertThat(client.isClosedByServer()).isTrue();
        }
    }

    @Test
    void clientThatReadsNothingHoldsBoundedMemoryAndIsDropped() throws Exception {
        AtomicInteger reads = new AtomicInteger();
        Backend counting = new MemoryBackend() {
            @Override
            public synchronized CompletableFuture<List<Version>> get(List<Key> keys, long asOf) {
                reads.incrementAndGet();
                return super.get(keys, asOf);
            }
        };
        try (TestGateway server = new TestGateway(counting, limits(10, Duration.ofSeconds(2)), null);
                RawClient client = server.connect()) {
            assertThat(client.call("SET", "a", "x".repeat(1 << 20))).isEqualTo("+OK");
            client.send("GET a\r\n".repeat(5000));
            await(() -> server.gateway.connections() == 0 && holdsNothing());
            assertThat(reads.get()).isLessThan(200);
        }
    }

    @Test
    void manyConnectionsThatEachLeaveOneLargeReplyUnreadStayWithinTheBudget() throws Exception {
        AtomicInteger reads = new AtomicInteger();
        Backend large = new MemoryBackend() {
            private final byte[] value = new byte[Limits.VALUE_BYTES_MAX - 100];

            @Override
            public synchronized CompletableFuture<List<Version>> get(List<Key> keys, long asOf) {
                reads.incrementAndGet();
                return CompletableFuture.completedFuture(
                        keys.stream().map(key -> new Version(key, 1, value)).toList());
            }
        };
        List<RawClient> deaf = new ArrayList<>();
        try (TestGateway server = new TestGateway(large, limits(100, Duration.ofMinutes(1)), null)) {
            for (int i = 1; i <= 40; i++) {
                deaf.add(server.connect());
                deaf.getLast().send("MGET a b c d\r\n");
                await(() -> reads.get() == deaf.size());
            }
            try (RawClient bystander = server.connect()) {
                assertThat(bystander.call("SET", "a", "1")).isEqualTo("+OK");
            }

            long limitBytes = memory.budget(Share.SOCKET_OUTPUT).limitBytes();
            assertThat(memory.budget(Share.SOCKET_OUTPUT).heldBytes())
                    .isBetween(limitBytes / 2, limitBytes + 3L * Limits.REQUEST_BYTES_MAX);
            assertThat(deaf.getLast().reply()).startsWith("-OVERLOADED");
        } finally {
            for (RawClient client : deaf) {
                client.close();
            }
        }
    }

    @Test
    void largeWritesCountUntilTheyEndEvenIfTheirClientsHaveLeftAndSmallOnesStillPass() throws Exception {
        CompletableFuture<Response.Written> stuck = new CompletableFuture<>();
        AtomicInteger started = new AtomicInteger();
        AtomicInteger shed = new AtomicInteger();
        Backend holding = new MemoryBackend() {
            @Override
            public synchronized CompletableFuture<Response.Written> write(Write write) {
                if (!write.routingKey().equals(Key.of("large"))) {
                    return super.write(write);
                }
                started.incrementAndGet();
                return stuck;
            }

            @Override
            public void shedLarge() {
                shed.incrementAndGet();
            }
        };
        try (TestGateway server = new TestGateway(holding, limits(100, Duration.ofMinutes(1)), null)) {
            for (int i = 1; i <= 10; i++) {
                int sent = i;
                try (RawClient client = server.connect()) {
                    client.send(RawClient.encode("SET", "large", LARGEST_VALUE));
                    await(() -> started.get() == sent);
                    client.reset();
                }
                await(() -> server.gateway.connections() == 0);
            }
            assertThat(shed).hasValue(0);
            try (RawClient client = server.connect()) {
                assertThat(client.call("SET", "large", LARGEST_VALUE)).startsWith("-OVERLOADED");
                assertThat(shed).hasPositiveValue();
                assertThat(client.call("SET", "small", "x".repeat(50_000))).isEqualTo("+OK");
            }
        }
    }

    @Test
    void aCommandThatTheHeapCannotTakeIsRefusedWithTheRemedy() throws IOException {
        GatewayLimits small = GatewayLimits.of(new NodeMemory(64 << 20));
        try (TestGateway server = new TestGateway(new MemoryBackend(), small, null);
                RawClient client = server.connect()) {
            for (int keys : new int[] {40_000, 400_000}) {
                client.send("*" + (keys + 1) + "\r\n$3\r\nDEL\r\n" + "$1\r\nk\r\n".repeat(keys));
                assertThat(client.reply()).startsWith("-TOOLARGE").contains("STILLFRAME_HEAP");
            }
            assertThat(client.call("DEL", "k")).isEqualTo(":0");
        }
    }

    @Test
    void readsThatAllTurnOutLargeAreRefusedOnceMemoryIsShort() throws IOException {
        CompletableFuture<Version> slowRead = new CompletableFuture<>();
        int reads = 100;
        Backend holding = new MemoryBackend() {
            private int started;

            @Override
            public synchronized CompletableFuture<List<Version>> get(List<Key> keys, long asOf) {
                if (++started == reads) {
                    slowRead.complete(new Version(keys.getFirst(), 1, new byte[1 << 20]));
                }
                return slowRead.thenApply(List::of);
            }
        };
        try (TestGateway server = new TestGateway(
                        holding, new GatewayLimits(10, new NodeMemory(200 << 20), Duration.ofMinutes(1)), null);
                RawClient client = server.connect()) {
            for (int i = 0; i < reads; i++) {
                client.call("PING");
            }
            client.send(
                    IntStream.range(0, reads).mapToObj(i -> "GET " + i + "\r\n").collect(Collectors.joining()));
            int refused = 0;
            for (int i = 0; i < reads; i++) {
                refused += client.reply().startsWith("-OVERLOADED") ? 1 : 0;
            }
            assertThat(refused).isBetween(reads - 10, reads - 1);
            assertThat(client.call("GET", "a")).hasSize(1 + (1 << 20));
        }
    }

    @Test
    void writesThatAllReturnLargeValuesLoseTheirRepliesOnceMemoryIsShort() throws IOException {
        CompletableFuture<Response.Written> slowWrite = new CompletableFuture<>();
        int writes = 100;
        Backend holding = new MemoryBackend() {
            private int started;

            @Override
            public synchronized CompletableFuture<Response.Written> write(Write write) {
                if (++started == writes) {
                    StepResult previous = new StepResult(StepResult.Status.DONE, new byte[1 << 20]);
                    slowWrite.complete(new Response.Written(1, true, List.of(previous)));
                }
                return slowWrite;
            }
        };
        try (TestGateway server = new TestGateway(
                        holding, new GatewayLimits(10, new NodeMemory(200 << 20), Duration.ofMinutes(1)), null);
                RawClient client = server.connect()) {
            for (int i = 0; i < writes; i++) {
                client.call("PING");
            }
            client.send("SET a b GET\r\n".repeat(writes));
            int lost = 0;
            for (int i = 0; i < writes; i++) {
                lost += client.reply().startsWith("-UNKNOWN") ? 1 : 0;
            }
            assertThat(lost).isBetween(writes - 10, writes - 1);
        }
    }

    @Test
    void requestThatNeverEndsTimesOutButAnIdleConnectionStays() throws IOException {
        try (TestGateway server = new TestGateway(new MemoryBackend(), limits(10, Duration.ofMillis(200)), null);
                RawClient idle = server.connect();
                RawClient stalled = server.connect()) {
            stalled.send("*2\r\n$3\r\nGET\r\n$5\r\nab");
            assertThat(stalled.reply()).startsWith("-ERR Protocol error: timed out");
            assertThat(stalled.isClosedByServer()).isTrue();
            assertThat(idle.call("PING")).isEqualTo("+PONG");
        }
    }

    @Test
    void connectionsOverTheLimitAreRefused() throws IOException {
        try (TestGateway server = new TestGateway(new MemoryBackend(), limits(1, Duration.ofMinutes(1)), null);
                RawClient first = server.connect()) {
            assertThat(first.call("PING")).isEqualTo("+PONG");
            try (RawClient second = server.connect()) {
                assertThat(second.reply()).isEqualTo("-ERR max number of clients reached");
            }
        }
    }

    @Test
    void nothingRunsAfterQuitBrokenFramingOrAWebRequest() throws IOException {
        try (TestGateway server = new TestGateway()) {
            for (String ending : List.of("QUIT\r\n", "*1\r\n!", "POST / HTTP/1.1\r\n", "Host: localhost\r\n")) {
                try (RawClient client = server.connect()) {
                    client.send("GET a\r\n" + ending + "SET a 1\r\n");
                    assertThat(client.reply()).isEqualTo("$-1");
                    assertThat(client.reply()).matches("\\+OK|-ERR .*");
                    assertThat(client.isClosedByServer()).isTrue();
                }
            }
        }
    }

    @Test
    void watchNoticesAnotherConnectionThatSetsAndDeletes() throws IOException {
        try (TestGateway server = new TestGateway();
                RawClient watcher = server.connect();
                RawClient other = server.connect()) {
            watcher.call("WATCH", "a");
            other.call("SET", "a", "1");
            other.call("DEL", "a");
            watcher.call("MULTI");
            watcher.call("SET", "a", "2");
            assertThat(watcher.call("EXEC")).isEqualTo("*-1");
        }
    }

    @Test
    void scanKeepsItsSnapshotAcrossPagesAndConnections() throws IOException {
        try (TestGateway server = new TestGateway();
                RawClient first = server.connect();
                RawClient second = server.connect()) {
            first.call("MSET", "{a}1", "v", "{a}2", "v", "{a}3", "v");
            String page = first.call("SCAN", "0", "COUNT", "2");
            assertThat(page).endsWith("*[${a}1, ${a}2]]");
            String cursor = page.substring("*[$".length(), page.indexOf(','));
            assertThat(Long.parseLong(cursor)).isBetween(1L, 1L << 53);
            first.call("DEL", "{a}3");
            assertThat(second.call("SCAN", cursor)).isEqualTo("*[$0, *[${a}3]]");
        }
    }

    private boolean holdsNothing() {
        return memory.budgets().stream().allMatch(budget -> budget.heldBytes() == 0);
    }

    private GatewayLimits limits(int connectionsMax, Duration stallTimeout) {
        return new GatewayLimits(connectionsMax, memory, stallTimeout);
    }

    static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(10);
        }
    }
}
