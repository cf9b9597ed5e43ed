package io.stillframe.range.olddisk;

import io.stillframe.raft.Alibi;
import io.stillframe.raft.Raft;
import io.stillframe.runtime.Loop;
import io.stillframe.wal.Wal;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node's standing with its peers: whom it deals with, which replicas still wait, and whether its disk is in doubt.
 * See {@code journal/reboots.md}.
 */
public final class Vouching {
    public static final int WITNESSES_MIN = Lockouts.WITNESSES_MIN;

    /** A campaign's longest life, as a clock that runs a tenth faster than the candidate's would measure it. */
    private static final long FORGOTTEN_VOTES_NANOS = Raft.CAMPAIGN_MAX.toNanos() * 11 / 10;

    /** By now no status counts this node any more, and a peer that was stopped on the word of one is missed. */
    private static final long NOTICE_NANOS = Duration.ofSeconds(5).toNanos();

    private static final int REVIEWED_PER_TICK_MAX = 2048;

    final int self;
    final DiskCheck check;
    final Lockouts lockouts;

    private final Loop loop;
    private final Heartbeats heartbeats;
    private final UnbornRanges unborn;
    private final Runnable onSettled;
    private final long startNanos;
    private final Map<Long, Probation> replicas = new LinkedHashMap<>();
    private final SequencedMap<Long, Probation> unsettled = new LinkedHashMap<>();

    /** The ranges that have settled, of which the log has yet to be told. */
    private final Set<Long> unnoted = new LinkedHashSet<>();

    private final Set<Integer> callers = new TreeSet<>();
    private PeerNews news = PeerNews.NONE;
    private List<Integer> allNodes = List.of();
    private long unaccusedNanos;

    /** Whether the disk may be old, and some replica has yet to be let in or to catch up. */
    private boolean diskInDoubt;

    /** Whether every replica has been let in, at some time since the node started. */
    private boolean allLetIn;

    /** Whether the replicas have settled, and that has yet to be noted. */
    private boolean settlementDue;

    /** Whether the next start would be in doubt too, but for the ranges that are noted to have settled. */
    private boolean doubtOutlastsRun;

    private boolean claimed;

    /**
     * @param onSettled runs once, when the disk is known to hold all that its peers count on, or its log says for which ranges
     *     it does. If the log said so at the start, it never runs
     */
    public Vouching(
            int self,
            Wal wal,
            Loop loop,
            DiskCheck check,
            Heartbeats heartbeats,
            UnbornRanges unborn,
            Runnable onSettled) {
        this.self = self;
        this.check = check;
        this.loop = loop;
        this.heartbeats = heartbeats;
        this.unborn = unborn;
        this.onSettled = onSettled;
        lockouts = new Lockouts(wal, loop, check, heartbeats);
        diskInDoubt = check.startedInDoubt;
        doubtOutlastsRun = check.startedInDoubt;
        claimed = check.resumesDoubt;
        startNanos = loop.nanoTime();
        unaccusedNanos = startNanos;
        check.runOnWhile(this::isNeeded);
    }

    /** Call it for each replica that is opened. A log is blank if it holds nothing beyond the range's birth. */
    public Probation begin(long rangeId, Raft raft, boolean blankLog) {
        boolean mayBeOld =
                check.doubts.mayHaveForgotten(rangeId) && (blankLog || !check.settledBefore.contains(rangeId));
        // The disk's doubt may have ended without a range that could not be born, and whose log has caught up with
        // nobody.
        boolean leftBehind = check.startedInDoubt && unborn.isUnborn(rangeId);
        if (mayBeOld && (diskInDoubt || blankLog || leftBehind)) {
            raft.doubtLog();
        }
        Probation probation = new Probation(this, rangeId, raft, mayBeOld && diskInDoubt, blankLog);
        probation.review();
        replicas.put(rangeId, probation);
        unsettled.put(rangeId, probation);
        return probation;
    }

    /** For what must never take part. The node does not wait for it. */
    public Probation forEver(long rangeId, Raft raft) {
        return new Probation(this, rangeId, raft, false, true);
    }

    public void onReplicaGone(long rangeId) {
        replicas.remove(rangeId);
        unsettled.remove(rangeId);
        unnoted.remove(rangeId);
    }

    /** Hears of a heartbeat, or of messages about ranges, and returns whether those may be acted on. */
    public boolean dealsWith(int node, long incarnation) {
        if (diskInDoubt) {
            callers.add(node);
        }
        return heartbeats.isPresentRun(node, incarnation)
                && lockouts.letIn(node, incarnation)
                && check.isVouchedBy(node);
    }

    /** Whether the node may get no vote or acknowledgement, not even one that it asked for earlier. */
    public boolean shutsOut(int node) {
        return lockouts.shutsOut(node);
    }

