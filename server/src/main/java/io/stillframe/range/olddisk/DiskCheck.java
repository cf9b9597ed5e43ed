package io.stillframe.range.olddisk;

import io.stillframe.wal.Wal;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Compares this node's log with how far its peers remember it to have been, and keeps that memory for them. A peer is
 * told nothing of this node's position until it has vouched, so its first answer can only speak of earlier runs. See
 * {@code journal/old-disks.md}.
 *
 * <p>A disk in doubt may be a copy whose original still runs, and whose position grows too. So before it takes part, it
 * <em>leaps</em> out of the original's reach, and waits until its peers have that on disk. They ignore whatever is so far
 * behind. See {@code journal/moving-nodes.md}.
 */
public final class DiskCheck {
    /** No frame of the one disk is delayed for so many changes. */
    private static final long OUTRUN_BY = 1L << 24;

    private static final long LEAP_MIN = 1L << 32;

    /** The original may have gone on meanwhile. A log can also grow so far unseen, so this alone proves nothing. */
    private static final long SEEN_AS_LEAP = LEAP_MIN / 2;

    /** Leaps differ, so that of two copies that both leap, one outruns the other. */
    private static final int LEAP_SPREAD_BITS = 40;

    /** None is dropped, since a peer's vouching must be asked for only once. */
    private static final class Peer {
        /** Whether its answer has been noted in the log. It counts as vouching once that note is on disk. */
        boolean answerSyncing;

        boolean vouched;

        /** Whether it has shown that the disk was old. It then never vouches. */
        boolean accuses;

        /** Whether it accuses only of what was lost before an earlier start. */
        boolean accusesOfThePast;

        /** The run of the peer that gave the first answer. */
        long answeredIncarnation;

        /** The furthest that it has said it has seen this node's log, since it vouched. */
        long echoedPosition;

        /** Its last run whose position was noted, and what was known before, while that note is not yet durable. */
        long witnessedIncarnation;

        long witnessedBeforeSync;
        int witnessSyncs;

        final PeerRuns runs = new PeerRuns();
    }

    final Doubts doubts;
    final boolean startedInDoubt;

    /** Whether an earlier run claimed the disk while some replicas were in doubt. */
    final boolean resumesDoubt;

    /** The ranges that settled in an earlier run, since which the machine shows the disk to be current. */
    final Set<Long> settledBefore;

    private final Wal wal;
    private final DiskAge age;
    private final Map<Integer, Peer> peers = new ConcurrentHashMap<>();
    private final Consumer<String> onStale;
    private final long startPosition;
    private BooleanSupplier needed = () -> false;
    private volatile @Nullable String evidence;
    private boolean stale;
    private long leaptTo;

    /** {@code found} is what the machine itself can tell of the disk. */
    public DiskCheck(Wal wal, DiskAge found, Consumer<String> onStale) {
        this.wal = wal;
        this.doubts = new Doubts(wal);
        this.onStale = onStale;
        this.age = Doubts.assumedAge(wal, found);
        this.startedInDoubt = age != DiskAge.CURRENT;
        this.resumesDoubt = age != found;
        this.settledBefore = resumesDoubt ? doubts.settled() : Set.of();
        this.startPosition = wal.durablePosition();
    }

    /** Call it on the loop, before the log is written. */
    public void begin() {
        doubts.dropList();
        if (startedInDoubt) {
            doubts.add(startPosition, age);
            doubts.noteSettled(settledBefore);
        }
        if (startedInDoubt || hasRunBefore()) {
            // No two runs of one disk give the same position, so peers can tell a twin of the directory from a restart.
            wal.advancePosition(1);
            wal.sync(() -> {});
        }
    }

    /**
     * Has the node run on after a peer's answer to an earlier doubt shows that the disk was old, for as long as it is
     * needed. That peer stays ignored, so this is as safe as if its answer had been lost.
     */
    void runOnWhile(BooleanSupplier isNeeded) {
        needed = isNeeded;
    }

    /** Whether a peer has shown that the disk was old. Any thread. */
    public boolean isAccused() {
        return evidence != null;
    }

    List<Integer> accusers() {
        return peers.keySet().stream()
                .filter(node -> peer(node).accuses)
                .sorted()
                .toList();
    }

    /** Gives the disk up if it is known to have been old, and is needed no more. */
    void review() {
        String found = evidence;
        if (found != null && !stale && !needed.getAsBoolean()) {
            giveUp(found);
        }
    }

    private void giveUp(String reason) {
        stale = true;
        onStale.accept(reason);
    }

    /** Whether the peer has confirmed that this node's disk is not old. Until then its messages are ignored. */
    public boolean isVouchedBy(int node) {
        return !stale && peer(node).vouched;
    }

    /** Whether the peer has seen no more than the log held at this start, whatever it says of earlier ones. */
    boolean hasSeenNoMore(int node) {
        return isVouchedBy(node) || (!stale && peer(node).accusesOfThePast);
    }

    /** A copy that is claimed and then rebooted is no longer known as one, so it waits unless its doubt can never end. */
    boolean maySettleInPart() {
        return age == DiskAge.UNKNOWN || resumesDoubt || isAccused();
    }

