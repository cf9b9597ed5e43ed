package io.stillframe.range.serve;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.range.WriteTrace;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.range.replica.Footprint;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.state.LogCommand;
import java.util.function.Consumer;

/**
 * Takes a write into its range's log, and its outcome back to its caller. A rule for when a write may be logged belongs
 * in {@link PendingWrite}, and one for when it may be answered in {@link LoggedWrite}. What it does is decided when its
 * entry is applied, in {@code range.state}.
 */
final class WritePath {
    private final LocalNode node;
    private final ClusterClock clock;
    private final WaitingRoom room;
    private final EarlyReads earlyReads;
    private final CommitWait commitWait;
    private final LostReplies lostReplies;

    WritePath(
            LocalNode node,
            ClusterClock clock,
            WaitingRoom room,
            EarlyReads earlyReads,
            CommitWait commitWait,
            LostReplies lostReplies) {
        this.node = node;
        this.clock = clock;
        this.room = room;
        this.earlyReads = earlyReads;
        this.commitWait = commitWait;
        this.lostReplies = lostReplies;
    }

    /** Any thread. The attempt's conditions must be such as every replica can evaluate; see {@link Watches}. */
    void attempt(Request.Attempt attempt, Footprint footprint, Consumer<Response> reply) {
        room.submit(new PendingWrite(attempt, footprint, reply));
    }

    /** Any thread. For a step of a restore. */
    void restore(Request step, Consumer<Response> reply) {
        room.submit(new PendingWrite(step, Footprint.ANY_KEY, 0, reply));
    }

    /** Any thread. Lifting reveals the restore, so whatever its readers write next must be stamped above its visible time. */
    void unfence(Request.Unfence lift, Consumer<Response> reply) {
        Response refusal = room.refusalIfInFuture(lift.visibleAt());
        if (refusal != null) {
            reply.accept(refusal);
            return;
        }
        commitWait.onceRevealable(
                lift.visibleAt(),
                () -> room.submit(new PendingWrite(lift, Footprint.ANY_KEY, lift.visibleAt(), reply)),
                reply);
    }

    /** A write that waits to be logged. It keeps only its command, which says it all in a fraction of the memory. */
    class PendingWrite extends Pending {
        final Footprint footprint;
        private final byte[] command;
        private final boolean isAttempt;

        PendingWrite(Request.Attempt attempt, Footprint footprint, Consumer<Response> reply) {
            this(attempt, footprint, attempt.after() + 1, reply);
            earlyReads.start(attempt.write());
        }

        private PendingWrite(Request request, Footprint footprint, long notBefore, Consumer<Response> reply) {
            super(room, request.routingKey(), notBefore, reply);
            this.footprint = footprint;
            this.command = LogCommand.of(request).encode(node.logForm());
            this.isAttempt = request instanceof Request.Attempt;
        }

        @Override
        final boolean tryAt(Replica replica) {
            return replica.proposer() != null
                    && replica.view().serves(key)
                    && clock.mayStampWrites()
                    && clock.stamp() >= notBefore
                    && tryLog(replica);
        }

        /** The replica could stamp it now. Returns false if it must wait all the same. */
        boolean tryLog(Replica replica) {
            if (replica.marks.isReserved(footprint)) {
                return false;
            }
            log(replica);
            return true;
        }

        final void log(Replica replica) {
            LoggedWrite logged = new LoggedWrite(key, command, isAttempt, reply);
            replica.countRequest(key);
            replica.propose(command, footprint, logged);
            logged.stamp = replica.log.lastTimestamp();
            if (reply instanceof WriteTrace trace) {
                replica.trace(trace);
            }
        }
    }

    /** A write that waits for the outcome of its entry, and then for cluster time to pass its stamp. */
    private final class LoggedWrite implements Consumer<Response> {
        private final Key key;
        private final byte[] command;
        private final boolean isAttempt;
        private final Consumer<Response> reply;
        private long stamp;

        LoggedWrite(Key key, byte[] command, boolean isAttempt, Consumer<Response> reply) {
            this.key = key;
            this.command = command;
            this.isAttempt = isAttempt;
            this.reply = reply;
        }

        @Override
        public void accept(Response outcome) {
            if (reply instanceof WriteTrace trace) {
                trace.end(WriteTrace.Stage.APPLY);
            }
            boolean revealsNothing = outcome instanceof Response.Redirect || outcome.equals(Replica.UNSETTLED);
            if (revealsNothing) {
                reply.accept(room.routed(key, outcome));
            } else if (isAttempt && outcome instanceof Response.Done) {
                commitWait.answerWrite(stamp, outcome, this::answerFromHistory);
            } else {
                commitWait.answerWrite(stamp, outcome, reply);
            }
        }

        /** The receipt of an earlier attempt has only its timestamp. */
        private void answerFromHistory(Response due) {
            if (due instanceof Response.Done applied) {
                lostReplies.rebuild(command, applied.timestamp(), reply);
            } else {
                reply.accept(due);
            }
        }
    }
}
