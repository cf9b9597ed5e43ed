package io.stillframe.range.clock;

import io.stillframe.environment.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The timelines that bind this node, from which it sets its {@link ClusterClock}. Usually there is one.
 *
 * <p>A {@link Timeline} cannot gain members or jump, so for either it is replaced. The new one is first <i>offered</i>,
 * so that nodes can measure it. Then it <i>binds</i>: a node's writes obey both, stamped above both and revealed once both
 * have passed. When no node can take a write any more without knowing of the new one, that is <i>established</i>, and
 * all earlier ones are dropped. Any two writers thus have a timeline in common, however many replacements are begun at
 * once or given up. Only the range loop uses this. See journal/cluster-clock.md.
 */
public final class Timelines {
    /**
     * This long after a majority of a timeline's members have lost their clocks, nobody takes writes by it: the bounds
     * of every node, even helped by all others, have widened by 2.1 ms a second, to over {@link ClusterClock#WIDTH_MAX}.
     */
    public static final Duration HOLDOVER = Duration.ofMinutes(10);

    /** Nodes take turns at replacing a timeline, but two may go at once, and neither must undo the other's work. */
    private static final int OFFERS_MAX = 6;

    private final int self;
    private final Environment environment;
    private final ClusterClock clock;
    private final NavigableMap<Long, Timeline> binding = new TreeMap<>();
    private final SequencedMap<Long, Timeline> offered = new LinkedHashMap<>();
    private final WallLead wallLead = new WallLead();
    private final PossibleLag lag = new PossibleLag();
    private final Contacts contacts = new Contacts();
    private List<Long> bindingIds = List.of();
    private long established = Charter.NONE;
    private long floor;
    private long newestLogged;
    private volatile long largeLeadNanos;
    private @Nullable ClockMemo memo;
    private boolean resumed;
    private @Nullable MemberClock givenUp;

    /**
     * Bounds on a timeline that was replaced without this node, for as long as they prove the present one to be behind.
     * Machines that rebooted while it was cut off go on from where they had stopped.
     */
    private @Nullable Bounds leftBehind;

    /** Whether the others are on probation. If not, they give out lifetimes, which a jump would cut short. */
    private final PossibleLag othersLag = new PossibleLag();

    private @Nullable TickNote lastRun;

    public Timelines(int self, Environment environment, ClusterClock clock) {
        this.self = self;
        this.environment = environment;
        this.clock = clock;
    }

    /** Takes up the timelines that bound this node when it last ran, and its clock if the memo still has that. */
    public void resume(List<Charter> saved, ClockMemo newMemo, @Nullable TickNote note) {
        lastRun = note;
        saved.forEach(this::bind);
        ClockMemo.Kept kept = newMemo.read(environment.steadyNanos());
        Timeline timeline = kept == null ? null : binding.get(kept.timeline());
        if (kept != null && timeline != null && timeline.charter().members().contains(self)) {
            timeline.setOwnClock(kept.clock());
            establish(timeline.charter(), kept.floor());
            resumed = true;
        }
        memo = newMemo;
        remember();
    }

    /** Whether this node's clock in the established timeline stems from one that it kept through its restart. */
    public boolean isResumed() {
        return resumed && ownClock() != null;
    }

    /** For good. Once a majority of a timeline's members have no clock, its {@link #HOLDOVER} begins. */
    public void giveUpClocks() {
        if (isResumed()) {
            givenUp = ownClock();
        }
        binding.values().forEach(Timeline::dropOwnClock);
        remember();
    }

    /** What a clock that was given up, or left behind, shows, or 0. It bounds no time, but can refute wall clocks. */
    public long givenUpTime() {
        if (leftBehind != null) {
            return leftBehind.at(environment.steadyNanos()).middle();
        }
        return givenUp == null ? 0 : givenUp.read(environment.steadyNanos());
    }

    /** The latest time that the ticks since this node last ran allow, or 0. */
    public long latestByTicks() {
        return lastRun == null ? 0 : lastRun.latestAt(environment.boot(), environment.steadyNanos());
    }

    /** The latest that the time can be, if this node's ticks prove that the established timeline is behind, or else 0. */
    public long latestIfBehind() {
        return leftBehind != null && isProvenBehind() ? leftBehind.latestAt(environment.steadyNanos()) : 0;
    }

    /** How far this node saw the wall clocks ahead of cluster time when it last ran, if they may still be. */
    public long earlierLeadNanos() {
        return lastRun == null ? 0 : lastRun.lastingLeadNanos(environment.wallNanos());
    }

    /** Null unless this node knows cluster time, and that does not lag. Any thread may call this. */
    public @Nullable TickNote tickNote() {
        return clock.isOrdered() && clock.mayStampWrites() && !clock.mayLag()
                ? new TickNote(environment.boot(), environment.steadyNanos(), clock.now(), largeLeadNanos)
                : null;
    }

    /** From now on wall clocks do not set cluster time, so it has no outage to take up. */
    public void settle() {
        lag.settle();
        publish();
    }

    /** Every frame to a peer names these, so that no lease can rest on this node without its holder's knowing them. */
    public List<Long> bindingIds() {
        return bindingIds;
    }

