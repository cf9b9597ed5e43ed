package io.stillframe.node;

import io.stillframe.meta.Member;
import io.stillframe.range.Absences;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks into silent peers. One may never have heard of this node, and is told of it. One may have lost its data for
 * good, and then the replicas stop waiting for its word. Neither needs a metadata leader, since that group may be among those that wait.
 */
final class SilentPeers {
    private static final Logger LOG = LoggerFactory.getLogger(SilentPeers.class);

    private static final Duration PAUSE = Duration.ofMillis(500);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
    private static final int ROUNDS_BETWEEN_WARNINGS = 20;

    private final NodeConfig config;
    private final Loop loop;
    private final RpcCaller caller;
    private final Replicas replicas;
    private final IntConsumer introduceTo;
    private int roundsWaited;
    private boolean closed;

    SilentPeers(NodeConfig config, Loop loop, RpcCaller caller, Replicas replicas, IntConsumer introduceTo) {
        this.config = config;
        this.loop = loop;
        this.caller = caller;
        this.replicas = replicas;
        this.introduceTo = introduceTo;
        look();
    }

    void close() {
        closed = true;
    }

    private void look() {
        if (!closed) {
            replicas.ranges()
                    .absences()
                    .thenComposeAsync(this::findLost, loop)
                    .thenAccept(replicas.ranges()::setLostNodes)
                    .whenComplete((_, _) -> loop.schedule(PAUSE, this::look));
        }
    }

    private CompletableFuture<Set<Integer>> findLost(Absences absences) {
        warnIfWaiting(absences.awaited());
        absences.silent().forEach(introduceTo::accept);
        Set<Integer> lost = new TreeSet<>(absences.silent());
        lost.retainAll(config.lostNodes());
        // A copy may well be a second lost disk, and then the range is better left down than served with a gap.
        if (replicas.diskAge() == DiskAge.COPIED && !absences.awaited().isEmpty()) {
            return CompletableFuture.completedFuture(lost);
        }
        return CompletableFuture.allOf(absences.silent().stream()
                        .map(node -> isLost(node).thenAccept(isLost -> addIf(isLost, node, lost)))
                        .toArray(CompletableFuture[]::new))
                .handle((_, _) -> lost);
    }

    /** A node is lost once it has been removed or replaced, or when a node with a new disk answers in its place. */
    private CompletableFuture<Boolean> isLost(int node) {
        Member member = replicas.roster().member(node);
        if (member == null || !member.state().mayReturn()) {
            return CompletableFuture.completedFuture(member != null);
        }
        return caller.call(member.address(), new Enrolment.Probe(config.address()), PROBE_TIMEOUT)
                .thenApply(standing ->
                        replicas.roster().isReplacedBy(member, standing.node().token()));
    }

    private static void addIf(boolean isLost, int node, Set<Integer> lost) {
        if (isLost) {
            lost.add(node);
        }
    }

    private void warnIfWaiting(List<Integer> awaited) {
        roundsWaited = awaited.isEmpty() ? 0 : roundsWaited + 1;
        if (roundsWaited > 0 && roundsWaited % ROUNDS_BETWEEN_WARNINGS == 0) {
            LOG.warn(
                    "Some replicas wait for nodes {} to confirm that this disk is not old. Start them. If one is gone"
                            + " for good, remove or replace it, or restart the other nodes with --lost-node ID",
                    awaited);
        }
    }
}
