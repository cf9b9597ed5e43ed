package io.stillframe.node;

import io.stillframe.environment.Feature;
import io.stillframe.environment.Release;
import io.stillframe.meta.Admin;
import io.stillframe.meta.PeerWait;
import io.stillframe.meta.agent.Agent;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.range.ReplicaStatus;
import io.stillframe.range.host.RangeHost;
import io.stillframe.range.olddisk.Absences;
import io.stillframe.range.peer.Liveness;
import io.stillframe.rpc.server.PeerLinks;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds out when a node that has started counts for its ranges again, so that a rolling restart may stop the next one.
 * It asks the peers themselves, since the metadata group is off the data path. Once the node counts, it asks no more,
 * or one node's failure would take all its peers out of a load balancer.
 *
 * <p>A node that has taken another's address counts only once that one's replicas have been rebuilt.
 *
 * <p>It must still hold a promise from some peer. Peers let a copy of its disk in only once theirs have lapsed.
 */
final class Readiness {
    private static final Duration PAUSE = Duration.ofMillis(250);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** A peer that cannot be called by now is taken to be down, and this node must serve without it. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** Listing the replicas takes a peer's range loop some time. */
    private static final Duration PAUSE_PER_REPLICA = Duration.ofNanos(200_000);

    /** Asks in how many of the ranges that a peer leads the node is a voter that does not keep up. */
    record AskLag(int node) implements Call<Lag> {}

    record Lag(int from, long ranges) {}

    private final Agent agent;
    private final RangeHost ranges;
    private final PeerLinks links;
    private final BooleanSupplier diskIsFull;
    private final boolean isNew;
    private final Loop loop;
    private final long startNanos;
    private volatile @Nullable String waitingFor = "its peers";
    private Duration pause = PAUSE;
    private boolean closed;

    /** Call it on the control loop. A node that {@code isNew} has nothing to return to, unless it replaces one. */
    Readiness(Agent agent, RangeHost ranges, PeerLinks links, BooleanSupplier diskIsFull, boolean isNew) {
        this.agent = agent;
        this.ranges = ranges;
        this.links = links;
        this.diskIsFull = diskIsFull;
        loop = agent.loop();
        startNanos = loop.nanoTime();
        agent.handle(AskLag.class, Role.NODE, this::answer);
        this.isNew = isNew;
        if (isNew && agent.predecessors().isEmpty()) {
            waitingFor = null;
        } else {
            // Until then it gives no vote, so a lease could not be handed over.
            loop.schedule(Liveness.PROMISE, this::look);
        }
    }

    void close() {
        closed = true;
    }

    /** Null once the node counts. Any thread may call this. */
    @Nullable
    String waitingFor() {
        String obstacle = waitingFor;
        if (obstacle == null && ranges.isForsaken()) {
            return "any of its peers to reach it";
        }
        // A full node turns its leaders' entries away, which would read as if they were missing.
        return obstacle != null && diskIsFull.getAsBoolean() ? "room on its disk, so that it can catch up" : obstacle;
    }

    private CompletableFuture<Lag> answer(AskLag call) {
        return Futures.on(loop, ranges.replicas())
                .thenApply(all -> new Lag(
                        agent.nodeId(),
                        all.stream()
                                .filter(replica -> replica.lagging().contains(call.node()))
                                .filter(replica ->
                                        replica.route().range().voters().contains(call.node()))
                                .count()));
    }

    private void look() {
        if (closed) {
            return;
        }
        ranges.absences()
                .thenCompose(absences -> ranges.replicas().thenComposeAsync(all -> findObstacle(absences, all), loop))
                .thenComposeAsync(
                        obstacle -> obstacle == null ? findUnrebuilt() : CompletableFuture.completedFuture(obstacle),
                        loop)
                .whenCompleteAsync(
                        (obstacle, failure) -> {
                            waitingFor = failure == null ? obstacle : Futures.messageOf(failure);
                            if (waitingFor != null) {
                                loop.schedule(pause, this::look);
                            }
                        },
                        loop);
    }

    private CompletableFuture<@Nullable String> findObstacle(Absences absences, List<ReplicaStatus> replicas) {
        if (!absences.awaited().isEmpty()) {
            return CompletableFuture.completedFuture(PeerWait.describe(absences.awaited()));
        }
        pause = PAUSE.plus(PAUSE_PER_REPLICA.multipliedBy(replicas.size()));
        return Futures.all(replicas.stream()
                        .flatMap(replica -> replica.route().range().voters().stream())
                        .filter(peer -> peer != agent.nodeId())
                        .distinct()
                        .sorted()
                        .map(peer -> ask(peer, absences.silent().contains(peer)))
                        .toList())
                .thenApply(obstacles ->
                        obstacles.stream().flatMap(List::stream).findFirst().orElse(null));
    }

    /** Only the metadata leader knows. Without it, a node that has run before does not wait for one that may be long rebuilt. */
    private CompletableFuture<@Nullable String> findUnrebuilt() {
        List<Integer> predecessors = agent.predecessors();
        if (predecessors.isEmpty() || (!isNew && !agent.hasLeader())) {
            return CompletableFuture.completedFuture(null);
        }
        return agent.callLeader(new Admin.GetStatus())
                .<@Nullable String>thenApply(status -> predecessors.stream()
                        .filter(id -> status.metaVoters().contains(id)
                                || status.nodes().stream().anyMatch(node -> node.id() == id && node.replicas() > 0))
                        .findFirst()
                        .map(id -> "the replicas of node " + id + ", which it has replaced, to be rebuilt")
                        .orElse(null));
    }

    /** Completes with the obstacle, or with nothing. */
    private CompletableFuture<List<String>> ask(int peer, boolean silent) {
        if (links.isRefusedBy(peer) && !agent.has(Feature.NO_OLDER_NODES)) {
            return CompletableFuture.completedFuture(
                    List.of("node " + peer + " to run this release, since " + Release.STEP_SKIPPED));
        }
        return agent.call(peer, new AskLag(agent.nodeId()), TIMEOUT).handle((lag, failure) -> {
            if (failure != null || lag.from() != peer) {
                return awaitAnswerFrom(peer);
            }
            if (silent) {
                return List.of("node " + peer + " to reach it at the address that it advertises");
            }
            return lag.ranges() > 0
                    ? List.of(lag.ranges() + " of its replicas to catch up with node " + peer)
                    : List.of();
        });
    }

    private List<String> awaitAnswerFrom(int peer) {
        return loop.nanoTime() - startNanos < PATIENCE.toNanos() ? List.of("node " + peer + " to answer") : List.of();
    }
}
