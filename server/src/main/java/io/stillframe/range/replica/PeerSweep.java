package io.stillframe.range.replica;

import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.range.RangeListener;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Wakes the replicas that share a range with a peer which has come or gone, a slice at a time. A request wakes its own
 * replica, and so never waits for this. See {@code journal/many-replicas.md}.
 */
final class PeerSweep {
    /** Each woken replica may send a probe or stand, which costs far more than the visit. */
    private static final Duration PAUSE = Duration.ofMillis(8);

    private static final double GOLDEN_SECTION = 0.618;

    private final ReplicaWalk walk;
    private final RangeListener listener;
    private final Set<Integer> changed = new TreeSet<>();
    private final Set<Integer> restarted = new TreeSet<>();

    /**
     * How far round the keys it is, from 0 to 1. Nodes begin at different places, so that most ranges have a leader before a
     * second voter stands.
     */
    private double position;

    private List<Replica> lap = List.of();
    private int next;
    private int left;
    private boolean paused;

    PeerSweep(int self, ReplicaWalk walk, RangeListener listener) {
        this.walk = walk;
        this.listener = listener;
        position = self * GOLDEN_SECTION % 1;
    }

    /** A whole lap follows, from where the last one has got to. So a peer that flaps keeps no replica from its turn. */
    void add(int peer, boolean hasRestarted) {
        changed.add(peer);
        if (hasRestarted) {
            restarted.add(peer);
        }
        lap = walk.replicas().snapshot();
        left = lap.size();
        next = (int) (position * left);
        if (!paused) {
            step();
        }
    }

    private void step() {
        int count = Math.min(left, ReplicaWalk.sliceSize(walk.tuning()));
        walk.replicas().countVisits(count);
        for (int i = 0; i < count; i++) {
            visit(lap.get(next));
            next = (next + 1) % lap.size();
            position = (next + 0.5) / lap.size();
        }
        left -= count;
        paused = left > 0;
        if (paused) {
            walk.loop().schedule(PAUSE, this::step);
        } else {
            changed.clear();
            restarted.clear();
            lap = List.of();
        }
    }

    private void visit(Replica replica) {
        if (replica.isGone()) {
            return;
        }
        int leader = replica.raft.leader();
        if (restarted.contains(leader)) {
            replica.raft.doubtLeader();
        }
        boolean leads = replica.raft.leadership() != null;
        if (changed.contains(leader) || ((leads || leader == RangeDescriptor.NO_NODE) && hasChangedMember(replica))) {
            replica.loop.scheduler().keepTicking(replica);
            if (leads) {
                replica.news.note();
                listener.onRangeChanged(replica.id);
            }
        }
    }

    private boolean hasChangedMember(Replica replica) {
        for (int peer : changed) {
            if (replica.raft.members().contains(peer)) {
                return true;
            }
        }
        return false;
    }
}
