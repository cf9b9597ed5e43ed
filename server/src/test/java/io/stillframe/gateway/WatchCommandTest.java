package io.stillframe.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Validation;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.runtime.Futures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class WatchCommandTest {
    @Test
    void execAnswersNilAfterAnyRefusedWatch() throws IOException {
        String tooLong = "k".repeat(Limits.VALUE_BYTES_MAX + 1);
        int tooMany = (1 << 20) + 1;
        List<String> refused = List.of(
                RawClient.encode("WATCH"),
                RawClient.encode("WATCH", "a", ""),
                RawClient.encode("WATCH", "a", "k".repeat(Limits.KEY_BYTES_MAX + 1)),
                RawClient.encode("watch", "a", tooLong),
                "*" + (tooMany + 1) + "\r\n$5\r\nWATCH\r\n" + "$1\r\na\r\n".repeat(tooMany));
        try (TestGateway server = new TestGateway();
                RawClient client = server.connect()) {
            for (String watch : refused) {
                client.send(watch);
                assertThat(client.reply()).startsWith("-");
                assertThat(client.call("WATCH", "a")).isEqualTo("+OK");
                assertThat(transact(client)).isEqualTo("*-1");
                assertThat(transact(client)).as("the one after").isEqualTo("*[+OK]");
            }
            assertThat(client.call("SET", "a", tooLong)).startsWith("-TOOLARGE");
            assertThat(transact(client)).as("after another refusal").isEqualTo("*[+OK]");
            client.call("WATCH", "");
            client.call("UNWATCH");
            assertThat(transact(client)).as("after UNWATCH").isEqualTo("*[+OK]");
        }
    }

    @Test
    void execAnswersNilAfterARepairThoughTheWatchedVersionIsBack() throws IOException {
        AtomicInteger tag = new AtomicInteger(1);
        WatchedWrites writes = new WatchedWrites(tag::get);
        Backend backend = new MemoryBackend() {
            @Override
            public WatchedWrites watchedWrites() {
                return writes;
            }
        };
        try (TestGateway server = new TestGateway(backend, GatewayLimits.defaults(), null);
                RawClient client = server.connect()) {
            client.call("SET", "a", "100");
            client.call("WATCH", "a");
            tag.set(2);
            assertThat(transact(client)).isEqualTo("*-1");

            client.call("WATCH", "a");
            assertThat(transact(client)).isEqualTo("*[+OK]");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKeyWithoutAValueIsWatchedFromTheTimeOfItsRead(boolean deleted) throws IOException {
        List<Condition> sent = new CopyOnWriteArrayList<>();
        Backend recording = new MemoryBackend() {
            @Override
            public synchronized CompletableFuture<Response.Written> write(Write write) {
                sent.addAll(write.conditions());
                return super.write(write);
            }
        };
        try (TestGateway server = new TestGateway(recording, GatewayLimits.defaults(), null);
                RawClient client = server.connect()) {
            if (deleted) {
                client.call("SET", "a", "old");
                client.call("DEL", "a");
            }
            client.call("SET", "other", "1");
            long now = recording.now().join();
            client.call("WATCH", "a");

            assertThat(transact(client)).isEqualTo("*[+OK]");
            assertThat(sent).containsExactly(new Condition.UnchangedSince(Key.of("a"), now));
        }
    }

    @Test
    void existsAndWatchWorkOnValuesThatFitInNoReply() throws IOException {
        try (TestGateway server = new TestGateway(new LimitedBackend(), GatewayLimits.defaults(), null);
                RawClient client = server.connect()) {
            client.call("SET", "{t}large", "x".repeat(Limits.VALUE_BYTES_MAX));
            String keys = " {t}large".repeat(30) + " {t}absent".repeat(50) + " {t}large\r\n";
            client.send("EXISTS" + keys + "WATCH" + keys + "MULTI\r\nSET {t}absent 1\r\nEXEC\r\n");
            assertThat(replies(client, 5)).containsExactly(":31", "+OK", "+OK", "+QUEUED", "*[+OK]");

            client.send("WATCH" + keys + "DEL {t}absent\r\nMULTI\r\nEXEC\r\n");
            assertThat(replies(client, 4)).containsExactly("+OK", ":1", "+OK", "*-1");

            client.send("MULTI\r\nEXISTS" + keys + "EXEC\r\n");
            assertThat(replies(client, 3).getLast()).isEqualTo("*[:31]");

            client.send("SET other v\r\nMULTI\r\nGET other\r\nEXISTS" + keys + "EXISTS other\r\nGET none\r\nEXEC\r\n");
            assertThat(replies(client, 7).getLast()).isEqualTo("*[$v, :31, :1, $-1]");
        }
    }

    @Test
    void existsOfLargeValuesSeesItsTransactionsOwnWritesAndKeepsItsWatches() throws IOException {
        LimitedBackend backend = new LimitedBackend();

        try (TestGateway server = new TestGateway(backend, GatewayLimits.defaults(), null);
                RawClient client = server.connect()) {
            for (String key : List.of("a", "b", "c", "d", "e")) {
                client.call("SET", "{t}" + key, "x".repeat(Limits.VALUE_BYTES_MAX));
            }
            String exists = "EXISTS {t}a {t}b {t}c {t}d {t}e {t}n\r\n";
            client.send("MULTI\r\n" + exists + "DEL {t}a\r\n" + exists + "INCR {t}n\r\nINCR {t}a\r\n" + exists
                    + "EXEC\r\nINCR {t}n\r\n");
            assertThat(replies(client, 9)).endsWith("*[:5, :1, :4, :1, :1, :6]", ":2");

            client.send("WATCH {t}n\r\nMULTI\r\n" + exists + "INCR {t}n\r\nEXEC\r\n");
            assertThat(replies(client, 5)).endsWith("*[:6, :3]");

            backend.beforeGivenVersions = Step.put(Key.of("{t}n"), new byte[] {'7'});
            client.send("WATCH {t}n\r\nMULTI\r\n" + exists + "INCR {t}n\r\nEXEC\r\n");
            assertThat(replies(client, 5)).endsWith("*-1");

            backend.beforeGivenVersions = Step.delete(Key.of("{t}b"));
            client.send("MULTI\r\n" + exists + "INCR {t}n\r\nEXEC\r\n");
            assertThat(replies(client, 4)).endsWith("*[:5, :8]");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, Limits.VALUE_BYTES_MAX})
    void existsOfLargeValuesIsNotStarvedByOneKeyThatKeepsChanging(int changingBytes) throws IOException {
        LimitedBackend backend = new LimitedBackend();

        try (TestGateway server = new TestGateway(backend, GatewayLimits.defaults(), null);
                RawClient client = server.connect()) {
            client.call("SET", "{t}large", "x".repeat(Limits.VALUE_BYTES_MAX));
            client.call("SET", "{t}hot", "0");
            backend.beforeEveryWrite = Step.put(Key.of("{t}hot"), new byte[changingBytes]);

            client.send("MULTI\r\nEXISTS" + " {t}large".repeat(5) + " {t}hot\r\nINCR {t}n\r\nEXEC\r\n");

            assertThat(replies(client, 4)).endsWith("*[:6, :1]");
        }
    }

    @Test
    void existsCountsValuesThatFitInNoReplyAndKeepChanging() throws IOException {
        LimitedBackend backend = new LimitedBackend();
        try (TestGateway server = new TestGateway(backend, GatewayLimits.defaults(), null);
                RawClient client = server.connect()) {
            backend.beforeEveryWrite = Step.put(Key.of("{t}large"), new byte[Limits.VALUE_BYTES_MAX]);

            client.send("MULTI\r\nEXISTS {t}none" + " {t}large".repeat(5) + "\r\nINCR {t}n\r\nEXEC\r\n");

            assertThat(replies(client, 4)).endsWith("*[:5, :1]");
        }
    }

    @Test
    void existsCountsValuesThatFitInNoReplyAndChangeOnce() throws IOException {
        LimitedBackend backend = new LimitedBackend();

        try (TestGateway server = new TestGateway(backend, GatewayLimits.defaults(), null);
                RawClient client = server.connect()) {
            client.call("SET", "{t}large", "x".repeat(Limits.VALUE_BYTES_MAX));
            backend.beforeGivenVersions = Step.put(Key.of("{t}large"), new byte[Limits.VALUE_BYTES_MAX]);

            client.send("MULTI\r\nEXISTS" + " {t}large".repeat(5) + "\r\nINCR {t}n\r\nEXEC\r\n");

            assertThat(replies(client, 4)).endsWith("*[:5, :1]");
        }
    }

    @Test
    void existsCountsALargeValueThatItsOwnTransactionHasSet() throws IOException {
        LimitedBackend backend = new LimitedBackend();

        try (TestGateway server = new TestGateway(backend, GatewayLimits.defaults(), null);
                RawClient client = server.connect()) {
            String exists = "EXISTS" + " new".repeat(5) + "\r\n";

            client.send("MULTI\r\n" + exists + RawClient.encode("SET", "new", "x".repeat(Limits.VALUE_BYTES_MAX))
                    + exists + "DEL new\r\n" + exists + "EXEC\r\n");

            assertThat(replies(client, 7)).endsWith("*[:0, +OK, :5, :1, :0]");
        }
    }

    /** Refuses what a cluster would for the size of its reply. */
    private static final class LimitedBackend extends MemoryBackend {
        /** Another client's write, which lands just before the next one that names versions or inspects keys. */
        volatile Step beforeGivenVersions;

        volatile Step beforeEveryWrite;

        @Override
        public synchronized CompletableFuture<List<Version>> get(List<Key> keys, long asOf) {
            return super.get(keys, asOf).thenApply(versions -> {
                Validation.checkReply(
                        versions.stream().mapToLong(Version::logicalBytes).sum());
                return versions;
            });
        }

        @Override
        public synchronized CompletableFuture<Response.Written> write(Write write) {
            if (beforeGivenVersions != null
                    && (write.conditions().stream().anyMatch(Condition.HasVersion.class::isInstance)
                            || write.steps().stream().anyMatch(Step.Inspect.class::isInstance))) {
                super.write(new Write(List.of(), List.of(beforeGivenVersions), false));
                beforeGivenVersions = null;
            }
            if (beforeEveryWrite != null) {
                super.write(new Write(List.of(), List.of(beforeEveryWrite), false));
            }
            Map<Key, Long> lengths = new HashMap<>();
            long returnedBytes = 0;
            for (Step step : write.steps()) {
                if (step instanceof Step.Set set) {
                    lengths.put(set.key(), set.value() == null ? 0L : set.value().length);
                } else if (step instanceof Step.Read) {
                    Version stored = super.get(List.of(step.key()), Request.LATEST)
                            .join()
                            .getFirst();
                    returnedBytes += lengths.getOrDefault(step.key(), (long) stored.logicalBytes());
                }
            }
            return returnedBytes > Limits.REQUEST_BYTES_MAX
                    ? Futures.failed(ErrorCode.TOOLARGE, "the reply is too large")
                    : super.write(write);
        }
    }

    static String transact(RawClient client) throws IOException {
        client.call("MULTI");
        client.call("SET", "a", "1");
        return client.call("EXEC");
    }

    private static List<String> replies(RawClient client, int count) throws IOException {
        List<String> replies = new ArrayList<>();
        while (replies.size() < count) {
            replies.add(client.reply());
        }
        return replies;
    }
}
