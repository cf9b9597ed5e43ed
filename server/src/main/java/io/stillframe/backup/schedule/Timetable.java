package io.stillframe.backup.schedule;

import com.cronutils.model.Cron;
import com.cronutils.model.CronType;
import com.cronutils.model.definition.CronDefinitionBuilder;
import com.cronutils.model.time.ExecutionTime;
import com.cronutils.parser.CronParser;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Timestamps;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;

/** Cron expressions in UTC: five fields as in crontab, or six with the seconds first, or a name such as @daily. */
final class Timetable {
    private static final int CRONTAB_FIELDS = 5;

    private Timetable() {}

    /** The first time after the timestamp that the expression names. Refuses one that is bad, or names none. */
    static long next(String expression, long after) {
        return ExecutionTime.forCron(parse(expression))
                .nextExecution(Timestamps.toInstant(after).atZone(ZoneOffset.UTC))
                .map(time -> TimeUnit.SECONDS.toNanos(time.toEpochSecond()))
                .orElseThrow(() -> bad(expression, "it names no time to come"));
    }

    private static Cron parse(String expression) {
        CronType type =
                expression.strip().split("\\s+", -1).length == CRONTAB_FIELDS ? CronType.UNIX : CronType.SPRING53;
        try {
            return new CronParser(CronDefinitionBuilder.instanceDefinitionFor(type))
                    .parse(expression.strip())
                    .validate();
        } catch (IllegalArgumentException failure) {
            throw bad(expression, String.valueOf(failure.getMessage()));
        }
    }

    private static StillframeException bad(String expression, String why) {
        return new StillframeException(
                ErrorCode.ERR,
                "'" + expression + "' is not a usable cron expression: " + why
                        + ". For example, '0 2 * * *' is every night at 02:00 UTC");
    }
}
