package io.stillframe.meta.agent;

import io.stillframe.meta.Cluster;
import io.stillframe.meta.Roster;
import io.stillframe.meta.Settings;
import io.stillframe.meta.UserCalls;
import io.stillframe.meta.calls.Internal;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Bounds how long a node can serve rights that have been withdrawn. An answer of the metadata leader renews the lease.
 * So do the answers of half of the {@linkplain Settings#witnesses witnesses}, for a while, since a change of rights
 * succeeds only once more than half have saved it. See {@code journal/rights-as-a-lease.md}.
 */
final class RightsLease {
    private static final long LEASE_NANOS = UserCalls.RIGHTS_LEASE.toNanos();
    /** The peers are asked once less than this is left. */
    private static final long LOW_NANOS = LEASE_NANOS * 2 / 3;

    private static final long ROUND_NANOS = Duration.ofSeconds(2).toNanos();
    private static final Duration PEER_TIMEOUT = Duration.ofSeconds(5);

    private final Cluster cluster;
    private final Roster roster;
    private final AgentConfig.Host host;
    private final Consumer<Settings> onNewer;
    private volatile long endNanos;
    private long nextRoundNanos;

    /** Peers renew the lease no further than this. */
    private long trustedUntilNanos;

    RightsLease(Cluster cluster, Roster roster, AgentConfig.Host host, Consumer<Settings> onNewer) {
        this.cluster = cluster;
        this.roster = roster;
        this.host = host;
        this.onNewer = onNewer;
        endNanos = host.steadyNanos();
        trustedUntilNanos = endNanos;
        nextRoundNanos = endNanos + ROUND_NANOS;
    }

    /** Any thread may ask. It reads the clock, since after a pause requests can come before the next tick. */
    boolean isHeld() {
        return endNanos - host.steadyNanos() > 0;
    }

    /** Call it once the leader's answer to a question of that time is in force on this node. */
    void renewFrom(long askedNanos) {
        trustUntil(askedNanos + UserCalls.RIGHTS_WITHOUT_LEADER.toNanos());
        extendFrom(askedNanos);
    }

    void tick() {
        long nowNanos = host.steadyNanos();
        if (endNanos - nowNanos < LOW_NANOS
                && nowNanos - nextRoundNanos >= 0
                && !witnesses().isEmpty()) {
            nextRoundNanos = nowNanos + ROUND_NANOS;
            askAll(nowNanos);
        }
    }

    CompletableFuture<Internal.NewerSettings> answer(Internal.CompareSettings call) {
        Settings own = roster.settings();
        return host.hasOldDisk()
                ? Futures.failed(ErrorCode.UNAVAILABLE, "this node has an old disk")
                : CompletableFuture.completedFuture(new Internal.NewerSettings(
                        own.version() > call.version() ? own : null, trustedUntilNanos - host.steadyNanos()));
    }

    private void askAll(long askedNanos) {
        Set<Integer> answered = new HashSet<>();
        var question = new Internal.CompareSettings(roster.settings().version());
        for (int node : witnesses()) {
            cluster.call(node, question, PEER_TIMEOUT).thenAccept(newer -> {
                if (newer.settings() != null) {
                    onNewer.accept(newer.settings());
                }
                trustUntil(askedNanos + newer.trustedNanos());
                answered.add(node);

                // The newer settings may name other witnesses.
                List<Integer> witnesses = witnesses();
                if (!witnesses.isEmpty()
                        && 2 * witnesses.stream().filter(answered::contains).count() >= witnesses.size()) {
                    extendFrom(askedNanos);
                }
            });
        }
    }

    private List<Integer> witnesses() {
        List<List<Integer>> sets = roster.settings().witnesses();
        return sets.isEmpty() ? List.of() : sets.getLast();
    }

    private void trustUntil(long nanos) {
        if (nanos - trustedUntilNanos > 0) {
            trustedUntilNanos = nanos;
        }
    }

    private void extendFrom(long askedNanos) {
        long nanos = askedNanos + Math.min(LEASE_NANOS, trustedUntilNanos - askedNanos);
        if (nanos - endNanos > 0) {
            endNanos = nanos;
        }
    }
}
