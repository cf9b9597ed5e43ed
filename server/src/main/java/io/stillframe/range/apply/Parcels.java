package io.stillframe.range.apply;

import static java.util.Objects.requireNonNull;

import io.stillframe.environment.CargoBuffers;
import io.stillframe.environment.Knob;
import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Page;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.raft.Leadership;
import io.stillframe.raft.Promises;
import io.stillframe.range.ParcelPost;
import io.stillframe.range.peer.Liveness;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaTable;
import io.stillframe.range.replica.ReplicaView;
import io.stillframe.range.replica.Waiter;
import io.stillframe.range.state.FenceToken;
import io.stillframe.range.state.LogCommand;
import io.stillframe.range.state.RangeShape;
import io.stillframe.range.state.WriteOutcome;
import io.stillframe.runtime.Futures;
import io.stillframe.storage.Store;
import io.stillframe.storage.run.Parcel;
import io.stillframe.storage.run.ParcelFiles;
import io.stillframe.storage.run.ParcelWriter;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The parcels on this node that have not been ingested. A file stays, through restarts too, for as long as an entry
 * could ask for it: until the replica that has its key has durably seen its restore's fence end, or is gone. See
 * {@code journal/restore-speed.md}.
 *
 * <p>A replica that lacks a file stops there until it is copied again. So a majority must have every file. A parcel
 * leaves a voter out only if those that hold it, and have applied all earlier ones, are a majority, and only if the fence
 * covers the whole range, so that the voter has no client's write that they lack.
 */
public final class Parcels implements ParcelPost {
    public static final Duration TICK = Duration.ofSeconds(1);

    /** They mostly wait for the disk. */
    private static final int THREADS = 8;

    private static final Knob PATIENCE = Knob.time("wait to ingest", Duration.ofSeconds(2));

    /** The sender of an incomplete parcel has given up if it is silent for this long. */
    private static final Knob SILENCE = Knob.time("silence of a parcel", Duration.ofMinutes(1), Duration.ofSeconds(1));

    /** A voter is left out once it has been silent for this long. After a mere hiccup, a copy would cost more than the log. */
    private static final Knob ABSENCE = Knob.time("absence from parcels", Duration.ofSeconds(1));

    private static final PageLimits ANY_ROW = new PageLimits(1 << 20, 1);

    private enum Stage {
        /** Ready for its next part. */
        OPEN,
        WRITING,
        /** Complete, and not yet proposed by this node. */
        READY,
        /** Proposed, or found after a restart. This node will not propose it, but the log may ask for it. */
        KEPT,
        FAILED
    }

    private static final class Held {
        final long job;
        final Key key;
        Stage stage;
        long bytes;
        long writtenNanos;

        Held(long job, Key key, Stage stage, long bytes) {
            this.job = job;
            this.key = key;
            this.stage = stage;
            this.bytes = bytes;
        }

        boolean isOnline() {
            return job == FenceToken.UNLOADED;
        }
    }

    private final LocalNode node;
    private final ReplicaTable replicas;
    private final Liveness liveness;
    private final Flusher flusher;
    private final Store store;
    private final ParcelFiles files;
    private final Executor disk;
    private final Map<Long, Held> held = new TreeMap<>();
    private final Map<Integer, Long> silentSinceNanos = new TreeMap<>();
    private volatile List<Integer> away = List.of();

    public Parcels(LocalNode node, ReplicaTable replicas, Store store, Liveness liveness, Flusher flusher) {
        this.node = node;
        this.replicas = replicas;
        this.liveness = liveness;
        this.flusher = flusher;
        this.store = store;
        this.files = store.parcels();
        this.disk = node.environment().newWorkers("parcel", THREADS);
        for (ParcelFiles.Found file : files.takeFound()) {
            held.put(file.id(), new Held(file.label().readLong(), file.label().readKey(), Stage.KEPT, file.bytes()));
        }
    }

    @Override
    public ParcelWriter newWriter(Waybill waybill) {
        ByteWriter label = new ByteWriter(64).writeLong(waybill.job()).writeKey(waybill.key());
        return files.newWriter(waybill.parcelId(), label.toBytes());
    }

    @Override
    public CargoBuffers buffers() {
        return node.environment().memory().cargoBuffers();
    }

    @Override
    public @Nullable Delivery deliveryFor(long job, Key key) {
        Replica replica = replicas.floor(key);
        ReplicaView view = replica == null ? null : replica.view();
        if (view == null || !view.shape().span().contains(key)) {
            return null;
        }
        RangeDescriptor range = view.route().range();
        boolean mayLeaveOut = view.shape().isWhollyFencedBy(job);
        List<Integer> holders = range.voters().stream()
                .filter(voter -> isUp(voter) || !mayLeaveOut || !away.contains(voter))
                .toList();
        boolean fit = range.learners().isEmpty()
                && 2 * holders.size() > range.voters().size()
                && holders.stream().allMatch(this::isUp);
        return fit ? new Delivery(view.route(), holders) : null;
    }