    /** Notes that these ranges have settled. If that is news, the task runs once it is on disk. */
    void noteSettled(Collection<Long> rangeIds, Runnable onDurable) {
        if (!stale && doubts.noteSettled(rangeIds)) {
            // A disk that lacks these notes must be seen to have gone back.
            wal.advancePosition(1);
            wal.sync(onDurable);
        }
    }

    /** Whether the peer has also written down that this run got further than any other copy of the directory. */
    boolean isFollowedBy(int node) {
        return hasBeenSeenAt(node, Math.max(startPosition + 1, leaptTo));
    }

    boolean hasLeapt() {
        return leaptTo > 0;
    }

    /** Only once a replica could be let in, or an old copy would outrun the right disk. {@code noise} differs between machines. */
    void leap(long noise, Runnable onDurable) {
        long changes = LEAP_MIN + ((noise * 0x9e3779b97f4a7c15L) >>> (Long.SIZE - LEAP_SPREAD_BITS));
        leaptTo = wal.durablePosition() + changes;
        wal.advancePosition(changes);
        wal.sync(onDurable);
    }

    /** Whether a peer that gives this position runs on a disk that a twin has left behind. */
    public boolean isOutrun(int node, long incarnation, long position) {
        return (position > 0 && wal.witnessed(node) - position > OUTRUN_BY)
                || peer(node).runs.isRefused(incarnation);
    }

    /** Whether this very run of the peer vouched, and has seen the disk since. A run forgets nothing, while a crash may. */
    boolean isFollowedBy(int node, long incarnation) {
        return hasBeenSeenAt(node, startPosition + 1) && peer(node).answeredIncarnation == incarnation;
    }

    boolean hasBeenSeenAt(int node, long position) {
        return !stale && peer(node).echoedPosition >= position;
    }

    public boolean isStale() {
        return stale;
    }

    public boolean hasRunBefore() {
        return startPosition > 0;
    }

    /** How far to tell the peer that this node's log is on disk. It is 0, or further than any earlier run has told. */
    public long positionFor(int node) {
        long position = wal.durablePosition();
        return peer(node).vouched && position > startPosition ? position : 0;
    }

    /** Takes in how far a run of the peer remembers this node's log to have been. */
    public void onAnswer(int node, long incarnation, long witnessed) {
        Peer peer = peer(node);
        if (peer.vouched && giveUpIfOutrun(node, witnessed)) {
            return;
        }
        if (peer.vouched) {
            peer.echoedPosition = Math.max(peer.echoedPosition, witnessed);
            return;
        }
        if (peer.accuses) {
            return;
        }
        long endOfLog = doubts.awaitAnswerFrom(node) ? doubts.endOfLogFor(node) : startPosition;
        if (witnessed > endOfLog) {
            String found = "node %d has seen this node's log at position %d, but its disk ended at %d"
                    .formatted(node, witnessed, endOfLog);
            peer.accuses = true;
            peer.accusesOfThePast = witnessed <= startPosition;
            evidence = found;
            if (doubts.awaitAnswerFrom(node)) {
                review();
            } else {
                giveUp(found);
            }
        } else if (doubts.awaitAnswerFrom(node)) {
            doubts.noteAnswerFrom(node);
            peer.answeredIncarnation = incarnation;
            peer.answerSyncing = true;
            wal.sync(() -> peer.vouched = true);
        } else if (!peer.answerSyncing) {
            peer.vouched = true;
        }
    }

    /** Takes in the word of a peer whose heartbeats do not arrive. That can show a twin, but vouches for nothing. */
    public void onSighting(Sighting sighting) {
        if (!stale && !doubts.awaitAnswerFrom(sighting.peer())) {
            giveUpIfOutrun(sighting.peer(), sighting.position());
        }
    }

    private boolean giveUpIfOutrun(int node, long witnessed) {
        boolean outrun = witnessed - wal.durablePosition() > OUTRUN_BY;
        if (outrun) {
            giveUp("node %d has seen another copy of this directory get further".formatted(node));
        }
        return outrun;
    }

    /** Notes a peer's position. The first of each of its runs, and a leap, are reported back only once they are on disk. */
    public void onPosition(int node, long incarnation, long position) {
        Peer peer = peer(node);
        boolean leaps = position - wal.witnessed(node) > SEEN_AS_LEAP;
        if (position == 0 || !peer.runs.accept(incarnation, position, leaps)) {
            return;
        }
        if (leaps || peer.witnessedIncarnation != incarnation) {
            peer.witnessedBeforeSync = witnessed(node, incarnation);
            peer.witnessedIncarnation = incarnation;
            peer.witnessSyncs++;
            wal.sync(() -> peer.witnessSyncs--);
        }
        wal.witness(node, position);
    }

    /** How far to tell a run of the peer that its log has been seen. */
    public long witnessed(int node, long incarnation) {
        Peer peer = peer(node);
        if (peer.runs.isRefused(incarnation)) {
            return Long.MAX_VALUE;
        }
        boolean unsynced = peer.witnessSyncs > 0 && peer.witnessedIncarnation == incarnation;
        return unsynced ? peer.witnessedBeforeSync : wal.witnessed(node);
    }

    private Peer peer(int node) {
        return peers.computeIfAbsent(node, _ -> new Peer());
    }
}
