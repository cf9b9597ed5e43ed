package io.stillframe.range.txn;

import static java.util.Objects.requireNonNull;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FailureKind;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StepResult;
import io.stillframe.protocol.TryId;
import io.stillframe.protocol.Write;
import io.stillframe.range.hold.CommitStamps;
import io.stillframe.range.hold.Decision;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaView;
import io.stillframe.range.serve.Proposal;
import io.stillframe.range.state.LogCommand;
import io.stillframe.range.state.WriteCost;
import io.stillframe.range.state.WriteEvaluator;
import io.stillframe.range.state.WriteOutcome;
import io.stillframe.trace.Stage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One round of prepares, and the decision that follows if they all succeed. */
final class PrepareRound implements Proposal.Stamper {
    /** A try that has come far in key order has much to lose, and often meets only holds whose outcomes are on their way. */
    private static final int SHORT_WAITS_MAX = 16;

    /** Beyond this the anchor's part votes too, so that the size of the whole reply is known before the decision. */
    private static final int UNCOUNTED_REPLY_BYTES_MAX = 64 << 10;

    /** A larger transaction would lose too many prepares with each try that does not go in key order. */
    private static final int TRANSFER_STEPS_MAX = 16;

    private enum Phase {
        PREPARING,
        DECIDING,
        DROPPED
    }

    private final Coordinator coordinator;
    private final Transaction transaction;
    private final TryId id;
    private final CommitStamps stamps;
    private final Replica decider;
    private final ReplicaView began;
    private final Stride stride;
    private final Deque<Part> unsent = new ArrayDeque<>(2);
    private final List<Part> awaited = new ArrayList<>(2);
    private final List<Part> prepared = new ArrayList<>(2);
    private final Results results;

    /** What the decision itself is to write. */
    private @Nullable Part own;

    private @Nullable SpanCheck spanCheck;
    private Phase phase = Phase.PREPARING;
    private long newestVote;

    /** From this timestamp on, a deadline would change some part's vote. */
    private long validBefore = Long.MAX_VALUE;

    private long returnedBytes;
    private boolean hasFailedStep;
    private Response.@Nullable Failure refusal;

    /** The range loop sets it, before the decision's outcome comes from there. */
    private long stamp;

    PrepareRound(Coordinator coordinator, Transaction transaction, Replica decider, ReplicaView began, Stride stride) {
        this.coordinator = coordinator;
        this.transaction = transaction;
        this.id = coordinator.beginTry();
        this.stamps = coordinator.stamps();
        this.decider = decider;
        this.began = began;
        this.stride = stride;
        this.results = new Results(coordinator, transaction);
        List<Part> parts = transaction.whole.cut(this::rangeOf);
        for (Part part : parts) {
            if (stride.first() != null && part.span().contains(stride.first())) {
                unsent.addFirst(part);
            } else if (began.served().contains(part.firstKey()) && (!stride.inKeyOrder() || part == parts.getLast())) {
                own = part;
            } else {
                unsent.add(part);
            }
        }
    }

    /** Only a guess, but for the anchor's range. Keys in a gap between this node's replicas count as one range. */
    private Object rangeOf(Key key) {
        if (began.served().contains(key)) {
            return this;
        }
        Replica replica = coordinator.replicas.floor(key);
        if (replica == null) {
            return Key.EMPTY;
        }
        return replica.view().shape().span().contains(key) ? replica : replica.start;
    }

    void begin() {
        coordinator.requests.confirmations.await(began, transaction.round, () -> {});
        if (transaction.hasScans()) {
            spanCheck = new SpanCheck(coordinator, id, transaction, this::onSpansChecked);
            spanCheck.holdNext();
        } else {
            prepare();
        }
    }

    private void onSpansChecked(Response vote) {
        if (phase == Phase.DROPPED) {
            drop();
            return;
        }
        switch (vote) {
            case Response.Written written
            when written.applied() -> {
                newestVote = written.timestamp();
                prepare();
            }
            default -> onRefused(requireNonNull(spanCheck).position(), null, vote);
        }
    }

