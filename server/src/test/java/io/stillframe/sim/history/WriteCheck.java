package io.stillframe.sim.history;

import io.stillframe.protocol.Condition;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Gives every version in the ledger the one write that made it. */
final class WriteCheck {
    private final Ledger ledger;
    private final Order order;
    private final Duration retention;
    private final Map<Version, WriteCall> authors = new HashMap<>();
    private final Map<SessionKey, Long> lastBySession = new HashMap<>();

    private record SessionKey(String client, Key key) {}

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

    /** A failure tells no timestamp. It is a read, which shows that the keys were such that the write had to fail. */
    static long placeFailed(WriteCall call, long floor, Ledger ledger) {
        List<Key> keys = call.write.steps().stream().map(Step::key).toList();
        long from = Math.max(floor, call.seenByClient);
        Stream<Long> changes =
                keys.stream().flatMap(key -> ledger.versionsOf(key).tailMap(from, false).keySet().stream());
        Optional<Long> moment = Stream.concat(Stream.of(from), changes.sorted())
                .filter(each -> Effect.of(call.write, each + 1, ledger).fails())
                .findFirst();
        require(moment.isPresent(), "failed without a reason", call);
        return keys.stream()
                .mapToLong(key -> ledger.at(key, moment.get()).timestamp())
                .max()
                .orElseThrow();
    }

    /** Takes the calls in the order in which they began. */
    void run(List<WriteCall> calls, List<Span> clientKeys) {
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
        for (Version version :
                clientKeys.stream().flatMap(span -> ledger.all(span).stream()).toList()) {
            if (!authors.containsKey(version)) {
                attribute(version, unsettled);
            }
        }
    }

    private long floor(WriteCall call) {
        return Math.max(order.floor(call.start), call.seenByClient);
    }

    private void checkAnswered(WriteCall call, Response.Written answer) {
        Effect effect = Effect.of(call.write, answer.timestamp(), ledger);
        require(!effect.fails(), "should have failed", call);
        if (!answer.applied() && watchesExpiredHistory(call, answer.timestamp())) {
            return;
        }
        require(effect.applied() == answer.applied(), "judged its conditions wrongly", call);
        require(effect.hasResults(answer.results()), "has the wrong results", call);
        for (Version version : effect.versions()) {
            require(isInLedger(version), "was acknowledged but did not make " + Ledger.describe(version), call);
            require(authors.put(version, call) == null, "shares a version with another write", call);
            Long earlier = lastBySession.put(new SessionKey(call.client, version.key()), version.timestamp());
            require(earlier == null || earlier < version.timestamp(), "overtook its client's earlier write", call);
        }
    }

    /** As the manual says, the watch of a key without a value ends with the retention, since a delete may be gone. */
    private boolean watchesExpiredHistory(WriteCall call, long timestamp) {
        return call.write.conditions().stream()
                .anyMatch(condition -> condition instanceof Condition.UnchangedSince(Key key, long since)
                        && since < timestamp - retention.toNanos()
                        && !ledger.at(key, timestamp - 1).isLive());
    }

    private void attribute(Version version, List<WriteCall> unsettled) {
        for (WriteCall call : unsettled) {
            List<Version> made =
                    Effect.of(call.write, version.timestamp(), ledger).versions();
            boolean fits = made.contains(version)
                    && made.stream().allMatch(each -> isInLedger(each) && !authors.containsKey(each));
            if (fits && version.timestamp() > floor(call)) {
                made.forEach(each -> authors.put(each, call));
                unsettled.remove(call);
                return;
            }
        }
        throw new AssertionError(Ledger.describe(version) + " comes from a write that was refused, or applied twice");
    }

    private boolean isInLedger(Version version) {
        return ledger.at(version.key(), version.timestamp()).equals(version);
    }

    private static void require(boolean holds, String fault, WriteCall call) {
        if (!holds) {
            throw new AssertionError("A write " + fault + ": " + call);
        }
    }
}
