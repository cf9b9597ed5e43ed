package io.stillframe.range.replica;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.raft.Leadership;
import io.stillframe.range.ReplicaStatus;
import io.stillframe.range.state.RangeShape;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one replica has served and applied. Threads race freely on its count of requests, which is only an estimate. */
public final class ReplicaLoad {
    private static final int KEYS = 32;
    private static final int ONE_IN = 16;

    /** The least size of a range is four times this. */
    private static final long NEWSWORTHY_BYTES = 16 << 10;

    private long listedBytes;
    private long listedStanding;
    private long requests;
    private long writtenBytes;
    private long restoredBytes;
    private @Nullable Key @Nullable [] keys;

    /** Returns whether it took a sample. Fewer requests than lie between two are no news. */
    boolean countRequest(Key key) {
        long count = requests++;
        if (count % ONE_IN != 0) {
            return false;
        }
        @Nullable Key[] sample = keys;
        if (sample == null) {
            sample = new Key[KEYS];
            keys = sample;
        }
        sample[(int) (count / ONE_IN % KEYS)] = key;
        return true;
    }

    public void countWritten(long bytes, RangeShape shape) {
        writtenBytes += bytes;
        if (shape.fences().hide(shape.span(), Request.LATEST, Request.NO_JOB)) {
            restoredBytes += bytes;
        }
    }

    /** Whether a listing would show more than a little load that the last one did not. */
    boolean hasNews(Replica replica) {
        return standingOf(replica) != listedStanding
                || (replica.raft.leadership() != null && writtenBytes - listedBytes >= NEWSWORTHY_BYTES);
    }

    void onListed(Replica replica) {
        listedStanding = standingOf(replica);
        listedBytes = writtenBytes;
    }

    /** A bit for whether it leads, and one for each member that lags. */
    private static long standingOf(Replica replica) {
        Leadership leadership = replica.raft.leadership();
        if (leadership == null) {
            return 0;
        }
        long bits = isLeading(replica, leadership) ? 1 : 0;
        for (int voter : replica.descriptor().voters()) {
            bits = 2 * bits + (leadership.isCaughtUp(voter) ? 0 : 1);
        }
        for (int learner : replica.descriptor().learners()) {
            bits = 2 * bits + (leadership.isCaughtUp(learner) ? 0 : 1);
        }
        return bits;
    }

    private static boolean isLeading(Replica replica, @Nullable Leadership leadership) {
        return leadership != null
                && replica.proposer() != null
                && leadership.lease().isValid();
    }

    public static ReplicaStatus statusOf(Replica replica) {
        Leadership leadership = replica.raft.leadership();
        List<Integer> lagging = leadership == null
                ? List.of()
                : replica.descriptor().members().stream()
                        .filter(member -> !leadership.isCaughtUp(member))
                        .toList();
        ReplicaLoad load = replica.load;
        return new ReplicaStatus(
                replica.view().route(),
                isLeading(replica, leadership),
                replica.hasData(),
                replica.appliedIndex(),
                replica.appliedHash(),
                lagging,
                load.requests,
                load.writtenBytes,
                load.restoredBytes,
                load.keys());
    }

    private List<Key> keys() {
        @Nullable Key[] sample = keys;
        if (sample == null) {
            return List.of();
        }
        List<Key> found = new ArrayList<>(KEYS);
        for (Key key : sample) {
            if (key != null) {
                found.add(key);
            }
        }
        return found;
    }
}
