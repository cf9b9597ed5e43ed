package io.stillframe.backup.schedule;

import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.jobs.Coordinator;
import io.stillframe.backup.jobs.Term;
import io.stillframe.backup.work.Trouble;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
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
        if (running || !requested.contains(schedule.id()) || isBeingRestored(schedule)) {
            return;
        }
        running = true;
        requested.remove(schedule.id());
        String clusterId = term.cluster().clusterId();
        long keepFrom = term.time() - schedule.keepNanos();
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

    private boolean isBeingRestored(Schedule schedule) {
        return coordinator.unfinished().stream()
                .anyMatch(job -> job.kind() == JobKind.RESTORE
                        && job.order()
                                .collection()
                                .uri()
                                .equals(schedule.location().uri()));
    }
}
