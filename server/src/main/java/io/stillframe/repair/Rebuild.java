package io.stillframe.repair;

import io.stillframe.backup.api.RepairCalls.CutRestore;
import io.stillframe.backup.api.RepairCalls.RepairedSpan;
import io.stillframe.backup.api.RepairCalls.Source;
import io.stillframe.backup.jobs.JobsInRepair;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Timestamps;
import io.stillframe.range.RepairPort.Founded;
import io.stillframe.range.RepairPort.Trace;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The row for the new ranges that one node makes at once.
 *
 * @param lost the nodes whose loss it repairs
 * @param survivor the replica on that node that they are built on, if any
 * @param outcome as planned, until it has an opening time
 * @param traces of the transactions that reached into these ranges from healthy ones
 * @param restores those that the outcome cuts
 * @param unexamined the healthy keys of which the plan has no traces. Only its first row has them
 * @param bounded whether the lost nodes are known to have acknowledged nothing above the opening time
 */
record Rebuild(
        List<Integer> lost,
        int node,
        List<RangeDescriptor> ranges,
        @Nullable RangeDescriptor survivor,
        Supply supply,
        Founded outcome,
        List<Trace> traces,
        List<CutRestore> restores,
        List<Span> unexamined,
        boolean bounded) {

    Rebuild {
        unexamined = Objects.requireNonNullElse(unexamined, List.of());
    }

    String key() {
        return Term.rowKey(ranges.getFirst().id());
    }

    boolean isFinished() {
        return outcome.openedAt() > 0;
    }

    boolean isOpenEnded() {
        return isFinished() && !bounded;
    }

    List<Span> spans() {
        return ranges.stream().map(RangeDescriptor::span).toList();
    }

    /** Whether its ranges would retire the replica that the other is to be built on. */
    boolean mustFollow(Rebuild other) {
        RangeDescriptor needed = other.survivor;
        return needed != null && !key().equals(other.key()) && spans().stream().anyMatch(needed.span()::overlaps);
    }

    /** No job may read an earlier time. */
    long historyFrom() {
        return Math.max(outcome.historyFrom(), supply.chainsEndAt());
    }

    Rebuild with(Founded found, boolean isBounded) {
        return new Rebuild(lost, node, ranges, survivor, supply, found, traces, restores, unexamined, isBounded);
    }

    Rebuild with(Supply other) {
        return new Rebuild(
                lost, node, ranges, survivor, other.after(supply), outcome, traces, restores, unexamined, bounded);
    }

    /** They are kept here, since a report outlasts the rows of jobs. */
    Rebuild namingRestores(JobsInRepair jobs) {
        return new Rebuild(
                lost,
                node,
                ranges,
                survivor,
                supply,
                outcome,
                traces,
                jobs.cutIn(spans(), outcome, supply.restores()),
                unexamined,
                bounded);
    }

    static List<CutRestore> restoresIn(List<Rebuild> rows, List<CutRestore> others) {
        return Stream.concat(rows.stream().flatMap(row -> row.restores.stream()), others.stream())
                .sorted(Comparator.comparingLong(CutRestore::job).thenComparing(CutRestore::start))
                .distinct()
                .toList();
    }

    private Stream<RepairedSpan> lines() {
        return spans().stream()
                .map(span -> new RepairedSpan(
                        span.start(),
                        span.end(),
                        outcome.exactThrough(),
                        isOpenEnded() ? RepairedSpan.UNKNOWN : outcome.openedAt(),
                        outcome.openedAt(),
                        outcome.historyFrom(),
                        Source.of(outcome.fromSurvivor(), outcome.fromBackup()),
                        node));
    }

    /** One note for all spans whose history is not whole, since a report's table does not show that. */
    static List<String> gapsIn(List<Rebuild> rows) {
        List<Rebuild> gapped = rows.stream()
                .filter(row ->
                        0 < row.outcome.keptThrough() && row.outcome.keptThrough() + 1 < row.outcome.historyFrom())
                .toList();
        if (gapped.isEmpty()) {
            return List.of();
        }
        return List.of(
                "No incrementals join the survivors of %d spans to the newest full. Some times between %s and %s cannot be read there."
                        .formatted(
                                gapped.stream()
                                        .mapToInt(row -> row.ranges.size())
                                        .sum(),
                                Timestamps.format(gapped.stream()
                                        .mapToLong(row -> row.outcome.keptThrough())
                                        .min()
                                        .orElseThrow()),
                                Timestamps.format(gapped.stream()
                                        .mapToLong(row -> row.outcome.historyFrom())
                                        .max()
                                        .orElseThrow())));
    }

    static List<RepairedSpan> report(List<Rebuild> rows) {
        return rows.stream()
                .flatMap(Rebuild::lines)
                .sorted(Comparator.comparing(RepairedSpan::start))
                .toList();
    }
}
