package io.stillframe.meta.agent;

import io.stillframe.access.Warrant;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.Roster;
import io.stillframe.meta.Settings;
import io.stillframe.meta.UserCalls;
import io.stillframe.meta.calls.Internal;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Bounds how long a node can serve rights that have been withdrawn. Only an answer of the metadata leader renews the
 * lease. A node that cannot reach the leader asks it through the voters, so no lease rests on another node's clock. It ends
 * by the steady clock, since cluster time can be unknown, and by cluster time, since that clock can miss a pause. See
 * {@code journal/rights-as-a-lease.md}.
 */
public final class RightsLease implements Warrant {
    private static final long LEASE_NANOS = UserCalls.RIGHTS_LEASE.toNanos();
    /** The voters are asked once less than this is left. */
    private static final long LOW_NANOS = LEASE_NANOS * 2 / 3;

    private static final long ROUND_NANOS = Duration.ofSeconds(2).toNanos();
    private static final Duration PEER_TIMEOUT = Duration.ofSeconds(5);

    /** Long enough for the answer that brought the time to be refused. Time may be set back, so it must not count for ever. */
    private static final long OVERTAKEN_NANOS = Duration.ofSeconds(1).toNanos();

    /** Its end by the steady clock, and in cluster time. */
    private record End(long nanos, long time) {}

    /** A time that another node has shown, and until when that counts. */
    private record Heard(long time, long untilNanos) {}

    private final Cluster cluster;
    private final ClusterClock clock;
    private final Roster roster;
    private final LeaderLink link;
    private final AgentConfig.Host host;
    private final Consumer<Settings> onNewer;
    private volatile End end;
    private volatile Heard heard;
    private long nextRoundNanos;

    RightsLease(
            Cluster cluster,
            Roster roster,
            LeaderLink link,
            AgentConfig.Host host,
            ClusterClock clock,
            Consumer<Settings> onNewer) {
        this.clock = clock;
        this.cluster = cluster;
        this.roster = roster;
        this.link = link;
        this.host = host;
        this.onNewer = onNewer;
        end = new End(host.steadyNanos(), 0);
        heard = new Heard(0, end.nanos());
        nextRoundNanos = end.nanos() + ROUND_NANOS;
    }

    /** It reads the clock, since after a pause requests can come before the next tick. */
    @Override
    public boolean isHeld() {
        return leftNanos(host.steadyNanos()) > 0;
    }

    @Override
    public long end() {
        return end.time();
    }

    @Override
    public CompletableFuture<?> renew() {
        return CompletableFuture.completedFuture(this)
                .thenComposeAsync(_ -> ask(question -> link.call(question, PEER_TIMEOUT)), cluster.loop())
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(unsure(failure)));
    }

    /** Any answer will do, since its frame has the time. */
    @Override
    public CompletableFuture<?> hearTime() {
        CompletableFuture<Void> answered = new CompletableFuture<>();
        cluster.loop().execute(() -> {
            CompletableFuture<?>[] calls = roster.metaVoters().stream()
                    .filter(voter -> voter.id() != cluster.nodeId())
                    .map(voter -> cluster.call(voter.id(), new Internal.FindLeader(), PEER_TIMEOUT)
                            .thenRun(() -> answered.complete(null)))
                    .toArray(CompletableFuture[]::new);
            CompletableFuture.allOf(calls).whenComplete((_, failure) -> {
                if (failure == null) {
                    answered.complete(null);
                } else {
                    answered.completeExceptionally(unsure(failure));
                }
            });
        });
        return answered;
    }

    private static StillframeException unsure(Throwable failure) {
        return new StillframeException(
                ErrorCode.UNAVAILABLE, "the node cannot make sure of the user's rights: " + Futures.messageOf(failure));
    }

    /** Any thread. A gateway's reads are answered by other nodes, whose clocks may show what this one's has missed. */
    public void onTimeHeard(long time) {
        if (time >= end.time()) {
            heard = new Heard(time, host.steadyNanos() + OVERTAKEN_NANOS);
        }
    }

    /**
     * Call it once the leader's answer is in force on this node.
     *
     * @param time one that cluster time had reached when the leader answered
     */
    void renewFrom(long askedNanos, long time) {
        if (askedNanos + LEASE_NANOS - end.nanos() > 0) {
            end = new End(askedNanos + LEASE_NANOS, time + LEASE_NANOS);
        }
    }

    private long leftNanos(long nowNanos) {
        End known = end;
        Heard last = heard;
        long time = Math.max(clock.stamp(), last.untilNanos() - nowNanos > 0 ? last.time() : 0);
        return Math.min(known.nanos() - nowNanos, known.time() - time);
    }

    void tick() {
        long nowNanos = host.steadyNanos();
        if (leftNanos(nowNanos) < LOW_NANOS
                && nowNanos - nextRoundNanos >= 0
                && !roster.settings().users().isEmpty()) {
            nextRoundNanos = nowNanos + ROUND_NANOS;
            roster.metaVoters().forEach(voter -> ask(question -> cluster.call(voter.id(), question, PEER_TIMEOUT)));
        }
    }

    /** Questions do not wait for a leader, since every node asks while there is none. */
    CompletableFuture<Internal.NewerSettings> passOn(Internal.CompareSettings call) {
        return link.hasLeader()
                ? link.call(call, PEER_TIMEOUT)
                : Futures.failed(ErrorCode.UNAVAILABLE, "this node knows of no metadata leader");
    }

    private CompletableFuture<?> ask(
            Function<Internal.CompareSettings, CompletableFuture<Internal.NewerSettings>> way) {
        long askedNanos = host.steadyNanos();
        long askedAt = clock.now();
        return way.apply(new Internal.CompareSettings(roster.settings().version()))
                .thenAccept(newer -> {
                    if (newer.settings() != null) {
                        onNewer.accept(newer.settings());
                    }
                    renewFrom(askedNanos, askedAt);
                });
    }
}
