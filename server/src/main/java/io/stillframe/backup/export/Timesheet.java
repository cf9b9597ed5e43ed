package io.stillframe.backup.export;

import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Where a node's time went in one job, so that its log can tell why a backup was slow. */
final class Timesheet {
    private final Map<String, Long> nanosByActivity = new TreeMap<>();
    private String activity = "starting";
    private long sinceNanos;
    private long savedBytes;

    Timesheet(long nowNanos) {
        sinceNanos = nowNanos;
    }

    /** Ends the present activity, and begins the next. */
    void turnTo(String next, long nowNanos) {
        nanosByActivity.merge(activity, nowNanos - sinceNanos, Long::sum);
        activity = next;
        sinceNanos = nowNanos;
    }

    void addSaved(long bytes) {
        savedBytes += bytes;
    }

    String summary() {
        long nanos =
                nanosByActivity.values().stream().mapToLong(Long::longValue).sum();
        return nanosByActivity.entrySet().stream()
                .filter(entry -> entry.getValue() * 100 > nanos)
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .map(entry -> entry.getValue() * 100 / nanos + "% " + entry.getKey())
                .collect(Collectors.joining(
                        "; ", String.format(Locale.ROOT, "%.1f MB in %.1f s: ", savedBytes / 1e6, nanos / 1e9), ""));
    }
}
