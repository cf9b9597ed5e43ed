package io.stillframe.range.serve;

import io.stillframe.environment.NodeMemory;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.range.apply.LogRoom;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.range.hold.Access;
import io.stillframe.range.hold.HeldKeys;
import io.stillframe.range.replica.Footprint;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.PerLoop;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaTable;
import io.stillframe.range.state.LogCommand;
import io.stillframe.range.state.WriteCost;
import io.stillframe.range.state.WriteOutcome;
import io.stillframe.trace.Stage;
import io.stillframe.trace.Trace;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes a write into its range's log, and its outcome back to its caller. A rule for when a write may be logged or answered belongs in {@link PendingWrite}. What it does is decided when its
 * entry is applied, in {@code range.state}.
 */
final class WritePath {
    /** Each look at a stored value copies it, so a write that waits looks at a larger one only once. */
    private static final int SMALL_VALUE_BYTES = 64 << 10;

    /** Longer than any round trip on which a lease can rest. */
    private static final long TIME_PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();

    private final LocalNode node;
    private final ClusterClock clock;
    private final ReplicaTable replicas;
    private final WaitingRoom room;
    private final EarlyReads earlyReads;
    private final LogRoom disk;
    private final MemoryBudget held;
    private final PerLoop<CommitWait> commitWaits;
    private final LostReplies lostReplies;
    private final PerLoop<Turns> turns;
    private final PerLoop<StampLines> stampLines;

    WritePath(
            LocalNode node,
            ClusterClock clock,
            ReplicaTable replicas,
            WaitingRoom room,
            EarlyReads earlyReads,
            LogRoom disk,
            PerLoop<CommitWait> commitWaits,
            LostReplies lostReplies,
            PerLoop<Turns> turns,
            PerLoop<StampLines> stampLines) {
        this.stampLines = stampLines;
        this.turns = turns;
        this.node = node;
        this.clock = clock;
        this.replicas = replicas;
        this.room = room;
        this.earlyReads = earlyReads;
        this.disk = disk;
        this.held = node.environment().memory().budget(NodeMemory.Share.TRANSACTIONS);
        this.commitWaits = commitWaits;
        this.lostReplies = lostReplies;
    }

    /** Any thread. Its conditions must be such as every replica can evaluate; see {@link Watches}. */
    void propose(Proposal proposal, Footprint footprint, Consumer<WriteOutcome> reply) {
        PendingWrite write = new PendingWrite(proposal, footprint, reply);
        if (proposal.hasTurn() && room.isOnLoopOf(write.key)) {
            room.place(write);
        } else {
            room.submit(write);
        }
    }

    /** Any thread. A client whose write has waited in vain is told only to try again. */
    void awaitTurn(Proposal proposal, Consumer<WriteOutcome> reply) {
        Replica replica = replicas.floor(proposal.command().routingKey());
        Turns ofItsLoop = replica == null ? turns.any() : turns.of(replica);
        ofItsLoop.await(
                proposal,
                outcome -> reply.accept(
                        proposal.command() instanceof LogCommand.Attempt attempt && outcome instanceof WriteOutcome.Held
                                ? redirect(attempt.routingKey())
                                : outcome));
    }

    private WriteOutcome redirect(Key key) {
        return new WriteOutcome.Answer(new Response.Redirect(room.route(key)));
    }

    /** Any thread. For a step of a restore. */
    void restore(Request step, Consumer<Response> reply) {
        propose(new Proposal(LogCommand.of(step), 0), Footprint.ANY_KEY, new ToCaller(reply));
    }

    /** Any thread. Lifting reveals the restore, so whatever its readers write next must be stamped above its visible time. */
    void unfence(Request.Unfence lift, Consumer<Response> reply) {
        Response refusal = room.refusalIfInFuture(lift.visibleAt());
        if (refusal != null) {
            reply.accept(refusal);
            return;
        }
        commitWaits
                .any()
                .onceRevealable(
                        lift.visibleAt(),
                        () -> propose(
                                new Proposal(LogCommand.of(lift), lift.visibleAt()),
                                Footprint.ANY_KEY,
                                new ToCaller(reply)),
                        reply);
    }

    /** A write that waits to be logged. It keeps only its command, which says it all in a fraction of the memory. */
    class PendingWrite extends Pending {
        final Footprint footprint;
        final Consumer<WriteOutcome> reply;
        private final byte[] command;
        private final boolean isAttempt;
        private final boolean isPrepare;
        private final @Nullable Span heldSpan;
        private final boolean hasTurn;
        private final Duration patience;
        private final Proposal.Stamper stamper;
        private final long round;
        private final Trace trace;
        private final long beganNanos = node.loop().nanoTime();
        private WriteCost cost;
        private boolean mayCostLess;
        private long stamp;

