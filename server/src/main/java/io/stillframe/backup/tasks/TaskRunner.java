package io.stillframe.backup.tasks;

import io.stillframe.backup.work.JobRate;
import java.util.concurrent.CompletableFuture;

/** A node or a worker, as one who does tasks. */
interface TaskRunner {
    /** Such as "node 3". */
    String name();

    /** How many tasks of one kind it should have at once. */
    int slots();

    /** Cancelling the future stops the task. Only nodes keep to the rate. */
    CompletableFuture<Answer> perform(Task task, JobRate rate);
}
