package io.stillframe.backup.schedule;

import static java.time.DayOfWeek.FRIDAY;
import static java.time.DayOfWeek.MONDAY;
import static java.time.DayOfWeek.SATURDAY;
import static java.time.DayOfWeek.SUNDAY;
import static java.time.DayOfWeek.THURSDAY;
import static java.time.DayOfWeek.TUESDAY;
import static java.time.temporal.TemporalAdjusters.dayOfWeekInMonth;
import static java.time.temporal.TemporalAdjusters.lastInMonth;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.stillframe.protocol.StillframeException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimetableTest {
    private static final LocalDate FIRST = LocalDate.of(2027, 1, 1);

    /** Day, month and weekday, and the dates that they name. */
    static Stream<Arguments> calendars() {
        return Stream.of(
                calendar("* * SUN-THU", on(FRIDAY, SATURDAY).negate()),
                calendar("* * 0-4", on(FRIDAY, SATURDAY).negate()),
                calendar("? * fri-mon", on(FRIDAY, SATURDAY, SUNDAY, MONDAY)),
                calendar("* * SAT-SUN", on(SATURDAY, SUNDAY)),
                calendar("* * 6,7", on(SATURDAY, SUNDAY)),
                calendar("* * 0-7", _ -> true),
                calendar("* * */2", on(SUNDAY, TUESDAY, THURSDAY, SATURDAY)),
                calendar("13 * FRI", on(FRIDAY).or(date -> date.getDayOfMonth() == 13)),
                calendar("31 * *", date -> date.getDayOfMonth() == 31),
                calendar("28-31 * *", date -> date.getDayOfMonth() >= 28),
                calendar("25-5 * *", date -> date.getDayOfMonth() >= 25 || date.getDayOfMonth() <= 5),
                calendar("31-1 * *", date -> date.getDayOfMonth() == 31 || date.getDayOfMonth() == 1),
                calendar("* nov-FEB *", date -> date.getMonthValue() >= 11 || date.getMonthValue() <= 2),
                calendar("25-5/2 * *", date -> List.of(25, 27, 29, 31, 2, 4).contains(date.getDayOfMonth())),
                calendar("* NOV-APR/2 *", date -> List.of(11, 1, 3).contains(date.getMonthValue())),
                calendar("* 6,12-1 *", date -> List.of(6, 12, 1).contains(date.getMonthValue())),
                calendar("*/10 * *", date -> date.getDayOfMonth() % 10 == 1),
                calendar("29 FEB *", date -> date.getDayOfMonth() == 29 && date.getMonthValue() == 2),
                calendar("1 */5 *", date -> date.getDayOfMonth() == 1 && date.getMonthValue() % 5 == 1),
                calendar(
                        "* 2,JUN-AUG 0",
                        on(SUNDAY).and(date -> List.of(2, 6, 7, 8).contains(date.getMonthValue()))),
                calendar("15,L * ?", date -> date.getDayOfMonth() == 15 || daysLeft(date) == 0),
                calendar("L-3 * ?", date -> daysLeft(date) == 3),
                calendar("LW * ?", date -> isWorkdayNearest(date, date.lengthOfMonth())),
                calendar("1W * ?", date -> isWorkdayNearest(date, 1)),
                calendar("15W * ?", date -> isWorkdayNearest(date, 15)),
                calendar("28W * ?", date -> isWorkdayNearest(date, 28)),
                calendar("30W * ?", date -> date.getMonthValue() != 2 && isWorkdayNearest(date, 30)),
                calendar("? * SUN#1", date -> date.equals(date.with(dayOfWeekInMonth(1, SUNDAY)))),
                calendar("? * 5#5", date -> date.equals(date.with(dayOfWeekInMonth(5, FRIDAY)))),
                calendar("? * 0L", date -> date.equals(date.with(lastInMonth(SUNDAY)))),
                calendar("? * FRIL", date -> date.equals(date.with(lastInMonth(FRIDAY)))));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("calendars")
    void fiveFieldsAndSixNameTheSameDaysForYears(String days, Predicate<LocalDate> named) {
        for (String expression : List.of("0 2 " + days, "0 0 2 " + days)) {
            long time = nanos(FIRST, 0);
            for (LocalDate date :
                    FIRST.datesUntil(FIRST.plusYears(12)).filter(named).toList()) {
                time = Timetable.next(expression, time);
                assertThat(time).as("%s on %s", expression, date).isEqualTo(nanos(date, 2));
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"'*/10 * * * * *', 10", "'*/15 * * * *', 900", "' @Hourly\t', 3600", "@daily, 86400", "@weekly, 172800"
    })
    void theNextTimeIsAWholeSecondAfterTheGivenOne(String expression, long seconds) {
        assertThat(Timetable.next(expression, nanos(FIRST, 0) + 1))
                .isEqualTo(nanos(FIRST, 0) + TimeUnit.SECONDS.toNanos(seconds));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "0 0 2 30W 2 ?",
                "0 2 30 2 *",
                "0 2 * * 8",
                "0 2 1, * *",
                "0 24 * * *",
                "0 22-2 * * *",
                "0 2 25-5/0 * *",
                "0 2 32-5 * *",
                "*/0 * * * *",
                "0 2 * *",
                "0 0 2 * * * 2027",
                "@reboot",
                ""
            })
    void whatCannotBeKeptIsRefusedAtOnce(String expression) {
        assertThatThrownBy(() -> Timetable.next(expression, nanos(FIRST, 0)))
                .isInstanceOf(StillframeException.class)
                .hasMessageContaining("not a usable cron expression");
    }

    private static Arguments calendar(String days, Predicate<LocalDate> named) {
        return arguments(days, named);
    }

    private static Predicate<LocalDate> on(DayOfWeek... weekdays) {
        return date -> List.of(weekdays).contains(date.getDayOfWeek());
    }

    private static int daysLeft(LocalDate date) {
        return date.lengthOfMonth() - date.getDayOfMonth();
    }

    private static boolean isWorkdayNearest(LocalDate date, int day) {
        LocalDate first = date.withDayOfMonth(1);
        return first.datesUntil(first.plusMonths(1))
                .filter(on(SATURDAY, SUNDAY).negate())
                .min(Comparator.comparingInt(other -> Math.abs(other.getDayOfMonth() - day)))
                .orElseThrow()
                .equals(date);
    }

    private static long nanos(LocalDate date, int hour) {
        return TimeUnit.SECONDS.toNanos(date.atTime(hour, 0).toEpochSecond(ZoneOffset.UTC));
    }
}