        PendingWrite(Proposal proposal, Footprint footprint, Consumer<WriteOutcome> reply) {
            super(room, proposal.command().routingKey(), proposal.notBefore());
            this.reply = reply;
            LogCommand.Routed routed = proposal.command();
            this.footprint = footprint;
            this.command = routed.encode();
            this.cost = WriteCost.atMost(routed);
            this.mayCostLess = cost.rewrittenBytes() > 0 && command.length <= SMALL_VALUE_BYTES && !disk.isAmple();
            this.isAttempt = routed instanceof LogCommand.Attempt;
            this.isPrepare = routed instanceof LogCommand.Prepare;
            this.heldSpan = routed instanceof LogCommand.HoldSpan hold ? hold.span() : null;
            this.hasTurn = proposal.hasTurn();
            this.patience = proposal.patience();
            this.stamper = proposal.stamper();
            this.round = proposal.round();
            this.trace = proposal.trace();
            if (routed instanceof LogCommand.OfWrite writing) {
                earlyReads.start(writing.write());
            }
        }

        @Override
        final boolean tryAt(Replica replica) {
            boolean leads = replica.proposer() != null && replica.view().serves(key) && clock.mayStampWrites();
            // This comes first, since the stamper goes by the clock too.
            if (leads && !stampLines.of(replica).allow(replica, round)) {
                awaitTime(replica);
                return true;
            }
            if (!stamper.accepts(replica)) {
                abandon();
                return true;
            }
            if (!leads || clock.stamp() < notBefore || !hasDiskRoom(replica)) {
                trace.begin(Stage.LEASE);
                return false;
            }
            if (lacksRoomToQueue(replica.heldKeys()) || !tryLog(replica)) {
                trace.begin(Stage.KEY);
                return false;
            }
            return true;
        }

        private void awaitTime(Replica replica) {
            if (node.loop().nanoTime() - beganNanos > TIME_PATIENCE_NANOS) {
                abandon();
            } else {
                trace.begin(Stage.CONFIRM);
                stampLines.of(replica).hold(replica, round, this);
            }
        }

        private boolean hasDiskRoom(Replica replica) {
            if (mayCostLess) {
                LogCommand decoded = LogCommand.decode(command);
                WriteCost now = WriteCost.of(decoded, rewritten -> storedBytesMax(rewritten, replica));
                cost = mayCostLess ? now : WriteCost.atMost(decoded);
            }
            return disk.admits(cost);
        }

        /** What the key can have grown to by this write's turn, if that is logged now. */
        private int storedBytesMax(Key rewritten, Replica replica) {
            int bytes = earlyReads.storedBytes(rewritten);
            mayCostLess &= bytes <= SMALL_VALUE_BYTES;
            return bytes < 0
                    ? WriteCost.STORED_BYTES_MAX
                    : (int) Math.min(WriteCost.STORED_BYTES_MAX, bytes + replica.unstoredBytes());
        }

        /** An increment of a key that adders hold becomes a hold itself. */
        private boolean lacksRoomToQueue(HeldKeys keys) {
            return isAttempt
                    && keys.mayWrite()
                    && held.isFull()
                    && !LogCommand.isLargeWrite(command)
                    && LogCommand.attemptIn(command).write().anyKey(key -> keys.accessTo(key) == Access.ADD);
        }

        /** The replica could stamp it now. Returns false if it must wait all the same. */
        boolean tryLog(Replica replica) {
            if (replica.marks.isReserved(footprint)) {
                return false;
            }
            Turns waiting = turns.of(replica);
            if (!hasTurn && (heldSpan == null ? waiting.haveLineFor(footprint) : waiting.haveLineIn(heldSpan))) {
                onHeld();
            } else {
                log(replica);
            }
            return true;
        }

        final void log(Replica replica) {
            replica.countRequest(key);
            disk.promise(cost);
            replica.propose(command, footprint, stamper, trace, outcome -> onOutcome(outcome, commitWaits.of(replica)));
            stamp = replica.log.lastTimestamp();
            if (isPrepare) {
                replica.marks.onPrepared();
            }
        }

        private void onHeld() {
            if (patience.isZero()) {
                reply.accept(new WriteOutcome.Held());
            } else {
                awaitTurn(
                        new Proposal(
                                (LogCommand.Routed) LogCommand.decode(command),
                                notBefore,
                                patience,
                                stamper,
                                round,
                                trace),
                        reply);
            }
        }

        /** Its entry has been applied or given up. The answer waits for cluster time to pass its stamp. */
        private void onOutcome(WriteOutcome outcome, CommitWait commitWait) {
            disk.release(cost);
            trace.begin(Stage.COMMIT_WAIT);
            switch (outcome) {
                case WriteOutcome.Held() -> onHeld();
                case WriteOutcome.NotServed() -> reply.accept(redirect(key));
                case WriteOutcome.Unsettled() -> reply.accept(outcome);
                case WriteOutcome.ResultsLost _
                when isAttempt -> commitWait.answerWrite(stamp, outcome, this::answerFromHistory);
                case WriteOutcome.ResultsLost _, WriteOutcome.TookEffect _, WriteOutcome.Answer _ ->
                    commitWait.answerWrite(stamp, outcome, reply);
            }
        }

        private void answerFromHistory(WriteOutcome due) {
            if (due instanceof WriteOutcome.ResultsLost(long appliedAt)) {
                lostReplies.rebuild(key, command, appliedAt, appliedAt < stamp, this::send);
            } else {
                reply.accept(due);
            }
        }

        @Override
        final void send(Response response) {
            reply.accept(new WriteOutcome.Answer(response));
        }
    }
}
