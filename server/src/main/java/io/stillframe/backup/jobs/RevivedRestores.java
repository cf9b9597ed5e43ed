package io.stillframe.backup.jobs;

import io.stillframe.archive.format.RunningRestore;
import io.stillframe.archive.format.Window;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.JobOutcome;
import io.stillframe.backup.jobs.state.Phase;
import io.stillframe.backup.jobs.state.RestorePlan;
import io.stillframe.backup.work.Totals;
import io.stillframe.protocol.Span;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The restores and imports that a refounded metadata group takes for unfinished, although the backups show that they ended.
 * To undo or repeat one would delete its keys, and every later write of those.
 *
 * @param saved the restores that the backups note
 * @param through the time of the newest backup, or 0
 */
public record RevivedRestores(JobCoordinator coordinator, List<RunningRestore> saved, long through) {

    private static final String REASON =
            "it had ended before the metadata group was lost, and how it ended is no longer on record";

    public boolean areAnyIn(List<Span> spans) {
        return !in(spans).isEmpty();
    }

    /** Ends them as of the newest backup, and leaves their keys as they are. */
    public void endIn(List<Span> spans) {
        for (Job job : in(spans)) {
            Job ended = job.plan() instanceof RestorePlan plan
                    ? job.with(plan.withVisibleAt(endOf(job).orElseThrow()))
                    : job;
            coordinator.save(ended.with(new JobOutcome(JobState.UNKNOWN, through, Totals.NONE, REASON, null))
                    .in(Phase.ENDED));
        }
    }

    private List<Job> in(List<Span> spans) {
        return coordinator.unfinished().stream()
                .filter(job -> job.kind().loadsKeys()
                        && spans.stream().anyMatch(job.order().span()::overlaps))
                // One that has fixed its end only lifts its fence, and may really be doing so.
                .filter(job -> !(job.plan() instanceof RestorePlan plan
                        && plan.visibleAt().isPresent()))
                .filter(job -> endOf(job).isPresent())
                .toList();
    }

    private OptionalLong endOf(Job job) {
        Window own = job.restoreWindow();
        Optional<Window> noted = saved.stream()
                .filter(restore -> restore.span().overlaps(job.order().span()))
                .map(RunningRestore::window)
                .filter(window -> own == null ? window.first() >= job.startedAt() : window.first() == own.first())
                .min(Comparator.comparingLong(Window::first));
        if (noted.isPresent()) {
            return noted.get().last() < through ? OptionalLong.of(noted.get().last() + 1) : OptionalLong.empty();
        }
        // A backup at a time inside its window would have noted it.
        return own != null && through > 0 && own.first() <= through
                ? OptionalLong.of(own.first() + 1)
                : OptionalLong.empty();
    }
}
