package io.stillframe.meta.agent;

import static java.util.Objects.requireNonNull;

import io.stillframe.environment.Knob;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.calls.Internal;
import io.stillframe.meta.placement.Holdings;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import io.stillframe.range.Ranges;
import io.stillframe.range.ReplicaStatus;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds replicas that their ranges have left behind. Nobody tells a removed replica that it is gone, so the node
 * compares what it has with the directory. It asks about its remnants likewise. The range layer makes the final check
 * before it deletes anything.
 */
final class Retirer {
    private static final Knob CHECKED_AT_ONCE = Knob.limit("replicas checked at once", 256);
    private static final long ALL_PERIOD_NANOS = Duration.ofMinutes(5).toNanos();
    private static final long LEADERLESS_PERIOD_NANOS = Duration.ofSeconds(1).toNanos();

    private final Cluster cluster;
    private final Ranges ranges;
    private long allCheckedNanos;
    private long leaderlessCheckedNanos;
    private boolean checking;

    Retirer(Cluster cluster, Ranges ranges) {
        this.cluster = cluster;
        this.ranges = ranges;
        allCheckedNanos = cluster.loop().nanoTime();
        leaderlessCheckedNanos = allCheckedNanos;
    }

    static long digest(List<ReplicaStatus> replicas) {
        return replicas.stream()
                .mapToLong(replica -> Holdings.digestOf(replica.route().range().id()))
                .sum();
    }

    /** {@code expected} is the directory's list of this node's replicas, or null if it agrees with them. */
    void check(List<ReplicaStatus> replicas, @Nullable List<Long> expected) {
        if (checking) {
            return;
        }
        long nowNanos = cluster.loop().nanoTime();
        boolean all = nowNanos - allCheckedNanos > ALL_PERIOD_NANOS;
        boolean leaderless = nowNanos - leaderlessCheckedNanos > LEADERLESS_PERIOD_NANOS;
        allCheckedNanos = all ? nowNanos : allCheckedNanos;
        leaderlessCheckedNanos = leaderless ? nowNanos : leaderlessCheckedNanos;
        Set<Long> listed = expected == null ? null : new HashSet<>(expected);
        List<Route> suspects = replicas.stream()
                .filter(replica -> !replica.leading())
                .map(ReplicaStatus::route)
                .filter(route -> all
                        || (leaderless && route.leader() == RangeDescriptor.NO_NODE)
                        || (listed != null && !listed.contains(route.range().id())))
                .toList();
        checking = true;
        ask(leaderless
                        ? Stream.concat(suspects.stream(), ranges.remnants().stream())
                                .toList()
                        : suspects)
                .whenComplete((_, _) -> checking = false);
    }

    private CompletableFuture<Void> ask(List<Route> suspects) {
        if (suspects.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        int count = (int) Math.min(cluster.tuning().valueOf(CHECKED_AT_ONCE), suspects.size());
        List<Route> asked = suspects.subList(0, count);
        Map<Long, Span> spans =
                asked.stream().map(Route::range).collect(Collectors.toMap(RangeDescriptor::id, RangeDescriptor::span));
        return cluster.callLeader(new Internal.CheckReplicas(cluster.nodeId(), asked))
                .thenCompose(newer -> {
                    for (Internal.Newer range : newer.ranges()) {
                        long id = range.replicaRangeId();
                        ranges.retireIfObsolete(id, range.current(), unneededOf(requireNonNull(spans.get(id)), range));
                    }
                    return ask(suspects.subList(count, suspects.size()));
                });
    }

    private @Nullable Span unneededOf(Span held, Internal.Newer newer) {
        if (newer.inDoubt() || newer.current().voters().contains(cluster.nodeId())) {
            return null;
        }
        return newer.keepSplitOff() ? newer.current().span() : held;
    }
}
