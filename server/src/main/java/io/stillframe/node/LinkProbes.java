package io.stillframe.node;

import io.stillframe.meta.agent.Agent;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Finds the links that lose large packets, as with a wrong MTU. Heartbeats are small, and so show nothing of that. It looks
 * only once a link has stalled between two nodes that hear each other. A link is bad if a small probe returns and a large
 * one does not, twice in a row. Slowness delays both alike. It lives on the control loop.
 */
final class LinkProbes {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);
    /** Between rounds, once a fault is known. */
    private static final Duration REST = Duration.ofSeconds(5);
    /** More than a jumbo frame holds. */
    private static final String PADDING = "x".repeat(16 << 10);

    /** With {@code linkStalled}, it has the peer probe too. That may lose only what it receives, and notice nothing. */
    record ProbeLink(String padding, boolean linkStalled) implements Call<Echo> {}

    record Echo(String padding) {}

    private final Agent agent;
    /** A lost probe blocks its connection, so each round has its own. */
    private final Supplier<RpcCaller> newCaller;

    private Set<Integer> failedLast = Set.of();
    private Set<Integer> failedTwice = Set.of();
    private boolean suspectedByPeer;
    private boolean probing;

    LinkProbes(Agent agent, Supplier<RpcCaller> newCaller) {
        this.agent = agent;
        this.newCaller = newCaller;
        agent.handle(ProbeLink.class, Role.NODE, probe -> {
            suspectedByPeer |= probe.linkStalled();
            return CompletableFuture.completedFuture(new Echo(probe.padding()));
        });
    }

    Set<Integer> losingLargePackets() {
        return failedTwice;
    }

    void review(List<Integer> answering, Supplier<Set<Integer>> takeStalled) {
        if (probing) {
            return;
        }
        Set<Integer> stalled = takeStalled.get();
        if (suspectedByPeer || !failedLast.isEmpty() || !Collections.disjoint(answering, stalled)) {
            suspectedByPeer = false;
            probing = true;
            Set<Integer> failed = new TreeSet<>();
            RpcCaller caller = newCaller.get();
            Futures.all(answering.stream()
                            .map(peer -> losesOnlyLarge(caller, peer, stalled.contains(peer))
                                    .thenApply(loses -> loses && failed.add(peer)))
                            .toList())
                    .thenRun(() -> {
                        caller.close();
                        endRound(failed);
                    });
        }
    }

    private CompletableFuture<Boolean> losesOnlyLarge(RpcCaller caller, int peer, boolean linkStalled) {
        return send(caller, peer, new ProbeLink("", linkStalled))
                .thenCompose(
                        _ -> send(caller, peer, new ProbeLink(PADDING, false)).handle((_, failure) -> failure != null))
                .exceptionally(_ -> false);
    }

    private CompletableFuture<Echo> send(RpcCaller caller, int peer, ProbeLink probe) {
        return agent.callPeer(caller, agent.loop(), peer, probe, TIMEOUT);
    }

    private void endRound(Set<Integer> failed) {
        failedTwice = new TreeSet<>(failed);
        failedTwice.retainAll(failedLast);
        failedLast = failed;
        boolean known = !failed.isEmpty() && failed.equals(failedTwice);
        agent.loop().schedule(known ? REST : Duration.ZERO, () -> probing = false);
    }
}
