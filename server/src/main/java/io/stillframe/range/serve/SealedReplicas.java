package io.stillframe.range.serve;

import io.stillframe.environment.Knob;
import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Page;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.range.DamageWatch;
import io.stillframe.range.SealedData;
import io.stillframe.range.peer.PeerMessage;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.Messenger;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaTable;
import io.stillframe.range.replica.ReplicaView;
import io.stillframe.range.replica.Waiter;
import io.stillframe.range.state.Fences;
import io.stillframe.range.state.RangeShape;
import io.stillframe.range.state.Trust;
import io.stillframe.range.state.Unloaded;
import io.stillframe.storage.Store;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * {@link SealedData} on this node's replicas. A reader uses only published views, so no range can wait for it.
 *
 * <p>Timestamps rise in log order, so a replica that has applied an entry stamped T or later holds all that it ever
 * will up to T. An export first waits for that, holding nothing. It then pins a snapshot, and only afterwards checks
 * that the replica still has the same shape. A split or a removal in between costs the reader a retry, and the range
 * nothing. See {@code journal/export-order.md}.
 */
public final class SealedReplicas implements SealedData {
    private static final Knob PATIENCE = Knob.time("wait for a seal", Duration.ofSeconds(3));
    private static final Knob ASK_EVERY = Knob.time("asking for a seal", Duration.ofMillis(100));

    private final LocalNode node;
    private final ReplicaTable replicas;
    private final Store store;
    private final Messenger messenger;
    private final DamageWatch damage;
    private final Consumer<Span> onRead;

    /** The listener hears the span of each replica that is about to be read. */
    public SealedReplicas(
            LocalNode node,
            ReplicaTable replicas,
            Store store,
            Messenger messenger,
            DamageWatch damage,
            Consumer<Span> onRead) {
        this.onRead = onRead;
        this.node = node;
        this.replicas = replicas;
        this.store = store;
        this.messenger = messenger;
        this.damage = damage;
    }

    @Override
    public CompletableFuture<Span> awaitSealed(Key key, Span wanted, long timestamp) {
        // Most were asked for ahead. An export of many small ranges would otherwise wait for the node's loop at each.
        Replica replica = replicas.floor(key);
        ReplicaView view = replica == null ? null : replica.view();
        if (view != null
                && view.appliedAt() > 0
                && view.shape().span().contains(key)
                && view.isSealed(wanted, timestamp)) {
            return CompletableFuture.completedFuture(view.shape().span());
        }
        Sealing sealing = new Sealing(key, wanted, timestamp);
        node.loop().execute(sealing::begin);
        return sealing.result;
    }

    @Override
    public Page read(Cursor cursor, Key end, Selection selection, PageLimits limits) {
        Replica replica = replicas.floor(cursor.key());
        if (replica == null) {
            throw notHere(cursor.key());
        }
        ReplicaView view = replica.view();
        Span wanted = new Span(cursor.key(), end);
        if (!view.isSealed(wanted, selection.to()) || !view.shape().span().contains(cursor.key())) {
            throw notHere(cursor.key());
        }
        Span part = wanted.intersect(view.shape().span());
        Unloaded unloaded = view.shape().fences().unloaded();
        // The birth is fixed before the gate is lifted, so a replica can be sealed beyond it and know of neither.
        if ((unloaded.overlaps(part) && selection.mayUse(unloaded.birth(), unloaded.birth()))
                || (selection.withBase() && view.shape().fences().isOnlyGated())) {
            throw new StillframeException(ErrorCode.UNAVAILABLE, Fences.NOT_LOADED.message());
        }
        try (Store.Snapshot snapshot = store.snapshot()) {
            // Only now, with the snapshot pinned, does ownership prove that the snapshot has the keys.
            if (replica.view().shape() != view.shape()) {
                throw notHere(cursor.key());
            }
            onRead.accept(view.shape().span());
            Page page = damage.read(() -> snapshot.read(cursor, part.end(), selection, limits));
            boolean stoppedAtBoundary = page.resume() == null && part.endsBefore(wanted);
            return stoppedAtBoundary ? new Page(page.packs(), Cursor.at(part.end()), page.scannedBytes()) : page;
        }
    }

    @Override
    public boolean mayBeDiscarded(Span span, long asOf) {
        Replica replica = replicas.floor(span.start());
        RangeShape shape = replica == null ? null : replica.view().shape();
        return shape == null || !shape.span().contains(span) || shape.fences().areUndone(span, asOf);
    }

    @Override
    public Closures closuresAt(Key key) {
        Replica replica = replicas.floor(key);
        ReplicaView view = replica == null ? null : replica.view();
        if (view == null || !view.shape().span().contains(key)) {
            throw notHere(key);
        }
        return new Closures(
                view.shape().span(), view.appliedAt(), view.shape().fences().periods());
    }

    @Override
    public @Nullable Key middleKey(Span span) {
        return damage.<@Nullable Key>read(() -> store.middleKey(span));
    }

    private static boolean mayExport(Replica replica) {
        return replica.hasData() && replica.trust() == Trust.TRUSTED;
    }

    private StillframeException notHere(Key key) {
        return new StillframeException(
                ErrorCode.NOT_HERE, "node %d has no sealed replica for %s".formatted(node.id(), key));
    }

    private final class Sealing implements Waiter {
        final CompletableFuture<Span> result = new CompletableFuture<>();

        private final Key key;
        private final Span wanted;
        private final long timestamp;
        private long askedNanos = node.loop().nanoTime() - node.valueOf(ASK_EVERY);

        Sealing(Key key, Span wanted, long timestamp) {
            this.wanted = wanted;
            this.key = key;
            this.timestamp = timestamp;
        }

        void begin() {
            Replica replica = replicas.floor(key);
            if (replica == null
                    || !mayExport(replica)
                    || !replica.shape().span().contains(key)) {
                result.completeExceptionally(notHere(key));
            } else {
                replica.await(this, node.durationOf(PATIENCE));
            }
        }

        @Override
        public boolean advance(Replica replica) {
            ReplicaView view = replica.view();
            if (!mayExport(replica) || !view.shape().span().contains(key)) {
                begin();
                return true;
            }
            if (view.isSealed(wanted, timestamp)) {
                result.complete(view.shape().span());
                return true;
            }
            replica.seal(timestamp);
            int leader = replica.raft.leader();
            long now = node.loop().nanoTime();
            if (leader != node.id()
                    && leader != RangeDescriptor.NO_NODE
                    && now - askedNanos >= node.valueOf(ASK_EVERY)) {
                askedNanos = now;
                messenger.send(leader, new PeerMessage.SealRequest(replica.id, timestamp));
            }
            return false;
        }

        @Override
        public void abandon() {
            result.completeExceptionally(new StillframeException(
                    ErrorCode.UNAVAILABLE, "the replica of %s on node %d is not up to date".formatted(key, node.id())));
        }
    }
}
