package io.stillframe.gateway;

import io.stillframe.protocol.ChangePage;
import io.stillframe.protocol.ReadChanges;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/**
 * One connection's calls for pages of feeds. A page waits for an export's turn, and replies leave in order, so any command
 * behind it would wait for the export throttle too. Such a command therefore <i>interrupts</i> the call, which answers with an
 * empty page. Its reading goes on, and is kept for the next call with that cursor, or a feed on a busy connection would
 * never get a version. See journal/bugs/feed-holds-up-its-connection.md.
 */
final class FeedPolls {
    private static final int KEPT_MAX = 16;
    private static final int KEPT_FOR_CHECKS = 8;

    private final ConnectionMemory memory;
    private final List<Poll> waiting = new ArrayList<>(0);
    private final SequencedMap<Span, Reading> kept = new LinkedHashMap<>(0);
    private long interruptions;

    private static final class Reading {
        final AtomicBoolean abandoned = new AtomicBoolean();
        final CompletableFuture<ChangePage> page;
        final int limit;
        String cursor = "";
        long bytes;
        int checks;

        Reading(Backend backend, ReadChanges call, Duration wait) {
            page = backend.aside(other -> other.changes(call, wait, abandoned::get));
            limit = call.limit();
        }
    }

    private record Poll(Backend backend, ReadChanges call, Reading reading, CompletableFuture<ChangePage> answer) {}

    FeedPolls(ConnectionMemory memory) {
        this.memory = memory;
    }

    /** What makes the call once its turn on the connection has come. It may have been interrupted by then. */
    Function<Backend, CompletableFuture<ChangePage>> prepare(ReadChanges call, Duration wait) {
        long before = interruptions;
        return backend -> {
            Poll poll = new Poll(backend, call, readingFor(backend, call, wait), new CompletableFuture<>());
            if (interruptions == before) {
                waiting.add(poll);
                poll.answer.whenComplete((_, _) -> waiting.remove(poll));
            }
            poll.reading.page.whenComplete(Futures.into(poll.answer));
            if (interruptions != before) {
                answerEarly(poll);
            }
            return poll.answer;
        };
    }

    /** Says that another command has come. */
    void interrupt() {
        interruptions++;
        while (!waiting.isEmpty()) {
            answerEarly(waiting.removeFirst());
        }
    }

    long heldBytes() {
        return kept.isEmpty()
                ? 0
                : kept.values().stream().mapToLong(reading -> reading.bytes).sum();
    }

    /** For each of the connection's checks for stalls. */
    void dropUnclaimed() {
        kept.values().removeIf(reading -> ++reading.checks > KEPT_FOR_CHECKS);
    }

    private Reading readingFor(Backend backend, ReadChanges call, Duration wait) {
        Reading earlier = kept.remove(call.span());
        return earlier != null && earlier.cursor.equals(call.cursor()) && earlier.limit <= call.limit()
                ? earlier
                : new Reading(backend, call, wait);
    }

    private void answerEarly(Poll poll) {
        if (poll.answer.isDone()) {
            return;
        }
        poll.reading.abandoned.set(true);
        Futures.attempt(() -> poll.backend.startOfChanges(poll.call))
                .thenApply(start -> {
                    if (!poll.answer.isDone()) {
                        keep(poll.call.span(), poll.reading, start.cursor());
                    }
                    return start;
                })
                .whenComplete(Futures.into(poll.answer));
    }

    private void keep(Span span, Reading reading, String cursor) {
        if (reading.cursor.isEmpty()) {
            reading.page.thenAccept(page -> charge(span, reading, page));
        }
        reading.cursor = cursor;
        kept.put(span, reading);
        if (kept.size() > KEPT_MAX) {
            kept.pollFirstEntry();
        }
    }

    private void charge(Span span, Reading reading, ChangePage page) {
        reading.bytes =
                page.versions().stream().mapToLong(Version::logicalBytes).sum();
        if (reading.bytes > ConnectionMemory.TINY_BYTES && !memory.hasRoomForReply()) {
            kept.remove(span, reading);
        }
    }
}
