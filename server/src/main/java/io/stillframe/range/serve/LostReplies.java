package io.stillframe.range.serve;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.StillframeException;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaTable;
import io.stillframe.range.replica.ReplicaView;
import io.stillframe.range.state.LogCommand;
import io.stillframe.range.state.WriteEvaluator;
import io.stillframe.storage.Store;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Answers the retry of a write whose reply was too large to keep. Its receipt has the write's timestamp, and the retry has
 * its steps, so the reply follows from the range's history. One thread does this, since a reply may take 16 MiB.
 */
final class LostReplies {
    private static final Response MOVED =
            new Response.Failure(ErrorCode.UNKNOWN, "the write was applied, but its range has changed since");
    private static final Response COLLECTED = new Response.Failure(
            ErrorCode.ISSUED_TOO_LONG_AGO,
            "an earlier attempt was applied, but the values that it returned are no longer kept");

    private final LocalNode node;
    private final ReplicaTable replicas;
    private final Store store;
    private final Executor worker;

    LostReplies(LocalNode node, ReplicaTable replicas, Store store) {
        this.node = node;
        this.replicas = replicas;
        this.store = store;
        this.worker = node.environment().newWorkers("lost-reply", 1);
    }

    /** Replies on the range loop. The command is the retry's, and the timestamp that of the attempt that was applied. */
    void rebuild(byte[] command, long timestamp, Consumer<Response> reply) {
        node.offLoop(worker, () -> replyTo(LogCommand.attemptIn(command), timestamp), reply);
    }

    private Response replyTo(LogCommand.Attempt attempt, long timestamp) {
        Replica replica = replicas.floor(attempt.routingKey());
        if (replica == null) {
            return MOVED;
        }
        ReplicaView view = replica.view();
        try (Store.Snapshot history = store.snapshot()) {
            // Only now, with the snapshot pinned, does ownership prove that the snapshot has the keys.
            boolean owned = view.sealedAt() >= timestamp
                    && view.shape().span().contains(attempt.routingKey())
                    && replica.view().shape() == view.shape();
            return owned ? WriteEvaluator.replyOf(attempt.write(), timestamp, history) : MOVED;
        } catch (StillframeException refused) {
            return refused.code() == ErrorCode.TOOOLD ? COLLECTED : MOVED;
        }
    }
}