    private void prepare() {
        int inFlightMax = stride.inFlightMax(prepared.size());
        while (!unsent.isEmpty() && awaited.size() < inFlightMax) {
            Part part = unsent.remove();
            boolean patient = spanCheck == null
                    && (inFlightMax == 1 || (unsent.isEmpty() && awaited.isEmpty() && prepared.isEmpty()));
            awaited.add(part);
            send(part, patient, stride.inKeyOrder() && inFlightMax > 1 ? SHORT_WAITS_MAX : 1);
        }
        if (awaited.isEmpty()) {
            transaction.onPrepared();
        }
    }

    private void send(Part part, boolean patient, int waitsLeft) {
        coordinator.send(
                new Request.Prepare(id, transaction.anchor, part.write(), patient, transaction.after()), vote -> {
                    if (waitsLeft > 1 && phase == Phase.PREPARING && FailureKind.KEYS_HELD.matches(vote)) {
                        send(part, patient, waitsLeft - 1);
                    } else {
                        onVote(part, vote);
                    }
                });
    }

    private void onVote(Part part, Response vote) {
        if (vote instanceof Response.LimitedVote limited) {
            validBefore = Math.min(validBefore, limited.validBefore());
            onVote(part, limited.vote());
            return;
        }
        awaited.remove(part);
        boolean mayHold = !FailureKind.KEYS_HELD.matches(vote)
                && !(vote instanceof Response.Written written && !written.applied());
        if (phase == Phase.DROPPED) {
            if (mayHold) {
                abort(part.span());
            }
            return;
        }
        if (vote instanceof Response.Redirect(Route route)
                && route != null
                && divide(part, route.range().span())) {
            prepare();
            return;
        }
        if (mayHold) {
            prepared.add(part);
        }
        switch (vote) {
            case Response.Written written when written.applied() -> onYes(part, written);
            case Response.Failure failure
            when failure.code() == ErrorCode.ERR || FailureKind.REPLY_TOO_LARGE.matches(failure) -> {
                refusal = failure;
                prepare();
            }
            default -> onRefused(part.firstKey(), part, vote);
        }
    }

    private boolean divide(Part part, Span range) {
        List<Part> pieces = part.cut(range::contains);
        if (pieces.size() > 1) {
            pieces.reversed().forEach(unsent::addFirst);
        }
        return pieces.size() > 1;
    }

    private void onYes(Part part, Response.Written vote) {
        newestVote = Math.max(newestVote, vote.timestamp());
        for (StepResult result : vote.results()) {
            byte[] value = result.value();
            returnedBytes += value == null ? 0 : value.length;
            hasFailedStep |= WriteEvaluator.errorOf(result) != null
                    && !transaction.attempt.write().continueOnError();
        }
        if (returnedBytes > Limits.REQUEST_BYTES_MAX) {
            refusal = Response.Failure.WRITE_RETURNS_TOO_MUCH;
        } else {
            results.take(part, vote.results());
        }
        if ((hasFailedStep || returnedBytes > UNCOUNTED_REPLY_BYTES_MAX) && own != null) {
            unsent.add(own);
            own = null;
        }
        prepare();
    }

    private void onRefused(Key key, @Nullable Part part, Response vote) {
        int partsHeld = prepared.size();
        drop();
        if (vote instanceof Response.Written unmet) {
            onUnmet(unmet.timestamp());
            return;
        }
        if (FailureKind.CLUSTER_CLOSED.matches(vote)) {
            // Only the anchor's log can tell that no earlier attempt was applied, and see to it that no later one is.
            own = null;
            refusal = FailureKind.CLUSTER_CLOSED.failure();
            logDecision(0, List.of());
            return;
        }
        if (FailureKind.NOT_LOADED.matches(vote)
                || FailureKind.OUTAGE_IN_DOUBT.matches(vote)
                || FailureKind.CLUSTER_PAUSED.matches(vote)) {
            transaction.answer(vote);
            return;
        }
        switch (vote instanceof Response.Failure failure ? failure.code() : ErrorCode.UNAVAILABLE) {
            case KEYS_HELD -> onConflict(partsHeld, part);
            case RESTORING, DISK_FULL, OVERLOADED, TOOLARGE, FUTURE -> transaction.answer(vote);
            default -> transaction.onUnreachable(key);
        }
    }

