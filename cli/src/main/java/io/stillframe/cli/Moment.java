package io.stillframe.cli;

import io.stillframe.archive.Archive;
import io.stillframe.backup.jobs.SavedUnsettled;
import io.stillframe.meta.Units;
import io.stillframe.protocol.Timestamps;
import io.stillframe.protocol.UnsettledPeriod;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.TypeConversionException;

/** A time as a user gives it. */
sealed interface Moment {
    String FORMS = "a timestamp, a time with its zone such as 2027-01-05T12:00:00Z, or an age such as -10m";

    /** Takes cluster time for the time of day, and asks for the present time only if this is an age. */
    long timestamp(LongSupplier now);

    /** The same, but refuses a time of day or an age that falls in one of the periods which are given for it. */
    default long timestamp(LongSupplier now, LongFunction<List<UnsettledPeriod>> unsettled) {
        long timestamp = timestamp(now);
        for (UnsettledPeriod period : this instanceof At ? List.<UnsettledPeriod>of() : unsettled.apply(timestamp)) {
            if (period.contains(timestamp)) {
                throw refusal(period, timestamp);
            }
        }
        return timestamp;
    }

    /** For a command that reads a collection by itself. An age counts back from this machine's clock. */
    default long timestampIn(Archive archive, @Nullable String clusterId) {
        return timestamp(() -> nanosOf(Instant.now()), timestamp -> SavedUnsettled.in(archive, clusterId, timestamp));
    }

    static Failure refusal(UnsettledPeriod period, long timestamp) {
        return new Failure("""
                cluster time may not have shown the time of day from %s %s, since most wall clocks did not confirm it. So \
                this time could show later writes, or miss earlier ones. Give --as-of a timestamp, which is always exact: \
                that of a write or a backup, %d for the last moment before that period, or %d if you know that cluster time was right.""".formatted(
                        Timestamps.format(period.from()),
                        period.isOpen() ? "on" : "to " + Timestamps.format(period.to()),
                        period.from() - 1,
                        timestamp));
    }

    record OfDay(long nanos) implements Moment {
        @Override
        public long timestamp(LongSupplier now) {
            return nanos;
        }
    }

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
            return text.contains(":") ? new OfDay(nanos) : new At(nanos);
        } catch (DateTimeException | NumberFormatException | ArithmeticException e) {
            throw new TypeConversionException("'" + text + "' is not " + FORMS);
        }
    }

    static long nanosOf(Instant time) {
        return Duration.between(Instant.EPOCH, time).toNanos();
    }
}
