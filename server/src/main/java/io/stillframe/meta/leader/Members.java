package io.stillframe.meta.leader;

import io.stillframe.meta.Changes;
import io.stillframe.meta.Founding;
import io.stillframe.meta.Join;
import io.stillframe.meta.Member;
import io.stillframe.meta.MetaTable;
import io.stillframe.meta.NodeStatus;
import io.stillframe.meta.calls.Internal;
import io.stillframe.meta.calls.ReportPeriod;
import io.stillframe.meta.placement.Topology;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.range.ApplyDelays;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The leader's record of which nodes belong to the cluster, and which of them it hears from. */
final class Members {

    static final String TABLE = "meta.nodes";

    /** How late a report may be before its node counts as down. */
    private static final long GRACE_NANOS = Duration.ofSeconds(3).toNanos();

    /** Of a longer gap between two reviews, the leader was frozen or had no lease for the rest. */
    private static final long REVIEW_GAP_NANOS_MAX =
            Fitness.REVIEW_PERIOD.multipliedBy(2).toNanos();

    private final Rows rows;
    private final Loop loop;
    private final MetaTable<Member> table;
    private final TreeMap<Integer, Member> byId = new TreeMap<>();
    private final TreeMap<Long, Member> byVersion = new TreeMap<>();
    private final Map<Integer, Heard> heard = new HashMap<>();
    private final long termStartNanos;
    private long reviewedNanos;

    /** How long this leader had listened for reports in this term, as of {@link #reviewedNanos}. */
    private long listenedNanos;

    /** {@code sinceNanos} is when the present run of reports began. */
    private record Heard(long sinceNanos, long lastNanos, long listenedNanos, Internal.NodeFigures figures) {}

    Members(Rows rows, Loop loop) {
        this.rows = rows;
        this.loop = loop;
        termStartNanos = loop.nanoTime();
        reviewedNanos = termStartNanos;
        table = rows.table(TABLE, Member.class);
        table.rows().values().forEach(this::index);
    }

    void found(Founding founding, Changes changes) {
        founding.founders().forEach(founder -> save(founder, changes));
    }

    Member get(int id) {
        Member member = byId.get(id);
        if (member == null) {
            throw new StillframeException(ErrorCode.ERR, "there is no node " + id + "; see `stillframe node list`");
        }
        return member;
    }

    Collection<Member> all() {
        return byId.values();
    }

    List<Member> changedAfter(long version) {
        return List.copyOf(byVersion.tailMap(version, false).values());
    }

    Member join(Join request) {
        for (Member member : all()) {
            if (member.token().equals(request.token())) {
                return member;
            }
        }
        int id = byId.lastKey() + 1;
        settleAt(new Member(id, request.token(), request.address(), request.zone(), NodeStatus.State.ACTIVE, 0));
        heard.put(id, new Heard(loop.nanoTime(), loop.nanoTime(), listenedNanos(), Internal.NodeFigures.NONE));
        return get(id);
    }

    /** Notes a sign of life, and with it any new address or zone. */
    void hear(Internal.Report report) {
        Member known = get(report.node());
        if (known.state() == NodeStatus.State.REMOVED) {
            return;
        }
        boolean moved = !known.address().equals(report.address());
        if (moved && isLive(known.id())) {
            throw stillRunning(known);
        }
        // A node that was taken to be replaced is back if the right disk was only missing for a while.
        boolean back = known.state() == NodeStatus.State.REPLACED;
        if (moved || back || !known.zone().equals(report.zone())) {
            NodeStatus.State state = back ? NodeStatus.State.ACTIVE : known.state();
            settleAt(new Member(known.id(), known.token(), report.address(), report.zone(), state, 0));
        } else if (known.dead()) {
            save(known.withDead(false));
        }
        Heard last = heard.get(known.id());
        long sinceNanos = last != null && isLive(known.id()) ? last.sinceNanos() : loop.nanoTime();
        heard.put(known.id(), new Heard(sinceNanos, loop.nanoTime(), listenedNanos(), report.figures()));
    }

    /** A node that was lost just before another returned still counts as live for some seconds. */
    boolean isHeardSinceReturnOf(int returned, int id) {
        Heard of = heard.get(returned);
        Heard last = heard.get(id);
        return of != null && last != null && isLive(returned) && isLive(id) && last.lastNanos() - of.sinceNanos() >= 0;
    }

    void setState(int id, NodeStatus.State state) {
        save(get(id).withState(state));
    }

    /** Every node keeps this on disk, since after a power cut a dead node and a late one are equally silent. */
    void noteDeaths(Duration deadAfter) {
        listenedNanos = listenedNanos();
        reviewedNanos = loop.nanoTime();
        List<Member> died = all().stream()
                .filter(member -> member.state().mayReturn() && !member.dead())
                .filter(member -> !isLive(member.id()) && isMissedFor(member.id(), deadAfter))
                .toList();
        died.forEach(member -> save(member.withDead(true)));
    }

