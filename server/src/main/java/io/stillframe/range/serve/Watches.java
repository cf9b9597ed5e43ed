package io.stillframe.range.serve;

import io.stillframe.protocol.Condition;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaView;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Turns "unchanged since" into "has this version" before a write is proposed. The first depends on deletes, which each
 * replica's GC removes at its own pace, so replicas that evaluated it themselves could disagree.
 *
 * <p>For a key without a value the second says less: it also holds after a set and a delete. So the write is logged only
 * once every entry between the read and its own is known not to have written such a key. If one may have, its client
 * tries again, and the next read sees that entry.
 */
final class Watches {
    private static final long NO_SUCH_VERSION = Long.MAX_VALUE;

    private final Replica replica;
    private final ReplicaView view;
    private final List<Key> keys;
    private final WritesInFlight.Lookout lookout;

    /** The watched keys that were found without a value. */
    private final Set<Key> absent = new HashSet<>();

    private boolean changed;

    /** The view must serve the keys, and they are to be read after this. */
    Watches(Write write, Replica replica, ReplicaView view, WritesInFlight inFlight) {
        this.replica = replica;
        this.view = view;
        keys = write.conditions().stream().map(Condition::key).toList();
        lookout = inFlight.lookOutFor(keys);
    }

    static boolean areIn(Write write) {
        for (Condition condition : write.conditions()) {
            if (condition instanceof Condition.UnchangedSince) {
                return true;
            }
        }
        return false;
    }

    Request.Get lookUp() {
        return new Request.Get(keys, Request.LATEST);
    }

    /** For the range loop, just before the write is logged. Other leaders' entries and restores pass no lookout. */
    boolean stillHoldIn(Replica proposer) {
        return changed
                || absent.isEmpty()
                || (proposer == replica && replica.view().continues(view) && !lookout.sawAnyOf(absent));
    }

    /** For the range loop. Whether it has to wait for the outcome of entries that may write an absent key. */
    boolean awaitOthers(long turn) {
        return !changed && !absent.isEmpty() && lookout.waitsFor(absent, turn);
    }

    /** Whether the write is bound to fail. It is logged all the same, since an earlier attempt may have been applied. */
    boolean foundAChange() {
        return changed;
    }

    void close() {
        lookout.close();
    }

    /** The versions are the answer to {@link #lookUp}. */
    Request.Attempt resolve(Request.Attempt attempt, List<Version> versions, long gcThreshold) {
        Write write = attempt.write();
        List<Condition> conditions = new ArrayList<>();
        for (int i = 0; i < versions.size(); i++) {
            Condition condition = write.conditions().get(i);
            if (condition instanceof Condition.UnchangedSince(Key key, long since)) {
                long required = requiredVersion(versions.get(i), since, gcThreshold);
                condition = new Condition.HasVersion(key, required);
                changed |= required == NO_SUCH_VERSION;
                if (required == 0) {
                    absent.add(key);
                }
            }
            conditions.add(condition);
        }
        return new Request.Attempt(
                attempt.session(),
                attempt.sequence(),
                attempt.settledBelow(),
                attempt.issuedAt(),
                attempt.after(),
                attempt.follows(),
                new Write(conditions, write.steps(), write.continueOnError()));
    }

    private static long requiredVersion(Version latest, long since, long gcThreshold) {
        boolean deleteMayBeCollected = latest.timestamp() == 0 && since > 0 && since < gcThreshold;
        if (latest.timestamp() > since || deleteMayBeCollected) {
            return NO_SUCH_VERSION;
        }
        return latest.isLive() ? latest.timestamp() : 0;
    }
}
