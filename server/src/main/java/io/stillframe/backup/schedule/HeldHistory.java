package io.stillframe.backup.schedule;

import io.stillframe.backup.jobs.ledger.Protections;
import io.stillframe.backup.jobs.ledger.ReadTimes;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.meta.Changes;
import io.stillframe.meta.Protection;
import io.stillframe.meta.Setting;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * The history that schedules keep from being collected: from the end of what can be restored, until something saves it.
 * A hold follows from the schedule's row, today's settings and the disks alone. No event sets or ends one.
 */
final class HeldHistory {
    /** A schedule makes an extra run when only this part of {@code history.max-hold} is left. */
    private static final int LAST_PART_OF_HOLD = 10;

    private final Term term;
    private final ReadTimes times;
    private final Protections protections;
    private final ScheduleStore store;
    private final ContinuousSchedules continuous;

    /** By schedule, the start of the unsaved history for which this term has made an extra run. */
    private final Map<Long, Long> lastChances = new HashMap<>();

    HeldHistory(Term term, ReadTimes times, ScheduleStore store, ContinuousSchedules continuous) {
        this.term = term;
        this.times = times;
        this.protections = new Protections(term, times);
        this.store = store;
        this.continuous = continuous;
    }

    /** Adds the row and its hold to one commit, so that there is no moment without a hold. */
    Changes put(Schedule schedule, Changes changes) {
        return hold(schedule, store.put(schedule, changes));
    }

    /** Follows the settings, the disks and the rounds. */
    void keepUpToDate(Schedule schedule) {
        if (!store.holdOf(schedule.id()).equals(neededBy(schedule))) {
            hold(schedule, term.leader().changes()).commit();
        }
    }

    /** Whether history was collected that the schedule has not saved. */
    boolean hasLost(Schedule schedule) {
        return coversEveryMoment(schedule)
                && !isRetained(store.reachOf(schedule).saved());
    }

    /** Whether an incremental must start now, since the hold is about to end. It says so once for the same history. */
    boolean takeLastChance(Schedule schedule) {
        long end = schedule.heldFrom();
        boolean due = hasLastChance(schedule)
                && (protections.diskObjection(end) != null
                        || expiryOf(schedule, end) - term.time() < maxHold().toNanos() / LAST_PART_OF_HOLD);
        if (due) {
            lastChances.put(schedule.id(), end);
        }
        return due;
    }

    /** A continuous schedule starts a job by itself whenever its rounds fall behind. */
    private boolean hasLastChance(Schedule schedule) {
        return coversEveryMoment(schedule)
                && schedule.chained()
                && !schedule.paused()
                && !schedule.continuous()
                && isRetained(schedule.heldFrom())
                && !Objects.equals(lastChances.get(schedule.id()), schedule.heldFrom());
    }

    private long expiryOf(Schedule schedule, long end) {
        return term.runningTime().after(Math.max(schedule.heldSince(), end), maxHold());
    }

    private Duration maxHold() {
        return term.leader().settings().get(Setting.HISTORY_MAX_HOLD);
    }

    private Changes hold(Schedule schedule, Changes changes) {
        return neededBy(schedule)
                .map(changes::protect)
                .orElseGet(() -> changes.release(ScheduleStore.owner(schedule.id())));
    }

    /** From the oldest of its ends that may be held. Giving up one opens a gap, or leaves rounds unfolded. */
    private Optional<Protection> neededBy(Schedule schedule) {
        if (!coversEveryMoment(schedule)) {
            return Optional.empty();
        }
        LongStream ends = LongStream.of(
                schedule.heldFrom(),
                schedule.lastSuccess(),
                continuous.neededFrom(schedule),
                store.reachOf(schedule).saved());
        return LongStream.concat(ends, continuous.startsUnderWay(schedule))
                .sorted()
                .filter(end -> isRetained(end) && disksAllow(schedule, end))
                .mapToObj(end -> new Protection(
                        ScheduleStore.owner(schedule.id()), times.historyFor(end), expiryOf(schedule, end)))
                .filter(hold -> hold.expiresAt() > term.time())
                .findFirst();
    }

    /** Rounds that keep up need only the last few minutes, which even a nearly full disk must grant. */
    private boolean disksAllow(Schedule schedule, long end) {
        return protections.diskObjection(end) == null
                || hasLastChance(schedule)
                || (schedule.continuous() && continuous.keepsUp(schedule) && end >= continuous.neededFrom(schedule));
    }

    /** Whether a backup can still start at the timestamp. */
    private boolean isRetained(long timestamp) {
        return times.historyFor(timestamp) >= term.leader().gcThreshold();
    }

    private static boolean coversEveryMoment(Schedule schedule) {
        return schedule.incremental() != null && schedule.lastSuccess() > 0;
    }
}
