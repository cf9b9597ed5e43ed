package io.stillframe.range.serve;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.raft.Leadership;
import io.stillframe.range.MetaLease;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaView;
import io.stillframe.range.replica.Waiter;
import io.stillframe.range.state.LogCommand;
import io.stillframe.range.state.MetaRows;
import io.stillframe.range.state.WriteOutcome;
import io.stillframe.storage.Store;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The {@link MetaLease} of one term. It waits on its replica for the whole term, to feed it commits in order. */
public final class MetaTerm implements MetaLease, Waiter {
    private static final Duration WHOLE_TERM = Duration.ofDays(36_500);

    private record Commit(byte[] command, CompletableFuture<Void> done) {}

    private final LocalNode node;
    private final Store store;
    private final Executor background;
    private final Confirmations confirmations;
    private final Replica replica;
    private final Leadership leadership;
    private final SortedMap<String, byte[]> initialRows;
    private final CompletableFuture<Void> ended = new CompletableFuture<>();
    private final Deque<Commit> unproposed = new ArrayDeque<>();

    private MetaTerm(
            LocalNode node,
            Store store,
            Executor background,
            Confirmations confirmations,
            Replica replica,
            Leadership leadership,
            SortedMap<String, byte[]> initialRows) {
        this.node = node;
        this.store = store;
        this.background = background;
        this.confirmations = confirmations;
        this.replica = replica;
        this.leadership = leadership;
        this.initialRows = initialRows;
    }

    /** Reads the rows, which nobody else can change while this node leads, and then announces the term. */
    public static void begin(
            LocalNode node,
            Store store,
            Executor background,
            Confirmations confirmations,
            Replica replica,
            Leadership leadership) {
        node.offLoop(background, () -> readRows(store), rows -> {
            if (!replica.isGone() && replica.raft.leadership() == leadership) {
                MetaTerm term = new MetaTerm(node, store, background, confirmations, replica, leadership, rows);
                replica.await(term, WHOLE_TERM);
                node.listener().onMetaLease(term);
            }
        });
    }

    private static SortedMap<String, byte[]> readRows(Store store) {
        try (Store.Snapshot snapshot = store.snapshot()) {
            return MetaRows.readAllBut(DIRECTORY, snapshot);
        }
    }

    @Override
    public long term() {
        return leadership.term();
    }

    @Override
    public SortedMap<String, byte[]> initialRows() {
        return initialRows;
    }

    @Override
    public CompletableFuture<List<byte[]>> read(String from, String to) {
        CompletableFuture<List<byte[]>> values = new CompletableFuture<>();
        node.offLoop(
                background,
                () -> {
                    try (Store.Snapshot snapshot = store.snapshot()) {
                        return MetaRows.readValues(from, to, snapshot);
                    }
                },
                values::complete);
        return values;
    }

    @Override
    public CompletableFuture<Void> commit(Map<String, byte @Nullable []> rows) {
        Commit commit =
                new Commit(new LogCommand.SetRows(MetaRows.toVersions(rows)).encode(), new CompletableFuture<>());
        node.loop().execute(() -> {
            unproposed.add(commit);
            advance(replica);
        });
        return commit.done();
    }

    @Override
    public boolean isHeld() {
        ReplicaView view = replica.view();
        return view.term() == term() && view.holdsLease();
    }

    @Override
    public CompletableFuture<Boolean> confirm() {
        long round = confirmations.round();
        ReplicaView view = replica.view();
        CompletableFuture<Boolean> upheld = new CompletableFuture<>();
        confirmations.await(
                view, round, () -> upheld.complete(view.term() == term() && confirmations.uphold(view, round)));
        return upheld;
    }

    @Override
    public CompletableFuture<Void> ended() {
        return ended;
    }

    @Override
    public boolean advance(Replica unused) {
        if (replica.isGone() || replica.raft.leadership() != leadership) {
            abandon();
            return true;
        }
        while (!unproposed.isEmpty() && replica.proposer() != null) {
            Commit commit = unproposed.remove();
            replica.propose(commit.command(), outcome -> {
                if (outcome instanceof WriteOutcome.TookEffect) {
                    commit.done().complete(null);
                } else {
                    fail(commit);
                }
            });
        }
        return false;
    }

    @Override
    public boolean isConfined() {
        return true;
    }

    @Override
    public void abandon() {
        ended.complete(null);
        while (!unproposed.isEmpty()) {
            fail(unproposed.remove());
        }
    }

    private static void fail(Commit commit) {
        commit.done().completeExceptionally(new StillframeException(ErrorCode.UNKNOWN, "the metadata leader changed"));
    }
}
