package io.stillframe.archive.copy;

import io.stillframe.archive.Archive;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.prune.Keep;
import io.stillframe.archive.prune.Tiers;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import java.time.Duration;
import java.util.Objects;
import java.util.stream.Gatherers;

/**
 * How long a copy keeps its backups, whatever its source does.
 *
 * @param keepNanos 0 keeps all
 */
public record CopyRetention(long keepNanos, Tiers tiers) {
    public static final CopyRetention ALL = new CopyRetention(0, Tiers.NONE);

    /** Ten years in months, taken for minutes. A longer age is surely meant. */
    private static final Duration MISTAKE_MAX = Duration.ofHours(2);

    private static final int GAPS_COMPARED = 4;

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

    /** Refuses an age such as 6m, for six months, as a schedule does. The source's newest backups stand in for a timetable. */
    public void requireSensibleFor(Archive source) {
        if (keepNanos == 0 || keepNanos > MISTAKE_MAX.toNanos()) {
            return;
        }
        long gapNanos = source.list().reversed().stream()
                .filter(backup -> !RoundId.isRound(backup.id()))
                .gather(Gatherers.windowSliding(2))
                .limit(GAPS_COMPARED)
                .mapToLong(pair -> pair.getFirst().asOf() - pair.getLast().asOf())
                .max()
                .orElse(0);
        if (keepNanos < gapNanos) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "--keep is " + Duration.ofNanos(keepNanos).toSeconds() + " s, which is less than the "
                            + Duration.ofNanos(gapNanos).toSeconds() + " s between two of the source's backups."
                            + " Give at least that. Note that 'm' means minutes: six months is 183d");
        }
    }

    public Keep keep() {
        return new Keep(keepNanos, tiers);
    }
}
