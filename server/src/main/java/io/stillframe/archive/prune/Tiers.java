package io.stillframe.archive.prune;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Timestamps;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAdjuster;
import java.time.temporal.TemporalAdjusters;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Of how many days, weeks, months and years the newest full is kept. The periods are in UTC, and weeks begin on Monday. */
public record Tiers(int daily, int weekly, int monthly, int yearly) {
    public static final Tiers NONE = new Tiers(0, 0, 0, 0);

    /** More is surely a mistake, and timestamps end in 2262. */
    private static final Duration SPAN_MAX = ChronoUnit.CENTURIES.getDuration();

    /** One kind of period, and how many of them are kept. */
    record Tier(String name, int count, ChronoUnit unit, TemporalAdjuster toFirstDay) {
        /** The first day of the period that has the timestamp. */
        LocalDate periodOf(long timestamp) {
            return LocalDate.ofInstant(Timestamps.toInstant(timestamp), ZoneOffset.UTC)
                    .with(toFirstDay);
        }

        /** The least age at which a full of this time can have {@code count} later periods. */
        Duration lifetimeOf(long timestamp) {
            return Duration.between(
                    Timestamps.toInstant(timestamp),
                    periodOf(timestamp).plus(count, unit).atStartOfDay().toInstant(ZoneOffset.UTC));
        }

        Duration span() {
            return unit.getDuration().multipliedBy(count);
        }
    }

    public boolean isEmpty() {
        return equals(NONE);
    }

    public boolean keepAllThat(Tiers other) {
        return daily >= other.daily && weekly >= other.weekly && monthly >= other.monthly && yearly >= other.yearly;
    }

    /** About how old the oldest kept full gets. */
    public Duration span() {
        return inUse().stream().map(Tier::span).max(Comparator.naturalOrder()).orElse(Duration.ZERO);
    }

    /** Refuses what makes no sense. */
    public void requireSensible() {
        for (Tier tier : inUse()) {
            if (tier.count() < 0 || tier.span().compareTo(SPAN_MAX) > 0) {
                throw new StillframeException(
                        ErrorCode.ERR,
                        "--keep-" + tier.name() + " must be a number from 0 to "
                                + SPAN_MAX.dividedBy(tier.unit().getDuration()) + ", but is " + tier.count());
            }
        }
    }

    /** Such as "13 monthly, 7 yearly". */
    @Override
    public String toString() {
        return inUse().stream().map(tier -> tier.count() + " " + tier.name()).collect(Collectors.joining(", "));
    }

    List<Tier> inUse() {
        return Stream.of(
                        new Tier("daily", daily, ChronoUnit.DAYS, day -> day),
                        new Tier(
                                "weekly", weekly, ChronoUnit.WEEKS, TemporalAdjusters.previousOrSame(DayOfWeek.MONDAY)),
                        new Tier("monthly", monthly, ChronoUnit.MONTHS, TemporalAdjusters.firstDayOfMonth()),
                        new Tier("yearly", yearly, ChronoUnit.YEARS, TemporalAdjusters.firstDayOfYear()))
                .filter(tier -> tier.count() != 0)
                .toList();
    }
}
