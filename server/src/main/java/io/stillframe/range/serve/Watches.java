package io.stillframe.range.serve;

import io.stillframe.protocol.Condition;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import java.util.ArrayList;
import java.util.List;

/**
 * Turns "unchanged since" into "has this version" before a write is proposed. The first depends on deletes, which each
 * replica's GC removes at its own pace, so replicas that evaluated it themselves could disagree.
 */
final class Watches {
    private static final long NO_SUCH_VERSION = Long.MAX_VALUE;

    private Watches() {}

    static Request.Get lookUp(Request.Attempt attempt) {
        List<Key> keys =
                attempt.write().conditions().stream().map(Condition::key).toList();
        return new Request.Get(keys, Request.LATEST);
    }

    /** The versions are the answer to {@link #lookUp}. */
    static Request.Attempt resolve(Request.Attempt attempt, List<Version> versions, long gcThreshold) {
        Write write = attempt.write();
        List<Condition> conditions = new ArrayList<>();
        for (int i = 0; i < versions.size(); i++) {
            Condition condition = write.conditions().get(i);
            if (condition instanceof Condition.UnchangedSince(Key key, long since)) {
                condition = new Condition.HasVersion(key, requiredVersion(versions.get(i), since, gcThreshold));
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
