package io.stillframe.range.copy;

import static java.util.Objects.requireNonNull;

import io.stillframe.environment.Knob;
import io.stillframe.environment.NodeMemory;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.flow.Reservation;
import io.stillframe.governor.ByteRate;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.raft.Promises;
import io.stillframe.raft.RaftLog;
import io.stillframe.range.apply.Flusher;
import io.stillframe.range.apply.LogRoom;
import io.stillframe.range.apply.StoreWriter;
import io.stillframe.range.olddisk.Vouching;
import io.stillframe.range.peer.Liveness;
import io.stillframe.range.peer.PeerMessage;
import io.stillframe.range.peer.PeerMessage.CopyFile;
import io.stillframe.range.peer.PeerMessage.CopyOffer;
import io.stillframe.range.peer.PeerMessage.CopyPart;
import io.stillframe.range.peer.PeerMessage.CopyReceipts;
import io.stillframe.range.peer.PeerMessage.CopyReply;
import io.stillframe.range.peer.PeerMessage.CopyStep;
import io.stillframe.range.peer.PeerMessage.Verdict;
import io.stillframe.range.replica.Custody;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.Messenger;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaServices;
import io.stillframe.range.replica.ReplicaTable;
import io.stillframe.range.reshape.Lifecycle;
import io.stillframe.range.reshape.Remnants;
import io.stillframe.range.state.LogPosition;
import io.stillframe.range.state.MergeRole;
import io.stillframe.range.state.RangeState;
import io.stillframe.range.state.RangeStore;
import io.stillframe.range.state.Tombstone;
import io.stillframe.storage.Store;
import io.stillframe.storage.run.CopiedSlice;
import io.stillframe.wal.Wal;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds replicas from copies. The replica is hollow until the whole copy is on disk: it claims its span and keeps its
 * log, so it still votes, but it serves and exports nothing. Files go into the store one by one, and rows as small
 * ordinary batches.
 *
 * <p>Older keys in its way may yet turn out to be the last ones. So they stay as they are, and the parts are {@linkplain StagedParts staged}
 * until the last has come. Only a disk that has no room for both gives them up first. See {@code journal/remnants.md}.
 *
 * <p>A copy never takes a replica back: not to an earlier generation, and not behind entries that its log has dropped.
 * A refusal therefore says what is newer, or a leader that needs this node to commit would offer the same state
 * for ever. See {@code journal/copying-files.md}.
 */
public final class CopyReceiver {
    private static final Logger LOG = LoggerFactory.getLogger(CopyReceiver.class);
    private static final Knob RECEIVING_MAX = Knob.limit("copies received", 8);

    /** A part, and the frame in which it came. */
    private static final long COPY_BYTES = 2L * CopySource.PART.scannedBytes();

    private static final Knob SILENCE = Knob.time("silence of a copy", Duration.ofSeconds(30), Duration.ofSeconds(1));
    private static final Knob SILENCE_OF_DEAD = Knob.time("silence of a dead node's copy", Duration.ofSeconds(2));

    /** Until then the next copy is not staged. */
    private static final Duration ROOMLESS_FOR = Duration.ofMinutes(5);

    private static final class Copy {
        final int sender;
        final CopyOffer offer;
        final RangeState state;
        final StagedParts staged;
        final Reservation memory;

        /** Null while the parts are staged. */
        @Nullable
        Replica replica;

        @Nullable
        RangeState hollow;

        /** The last part of a staged copy, until the older keys have made way. */
        @Nullable
        CopyPart waiting;

        ByteWriter receipts = new ByteWriter(0);

        @Nullable
        IncomingFile file;

        long number;
        boolean writing;
        boolean hasAllParts;
        long heardNanos;

        /** Whether another copy has been offered since the last part. Its sender may have given up, as over damage. */
        boolean rivalled;

        boolean withdrawn;

        Copy(int sender, CopyOffer offer, RangeState state, StagedParts staged, Reservation memory) {
            this.memory = memory;
            this.sender = sender;
            this.offer = offer;
            this.state = state;
            this.staged = staged;
        }

