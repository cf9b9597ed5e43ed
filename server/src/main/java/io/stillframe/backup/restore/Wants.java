package io.stillframe.backup.restore;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.backup.work.Assignment;
import io.stillframe.backup.work.Extent;
import io.stillframe.meta.Cluster;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import io.stillframe.range.KeyDemand;
import io.stillframe.range.Ranges;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which unloaded keys clients have lately asked for, so that their ranges load first. Only a leaseholder sees that, and any voter may
 * be the one that loads its range. So it tells them all.
 */
final class Wants {
    private static final Duration MEMORY = Duration.ofSeconds(10);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final int REPORTS_MAX = 256;

    /** Each key stands for so many requests. */
    record Wanted(List<Key> keys, long requestsEach) implements Call<Call.Ok> {}

    private record Report(Wanted wanted, long atNanos) {}

    private final Cluster cluster;
    private final Ranges ranges;
    private final Deque<Report> reports = new ArrayDeque<>();
    private final NavigableMap<Key, Long> requests = new TreeMap<>();

    Wants(Cluster cluster, Ranges ranges) {
        this.cluster = cluster;
        this.ranges = ranges;
        cluster.handle(Wanted.class, Role.NODE, this::hear);
    }

    /** Passes on what this node has been asked for since the last call. */
    void tell() {
        KeyDemand.Sample sample = ranges.demand().takeSample();
        Map<Integer, List<Key>> byVoter = new TreeMap<>();
        for (Key key : sample.keys()) {
            Route route = ranges.route(key);
            for (int voter : route == null ? List.<Integer>of() : route.range().voters()) {
                byVoter.computeIfAbsent(voter, _ -> new ArrayList<>()).add(key);
            }
        }
        byVoter.forEach((voter, keys) -> cluster.call(
                voter, new Wanted(keys, sample.requests() / sample.keys().size()), TIMEOUT));
    }

    /** About how many requests there were. */
    long in(Span span) {
        forgetOld();
        return rememberedIn(span);
    }

    private long rememberedIn(Span span) {
        return requests.tailMap(span.start(), true).entrySet().stream()
                .takeWhile(wanted -> span.endsAfter(wanted.getKey()))
                .mapToLong(Map.Entry::getValue)
                .sum();
    }

    /** Null if none of the extents that wait is wanted. */
    @Nullable
    Extent mostWanted(Assignment assignment) {
        forgetOld();
        return requests.keySet().stream()
                .flatMap(key -> Stream.ofNullable(assignment.queuedAt(key)))
                .distinct()
                .max(Comparator.comparingLong(extent -> rememberedIn(extent.span())))
                .orElse(null);
    }

    private CompletableFuture<Call.Ok> hear(Wanted wanted) {
        reports.add(new Report(wanted, cluster.loop().nanoTime()));
        wanted.keys().forEach(key -> count(key, wanted.requestsEach()));
        forgetOld();
        return completedFuture(new Call.Ok());
    }

    private void forgetOld() {
        long nowNanos = cluster.loop().nanoTime();
        while (reports.size() > REPORTS_MAX
                || (!reports.isEmpty() && nowNanos - reports.element().atNanos() > MEMORY.toNanos())) {
            Wanted old = reports.remove().wanted();
            old.keys().forEach(key -> count(key, -old.requestsEach()));
        }
    }

    private void count(Key key, long change) {
        requests.merge(key, change, (sum, more) -> sum + more == 0 ? null : sum + more);
    }
}
