package io.stillframe.range.state;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The receipts that make retries safe. A receipt goes when its client has settled the write, or when the log's time has
 * passed the retry window, after which any retry is refused. An expired session acts as absent whether or not it has
 * been swept, so replicas that sweep at different moments still agree. See {@code journal/at-most-once-writes.md}.
 */
final class Sessions {
    private static final Response EXPIRED =
            new Response.Failure(ErrorCode.EXPIRED, "the write was issued too long ago");
    private static final Response OUT_OF_ORDER =
            new Response.Failure(ErrorCode.OUT_OF_ORDER, "an earlier write to this key has not arrived");

    private static final class Session {
        final Receipts receipts = new Receipts();
        long settledBelow;
        long newestIssuedAt;

        boolean hasSettledOrApplied(long sequence) {
            return sequence < settledBelow || receipts.find(sequence) != null;
        }
    }

    private final Map<Long, Session> sessions = new HashMap<>();
    private long sweptAt;

    /** The answer to an attempt that must not be applied now, or null if it should be. */
    @Nullable
    Response screen(Request.Attempt attempt, long timestamp) {
        if (isExpired(attempt.issuedAt(), timestamp)) {
            return EXPIRED;
        }
        Session session = live(attempt.session(), timestamp);
        if (session != null && session.hasSettledOrApplied(attempt.sequence())) {
            Receipt receipt = session.receipts.find(attempt.sequence());
            return receipt == null ? EXPIRED : receipt.outcome();
        }
        for (long earlier : attempt.follows()) {
            if (earlier >= attempt.settledBelow() && (session == null || !session.hasSettledOrApplied(earlier))) {
                return OUT_OF_ORDER;
            }
        }
        return null;
    }

    /** The size of the replies that are kept for the attempt's session. */
    long replyBytes(Request.Attempt attempt, long timestamp) {
        Session session = live(attempt.session(), timestamp);
        return session == null ? 0 : session.receipts.replyBytes();
    }

    /** Keeps the receipt of a write applied at this timestamp. */
    void add(Receipt receipt, long timestamp) {
        Session session = live(receipt.session(), timestamp);
        if (session == null) {
            session = new Session();
            sessions.put(receipt.session(), session);
        }
        session.settledBelow = Math.max(session.settledBelow, receipt.settledBelow());
        session.newestIssuedAt = Math.max(session.newestIssuedAt, receipt.issuedAt());
        session.receipts.add(receipt);
        session.receipts.dropBelow(session.settledBelow);
    }

    void sweep(long timestamp) {
        if (timestamp - sweptAt > Limits.RETRY_WINDOW_NANOS / 4) {
            sweptAt = timestamp;
            sessions.values().removeIf(session -> isExpired(session.newestIssuedAt, timestamp));
        }
    }

    /** Adds another range's live sessions to these, as in a split or a merge at this timestamp. */
    void addAll(Sessions other, long timestamp) {
        for (Receipt receipt : other.receipts()) {
            if (!isExpired(receipt.issuedAt(), timestamp)) {
                add(receipt, timestamp);
            }
        }
    }

    /** Receipts from which {@link #add} rebuilds these sessions: each carries its whole session's bounds. */
    private List<Receipt> receipts() {
        List<Receipt> all = new ArrayList<>();
        sessions.forEach((id, session) -> {
            for (Receipt kept : session.receipts.all()) {
                all.add(new Receipt(id, kept.sequence(), session.settledBelow, session.newestIssuedAt, kept.outcome()));
            }
        });
        return all;
    }

    private @Nullable Session live(long id, long timestamp) {
        Session session = sessions.get(id);
        return session == null || isExpired(session.newestIssuedAt, timestamp) ? null : session;
    }

    private static boolean isExpired(long issuedAt, long timestamp) {
        return issuedAt < timestamp - Limits.RETRY_WINDOW_NANOS;
    }

    static Sessions read(ByteReader in) {
        Sessions sessions = new Sessions();
        in.readList(Receipt::read).forEach(receipt -> sessions.add(receipt, 0));
        return sessions;
    }

    void write(ByteWriter out) {
        out.writeList(receipts(), (_, receipt) -> receipt.write(out));
    }
}
