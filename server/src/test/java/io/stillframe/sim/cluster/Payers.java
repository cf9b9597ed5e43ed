package io.stillframe.sim.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.client.AsyncClient;
import io.stillframe.client.ClientOptions;
import io.stillframe.client.ScanPage;
import io.stillframe.history.Tags;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Lifetime;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.SimMachine;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Clients whose record shows whether two clusters acted as one. No timestamp survives a switchover, so the checks go by values: each
 * write also counts itself in a key of its own.
 */
final class Payers {
    private static final int ACCOUNTS = 6;
    private static final int OUTSTANDING_MAX = 24;

    private enum Fate {
        APPLIED,
        NOT_APPLIED,
        UNKNOWN
    }

    private record Expiring(long writtenAt, long deadline) {}

    final List<SimMachine> machines = new ArrayList<>();

    /** Those of the clients that follow. */
    final List<String> failures = new ArrayList<>();

    private final Simulator simulator;
    private final List<Key> stems;
    private final List<Key> accounts;
    private final Key swapped;
    private final Map<Key, Fate> marks = new TreeMap<>();
    private final Map<Key, Long> acknowledged = new TreeMap<>();
    private final Map<Key, Expiring> expiring = new TreeMap<>();
    private final List<Long> handovers = new ArrayList<>();
    private int outstanding;
    private long serial;
    private boolean stopped;

    Payers(World world) {
        simulator = world.simulator();
        stems = Stream.generate(() -> world.keys().randomBoundary(simulator.random()))
                .limit(ACCOUNTS)
                .toList();
        accounts = IntStream.range(0, ACCOUNTS)
                .mapToObj(n -> under(stems.get(n), "account" + n))
                .toList();
        swapped = under(stems.getFirst(), "swapped");
    }

    /** One that is tied to a cluster would show that cluster's being open beside the other. */
    void add(String name, ClientOptions options, Duration thinkTimeMax) {
        SimMachine machine = simulator.newMachine(name);
        machines.add(machine);
        new Payer(machine, options, thinkTimeMax).next();
    }

    /** The source was left at this time of its own. */
    void onSwitched(long asOf) {
        handovers.add(asOf);
    }

    void stop() {
        stopped = true;
        simulator.await("the payers' last answers", Terminal.PATIENCE, () -> outstanding == 0);
    }

    void check(ScanPage all) {
        Map<Key, Version> found = new TreeMap<>();
        all.rows().forEach(row -> found.put(row.key(), row));
        marks.forEach((mark, fate) -> assertThat(numberIn(found.get(mark)))
                .as("how often the write %s was applied, of which its client was told %s", mark, fate)
                .isBetween(fate == Fate.APPLIED ? 1L : 0L, fate == Fate.NOT_APPLIED ? 0L : 1L));
        acknowledged.forEach((key, least) ->
                assertThat(numberIn(found.get(key))).as("%s", key).isGreaterThanOrEqualTo(least));
        assertThat(accounts.stream().mapToLong(key -> numberIn(found.get(key))).sum())
                .as("the sum of all accounts")
                .isZero();
        expiring.forEach((key, write) -> assertThat(
                        Optional.ofNullable(found.get(key)).map(Version::expires))
                .as("the deadline of %s", key)
                .isEqualTo(Optional.of(write.deadline()).filter(time -> time > reachedSince(write, all.timestamp()))));
    }

    /** The highest time of any source that had the write. What has expired stays gone on a successor whose time is behind. */
    private long reachedSince(Expiring write, long now) {
        return handovers.stream()
                .dropWhile(asOf -> tagOf(asOf) != tagOf(write.writtenAt()))
                .reduce(now, Math::max);
    }

    private static long tagOf(long timestamp) {
        return timestamp % 1000 * Tags.COUNT / 1000;
    }

    private static Key under(Key stem, String name) {
        return Key.of(new String(stem.bytes(), ISO_8859_1) + "~" + name);
    }

    private static long numberIn(@Nullable Version version) {
        return version == null ? 0 : Step.Increment.integerIn(version.value()).orElseThrow();
    }

    private final class Payer {
        private final String name;
        private final Loop loop;
        private final AsyncClient client;
        private final boolean follows;
        private final Duration thinkTimeMax;
        private final Key counter;
        private final NavigableMap<Long, Long> countsByTurn = new TreeMap<>();
        private int own;

        Payer(SimMachine machine, ClientOptions options, Duration thinkTimeMax) {
            SimProcess process = machine.start();
            this.thinkTimeMax = thinkTimeMax;
            name = machine.name();
            loop = process.newLoop("client");
            client = new AsyncClient(process, loop, options);
            follows = options.clusterId() == null;
            counter = Key.of("{" + name + "}");
        }

        void next() {
            loop.schedule(Duration.ofNanos(simulator.random().nextLong(thinkTimeMax.toNanos())), () -> {
                if (!stopped) {
                    if (own < OUTSTANDING_MAX) {
                        act();
                    }
                    next();
                }
            });
        }

        private void act() {
            switch (simulator.random().nextInt(8)) {
                case 0, 1 ->
                    IntStream.range(0, simulator.random().nextInt(1, 4)).forEach(_ -> track(count()));
                case 2, 3 -> track(transfer());
                case 4 -> track(readCounter());
                case 5 -> track(simulator.chance(0.5) ? sumByMultiGet() : scanCounter());
                case 6 -> track(swap());
                default -> track(putExpiring());
            }
        }