    @Override
    public CompletableFuture<Void> receive(Waybill waybill, int offset, ByteBuffer part, boolean last) {
        return onLoop(() -> {
            Held parcel = offset == 0 ? open(waybill) : held.get(waybill.parcelId());
            if (parcel == null || parcel.stage != Stage.OPEN || parcel.bytes != offset) {
                throw refusal("does not expect this part of a parcel");
            }
            parcel.stage = Stage.WRITING;
            parcel.bytes += part.remaining();
            return CompletableFuture.runAsync(() -> files.write(waybill.parcelId(), offset, part, last), disk)
                    .handleAsync((_, failure) -> onWritten(parcel, last, failure), node.loop());
        });
    }

    @Override
    public CompletableFuture<Void> ingest(Waybill waybill, Parcel parcel, List<Integer> absent) {
        return onLoop(() -> {
            Proposal proposal =
                    new Proposal(new LogCommand.Ingest(waybill.job(), waybill.generation(), parcel), absent);
            Replica replica = replicaAt(waybill.key());
            if (replica == null) {
                throw refusal("has no replica for the parcel");
            }
            replica.await(proposal, node.durationOf(PATIENCE));
            return proposal.applied;
        });
    }

    /** Hands the parcel's file over to the store. False if it is not here whole. */
    boolean take(Parcel parcel) {
        Held file = held.get(parcel.id());
        return file != null && file.bytes == parcel.fileBytes() && held.remove(parcel.id(), file);
    }

    /** Deletes the files that no entry can ask for, once the reason for that would survive a crash. */
    public void tick() {
        noteAbsences();
        boolean awaitsRows = held.values().stream().anyMatch(Held::isOnline) && mayAwaitRows();
        List<Long> useless = held.keySet().stream()
                .filter(id -> isUseless(requireNonNull(held.get(id)), awaitsRows))
                .toList();
        if (!useless.isEmpty()) {
            useless.forEach(held::remove);
            flusher.whenFlushed(() -> disk.execute(() -> useless.forEach(files::delete)));
        }
    }

    private void noteAbsences() {
        long nowNanos = node.loop().nanoTime();
        List<Integer> silent = liveness.silentPeers();
        silentSinceNanos.keySet().retainAll(silent);
        away = silent.stream()
                .filter(peer ->
                        nowNanos - silentSinceNanos.computeIfAbsent(peer, _ -> nowNanos) >= node.valueOf(ABSENCE))
                .toList();
    }

    /** An online restore's parcel is of use while any of its keys is unloaded, and before a merge those may be another replica's. */
    private boolean mayAwaitRows() {
        return replicas.inKeyOrder().stream()
                .anyMatch(replica ->
                        !replica.hasData() || replica.shape().fences().mayAwaitRows());
    }

    private boolean isUseless(Held parcel, boolean awaitsRows) {
        Replica replica = replicaAt(parcel.key);
        boolean ended = replica == null
                || (parcel.isOnline() ? !awaitsRows : replica.shape().fences().haveEnded(parcel.job, parcel.key));
        return switch (parcel.stage) {
            case WRITING -> false;
            case OPEN -> ended || node.loop().nanoTime() - parcel.writtenNanos > node.valueOf(SILENCE);
            case READY, KEPT -> ended;
            case FAILED -> true;
        };
    }

    /** The replica may lag, and know of neither the fence nor the parcel's generation yet. */
    private Held open(Waybill waybill) {
        if (!Parcel.isId(waybill.parcelId())) {
            throw refusal("keeps that number for its own files");
        }
        Replica replica = replicaAt(waybill.key());
        if (replica == null
                || !replica.hasData()
                || replica.isStranded()
                || replica.shape().generation() > waybill.generation()
                || replica.shape().fences().haveEnded(waybill.job(), waybill.key())) {
            throw refusal("has no replica that could use the parcel");
        }
        return held.computeIfAbsent(waybill.parcelId(), _ -> new Held(waybill.job(), waybill.key(), Stage.OPEN, 0));
    }

    private @Nullable Void onWritten(Held parcel, boolean last, @Nullable Throwable failure) {
        if (failure != null) {
            parcel.stage = Stage.FAILED;
            throw refusal("cannot store a parcel: " + Futures.messageOf(failure));
        }
        parcel.stage = last ? Stage.READY : Stage.OPEN;
        parcel.writtenNanos = node.loop().nanoTime();
        return null;
    }

    private @Nullable Replica replicaAt(Key key) {
        Replica replica = replicas.floor(key);
        return replica != null && replica.shape().span().contains(key) ? replica : null;
    }

