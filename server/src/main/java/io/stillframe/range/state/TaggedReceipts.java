package io.stillframe.range.state;

import static io.stillframe.protocol.ByteReader.malformed;
import static io.stillframe.range.state.StoredNumbers.ERROR_CODES;
import static io.stillframe.range.state.StoredNumbers.STATUSES;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.StepResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The {@linkplain FieldWriter fields} of sessions and receipts since 0.7.0. No number ever changes its meaning. */
final class TaggedReceipts {
    /** The one field of a list of sessions. */
    private static final int SESSION = 1;

    // The fields of a session, of a receipt in it, and of a receipt in the journal.
    private static final int SESSION_ID = 1;
    private static final int SETTLED_BELOW = 2;
    private static final int ISSUED_AT = 3;
    private static final int NUMBER_STEP = 4;
    private static final int RECEIPT = 5;
    private static final int SEQUENCE = 6;
    private static final int OUTCOME = 7;
    private static final int APPLIED_AT = 8;

    // Of an outcome, and of each of its results.
    private static final int KIND = 1;
    private static final int TIMESTAMP = 2;
    private static final int RESULT = 3;

    /** How many steps there were, in place of their results, if all were simply done. */
    private static final int ALL_DONE = 4;

    private static final int CODE = 5;
    private static final int MESSAGE = 6;
    private static final int DEADLINE = 7;
    private static final int STATUS = 1;
    private static final int VALUE = 2;

    private static final int WRITTEN = 0;
    private static final int CONDITION_FAILED = 1;
    private static final int RESULTS_DROPPED = 2;
    private static final int FAILED = 3;
    private static final int UNTOLD = 4;
    private static final int PAST_DEADLINE = 5;

    private TaggedReceipts() {}

    static void writeSessions(FieldWriter out, Sessions sessions) {
        for (Session session : sessions.byId()) {
            int start = out.begin(SESSION);
            out.fixed(SESSION_ID, session.id).varint(SETTLED_BELOW, session.settledBelow());
            out.fixed(ISSUED_AT, session.newestIssuedAt());
            session.numbers().toSteps().forEach(step -> out.item(NUMBER_STEP, step));
            for (Receipt receipt : session.receipts()) {
                int receiptStart = out.begin(RECEIPT);
                writeOutcome(out.varint(SEQUENCE, receipt.sequence()), receipt.outcome());
                out.end(receiptStart);
            }
            out.end(start);
        }
    }

    static Sessions readSessions(FieldReader in) {
        return readSessions(in, in::skip);
    }

    /** The task takes or skips each field that is not a session. */
    static Sessions readSessions(FieldReader in, Runnable onOtherField) {
        Sessions sessions = new Sessions();
        while (in.next()) {
            if (in.number() == SESSION) {
                sessions.addSaved(readSession(in.fields()));
            } else {
                onOtherField.run();
            }
        }
        return sessions;
    }

    static void writeReceipt(FieldWriter out, int number, Receipt receipt, long appliedAt) {
        int start = out.begin(number);
        out.fixed(SESSION_ID, receipt.session()).varint(SETTLED_BELOW, receipt.settledBelow());
        out.fixed(ISSUED_AT, receipt.issuedAt()).varint(SEQUENCE, receipt.sequence());
        writeOutcome(out, receipt.outcome());
        out.fixed(APPLIED_AT, appliedAt).end(start);
    }

    static Receipt.Replayed readReceipt(FieldReader in) {
        long session = 0;
        long settledBelow = 0;
        long issuedAt = 0;
        long sequence = 0;
        Outcome outcome = null;
        long appliedAt = 0;
        while (in.next()) {
            switch (in.number()) {
                case SESSION_ID -> session = in.fixed();
                case SETTLED_BELOW -> settledBelow = in.varint();
                case ISSUED_AT -> issuedAt = in.fixed();
                case SEQUENCE -> sequence = in.varint();
                case OUTCOME -> outcome = readOutcome(in.fields());
                case APPLIED_AT -> appliedAt = in.fixed();
                default -> in.skip();
            }
        }
        if (outcome == null) {
            throw malformed("a receipt has no outcome");
        }
        return new Receipt.Replayed(new Receipt(session, sequence, settledBelow, issuedAt, outcome, null), appliedAt);
    }

