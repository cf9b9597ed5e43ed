package io.stillframe.range.txn;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FailureKind;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Scanned;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.TryId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Tests a try's conditions on spans, one range at a time. It first has the range keep other writes out, and then looks for
 * changes up to that moment. It comes before the try's prepares, whose holds it would otherwise wait for.
 */
final class SpanCheck {
    /** As the timestamp of a false condition: it stays false for ever, so any later time will do. */
    static final long FROM_NOW_ON = Long.MAX_VALUE;

    private static final Response UNCHANGED = new Response.Written(0, true, List.of());
    private static final Response CHANGED = new Response.Written(FROM_NOW_ON, false, List.of());

    /** Where the try may have holds. */
    final List<Span> held = new ArrayList<>();

    private final Coordinator coordinator;
    private final TryId id;
    private final Transaction transaction;
    private final Deque<Scanned> unchecked;
    private final Consumer<Response> onVote;
    private long newestHold;

    /** The vote is like a prepare's, and comes once. */
    SpanCheck(Coordinator coordinator, TryId id, Transaction transaction, Consumer<Response> onVote) {
        this.coordinator = coordinator;
        this.id = id;
        this.transaction = transaction;
        this.unchecked = new ArrayDeque<>(transaction.attempt.write().scans());
        this.onVote = onVote;
    }

    /** A key of the range that it has reached. */
    Key position() {
        return unchecked.isEmpty()
                ? transaction.anchor
                : unchecked.getFirst().span().start();
    }

    void holdNext() {
        if (unchecked.isEmpty()) {
            onVote.accept(new Response.Written(newestHold, true, List.of()));
            return;
        }
        if (!coordinator.isLive(id)) {
            onVote.accept(FailureKind.KEYS_HELD.failure());
            return;
        }
        Scanned scan = unchecked.getFirst();
        coordinator.send(new Request.HoldSpan(id, transaction.anchor, scan.span(), scan.timestamp()), answer -> {
            if (answer instanceof Response.Done done) {
                onHeld(scan, done);
            } else if (FailureKind.KEYS_HELD.matches(answer)) {
                // A span that is always being written is never free, but has changed.
                long now = Math.max(scan.timestamp(), coordinator.clock.now());
                seekChange(
                        scan.span(),
                        scan.timestamp(),
                        now,
                        found -> onVote.accept(found.equals(UNCHANGED) ? answer : found));
            } else {
                onVote.accept(answer);
            }
        });
    }

    private void onHeld(Scanned scan, Response.Done done) {
        Span part = scan.span().intersect(done.range());
        held.add(part);
        newestHold = Math.max(newestHold, done.timestamp());
        seekChange(part, scan.timestamp(), done.timestamp(), found -> {
            if (!found.equals(UNCHANGED)) {
                onVote.accept(found);
                return;
            }
            unchecked.remove();
            if (part.endsBefore(scan.span())) {
                unchecked.addFirst(new Scanned(scan.span().withStart(part.end()), scan.timestamp()));
            }
            holdNext();
        });
    }

    private void seekChange(Span span, long after, long upTo, Consumer<Response> then) {
        coordinator.send(Request.Scan.anyChange(span, after, upTo), answer -> {
            switch (answer) {
                case Response.Rows rows when !rows.versions().isEmpty() -> then.accept(CHANGED);
                case Response.Rows(var _, Key resume)
                when resume != null -> seekChange(span.withStart(resume), after, upTo, then);
                case Response.Rows _ -> then.accept(UNCHANGED);
                case Response.Failure failure when failure.code() == ErrorCode.TOOOLD -> then.accept(CHANGED);
                default -> then.accept(answer);
            }
        });
    }
}
