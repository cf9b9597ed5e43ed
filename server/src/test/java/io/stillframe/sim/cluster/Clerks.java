package io.stillframe.sim.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.api.RepairCalls.RepairReport;
import io.stillframe.client.AsyncClient;
import io.stillframe.client.ClientOptions;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Clients whose every write can be found afterwards. In each group that it touches, a write adds a key of its own, counts
 * itself, and sets or deletes a flag.
 */
final class Clerks {

    static final List<String> GROUPS = List.of("{a}", "{b}", "{c}", "{d}", "{e}", "{f}", "{g}", "{h}");

    private static final int OUTSTANDING_MAX = 24;

    private static final class Posting {
        final List<Key> keys;
        long acknowledgedAt;
        boolean refused;

        Posting(List<Key> keys) {
            this.keys = keys;
        }
    }

    private final Simulator simulator;
    private final List<Posting> postings = new ArrayList<>();
    private final List<Runnable> posters = new ArrayList<>();
    private Duration pauseMax;
    private int outstanding;
    private boolean stopped;

    Clerks(World world) {
        simulator = world.simulator();
        pauseMax = world.shape().thinkTimeMax();
        for (int number = 1; number <= world.shape().users(); number++) {
            SimProcess process = simulator.newMachine("clerk" + number).start();
            Loop loop = process.newLoop("client");
            Duration timeout = Duration.ofMillis(simulator.pick(List.of(300, 2_000, 25_000)));
            AsyncClient client = new AsyncClient(
                    process, loop, ClientOptions.of(world.shape().addresses()).withTimeout(timeout));
            loop.execute(() -> act(loop, client));
            posters.add(() -> loop.execute(() -> post(client)));
        }
    }

    void setPauseMax(Duration pause) {
        pauseMax = pause;
    }

    /** Leaves many transactions unfinished for a moment. */
    void burst() {
        for (int i = 0; i < 4; i++) {
            posters.forEach(Runnable::run);
        }
    }

    void stop() {
        stopped = true;
        simulator.await("every write to end", Terminal.PATIENCE, () -> outstanding == 0);
    }

    private void act(Loop loop, AsyncClient client) {
        if (!stopped) {
            if (outstanding < OUTSTANDING_MAX) {
                post(client);
            }
            loop.schedule(Duration.ofNanos(simulator.random().nextLong(pauseMax.toNanos())), () -> act(loop, client));
        }
    }

    private void post(AsyncClient client) {
        List<String> groups = Stream.generate(() -> simulator.pick(GROUPS))
                .limit(simulator.random().nextInt(1, 4))
                .distinct()
                .toList();
        Posting posting = new Posting(groups.stream()
                .map(group -> Key.of(group + "write/" + postings.size()))
                .toList());
        postings.add(posting);
        List<Step> steps = new ArrayList<>();
        posting.keys.forEach(key -> steps.add(Step.put(key, key.bytes())));
        for (String group : groups) {
            steps.add(new Step.Increment(Key.of(group + "count"), 1));
            if (simulator.chance(0.3)) {
                Key flag = Key.of(group + "flag");
                steps.add(
                        simulator.chance(0.5)
                                ? Step.delete(flag)
                                : Step.put(flag, posting.keys.getFirst().bytes()));
            }
        }
        outstanding++;
        client.write(new Write(List.of(), steps, false).withAnchor(posting.keys.getFirst()))
                .whenComplete((answer, failure) -> {
                    outstanding--;
                    posting.acknowledgedAt = failure == null ? answer.timestamp() : 0;
                    posting.refused = failure != null && Futures.codeOf(failure) != ErrorCode.UNKNOWN;
                });
    }

    /** The keys that lack a write which was acknowledged, with its timestamp. */
    List<Version> missingFrom(List<Version> state) {
        Set<Key> present = state.stream().map(Version::key).collect(Collectors.toSet());
        return postings.stream()
                .filter(posting -> posting.acknowledgedAt > 0)
                .flatMap(posting -> posting.keys.stream()
                        .filter(key -> !present.contains(key))
                        .map(key -> new Version(key, posting.acknowledgedAt, key.bytes())))
                .toList();
    }

    /** Whatever is missing, or is there only in part, the report must own up to. A window without an end covers nothing above both its opening and {@code lostReached}. */
    void judge(List<Version> state, RepairReport report, long lostReached) {
        Map<Key, Version> byKey = state.stream().collect(Collectors.toMap(Version::key, version -> version));
        for (Posting posting : postings) {
            List<Long> stamps = posting.keys.stream()
                    .filter(byKey::containsKey)
                    .map(key -> byKey.get(key).timestamp())
                    .toList();
            long due = posting.acknowledgedAt > 0 || stamps.isEmpty() ? posting.acknowledgedAt : stamps.getFirst();
            assertThat(posting.refused && due > 0)
                    .as("whether the refused write of %s stands", posting.keys)
                    .isFalse();
            for (Key key : posting.keys) {
                if (due > 0 && (!byKey.containsKey(key) || byKey.get(key).timestamp() != due)) {
                    boolean named = isNamed(posting, report);
                    simulator.count(
                            isInWindow(key, due, report, lostReached)
                                    ? "writes lost inside the window"
                                    : "writes lost with a named transaction");
                    assertThat(named || isInWindow(key, due, report, lostReached))
                            .as(
                                    "whether the report covers %s of %s at %d, found at %s: %s",
                                    key, posting.keys, due, stamps, report)
                            .isTrue();
                }
            }
        }
        GROUPS.forEach(group -> requireCountedOnce(group, byKey));
    }

    private static void requireCountedOnce(String group, Map<Key, Version> byKey) {
        Version count = byKey.get(Key.of(group + "count"));
        assertThat(count == null ? 0 : Long.parseLong(new String(count.value(), UTF_8)))
                .as("the count of %s", group)
                .isEqualTo(byKey.keySet().stream()
                        .filter(Span.ofPrefix(Key.of(group + "write/"))::contains)
                        .count());
    }

    private static boolean isNamed(Posting posting, RepairReport report) {
        return report.transactions().stream()
                .anyMatch(cut -> cut.keys().getFirst().equals(posting.keys.getFirst()));
    }

    private static boolean isInWindow(Key key, long timestamp, RepairReport report, long lostReached) {
        return report.spans().stream()
                .filter(span -> timestamp <= Math.max(span.openedAt(), lostReached))
                .anyMatch(span ->
                        span.span().contains(key) && span.exactThrough() < timestamp && timestamp <= span.lostUntil());
    }
}
