package io.stillframe.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.internal.ThreadExecutorMap;
import io.stillframe.environment.NodeMemory;
import io.stillframe.environment.NodeMemory.Share;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What becomes of a connection's commands when its client closes it or its sending half, or its node stops. */
@Timeout(120)
class ClosingTest {
    private static final Duration DELAY = Duration.ofSeconds(2);
    private static final Duration FOR_EVER = Duration.ofHours(1);

    private final NodeMemory memory = new NodeMemory(1L << 30);
    private final GatewayLimits limits = new GatewayLimits(10, memory, Duration.ofMinutes(1));
    private final SlowBackend backend = new SlowBackend();

    /** Answers nothing until it is let go, and then on a later turn of the loop, as a cluster does. */
    private static final class SlowBackend extends MemoryBackend {
        final CompletableFuture<Void> letGo = new CompletableFuture<>();
        final AtomicInteger calls = new AtomicInteger();
        volatile LongSupplier goneNanos = () -> 0;

        @Override
        public Backend forConnection(LongSupplier gone) {
            goneNanos = gone;
            return this;
        }

        @Override
        public synchronized CompletableFuture<List<Version>> get(List<Key> keys, long asOf) {
            return later(super.get(keys, asOf));
        }

        @Override
        public synchronized CompletableFuture<Response.Written> write(Write write) {
            return later(super.write(write));
        }

        private <T> CompletableFuture<T> later(CompletableFuture<T> answer) {
            calls.incrementAndGet();
            return letGo.thenApplyAsync(_ -> answer.join(), ThreadExecutorMap.currentExecutor());
        }
    }

    /** A read holds the connection's loop, as a freeze of the process does. */
    static final class FreezingBackend extends MemoryBackend {
        final CompletableFuture<Void> froze = new CompletableFuture<>();
        final CompletableFuture<Void> thaw = new CompletableFuture<>();
        final CompletableFuture<Duration> goneAtWrite = new CompletableFuture<>();
        volatile CompletableFuture<Void> answer = CompletableFuture.allOf();
        final CompletableFuture<LongSupplier> firstConnection = new CompletableFuture<>();
        private volatile LongSupplier goneNanos = () -> 0;

        @Override
        public Backend forConnection(LongSupplier gone) {
            firstConnection.complete(gone);
            goneNanos = gone;
            return this;
        }

        @Override
        public synchronized CompletableFuture<List<Version>> get(List<Key> keys, long asOf) {
            froze.complete(null);
            thaw.join();
            CompletableFuture<List<Version>> found = super.get(keys, asOf);
            return answer.isDone() ? found : answer.thenComposeAsync(_ -> found, ThreadExecutorMap.currentExecutor());
        }

        @Override
        public synchronized CompletableFuture<Response.Written> write(Write write) {
            goneAtWrite.complete(Duration.ofNanos(goneNanos.getAsLong()));
            return super.write(write);
        }
    }

    @Test
    void aConnectionThatIsResetStartsNoMoreCommands() throws Exception {
        try (TestGateway server = new TestGateway(backend, limits, null)) {
            try (RawClient client = server.connect()) {
                client.send("GET a\r\nGET a\r\nSET a 1\r\nSCAN 0\r\nWATCH a\r\nMULTI\r\nSET a 2\r\nEXEC\r\n");
                GatewayTest.await(() -> memory.budget(Share.COMMANDS).heldBytes() > 0);
                client.reset();
            }
            GatewayTest.await(() -> server.gateway.connections() == 0);
            backend.letGo.complete(null);
            GatewayTest.await(() -> memory.budget(Share.COMMANDS).heldBytes() == 0);

            assertThat(backend.calls).as("only the first read").hasValue(1);
        }
    }

    @Test
    void theTimeoutOfAWriteThatHasNotStartedRunsFromAPlainClose() throws Exception {
        try (TestGateway server = new TestGateway(backend, limits, null)) {
            try (RawClient client = server.connect()) {
                client.send("GET a\r\nSET a 1\r\n");
                GatewayTest.await(() -> backend.calls.get() > 0);
                assertThat(backend.goneNanos.getAsLong()).isZero();
            }
            GatewayTest.await(() -> backend.goneNanos.getAsLong() > 0);

            assertThat(backend.calls).hasValue(1);
            assertThat(backend.goneNanos.getAsLong()).isLessThan(Long.MAX_VALUE);
            backend.letGo.complete(null);
        }
    }

