package io.stillframe.backup.jobs.save;

import io.stillframe.backup.jobs.state.Job;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleConsumer;

/** Has the work of merge jobs done. Cancelling a future stops that work, and a fatal failure fails the job. */
public interface Merger {
    /** The full's id, and the keys and values that its merge reads. */
    record Outline(String id, long bytes) {}

    CompletableFuture<Outline> plan(Job job);

    /** Gives the complete full's id, which is a new one if the merge had to begin again. The listener hears the share that is done. */
    CompletableFuture<String> merge(Job job, DoubleConsumer progress);
}
