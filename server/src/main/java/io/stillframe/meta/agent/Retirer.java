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
import io.stillframe.range.ReplicaChanges;
import io.stillframe.range.ReplicaStatus;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds replicas that their ranges have left behind. Nobody tells a removed replica that it is gone, so the node
 * compares what it has with the directory. It asks about its remnants likewise. The range layer makes the final check
 * before it deletes anything.
 */
final class Retirer {
    private static final Knob CHECKED_AT_ONCE = Knob.limit("replicas checked at once", 256);
    private static final int LEADERLESS_CHECKED_MAX = 256;
    private static final long ALL_PERIOD_NANOS = Duration.ofMinutes(5).toNanos();
    private static final long LEADERLESS_PERIOD_NANOS = Duration.ofSeconds(1).toNanos();

    private final Cluster cluster;
    private final Ranges ranges;
    private final Set<Long> held = new HashSet<>();
    private final Map<Long, Route> unled = new LinkedHashMap<>();

    /** The one that was asked about longest ago comes first. */
    private final SequencedMap<Long, Route> leaderless = new LinkedHashMap<>();

    private long digest;
    private long allCheckedNanos;
    private long leaderlessCheckedNanos;
    private boolean checking;

    Retirer(Cluster cluster, Ranges ranges) {
        this.cluster = cluster;
        this.ranges = ranges;
        allCheckedNanos = cluster.loop().nanoTime();
        leaderlessCheckedNanos = allCheckedNanos;
    }

    void update(ReplicaChanges changes) {
        for (long id : changes.gone()) {
            digest -= held.remove(id) ? Holdings.digestOf(id) : 0;
            unled.remove(id);
            leaderless.remove(id);
        }
        for (ReplicaStatus replica : changes.present()) {
            Route route = replica.route();
            long id = route.range().id();
            digest += held.add(id) ? Holdings.digestOf(id) : 0;
            keepIf(!replica.leading(), route, unled);
            keepIf(!replica.leading() && route.leader() == RangeDescriptor.NO_NODE, route, leaderless);
        }
    }

    private static void keepIf(boolean wanted, Route route, Map<Long, Route> routes) {
        if (wanted) {
            routes.put(route.range().id(), route);
        } else {
            routes.remove(route.range().id());
        }
    }

    /** Of the ids of this node's replicas. */
    long digest() {
        return digest;
    }

    /** {@code expected} is the directory's list of this node's replicas, or null if it has sent none. */
    void check(@Nullable List<Long> expected) {
        if (checking) {
            return;
        }
        long nowNanos = cluster.loop().nanoTime();
        if (nowNanos - allCheckedNanos > ALL_PERIOD_NANOS) {
            allCheckedNanos = nowNanos;
            checkAll(List.copyOf(unled.values()));
            return;
        }
        Set<Route> suspects = new LinkedHashSet<>();
        if (expected != null) {
            Set<Long> listed = new HashSet<>(expected);
            unled.forEach((id, route) -> {
                if (!listed.contains(id)) {
                    suspects.add(route);
                }
            });
        }
        if (nowNanos - leaderlessCheckedNanos > LEADERLESS_PERIOD_NANOS) {
            leaderlessCheckedNanos = nowNanos;
            suspects.addAll(nextLeaderless());
            suspects.addAll(ranges.remnants());
        }
        checkAll(List.copyOf(suspects));
    }

    /** When a zone is lost, a third of all replicas have no leader for a moment. So they take turns. */
    private List<Route> nextLeaderless() {
        List<Route> next =
                leaderless.values().stream().limit(LEADERLESS_CHECKED_MAX).toList();
        next.forEach(route -> leaderless.putLast(route.range().id(), route));
        return next;
    }

    private void checkAll(List<Route> suspects) {
        checking = true;
        ask(suspects).whenComplete((_, _) -> checking = false);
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
