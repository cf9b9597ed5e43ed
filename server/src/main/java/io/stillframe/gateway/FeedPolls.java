package io.stillframe.gateway;

import io.stillframe.protocol.ChangePage;
import io.stillframe.protocol.ReadChanges;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/**
 * One connection's calls for pages of feeds. A page waits for an export's turn, and replies leave in order, so any command
 * behind it would wait for the export throttle too. Such a command therefore <i>interrupts</i> the call, which answers with an
 * empty page. Its reading goes on, and is kept for the next call from that position, or a feed on a busy connection would
 * never get a version. See journal/bugs/feed-holds-up-its-connection.md.
 */
final class FeedPolls {
    private static final int KEPT_MAX = 16;
    private static final int KEPT_FOR_CHECKS = 8;

    private final ConnectionMemory memory;
    private final List<Poll> waiting = new ArrayList<>(0);
    private final SequencedSet<Reading> kept = new LinkedHashSet<>(0);
    private long interruptions;

    private static final class Reading {
        final AtomicBoolean abandoned = new AtomicBoolean();
        final CompletableFuture<ChangePage> page;
        final ReadChanges call;
        String cursor = "";
        long bytes;
        int checks;

        Reading(Backend backend, ReadChanges call, Duration wait) {
            page = backend.aside(other -> other.changes(call, wait, abandoned::get));
            this.call = call;
        }

        boolean answers(ReadChanges next) {
            boolean startsAlike = next.cursor() == null
                    ? call.cursor() == null && call.from() == next.from()
                    : cursor.equals(next.cursor());
            return startsAlike && call.span().equals(next.span()) && call.limit() <= next.limit();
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
            pageFor(poll).whenComplete(Futures.into(poll.answer));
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
                : kept.stream().mapToLong(reading -> reading.bytes).sum();
    }

    /** For each of the connection's checks for stalls. */
    void dropUnclaimed() {
        kept.removeIf(reading -> ++reading.checks > KEPT_FOR_CHECKS);
    }

    /** A kept page was read under the rights of its time, so the call must be allowed anew. */
    private static CompletableFuture<ChangePage> pageFor(Poll poll) {
        return poll.reading.cursor.isEmpty()
                ? poll.reading.page
                : poll.reading.page.thenCompose(
                        page -> poll.backend.startOfChanges(poll.call).thenApply(_ -> page));
    }

    private Reading readingFor(Backend backend, ReadChanges call, Duration wait) {
        Reading reading = kept.stream()
                .filter(earlier -> earlier.answers(call))
                .findFirst()
                .orElseGet(() -> new Reading(backend, call, wait));
        kept.remove(reading);
        return reading;
    }

    private void answerEarly(Poll poll) {
        if (poll.answer.isDone()) {
            return;
        }
        poll.reading.abandoned.set(true);
        Futures.attempt(() -> poll.backend.startOfChanges(poll.call))
                .thenApply(start -> {
                    if (!poll.answer.isDone()) {
                        keep(poll.reading, start.cursor());
                    }
                    return start;
                })
                .whenComplete(Futures.into(poll.answer));
    }

    private void keep(Reading reading, String cursor) {
        if (reading.cursor.isEmpty()) {
            reading.page.thenAccept(page -> charge(reading, page));
        }
        reading.cursor = cursor;
        kept.add(reading);
        if (kept.size() > KEPT_MAX) {
            kept.removeFirst();
        }
    }

    private void charge(Reading reading, ChangePage page) {
        reading.bytes =
                page.versions().stream().mapToLong(Version::logicalBytes).sum();
        if (reading.bytes > ConnectionMemory.TINY_BYTES && !memory.hasRoomForReply()) {
            kept.remove(reading);
        }
    }
}
