package io.stillframe.meta.time;

import io.stillframe.meta.Cluster;
import io.stillframe.meta.calls.Internal;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.range.Ranges;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds "now": the highest time reported by leaseholders whose own spans cover the keyspace. Each of them answered
 * after the caller asked, and held its lease then, so no write acknowledged before is above the result. And each
 * waited until its time had passed for good, so no later write is at or below it. It needs
 * neither the directory nor the metadata group, and does not wait for nodes that hold no lease.
 */
public final class ClusterTime {
    private static final long TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    /** Asks on behalf of a node that cannot reach the other. Nodes of 0.5.0 refuse it. */
    record RelayLeaseTime(int node) implements Call<Ranges.LeaseTime> {}

    private final Cluster cluster;
    private final Supplier<List<Integer>> nodes;
    private boolean gathering;
    private @Nullable Gathering next;

    public ClusterTime(Cluster cluster, Supplier<List<Integer>> nodes) {
        this.cluster = cluster;
        this.nodes = nodes;
        cluster.handle(
                RelayLeaseTime.class,
                Role.NODE,
                call -> cluster.call(call.node(), new Internal.ReadLeaseTime(false), CALL_TIMEOUT));
    }

    /** Callers share a gathering, but never one that began before they asked. */
    public CompletableFuture<Long> now(boolean forBackup) {
        Gathering joined = next != null ? next : new Gathering(Span.ALL);
        joined.forBackup |= forBackup;
        next = joined;
        startNext();
        return joined.result.copy();
    }

    /** A time at or after the writes in one span. Callers cannot share this, so each node is asked only once. */
    public CompletableFuture<Long> nowIn(Span span) {
        Gathering own = new Gathering(span);
        nodes.get().forEach(node -> own.ask(node, false));
        return Futures.withTimeout(cluster.loop(), own.result, CALL_TIMEOUT, "the time of the keys " + span);
    }

    private void startNext() {
        Gathering starting = next;
        if (!gathering && starting != null) {
            next = null;
            gathering = true;
            starting.result.whenComplete((_, _) -> {
                gathering = false;
                startNext();
            });
            starting.askAll();
        }
    }

    /** One round of questions. */
    private final class Gathering {
        final CompletableFuture<Long> result = new CompletableFuture<>();
        boolean forBackup;
        private final long startNanos = cluster.loop().nanoTime();
        private final Set<Integer> asked = new HashSet<>();
        private final Set<Integer> askedThroughOthers = new HashSet<>();
        private final SpanTiling coverage;
        private int lastToAnswer = RangeDescriptor.NO_NODE;
        private long highest;

        Gathering(Span span) {
            coverage = new SpanTiling(span);
        }

        /** Asks again until the spans are complete, since a lease that is changing hands is in nobody's answer. */
        void askAll() {
            List<Integer> all = nodes.get();
            boolean first = asked.isEmpty() && highest == 0;
            all.stream().filter(asked::add).forEach(node -> ask(node, forBackup && first));
            Loop.Timer timer = cluster.loop().schedule(Duration.ofMillis(20L + all.size()), this::askAgain);
            result.whenComplete((_, _) -> timer.cancel());
        }

        private void askAgain() {
            if (cluster.loop().nanoTime() - startNanos > TIMEOUT_NANOS) {
                result.completeExceptionally(new StillframeException(
                        ErrorCode.UNAVAILABLE,
                        "the range at '" + coverage.firstGap()
                                + "' has no leaseholder that answers and knows cluster time; see `stillframe status`"));
            } else if (!result.isDone()) {
                askAll();
            }
        }

        private void ask(int node, boolean expectBackup) {
            cluster.call(node, new Internal.ReadLeaseTime(expectBackup), CALL_TIMEOUT)
                    .whenComplete((time, failure) -> {
                        asked.remove(node);
                        if (failure != null) {
                            askThroughAnother(node);
                        } else {
                            lastToAnswer = node == cluster.nodeId() ? lastToAnswer : node;
                            add(time);
                        }
                    });
        }

        /** A node keeps its leases while only its link to this one is cut. */
        private void askThroughAnother(int node) {
            if (!result.isDone() && lastToAnswer != RangeDescriptor.NO_NODE && askedThroughOthers.add(node)) {
                cluster.call(lastToAnswer, new RelayLeaseTime(node), CALL_TIMEOUT)
                        .whenComplete((time, failure) -> {
                            askedThroughOthers.remove(node);
                            if (failure == null) {
                                add(time);
                            }
                        });
            }
        }

        private void add(Ranges.LeaseTime time) {
            if (time.spans().isEmpty()) {
                return;
            }
            highest = Math.max(highest, time.timestamp());
            coverage.add(time.spans());
            if (coverage.isComplete()) {
                result.complete(highest);
            }
        }
    }
}