        RangeDescriptor range() {
            return state.shape().descriptor();
        }

        boolean isStaged() {
            return replica == null;
        }

        boolean isCurrent() {
            return replica == null || (!replica.isGone() && replica.state() == hollow);
        }
    }

    public final CopyPace pace;
    private final LocalNode node;
    private final ReplicaTable replicas;
    private final Store store;
    private final Wal wal;
    private final StoreWriter writer;
    private final Messenger messenger;
    private final Liveness liveness;
    private final Vouching vouching;
    private final LogRoom room;
    private final Starvation starvation;
    private final StalledReplicas stalls;
    private final Flusher flusher;
    private final Executor background;
    private final Lifecycle lifecycle;
    private final Remnants remnants;
    private final MemoryBudget budget;
    private final Map<Long, Copy> copies = new LinkedHashMap<>();

    /** The ranges whose staged parts have filled the disk, and when. */
    private final Map<Long, Long> roomless = new LinkedHashMap<>();

    private volatile long sendersBytesPerSecond = ByteRate.UNLIMITED;

    public CopyReceiver(
            ReplicaServices services,
            ReplicaTable replicas,
            Store store,
            StoreWriter writer,
            LogRoom room,
            Starvation starvation,
            StalledReplicas stalls,
            Flusher flusher,
            Executor background,
            Lifecycle lifecycle,
            Remnants remnants) {
        this.node = services.node();
        this.replicas = replicas;
        this.store = store;
        this.wal = services.shared().wal();
        this.writer = writer;
        this.messenger = services.messenger();
        this.liveness = services.shared().liveness();
        this.vouching = services.shared().vouching();
        this.room = room;
        this.starvation = starvation;
        this.stalls = stalls;
        this.flusher = flusher;
        this.background = background;
        this.lifecycle = lifecycle;
        this.remnants = remnants;
        this.pace = new CopyPace(node.loop(), CopySender.LEAST_BYTES_PER_SECOND);
        MemoryBudget all = node.environment().memory().budget(NodeMemory.Share.COPIES);
        this.budget = all.branch("received", all.limitBytes() / 3);
    }

    /** Any thread may call this. */
    public void setSendersRate(long bytesPerSecond) {
        sendersBytesPerSecond = bytesPerSecond;
    }

    /** The tombstone matters only if the range has no replica here. */
    public void onOffer(int from, CopyOffer offer, Tombstone tombstone) {
        Copy current = copies.get(offer.rangeId());
        Verdict verdict;
        if (current != null) {
            verdict = current.offer.copyId() == offer.copyId() ? Verdict.SEND_NEXT : Verdict.REFUSED;
            current.rivalled |= verdict == Verdict.REFUSED;
        } else {
            RangeState state = RangeState.decodeOffer(offer.state());
            stalls.onAbsent(state.shape().descriptor());
            verdict = isStillMakingWayFor(from, state) ? Verdict.REFUSED : judge(state, tombstone);
            Reservation memory = verdict == Verdict.SEND_NEXT ? budget.tryReserve(COPY_BYTES) : null;
            if (memory != null) {
                begin(from, offer, state, memory, tombstone);
            } else if (verdict != Verdict.UP_TO_DATE) {
                verdict = Verdict.REFUSED;
                tellWhatIsNewer(from, state.shape().descriptor());
            }
        }
        reply(from, new CopyReply(offer.rangeId(), offer.copyId(), 0, verdict));
    }

