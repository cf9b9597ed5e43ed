package io.stillframe.backup.schedule;

import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.jobs.Coordinator;
import io.stillframe.backup.jobs.Job;
import io.stillframe.backup.jobs.Phase;
import io.stillframe.backup.jobs.Term;
import io.stillframe.backup.work.Trouble;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** After each success, deletes the backups that no kept restore point needs, and what ended jobs left behind. */
final class Pruning {
    private final Term term;
    private final Coordinator coordinator;
    private final Set<Long> requested = new HashSet<>();
    private final Map<Long, String> failures = new HashMap<>();
    private boolean running;

    Pruning(Term term, Coordinator coordinator) {
        this.term = term;
        this.coordinator = coordinator;
    }

    void request(long schedule) {
        requested.add(schedule);
    }

    void forget(long schedule) {
        requested.remove(schedule);
        failures.remove(schedule);
    }

    @Nullable
    String failure(long schedule) {
        return failures.get(schedule);
    }

    /** One at a time, so that a hung destination takes one worker and no more. */
    void runIfDue(Schedule schedule) {
        if (running || !requested.contains(schedule.id()) || jobsUsing(schedule).anyMatch(Pruning::mayNeedAnyBackup)) {
            return;
        }
        running = true;
        requested.remove(schedule.id());
        String clusterId = term.cluster().clusterId();
        long keepFrom = keepFrom(schedule);
        Predicate<String> ended = coordinator.endedJobNames();
        term.archives()
                .run(schedule.location(), archive -> {
                    if (schedule.keepNanos() > 0) {
                        archive.prune(clusterId, keepFrom);
                    }
                    archive.unfinished().stream().filter(ended).forEach(archive::removeLeftovers);
                })
                .whenComplete((_, failure) -> {
                    running = false;
                    failures.compute(
                            schedule.id(),
                            (_, _) ->
                                    failure == null ? null : Trouble.of(failure).reason());
                });
    }

    /** A restore may read any backup, and an incremental that is preparing has yet to say which one it follows. */
    private static boolean mayNeedAnyBackup(Job job) {
        return job.kind() == JobKind.RESTORE || (job.kind() == JobKind.INCREMENTAL && job.phase() == Phase.PREPARING);
    }

    /** A slow incremental must still have something to follow when it completes. */
    private long keepFrom(Schedule schedule) {
        return jobsUsing(schedule)
                .filter(job -> job.kind() == JobKind.INCREMENTAL)
                .mapToLong(job -> job.plan().from())
                .reduce(term.time() - schedule.keepNanos(), Math::min);
    }

    private Stream<Job> jobsUsing(Schedule schedule) {
        String uri = schedule.location().uri();
        return coordinator.unfinished().stream()
                .filter(job -> job.kind() != JobKind.FINGERPRINT
                        && job.order().collection().uri().equals(uri));
    }
}
