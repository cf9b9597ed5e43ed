package io.stillframe.range.clock;

import static io.stillframe.range.clock.Readings.UNKNOWN;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What this node knows of one timeline: a clock that no machine has, defined as the median of its members' clocks.
 *
 * <p>Each member's clock runs at nearly the true rate, and so their median does. Whoever has measured a majority of them
 * can bound it: if a majority show at least x, so does the median, and likewise for at most y. So a timeline needs no
 * leader, and is the same on both sides of a partition. Bounds can also be passed on, widened by the round trip, which
 * serves a node that cannot reach the members. A member whose machine restarts has lost its clock for good, and
 * counts as silent. Only the range loop uses this. See journal/cluster-clock.md.
 */
final class Timeline {
    private static final long SILENCE_NANOS = Duration.ofSeconds(3).toNanos();

    /** A wall clock's reading that took longer than this to arrive is not used. */
    private static final long WALL_DELAY_NANOS_MAX = Duration.ofMillis(500).toNanos();

    /** A member's last answer, with its wall clock minus this node's steady one. */
    private record Sample(Bounds time, long wallOffsetNanos) {}

    private final int self;
    private final Map<Integer, Sample> samples = new TreeMap<>();
    private Charter charter;
    private @Nullable MemberClock own;
    private @Nullable Bounds bounds;
    private boolean contradicted;

    Timeline(int self, Charter charter) {
        this.self = self;
        this.charter = charter;
    }

    Charter charter() {
        return charter;
    }

    /** Null until a majority of the members, or a node that knows, has answered. */
    @Nullable
    Bounds bounds(long nowNanos) {
        return bounds == null ? null : bounds.at(nowNanos);
    }

    /** Whether two findings could not both be true, so that some machine's steady clock has jumped or stood still. */
    boolean isContradicted() {
        return contradicted;
    }

    boolean hasOwnClock() {
        return own != null;
    }

    @Nullable
    MemberClock ownClock() {
        return own;
    }

    void setOwnClock(MemberClock clock) {
        if (own == null) {
            own = clock;
        }
    }

    void dropOwnClock() {
        own = null;
    }

    Readings.Reading reading(long nowNanos) {
        Bounds known = bounds(nowNanos);
        return new Readings.Reading(
                charter,
                known == null ? UNKNOWN : known.earliest(),
                known == null ? UNKNOWN : known.latest(),
                own == null ? UNKNOWN : own.read(nowNanos));
    }

    void hear(int node, Readings.Reading reading, long wallNanos, long askedNanos, long nowNanos) {
        if (charter.members().isEmpty()) {
            charter = reading.charter();
        }
        if (reading.earliest() != UNKNOWN) {
            adopt(Bounds.answered(reading.earliest(), reading.latest(), askedNanos, nowNanos));
        }
        if (reading.memberTime() != UNKNOWN && charter.members().contains(node)) {
            Sample last = samples.get(node);
            boolean late = nowNanos - askedNanos > WALL_DELAY_NANOS_MAX;
            Bounds time = Bounds.answered(reading.memberTime(), reading.memberTime(), askedNanos, nowNanos);
            samples.put(
                    node,
                    new Sample(
                            time,
                            late && last != null
                                    ? last.wallOffsetNanos()
                                    : wallNanos - askedNanos - (nowNanos - askedNanos) / 2));
            findMedian(nowNanos);
        }
    }

    /** Takes in this node's own clock, as if it had asked itself. */
    void hearSelf(long wallNanos, long nowNanos) {
        if (own != null) {
            long time = own.read(nowNanos);
            samples.put(self, new Sample(new Bounds(time, time, nowNanos), wallNanos - nowNanos));
            findMedian(nowNanos);
        }
    }

    /**
     * Keeps this node's clock near the others', since without some of the members the median is known only to lie among
     * the rest. If asked, it moves all of them towards the wall clocks. Call it after {@link #hearSelf}.
     */
    void steer(boolean toWallClocks, long nowNanos) {
        if (own == null) {
            return;
        }
        long time = own.read(nowNanos);
        List<Bounds> members = recentSamples(nowNanos)
                .map(sample -> sample.time().at(nowNanos))
                .toList();
        long earliest =
                members.stream().mapToLong(each -> each.earliest() - time).sum() / members.size();
        long latest = members.stream().mapToLong(each -> each.latest() - time).sum() / members.size();
        long wall = toWallClocks ? wallTime(nowNanos).orElse(time) : time;
        own.steer(new Bounds(time + earliest, time + latest, nowNanos), wall - time);
    }

    /** The latest time that a majority of the members' wall clocks have reached, if so many answer. */
    OptionalLong wallTime(long nowNanos) {
        List<Long> walls = recentSamples(nowNanos)
                .map(sample -> nowNanos + sample.wallOffsetNanos())
                .sorted()
                .toList();
        return walls.size() < charter.majority()
                ? OptionalLong.empty()
                : OptionalLong.of(walls.get(walls.size() - charter.majority()));
    }

    int answeringMembers(long nowNanos) {
        return (int) recentSamples(nowNanos).count();
    }

    private Stream<Sample> recentSamples(long nowNanos) {
        return samples.values().stream()
                .filter(sample -> nowNanos - sample.time().atNanos() < SILENCE_NANOS);
    }

    private void findMedian(long nowNanos) {
        int majority = charter.majority();
        if (samples.size() < majority) {
            return;
        }
        List<Long> earliest = new ArrayList<>();
        List<Long> latest = new ArrayList<>();
        for (Sample sample : samples.values()) {
            earliest.add(sample.time().earliestAt(nowNanos));
            latest.add(sample.time().latestAt(nowNanos));
        }
        Collections.sort(earliest);
        Collections.sort(latest);
        long atLeast = earliest.get(samples.size() - majority);
        long atMost = latest.get(majority - 1);
        narrow(new Bounds(atLeast, atMost, nowNanos));
    }

    /**
     * Another node's bounds lag if its clock has missed a pause. A short one contradicts nothing here, and would cut the true
     * time off these bounds. So bounds that are about as wide as this node's own are left alone.
     */
    private void adopt(Bounds relayed) {
        Bounds known = bounds(relayed.atNanos());
        if (known == null
                || relayed.width() < known.width() / 2
                || relayed.intersection(known).width() < 0) {
            narrow(relayed);
        }
    }

    /** Of two findings that contradict each other the later stands, since time may never go back. */
    private void narrow(Bounds found) {
        Bounds known = bounds(found.atNanos());
        Bounds both = known == null ? found : found.intersection(known);
        if (known != null && both.width() < 0) {
            contradicted = true;
            both = found.earliest() > known.earliest() ? found : known;
        }
        bounds = both;
    }
}