    /**
     * A damaged or starved replica gives its data up once its leader offers a copy, which shows that a majority goes on
     * without it, or that the leader has read all of its own. If that takes a while, the leader offers another.
     */
    private boolean isStillMakingWayFor(int from, RangeState offered) {
        Replica existing = replicas.get(offered.shape().id());
        if (existing == null || !existing.hasData() || existing.raft.leader() != from || !existing.probation.isOver()) {
            return false;
        }
        if (!hasRoomFor(existing.descriptor())) {
            starvation.onTurnedAway(existing);
        }
        if (!isNoStepBack(existing, offered) || wouldStallAgain(existing, offered)) {
            return false;
        }
        if (starvation.isDue(existing)) {
            starvation.onDiscarded(existing);
        } else if (!existing.isDamaged()) {
            return false;
        }
        LOG.warn("Range {} is damaged here or has no room to catch up, and will be copied again", existing.id);
        lifecycle.discard(existing, offered.shape().descriptor());
        return existing.hasData();
    }

    /** A merge whose right range has stalled is passed only by a copy from after it. */
    private boolean wouldStallAgain(Replica left, RangeState offered) {
        Replica right = left.shape().merge() instanceof MergeRole.Left role ? replicas.get(role.rightId()) : null;
        return right != null
                && right.isStalled()
                && left.isStalled()
                && offered.applied().index() <= left.appliedIndex();
    }

    private Verdict judge(RangeState offered, Tombstone tombstone) {
        RangeDescriptor range = offered.shape().descriptor();
        Replica existing = replicas.get(range.id());
        if (existing != null && canReach(existing, offered.applied())) {
            return Verdict.UP_TO_DATE;
        }
        if (existing != null && lifecycle.earlyProbes.takeNeedlessOffer(existing)) {
            // The leader will probe again, and send its log if that reaches back far enough.
            return Verdict.REFUSED;
        }
        if (isOutdated(range, tombstone) || !areRemnantsQuiet(range)) {
            return Verdict.REFUSED;
        }
        if (!hasRoomFor(range)) {
            starveRemnants(range);
            return Verdict.REFUSED;
        }
        boolean acceptable =
                copies.values().stream().filter(copy -> !copy.hasAllParts).count() < node.valueOf(RECEIVING_MAX)
                        && mayTakeThePlace(offered);
        return acceptable && (needsStaging(range) || sparesKeysBeyond(range)) ? Verdict.SEND_NEXT : Verdict.REFUSED;
    }

    private boolean isOutdated(RangeDescriptor range, Tombstone tombstone) {
        return !range.hasMember(node.id())
                || range.generation() <= tombstone.generation()
                || remnants.table.overlapping(range).stream()
                        .anyMatch(remnant -> remnant.shape().generation() >= range.generation());
    }

    private boolean needsStaging(RangeDescriptor range) {
        return !roomless.containsKey(range.id())
                && Stream.concat(
                                Stream.ofNullable(replicas.get(range.id())),
                                Stream.concat(
                                        replicas.overlapping(range).stream(),
                                        remnants.table.overlapping(range).stream()))
                        .anyMatch(Replica::hasData);
    }

    /** Remnants give way like starved replicas, since the copy may have room only in their place. */
    private void starveRemnants(RangeDescriptor range) {
        List<Replica> inTheWay = remnants.table.overlapping(range);
        inTheWay.forEach(starvation::onTurnedAway);
        inTheWay.stream().filter(starvation::isDue).findFirst().ifPresent(remnant -> {
            starvation.onDiscarded(remnant);
            remnants.erase(range.span());
        });
    }

    private boolean areRemnantsQuiet(RangeDescriptor range) {
        return remnants.table.overlapping(range).stream().allMatch(Replica::isQuiet);
    }

    private boolean hasRoomFor(RangeDescriptor range) {
        return !range.holdsKeys() || !room.isFull();
    }

    /** A leader that cannot commit without this node would otherwise offer the same old state for ever. */
    private void tellWhatIsNewer(int leader, RangeDescriptor offered) {
        Replica existing = replicas.get(offered.id());
        if (existing != null && existing.probation.isOver() && !existing.hasData()) {
            existing.raft.reportCommit();
        }
        if (existing != null) {
            tellIfNewer(leader, offered, existing.descriptor());
        }
        replicas.overlapping(offered).forEach(other -> tellIfNewer(leader, offered, other.descriptor()));
    }