    /** Starts measuring a timeline that may come to bind. */
    public void offer(Charter charter) {
        if (charter.id() > established && find(charter.id()) == null) {
            offered.put(charter.id(), new Timeline(self, charter));
            if (offered.size() > OFFERS_MAX) {
                offered.pollFirstEntry();
            }
        }
    }

    /** Gives this node a clock in an offered draft: the present time, if it knows that and it is later. */
    public void joinDraft(long id, long startTime) {
        Timeline timeline = find(id);
        if (timeline != null) {
            long nowNanos = environment.steadyNanos();
            Bounds current = establishedBounds(nowNanos);
            long time = current == null ? startTime : Math.max(startTime, current.middle());
            timeline.setOwnClock(new MemberClock(time, nowNanos));
            timeline.hearSelf(environment.wallNanos(), nowNanos);
        }
    }

    /**
     * Gives this node its clock in an offered timeline, this far ahead of a draft that it has bounds on. It must be told
     * only once, or a restart would reset the clock.
     */
    public void becomeMember(long id, long draftId, long leadNanos) {
        Timeline timeline = find(id);
        Timeline draft = find(draftId);
        long nowNanos = environment.steadyNanos();
        Bounds bounds = draft == null ? null : draft.bounds(nowNanos);
        if (timeline != null && bounds != null) {
            timeline.setOwnClock(new MemberClock(bounds.middle() + leadNanos, nowNanos));
            timeline.hearSelf(environment.wallNanos(), nowNanos);
        }
    }

    /** How far its members' wall clocks are ahead of a timeline, once all of them have answered. */
    public OptionalLong wallLead(long id) {
        Timeline timeline = find(id);
        long nowNanos = environment.steadyNanos();
        Bounds bounds = timeline == null ? null : timeline.bounds(nowNanos);
        if (timeline == null
                || bounds == null
                || timeline.answeringMembers(nowNanos)
                        < timeline.charter().members().size()) {
            return OptionalLong.empty();
        }
        return OptionalLong.of(timeline.wallTime(nowNanos).orElseThrow() - bounds.middle());
    }

    /** Returns whether the timeline was new to this node, and has yet to be measured. */
    public boolean bind(Charter charter) {
        long id = charter.id();
        if (id < established || binding.containsKey(id)) {
            return false;
        }
        Timeline known = offered.remove(id);
        binding.put(id, known == null ? new Timeline(self, charter) : known);
        bindingIds = List.copyOf(binding.keySet());
        publish();
        return !isMeasured(id);
    }

    /** Drops the timelines before this one. Writes that obeyed only those were stamped no higher than the floor. */
    public void establish(Charter charter, long newFloor) {
        if (charter.id() <= established) {
            return;
        }
        if ((charter.id() & Charter.SETTLED) != 0) {
            // Lifetimes may have been given by it, which a jump would cut short.
            leftBehind = null;
        } else if (leftBehind == null) {
            leftBehind = boundsByOwnTicks();
        }
        bind(charter);
        established = charter.id();
        givenUp = null;
        resumed &= ownClock() != null;
        floor = Math.max(floor, newFloor);
        clock.stampAbove(floor);
        binding.headMap(established).clear();
        bindingIds = List.copyOf(binding.keySet());
        offered.keySet().removeIf(id -> id < established);
        publish();
        remember();
    }

    /** Takes note of the newest timestamp in a range's log. Any range loop may call this. */
    public synchronized void noteLogged(long timestamp) {
        newestLogged = Math.max(newestLogged, timestamp);
    }

    public boolean isMeasured(long id) {
        Timeline timeline = find(id);
        return timeline != null && timeline.bounds(environment.steadyNanos()) != null;
    }

    /** The timelines that are offered or bind. */
    public List<Charter> charters() {
        return all().stream().map(Timeline::charter).toList();
    }

    public Readings readings() {
        long nowNanos = environment.steadyNanos();
        List<Readings.Reading> readings =
                all().stream().map(timeline -> timeline.reading(nowNanos)).toList();
        return new Readings(environment.wallNanos(), established, floor, readings);
    }

    /** Takes in the answer to a question that was asked at that reading of this node's steady clock. */
    public void hear(int node, Readings answer, long askedNanos) {
        long nowNanos = environment.steadyNanos();
        contacts.note(node, askedNanos);
        lag.hear(node, answer.wallNanos(), nowNanos);
        othersLag.hear(node, answer.wallNanos(), nowNanos);
        for (Readings.Reading reading : answer.timelines()) {
            if (reading.charter().id() == answer.established()) {
                establish(reading.charter(), answer.floor());
            }
            Timeline timeline = find(reading.charter().id());
            if (timeline != null) {
                timeline.hear(node, reading, answer.wallNanos(), askedNanos, nowNanos);
            }
        }
        publish();
    }

