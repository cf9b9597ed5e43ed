package io.stillframe.backup.jobs;

import io.stillframe.archive.format.Piece;
import io.stillframe.backup.export.DestinationCheck;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.JobStore;
import io.stillframe.backup.jobs.state.Phase;
import io.stillframe.backup.jobs.state.Summary;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.Output;
import io.stillframe.backup.work.Trouble;
import io.stillframe.environment.Knob;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a job's oldest checkpoints with a {@link Summary}, whenever there are enough. A job of tens of terabytes
 * makes millions, and every replica of the metadata group would hold them all in its heap.
 */
final class Summariser {
    private static final Logger LOG = LoggerFactory.getLogger(Summariser.class);
    private static final Knob CHECKPOINT_BYTES_PER_SUMMARY = Knob.limit("bytes of checkpoints in a summary", 2 << 20);

    private final Term term;
    private final JobStore store;

    /** One list at a time for each job, so that a hung destination takes one worker and no more. */
    private final Set<Long> busyJobs = new HashSet<>();

    Summariser(Term term, JobStore store) {
        this.term = term;
        this.store = store;
    }

    void summariseIfDue(Job job) {
        if (job.phase() != Phase.WORKING || busyJobs.contains(job.id())) {
            return;
        }
        Map<String, Output> rows = dueRows(job);
        if (rows.isEmpty()) {
            return;
        }
        busyJobs.add(job.id());
        summarise(job, rows.values()).whenComplete((summary, failure) -> {
            busyJobs.remove(job.id());
            if (failure != null) {
                LOG.debug(
                        "Job {} keeps its checkpoints for now: {}",
                        job.id(),
                        Trouble.of(failure).reason());
            } else if (store.find(job.id()) == job) {
                store.replaceCheckpoints(job.id(), rows.keySet(), summary);
            }
        });
    }

    /** None until there are enough. */
    private Map<String, Output> dueRows(Job job) {
        Map<String, Output> rows = new LinkedHashMap<>();
        long bytes = 0;
        for (Map.Entry<String, Output> row : store.checkpointRows(job.id()).entrySet()) {
            rows.put(row.getKey(), row.getValue());
            bytes += row.getValue().rowBytes();
            if (bytes >= term.cluster().tuning().valueOf(CHECKPOINT_BYTES_PER_SUMMARY)) {
                return rows;
            }
        }
        return Map.of();
    }

    private CompletableFuture<Summary> summarise(Job job, Collection<Output> outputs) {
        Output sum = Output.sum(outputs);
        if (!job.kind().isBackup()) {
            return CompletableFuture.completedFuture(new Summary(sum, null));
        }
        List<Piece> pieces = Output.piecesOf(outputs);
        SplittableRandom random = new SplittableRandom(term.random().nextLong());
        return term.archives().call(job.order().collection(), archive -> {
            DestinationCheck.requireMark(archive, job.name());
            return new Summary(sum, archive.storeList(job.name(), pieces, random));
        });
    }
}
