package io.stillframe.range.apply;

import io.stillframe.environment.Knob;
import io.stillframe.raft.Leadership;
import io.stillframe.raft.Promises;
import io.stillframe.range.peer.Liveness;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.Replica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the entries that follow a copy in the leader's log, until the receiver has them. All ranges share one log, so
 * other ranges' writes would otherwise push them out, and a slow copy would be outdated each time that it ended.
 */
public final class LogHolds {
    /** For a receiver that has its copy and is alive, but does not catch up. */
    private static final Knob CATCH_UP_MAX =
            Knob.time("hold for catching up", Duration.ofMinutes(10), Duration.ofMillis(100));

    private final LocalNode node;
    private final Liveness liveness;
    private final LogRoom room;
    private final Baselines baselines;
    private final List<Hold> holds = new ArrayList<>();

    public final class Hold {
        private final Replica replica;
        private final Leadership leadership;
        private final int target;
        private final long index;
        private boolean copied;
        private long copiedAtNanos;

        private Hold(Replica replica, Leadership leadership, int target) {
            this.replica = replica;
            this.leadership = leadership;
            this.target = target;
            this.index = Math.min(replica.appliedIndex(), baselines.droppableThrough(replica));
        }

        public void onCopyEnded(boolean succeeded) {
            copied = true;
            copiedAtNanos = node.loop().nanoTime();
            if (!succeeded) {
                holds.remove(this);
            }
        }

        private boolean isOver() {
            return copied
                    && (replica.raft.leadership() != leadership
                            || leadership.isCaughtUp(target)
                            || !replica.descriptor().hasMember(target)
                            || liveness.heldFrom(target) == Promises.NO_EPOCH
                            || node.loop().nanoTime() - copiedAtNanos > node.valueOf(CATCH_UP_MAX));
        }
    }

    public LogHolds(LocalNode node, Liveness liveness, LogRoom room, Baselines baselines) {
        this.node = node;
        this.liveness = liveness;
        this.room = room;
        this.baselines = baselines;
    }

    /** Holds every entry that the replica has yet to apply, or that follows its baseline. */
    public Hold add(Replica replica, Leadership leadership, int target) {
        Hold hold = new Hold(replica, leadership, target);
        holds.add(hold);
        return hold;
    }

    public void tick() {
        holds.removeIf(hold -> hold.isOver() || room.isFull());
    }

    /** The last entry that the replica's log may drop. */
    long droppableThrough(Replica replica) {
        long through = baselines.droppableThrough(replica);
        for (Hold hold : holds) {
            if (hold.replica == replica) {
                through = Math.min(through, hold.index);
            }
        }
        return through;
    }
}
