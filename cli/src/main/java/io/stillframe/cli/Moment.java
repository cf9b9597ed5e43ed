package io.stillframe.cli;

import io.stillframe.meta.Units;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.function.LongSupplier;
import picocli.CommandLine.TypeConversionException;

/** A time as a user gives it. */
sealed interface Moment {
    String FORMS = "a timestamp, a time with its zone such as 2027-01-05T12:00:00Z, or an age such as -10m";

    /** Asks for the present time only if this is an age. */
    long timestamp(LongSupplier now);

    record At(long nanos) implements Moment {
        @Override
        public long timestamp(LongSupplier now) {
            return nanos;
        }
    }

    record Ago(Duration age) implements Moment {
        @Override
        public long timestamp(LongSupplier now) {
            // Not 0, which elsewhere means "newest": an age from before 1970 must be refused as too old.
            return Math.max(1, now.getAsLong() - age.toNanos());
        }
    }

    static Moment parse(String text) {
        if (text.startsWith("-")) {
            return new Ago(Units.parseDuration(text.substring(1)));
        }
        try {
            long nanos = text.contains(":") ? nanosOf(OffsetDateTime.parse(text).toInstant()) : Long.parseLong(text);
            if (nanos <= 0) {
                throw new TypeConversionException("'" + text + "' is not after the start of 1970");
            }
            return new At(nanos);
        } catch (DateTimeException | NumberFormatException | ArithmeticException e) {
            throw new TypeConversionException("'" + text + "' is not " + FORMS);
        }
    }

    static long nanosOf(Instant time) {
        return Duration.between(Instant.EPOCH, time).toNanos();
    }
}