    private void tellIfNewer(int leader, RangeDescriptor offered, RangeDescriptor known) {
        if (known.generation() > offered.generation()) {
            messenger.send(leader, new PeerMessage.Obsolete(offered.id(), known));
        }
    }

    private static boolean canReach(Replica replica, LogPosition position) {
        return replica.hasData()
                && leadsTo(replica.log, position)
                && !(replica.isStranded() && position.index() > replica.appliedIndex());
    }

    private static boolean leadsTo(RaftLog log, LogPosition position) {
        long index = position.index();
        return index <= log.baseIndex() || (index <= log.lastIndex() && log.termAt(index) == position.term());
    }

    private static boolean mayReplace(Replica existing, RangeState offered) {
        return existing.mayBeGivenUp() && existing.probation.isOver() && isNoStepBack(existing, offered);
    }

    private static boolean isNoStepBack(Replica existing, RangeState offered) {
        return offered.shape().generation() >= existing.shape().generation()
                && offered.applied().index() >= Math.max(existing.releasedIndex(), existing.log.baseIndex());
    }

    /** Every other replica in the way must have been merged away, and not be needed here for that merge. */
    private boolean mayTakeThePlace(RangeState offered) {
        RangeDescriptor range = offered.shape().descriptor();
        Replica existing = replicas.get(range.id());
        if (!(existing == null ? vouching.mayTakeNewReplicas() : mayReplace(existing, offered))) {
            return false;
        }
        boolean clear = true;
        for (Replica other : replicas.overlapping(range)) {
            boolean awaited = lifecycle.isAwaitedByLeft(other)
                    && other.start.equals(range.span().start());
            if (!lifecycle.hasTakenIn(range, other) || !other.isQuiet() || awaited) {
                // If it has been removed from its range, asking its leader is how it finds out.
                other.raft.doubtLeader();
                clear = false;
            }
        }
        return clear;
    }

    /** Whether the copy replaces all that it would erase. If not, the keys beyond it become a remnant, for the next try. */
    private boolean sparesKeysBeyond(RangeDescriptor range) {
        Replica last = replicas.overlapping(range.span()).stream()
                .reduce((_, next) -> next)
                .orElse(null);
        if (last == null || !range.holdsKeys() || !Remnants.wouldSpare(last, range.span())) {
            return true;
        }
        if (last.id == range.id()) {
            lifecycle.discard(last, range);
        } else {
            lifecycle.giveUpFor(range, last);
        }
        return false;
    }

    private void begin(int from, CopyOffer offer, RangeState state, Reservation memory, Tombstone tombstone) {
        RangeDescriptor range = state.shape().descriptor();
        StagedParts staged = new StagedParts(node, store, writer, background, range, offer.gcThreshold());
        Copy copy = new Copy(from, offer, state, staged, memory);
        if (!needsStaging(range)) {
            takeThePlace(copy, tombstone);
        }
        copy.heardNanos = node.loop().nanoTime();
        copies.put(range.id(), copy);
    }

    private void takeThePlace(Copy copy, Tombstone tombstone) {
        RangeDescriptor range = copy.range();
        tombstone.restoreVoteTo(wal.log(range.id()));
        for (Replica other : replicas.overlapping(range)) {
            lifecycle.destroy(other, Tombstone.MERGED_AWAY);
        }
        copy.replica = lifecycle.hollow(range);
        copy.hollow = copy.replica.state();
        roomless.remove(range.id());
    }

    /** It needs nothing more of its sender, and is tried again at each tick. */
    private void finishStaged(Copy copy) {
        long rangeId = copy.offer.rangeId();
        if (replicas.get(rangeId) == null) {
            lifecycle.tombstones.find(rangeId, tombstone -> finishStaged(copy, tombstone));
        } else {
            finishStaged(copy, Tombstone.NONE);
        }
    }

