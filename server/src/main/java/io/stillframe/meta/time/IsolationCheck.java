package io.stillframe.meta.time;

import io.stillframe.meta.Cluster;
import io.stillframe.meta.Roster;
import io.stillframe.meta.time.TimeCalls.SurveyTime;
import io.stillframe.meta.time.TimeCalls.Surveyed;
import io.stillframe.protocol.Span;
import io.stillframe.range.TimelinePort;
import io.stillframe.range.TimelinePort.Leases;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Asks other nodes whether this one is {@linkplain ClusterClock#isInCompany in company}, when its own leases do not show it.
 *
 * <p>A node that is missing after a power cut could be serving beyond a partition, with originals whose copies answer
 * on this side. Those originals are no range's majority, so every lease there needs the missing node: it is a <i>hub</i>.
 * Nodes that could be such a group soon stop, and so the others need not wait out the holdover for one silent node. They
 * cannot be one if their leases have no hub, or if they are half of the cluster without it. And if they serve every key,
 * nobody else does. See journal/one-machine-stays-off.md.
 */
final class IsolationCheck {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
    private static final long PAUSE_NANOS = Duration.ofMillis(500).toNanos();

    /** That leaves time for several attempts. */
    private static final long RENEWAL_NANOS = ClusterClock.COMPANY_LASTS.toNanos() / 4;

    private final Cluster cluster;
    private final Roster roster;
    private final TimelinePort timelines;
    private boolean asking;
    private boolean holdsLeases;
    private long nextNanos;

    IsolationCheck(Cluster cluster, Roster roster, TimelinePort timelines) {
        this.cluster = cluster;
        this.roster = roster;
        this.timelines = timelines;
        nextNanos = cluster.loop().nanoTime();
    }

    /** Whether the lack of company stops some range. */
    boolean isMissed() {
        return holdsLeases && !timelines.clock().isInCompany(0);
    }

    void tick() {
        if (asking
                || timelines.clock().isInCompany(3 * RENEWAL_NANOS)
                || cluster.loop().nanoTime() - nextNanos < 0) {
            return;
        }
        asking = true;
        Futures.on(cluster.loop(), timelines.leases())
                .thenCompose(own -> {
                    holdsLeases = !own.spans().isEmpty();
                    // Otherwise each idle node of a large cluster would keep asking all the others.
                    boolean isNeeded = holdsLeases || timelines.clock().seeksCompany();
                    Search search = new Search(own);
                    return search.ask(own.partners())
                            .thenCompose(_ -> search.ask(isNeeded ? roster.nodes() : List.of()));
                })
                .whenComplete((_, _) -> {
                    asking = false;
                    nextNanos = cluster.loop().nanoTime() + PAUSE_NANOS;
                });
    }

    private final class Search {
        private final long startNanos;
        private final long startTime = timelines.clock().now();
        private final CompletableFuture<Void> found = new CompletableFuture<>();
        private final Set<Integer> reached = new HashSet<>();
        private final SpanTiling coverage = new SpanTiling(Span.ALL);

        /** Null until some lease is known. */
        private @Nullable List<Integer> hubs;

        Search(Leases own) {
            startNanos = own.steadyNanos();
            add(cluster.nodeId(), own);
        }

        CompletableFuture<?> ask(List<Integer> nodes) {
            if (found.isDone()) {
                return found;
            }
            CompletableFuture<?>[] answers = nodes.stream()
                    .filter(node -> !reached.contains(node))
                    .map(node -> cluster.call(node, new SurveyTime(List.of(), true), CALL_TIMEOUT)
                            .thenAccept(answer -> hear(node, answer))
                            .exceptionally(_ -> null))
                    .toArray(CompletableFuture[]::new);
            return CompletableFuture.anyOf(found, CompletableFuture.allOf(answers));
        }

        /** A node that is bound by a new timeline has begun to wait for this one to stop. One that is behind may start it too low. */
        private void hear(int node, Surveyed answer) {
            Leases leases = answer.leases();
            if (leases != null
                    && timelines.standing().knowsAllOf(answer.survey().standing())
                    && answer.survey().highest() > startTime - ClusterClock.WIDTH_MAX.toNanos()) {
                add(node, leases);
            }
        }

        private void add(int node, Leases leases) {
            reached.add(node);
            coverage.add(leases.spans());
            if (!leases.spans().isEmpty()) {
                hubs = hubs == null
                        ? leases.hubs()
                        : hubs.stream().filter(leases.hubs()::contains).toList();
            }
            if (List.of().equals(hubs)
                    || 2 * (reached.size() - 1) >= roster.nodes().size()
                    || coverage.isComplete()) {
                succeed();
            }
        }

        private void succeed() {
            timelines.clock().noteCompany(startNanos);
            found.complete(null);
        }
    }
}
