package io.stillframe.range.replica;

import java.time.Duration;

/** How badly one replica's range needs a leader, and whether the replica waits for its turn in the {@link CampaignWindow}. */
public final class Candidacy {
    private static final long DOUBT_GAP_NANOS = Duration.ofMillis(500).toNanos();
    private static final long IN_DEMAND_NANOS = Duration.ofSeconds(2).toNanos();

    private final ReplicaServices services;
    private final Replica replica;

    /** When a misdirected request last made it check on its leader. */
    private volatile long doubtedNanos;

    private boolean inLine;

    Candidacy(ReplicaServices services, Replica replica) {
        this.services = services;
        this.replica = replica;
        doubtedNanos = nanoTime() - IN_DEMAND_NANOS;
    }

    /** Any thread. Someone expected this node to lead, so the leader that it knows of may be gone. */
    public void onMisdirectedRequest() {
        long nowNanos = nanoTime();
        if (Math.abs(nowNanos - doubtedNanos) >= DOUBT_GAP_NANOS) {
            doubtedNanos = nowNanos;
            replica.loop.strand().execute(() -> {
                if (!replica.isGone() && !services.scheduler().isStopped()) {
                    replica.raft.doubtLeader();
                }
            });
        }
    }

    /** Whether a request waits for it, or has just been sent on to a leader that may be gone. */
    boolean isInDemand() {
        return replica.hasWaiters() || nanoTime() - doubtedNanos < IN_DEMAND_NANOS;
    }

    void beginTick() {
        inLine = false;
    }

    boolean mayCampaign() {
        inLine = !replica.loop.scheduler().campaigns.admits(replica);
        return !inLine;
    }

    /** Whether its last tick left it in line. It then needs no other until its turn. */
    boolean isInLine() {
        return inLine;
    }

    private long nanoTime() {
        return services.node().loop().nanoTime();
    }
}