        private void track(CompletableFuture<?> request) {
            own++;
            outstanding++;
            request.whenComplete((_, failure) -> {
                own--;
                outstanding--;
                if (failure != null && !(Futures.unwrap(failure) instanceof StillframeException)) {
                    simulator.fail(name + ": " + Futures.messageOf(failure), failure);
                } else if (failure != null && follows) {
                    simulator.log(() -> name + " fails: " + Futures.messageOf(failure));
                    failures.add(Futures.codeOf(failure) + " " + Futures.messageOf(failure));
                }
            });
        }

        /** Several are in flight at once, and must take effect in their order. */
        private CompletableFuture<?> count() {
            long turn = ++serial;
            return write(counter, List.of(), new Step.Increment(counter, 1)).thenAccept(written -> {
                long count = Step.Increment.integerIn(
                                written.results().getFirst().value())
                        .orElseThrow();
                acknowledged.merge(counter, count, Math::max);
                countsByTurn.put(turn, count);
                assertThat(countsByTurn.values())
                        .as("the counts, in the order of asking")
                        .doesNotHaveDuplicates();
                assertThat(List.copyOf(countsByTurn.values()))
                        .as("the counts, in the order of asking")
                        .isSorted();
                if (countsByTurn.size() > 3 * OUTSTANDING_MAX) {
                    countsByTurn.pollFirstEntry();
                }
            });
        }

        private CompletableFuture<?> transfer() {
            long amount = simulator.random().nextLong(1, 1000);
            Key from = simulator.pick(accounts);
            return write(
                    simulator.pick(stems),
                    List.of(),
                    new Step.Increment(from, -amount),
                    new Step.Increment(simulator.pick(accounts), amount));
        }

        private CompletableFuture<?> readCounter() {
            Key key = acknowledged.isEmpty() ? counter : simulator.pick(List.copyOf(acknowledged.keySet()));
            long least = acknowledged.getOrDefault(key, 0L);
            return client.get(key).thenAccept(version -> {
                assertThat(numberIn(version)).as("a read of %s", key).isGreaterThanOrEqualTo(least);
                acknowledged.merge(key, numberIn(version), Math::max);
            });
        }

        private CompletableFuture<?> sumByMultiGet() {
            return client.multiGet(accounts)
                    .thenAccept(versions -> assertThat(versions.stream()
                                    .mapToLong(Payers::numberIn)
                                    .sum())
                            .as("the sum of %s", versions)
                            .isZero());
        }

        private CompletableFuture<?> scanCounter() {
            long least = acknowledged.getOrDefault(counter, 0L);
            return client.scan(new Span(counter, counter.next()), 1)
                    .thenAccept(page -> assertThat(page.rows().stream()
                                    .mapToLong(Payers::numberIn)
                                    .sum())
                            .as("a scan of %s", counter)
                            .isGreaterThanOrEqualTo(
                                    page.resume() == null || !page.rows().isEmpty() ? least : 0));
        }

        /** The version may be kept through several switchovers before it is used. */
        private CompletableFuture<?> swap() {
            Duration delay = Duration.ofNanos(simulator.between(Duration.ofMillis(1), Duration.ofSeconds(15)));
            return client.get(swapped)
                    .thenCompose(seen -> Futures.delay(loop, delay)
                            .thenCompose(_ -> write(
                                    swapped,
                                    List.of(
                                            seen.isLive() && simulator.chance(0.5)
                                                    ? new Condition.UnchangedSince(swapped, seen.timestamp())
                                                    : new Condition.HasVersion(swapped, seen.timestamp())),
                                    new Step.Increment(swapped, 1)))
                            .thenAccept(written -> {
                                if (written.applied()) {
                                    assertThat(written.results().getFirst().value())
                                            .asString()
                                            .isEqualTo(Long.toString(numberIn(seen) + 1));
                                }
                            }));
        }

        private CompletableFuture<?> putExpiring() {
            Key key = under(simulator.pick(stems), "expiring" + ++serial);
            Lifetime lifetime =
                    Lifetime.of(Duration.ofNanos(simulator.between(Duration.ofMillis(20), Duration.ofMinutes(10))));
            return write(
                            key,
                            List.of(),
                            Step.put(key, new byte[simulator.random().nextInt(600)], lifetime))
                    .thenAccept(written -> expiring.put(
                            key, new Expiring(written.timestamp(), lifetime.deadlineFrom(written.timestamp()))));
        }

        private CompletableFuture<Response.Written> write(Key near, List<Condition> conditions, Step... steps) {
            Key mark = under(near, name + "-" + ++serial);
            marks.put(mark, Fate.UNKNOWN);
            List<Step> all = Stream.concat(Stream.of(steps), Stream.of(new Step.Increment(mark, 1)))
                    .toList();
            return client.write(new Write(conditions, all, false)).whenComplete((written, failure) -> {
                boolean unknown = failure != null && Futures.codeOf(failure) == ErrorCode.UNKNOWN;
                marks.put(
                        mark,
                        unknown
                                ? Fate.UNKNOWN
                                : failure == null && written.applied() ? Fate.APPLIED : Fate.NOT_APPLIED);
            });
        }
    }
}
