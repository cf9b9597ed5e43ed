package io.stillframe.cli;

import io.stillframe.backup.api.JobCalls.ShowJob;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Timestamps;
import io.stillframe.runtime.Futures;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.function.Predicate;

/** Follows a job to its end. Jobs outlive crashes of the whole cluster, so this does too. */
final class JobWatch {
    private static final Duration OUTAGE_MAX = Duration.ofMinutes(10);
    private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(5);

    private JobWatch() {}

    /** Answers with the job as it started if {@code detach}, and otherwise with its receipt. */
    static void answer(ClusterAction command, JobInfo started, boolean detach) throws InterruptedException {
        if (detach) {
            command.answer(
                    started,
                    () -> "Started job " + started.job() + ". Follow it with: stillframe job wait " + started.job());
            return;
        }
        JobInfo ended = await(command.cluster(), started, command.err());
        command.answer(ended, () -> JobText.details(ended));
        requireComplete(ended);
    }

    /** For an online restore. */
    static void answerOnceServing(ClusterAction command, JobInfo started) throws InterruptedException {
        JobInfo job = await(command.cluster(), started, command.err(), () -> {}, JobInfo::serving);
        command.answer(
                job,
                () -> job.state().isFinal()
                        ? JobText.details(job)
                        : "The cluster takes reads and writes, as of %s. Job %d loads the rest. Follow it with: stillframe job wait %d"
                                .formatted(Timestamps.format(job.asOf()), job.job(), job.job()));
        if (!job.serving()) {
            requireComplete(job);
        }
    }

    static JobInfo await(Remote cluster, JobInfo started, PrintWriter err) throws InterruptedException {
        return await(cluster, started, err, () -> {});
    }

    /** The chore runs after each look at a job that has not ended. */
    static JobInfo await(Remote cluster, JobInfo started, PrintWriter err, Runnable chore) throws InterruptedException {
        return await(cluster, started, err, chore, _ -> false);
    }

    private static JobInfo await(
            Remote cluster, JobInfo started, PrintWriter err, Runnable chore, Predicate<JobInfo> isFarEnough)
            throws InterruptedException {
        JobInfo job = started;
        Polling polling = new Polling();
        try (ProgressBar bar = new ProgressBar(err)) {
            while (!job.state().isFinal() && !isFarEnough.test(job)) {
                bar.show(job.progress(), "job " + job.job() + ", " + JobText.brief(job));
                chore.run();
                polling.pause();
                job = refresh(cluster, job, bar);
            }
        }
        return job;
    }

    static JobInfo requireComplete(JobInfo job) {
        if (job.state() == JobState.CANCELLED) {
            throw new Failure("job " + job.job() + " was cancelled.");
        }
        if (job.state() == JobState.UNKNOWN) {
            throw new Failure("job " + job.job() + " may or may not have completed: " + job.error());
        }
        if (job.state() != JobState.COMPLETE) {
            throw new Failure("job " + job.job() + " failed: " + job.error());
        }
        return job;
    }

    private static JobInfo refresh(Remote cluster, JobInfo job, ProgressBar bar) throws InterruptedException {
        Polling outage = new Polling();
        while (true) {
            try {
                return cluster.call(new ShowJob(job.job()), ANSWER_TIMEOUT);
            } catch (StillframeException e) {
                if (!Futures.isTransient(e)) {
                    throw e;
                }
                if (outage.hasLasted(OUTAGE_MAX)) {
                    throw new Failure(e.getMessage() + " The job goes on when the cluster is back; follow it with:"
                            + " stillframe job wait " + job.job());
                }
                bar.show(job.progress(), "job " + job.job() + ", waiting for the cluster");
                outage.pause();
            }
        }
    }
}
