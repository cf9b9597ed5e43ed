package io.stillframe.archive;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * How long a copy keeps its backups, whatever its source does.
 *
 * @param keepNanos 0 keeps all
 */
public record CopyRetention(long keepNanos, Tiers tiers) {
    public static final CopyRetention ALL = new CopyRetention(0, Tiers.NONE);

    public CopyRetention {
        tiers = Objects.requireNonNullElse(tiers, Tiers.NONE);
    }

    /** Refuses what makes no sense. The option is the one that gives {@code keepNanos}. */
    public void requireSensible(String option) {
        tiers.requireSensible();
        if (keepNanos < 0 || (keepNanos == 0 && !tiers.isEmpty())) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "give " + option + " the age up to which all of the copy's backups stay, such as 35d."
                            + " Without it, none is deleted");
        }
    }

    /** Ages count from the newest backup, so a copy whose source has stopped loses nothing more. */
    Retention of(String clusterId, long newest, ToLongFunction<Duration> ago) {
        long keepFrom = keepNanos == 0
                ? Long.MIN_VALUE
                : Math.min(newest - keepNanos, ago.applyAsLong(Duration.ofNanos(keepNanos)));
        return new Retention(clusterId, keepFrom, Set.of(), ago.applyAsLong(Duration.ZERO), null, tiers, ago);
    }
}
