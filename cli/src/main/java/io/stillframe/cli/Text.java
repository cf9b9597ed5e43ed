package io.stillframe.cli;

import io.stillframe.protocol.Timestamps;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Figures as people read them. */
final class Text {
    private static final List<String> BYTE_UNITS = List.of("KiB", "MiB", "GiB", "TiB", "PiB", "EiB");

    private Text() {}

    static String bytes(long bytes) {
        if (bytes < 1024) {
            return bytes + " B";
        }
        int power = (63 - Long.numberOfLeadingZeros(bytes)) / 10;
        return decimal((double) bytes / (1L << (10 * power))) + " " + BYTE_UNITS.get(power - 1);
    }

    static String count(long count) {
        return String.format(Locale.ROOT, "%,d", count);
    }

    static String decimal(double number) {
        return String.format(Locale.ROOT, "%.1f", number);
    }

    static String percent(double fraction) {
        return (int) (fraction * 100) + "%";
    }

    static String seconds(double seconds) {
        return seconds < 60 ? decimal(seconds) + "s" : seconds((long) seconds);
    }

    static String seconds(long whole) {
        if (whole < 60) {
            return whole + "s";
        }
        if (whole < 3600) {
            return whole / 60 + "m" + whole % 60 + "s";
        }
        return whole < 86_400
                ? whole / 3600 + "h" + whole / 60 % 60 + "m"
                : whole / 86_400 + "d" + whole / 3600 % 24 + "h";
    }

    /** To the second, in UTC; a dash for 0, which means none. */
    static String time(long timestamp) {
        return timestamp == 0
                ? "-"
                : Timestamps.toInstant(timestamp)
                        .truncatedTo(ChronoUnit.SECONDS)
                        .toString();
    }

    static String list(Collection<?> items) {
        return items.isEmpty() ? "-" : items.stream().map(String::valueOf).collect(Collectors.joining(","));
    }
}
