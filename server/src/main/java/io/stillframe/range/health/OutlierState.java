package io.stillframe.range.health;

import java.time.Duration;

/** Whether a node is an outlier for one symptom. It becomes one quickly and stops being one slowly, so it does not flap. */
final class OutlierState {
    /** One more review, with newer reports of the peers. */
    private static final long HEARING_NANOS = Duration.ofMillis(200).toNanos();

    /** A node may be well only because it has no leases. So each relapse doubles the time for which it must be. */
    private static final long PROBATION_NANOS_MIN = Duration.ofSeconds(10).toNanos();

    private static final long PROBATION_NANOS_MAX = Duration.ofMinutes(5).toNanos();
    /** Trouble that returns within this, and the last probation, is a relapse. */
    private static final long RELAPSE_NANOS = Duration.ofMinutes(2).toNanos();

    /** What one review has found. */
    enum Finding {
        /** It is well, and too few of its peers are. */
        NEEDED,
        CLEAR,
        SUSPECT,
        OUTLIER
    }

    private enum Stage {
        CLEAR,
        SUSPECT,
        ACCUSED,
        OUTLIER,
        /** It had given its leases away for another symptom already, so this does not count towards a relapse. */
        ALSO_OUTLIER
    }

    private Stage stage = Stage.CLEAR;
    private long accusedNanos;
    private long suspectedNanos;
    private long acquittedNanos;
    /** 0 until it has been an outlier. */
    private long probationNanos;

    void review(Finding finding, boolean refusesLeases, long nowNanos) {
        boolean suspected = finding == Finding.SUSPECT || finding == Finding.OUTLIER;
        suspectedNanos = suspected ? nowNanos : suspectedNanos;
        long clearNanos = nowNanos - suspectedNanos;
        if (stage == Stage.OUTLIER) {
            if (finding == Finding.NEEDED || clearNanos > probationNanos) {
                stage = Stage.CLEAR;
                acquittedNanos = nowNanos;
            }
        } else if (stage == Stage.ALSO_OUTLIER) {
            stage = finding == Finding.NEEDED || clearNanos > PROBATION_NANOS_MIN ? Stage.CLEAR : stage;
        } else if (finding != Finding.OUTLIER) {
            boolean lingers = stage != Stage.CLEAR && clearNanos < PROBATION_NANOS_MIN && finding != Finding.NEEDED;
            stage = suspected || lingers ? Stage.SUSPECT : Stage.CLEAR;
        } else if (stage != Stage.ACCUSED) {
            stage = Stage.ACCUSED;
            accusedNanos = nowNanos;
        } else if (refusesLeases) {
            stage = Stage.ALSO_OUTLIER;
        } else if (nowNanos - accusedNanos >= HEARING_NANOS) {
            stage = Stage.OUTLIER;
            boolean relapse = probationNanos > 0 && nowNanos - acquittedNanos < RELAPSE_NANOS + probationNanos;
            probationNanos = relapse ? Math.min(2 * probationNanos, PROBATION_NANOS_MAX) : PROBATION_NANOS_MIN;
        }
    }

    boolean isOutlier() {
        return stage == Stage.OUTLIER || stage == Stage.ALSO_OUTLIER;
    }

    boolean isClear() {
        return stage == Stage.CLEAR;
    }
}
