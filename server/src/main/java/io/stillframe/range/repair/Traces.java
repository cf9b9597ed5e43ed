package io.stillframe.range.repair;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.range.RepairPort.Trace;
import io.stillframe.range.hold.CommitStamps;
import io.stillframe.range.hold.Decision;
import io.stillframe.range.hold.Hold;
import io.stillframe.range.hold.Holds;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Describes a range's unfinished transactions. */
final class Traces {

    private Traces() {}

    /** One for each try that has undecided holds among these. */
    static Stream<Trace> ofHolds(Trace.Kind kind, Stream<Hold> holds) {
        return holds
                .filter(hold -> !hold.isCommitted())
                .collect(Collectors.groupingBy(hold -> hold.id, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(own -> new Trace(
                        kind,
                        own.getFirst().id,
                        own.getFirst().anchor,
                        0,
                        own.stream()
                                .map(hold -> new Span(hold.key, hold.key.next()))
                                .toList()));
    }

    /**
     * The writes after the timestamp, in a log's tail, that have keys both inside and outside the new ranges. The replica
     * missed a split, so the other keys have such a write only if it was committed.
     */
    static Stream<Trace> ofStraddling(List<Version> tail, long after, Predicate<Key> inside) {
        return tail.stream()
                .filter(version -> version.timestamp() > after)
                .collect(Collectors.groupingBy(
                        Version::timestamp, TreeMap::new, Collectors.mapping(Version::key, Collectors.toList())))
                .entrySet()
                .stream()
                .filter(write -> write.getValue().stream().anyMatch(inside)
                        && !write.getValue().stream().allMatch(inside))
                .map(write -> new Trace(
                        Trace.Kind.DOUBTFUL,
                        CommitStamps.idOfPlain(write.getKey()),
                        write.getValue().getFirst(),
                        write.getKey(),
                        write.getValue().stream()
                                .map(key -> new Span(key, key.next()))
                                .toList()));
    }

    static Trace of(Trace.Kind kind, Decision decision) {
        return new Trace(kind, decision.id(), decision.anchor(), decision.commit(), decision.parts());
    }

    /** Of the transactions that have their anchor or a part in the spans. */
    static List<Trace> reachingInto(List<Span> spans, Holds holds) {
        return Stream.concat(
                        ofHolds(
                                Trace.Kind.HOLD,
                                holds.all().stream()
                                        .filter(hold -> spans.stream().anyMatch(span -> span.contains(hold.anchor)))),
                        holds.decisions().stream()
                                .filter(decision -> decision.parts().stream()
                                        .anyMatch(part -> spans.stream().anyMatch(part::overlaps)))
                                .map(decision -> of(Trace.Kind.DECISION, decision)))
                .toList();
    }
}