    @Test
    void theTimeoutRunsFromACloseThatAFrozenNodeNoticesLate() throws Exception {
        FreezingBackend frozen = new FreezingBackend();
        try (TestGateway server = new TestGateway(frozen, limits, null)) {
            try (RawClient client = server.connect()) {
                client.send("GET a\r\n");
                frozen.froze.join();
                client.send("SET a 1\r\n");
            }
            Thread.sleep(DELAY);
            frozen.thaw.complete(null);

            assertThat(frozen.goneAtWrite.join()).isGreaterThan(DELAY.dividedBy(2));
        }
    }

    /** The rest of a large write, and the close behind it, wait in the client's kernel until the node reads again. */
    @Test
    void soItDoesIfTheFrozenNodesSocketTookOnlyAPartOfTheWrite() throws Exception {
        FreezingBackend frozen = new FreezingBackend();
        try (TestGateway server = new TestGateway(frozen, limits, null);
                RawClient client = server.connect()) {
            client.send("GET a\r\n");
            frozen.froze.join();
            client.send("SET a ");
            Thread.sleep(DELAY);
            frozen.thaw.complete(null);
            client.reply();
            client.send("1\r\n");

            assertThat(frozen.goneAtWrite.join()).isGreaterThan(DELAY.dividedBy(2));
        }
    }

    /** Behind a long pipeline the close stays hidden, and only a reply that is taken shows that the client is there. */
    @Test
    void andIfTheWriteStartsLongAfterTheThawButBeforeAnyReply() throws Exception {
        FreezingBackend frozen = new FreezingBackend();
        frozen.answer = new CompletableFuture<>();
        try (TestGateway server = new TestGateway(frozen, limits, null);
                RawClient client = server.connect()) {
            client.send("GET a\r\n");
            frozen.froze.join();
            client.send("SET a 1\r\n");
            Thread.sleep(DELAY);
            frozen.thaw.complete(null);
            Thread.sleep(DELAY.multipliedBy(2));
            frozen.answer.complete(null);

            assertThat(frozen.goneAtWrite.join()).isGreaterThan(DELAY.multipliedBy(2));
        }
    }

    @Test
    void anEmptyLineThatWasHeldUpDoesNotAgeALaterWrite() throws Exception {
        FreezingBackend frozen = new FreezingBackend();
        try (TestGateway server = new TestGateway(frozen, limits, null);
                RawClient client = server.connect()) {
            LongSupplier goneNanos = frozen.firstConnection.join();
            try (RawClient first = server.connect();
                    RawClient second = server.connect()) {
                first.call("PING");
                second.call("PING");
                first.send("GET a\r\n");
                second.send("GET a\r\n");
                frozen.froze.join();
                client.send("\r\n");
                Thread.sleep(DELAY);
                frozen.thaw.complete(null);
            }
            Thread.sleep(DELAY);

            GatewayTest.await(() -> goneNanos.getAsLong() == 0);
        }
    }

    @Test
    void aNodeThatStopsAnswersAllThatItHasStartedAndStartsNoMore() throws Exception {
        try (TestGateway server = new TestGateway(backend, limits, null);
                RawClient client = server.connect()) {
            client.send("INCR a\r\nINCR b\r\n");
            GatewayTest.await(() -> backend.calls.get() == 2);
            CompletableFuture<Void> finished = server.gateway.finish(FOR_EVER, FOR_EVER);
            Thread.sleep(DELAY);
            client.send("INCR c\r\n");
            assertThat(finished).isNotDone();
            backend.letGo.complete(null);

            assertThat(client.reply()).isEqualTo(":1");
            assertThat(client.reply()).isEqualTo(":1");
            assertThat(client.isClosedByServer()).isTrue();
            finished.join();
            assertThat(backend.calls).hasValue(2);
        }
    }