    /** Call it several times a second. */
    public void tick() {
        long nowNanos = environment.steadyNanos();
        all().forEach(timeline -> timeline.hearSelf(environment.wallNanos(), nowNanos));
        Timeline current = binding.get(established);
        Bounds bounds = establishedBounds(nowNanos);
        if (current != null && bounds != null) {
            current.wallTime(nowNanos)
                    .ifPresent(wall ->
                            wallLead.note(wall - Math.clamp(wall, bounds.earliest(), bounds.latest()), nowNanos));
        }
        largeLeadNanos = wallLead.nanos() > WallLead.LAG_MIN.toNanos() ? wallLead.nanos() : 0;
        binding.values().forEach(timeline -> timeline.steer(wallLead.isBelieved(), nowNanos));
        remember();
        publish();
    }

    /**
     * The latest that this node can have logged, or taken to be past by any of its timelines. Without bounds, its own
     * clock still tells how much time has passed.
     */
    public long reached() {
        long nowNanos = environment.steadyNanos();
        MemberClock own = isMeasured(established) ? null : ownClock();
        long known = own == null ? clock.now() : Math.max(clock.now(), own.read(nowNanos));
        if (leftBehind != null && isProvenBehind()) {
            known = Math.max(known, leftBehind.earliestAt(nowNanos));
        }
        return binding.values().stream()
                .flatMap(timeline -> Stream.ofNullable(timeline.bounds(nowNanos)))
                .mapToLong(Bounds::earliest)
                .reduce(Math.max(known, newestLogged), Math::max);
    }

    public Standing standing() {
        Timeline current = binding.get(established);
        return new Standing(
                binding.values().stream().map(Timeline::charter).toList(),
                established,
                all().stream()
                        .filter(Timeline::hasOwnClock)
                        .map(timeline -> timeline.charter().id())
                        .toList(),
                isMeasured(established),
                current != null && (current.isContradicted() || isOvertaken() || isProvenBehind()),
                current == null ? 0 : current.answeringMembers(environment.steadyNanos()),
                wallLead.nanos(),
                wallLead.dueJumpNanos());
    }

    /**
     * Whether entries were stamped by another timeline, so far ahead that writes would wait long for this one. That
     * happens when nodes that saw different wall clocks started the cluster's time at once.
     */
    private boolean isOvertaken() {
        Bounds bounds = establishedBounds(environment.steadyNanos());
        return bounds != null && newestLogged - bounds.latest() > 2 * ClusterClock.WIDTH_MAX.toNanos();
    }

    private boolean isProvenBehind() {
        return leftBehind != null && isMeasured(established);
    }

    /** Null unless this node has kept the settled time, in its process or through a restart. */
    private @Nullable Bounds boundsByOwnTicks() {
        Bounds bounds = lag.isSettled() ? establishedBounds(environment.steadyNanos()) : null;
        MemberClock kept = isResumed() ? ownClock() : givenUp;
        if (bounds != null || kept == null) {
            return bounds;
        }
        long time = kept.read(kept.steeredNanos());
        return new Bounds(time, time, kept.steeredNanos());
    }

    private @Nullable MemberClock ownClock() {
        Timeline current = binding.get(established);
        return current == null ? null : current.ownClock();
    }

    private void remember() {
        // After a restart, a clock that lags would pass for proof that there was no outage.
        MemberClock own = clock.mayLag() && !resumed ? null : ownClock();
        if (memo != null) {
            memo.write(own == null ? null : new ClockMemo.Kept(established, floor, own));
        }
    }

    private @Nullable Timeline find(long id) {
        return binding.containsKey(id) ? binding.get(id) : offered.get(id);
    }

    private List<Timeline> all() {
        List<Timeline> all = new ArrayList<>(binding.values());
        all.addAll(offered.values());
        return all;
    }

    private @Nullable Bounds establishedBounds(long nowNanos) {
        Timeline current = binding.get(established);
        return current == null ? null : current.bounds(nowNanos);
    }

    /** After a reboot no timeline is known to be established, and the floor is unknown until one is. */
    private void publish() {
        if (binding.isEmpty()) {
            return;
        }
        long nowNanos = environment.steadyNanos();
        Bounds union = establishedBounds(nowNanos);
        if (leftBehind != null
                && union != null
                && (leftBehind.earliestAt(nowNanos) - union.latest() <= WallLead.TOLERANCE.toNanos()
                        || othersLag.review(union.earliest(), nowNanos).isEmpty())) {
            leftBehind = null;
        }
        for (Timeline timeline : binding.values()) {
            Bounds bounds = timeline.bounds(nowNanos);
            union = union == null || bounds == null ? null : union.union(bounds);
        }
        boolean knowsTime = union != null && union.width() <= ClusterClock.WIDTH_MAX.toNanos();
        clock.setCutOff(!knowsTime
                && !binding.values().stream()
                        .allMatch(timeline -> contacts.reachHalfOf(timeline.charter(), self, nowNanos)));
        lag.hear(self, environment.wallNanos(), nowNanos);
        OptionalLong trueTime = isProvenBehind()
                ? OptionalLong.of(latestIfBehind())
                : lag.review(union != null ? union.earliest() : clock.now(), nowNanos);
        clock.setLag(trueTime, union, nowNanos);
        clock.setBounds(union, binding.size() == 1 ? binding.firstKey() : Charter.NONE, nowNanos);
    }
}