    private static Session readSession(FieldReader in) {
        long id = 0;
        long settledBelow = 0;
        long issuedAt = 0;
        List<Long> steps = new ArrayList<>();
        List<Receipt> receipts = new ArrayList<>();
        while (in.next()) {
            switch (in.number()) {
                case SESSION_ID -> id = in.fixed();
                case SETTLED_BELOW -> settledBelow = in.varint();
                case ISSUED_AT -> issuedAt = in.fixed();
                case NUMBER_STEP -> steps.add(in.varint());
                case RECEIPT -> receipts.add(readReceipt(in.fields()).receipt());
                default -> in.skip();
            }
        }
        Session session = new Session(id, settledBelow, issuedAt, SequenceSet.ofSteps(steps));
        receipts.forEach(receipt -> session.addSaved(receipt.sequence(), receipt.outcome()));
        return session;
    }

    private static void writeOutcome(FieldWriter out, Outcome outcome) {
        int start = out.begin(OUTCOME);
        switch (outcome) {
            case Outcome.Written(long timestamp, List<StepResult> results) ->
                writeResults(out.varint(KIND, WRITTEN).fixed(TIMESTAMP, timestamp), results);
            case Outcome.ConditionFailed(long timestamp) ->
                out.varint(KIND, CONDITION_FAILED).fixed(TIMESTAMP, timestamp);
            case Outcome.ResultsDropped(long timestamp) ->
                out.varint(KIND, RESULTS_DROPPED).fixed(TIMESTAMP, timestamp);
            case Outcome.Failed(ErrorCode code, String message) ->
                out.varint(KIND, FAILED)
                        .varint(CODE, ERROR_CODES.numberOf(code))
                        .bytes(MESSAGE, message.getBytes(UTF_8));
            case Outcome.PastDeadline(long timestamp, long deadline) ->
                out.varint(KIND, PAST_DEADLINE).fixed(TIMESTAMP, timestamp).fixed(DEADLINE, deadline);
            case Outcome.Untold() -> out.varint(KIND, UNTOLD);
        }
        out.end(start);
    }

    private static void writeResults(FieldWriter out, List<StepResult> results) {
        if (areAllDone(results)) {
            out.varint(ALL_DONE, results.size());
            return;
        }
        for (StepResult result : results) {
            int start = out.begin(RESULT);
            out.varint(STATUS, STATUSES.numberOf(result.status()));
            out.nullableBytes(VALUE, result.value()).end(start);
        }
    }

    private static boolean areAllDone(List<StepResult> results) {
        for (int i = 0; i < results.size(); i++) {
            StepResult result = results.get(i);
            if (result.status() != StepResult.Status.DONE || result.value() != null) {
                return false;
            }
        }
        return true;
    }

    private static Outcome readOutcome(FieldReader in) {
        int kind = WRITTEN;
        long timestamp = 0;
        List<StepResult> results = new ArrayList<>(0);
        int allDone = 0;
        long deadline = 0;
        int code = 0;
        String message = "";
        while (in.next()) {
            switch (in.number()) {
                case KIND -> kind = in.count();
                case TIMESTAMP -> timestamp = in.fixed();
                case RESULT -> results.add(readResult(in.fields()));
                case ALL_DONE -> allDone = in.count();
                case DEADLINE -> deadline = in.fixed();
                case CODE -> code = in.count();
                case MESSAGE -> message = new String(in.bytes(), UTF_8);
                default -> in.skip();
            }
        }
        if (allDone > Limits.REQUEST_BYTES_MAX) {
            throw malformed("an outcome has more results than a write can have steps");
        }
        return switch (kind) {
            case WRITTEN ->
                new Outcome.Written(
                        timestamp, results.isEmpty() ? Collections.nCopies(allDone, StepResult.DONE) : results);
            case CONDITION_FAILED -> new Outcome.ConditionFailed(timestamp);
            case RESULTS_DROPPED -> new Outcome.ResultsDropped(timestamp);
            case FAILED -> new Outcome.Failed(ERROR_CODES.constantOf(code), message);
            case PAST_DEADLINE -> new Outcome.PastDeadline(timestamp, deadline);
            case UNTOLD -> new Outcome.Untold();
            default -> throw malformed("unknown kind of outcome");
        };
    }

    private static StepResult readResult(FieldReader in) {
        int status = 0;
        byte[] value = null;
        while (in.next()) {
            switch (in.number()) {
                case STATUS -> status = in.count();
                case VALUE -> value = in.bytes();
                default -> in.skip();
            }
        }
        return StepResult.of(STATUSES.constantOf(status), value);
    }
}