    /** The older replicas have gone on since the offer, so all is judged again. */
    private void finishStaged(Copy copy, Tombstone tombstone) {
        CopyPart last = copy.waiting;
        if (last == null) {
            return;
        }
        RangeDescriptor range = copy.range();
        Replica existing = replicas.get(range.id());
        if (existing != null && canReach(existing, copy.state.applied())) {
            end(copy, Verdict.UP_TO_DATE);
        } else if (isOutdated(range, tombstone)
                || (existing != null && !isNoStepBack(existing, copy.state))
                || replicas.overlapping(range).stream().anyMatch(other -> !lifecycle.hasTakenIn(range, other))) {
            end(copy, Verdict.REFUSED);
        } else if (areRemnantsQuiet(range) && mayTakeThePlace(copy.state) && sparesKeysBeyond(range)) {
            copy.waiting = null;
            takeThePlace(copy, tombstone);
            copy.staged.moveIntoStore(copy::isCurrent, moved -> {
                if (moved) {
                    store(copy, last);
                } else {
                    end(copy, Verdict.REFUSED);
                }
            });
        }
    }

    public void onPart(int from, CopyStep part) {
        Copy copy = find(part);
        if (copy == null || (!copy.hasAllParts && !hasRoomFor(copy.range()))) {
            if (copy != null && !copy.staged.isEmpty()) {
                roomless.put(part.rangeId(), node.loop().nanoTime());
                copy.withdrawn = true;
            }
            reply(from, new CopyReply(part.rangeId(), part.copyId(), part.number(), Verdict.REFUSED));
        } else if (!copy.writing && part.number() == copy.number) {
            reply(copy, Verdict.SEND_NEXT);
        } else if (!copy.writing && part.number() == copy.number + 1) {
            copy.number = part.number();
            copy.writing = true;
            switch (part) {
                case CopyReceipts receipts -> keep(copy, receipts);
                case CopyPart rows -> write(copy, rows);
                case CopyFile file -> write(copy, file);
            }
        }
    }

    /** A sender refuses its own copy when it gives up. One that has all its parts is installed all the same. */
    public void onReply(int from, CopyReply reply) {
        Copy copy = copies.get(reply.rangeId());
        if (copy != null && copy.sender == from && copy.offer.copyId() == reply.copyId()) {
            copy.withdrawn = true;
            if (copy.isStaged() && copy.number == 0) {
                makeWayForRightHalf(copy);
            }
        }
    }

    /** A sender withdraws at once if the right half of its split has no majority yet. That half's copy cannot begin beside the unsplit replica. */
    private void makeWayForRightHalf(Copy copy) {
        Replica unsplit = replicas.get(copy.offer.rangeId());
        if (unsplit != null
                && copy.range().span().endsBefore(unsplit.shape().span())
                && mayReplace(unsplit, copy.state)) {
            lifecycle.discard(unsplit, copy.range());
        }
    }

    private @Nullable Copy find(CopyStep part) {
        Copy copy = copies.get(part.rangeId());
        return copy != null && copy.offer.copyId() == part.copyId() && copy.isCurrent() ? copy : null;
    }

    private void keep(Copy copy, CopyReceipts part) {
        copy.receipts.writeRaw(part.bytes(), 0, part.bytes().length);
        copy.memory.resize(COPY_BYTES + copy.receipts.array().length);
        askForNext(copy, part);
    }

    private void write(Copy copy, CopyFile part) {
        IncomingFile file = copy.file != null ? copy.file : new IncomingFile(node, store, background);
        copy.file = file;
        file.write(part, written -> {
            CopiedSlice finished = part.finished();
            if (!written && copy.isStaged()) {
                roomless.put(part.rangeId(), node.loop().nanoTime());
            }
            if (!written || !copy.isCurrent()) {
                end(copy, Verdict.REFUSED);
            } else if (finished == null) {
                askForNext(copy, part);
            } else if (copy.isStaged()) {
                copy.file = null;
                copy.staged.add(finished, file.id);
                askForNext(copy, part);
            } else {
                copy.file = null;
                writer.run(
                        stored -> stored.fill(finished, file.id, copy.offer.gcThreshold()),
                        () -> askForNext(copy, part));
            }
        });
    }