    /** Whether anything was written since the span was found empty. It may wait for the disk. */
    private boolean hasRows(Span span, long since) {
        try (Store.Snapshot snapshot = store.snapshot()) {
            Selection later = since < snapshot.gcThreshold()
                    ? Selection.history(snapshot.gcThreshold(), Long.MAX_VALUE)
                    : Selection.changes(since, Long.MAX_VALUE);
            for (Cursor cursor = Cursor.at(span.start()); cursor != null; ) {
                Page page = snapshot.read(cursor, span.end(), later, ANY_ROW);
                if (!page.versions().isEmpty()) {
                    return true;
                }
                cursor = page.resume();
            }
            return false;
        }
    }

    private boolean isUp(int member) {
        return member == node.id() || liveness.heldFrom(member) != Promises.NO_EPOCH;
    }

    private CompletableFuture<Void> onLoop(Supplier<CompletableFuture<Void>> action) {
        return CompletableFuture.supplyAsync(action, node.loop()).thenCompose(Function.identity());
    }

    private StillframeException refusal(String reason) {
        return new StillframeException(ErrorCode.UNAVAILABLE, "node " + node.id() + " " + reason);
    }

    /**
     * A leader proposes only once it has applied all earlier leaders' entries, and applying takes the parcel. So one
     * that is still ready here is in no entry that can commit.
     */
    private final class Proposal implements Waiter {
        final CompletableFuture<Void> applied = new CompletableFuture<>();
        private final LogCommand.Ingest command;

        private final List<Integer> absent;

        /** The leadership under which the parcel's span was found to have none of the job's rows. */
        private @Nullable Leadership checkedUnder;

        Proposal(LogCommand.Ingest command, List<Integer> absent) {
            this.absent = absent;
            this.command = command;
        }

        @Override
        public boolean advance(Replica replica) {
            // Not behind a change of members, or the entry could reach a node of a release that cannot read it.
            Leadership leadership = replica.changer();
            if (leadership == null) {
                boolean follows = replica.raft.leadership() == null && replica.raft.leader() != RangeDescriptor.NO_NODE;
                if (follows) {
                    abandon();
                }
                return follows;
            }
            Held parcel = held.get(command.parcel().id());
            if (isOvertaken(replica.shape())) {
                applied.complete(null);
            } else if (parcel == null || parcel.stage != Stage.READY || !command.fits(replica.shape())) {
                applied.completeExceptionally(refusal("cannot use the parcel"));
            } else if (checkedUnder == null && !command.isOnline()) {
                check(replica, leadership);
            } else if (checkedUnder != null && checkedUnder != leadership) {
                abandon();
            } else if (!absent.isEmpty() && !maySpareAbsent(replica, leadership)) {
                return false;
            } else {
                parcel.stage = Stage.KEPT;
                replica.propose(command.encode(), this::onOutcome);
            }
            return true;
        }

        /** Whether all its keys have been loaded on demand meanwhile. */
        private boolean isOvertaken(RangeShape shape) {
            Span span = command.parcel().span();
            return command.isOnline()
                    && shape.span().contains(span)
                    && !shape.fences().unloaded().overlaps(span);
        }

        /** A parcel is taken whole. If it may repeat a row, its sender goes through the log, which leaves such rows out. */
        private void check(Replica replica, Leadership leadership) {
            Span span = command.parcel().span();
            if (!replica.marks.tryBeginLoad(span)) {
                applied.completeExceptionally(refusal("is loading some of the parcel's keys"));
                return;
            }
            applied.whenComplete((_, _) -> replica.marks.endLoad(span));
            long since = replica.shape().fences().raisedAt(command.job(), span);
            CompletableFuture.supplyAsync(() -> hasRows(span, since), disk)
                    .whenCompleteAsync(
                            (found, failure) -> {
                                if (failure != null || found) {
                                    applied.completeExceptionally(refusal("may have some of the parcel's rows"));
                                } else {
                                    checkedUnder = leadership;
                                    replica.await(this, node.durationOf(PATIENCE));
                                }
                            },
                            node.loop());
        }

        private boolean maySpareAbsent(Replica replica, Leadership leadership) {
            List<Integer> holders = replica.descriptor().voters().stream()
                    .filter(voter -> !absent.contains(voter))
                    .toList();
            return replica.shape().isWhollyFencedBy(command.job()) && leadership.pollUpToDateMajority(holders);
        }

        @Override
        public void abandon() {
            applied.completeExceptionally(
                    new StillframeException(ErrorCode.NOT_HERE, "node " + node.id() + " does not lead the range"));
        }

        private void onOutcome(WriteOutcome outcome) {
            if (outcome instanceof WriteOutcome.TookEffect) {
                applied.complete(null);
            } else {
                applied.completeExceptionally(refusal("cannot confirm the parcel: " + outcome.toResponse()));
            }
        }
    }
}
