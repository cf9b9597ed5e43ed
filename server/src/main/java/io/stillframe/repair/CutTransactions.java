package io.stillframe.repair;

import io.stillframe.backup.api.RepairCalls.CutTransaction;
import io.stillframe.backup.api.RepairCalls.RepairedSpan;
import io.stillframe.protocol.Span;
import io.stillframe.range.RepairPort.Trace;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the unfinished transactions that a repair may have left half applied. The usual recovery settles all of them: a
 * hold commits if its anchor's range has the decision, and is otherwise aborted.
 */
final class CutTransactions {

    private CutTransactions() {}

    static List<CutTransaction> in(List<Rebuild> rows) {
        List<RepairedSpan> spans = Rebuild.report(rows);
        return rows.stream()
                .flatMap(row -> Stream.concat(row.traces().stream(), row.outcome().traces().stream()))
                .collect(Collectors.groupingBy(Trace::id, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .filter(traces -> !isWhole(traces, spans))
                .map(traces -> new CutTransaction(
                        commitOf(traces),
                        Stream.concat(
                                        Stream.of(traces.getFirst().anchor()),
                                        traces.stream()
                                                .flatMap(trace -> trace.spans().stream())
                                                .map(Span::start))
                                .distinct()
                                .toList()))
                .toList();
    }

    /** Whether it is surely decided, and each of its parts in a repaired span has been written or is still held. */
    private static boolean isWhole(List<Trace> traces, List<RepairedSpan> spans) {
        long commit = commitOf(traces);
        return commit > 0
                && traces.stream().noneMatch(trace -> trace.kind() == Trace.Kind.DOUBTFUL)
                && spans.stream()
                        .filter(span -> span.exactThrough() < commit && reaches(traces, Trace.Kind.DECISION, span))
                        .allMatch(span -> reaches(traces, Trace.Kind.HOLD, span));
    }

    private static boolean reaches(List<Trace> traces, Trace.Kind kind, RepairedSpan span) {
        return traces.stream()
                .filter(trace -> trace.kind() == kind)
                .flatMap(trace -> trace.spans().stream())
                .anyMatch(span.span()::overlaps);
    }

    private static long commitOf(List<Trace> traces) {
        return traces.stream().mapToLong(Trace::commit).max().orElseThrow();
    }
}
