package io.stillframe.sim.history;

import static java.util.Objects.requireNonNull;

import io.stillframe.protocol.Condition;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Gives every version in the ledger the one write that made it. */
final class WriteCheck {
    private final Ledger ledger;
    private final Order order;
    private final Duration retention;
    private final Map<Version, WriteCall> authors = new HashMap<>();
    private final Map<SessionKey, Long> lastBySession = new HashMap<>();

    /** A write across groups is not ordered with another write on a key to which both only add. */
    private enum Use {
        OTHER,
        ADDS,
        ADDS_ACROSS_GROUPS;

        boolean isOrderedWith(Use other) {
            return this == OTHER || other == OTHER || (this == ADDS && other == ADDS);
        }

        static Use of(Write write, Key key) {
            boolean adds =
                    write.steps().stream().allMatch(step -> !step.key().equals(key) || step instanceof Step.Increment)
                            && write.conditions().stream()
                                    .allMatch(condition ->
                                            !condition.key().equals(key) || condition instanceof Condition.AtLeast);
            if (!adds) {
                return OTHER;
            }
            return write.crossesGroups() ? ADDS_ACROSS_GROUPS : ADDS;
        }
    }

    private record SessionKey(String client, Key key, Use use) {}

    WriteCheck(Ledger ledger, Order order, Duration retention) {
        this.ledger = ledger;
        this.order = order;
        this.retention = retention;
    }

    static long placeAnswered(WriteCall call, Response.Written answer, long floor) {
        long seen = Math.max(floor, call.seenByClient);
        require(answer.timestamp() > seen, "is stamped below " + seen + ", which was seen before", call);
        return answer.timestamp();
    }

    /** If it made versions, those tell its timestamp. If not, it is a read of the keys that it found. */
    static long placeUnstamped(WriteCall call, long floor, Ledger ledger) {
        OptionalLong fit = firstFit(call, Math.max(floor, call.seenByClient), ledger);
        require(
                fit.isPresent(),
                call.refusal == null ? "was answered wrongly, or lost" : "failed without a reason",
                call);
        long timestamp = fit.getAsLong();
        Effect effect = Effect.of(call.write, timestamp, ledger);
        if (!effect.versions().isEmpty()) {
            call.answer = new Response.Written(timestamp, true, effect.results());
            return timestamp;
        }
        return call.keys().stream()
                .mapToLong(key -> ledger.at(key, timestamp - 1).timestamp())
                .max()
                .orElseThrow();
    }

    /** The first timestamp above the floor at which the write gives its answer, and only versions that exist. */
    static OptionalLong firstFit(WriteCall call, long floor, Ledger ledger) {
        LongStream changes = call.keys().stream()
                .flatMap(key -> Stream.iterate(
                        ledger.nextChange(key, floor), Objects::nonNull, change -> ledger.nextChange(key, change)))
                .flatMapToLong(change -> LongStream.of(change, change + 1));
        return LongStream.concat(LongStream.of(floor + 1), changes.sorted())
                .filter(timestamp -> {
                    Effect effect = Effect.of(call.write, timestamp, ledger);
                    return requireNonNull(call.explainedBy).test(effect)
                            && effect.versions().stream().allMatch(ledger::has);
                })
                .findFirst();
    }

    /** Takes the calls in the order in which they began. */
    void run(List<WriteCall> calls, List<Span> clientKeys, Set<Version> inherited) {
        List<WriteCall> unsettled = new ArrayList<>();
        for (WriteCall call : calls) {
            if (call.answer != null) {
                checkAnswered(call, call.answer);
            } else if (call.isUnsettled()) {
                unsettled.add(call);
            }
        }
        // Only deletes can be mistaken for one another. A choosier one is tried first, since it fits fewer versions.
        unsettled.sort(Comparator.comparingInt((WriteCall call) ->
                        -call.write.conditions().size() - call.write.steps().size())
                .thenComparingLong(call -> -floor(call)));
        // A value names its write, which then takes its own deletes too. So values come first.
        List<Version> versions = clientKeys.stream()
                .flatMap(span -> ledger.all(span).stream())
                .sorted(Comparator.comparing(version -> !version.isLive()))
                .toList();
        for (Version version : versions) {
            if (!authors.containsKey(version) && !inherited.contains(version)) {
                attribute(version, unsettled);
            }
        }
    }

    private long floor(WriteCall call) {
        return Math.max(order.floor(call.start), call.seenByClient);
    }

    private void checkAnswered(WriteCall call, Response.Written answer) {
        Effect effect = Effect.of(call.write, answer.timestamp(), ledger);

        if (!answer.applied() && watchesExpiredHistory(call, answer.timestamp())) {
            return;
        }
        require(!effect.fails(), "should have failed", call);
        require(effect.applied() == answer.applied(), "judged its conditions wrongly", call);
        require(effect.hasResults(answer.results()), "has the wrong results", call);
        for (Version version : effect.versions()) {
            require(ledger.has(version), "was acknowledged but did not make " + Ledger.describe(version), call);
            require(authors.put(version, call) == null, "shares a version with another write", call);
            requireInSessionOrder(call, version);
        }
    }

    private void requireInSessionOrder(WriteCall call, Version version) {
        Use use = Use.of(call.write, version.key());
        for (Use other : Use.values()) {
            long earlier = lastBySession.getOrDefault(new SessionKey(call.client, version.key(), other), 0L);
            require(
                    !use.isOrderedWith(other) || earlier < version.timestamp(),
                    "overtook its client's earlier write",
                    call);
        }
        lastBySession.merge(new SessionKey(call.client, version.key(), use), version.timestamp(), Math::max);
    }

    /** As the manual says, the watch of a key without a value ends with the retention, since a delete may be gone. */
    private boolean watchesExpiredHistory(WriteCall call, long timestamp) {
        return call.write.scans().stream().anyMatch(scan -> scan.timestamp() < timestamp - retention.toNanos())
                || call.write.conditions().stream()
                        .anyMatch(condition -> condition instanceof Condition.UnchangedSince(Key key, long since)
                                && since < timestamp - retention.toNanos()
                                && !ledger.at(key, timestamp - 1).isLive());
    }

    private void attribute(Version version, List<WriteCall> unsettled) {
        for (WriteCall call : unsettled) {
            List<Version> made =
                    Effect.of(call.write, version.timestamp(), ledger).versions();
            boolean fits = made.contains(version)
                    && made.stream().allMatch(each -> ledger.has(each) && !authors.containsKey(each));
            if (fits && version.timestamp() > floor(call)) {
                made.forEach(each -> authors.put(each, call));
                unsettled.remove(call);
                return;
            }
        }
        throw new AssertionError(Ledger.describe(version) + " comes from a write that was refused, or applied twice");
    }

    private static void require(boolean holds, String fault, WriteCall call) {
        if (!holds) {
            throw new AssertionError("A write " + fault + ": " + call);
        }
    }
}
