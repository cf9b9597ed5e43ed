package io.stillframe.archive;

import static io.stillframe.archive.History.CLUSTER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.chain.Period;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.RangeStarts;
import io.stillframe.archive.prune.Retention;
import io.stillframe.archive.prune.Tiers;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Timestamps;
import io.stillframe.protocol.Version;
import java.time.Duration;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Years of nightly backups, with a write before each. */
class TiersTest {
    private static final long DAY = TimeUnit.DAYS.toNanos(1);

    private static final RangeStarts RANGES = new RangeStarts(List.of(new RangeStarts.Start(Key.of("key2"), true)));

    private final MemoryDestination destination = new MemoryDestination();
    private final Archive archive = new Archive(destination, null);
    private final History history = new History(1);

    @Test
    void oneScheduleKeeps35DaysThirteenMonthsAndSevenYears() {
        Tiers tiers = new Tiers(0, 0, 13, 7);
        LocalDate first = LocalDate.parse("2027-03-14");
        backUp(first);
        for (LocalDate day :
                first.plusDays(1).datesUntil(LocalDate.parse("2036-03-11")).toList()) {
            backUp(day);
            history.backUp(archive, History.incremental(night(day) - DAY, night(day)));
            prune(day, 35, tiers);

            if (day.getDayOfMonth() == 1 || day.getDayOfMonth() == 10) {
                YearMonth month = YearMonth.from(day);
                int year = day.getYear();
                assertThat(daysOfFulls())
                        .as("on %s", day)
                        .containsExactlyElementsOf(Stream.of(
                                        day.minusDays(35).datesUntil(day.plusDays(1)),
                                        IntStream.range(1, 13)
                                                .mapToObj(ago ->
                                                        month.minusMonths(ago).atEndOfMonth()),
                                        IntStream.range(1, 7).mapToObj(ago -> LocalDate.of(year - ago, 12, 31)))
                                .flatMap(days -> days)
                                .filter(kept -> !kept.isBefore(first))
                                .distinct()
                                .sorted()
                                .toList());
            }
        }

        List<Period> periods = archive.contents().restorable();
        assertThat(periods.getLast().to() - periods.getLast().from()).isEqualTo(35 * DAY);
        for (Period period : periods) {
            assertThat(History.restore(archive, period.from())).isEqualTo(history.stateAt(period.from()));
        }
        assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
    }

    @Test
    void onlyPeriodsWithAFullCountAndWeeksBeginOnMonday() {
        backUp(
                "2029-01-01",
                "2029-06-30",
                "2029-12-29",
                "2029-12-30",
                "2029-12-31",
                "2030-01-02",
                "2030-03-05",
                "2030-03-06");

        prune(LocalDate.parse("2030-03-06"), 0, new Tiers(2, 4, 0, 0));

        assertThat(daysOfFulls())
                .map(LocalDate::toString)
                .containsExactly("2029-06-30", "2029-12-30", "2030-01-02", "2030-03-05", "2030-03-06");
    }

    @Test
    void clocksThatJumpAheadPushNoFullOut() {
        Tiers tiers = new Tiers(0, 0, 2, 3);
        backUp("2028-12-31", "2029-12-31", "2030-11-30", "2030-12-30");
        long truly = night(LocalDate.parse("2030-12-30"));
        backUp("2040-01-01", "2050-01-01", "2060-01-01");

        prune(truly, tiers, age -> truly - age.toNanos());
        assertThat(daysOfFulls()).hasSize(7);

        prune(LocalDate.parse("2060-01-01"), 0, tiers);
        assertThat(daysOfFulls()).hasSize(3);
    }

    @Test
    void aMonthsOtherFullsGoOnlyInFavourOfASoundOne() {
        Tiers tiers = new Tiers(0, 0, 2, 0);
        backUp("2030-01-29", "2030-01-30", "2030-01-31", "2030-02-05");
        History.flipABitOf(
                destination, History.full(night(LocalDate.parse("2030-01-31"))).id());

        assertThatThrownBy(() -> prune(LocalDate.parse("2030-02-05"), 0, tiers)).hasMessageContaining("full-");
        assertThat(daysOfFulls()).hasSize(4);

        archive.verify(null, Runnable::run);
        prune(LocalDate.parse("2030-02-05"), 0, tiers);
        assertThat(daysOfFulls()).map(LocalDate::toString).containsExactly("2030-01-30", "2030-01-31", "2030-02-05");
    }

    @Test
    void aMonthWhoseNewestFullIsUnprovedKeepsItsLastTrustedOneToo() {
        backUp("2030-01-28", "2030-01-29");
        long last = night(LocalDate.parse("2030-01-31"));
        history.backUp(archive, History.incremental(last - 2 * DAY, last));
        History.merge(archive, last, new Random(1));
        backUp("2030-02-05");

        prune(LocalDate.parse("2030-02-05"), 0, new Tiers(0, 0, 2, 0));

        assertThat(daysOfFulls()).map(LocalDate::toString).containsExactly("2030-01-29", "2030-01-31", "2030-02-05");
    }

    @Test
    void aMonthWithOnlyUnprovedFullsKeepsASoundOne() {
        Tiers tiers = new Tiers(0, 0, 2, 0);
        backUp("2029-12-31");
        long last = night(LocalDate.parse("2030-01-31"));
        history.backUp(archive, History.incremental(last - 31 * DAY, last));
        History.merge(archive, last - DAY, new Random(1));
        History.flipABitOf(destination, History.merge(archive, last, new Random(2)));
        backUp("2030-02-05");

        assertThatThrownBy(() -> prune(LocalDate.parse("2030-02-05"), 0, tiers)).hasMessageContaining("merged");
        archive.verify(null, Runnable::run);
        prune(LocalDate.parse("2030-02-05"), 0, tiers);

        assertThat(daysOfFulls()).map(LocalDate::toString).containsExactly("2030-01-30", "2030-01-31", "2030-02-05");
    }

    private void backUp(String... days) {
        Stream.of(days).map(LocalDate::parse).forEach(this::backUp);
    }

    private void backUp(LocalDate day) {
        history.add(
                new Version(Key.of("day"), night(day) - 1, new byte[] {(byte) day.toEpochDay(), (byte) day.getYear()}));
        history.backUp(
                archive,
                new BackupSpec(
                        "full-" + night(day),
                        CLUSTER,
                        Kind.FULL,
                        0,
                        night(day),
                        List.of(),
                        Configuration.NONE.withRanges(RANGES).withSoundPast(true)));
    }

    private void prune(LocalDate today, int keepDays, Tiers tiers) {
        prune(night(today) - keepDays * DAY, tiers, age -> night(today) - age.toNanos());
    }

    private void prune(long keepFrom, Tiers tiers, ToLongFunction<Duration> ago) {
        History.prune(archive, new Retention(CLUSTER, keepFrom, Set.of(), 0, null, tiers, ago));
    }

    private List<LocalDate> daysOfFulls() {
        return archive.list().stream()
                .filter(BackupSummary::startsChain)
                .map(full -> LocalDate.ofInstant(Timestamps.toInstant(full.asOf()), ZoneOffset.UTC))
                .toList();
    }

    private static long night(LocalDate day) {
        return day.toEpochDay() * DAY + TimeUnit.HOURS.toNanos(2);
    }
}
