package io.stillframe.cli;

import io.stillframe.workload.Books;
import io.stillframe.workload.RecordCheck;
import io.stillframe.workload.Report;
import java.time.Instant;
import java.util.Locale;

/** The load generator's results, for people. */
final class WorkloadText {
    private WorkloadText() {}

    static String window(Report.Window window) {
        return String.format(
                Locale.ROOT,
                "%s %,10d ops/s   read p99 %7.2f ms   write p99 %7.2f ms   slowest %8.1f ms   errors %d",
                Instant.ofEpochMilli(window.startMillis()),
                window.operations() * 1000 / window.millis(),
                window.reads().p99Ms(),
                window.writes().p99Ms(),
                Math.max(window.reads().maxMs(), window.writes().maxMs()),
                window.errors());
    }

    static String report(Report report) {
        Table kinds = new Table("KIND", "COUNT", "P50", "P99", "P99.9", "SLOWEST");
        report.kinds()
                .forEach((kind, latency) -> kinds.row(
                        kind.label(),
                        Text.count(latency.count()),
                        millis(latency.p50Ms()),
                        millis(latency.p99Ms()),
                        millis(latency.p999Ms()),
                        millis(latency.maxMs())));
        Table summary = new Table()
                .field("Operations/s", Text.count(report.opsPerSecond()))
                .field("Worst window, write p99", millis(report.worstWindowWriteP99Ms()))
                .field("Worst window, read p99", millis(report.worstWindowReadP99Ms()))
                .field("Longest stall", millis(report.longestStallMs()))
                .field("Due but never sent", report.unsent() == 0 ? null : Text.count(report.unsent()))
                .field(
                        "Errors",
                        Text.count(report.errors()) + (report.errors() == 0 ? "" : " " + report.errorsByCode()));
        report.errorExamples().forEach(example -> summary.row("", example));
        summary.field("Wrong answers", Text.count(report.wrongAnswers()));
        report.wrongExamples().forEach(example -> summary.row("", example));
        return kinds + "\n\n" + summary;
    }

    static String check(RecordCheck.Result result) {
        Table table = new Table()
                .field("Recorded writes", Text.count(result.writes()))
                .field("Keys checked", Text.count(result.keys()))
                .field("Wrong", Text.count(result.wrongAnswers()));
        result.wrongExamples().forEach(example -> table.row("", example));
        return table.toString();
    }

    static String books(Books books) {
        return "Transfers have changed " + Text.count(books.changed()) + " balances. "
                + (books.addUp()
                        ? "They add up, and none is overdrawn."
                        : "They are OFF by " + books.surplus() + ", and " + books.overdrawn() + " are overdrawn.");
    }

    static String millis(double millis) {
        return String.format(Locale.ROOT, "%.2f ms", millis);
    }
}
