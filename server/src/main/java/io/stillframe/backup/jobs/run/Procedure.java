package io.stillframe.backup.jobs.run;

import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.Phase;
import io.stillframe.meta.Changes;
import java.util.concurrent.CompletableFuture;

/** The steps of one kind of job. */
public interface Procedure {
    /** Carries out the job's phase, and gives its next row. It may be cut short and repeated, on any node. */
    CompletableFuture<Job> step(Job job, PhaseRun run);

    /** May add to the commit that ends the job. */
    default void onEnd(Job job, Changes changes) {}

    /** The phase in which a job goes on when it is cancelled, or fails, in this one. */
    default Phase afterGivingUp(Phase phase) {
        return Phase.ENDED;
    }
}
