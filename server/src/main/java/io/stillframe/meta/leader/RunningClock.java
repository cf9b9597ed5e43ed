package io.stillframe.meta.leader;

import io.stillframe.meta.Protection;
import io.stillframe.meta.RunningTime;
import io.stillframe.meta.RunningTime.Gap;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;

/**
 * Keeps the {@link RunningTime}. The leader looks at cluster time several times a second, and any long step between two
 * looks is a gap, whatever caused it. So no node has to report a jump, and nothing can age before its gap is known. A new
 * leader goes on from the last look that was saved, which only makes a gap longer.
 */
final class RunningClock {
    private static final String SEEN = "running-until";

    /** Followed by a gap's end, it names that gap's start. */
    private static final String GAP = "gap-until-";

    private static final long SAVE_NANOS_MAX = Duration.ofSeconds(10).toNanos();

    /** Longer than an election, or an ordinary delay of the jobs' loop. */
    private static final long STEP_NANOS_MAX = Duration.ofSeconds(5).toNanos();

    private final Rows rows;
    private RunningTime seen;
    private long savedAt;

    /** How long the previous leader may have run on after its last save. */
    private long unsavedNanos;

    RunningClock(Rows rows, Duration retention) {
        this.rows = rows;
        List<Gap> gaps = rows.numbersUnder(GAP).entrySet().stream()
                .map(gap -> new Gap(gap.getValue(), Long.parseLong(gap.getKey())))
                .sorted(Comparator.comparingLong(Gap::to))
                .toList();
        // Without a saved look, as after an upgrade or a repair, the threshold shows a time that some leader has seen.
        long collectedAt = rows.gcThreshold() == 0 ? 0 : rows.gcThreshold() + retention.toNanos();
        seen = new RunningTime(gaps, rows.number(SEEN) == 0 ? collectedAt : rows.number(SEEN));
        unsavedNanos = saveNanos(retention);
    }

    /** It changes nothing, so that it can be asked in the middle of a commit. */
    RunningTime at(long now) {
        return isGapUpTo(now) ? seen.skippedTo(now) : seen.ranTo(now);
    }

    /** Call it several times a second, before anything is collected. */
    void look(long now, Duration retention) {
        // The time that the threshold shows lies in the future if the retention has just been raised.
        if (now <= seen.now() && rows.number(SEEN) != 0) {
            return;
        }
        long from = seen.now();
        List<Gap> saved = seen.gaps();
        boolean isGap = isGapUpTo(now);
        seen = at(now);
        unsavedNanos = 0;
        if (isGap || now - savedAt >= saveNanos(retention)) {
            Rows.Batch changes = rows.changes().set(SEEN, now);
            if (isGap) {
                saved.forEach(gap -> changes.unset(GAP + gap.to()));
                seen.gaps().forEach(gap -> changes.set(GAP + gap.to(), gap.from()));
                rows.protections().stream()
                        .filter(held -> held.expiresAt() > from && held.expiresAt() != Protection.NEVER)
                        .forEach(held -> changes.protect(held.prolongedBy(now - from)));
            }
            savedAt = now;
            changes.commit();
        }
    }

    private boolean isGapUpTo(long now) {
        return seen.now() > 0 && now - seen.now() > STEP_NANOS_MAX + unsavedNanos;
    }

    private static long saveNanos(Duration retention) {
        return Math.min(SAVE_NANOS_MAX, retention.toNanos() / GcThresholdRaiser.STEPS_PER_RETENTION);
    }
}
