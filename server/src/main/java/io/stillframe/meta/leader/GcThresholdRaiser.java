package io.stillframe.meta.leader;

import io.stillframe.meta.Protection;
import io.stillframe.meta.RunningTime;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Raises the cluster's GC threshold. Protections are rows of the same log, checked against the threshold in the same
 * order as they commit, so neither can overtake the other.
 */
final class GcThresholdRaiser {
    static final String THRESHOLD = "gc-threshold";
    static final String FOUNDED_AT = "founded-at";
    static final String EXISTED_BY = "existed-by";

    /** The threshold moves in steps of this share of the retention, so that an idle cluster seldom writes. */
    static final int STEPS_PER_RETENTION = 200;

    private GcThresholdRaiser() {}

    /** A cluster is formed before it has a time. Once it has one, the threshold moves. A later leader knows only a bound. */
    static void dateFounding(Rows rows, long termStart, boolean isFirstTerm) {
        if (rows.number(FOUNDED_AT) == 0 && rows.number(EXISTED_BY) == 0 && rows.gcThreshold() > 0) {
            Rows.Batch changes = rows.changes();
            changes.set(isFirstTerm ? FOUNDED_AT : EXISTED_BY, termStart);
            changes.commit();
        }
    }

    static void advance(Rows rows, Duration retention, RunningTime time, BooleanSupplier shortOfSpace) {
        Rows.Batch changes = rows.changes();
        long wanted = time.ago(retention);
        for (Protection stored : rows.protections()) {
            Protection protection = stored.under(retention, time);
            boolean dispensable =
                    (protection.followsRetention() || protection.owner().equals(Protection.OF_REPAIR))
                            && time.isOlder(protection.timestamp(), retention);
            if (protection.expiresAt() <= time.now() || (dispensable && shortOfSpace.getAsBoolean())) {
                changes.release(protection.owner());
            } else {
                wanted = Math.min(wanted, protection.timestamp());
                if (!protection.equals(stored)) {
                    changes.protect(protection);
                }
            }
        }
        if (wanted - rows.gcThreshold() > retention.toNanos() / STEPS_PER_RETENTION) {
            changes.set(THRESHOLD, wanted);
        }
        changes.commit();
    }
}
