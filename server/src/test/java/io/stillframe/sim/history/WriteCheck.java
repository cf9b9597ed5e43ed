package io.stillframe.sim.history;

import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Gives every version in the ledger the one write that made it. */
final class WriteCheck {
    private static final long RETENTION_NANOS_MIN = Duration.ofSeconds(2).toNanos();

    private final Ledger ledger;
    private final Map<Version, WriteCall> authors = new HashMap<>();
    private final Map<SessionKey, Long> lastBySession = new HashMap<>();

    private record SessionKey(String client, Key key) {}

    WriteCheck(Ledger ledger) {
        this.ledger = ledger;
    }

    /** Takes the calls in the order in which they began. */
    void run(List<WriteCall> calls, List<Span> clientKeys) {
        List<WriteCall> unsettled = new ArrayList<>();
        for (WriteCall call : calls) {
            if (call.answer != null) {
                checkAnswered(call, call.answer);
            } else if (call.isUnsettled()) {
                unsettled.add(call);
            } else if (call.refusal == ErrorCode.ERR) {
                checkFailed(call);
            }
        }
        // Only deletes can be mistaken for one another. A choosier one is tried first, since it fits fewer versions.
        unsettled.sort(Comparator.comparingInt((WriteCall call) ->
                        -call.write.conditions().size() - call.write.steps().size())
                .thenComparingLong(call -> -call.floor));
        for (Version version :
                clientKeys.stream().flatMap(span -> ledger.all(span).stream()).toList()) {
            if (!authors.containsKey(version)) {
                attribute(version, unsettled);
            }
        }
    }

    /** A failure tells no timestamp, so it must be right at some moment after the write began. */
    private void checkFailed(WriteCall call) {
        Stream<Long> changes = call.write.steps().stream()
                .flatMap(step -> ledger.versionsOf(step.key()).tailMap(call.floor, false).keySet().stream());
        boolean hadReason = Stream.concat(Stream.of(call.floor), changes)
                .anyMatch(moment -> Effect.of(call.write, moment + 1, ledger).fails());
        require(hadReason, "failed without a reason", call);
    }

    private void checkAnswered(WriteCall call, Response.Written answer) {
        Effect effect = Effect.of(call.write, answer.timestamp(), ledger);
        require(answer.timestamp() > call.floor, "is stamped below " + call.floor + ", which was seen before", call);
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

    /** A key without a value may have had a delete that was collected, so its watch may fail once history expires. */
    private boolean watchesExpiredHistory(WriteCall call, long timestamp) {
        return call.write.conditions().stream()
                .anyMatch(condition -> condition instanceof Condition.UnchangedSince(Key key, long since)
                        && since > 0
                        && since < timestamp - RETENTION_NANOS_MIN
                        && !ledger.at(key, timestamp - 1).isLive());
    }

    private void attribute(Version version, List<WriteCall> unsettled) {
        for (WriteCall call : unsettled) {
            List<Version> made =
                    Effect.of(call.write, version.timestamp(), ledger).versions();
            boolean fits = made.contains(version)
                    && made.stream().allMatch(each -> isInLedger(each) && !authors.containsKey(each));
            if (fits && version.timestamp() > call.floor) {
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