    private void onConflict(int partsHeld, @Nullable Part lost) {
        boolean isSmall =
                spanCheck == null && transaction.attempt.write().steps().size() <= TRANSFER_STEPS_MAX;
        List<Key> accounts = lost != null && isSmall ? lost.sharedKeys() : List.of();
        transaction.onConflict(stride.afterConflict(partsHeld, accounts.isEmpty() ? null : accounts.getFirst()));
    }

    private void onUnmet(long falseAt) {
        if (transaction.mayBeTooSoon()) {
            transaction.onUnmetTooSoon();
        } else {
            own = null;
            logDecision(falseAt, List.of());
        }
    }

    /**
     * In place of {@link #begin}. Logs a decision that is outdated from the start, and so does nothing. The log first screens
     * it as any other, so its answer tells whether the writes that it follows have been applied.
     */
    void probe() {
        drop();
        own = null;
        validBefore = 1;
        propose(decisionOf(0, List.of()), transaction.after(), true, outcome -> {
            if (outcome instanceof WriteOutcome.Answer(Response.Failure failure)
                    && failure.code() == ErrorCode.KEYS_HELD) {
                transaction.onFollowed(stamp);
            } else {
                onNotCommitted(outcome);
            }
        });
    }

    /** It must have every vote. */
    void decide() {
        phase = Phase.DECIDING;
        refusal = hasFailedStep && refusal == null ? results.firstFailure() : refusal;
        List<Span> spans = new ArrayList<>(prepared.size());
        prepared.forEach(part -> spans.add(part.span()));
        if (spanCheck != null) {
            spans.addAll(spanCheck.held);
        }
        logDecision(0, spans);
    }

    /** A false condition is logged too: an earlier attempt may have been applied, and a later one must not be. */
    private void logDecision(long falseAt, List<Span> spans) {
        long above =
                Math.max(transaction.after(), Math.max(newestVote, falseAt == SpanCheck.FROM_NOW_ON ? 0 : falseAt));
        boolean patient = spanCheck == null;
        for (Span span : spans) {
            patient &= span.start().isBefore(transaction.anchor);
        }
        propose(decisionOf(falseAt, spans), above, patient, outcome -> onDecided(outcome, spans));
        transaction.inOrder.leave();
    }

    private LogCommand.Decide decisionOf(long falseAt, List<Span> spans) {
        Write whole = transaction.attempt.write();
        Write rest = new Write(
                own == null ? List.of() : own.write().conditions(),
                own == null ? List.of() : own.write().steps(),
                whole.continueOnError(),
                whole.deadline(),
                transaction.anchor,
                List.of());
        return new LogCommand.Decide(
                id,
                LogCommand.Attempt.of(transaction.attempt).with(rest),
                recorded(spans),
                falseAt,
                refusal,
                falseAt == 0 ? validBefore : Long.MAX_VALUE);
    }

    private void propose(LogCommand.Decide decision, long above, boolean patient, Consumer<WriteOutcome> then) {
        transaction.trace.begin(Stage.QUEUE);
        coordinator.requests.propose(
                new Proposal(
                        decision, above + 1, Participant.patience(patient), this, transaction.round, transaction.trace),
                coordinator.room.takeRegardless(
                        id,
                        WriteCost.atMost(decision).heapBytes(),
                        outcome -> coordinator.loop.execute(() -> then.accept(outcome))));
    }

