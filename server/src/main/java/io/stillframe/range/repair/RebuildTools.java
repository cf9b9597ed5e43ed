package io.stillframe.range.repair;

import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Page;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.range.DamageWatch;
import io.stillframe.range.apply.Flusher;
import io.stillframe.range.apply.StoreWriter;
import io.stillframe.range.apply.TailReplay;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.range.replica.Custody;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaTable;
import io.stillframe.range.reshape.Lifecycle;
import io.stillframe.range.reshape.Remnants;
import io.stillframe.range.state.RangeState;
import io.stillframe.range.state.RangeStore;
import io.stillframe.range.state.Tombstone;
import io.stillframe.range.state.Trust;
import io.stillframe.storage.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The parts of a node with which new ranges are built. Futures complete on the range loop. */
public record RebuildTools(
        LocalNode node,
        ReplicaTable replicas,
        Remnants remnants,
        Store store,
        StoreWriter writer,
        TailReplay tails,
        DamageWatch damage,
        Flusher flusher,
        Lifecycle lifecycle,
        ClusterClock clock) {

    private static final PageLimits READ_STEP = new PageLimits(1 << 20, 8 << 10);

    <T> CompletableFuture<T> onLoop(Supplier<CompletableFuture<T>> action) {
        return CompletableFuture.supplyAsync(action, node.loop()).thenCompose(Function.identity());
    }

    <T> CompletableFuture<T> read(Supplier<T> reading) {
        return tails.read(reading);
    }

    /** Reads the span's whole history in the store, and fails if any of it is damaged. */
    public CompletableFuture<Void> readThrough(Span span) {
        return walk(
                Cursor.at(span.start()),
                from -> read(() -> pageOf(span, from)).<@Nullable Cursor>thenApply(Page::resume));
    }

    private Page pageOf(Span span, Cursor from) {
        try (Store.Snapshot snapshot = store.snapshot()) {
            return snapshot.read(
                    from, span.end(), Selection.history(snapshot.gcThreshold(), Long.MAX_VALUE), READ_STEP);
        }
    }

    <T> CompletableFuture<T> askWriter(Function<RangeStore, T> question) {
        CompletableFuture<T> answer = new CompletableFuture<>();
        writer.call(question, answer::complete);
        return answer;
    }

    CompletableFuture<Void> write(Consumer<RangeStore> work) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        writer.run(work, () -> done.complete(null));
        return done;
    }

    /** Adds versions that come from no log to a held replica, which applies nothing more while it has them. */
    CompletableFuture<Void> overtake(Replica replica, List<Version> versions) {
        if (versions.isEmpty()) {
            return CompletableFuture.allOf();
        }
        RangeState state = replica.state();
        Trust trust = replica.trust();
        if (trust != Trust.OVERTAKEN) {
            replica.setTrust(Trust.OVERTAKEN);
            replica.stall();
        }
        return write(stored -> stored.overtake(state, trust, versions));
    }

    /** Takes steps until one gives no cursor. No step may complete at once. */
    CompletableFuture<Void> walk(Cursor first, Function<Cursor, CompletableFuture<@Nullable Cursor>> step) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        walk(first, step, done);
        return done;
    }

    private void walk(
            Cursor from, Function<Cursor, CompletableFuture<@Nullable Cursor>> step, CompletableFuture<Void> done) {
        step.apply(from).whenComplete((next, failure) -> {
            if (failure != null) {
                done.completeExceptionally(failure);
            } else if (next == null) {
                done.complete(null);
            } else {
                walk(next, step, done);
            }
        });
    }

    CompletableFuture<Optional<byte[]>> systemRow(Key key) {
        return read(() -> {
            List<byte[]> found = new ArrayList<>();
            try (Store.Snapshot snapshot = store.snapshot()) {
                snapshot.forEachSystem(new Span(key, key.next()), (_, row) -> found.add(row));
            }
            return found.stream().findFirst();
        });
    }

    void requireQuiet(Replica replica) {
        if (!replica.isQuiet() || replica.isApplying() || replica.raft.leadership() != null) {
            throw new StillframeException(
                    ErrorCode.UNAVAILABLE,
                    "the replica of range %d on node %d is busy".formatted(replica.id, node.id()));
        }
    }

    /**
     * Puts the heirs in the place of a held replica, in one batch.
     *
     * @param rows system rows to set or delete in that batch
     */
    CompletableFuture<Void> succeed(
            Custody former, List<RangeState> heirs, List<Version> versions, List<Version> rows) {
        return install(lifecycle.succeed(former, heirs, versions, rows), heirs);
    }

    /** The same for heirs that have hollow replicas of their own. */
    CompletableFuture<Void> complete(
            List<Custody> hollow, List<RangeState> heirs, List<Version> versions, List<Version> rows) {
        writer.run(stored -> stored.succeed(null, null, Tombstone.NONE, heirs, versions, rows), () -> {});
        return install(hollow, heirs);
    }

    private CompletableFuture<Void> install(List<Custody> hollow, List<RangeState> heirs) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        writer.run(
                _ -> {},
                () -> flusher.whenFlushed(() -> {
                    for (int i = 0; i < heirs.size(); i++) {
                        lifecycle.install(hollow.get(i), heirs.get(i));
                    }
                    done.complete(null);
                }));
        return done;
    }
}
