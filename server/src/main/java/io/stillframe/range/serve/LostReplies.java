package io.stillframe.range.serve;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Write;
import io.stillframe.range.copy.Mending;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaTable;
import io.stillframe.range.replica.ReplicaView;
import io.stillframe.range.replica.Waiter;
import io.stillframe.range.state.LogCommand;
import io.stillframe.range.state.WriteEvaluator;
import io.stillframe.storage.Store;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Answers the retry of a write whose reply was too large to keep. Its receipt has the write's timestamp, and the retry has
 * its steps, so the reply follows from the range's history. One thread does this, since a reply may take 16 MiB.
 * An increment that queued behind a transaction's gets its sum in the same way.
 */
final class LostReplies {
    private static final Response MOVED =
            new Response.Failure(ErrorCode.UNKNOWN, "the write was applied, but its range has changed since");
    private static final Response QUEUED = new Response.Failure(
            ErrorCode.UNKNOWN, "the write was applied, but its sum depends on a transaction that is undecided");
    private static final Response UNREADABLE = new Response.Failure(
            ErrorCode.UNKNOWN, "the write was applied, but the values that it found are damaged on this node");
    private static final Response COLLECTED = new Response.Failure(
            ErrorCode.ISSUED_TOO_LONG_AGO,
            "an earlier attempt was applied, but the values that it returned are no longer kept");

    private final ReplicaTable replicas;
    private final Store store;
    private final Mending mending;
    private final Executor worker;

    LostReplies(LocalNode node, ReplicaTable replicas, Store store, Mending mending) {
        this.mending = mending;
        this.replicas = replicas;
        this.store = store;
        this.worker = node.environment().newWorkers("lost-reply", 1);
    }

    /** Any thread, and replies on any. The timestamp is that of the attempt that was applied. */
    void rebuild(Key key, byte[] command, long timestamp, boolean isRetry, Consumer<Response> reply) {
        Runnable rebuild =
                () -> worker.execute(() -> reply.accept(replyTo(LogCommand.attemptIn(command), timestamp, isRetry)));
        Replica first = replicas.floor(key);
        if (first == null || first.view().sealedAt() >= timestamp || LogCommand.isLargeWrite(command)) {
            rebuild.run();
            return;
        }
        Write write = LogCommand.attemptIn(command).write();
        Waiter untilWritten = new Waiter() {
            @Override
            public boolean advance(Replica replica) {
                boolean due = isWritten(write, timestamp, replica.view());
                if (due) {
                    rebuild.run();
                }
                return due;
            }

            @Override
            public void abandon() {
                reply.accept(QUEUED);
            }

            @Override
            public boolean isConfined() {
                return true;
            }
        };
        first.loop.strand().dispatch(() -> first.await(untilWritten, Proposal.PATIENT));
    }

    private static boolean isWritten(Write write, long timestamp, ReplicaView view) {
        return !write.anyKey(key -> view.held().mayWrite(key, timestamp));
    }

    private Response replyTo(LogCommand.Attempt attempt, long timestamp, boolean isRetry) {
        Replica replica = replicas.floor(attempt.routingKey());
        if (replica == null) {
            return MOVED;
        }
        ReplicaView view = replica.view();
        if (!isWritten(attempt.write(), timestamp, view)) {
            return QUEUED;
        }
        try (Store.Snapshot history = store.snapshot()) {
            // Only now, with the snapshot pinned, does ownership prove that the snapshot has the keys.
            boolean owned = view.appliedAt() >= timestamp
                    && attempt.write().liesIn(view.shape().span())
                    && replica.view().shape() == view.shape();
            return owned
                    ? WriteEvaluator.replyOf(attempt.write(), timestamp, key -> history.get(key, timestamp - 1))
                    : MOVED;
        } catch (StillframeException refused) {
            return isRetry && refused.code() == ErrorCode.TOOOLD ? COLLECTED : MOVED;
        } catch (DamagedStoreException damage) {
            mending.refuse(replica, damage);
            return UNREADABLE;
        }
    }
}
