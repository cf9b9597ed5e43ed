package io.stillframe.range.reshape;

import static io.stillframe.runtime.Invariants.check;
import static java.util.Objects.requireNonNull;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.raft.Leadership;
import io.stillframe.raft.Raft;
import io.stillframe.raft.RaftLog;
import io.stillframe.range.apply.Applier;
import io.stillframe.range.apply.StoreWriter;
import io.stillframe.range.peer.PeerMessage;
import io.stillframe.range.replica.Custody;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaServices;
import io.stillframe.range.replica.ReplicaTable;
import io.stillframe.range.replica.Waiter;
import io.stillframe.range.state.Applied;
import io.stillframe.range.state.ApplyTask;
import io.stillframe.range.state.MergeRole;
import io.stillframe.range.state.RangeShape;
import io.stillframe.range.state.RangeState;
import io.stillframe.range.state.RangeStore;
import io.stillframe.range.state.Spared;
import io.stillframe.range.state.Tombstone;
import io.stillframe.wal.Wal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes and unmakes this node's replicas: at start-up, by splits and merges, for copies, and on removal.
 *
 * <p>A key has at most one replica or remnant on a node, and keys with neither are empty in the store. Every step keeps that
 * true: the loop changes its tables first, and the writer then does the same to the store, in the same order and in one batch.
 *
 * <p>A replica is given up only on proof, which is a descriptor of a later generation that leaves this node out, or that
 * covers the replica's start. That ends its part in Raft, but need not show that its keys have another copy. Those that may not
 * become {@link Remnants}. A frozen replica outlives any proof while its left neighbour here has yet to apply the
 * merge, which needs its keys. A replica that cannot apply an entry keeps its data until it is offered a copy from past
 * that entry. See {@code journal/merges.md}.
 */
