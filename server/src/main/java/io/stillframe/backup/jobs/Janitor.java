package io.stillframe.backup.jobs;

import io.stillframe.archive.Archive;
import io.stillframe.archive.format.Window;
import io.stillframe.backup.export.DestinationCheck;
import io.stillframe.backup.jobs.state.BackupPlan;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.JobStore;
import io.stillframe.backup.jobs.state.KnownSaved;
import io.stillframe.backup.jobs.state.Order;
import io.stillframe.backup.jobs.state.Phase;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.Trouble;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Clears up after ended jobs: their checkpoints, the files of their failed attempts, and at last their rows. */
final class Janitor {
    private static final Logger LOG = LoggerFactory.getLogger(Janitor.class);
    private static final Duration PERIOD = Duration.ofSeconds(1);

    /** A node that missed the end of the job has stopped writing by then. */
    private static final Duration SWEEP_AFTER = Duration.ofSeconds(15);

    private static final Duration SWEEP_RETRY = Duration.ofMinutes(1);
    private static final Duration KEEP_ROWS_FOR = Duration.ofDays(14);
    private static final int ENDED_ROWS_MAX = 500;
    private static final int WITNESSES_MAX = 32;

    private final Term term;
    private final JobStore store;
    private final Map<Long, Long> sweepAtNanos = new HashMap<>();
    private final Set<String> urisBeingSwept = new HashSet<>();
    private final Chore<Job> chore = new Chore<>(job -> "clearing up after job " + job.id(), this::clearUp);
    private int surplusRows;
    private Set<Long> witnesses = Set.of();

    Janitor(Term term, JobStore store) {
        this.term = term;
        this.store = store;
    }

    void start() {
        term.leader().repeat(PERIOD, this::clearUpAll);
        term.leader().addWarnings(chore::warnings);
    }

    private void clearUpAll() {
        List<Job> ended = store.all().stream().filter(Job::hasEnded).toList();
        surplusRows = ended.size() - ENDED_ROWS_MAX;
        witnesses = witnessesAmong(ended);
        chore.runFor(ended);
    }

    /** The newest backup in each collection. Without its row, a restore could not tell that backups are lost. */
    private Set<Long> witnessesAmong(List<Job> ended) {
        Set<List<String>> seen = new HashSet<>();
        return ended.stream()
                .filter(job -> job.kind().isBackup())
                .flatMap(job -> KnownSaved.of(job, term.cluster().clusterId()).stream()
                        .map(sighting -> Map.entry(job.id(), sighting)))
                .sorted(Comparator.comparingLong(witness -> -witness.getValue().asOf()))
                .filter(witness -> seen.add(
                        List.of(witness.getValue().uri(), witness.getValue().cluster())))
                .limit(WITNESSES_MAX)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    private void clearUp(Job job) {
        boolean expired = surplusRows-- > 0 || term.runningTime().isOlder(endOf(job), KEEP_ROWS_FOR);
        if (store.deleteCheckpoints(job.id())) {
            return;
        }
        if (expired && !isRestoreInHistory(job) && !witnesses.contains(job.id())) {
            sweepAtNanos.remove(job.id());
            store.delete(job);
        } else if (!job.swept() && job.kind().isBackup()) {
            sweepIfDue(job);
        }
    }

    private static long endOf(Job job) {
        return job.outcome() == null ? job.startedAt() : job.outcome().at();
    }

    /** Later backups of that history must still say that it holds part of a restore. */
    private boolean isRestoreInHistory(Job job) {
        Window window = job.restoreWindow();
        long oldestExported = store.unfinished().stream()
                .filter(other -> other.kind().isBackup() && other.phase() == Phase.FINISHING)
                .mapToLong(other -> other.backup().oldest())
                .min()
                .orElse(Long.MAX_VALUE);
        return window != null
                && window.last() >= Math.min(oldestExported, term.leader().gcThreshold());
    }

    /** One at a time in each collection, so that a hung one takes one worker and holds up no other. */
    private void sweepIfDue(Job job) {
        long nowNanos = term.cluster().loop().nanoTime();
        long dueNanos = sweepAtNanos.computeIfAbsent(job.id(), _ -> nowNanos + SWEEP_AFTER.toNanos());
        String uri = job.order().collection().uri();
        if (nowNanos - dueNanos < 0 || !urisBeingSwept.add(uri)) {
            return;
        }
        // Ever more seldom, since the collection of a job that was mistyped never comes.
        sweepAtNanos.put(job.id(), nowNanos + Math.max(SWEEP_RETRY.toNanos(), (term.time() - endOf(job)) / 2));
        // Deleting all of a job's files takes no key, and its key file may be gone by now.
        Location location = job.succeeds()
                ? job.order().collection()
                : job.order().collection().withKeyFile(null);
        term.archives().run(location, archive -> sweep(archive, job)).whenComplete((_, failure) -> {
            urisBeingSwept.remove(uri);
            Trouble trouble = failure == null ? null : Trouble.of(failure);
            if (trouble != null) {
                LOG.info("The leftovers of job {} could not be deleted: {}", job.id(), trouble.reason());
            }
            if ((trouble == null || trouble.fatal()) && store.find(job.id()) == job) {
                sweepAtNanos.remove(job.id());
                store.put(job.afterSweep(), term.leader().changes()).commit();
            }
        });
    }

    /** Only the job's own row can say that none of its files is needed. A manifest may merely look absent. */
    private void sweep(Archive archive, Job job) {
        String collectionId = job.plan() instanceof BackupPlan plan ? plan.collectionId() : null;
        if (collectionId != null && !archive.marks().hasStarted(job.name())) {
            // Another collection may have been started under the bare mount point.
            DestinationCheck.requireCollection(archive, job.order().collection().withId(collectionId));
        }
        if (job.succeeds()) {
            archive.deletions().removeLeftovers(job.name());
            if (job.order().schedule() == Order.BY_OPERATOR) {
                // A schedule does this as it prunes, but the collection may have none.
                archive.deletions().deletePlainLeftovers(term.cluster().clusterId());
            }
        } else {
            archive.deletions().discard(job.name());
        }
    }
}