    @Test
    void aNodeThatStopsRefusesTheRestOfALongPipelineAndAnswersWhatItHasApplied() throws Exception {
        try (TestGateway server = new TestGateway(backend, limits, null);
                RawClient client = server.connect()) {
            client.send("MSET a 1 b 1\r\nMSET a 2 b 2\r\nPING\r\n");
            GatewayTest.await(() -> backend.calls.get() == 1);
            Duration forReplies = Duration.ofMillis(1);
            server.gateway.finish(FOR_EVER, forReplies).exceptionally(_ -> null).join();
            backend.letGo.complete(null);

            assertThat(client.reply()).isEqualTo("+OK");
            assertThat(client.reply()).startsWith("-UNAVAILABLE");
            assertThat(client.reply()).isEqualTo("+PONG");
            assertThat(client.isClosedByServer()).isTrue();
            assertThat(backend.calls).hasValue(1);
        }
    }

    /** A library would send the rest on a new connection, where nothing guards it or holds it together. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "WATCH a       | GET a,MULTI,SET a 1,EXEC | $-1,+OK,+QUEUED,*[+OK]",
                "WATCH a,DEL b | UNWATCH                  | +OK",
                "WATCH         | MULTI,SET a 1,EXEC       | +OK,+QUEUED,*-1",
                "MULTI         | INCR a,EXEC              | +QUEUED,*[:1]",
                "MULTI,NOSUCH  | INCR a,DISCARD           | +QUEUED,+OK"
            })
    void aNodeThatStopsLetsATransactionEndAndStartsNothingAfterIt(String before, String after, String replies)
            throws Exception {
        try (TestGateway server = new TestGateway();
                RawClient client = server.connect()) {
            for (String command : List.of(before.split(","))) {
                client.call(command.split(" "));
            }
            CompletableFuture<Void> finished = beginToStop(server, FOR_EVER);
            assertThat(finished).isNotDone();
            client.send((after + ",WATCH a,").replace(",", "\r\n"));

            for (String reply : List.of(replies.split(","))) {
                assertThat(client.reply()).isEqualTo(reply);
            }
            assertThat(client.isClosedByServer()).isTrue();
            finished.join();
        }
    }

    @Test
    void aForgottenWatchHoldsAStopUpOnlyForAWhile() throws Exception {
        try (TestGateway server = new TestGateway();
                RawClient client = server.connect()) {
            client.call("WATCH", "a");
            beginToStop(server, Duration.ofMillis(100)).get();

            assertThat(client.isClosedByServer()).isTrue();
        }
    }

    @Test
    void aStopDoesNotWaitForTheTransactionOfAClientThatHasLeft() throws Exception {
        try (TestGateway server = new TestGateway();
                RawClient client = server.connect()) {
            client.call("MULTI");
            CompletableFuture<Void> finished = beginToStop(server, FOR_EVER);
            client.reset();

            assertThat(finished).succeedsWithin(Duration.ofMinutes(1));
        }
    }

    /** Returns once both loops have closed a connection that is in no transaction. */
    private static CompletableFuture<Void> beginToStop(TestGateway server, Duration forTransaction) throws IOException {
        try (RawClient first = server.connect();
                RawClient second = server.connect()) {
            first.call("PING");
            second.call("PING");
            CompletableFuture<Void> finished = server.gateway.finish(forTransaction, FOR_EVER);
            assertThat(first.isClosedByServer() && second.isClosedByServer()).isTrue();
            return finished;
        }
    }

    @Test
    void aHalfClosedConnectionGetsAllItsRepliesEvenIfTheyOutgrowItsSocket() throws Exception {
        String value = "x".repeat(Limits.VALUE_BYTES_MAX);
        int rounds = 4;
        try (TestGateway server = new TestGateway(backend, limits, null);
                RawClient client = server.connect()) {
            client.send(RawClient.encode("SET", "large", value) + "INCR n\r\nGET large\r\n".repeat(rounds));
            client.endInput();
            GatewayTest.await(() -> backend.calls.get() > 0);
            backend.letGo.complete(null);

            assertThat(client.reply()).isEqualTo("+OK");
            for (int i = 1; i <= rounds; i++) {
                assertThat(client.reply()).isEqualTo(":" + i);
                assertThat(client.reply()).hasSize(1 + value.length());
            }
            assertThat(client.isClosedByServer()).isTrue();
        }
    }
}
