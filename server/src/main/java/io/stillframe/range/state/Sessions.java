package io.stillframe.range.state;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The receipts that make retries safe. A receipt goes when its client has settled the write, or when the log's time has
 * passed the retry window, after which any retry is refused. An expired session acts as absent whether or not it has
 * been swept, so replicas that sweep at different moments still agree.
 *
 * <p>Replicas must agree on which writes were applied, so nothing else ever forgets a write's number. They need not
 * agree on which replies they keep. See {@code journal/at-most-once-writes.md}.
 */
final class Sessions {
    private static final WriteOutcome FORGOTTEN = new WriteOutcome.Answer(
            new Response.Failure(ErrorCode.ISSUED_TOO_LONG_AGO, "the write was issued too long ago"));
    private static final WriteOutcome OUT_OF_ORDER = new WriteOutcome.Answer(
            new Response.Failure(ErrorCode.OUT_OF_ORDER, "an earlier write to this key has not arrived"));

    private static final int LARGE_REPLY_BYTES_MAX = 4 << 20;

    private final Map<Long, Session> sessions = new HashMap<>();
    private long sweptAt;
    private long largeReplyBytes;
    private long heapBytes;

    /** The answer to an attempt that must not be applied now, or null if it should be. */
    @Nullable
    WriteOutcome screen(LogCommand.Attempt attempt, long timestamp) {
        if (isExpired(attempt.issuedAt(), timestamp)) {
            return FORGOTTEN;
        }
        Session session = live(attempt.session(), timestamp);
        if (session != null && session.hasSettledOrApplied(attempt.sequence())) {
            Receipt receipt = session.receipt(attempt.sequence());
            return receipt == null ? FORGOTTEN : receipt.outcome().forProposer();
        }
        for (long earlier : attempt.follows()) {
            if (earlier >= attempt.settledBelow() && (session == null || !session.hasSettledOrApplied(earlier))) {
                return OUT_OF_ORDER;
            }
        }
        return null;
    }

    boolean followsOutcome(LogCommand.Attempt attempt, Outcome outcome, long timestamp) {
        for (long earlier : attempt.follows()) {
            Session session = live(attempt.session(), timestamp);
            Receipt receipt = session == null || earlier < attempt.settledBelow() ? null : session.receipt(earlier);
            if (receipt != null && receipt.outcome().equals(outcome)) {
                return true;
            }
        }
        return false;
    }

    /** Keeps the receipt of a write applied at this timestamp, and returns what there was room for. */
    Receipt add(Receipt receipt, long timestamp) {
        Receipt kept = receipt.within(LARGE_REPLY_BYTES_MAX - largeReplyBytes);
        Session session = open(receipt.session(), timestamp);
        count(session, -1);
        session.add(kept);
        count(session, 1);
        return kept;
    }

    void sweep(long timestamp) {
        if (timestamp - sweptAt > Limits.RETRY_WINDOW_NANOS / 4) {
            sweptAt = timestamp;
            sessions.values().removeIf(session -> {
                boolean expired = isExpired(session.newestIssuedAt(), timestamp);
                count(session, expired ? -1 : 0);
                return expired;
            });
        }
    }

    /** Adds another range's live sessions to these, as in a merge at this timestamp. */
    void addAll(Sessions other, long timestamp) {
        addAll(other, timestamp, receipt -> receipt);
    }

    /**
     * The sessions for one half of a split at this timestamp. It knows every write's number, and has the receipts that a
     * retry could ask it for. One whose key is unknown goes to both halves, without a large reply.
     */
    Sessions half(Span span, long timestamp) {
        for (Session session : sessions.values()) {
            count(session, -1);
            session.noteNumbers();
            count(session, 1);
        }
        Sessions half = new Sessions();
        half.addAll(this, timestamp, receipt -> {
            Key key = receipt.key();
            if (key == null) {
                return receipt.within(0);
            }
            return span.contains(key) ? receipt : null;
        });
        return half;
    }

    Sessions withoutLargeReplies() {
        Sessions lean = new Sessions();
        lean.addAll(this, 0, receipt -> receipt.within(0));
        return lean;
    }

    private void addAll(Sessions other, long timestamp, Function<Receipt, @Nullable Receipt> pick) {
        for (Session theirs : other.sessions.values()) {
            if (!isExpired(theirs.newestIssuedAt(), timestamp)) {
                addAll(theirs, timestamp, pick);
            }
        }
    }

    private void addAll(Session theirs, long timestamp, Function<Receipt, @Nullable Receipt> pick) {
        Session ours = open(theirs.id, timestamp);
        count(ours, -1);
        ours.addNumbersOf(theirs);
        count(ours, 1);
        for (Receipt receipt : theirs.receipts()) {
            Receipt picked = pick.apply(receipt);
            if (picked != null) {
                add(picked, 0);
            }
        }
    }

    boolean isEmpty() {
        return sessions.isEmpty();
    }

    /** About how much of the heap they take. */
    long heapBytes() {
        return heapBytes;
    }

    long newestIssuedAt() {
        return sessions.values().stream()
                .mapToLong(Session::newestIssuedAt)
                .max()
                .orElse(0);
    }

    private Session open(long id, long timestamp) {
        Session session = live(id, timestamp);
        if (session == null) {
            session = new Session(id);
            count(session, 1);
            Session expired = sessions.put(id, session);
            if (expired != null) {
                count(expired, -1);
            }
        }
        return session;
    }

    private void count(Session session, int sign) {
        largeReplyBytes += sign * session.largeReplyBytes();
        heapBytes += sign * session.heapBytes();
    }

    private @Nullable Session live(long id, long timestamp) {
        Session session = sessions.get(id);
        return session == null || isExpired(session.newestIssuedAt(), timestamp) ? null : session;
    }

    static boolean isExpired(long issuedAt, long timestamp) {
        return issuedAt < timestamp - Limits.RETRY_WINDOW_NANOS;
    }

    void addSaved(Session session) {
        sessions.put(session.id, session);
        count(session, 1);
    }

    Collection<Session> byId() {
        List<Session> sorted = new ArrayList<>(sessions.values());
        sorted.sort(Comparator.comparingLong(session -> session.id));
        return sorted;
    }
}