public final class Lifecycle implements Applier.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(Lifecycle.class);

    /** After that, the node finds the replica by comparing what it has with the directory. */
    private static final Duration RETIREMENT_PATIENCE = Duration.ofMillis(500);

    public final EarlyProbes earlyProbes;
    public final Tombstones tombstones;
    private final LocalNode node;
    private final ReplicaTable replicas;
    private final StoreWriter writer;
    private final ReplicaServices services;
    private final Replica.Events events;
    private final RangeMerges merges;
    private final Remnants remnants;

    public Lifecycle(
            ReplicaServices services,
            Replica.Events events,
            ReplicaTable replicas,
            StoreWriter writer,
            RangeMerges merges,
            Tombstones tombstones,
            EarlyProbes earlyProbes,
            Remnants remnants) {
        this.node = services.node();
        this.services = services;
        this.events = events;
        this.replicas = replicas;
        this.writer = writer;
        this.merges = merges;
        this.tombstones = tombstones;
        this.earlyProbes = earlyProbes;
        this.remnants = remnants;
    }

    public void recover(RangeStore.Recovered recovered) {
        recovered.states().stream().filter(state -> state.shape().isRemnant()).forEach(remnants::open);
        List<Replica> all = recovered.states().stream()
                .filter(state -> !state.shape().isRemnant())
                .map(state -> new Replica(services, events, state))
                .toList();
        replicas.fill(all);
        replicas.replay.begin(all, unbornLogs(recovered));
        services.shared().clock().observe(replicas.replay.lastUnbornTimestamp());
        for (Replica replica : all) {
            start(replica);
            replica.releaseLogThrough(replica.appliedIndex());
        }
        recovered.tombstones().forEach(this::recoverTombstone);
    }

    private Map<Long, RaftLog> unbornLogs(RangeStore.Recovered recovered) {
        Wal wal = services.shared().wal();
        return wal.rangeIds().stream()
                .filter(id ->
                        replicas.get(id) == null && !recovered.tombstones().containsKey(id))
                .filter(id -> !RangeShape.isRemnant(id) && wal.log(id).lastIndex() > 0)
                .collect(Collectors.toMap(id -> id, wal::log));
    }

    private void recoverTombstone(long rangeId, Tombstone tombstone) {
        Replica replica = replicas.get(rangeId);
        if (replica == null) {
            tombstones.buryLog(rangeId, tombstone);
        } else if (replica.shape().generation() <= tombstone.generation()) {
            destroy(replica, tombstone);
        } else {
            tombstone.restoreVoteTo(replica.log);
        }
    }

    private Replica open(RangeState state) {
        check(remnants.table.overlapping(state.shape().descriptor()).isEmpty(), "no replica has a remnant's keys");
        Replica replica = new Replica(services, events, state);
        replicas.add(replica);
        replicas.replay.onOpened(replica);
        start(replica);
        return replica;
    }

    private void start(Replica replica) {
        replica.raft.members().all().forEach(replica::track);
        replica.wake();
        events.onNewState(replica);
        events.onCommit(replica);
    }

    @Override
    public void onApplied(Replica replica, ApplyTask task, Applied result) {
        RangeShape before = replica.shape();
        boolean staysConfirmed = replica.isConfirmed() && !task.hasData();
        if (task.absorbed() != null) {
            Replica right = requireNonNull(replicas.get(task.absorbed().shape().id()));
            staysConfirmed &= right.isConfirmed();
            right.close();
            forget(right);
            tombstones.onWritten(right.id, Tombstone.MERGED_AWAY);
        }
        if (staysConfirmed
                && result.shape() == before
                && result.hashes()[result.outcomes().size() - 1] == replica.appliedHash()) {
            // A seal or a new term changes nothing, and so needs no comparison.
            replica.confirm(result.position().index());
        }
        replica.onApplied(result);
        if (staysConfirmed) {
            replica.confirm(replica.appliedIndex());
        }
        if (result.born() != null) {
            openRightHalf(
                    replica,
                    result.born(),
                    result.tombstoneOfBorn(),
                    result.position().term());
        }
        if (result.shape() != before) {
            onReshaped(replica, before);
        }
        replica.advanceWaiters();
    }

    /**
     * The leader that proposed a split, if it still leads in that term, leads the new range without an election. No
     * other node can be in that position, and nor can this one after a restart.
     */
    private void openRightHalf(Replica left, RangeState state, Tombstone tombstone, long splitTerm) {
        Replica right = open(state);
        if (left.isConfirmed()) {
            right.confirm(right.appliedIndex());
        }
        Leadership leadership = left.raft.leadership();
        if (tombstone.exists()) {
            destroy(right, tombstone);
        } else if (leadership != null && leadership.term() == splitTerm && right.raft.term() == Raft.FIRST_TERM) {
            right.raft.leadFirstTerm();
        } else {
            right.raft.expectLeader();
            earlyProbes.deliverTo(right);
        }
        node.listener().onRangeChanged(right.id);
    }

    private void onReshaped(Replica replica, RangeShape before) {
        RangeDescriptor range = replica.descriptor();
        check(replicas.overlapping(range).isEmpty(), "a key has one replica on a node");
        range.members().forEach(replica::track);
        node.listener().onRangeChanged(replica.id);
        Leadership leadership = replica.raft.leadership();
        if (leadership == null) {
            return;
        }
        for (int member : before.descriptor().members()) {
            if (!range.hasMember(member)) {
                services.messenger().send(member, new PeerMessage.Obsolete(range.id(), range));
            }
        }
        for (int learner : range.learners()) {
            if (!before.descriptor().hasMember(learner)) {
                leadership.copyTo(learner);
            }
        }
        if (!(before.merge() instanceof MergeRole.Left)) {
            merges.resume(replica);
        }
    }

    @Override
    public void onMergeImpossible(Replica left) {
        strand(left, "the range that it merged with");
    }

    @Override
    public void onParcelMissing(Replica replica) {
        strand(replica, "a file of restored rows");
    }

    /** Every replica may lack the same, so none gives its data up yet. */
    private void strand(Replica replica, String lacking) {
        if (!replica.isStranded()) {
            LOG.warn("Range {} lacks {} here, and will be copied again", replica.id, lacking);
            replica.strand();
            node.listener().onRangeChanged(replica.id);
        }
    }

    @Override
    public void onStalled(Replica replica) {
        LOG.warn("Range {} applies no more writes here, since the next one needs a damaged key", replica.id);
        node.listener().onRangeChanged(replica.id);
    }

    /**
     * Throws away the data that a copy with this descriptor will replace, once the writer has finished with the replica. Keys
     * beyond it were split off, and become a remnant.
     */
    public void discard(Replica replica, RangeDescriptor copied) {
        BooleanSupplier wanted = () -> replica.hasData()
                && replica.raft.leadership() == null
                && (copied.span().contains(replica.shape().span())
                        || replica.shape().generation() < copied.generation());
        BooleanSupplier idle = () -> !replica.isHeld() && !replica.isApplying();
        if (wanted.getAsBoolean() && !idle.getAsBoolean()) {
            services.scheduler().retrySoon(() -> discard(replica, copied));
            return;
        }
        remnants.spare(replica, copied.span(), () -> wanted.getAsBoolean() && idle.getAsBoolean(), spared -> {
            hollow(spared.remnants().isEmpty() ? replica.descriptor() : copied, spared);
            // An idle leader learns that a follower is hollow only from the answer to a probe, so this asks for one.
            replica.raft.doubtLeader();
        });
    }

    /** Makes an empty replica that claims the range's span, in place of any replica of it and of remnants. It keeps the log. */
    public Replica hollow(RangeDescriptor range) {
        return hollow(range, Spared.NOTHING);
    }

    private Replica hollow(RangeDescriptor range, Spared spared) {
        if (range.holdsKeys()) {
            remnants.erase(range.span());
        }
        Replica existing = replicas.get(range.id());
        RangeState old = existing == null ? null : existing.state();
        RangeState fresh = RangeState.hollow(range);
        Replica replica = existing == null ? open(fresh) : existing;
        replica.replaceState(fresh);
        range.members().forEach(replica::track);
        remnants.write(spared, stored -> stored.replace(old, fresh, spared), () -> {});
        return replica;
    }

    /**
     * Hands a held replica's keys to new ranges. Returns the heirs' hollow replicas, to be {@linkplain #install installed} once the
     * store has been flushed.
     */
    public List<Custody> succeed(Custody custody, List<RangeState> heirs, List<Version> versions, List<Version> rows) {
        Replica former = custody.replica;
        RangeState state = former.state();
        Tombstone tombstone = Tombstone.at(former.shape().generation()).withVoteOf(former.log);
        RangeDescriptor kept = partBefore(heirs.getFirst().shape().span().start(), former.descriptor());
        if (kept == null) {
            former.close();
            writer.run(
                    stored -> stored.succeed(state, null, tombstone, heirs, versions, rows),
                    () -> tombstones.onWritten(former.id, tombstone));
            forget(former);
        } else {
            RangeState rest = RangeState.hollow(kept);
            custody.letGo();
            former.replaceState(rest);
            writer.run(stored -> stored.succeed(state, rest, Tombstone.NONE, heirs, versions, rows), () -> {});
            former.raft.doubtLeader();
            node.listener().onRangeChanged(former.id);
        }
        return heirs.stream()
                .map(heir -> open(RangeState.hollow(heir.shape().descriptor())).hold(Custody.Reason.REPAIR))
                .toList();
    }

    /** Deletes a quiet replica's data, and frees its keys from this one on for a range that a repair makes. */
    public void giveWay(Replica replica, Key from) {
        RangeDescriptor kept = partBefore(from, replica.descriptor());
        if (kept == null) {
            destroy(replica, Tombstone.at(replica.shape().generation()));
        } else {
            hollow(kept).raft.doubtLeader();
            node.listener().onRangeChanged(replica.id);
        }
    }

    /**
     * What a replica still claims once a repair has taken its keys from this one on, or null for nothing. While it has
     * its start, it may only have missed a split of a range that lives, and that needs its log.
     */
    private static @Nullable RangeDescriptor partBefore(Key key, RangeDescriptor range) {
        return range.span().start().isBefore(key)
                ? new RangeDescriptor(
                        range.id(),
                        range.generation(),
                        range.span().withEnd(key),
                        range.voters(),
                        range.learners(),
                        range.pinned())
                : null;
    }

    /** Gives a held, hollow replica the state of a copy that is on disk. */
    public void install(Custody custody, RangeState copied) {
        Replica replica = custody.replica;
        custody.letGo();
        replica.replaceState(copied);
        replica.releaseLogThrough(replica.appliedIndex());
        events.onCommit(replica);
        node.listener().onRangeChanged(replica.id);
    }

    /**
     * Gives the replica up if the descriptor, of its own range or of the one that holds its start, outdates it.
     *
     * @param unneeded keys that are known to be safe on other nodes, if any are. The rest become a remnant
     */
    public void retireIfObsolete(Replica replica, RangeDescriptor current, @Nullable Span unneeded) {
        replica.probation.onDescriptor(replica.descriptor(), current);
        if (isOutdatedBy(current, replica)) {
            Tombstone tombstone =
                    current.id() == replica.id ? Tombstone.at(current.generation()) : Tombstone.MERGED_AWAY;
            remnants.spare(
                    replica,
                    unneeded,
                    () -> isOutdatedBy(current, replica),
                    spared -> destroy(replica, tombstone, spared));
        } else if (current.generation() > replica.shape().generation() && replica.mayBeGivenUp()) {
            replica.onLaterDescriptor(current);
        } else if (current.id() == replica.id
                && current.generation() > replica.shape().generation()
                && !current.hasMember(node.id())) {
            replica.await(new Retirement(current, unneeded), RETIREMENT_PATIENCE);
        }
    }

    /** A leader tells a replica of its removal once, and often while that is still applying. */
    private final class Retirement implements Waiter {
        private final RangeDescriptor current;
        private final @Nullable Span unneeded;

        Retirement(RangeDescriptor current, @Nullable Span unneeded) {
            this.current = current;
            this.unneeded = unneeded;
        }

        @Override
        public boolean advance(Replica replica) {
            if (!replica.mayBeGivenUp()) {
                return false;
            }
            node.loop().execute(() -> {
                if (!services.scheduler().isStopped() && replica.mayBeGivenUp()) {
                    retireIfObsolete(replica, current, unneeded);
                }
            });
            return true;
        }

        @Override
        public void abandon() {}
    }

    /** Makes a remnant of a replica that a range has taken in, whose copy will come in place of the merge. */
    public void giveUpFor(RangeDescriptor copied, Replica replica) {
        remnants.spare(
                replica,
                null,
                () -> replica.isQuiet() && hasTakenIn(copied, replica),
                spared -> destroy(replica, Tombstone.MERGED_AWAY, spared));
    }

    private boolean isOutdatedBy(RangeDescriptor current, Replica replica) {
        return current.generation() > replica.shape().generation()
                && (current.id() == replica.id
                        ? replica.mayBeGivenUp() && !current.hasMember(node.id())
                        : replica.isQuiet() && hasTakenIn(current, replica) && !isAwaitedByLeft(replica));
    }

    /** A range's start never changes, so one whose start lies in a newer range has been merged away. */
    public boolean hasTakenIn(RangeDescriptor newer, Replica replica) {
        return newer.holdsKeys()
                && replica.descriptor().holdsKeys()
                && newer.generation() > replica.shape().generation()
                && newer.span().contains(replica.start);
    }

    /**
     * Whether the left neighbour on this node has yet to apply the merge, and will need this replica's keys. It may have splits
     * and other merges to apply first, and so still be another range. A key's generation only rises through those.
     */
    public boolean isAwaitedByLeft(Replica replica) {
        Replica left = replicas.endingAt(replica.start);
        if (left == null || !left.hasData()) {
            return false;
        }
        if (replica.shape().merge() instanceof MergeRole.Frozen frozen) {
            return left.shape().generation() <= frozen.leftGeneration();
        }
        // It has yet to apply the freeze.
        return replica.isStalled() && (left.isMerging() || left.appliedIndex() < left.log.savedCommit());
    }

    /** The caller must know that every key of it has a newer copy. */
    public void destroy(Replica replica, Tombstone cause) {
        destroy(replica, cause, Spared.NOTHING);
    }

    private void destroy(Replica replica, Tombstone cause, Spared spared) {
        check(
                !replica.isHeld() && !replica.isApplying(),
                "a replica is erased only while the writer has nothing of it");
        RangeState state = replica.state();
        Tombstone tombstone = cause.withVoteOf(replica.log);
        // The writer may erase the keys at once. A reader that still saw the old view would take them for absent.
        replica.close();
        remnants.write(
                spared,
                stored -> stored.destroy(state, tombstone, spared),
                () -> tombstones.onWritten(replica.id, tombstone));
        forget(replica);
    }

    private void forget(Replica replica) {
        if (replica.shape().isRemnant()) {
            remnants.table.remove(replica);
            return;
        }
        replicas.remove(replica);
        tombstones.onLeft(replica.id);
        node.listener().onRangeChanged(replica.id);
    }
}
