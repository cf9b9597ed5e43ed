package io.stillframe.backup.continuous;

import io.stillframe.archive.format.RoundId;
import io.stillframe.backup.jobs.ledger.ReadTimes;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.environment.Feature;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Plans the rounds of a cluster in which nothing changes, since a bucket charges for each request. They come less often. Each
 * begins where the first did, and so replaces all before it, which leaves nothing to fold. See journal/idle-rounds.md.
 */
final class Idleness {
    /** As rarely as the promise of ten seconds allows. The cluster is asked for changes as often as ever. */
    private static final Duration ROUND_EVERY = Duration.ofSeconds(8);

    /** The moments just after a change are those that people ask for. */
    private static final Duration SLOW_AFTER = Duration.ofSeconds(10);

    private final Term term;
    private final ReadTimes times;

    /** The rounds from the one time to the other found no change. They are equal if the last found some. */
    private long quietFrom;

    private long quietTo;
    private @Nullable RoundId lastEmpty;
    private long askedAt;
    private boolean sawChanges;

    Idleness(Term term, ReadTimes times) {
        this.times = times;
        this.term = term;
    }

    /** Whether the round that is due may be put off. If so, it looks whether that is still true. */
    boolean putsOff(long saved, long asOf) {
        if (!isIdle()
                || quietTo - quietFrom < SLOW_AFTER.toNanos()
                || asOf - saved >= ROUND_EVERY.toNanos()
                || overlapsRestore(times, saved, asOf)) {
            return false;
        }
        if (asOf - askedAt >= ContinuousBackup.PERIOD.toNanos()) {
            askedAt = asOf;
            ChangeSurvey.changedSpans(term, saved, asOf).thenAccept(changed -> sawChanges |= !changed.isEmpty());
        }
        return true;
    }

    /** What the next round is if it finds no change. Null if it probably will. */
    @Nullable
    RoundId emptyRound(Reach reach, long asOf) {
        if (!isIdle()) {
            return null;
        }
        boolean goesOn = reach.saved() == quietTo;
        int level = (goesOn ? quietFrom : reach.saved()) <= reach.folded() ? 1 : 0;
        long from = goesOn && lastEmpty != null && lastEmpty.level() == level
                ? lastEmpty.from()
                : level == 1 ? reach.folded() : reach.saved();
        return new RoundId(term.cluster().clusterId(), level, from, asOf);
    }

    /** A round has saved the time between the two, as the empty one if that is given. */
    void onSaved(long from, long asOf, boolean foundChanges, @Nullable RoundId empty) {
        quietFrom = foundChanges ? asOf : from == quietTo ? quietFrom : from;
        quietTo = asOf;
        lastEmpty = empty;
        askedAt = asOf;
        sawChanges = false;
    }

    /** Has the next empty round begin at the end of the last, so that an incremental can replace that. Says if there was one. */
    boolean beginAnew() {
        boolean hadRounds = lastEmpty != null;
        lastEmpty = null;
        return hadRounds;
    }

    /** Whether the rounds have found no change since the time. */
    boolean isQuietSince(long time) {
        return isIdle() && quietFrom <= time;
    }

    static boolean overlapsRestore(ReadTimes times, long from, long asOf) {
        return times.restoresDuring(from, asOf).stream()
                .anyMatch(restore -> restore.window().last() >= from);
    }

    private boolean isIdle() {
        return quietFrom < quietTo && !sawChanges && term.cluster().has(Feature.EMPTY_ROUNDS);
    }
}
