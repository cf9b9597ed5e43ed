package io.stillframe.meta.agent;

import io.stillframe.meta.Cluster;
import io.stillframe.meta.Member;
import io.stillframe.meta.Roster;
import io.stillframe.meta.Settings;
import io.stillframe.meta.UserCalls;
import io.stillframe.meta.calls.Internal;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Bounds how long a node can serve rights that have been withdrawn. Only an answer of the metadata leader renews the
 * lease. A node that cannot reach the leader asks it through the voters, so no lease rests on another node's clock. See
 * {@code journal/rights-as-a-lease.md}.
 */
final class RightsLease {
    private static final long LEASE_NANOS = UserCalls.RIGHTS_LEASE.toNanos();
    /** The voters are asked once less than this is left. */
    private static final long LOW_NANOS = LEASE_NANOS * 2 / 3;

    private static final long ROUND_NANOS = Duration.ofSeconds(2).toNanos();
    private static final Duration PEER_TIMEOUT = Duration.ofSeconds(5);

    private final Cluster cluster;
    private final Roster roster;
    private final LeaderLink link;
    private final AgentConfig.Host host;
    private final Consumer<Settings> onNewer;
    private volatile long endNanos;
    private long nextRoundNanos;

    RightsLease(Cluster cluster, Roster roster, LeaderLink link, AgentConfig.Host host, Consumer<Settings> onNewer) {
        this.cluster = cluster;
        this.roster = roster;
        this.link = link;
        this.host = host;
        this.onNewer = onNewer;
        endNanos = host.steadyNanos();
        nextRoundNanos = endNanos + ROUND_NANOS;
    }

    /** Any thread may ask. It reads the clock, since after a pause requests can come before the next tick. */
    boolean isHeld() {
        return endNanos - host.steadyNanos() > 0;
    }

    /** Call it once the leader's answer to a question of that time is in force on this node. */
    void renewFrom(long askedNanos) {
        if (askedNanos + LEASE_NANOS - endNanos > 0) {
            endNanos = askedNanos + LEASE_NANOS;
        }
    }

    void tick() {
        long nowNanos = host.steadyNanos();
        if (endNanos - nowNanos < LOW_NANOS
                && nowNanos - nextRoundNanos >= 0
                && !roster.settings().users().isEmpty()) {
            nextRoundNanos = nowNanos + ROUND_NANOS;
            askVoters(nowNanos);
        }
    }

    /** Questions do not wait for a leader, since every node asks while there is none. */
    CompletableFuture<Internal.NewerSettings> passOn(Internal.CompareSettings call) {
        return link.hasLeader()
                ? link.call(call, PEER_TIMEOUT)
                : Futures.failed(ErrorCode.UNAVAILABLE, "this node knows of no metadata leader");
    }

    private void askVoters(long askedNanos) {
        var question = new Internal.CompareSettings(roster.settings().version());
        for (Member voter : roster.metaVoters()) {
            cluster.call(voter.id(), question, PEER_TIMEOUT).thenAccept(newer -> {
                if (newer.settings() != null) {
                    onNewer.accept(newer.settings());
                }
                renewFrom(askedNanos);
            });
        }
    }
}
