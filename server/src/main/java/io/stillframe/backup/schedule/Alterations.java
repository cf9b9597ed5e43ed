package io.stillframe.backup.schedule;

import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.meta.Changes;
import java.util.Objects;

/** Carries a running schedule over to other options. Its progress, its hold and its jobs stay, so no moment goes unsaved. */
record Alterations(
        Term term,
        ScheduleStore store,
        HeldHistory held,
        ContinuousSchedules continuous,
        MergingSchedules merging,
        Pruning pruning,
        Lapses lapses) {
    void apply(Schedule before, Schedule asked) {
        Schedule after = asked;
        Changes changes = term.leader().changes();
        if (!after.hasTimetableOf(before)) {
            store.noteReplaced(changes);
            // Or a new timetable would clear the alert of a schedule that goes on failing.
            if (before.missed() == null && lapses.overdueSeconds(before) <= Lapses.ON_TIME.toSeconds()) {
                after = after.withRetimedAt(term.time());
            }
        }
        if (before.incremental() == null && after.incremental() != null && after.lastSuccess() > 0) {
            after = withChangesSaved(after);
        }
        held.put(after, changes).commit();
        if (before.merges() && !after.merges()) {
            merging.stop(after);
        }
        if (before.continuous() && !after.continuous()) {
            new DroppedRounds(
                            term, store, after.location(), store.reachOf(after).saved())
                    .discardSoon();
        }
        if (!Objects.equals(before.options().incremental(), after.options().incremental())) {
            continuous.restart(after.id());
        }
        store.doubt(after.id());
        if (before.keepNanos() != after.keepNanos() || !before.policy().equals(after.policy())) {
            pruning.startOver(after);
        }
    }

    /** For one that took only fulls. It goes on from its newest while that history lasts, and else from a full at once. */
    private Schedule withChangesSaved(Schedule schedule) {
        Schedule next = schedule.withCoveredTo(schedule.lastSuccess(), term.time());
        return held.hasLost(next) ? next.with(JobKind.FULL, next.full().dueAt(term.time())) : next;
    }
}
