package io.stillframe.node;

import io.stillframe.meta.agent.Agent;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.range.olddisk.Absences;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a node give its leases away while it loses large packets, as with a wrong MTU. Its heartbeats are small, so
 * nothing else would take them, and yet its entries reach no follower.
 *
 * <p>It looks only once a link has stalled between two nodes that hear each other. The fault is this node's if small
 * probes to most of its peers return and large ones do not. Slowness delays both kinds alike.
 */
final class LargePackets implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LargePackets.class);
    private static final Duration PERIOD = Duration.ofSeconds(1);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** A lost probe blocks its connection until that is given up. */
    private static final Duration RECONNECTION = Duration.ofSeconds(15);

    private static final Duration PAUSE = Duration.ofMillis(100);

    /** Between rounds, once the fault is known. */
    private static final Duration REST = Duration.ofSeconds(20);

    /** More than a jumbo frame holds. */
    private static final String PADDING = "x".repeat(16 << 10);

    private static final int BAD_ROUNDS_MIN = 2;

    /** The loss of one peer's probes could be that peer's fault. */
    private static final int BAD_PEERS_MIN = 2;

    /** With {@code linkStalled}, it has the peer probe too. That may lose only what it receives, and notice nothing. */
    record ProbeLink(String padding, boolean linkStalled) implements Call<Echo> {}

    record Echo(String padding) {}

    private final Agent agent;
    private final Loop loop;

    /** Its own, so that a lost probe holds up no other call. */
    private final RpcCaller caller;

    private final Replicas replicas;
    private final Handicaps handicaps;
    private final Loop.Timer timer;
    private boolean suspectedByPeer;
    private boolean probing;
    private int badRounds;

    /** It lives on the control loop. */
    LargePackets(Agent agent, RpcCaller caller, Replicas replicas, Handicaps handicaps) {
        this.agent = agent;
        this.caller = caller;
        this.loop = agent.loop();
        this.replicas = replicas;
        this.handicaps = handicaps;
        agent.handle(ProbeLink.class, Role.NODE, probe -> {
            suspectedByPeer |= probe.linkStalled();
            return CompletableFuture.completedFuture(new Echo(probe.padding()));
        });
        agent.reportWarnings(() -> areLost()
                ? List.of(
                        "loses large packets, and gives its leases away meanwhile. Check the MTU of its interface and switch port")
                : List.of());
        timer = loop.repeat(PERIOD, this::review);
    }

    @Override
    public void close() {
        timer.cancel();
        caller.close();
    }

    private boolean areLost() {
        return badRounds >= BAD_ROUNDS_MIN;
    }

    private void review() {
        if (probing) {
            return;
        }
        Set<Integer> stalled = replicas.links().takeStalled();
        boolean suspected = suspectedByPeer || badRounds > 0;
        suspectedByPeer = false;
        if (suspected || !stalled.isEmpty()) {
            probing = true;
            Futures.on(loop, replicas.ranges().absences())
                    .thenApply(Absences::reached)
                    .thenCompose(peers -> suspected || !Collections.disjoint(peers, stalled)
                            ? losesToMost(peers, stalled)
                            : CompletableFuture.completedFuture(false))
                    .thenAccept(this::onRound);
        }
    }

    private CompletableFuture<Boolean> losesToMost(List<Integer> peers, Set<Integer> stalled) {
        return Futures.all(peers.stream()
                        .map(peer -> losesOnlyLarge(peer, stalled.contains(peer)))
                        .toList())
                .thenApply(verdicts -> Collections.frequency(verdicts, true))
                .thenApply(bad -> bad >= BAD_PEERS_MIN && 2 * bad > peers.size());
    }

    private CompletableFuture<Boolean> losesOnlyLarge(int peer, boolean linkStalled) {
        return Futures.retry(
                        loop,
                        RECONNECTION,
                        PAUSE,
                        Futures::isTransient,
                        () -> send(peer, new ProbeLink("", linkStalled)))
                .thenCompose(_ -> send(peer, new ProbeLink(PADDING, false)).handle((_, failure) -> failure != null))
                .exceptionally(_ -> false);
    }

    private CompletableFuture<Echo> send(int peer, ProbeLink probe) {
        return agent.callPeer(caller, loop, peer, probe, TIMEOUT);
    }

    private void onRound(boolean bad) {
        boolean before = areLost();
        badRounds = bad ? Math.min(badRounds + 1, BAD_ROUNDS_MIN) : 0;
        loop.schedule(areLost() ? REST : Duration.ZERO, () -> probing = false);
        if (areLost() && !before) {
            LOG.warn("This node loses large packets, and gives its leases away. Check its MTU");
        } else if (before && !areLost()) {
            LOG.info("This node no longer loses large packets, and takes leases again");
        }
        handicaps.set(Handicaps.Kind.LOSES_LARGE_PACKETS, areLost());
    }
}