    /** Call it once the {@link DiskCheck} has had a peer's answer. */
    public void onAnswer(int node) {
        lockouts.onAnswer(node);
    }

    public void tick() {
        reviewSome();
        boolean awaitsBirths = unborn.awaitsBirths();
        if (diskInDoubt || !allLetIn) {
            allLetIn = allLetIn || unsettled.values().stream().allMatch(Probation::isOver);
            if (unsettled.isEmpty() && !(diskInDoubt && awaitsBirths)) {
                diskInDoubt = false;
                settlementDue = true;
            }
        }
        // The doubt about a range that was left behind is only in memory, so the next start must be in doubt too.
        if (settlementDue && unsettled.isEmpty() && !(check.startedInDoubt && unborn.hasUnborn())) {
            settlementDue = false;
            doubtOutlastsRun = false;
            unnoted.clear();
            check.doubts.noteAllSettled();
            claim();
        } else if (!unnoted.isEmpty() && check.maySettleInPart()) {
            // Some may wait for long, and a restart must not put the others in doubt again. One sync serves a tick's.
            check.noteSettled(unnoted, this::claim);
            unnoted.clear();
        }
        lockouts.tick(news, diskInDoubt);
        if (!check.isAccused()) {
            unaccusedNanos = loop.nanoTime();
        }
        check.review();
    }

    private void claim() {
        if (!claimed) {
            claimed = true;
            onSettled.run();
        }
    }

    /** They take turns. A replica that gets a message does not wait for its turn. */
    private void reviewSome() {
        for (int left = Math.min(unsettled.size(), REVIEWED_PER_TICK_MAX); left > 0; left--) {
            Map.Entry<Long, Probation> next = unsettled.firstEntry();
            if (next.getValue().isSettled()) {
                unsettled.remove(next.getKey());
                if (doubtOutlastsRun) {
                    unnoted.add(next.getKey());
                }
            } else {
                unsettled.putLast(next.getKey(), next.getValue());
            }
        }
    }

    /** Whether a range could stop if this node went now. A range's only voter has caught up with nobody. */
    private boolean isNeeded() {
        if (replicas.values().stream().anyMatch(Probation::standsAlone)) {
            return false;
        }
        boolean noticeGiven = loop.nanoTime() - unaccusedNanos > NOTICE_NANOS;
        List<Integer> present = lockouts.present();
        return replicas.values().stream()
                .anyMatch(replica -> replica.isBeyondDoubt() && !(noticeGiven && replica.canBeSparedBy(present)));
    }

    public void hear(PeerNews latest) {
        news = latest;
        latest.helpers().forEach(this::track);
    }

    /** Takes the cluster's nodes, this one included, once the node has looked for those that its disk may not know. */
    public void hearOfAllNodes(List<Integer> nodes) {
        allNodes = nodes;
    }

    /** Empty until they are known. A node that calls counts even before its address is. */
    List<Integer> allNodes() {
        return allNodes.isEmpty()
                ? allNodes
                : Stream.concat(allNodes.stream(), callers.stream()).distinct().toList();
    }

    public boolean isLost(int node) {
        return news.lost().contains(node);
    }

    public boolean mayTakeNewReplicas() {
        return (allLetIn || !diskInDoubt) && !check.isAccused();
    }

    public boolean mayVoteWithoutReplica() {
        return allLetIn && !check.isAccused();
    }

    public Doubts doubts() {
        return check.doubts;
    }

    public @Nullable Alibi alibiWithoutReplica(long rangeId) {
        return lockouts.alibi(rangeId, true);
    }

    public Absences absences() {
        Set<Integer> awaited = new TreeSet<>(lockouts.awaited());
        unsettled.values().forEach(probation -> awaited.addAll(probation.blockers()));
        return new Absences(heartbeats.silentPeers(), List.copyOf(awaited), lockouts.present(), check.accusers());
    }

    /** The nodes that need heartbeats even if they share no range with this one. */
    public Set<Integer> wantedPeers() {
        Set<Integer> wanted = new TreeSet<>(absences().awaited());
        unsettled.values().forEach(probation -> wanted.addAll(probation.wantedPeers()));
        wanted.addAll(lockouts.witnesses());
        wanted.addAll(news.helpers());
        return wanted;
    }

    /** Only an answer that is given after every campaign of before this start has ended can void this node's votes. */
    boolean mayAskLeaders() {
        return loop.nanoTime() - startNanos > FORGOTTEN_VOTES_NANOS;
    }

    /** Returns whether the disk had already leapt. If not, the peers' words must be had again. */
    boolean leapOnce() {
        if (check.hasLeapt()) {
            return true;
        }
        check.leap(loop.nanoTime(), () -> lockouts.present().forEach(heartbeats::beatNow));
        return false;
    }

    void track(int node) {
        if (node != self) {
            heartbeats.track(node);
        }
    }
}
