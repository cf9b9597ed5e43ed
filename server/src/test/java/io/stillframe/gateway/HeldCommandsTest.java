package io.stillframe.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.environment.NodeMemory;
import io.stillframe.environment.NodeMemory.Share;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Transactions and half-sent commands are paid for, and keep nobody else out for long. */
@Timeout(120)
class HeldCommandsTest {
    private static final String MANY_KEYS = (" " + "k".repeat(1000)).repeat(50);

    private NodeMemory memory = new NodeMemory(64 << 20);

    @Test
    void aQueuedCommandPaysForItsReply() throws IOException {
        try (TestGateway server = start(Duration.ofMinutes(1));
                RawClient client = server.connect()) {
            for (String command : List.of("COMMAND", "INFO", "CONFIG GET *")) {
                client.call("MULTI");
                String reply = "+QUEUED";
                for (int i = 0; i < 20_000 && reply.equals("+QUEUED"); i++) {
                    reply = client.call(command.split(" "));
                }
                assertThat(reply).as(command).matches("-(TOOLARGE|OVERLOADED) .*");
                assertThat(client.call("EXEC")).startsWith("-EXECABORT");
            }
        }
    }

    @Test
    void inlineCommandsAreRefusedOnceTheBudgetIsFull() throws IOException {
        try (TestGateway server = start(Duration.ofMinutes(1));
                RawClient client = server.connect()) {
            memoryTakenByWatches(server, () -> {
                client.send("SET a " + "x".repeat(30_000) + "\r\nWATCH" + " a".repeat(1000) + "\r\n");
                assertThat(client.reply()).startsWith("-OVERLOADED");
                assertThat(client.reply()).startsWith("-OVERLOADED");
                assertThat(WatchCommandTest.transact(client)).isEqualTo("*-1");
                client.send("WATCH " + "k".repeat(8000) + "\r\n");
                assertThat(client.reply()).startsWith("-OVERLOADED");
                assertThat(WatchCommandTest.transact(client)).isEqualTo("*-1");
            });
        }
    }

    @Test
    void anOldLargeWatchIsGivenUpWhenItsMemoryIsScarce() throws Exception {
        memory = new NodeMemory(88 << 20);
        try (TestGateway server = start(Duration.ofSeconds(1));
                RawClient first = server.connect();
                RawClient second = server.connect();
                RawClient modest = server.connect()) {
            modest.call("WATCH", "a");
            String[] watch = ("WATCH" + MANY_KEYS.repeat(30)).split(" ");
            assertThat(first.call(watch)).isEqualTo("+OK");
            assertThat(second.call(watch)).isEqualTo("+OK");
            second.call("PING");
            GatewayTest.await(() -> memory.budget(Share.COMMANDS).heldBytes() < 2 << 20);

            assertThat(WatchCommandTest.transact(modest)).isEqualTo("*[+OK]");
            first.call("MULTI");
            second.call("MULTI");
            assertThat(List.of(first.call("EXEC"), second.call("EXEC"))).contains("*-1");
        }
    }

    private interface Check {
        void run() throws IOException;
    }

    private static void memoryTakenByWatches(TestGateway server, Check check) throws IOException {
        List<RawClient> watchers = new ArrayList<>();
        try {
            do {
                watchers.add(server.connect());
            } while (watchers.getLast().call(("WATCH" + MANY_KEYS).split(" ")).equals("+OK"));
            check.run();
        } finally {
            for (RawClient watcher : watchers) {
                watcher.close();
            }
        }
    }

    private TestGateway start(Duration stallTimeout) {
        return new TestGateway(new MemoryBackend(), new GatewayLimits(1000, memory, stallTimeout), null);
    }
}
