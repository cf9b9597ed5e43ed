package io.stillframe.node;

import io.stillframe.backup.api.RecoveryCalls;
import io.stillframe.client.AsyncClient;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import io.stillframe.rpc.Self;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Every usual kind of request, on keys of which a few are hot. The compiler leaves out each branch that it has not seen taken, and
 * has to start again once one is, so variety matters more than likeness to any real traffic.
 */
final class WarmUpTraffic {
    private static final int RANGES = 24;
    private static final int KEYS = 24_000;

    /** Clients of their own, since one keeps its writes of a key from meeting. */
    private static final int CLIENTS = 2;

    private static final int WRITES_IN_FLIGHT = 192;

    /** They are apart from the others, which would else all end up waiting for the hot accounts. */
    private static final int TRANSFERS_IN_FLIGHT = 96;

    private static final int VALUE_BYTES_MAX = 400;
    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMillis(100);

    private final LongAdder answered = new LongAdder();

    private WarmUpTraffic() {}

    /** It ends with the cluster. */
    static WarmUpTraffic start(ScratchCluster cluster) {
        ScratchCluster.Client operator = cluster.newClient(Self.OPERATOR);
        cluster.call(
                operator,
                new Admin.SpreadRanges(IntStream.range(1, RANGES)
                        .mapToObj(range -> key(KEYS / RANGES * range, ""))
                        .toList()));
        // A standby's ranges have lifted fences, which every request passes.
        cluster.call(operator, new RecoveryCalls.Reopen());
        WarmUpTraffic traffic = new WarmUpTraffic();
        for (int number = 0; number < CLIENTS; number++) {
            ScratchCluster.Client client = cluster.newClient(Self.CLIENT);
            Sender sender = traffic.new Sender(client.calls(), client.loop(), new SplittableRandom(number));
            client.loop().execute(() -> {
                IntStream.range(0, WRITES_IN_FLIGHT).forEach(_ -> sender.repeat(sender::write));
                IntStream.range(0, TRANSFERS_IN_FLIGHT).forEach(_ -> sender.repeat(sender::transfer));
            });
        }
        return traffic;
    }

    long answered() {
        return answered.sum();
    }

    private static Key key(int number, String suffix) {
        return Key.of("key/" + (1_000_000 + number) + suffix);
    }

    private final class Sender {
        private final AsyncClient client;
        private final Loop loop;
        private final SplittableRandom random;

        Sender(AsyncClient client, Loop loop, SplittableRandom random) {
            this.client = client;
            this.loop = loop;
            this.random = random;
        }

        void repeat(Supplier<CompletableFuture<?>> write) {
            read().thenCompose(_ -> write.get()).whenComplete((_, failure) -> {
                if (failure == null) {
                    answered.add(2);
                    loop.execute(() -> repeat(write));
                } else {
                    loop.schedule(PAUSE_AFTER_FAILURE, () -> repeat(write));
                }
            });
        }

        private CompletableFuture<?> read() {
            Key key = pick("");
            return switch (random.nextInt(40)) {
                case 0 -> client.scan(Span.ofPrefix(key), 10);
                case 1, 2 -> client.multiGet(List.of(key, pick("/account")));
                default -> client.get(key);
            };
        }

        private CompletableFuture<?> write() {
            Key key = pick("");
            return switch (random.nextInt(10)) {
                case 0, 1 -> client.put(key, value());
                case 2 -> client.put(key, value(), Duration.ofSeconds(random.nextInt(1, 10)));
                case 3, 4 -> client.get(key).thenCompose(old -> client.putIfVersion(key, value(), old.timestamp()));
                case 5, 6 -> client.putIfVersion(pick("/" + random.nextInt(100)), value(), 0);
                case 7 -> client.get(key).thenCompose(old -> client.deleteIfVersion(key, old.timestamp()));
                default -> client.increment(pick("/count"), 1);
            };
        }

        private CompletableFuture<?> transfer() {
            Key payer = pick("/account");
            Step debit = new Step.Increment(payer, -2);
            Step credit = new Step.Increment(pick("/account"), 1);
            Step fee = new Step.Increment(key(random.nextInt(4), "/fees"), 1);
            return client.write(new Write(
                    List.of(new Condition.AtLeast(payer, -20)),
                    random.nextBoolean() ? List.of(debit, credit) : List.of(debit, credit, fee),
                    false));
        }

        /** The hottest key gets about one request in 150, and the hot ones lie scattered. */
        private Key pick(String suffix) {
            int rank = (int) (KEYS * Math.pow(random.nextDouble(), 2));
            return key(rank * 7919 % KEYS, suffix);
        }

        private byte[] value() {
            byte[] value = new byte[random.nextInt(VALUE_BYTES_MAX)];
            random.nextBytes(value);
            return value;
        }
    }
}
