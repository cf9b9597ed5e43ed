package io.stillframe.workload;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/**
 * What a run measured. Errors and wrong answers include those of the warm-up; nothing else does.
 *
 * @param operations those that were answered without an error
 * @param longestStallMs the longest that any one operation took
 * @param unsent operations of an open loop that were still waiting to be sent at the end: the store was too slow
 */
public record Report(
        int format,
        double seconds,
        long operations,
        long opsPerSecond,
        double worstWindowWriteP99Ms,
        double worstWindowReadP99Ms,
        double longestStallMs,
        long unsent,
        long errors,
        long wrongAnswers,
        Map<String, Long> errorsByCode,
        List<String> errorExamples,
        List<String> wrongExamples,
        Map<Kind, Latency> kinds,
        List<Window> windows) {
    public static final int FORMAT = 1;

    /**
     * The operations that finished in one window of the wall clock.
     *
     * @param writeRequests the same as {@code writes}, but without the get that a {@link Kind#CONDITIONAL} sends first
     */
    public record Window(
            long startMillis, long millis, long errors, Latency reads, Latency writes, Latency writeRequests) {
        public Window {
            // Reports of 0.4.0 and before lack it.
            writeRequests = Objects.requireNonNullElse(writeRequests, writes);
        }

        public long operations() {
            return reads.count() + writes.count() - errors;
        }

        private Window plus(Window other) {
            return new Window(
                    startMillis,
                    Math.max(millis, other.millis),
                    errors + other.errors,
                    reads.plus(other.reads),
                    writes.plus(other.writes),
                    writeRequests.plus(other.writeRequests));
        }
    }

    static Report of(List<Window> windows, Map<Kind, Latency> kinds, Problems problems, long unsent) {
        double seconds = windows.stream().mapToLong(Window::millis).sum() / 1000.0;
        long operations = windows.stream().mapToLong(Window::operations).sum();
        return new Report(
                FORMAT,
                seconds,
                operations,
                seconds == 0 ? 0 : Math.round(operations / seconds),
                worst(windows, window -> window.writes().p99Ms()),
                worst(windows, window -> window.reads().p99Ms()),
                worst(
                        windows,
                        window ->
                                Math.max(window.reads().maxMs(), window.writes().maxMs())),
                unsent,
                problems.errors(),
                problems.wrongAnswers,
                problems.errorsByCode,
                problems.errorExamples,
                problems.wrongExamples,
                kinds,
                windows);
    }

    /** As if one process had made all these runs. */
    public static Report merge(List<Report> reports) {
        Map<Long, Window> windows = new TreeMap<>();
        Map<Kind, Latency> kinds = new EnumMap<>(Kind.class);
        Problems problems = new Problems();
        for (Report report : reports) {
            report.windows.forEach(window -> windows.merge(window.startMillis, window, Window::plus));
            report.kinds.forEach((kind, latency) -> kinds.merge(kind, latency, Latency::plus));
            problems.addErrors(report.errorsByCode, report.errorExamples);
            problems.addWrongAnswers(report.wrongAnswers, report.wrongExamples);
        }
        long unsent = reports.stream().mapToLong(Report::unsent).sum();
        return of(List.copyOf(windows.values()), kinds, problems, unsent);
    }

    private static double worst(List<Window> windows, ToDoubleFunction<Window> figure) {
        return windows.stream().mapToDouble(figure).max().orElse(0);
    }
}
