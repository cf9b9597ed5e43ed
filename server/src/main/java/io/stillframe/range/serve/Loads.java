package io.stillframe.range.serve;

import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.range.replica.Footprint;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaView;
import io.stillframe.range.state.FenceToken;
import io.stillframe.range.state.Fences;
import io.stillframe.range.state.LogCommand;
import io.stillframe.range.state.WriteOutcome;
import java.util.List;
import java.util.function.Consumer;

/**
 * Logs only those rows of a restore or an import that the range lacks, so that each gets one version however often it is sent.
 * The leader decides, because each replica's GC goes at its own pace. See {@code journal/bugs/import-loads-rows-twice.md}.
 *
 * <p>An answer for which it logs nothing is a read, and waits for its {@link Confirmations} like any other.
 */
final class Loads {
    private final WaitingRoom room;
    private final Reads stored;
    private final WritePath writes;
    private final Confirmations confirmations;

    Loads(WaitingRoom room, Reads stored, WritePath writes, Confirmations confirmations) {
        this.confirmations = confirmations;
        this.room = room;
        this.stored = stored;
        this.writes = writes;
    }

    /** Any thread. Of what undoing writes, readers get only each key's last version anyway. */
    void serve(Request.Load load, Consumer<Response> reply) {
        if (FenceToken.undoes(load.job())) {
            writes.restore(load, reply);
        } else {
            room.submit(new UncheckedLoad(load, reply));
        }
    }

    private final class UncheckedLoad extends Pending {
        private final Request.Load load;
        private final Consumer<Response> reply;
        private final long round = confirmations.round();

        UncheckedLoad(Request.Load load, Consumer<Response> reply) {
            super(room, load.routingKey(), 0);
            this.load = load;
            this.reply = reply;
        }

        @Override
        void send(Response response) {
            reply.accept(response);
        }

        @Override
        boolean tryAt(Replica replica) {
            ReplicaView view = replica.view();
            if (replica.proposer() == null || !view.serves(key)) {
                return false;
            }
            List<Version> rows = load.rows().stream()
                    .takeWhile(row -> view.served().endsAfter(row.key()))
                    .toList();
            Span span = new Span(key, rows.getLast().key().next());
            if (!rows.stream().allMatch(row -> view.shape().fences().admitLoad(load.job(), row.key()))) {
                onceConfirmed(view, new WriteOutcome.Answer(Fences.REFUSAL), new ToCaller(reply));
            } else if (replica.marks.tryBeginLoad(span)) {
                logMissing(replica, view, rows, outcome -> {
                    replica.marks.endLoad(span);
                    // The sender goes on from the end of the span, which a merge may have moved past the rows.
                    reply.accept(
                            outcome instanceof WriteOutcome.TookEffect(long timestamp, Span range)
                                    ? new Response.Done(timestamp, range.intersect(view.served()))
                                    : outcome.toResponse());
                });
            } else {
                abandon();
            }
            return true;
        }

        /** A later leader may have raised the fence, or loaded other values. */
        private void onceConfirmed(ReplicaView view, WriteOutcome outcome, Consumer<WriteOutcome> then) {
            confirmations.await(
                    view,
                    round,
                    () -> then.accept(
                            confirmations.uphold(view, round)
                                    ? outcome
                                    : new WriteOutcome.Answer(new Response.Redirect(room.route(key)))));
        }

        private void logMissing(Replica replica, ReplicaView view, List<Version> rows, Consumer<WriteOutcome> then) {
            long fencedAt = view.shape().fences().raisedAt(load.job(), view.served());
            stored.findMissing(replica, view, rows, fencedAt, found -> {
                if (!(found instanceof Response.Rows missing)) {
                    then.accept(new WriteOutcome.Answer(found));
                } else if (missing.versions().isEmpty()) {
                    onceConfirmed(
                            view, new WriteOutcome.TookEffect(replica.view().appliedAt(), view.served()), then);
                } else {
                    room.submit(new CheckedLoad(new LogCommand.Load(load.job(), missing.versions()), view, then));
                }
            });
        }
    }

    /** Another leader may have loaded the rows, so it is logged only under the lease that checked them. */
    private final class CheckedLoad extends WritePath.PendingWrite {
        private final ReplicaView checked;

        CheckedLoad(LogCommand.Load load, ReplicaView checked, Consumer<WriteOutcome> reply) {
            writes.super(new Proposal(load, 0), Footprint.ANY_KEY, reply);
            this.checked = checked;
        }

        @Override
        boolean tryLog(Replica replica) {
            if (replica.view().continues(checked)) {
                return super.tryLog(replica);
            }
            abandon();
            return true;
        }
    }
}
