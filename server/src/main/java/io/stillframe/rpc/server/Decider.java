package io.stillframe.rpc.server;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.RunOnce;
import io.stillframe.protocol.RunOnce.Outcome;
import io.stillframe.protocol.TakePermit.Permit;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets each {@link io.stillframe.protocol.Directive} take effect at most once, and never late. It needs no cluster time.
 * See {@code journal/operators-calls.md}.
 *
 * <ul>
 *   <li>An attempt runs only with a permit that this decider issued a moment ago, and after that of every attempt on its
 *       subject that has come. So a late copy does nothing, whatever has been forgotten.
 *   <li>A receipt is saved before the work begins, and again with its reply. So a sender that lost an answer learns the
 *       outcome, and a refusal means that no attempt has done anything.
 *   <li>Interrupted work is taken up again only if nothing else has touched its subject since it began.
 * </ul>
 */
public final class Decider {
    static final Duration PERMIT_LIFE = Duration.ofSeconds(10);
    static final int RECEIPTS_MAX = 1000;

    /** The work behind a longer reply counts as interrupted. */
    private static final int REPLY_BYTES_MAX = 8 << 10;

    private static final Outcome LATE =
            Outcome.refused(ErrorCode.ISSUED_TOO_LONG_AGO, "this copy of the call came late, and did nothing");

    /**
     * Says that a directive has begun.
     *
     * @param overtaken whether another on its subject may have taken effect after it
     * @param outcome null unless it has succeeded
     */
    public record Receipt(
            long number,
            String subject,
            boolean overtaken,
            @Nullable Outcome outcome) {}

    /** Where receipts outlast a decider. Saves take effect in order. */
    public interface Book {
        /** Null deletes. Completes once it is durable. */
        CompletableFuture<Void> save(String id, @Nullable Receipt receipt);
    }

    /** Carries a directive out. If the future fails, the work counts as interrupted. */
    public interface Work {
        CompletableFuture<Outcome> run(boolean resumed);
    }

    private final long issuer;
    private final LongSupplier nanoTime;
    private final Book book;
    private final SequencedMap<String, Receipt> receipts = new LinkedHashMap<>();
    private final Map<String, CompletableFuture<Outcome>> running = new HashMap<>();
    private final Map<String, Permit> latestBySubject = new HashMap<>();
    private long lastNumber;
    private long lastIssuedNanos = Long.MIN_VALUE;

    /** {@code issuer} is random. {@code lastNumber} is the highest that a saved receipt has ever had. */
    public Decider(long issuer, LongSupplier nanoTime, Map<String, Receipt> saved, long lastNumber, Book book) {
        this.issuer = issuer;
        this.nanoTime = nanoTime;
        this.lastNumber = lastNumber;
        this.book = book;
        saved.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.comparingLong(Receipt::number)))
                .forEach(entry -> receipts.put(entry.getKey(), entry.getValue()));
    }

    public synchronized Permit issue() {
        lastIssuedNanos = Math.max(lastIssuedNanos + 1, nanoTime.getAsLong());
        return new Permit(issuer, lastIssuedNanos, lastNumber);
    }

    public synchronized CompletableFuture<Outcome> run(RunOnce attempt, Work work) {
        String id = Long.toHexString(attempt.first().issuer()) + "-"
                + Long.toHexString(attempt.first().issuedNanos());
        boolean fresh = isFresh(attempt);
        if (fresh) {
            latestBySubject.values().removeIf(this::hasExpired);
            latestBySubject.put(attempt.subject(), attempt.permit());
        }
        CompletableFuture<Outcome> underWay = running.get(id);
        if (underWay != null) {
            return underWay.copy();
        }
        Receipt earlier = receipts.get(id);
        if (earlier != null && earlier.outcome() != null) {
            return completedFuture(earlier.outcome());
        }
        if (!fresh) {
            return completedFuture(LATE);
        }
        if (earlier == null ? mayBeForgotten(attempt) : earlier.overtaken()) {
            return completedFuture(
                    Outcome.refused(ErrorCode.UNKNOWN, "it was interrupted, and other commands have run since"));
        }
        CompletableFuture<Outcome> result = new CompletableFuture<>();
        boolean resumed = earlier != null;
        CompletableFuture<Void> begun = resumed ? CompletableFuture.allOf() : begin(id, attempt);
        running.put(id, result);
        // Some effects, such as a split, are not in the book's log, so they wait for the receipt.
        // The sender may have left during that wait, or the one for its turn.
        begun.thenCompose(_ -> hasExpired(attempt.permit()) ? completedFuture(LATE) : work.run(resumed))
                .thenApply(outcome -> end(id, outcome, resumed))
                .whenComplete((_, _) -> stop(id))
                .whenComplete(Futures.into(result));
        return result.copy();
    }

    private boolean isFresh(RunOnce attempt) {
        Permit permit = attempt.permit();
        Permit latest = latestBySubject.get(attempt.subject());
        return permit.issuer() == issuer
                && !hasExpired(permit)
                && (latest == null || latest.issuedNanos() < permit.issuedNanos());
    }

    private boolean hasExpired(Permit permit) {
        return nanoTime.getAsLong() - permit.issuedNanos() > PERMIT_LIFE.toNanos();
    }

    private boolean mayBeForgotten(RunOnce attempt) {
        return !attempt.first().equals(attempt.permit()) && attempt.first().receipts() < lastNumber - RECEIPTS_MAX;
    }

    /** Completes when the work may start. */
    private CompletableFuture<Void> begin(String id, RunOnce attempt) {
        String subject = attempt.subject();
        List<CompletableFuture<Outcome>> rivals = new ArrayList<>();
        for (Map.Entry<String, Receipt> entry : List.copyOf(receipts.entrySet())) {
            Receipt other = entry.getValue();
            if (other.outcome() == null && other.subject().equals(subject)) {
                Optional.ofNullable(running.get(entry.getKey())).ifPresent(rivals::add);
                if (!other.overtaken()) {
                    save(entry.getKey(), new Receipt(other.number(), subject, true, null));
                }
            }
        }
        boolean races = !attempt.takesTurns() && !rivals.isEmpty();
        CompletableFuture<Void> saved = save(id, new Receipt(++lastNumber, subject, races, null));
        while (receipts.firstEntry().getValue().number() <= lastNumber - RECEIPTS_MAX) {
            forget(receipts.firstEntry().getKey());
        }
        return races ? saved : Futures.all(rivals).handle((_, _) -> saved).thenCompose(Function.identity());
    }

    private synchronized Outcome end(String id, Outcome outcome, boolean resumed) {
        Receipt receipt = receipts.get(id);
        if (outcome.refusal() == null) {
            if (receipt != null && Json.toBytes(outcome).length <= REPLY_BYTES_MAX) {
                save(id, new Receipt(receipt.number(), receipt.subject(), receipt.overtaken(), outcome));
            }
        } else if (resumed) {
            return new Outcome(outcome.reply(), ErrorCode.UNKNOWN);
        } else if (outcome.refusal() != ErrorCode.UNKNOWN) {
            forget(id);
        }
        return outcome;
    }

    private synchronized void stop(String id) {
        running.remove(id);
    }

    private CompletableFuture<Void> save(String id, Receipt receipt) {
        receipts.put(id, receipt);
        return book.save(id, receipt);
    }

    private void forget(String id) {
        receipts.remove(id);
        book.save(id, null);
    }
}
