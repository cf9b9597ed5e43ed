package io.stillframe.range.replica;

import io.stillframe.raft.Leadership;
import io.stillframe.range.ReplicaStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one replica tells in its node's reports, and whether the next needs it. A report lists only those with news. */
public final class ReplicaNews {
    /** The least size of a range is four times this. */
    private static final long NEWSWORTHY_BYTES = 16 << 10;

    private final ReplicaSets sets;
    private final Replica replica;

    /** Whether the next listing will have it. A race between threads at worst lists it twice, or a request late. */
    private boolean noted;

    private long listedBytes;
    private long listedStanding;

    ReplicaNews(ReplicaSets sets, Replica replica) {
        this.sets = sets;
        this.replica = replica;
    }

    /** Any thread. Has it listed for the node's next report. */
    void note() {
        if (!noted) {
            noted = true;
            sets.onChanged(replica);
        }
    }

    /** The same, if a listing would show more than a little load that the last one did not. */
    void review() {
        if (!noted && (standing() != listedStanding || hasLedManyWrites())) {
            note();
        }
    }

    void onListed() {
        noted = false;
        listedStanding = standing();
        listedBytes = replica.load.writtenBytes();
    }

    private boolean hasLedManyWrites() {
        return replica.raft.leadership() != null && replica.load.writtenBytes() - listedBytes >= NEWSWORTHY_BYTES;
    }

    /** A bit for whether it leads, and one for each member that lags. */
    private long standing() {
        Leadership leadership = replica.raft.leadership();
        if (leadership == null) {
            return 0;
        }
        long bits = isLeading(leadership) ? 1 : 0;
        for (int voter : replica.descriptor().voters()) {
            bits = 2 * bits + (leadership.isCaughtUp(voter) ? 0 : 1);
        }
        for (int learner : replica.descriptor().learners()) {
            bits = 2 * bits + (leadership.isCaughtUp(learner) ? 0 : 1);
        }
        return bits;
    }

    private boolean isLeading(@Nullable Leadership leadership) {
        return leadership != null
                && replica.proposer() != null
                && leadership.lease().isValid();
    }

    public ReplicaStatus status() {
        Leadership leadership = replica.raft.leadership();
        List<Integer> lagging = leadership == null
                ? List.of()
                : replica.descriptor().members().stream()
                        .filter(member -> !leadership.isCaughtUp(member))
                        .toList();
        ReplicaLoad load = replica.load;
        return new ReplicaStatus(
                replica.view().route(),
                isLeading(leadership),
                replica.hasData(),
                replica.appliedIndex(),
                replica.appliedHash(),
                lagging,
                load.requests(),
                load.writtenBytes(),
                load.restoredBytes(),
                replica.shape().fences().awaitLoad(),
                load.keys());
    }
}