    /** A scan is recorded whole. Its pieces have the bounds of every range that it crosses, so the request does not limit them. */
    private List<Span> recorded(List<Span> spans) {
        if (spanCheck == null || spans.isEmpty()) {
            return spans;
        }
        List<Span> recorded = new ArrayList<>(spans.subList(0, prepared.size()));
        transaction.attempt.write().scans().forEach(scan -> recorded.add(scan.span()));
        return recorded;
    }

    @Override
    public boolean accepts(Replica proposer) {
        return proposer == decider
                && coordinator.clock.stamp() <= transaction.attempt.permittedUntil()
                && proposer.raft.term() == began.term()
                && proposer.shape().generation() == began.shape().generation();
    }

    @Override
    public long applyAsLong(long least) {
        stamp = stamps.next(id, least, coordinator.clock.tags());
        return stamp;
    }

    private void onDecided(WriteOutcome outcome, List<Span> spans) {
        switch (outcome) {
            case WriteOutcome.Answer(Response.Written written)
            when written.applied() && written.timestamp() == stamp -> {
                if (own != null) {
                    results.take(own, written.results());
                }
                onCommitted(spans);
            }
            case WriteOutcome.ResultsLost(long appliedAt)
            when appliedAt == stamp -> {
                if (own != null) {
                    results.rebuild(own, stamp);
                }
                onCommitted(spans);
            }
            case WriteOutcome.Unsettled() -> onUnknown(outcome);
            case WriteOutcome.Answer(Response.Failure failure)
            when failure.code() == ErrorCode.UNKNOWN -> onUnknown(outcome);
            default -> {
                drop();
                onNotCommitted(outcome);
            }
        }
    }

    /** It may have committed. Its parts will ask whoever has the lease. */
    private void onUnknown(WriteOutcome outcome) {
        coordinator.endTry(id);
        transaction.answer(outcome.toResponse());
    }

    private void onNotCommitted(WriteOutcome outcome) {
        switch (outcome) {
            case WriteOutcome.ResultsLost(long earlier) -> {
                results.rebuild(transaction.whole, earlier);
                results.answerOnceKnown(earlier);
            }
            case WriteOutcome.Held() -> onConflict(0, own);
            case WriteOutcome.Answer(Response.Failure failure)
            when failure.code() == ErrorCode.KEYS_HELD -> onConflict(0, own);
            default -> transaction.answer(outcome.toResponse());
        }
    }

    private void onCommitted(List<Span> spans) {
        transaction.trace.begin(Stage.PREPARE);
        Resolution resolution = Resolution.begin(coordinator, new Decision(id, transaction.anchor, stamp, spans));
        for (int i = 0; i < prepared.size(); i++) {
            Part part = prepared.get(i);
            List<Key> shared = part.sharedKeys();
            resolution.tell(spans.get(i), shared, shared.isEmpty() ? _ -> {} : results.expectSums(part, stamp));
        }
        spans.subList(prepared.size(), spans.size()).forEach(resolution::tell);
        results.answerOnceKnown(stamp);
    }

    /** Returns a key whose vote it was waiting for, or null if it has gone too far to be dropped. */
    @Nullable
    Key dropIfPreparing() {
        if (phase != Phase.PREPARING) {
            return null;
        }
        drop();
        return awaited.isEmpty()
                ? requireNonNull(spanCheck).position()
                : awaited.getFirst().firstKey();
    }

    void drop() {
        phase = Phase.DROPPED;
        coordinator.endTry(id);
        prepared.forEach(part -> abort(part.span()));
        prepared.clear();
        if (spanCheck != null) {
            spanCheck.held.forEach(this::abort);
            spanCheck.held.clear();
        }
    }

    /** A part that misses this asks in the end. */
    private void abort(Span part) {
        coordinator.send(new Request.Resolve(id, Request.Resolve.ABORTED, part, List.of()), _ -> {});
    }
}
