package io.stillframe.backup.schedule;

import com.cronutils.model.CronType;
import com.cronutils.model.definition.CronDefinition;
import com.cronutils.model.definition.CronDefinitionBuilder;
import com.cronutils.model.time.ExecutionTime;
import com.cronutils.parser.CronParser;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Timestamps;
import io.stillframe.protocol.Typed;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Cron expressions in UTC: five fields as in crontab, or six with the seconds first, or a name such as @daily. As in
 * crontab, an expression that restricts both the day and the weekday names the days that match either.
 *
 * <p>The library's dialects disagree on that and on Sunday's number. So it is given one dialect, and only ever one of
 * the two fields at a time. See {@code journal/destinations.md}.
 */
final class Timetable {
    private static final int FIELDS = 6;
    private static final int DAY = 3;
    private static final int MONTH = 4;
    private static final int WEEKDAY = 5;
    private static final int DAYS_MAX = 31;
    private static final String ANY = "*";

    private static final Map<String, String> NICKNAMES = Map.of(
            "@HOURLY", "0 * * * *",
            "@DAILY", "0 0 * * *",
            "@MIDNIGHT", "0 0 * * *",
            "@WEEKLY", "0 0 * * 0",
            "@MONTHLY", "0 0 1 * *",
            "@YEARLY", "0 0 1 1 *",
            "@ANNUALLY", "0 0 1 1 *");

    private static final Pattern RANGE = Pattern.compile("(\\d+|[A-Z]{3})-(\\d+|[A-Z]{3})(?:/(.*))?");
    private static final Pattern NEAREST_WORKDAY = Pattern.compile("([1-9]|[12][0-9]|3[01])W");

    /** Enough to reach a 29th of February. */
    private static final int DAYS_SEARCHED_MAX = 400;

    private static final CronDefinition DIALECT = CronDefinitionBuilder.instanceDefinitionFor(CronType.SPRING53);

    private Timetable() {}

    /** The first time after the timestamp that the expression names. Refuses one that is bad, or names none. */
    static long next(String expression, long after) {
        ZonedDateTime start = Timestamps.toInstant(after).atZone(ZoneOffset.UTC).withNano(0);
        Optional<ZonedDateTime> next;
        try {
            next = alternatives(fieldsOf(expression)).stream()
                    .flatMap(fields -> next(fields, start).stream())
                    .min(ZonedDateTime::compareTo);
        } catch (RuntimeException failure) {
            // The library has no one type for what it cannot read or compute.
            throw bad(expression, String.valueOf(failure.getMessage()));
        }
        return next.map(time -> TimeUnit.SECONDS.toNanos(time.toEpochSecond()))
                .orElseThrow(() -> bad(expression, "it names no time to come"));
    }

    /** The library is not asked about days such as 30W. It throws in a month that is too short, and skips some others. */
    private static Optional<ZonedDateTime> next(List<String> fields, ZonedDateTime start) {
        Matcher workday = NEAREST_WORKDAY.matcher(fields.get(DAY));
        if (!workday.matches()) {
            return timesOf(fields).nextExecution(start);
        }
        ExecutionTime daily = timesOf(with(fields, ANY, ANY));
        return Stream.iterate(
                        daily.nextExecution(start),
                        Optional::isPresent,
                        time -> daily.nextExecution(time.orElseThrow().with(LocalTime.of(23, 59, 59))))
                .limit(DAYS_SEARCHED_MAX)
                .map(Optional::orElseThrow)
                .filter(time -> isWorkdayNearest(time.toLocalDate(), Integer.parseInt(workday.group(1))))
                .findFirst();
    }

    private static boolean isWorkdayNearest(LocalDate date, int day) {
        if (day > date.lengthOfMonth()) {
            return false;
        }
        int nearest = switch (date.withDayOfMonth(day).getDayOfWeek()) {
            case SATURDAY -> day == 1 ? day + 2 : day - 1;
            case SUNDAY -> day == date.lengthOfMonth() ? day - 2 : day + 1;
            default -> day;
        };
        return date.getDayOfMonth() == nearest;
    }

    private static ExecutionTime timesOf(List<String> fields) {
        return ExecutionTime.forCron(new CronParser(DIALECT).parse(String.join(" ", fields)));
    }

    private static List<String> fieldsOf(String expression) {
        String text = Typed.strip(expression).toUpperCase(Locale.ROOT).replace("?", ANY);
        List<String> fields =
                new ArrayList<>(List.of(NICKNAMES.getOrDefault(text, text).split("(?U)\\s+")));
        if (fields.size() == FIELDS - 1) {
            fields.addFirst("0");
        }
        if (fields.size() != FIELDS) {
            throw new IllegalArgumentException("it needs five fields, or six with the seconds first");
        }
        fields.set(DAY, unwrapped(fields.get(DAY), DAYS_MAX));
        fields.set(MONTH, unwrapped(fields.get(MONTH), Month.values().length));
        return fields;
    }

    /** Lists the values of a range such as NOV-FEB, since the library would take it for its first value alone. */
    private static String unwrapped(String field, int highest) {
        List<String> parts = new ArrayList<>();
        for (String part : field.split(",", -1)) {
            Matcher range = RANGE.matcher(part);
            if (!range.matches() || number(range.group(1)) <= number(range.group(2))) {
                parts.add(part);
                continue;
            }
            int first = number(range.group(1));
            int last = number(range.group(2));
            int step = range.group(3) == null ? 1 : Integer.parseInt(range.group(3));
            if (first > highest || last < 1 || step < 1 || step > highest) {
                throw new IllegalArgumentException("'" + part + "' has a number outside 1 to " + highest);
            }
            for (int value = first; value <= highest + last; value += step) {
                parts.add(Integer.toString(value > highest ? value - highest : value));
            }
        }
        return String.join(",", parts);
    }

    private static int number(String dayOrMonth) {
        return Stream.of(Month.values())
                .filter(month -> month.name().startsWith(dayOrMonth))
                .map(Month::getValue)
                .findFirst()
                .orElseGet(() -> Integer.parseInt(dayOrMonth));
    }

    /** Expressions that each have one day or one weekday at most, and together name the same times. */
    private static List<List<String>> alternatives(List<String> fields) {
        List<List<String>> alternatives = new ArrayList<>();
        if (!fields.get(DAY).equals(ANY)) {
            for (String day : fields.get(DAY).split(",", -1)) {
                alternatives.add(with(fields, day, ANY));
            }
        }
        if (!fields.get(WEEKDAY).equals(ANY)) {
            Weekdays.expand(fields.get(WEEKDAY)).forEach(weekday -> alternatives.add(with(fields, ANY, weekday)));
        }
        return alternatives.isEmpty() ? List.of(fields) : alternatives;
    }

    private static List<String> with(List<String> fields, String day, String weekday) {
        List<String> changed = new ArrayList<>(fields);
        changed.set(DAY, day);
        changed.set(WEEKDAY, weekday);
        return changed;
    }

    private static StillframeException bad(String expression, String why) {
        return new StillframeException(
                ErrorCode.ERR,
                "'" + expression + "' is not a usable cron expression: " + why
                        + ". For example, '0 2 * * *' is every night at 02:00 UTC");
    }
}