    private void write(Copy copy, CopyPart part) {
        copy.hasAllParts = part.last();
        if (!copy.isStaged()) {
            store(copy, part);
        } else if (part.last()) {
            copy.waiting = part;
            copy.heardNanos = node.loop().nanoTime();
            finishStaged(copy);
        } else {
            copy.staged.add(part.versions(), written -> {
                if (written) {
                    askForNext(copy, part);
                } else {
                    roomless.put(part.rangeId(), node.loop().nanoTime());
                    end(copy, Verdict.REFUSED);
                }
            });
        }
    }

    private void store(Copy copy, CopyPart part) {
        // From its last part until it is installed, the copy and not the hollow state is what the store holds.
        Custody custody = part.last() ? requireNonNull(copy.replica).hold(Custody.Reason.COPY) : null;
        Consumer<RangeStore> work = stored -> {
            stored.fill(copy.range(), part.versions(), copy.offer.gcThreshold());
            if (part.last()) {
                stored.complete(copy.state, copy.receipts.toBytes());
            }
        };
        writer.run(work, () -> {
            if (custody != null) {
                copy.receipts = new ByteWriter(0);
                copy.memory.close();
                flusher.whenFlushed(() -> install(copy, custody));
            } else {
                askForNext(copy, part);
            }
        });
    }

    private void askForNext(Copy copy, CopyStep written) {
        pace.inTurn(written.wireBytes(), () -> {
            copy.writing = false;
            copy.rivalled = false;
            copy.heardNanos = node.loop().nanoTime();
            reply(copy, Verdict.SEND_NEXT);
        });
    }

    private void end(Copy copy, Verdict verdict) {
        forget(copy);
        reply(copy, verdict);
    }

    private void forget(Copy copy) {
        copies.remove(copy.offer.rangeId());
        copy.waiting = null;
        copy.staged.deleteAll();
        copy.memory.close();
        if (copy.file != null) {
            copy.file.delete();
        }
    }

    private void install(Copy copy, Custody custody) {
        copies.remove(copy.offer.rangeId());
        lifecycle.install(custody, copy.state);
        reply(copy, Verdict.UP_TO_DATE);
    }

    /** Forgets copies whose sender has given up or fallen silent, so that another may begin. */
    public void tick() {
        roomless.values().removeIf(since -> node.loop().nanoTime() - since > ROOMLESS_FOR.toNanos());
        for (Copy copy : List.copyOf(copies.values())) {
            boolean alive = liveness.heldFrom(copy.sender) != Promises.NO_EPOCH;
            long silence = node.loop().nanoTime() - copy.heardNanos;
            long turnNanos = copy.rivalled ? 0 : longestTurnNanos();
            boolean silent = silence > (alive ? node.valueOf(SILENCE) + turnNanos : node.valueOf(SILENCE_OF_DEAD));
            if (copy.waiting != null && silence > node.valueOf(SILENCE)) {
                end(copy, Verdict.REFUSED);
            } else if (copy.waiting != null) {
                finishStaged(copy);
            } else if (!copy.writing && (copy.withdrawn || silent || !copy.isCurrent())) {
                forget(copy);
            }
        }
    }

    /** How long the transfer rate can keep a part waiting at its sender, behind those of the other copies. */
    private long longestTurnNanos() {
        long bytes = node.valueOf(CopySender.SENDING_MAX) * (CopySource.PART.scannedBytes() + Limits.VALUE_BYTES_MAX);
        return Duration.ofSeconds(bytes).dividedBy(sendersBytesPerSecond).toNanos();
    }

    private void reply(Copy copy, Verdict verdict) {
        reply(copy.sender, new CopyReply(copy.offer.rangeId(), copy.offer.copyId(), copy.number, verdict));
    }

    private void reply(int sender, CopyReply reply) {
        messenger.sendBulk(sender, reply);
    }
}
