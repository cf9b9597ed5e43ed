package io.stillframe.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.stillframe.access.Guard;
import io.stillframe.access.User;
import io.stillframe.client.ScanPage;
import io.stillframe.net.Bearer;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Direction;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.rpc.server.RequestWatcher;
import io.stillframe.runtime.Futures;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class SequencerTest {
    @Test
    void aTransactionIsWholeAndEndsWhicheverOfItsCommandsMeetLapsedRights() {
        for (String last : List.of("EXEC", "DISCARD")) {
            List<String> commands = List.of("MULTI", "SET a 1", "SET b 1", last);
            for (int lapses = 0; lapses < 1 << commands.size(); lapses++) {
                AtomicBoolean current = new AtomicBoolean();
                Pipeline pipeline = new Pipeline(new MemoryBackend(), current::get);
                for (int i = 0; i < commands.size(); i++) {
                    current.set((lapses & (1 << i)) == 0);
                    pipeline.send(commands.get(i));
                }
                boolean confirmed = pipeline.replies.getLast().startsWith("*2");
                current.set(true);
                pipeline.send("EXISTS a b");

                assertThat(pipeline.replies).endsWith(confirmed ? ":2" : ":0");
                // MULTI alone touches no key, so a lapse that meets only it does no harm.
                assertThat(confirmed).isEqualTo(lapses <= 1 && last.equals("EXEC"));
            }
        }
    }

    @Test
    void pipelineAnswersAsIfRunOneAtATimeWhateverOrderTheStoreWorksIn() {
        for (int seed = 0; seed < 2000; seed++) {
            Random random = new Random(seed);
            Pipeline serial = new Pipeline(new MemoryBackend());
            HeldBackend held = new HeldBackend();
            Pipeline concurrent = new Pipeline(held);
            for (String command : randomCommands(random)) {
                serial.send(command);
                concurrent.send(command);
                while (random.nextInt(3) == 0 && !held.calls.isEmpty()) {
                    held.finishAny(random);
                }
            }
            while (!held.calls.isEmpty()) {
                held.finishAny(random);
            }
            assertThat(concurrent.replies).as("seed %d", seed).isEqualTo(serial.replies);
        }
    }

    @Test
    void aReadSeesJustTheEarlierWritesWhileTheRightToWriteComesAndGoes() {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            HeldBackend held = new HeldBackend();
            Pipeline pipeline = new Pipeline(held, () -> true);
            pipeline.send("INCR a");
            for (int i = 0; i < 20; i++) {
                pipeline.letWrite(random.nextBoolean());
                pipeline.send("GET a", "INCR a");
                while (random.nextInt(3) == 0 && !held.calls.isEmpty()) {
                    held.finishAny(random);
                }
            }
            while (!held.calls.isEmpty()) {
                held.finishAny(random);
            }

            String sum = "";
            for (String reply : pipeline.replies) {
                if (reply.startsWith(":")) {
                    sum = reply.substring(1);
                } else if (reply.startsWith("$")) {
                    assertThat(reply).as("seed %d", seed).endsWith("\n" + sum);
                }
            }
        }
    }

    @Test
    void aForbiddenWriteDoesNotFailTheReadBeforeIt() {
        HeldBackend held = new HeldBackend();
        Pipeline pipeline = new Pipeline(held, () -> true);
        pipeline.send("INCR a");
        pipeline.letWrite(false);
        pipeline.send("GET a", "INCR a");
        while (!held.calls.isEmpty()) {
            held.calls.removeLast().finish().run();
        }

        assertThat(pipeline.replies)
                .startsWith(":1", "$1\r\n1")
                .last()
                .asString()
                .startsWith("-NOPERM");
    }

    @Test
    void aForbiddenMsetnxStopsItsTransactionEvenIfItWouldSetNothing() {
        Pipeline pipeline = new Pipeline(new MemoryBackend(), () -> true);
        pipeline.guard.setUsers(Map.of("ann", new User(List.of(Key.of("r/")), List.of(Key.of("w/")), false, false)));
        pipeline.send("SET w/a 1", "MULTI", "INCR w/n", "MSETNX w/a 1 r/a 1", "EXEC", "EXISTS w/n r/a");

        assertThat(pipeline.replies).endsWith("-NOPERM user ann may not write 'r/a'", ":0");
    }

    @Test
    void differentKeysAndConsecutiveWritesAreInFlightTogether() {
        HeldBackend held = new HeldBackend();
        new Pipeline(held).send("GET a", "GET b", "INCR c", "INCR c", "INCR c");
        assertThat(held.calls).hasSize(5);
    }

    @Test
    void readsBetweenWritesOfOneKeyDoNotHoldTheWritesUp() {
        HeldBackend held = new HeldBackend();
        Pipeline pipeline = new Pipeline(held);
        pipeline.send("INCR a", "GET a", "GET a", "INCR a", "GET a", "INCR a");
        assertThat(held.calls).hasSize(3);

        Random random = new Random(0);
        while (!held.calls.isEmpty()) {
            held.finishAny(random);
        }
        assertThat(pipeline.replies).containsExactly(":1", "$1\r\n1", "$1\r\n1", ":2", "$1\r\n2", ":3");
    }

    @Test
    void readThatAFailedWritePassedIsSafeToRetry() {
        CompletableFuture<Response.Written> outcome = new CompletableFuture<>();
        Pipeline pipeline = new Pipeline(new MemoryBackend() {
            @Override
            public synchronized CompletableFuture<Response.Written> write(Write write) {
                return outcome;
            }
        });
        pipeline.send("SET a 1", "GET a", "SET a 2");
        outcome.completeExceptionally(new StillframeException(ErrorCode.UNKNOWN, "why"));

        assertThat(pipeline.replies).containsExactly("-UNKNOWN why", "-UNAVAILABLE why", "-UNKNOWN why");
    }

    @Test
    void scanWaitsOnlyForCommandsInItsSpan() {
        HeldBackend held = new HeldBackend();
        new Pipeline(held).send("SET a 1", "SF.SCAN b c", "SF.SCAN c d", "SET d 1", "SF.SCAN a b");
        assertThat(held.calls).hasSize(4);
    }

    @Test
    void commandOfVeryManyKeysRunsAsideAndKeepsItsPlace() {
        HeldBackend held = new HeldBackend();
        Pipeline pipeline = new Pipeline(held);
        pipeline.send("SET a 1", "DEL" + " a".repeat(Limits.ORDINARY_KEYS_MAX + 1), "GET a");
        for (int asides : new int[] {0, 1, 1}) {
            assertThat(held.calls).hasSize(1);
            assertThat(held.asides).isEqualTo(asides);
            held.finishAny(new Random(0));
        }
        assertThat(pipeline.replies).containsExactly("+OK", ":1", "$-1");
    }

    @Test
    void readsOfOneKeyNeverOverlapAndThoseThatQueueShareOneRead() {
        HeldBackend held = new HeldBackend();
        Pipeline pipeline = new Pipeline(held);
        pipeline.send("GET a", "GET a", "EXISTS a", "GET a");
        assertThat(held.calls).hasSize(1);
        held.finishAny(new Random(0));
        assertThat(held.calls).hasSize(1);
        held.finishAny(new Random(0));
        assertThat(pipeline.replies).containsExactly("$-1", "$-1", ":0", "$-1");
    }

    @Test
    void transactionDoesNotRunWhenItsWatchCouldNotBeRead() {
        Pipeline pipeline = new Pipeline(new MemoryBackend() {
            @Override
            public synchronized CompletableFuture<List<Version>> get(List<Key> keys, long asOf) {
                return Futures.failed(ErrorCode.UNAVAILABLE, "no leader");
            }
        });
        pipeline.send("WATCH a", "MULTI", "SET a 1", "EXEC", "SETNX a 2");
        assertThat(pipeline.replies).containsExactly("-UNAVAILABLE no leader", "+OK", "+QUEUED", "*-1", ":1");
    }

    /** Libraries ignore a refusal of it, and their connection would have no guard against cut transactions. */
    @Test
    void aLibraryCanNameItselfWhileTheNodeCannotVouchForItsUser() {
        Pipeline pipeline = new Pipeline(new MemoryBackend(), () -> false);
        pipeline.send("CLIENT SETINFO LIB-NAME node-redis", "GET a");
        assertThat(pipeline.replies.getFirst()).isEqualTo("+OK");
        assertThat(pipeline.replies.getLast()).startsWith("-UNAVAILABLE");
    }

    @Test
    void internalErrorCodesNeverReachAClient() {
        for (ErrorCode code : ErrorCode.values()) {
            Pipeline pipeline = new Pipeline(new MemoryBackend() {
                @Override
                public synchronized CompletableFuture<Response.Written> write(Write write) {
                    return Futures.failed(code, "why");
                }
            });
            pipeline.send("SET a 1");
            assertThat(pipeline.replies.getFirst())
                    .matches("-(ERR|CROSSGROUP|TOOLARGE|TOOOLD|UNAVAILABLE|OVERLOADED|UNKNOWN|NOPERM|EXPIRED) why");
        }
    }

    private static List<String> randomCommands(Random random) {
        List<String> commands = new ArrayList<>();
        for (int i = 0; i < 60; i++) {
            String key = "{g}" + random.nextInt(4);
            String other = "{g}" + random.nextInt(4);
            String script = switch (random.nextInt(12)) {
                case 0, 1, 2 -> "GET " + key;
                case 3 -> "SET " + key + " " + i + (random.nextBoolean() ? " NX" : "");
                case 4, 5 -> "INCR " + key;
                case 6 -> "MGET " + key + " " + other;
                case 7 -> "MSET " + key + " " + i + " " + other + " " + -i;
                case 8 -> "DEL " + key + " " + other;
                case 9 -> "SCAN 0 MATCH " + (random.nextBoolean() ? "*" : key);
                case 10 -> "WATCH " + key;
                default -> "MULTI;GET " + key + ";INCR " + other + ";EXEC";
            };
            commands.addAll(List.of(script.split(";", -1)));
        }
        return commands;
    }

    private static final class Pipeline {
        final List<String> replies = new ArrayList<>();
        private final Guard guard = Guard.withoutLog();
        private final RedisSession session;
        private final Sequencer scheduler;

        Pipeline(Backend backend) {
            session = new RedisSession(new GatewayState(GatewayLimits.defaults()), Role.WRITE, "test");
            scheduler = new Sequencer(backend);
        }

        /** That of a named user who may write every key. */
        Pipeline(Backend backend, BooleanSupplier rightsAreCurrent) {
            letWrite(true);
            guard.serveUsersWhile(rightsAreCurrent::getAsBoolean);
            GatewayState gateway = new GatewayState(GatewayLimits.defaults(), guard, RequestWatcher.NONE);
            session = new RedisSession(gateway, new Bearer.NamedUser("ann"), "test");
            scheduler = new Sequencer(new GuardedBackend(backend, session.pass()));
        }

        void letWrite(boolean may) {
            guard.setUsers(
                    Map.of("ann", new User(List.of(Key.EMPTY), may ? List.of(Key.EMPTY) : List.of(), false, false)));
        }

        void send(String... commands) {
            for (String command : commands) {
                List<byte[]> words = Arrays.stream(command.split(" ", -1))
                        .map(word -> word.getBytes(UTF_8))
                        .toList();
                int index = replies.size();
                replies.add("unanswered");
                scheduler.submit(session.interpret(new Frame.Words(words, 0)), reply -> {
                    ByteBuf out = Unpooled.buffer();
                    ReplyEncoder.RESP2.encode(reply, out);
                    replies.set(index, out.toString(UTF_8).strip());
                });
            }
        }
    }

    /** Does its calls later, in any order that keeps the writes to each key in theirs. */
    private static final class HeldBackend extends MemoryBackend {
        final List<Call> calls = new ArrayList<>();

        int asides;

        record Call(List<Key> writtenKeys, Runnable finish) {}

        @Override
        public synchronized CompletableFuture<List<Version>> get(List<Key> keys, long asOf) {
            return hold(List.of(), () -> super.get(keys, asOf));
        }

        @Override
        public synchronized CompletableFuture<ScanPage> scan(Span span, long asOf, int limit, Direction direction) {
            return hold(List.of(), () -> super.scan(span, asOf, limit, direction));
        }

        @Override
        public synchronized CompletableFuture<Response.Written> write(Write write) {
            return hold(write.steps().stream().map(Step::key).toList(), () -> super.write(write));
        }

        @Override
        public <T> CompletableFuture<T> aside(Function<Backend, CompletableFuture<T>> work) {
            asides++;
            return work.apply(this);
        }

        void finishAny(Random random) {
            int index = random.nextInt(calls.size());
            List<Key> keys = calls.get(index).writtenKeys();
            if (calls.stream().limit(index).allMatch(earlier -> Collections.disjoint(earlier.writtenKeys(), keys))) {
                calls.remove(index).finish().run();
            }
        }

        private <T> CompletableFuture<T> hold(List<Key> writtenKeys, Supplier<CompletableFuture<T>> work) {
            CompletableFuture<T> result = new CompletableFuture<>();
            calls.add(new Call(writtenKeys, () -> work.get().whenComplete(Futures.into(result))));
            return result;
        }
    }
}