    boolean isLive(int id) {
        Member member = byId.get(id);
        return member != null
                && member.state().mayReturn()
                && silentNanos(id) < ReportPeriod.nanos(byId.size()) + GRACE_NANOS;
    }

    /** Whether the node has been given up on, for now or for good. */
    boolean isLost(int id) {
        Member member = get(id);
        return member.dead() || !member.state().mayReturn();
    }

    /** How many of the nodes are in this one's zone, and not lost. */
    long inZoneOf(int id, List<Integer> nodes) {
        String zone = get(id).zone();
        return nodes.stream()
                .filter(other -> !isLost(other) && get(other).zone().equals(zone))
                .count();
    }

    /** The ids of the live nodes, for a caller that asks about every range. */
    BitSet live() {
        BitSet live = new BitSet();
        byId.keySet().forEach(id -> live.set(id, isLive(id)));
        return live;
    }

    Internal.NodeFigures figures(int id) {
        Heard last = heard.get(id);
        return last != null && isLive(id) ? last.figures() : Internal.NodeFigures.NONE;
    }

    /** What each live node last reported, unless it wants no leases. */
    Map<Integer, ApplyDelays> applyDelays() {
        return live().stream()
                .filter(id -> figures(id).appetite() != Internal.Appetite.NONE)
                .boxed()
                .collect(Collectors.toMap(id -> id, id -> figures(id).applyDelays()));
    }

    Topology topology(Duration deadAfter, LeaseRamp ramp) {
        return new Topology(all().stream().map(m -> placed(m, deadAfter, ramp)).toList());
    }

    private Topology.Node placed(Member member, Duration deadAfter, LeaseRamp ramp) {
        int id = member.id();
        Internal.NodeFigures figures = figures(id);
        boolean leaving = member.state() != NodeStatus.State.ACTIVE
                || isMissedFor(id, deadAfter)
                || figures.disk().full();
        boolean willing = !leaving && figures.takesLeases();
        return new Topology.Node(
                id,
                member.zone(),
                isLive(id),
                leaving,
                willing && !figures.disk().nearlyFull(),
                willing && figures.disk().nearlyFull(),
                willing && figures.appetite() == Internal.Appetite.MORE ? ramp.leasesMax(id) : 0,
                figures.appetite() == Internal.Appetite.NONE ? 0 : ramp.leasesKept(id));
    }

    /**
     * Saves a member at its address. A new disk there, or one that is back, takes the place of whichever node had it. A member
     * that has moved shows nothing of that node, which may have moved too, and whose peers must still count on its disk.
     */
    private void settleAt(Member member) {
        Member known = byId.get(member.id());
        boolean moves = known != null && !known.address().equals(member.address());
        List<Member> previous = all().stream()
                .filter(other -> other.id() != member.id() && other.state().mayReturn())
                .filter(other -> other.address().equals(member.address()))
                .toList();
        for (Member other : previous) {
            if (isLive(other.id())) {
                throw stillRunning(other);
            }
        }
        Changes changes = rows.changes();
        if (!moves) {
            previous.forEach(other -> save(other.withState(NodeStatus.State.REPLACED), changes));
        }
        save(member, changes);
        changes.commit();
    }

    private static StillframeException stillRunning(Member member) {
        return new StillframeException(
                ErrorCode.OVERLOADED,
                "node %d was running at %s a moment ago; two nodes cannot share an address or a data directory"
                        .formatted(member.id(), member.address()));
    }

    /** A leader that was absent itself cannot hold that time against the others. */
    private boolean isMissedFor(int id, Duration duration) {
        Heard last = heard.get(id);
        return listenedNanos() - (last == null ? 0 : last.listenedNanos()) > duration.toNanos();
    }

    private long listenedNanos() {
        return listenedNanos + Math.min(loop.nanoTime() - reviewedNanos, REVIEW_GAP_NANOS_MAX);
    }

    long silentNanos(int id) {
        Heard last = heard.get(id);
        return loop.nanoTime() - (last == null ? termStartNanos : last.lastNanos());
    }

    private void save(Member member) {
        Changes changes = rows.changes();
        save(member, changes);
        changes.commit();
    }

    private void save(Member member, Changes changes) {
        long version = byVersion.isEmpty() ? 1 : byVersion.lastKey() + 1;
        Member row = member.withVersion(version);
        index(row);
        changes.put(table, Integer.toString(row.id()), row);
    }

    private void index(Member member) {
        Member old = byId.put(member.id(), member);
        if (old != null) {
            byVersion.remove(old.version());
        }
        byVersion.put(member.version(), member);
    }
}
