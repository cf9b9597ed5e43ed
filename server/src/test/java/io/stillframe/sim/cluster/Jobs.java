package io.stillframe.sim.cluster;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.StillframeException;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Starts jobs and sees them to their end. While there are faults it also pauses and cancels them. */
final class Jobs {
    static final String URI = "/backups";

    private static final Duration POLL_MIN = Duration.ofMillis(2);
    private static final Duration POLL_MAX = Duration.ofMillis(500);

    /** The only reasons for which a job may be refused or fail, and then only while there are faults. */
    private static final List<String> EXCUSES = List.of(
            "the destination is unavailable",
            "Take a full backup, and use a schedule",
            "Choose a later time",
            "is in the future");

    private final Simulator simulator;
    private final Terminal terminal;
    private final Nemesis nemesis;
    private final List<String> excuses = new ArrayList<>(EXCUSES);
    private boolean calm;

    Jobs(Simulator simulator, Terminal terminal, Nemesis nemesis) {
        this.simulator = simulator;
        this.terminal = terminal;
        this.nemesis = nemesis;
    }

    /** One more reason, which some feature brings with it. */
    void excuse(String reason) {
        excuses.add(reason);
    }

    /** From now on, every job must complete. */
    void expectCalm() {
        calm = true;
    }

    /** Null if it was refused for a good reason. */
    @Nullable
    JobInfo start(Call<JobInfo> call) {
        simulator.log(() -> "JOB " + call);
        nemesis.maybeAmbush(Duration.ofMillis(150));
        try {
            return terminal.call(call);
        } catch (StillframeException refusal) {
            simulator.count("jobs refused: " + excuseIn(refusal.getMessage()));
            return null;
        }
    }

    /** It stays paused until {@link #finish}. */
    void pause(JobInfo job) {
        terminal.send(new JobCalls.PauseJob(job.job()));
    }

    JobInfo finish(JobInfo started) {
        long deadline = simulator.nowNanos() + Terminal.PATIENCE.toNanos();
        JobInfo job = started;
        while (!job.state().isFinal()) {
            if (simulator.nowNanos() > deadline) {
                throw new AssertionError("No progress: a job is stuck: " + job);
            }
            simulator.runFor(Duration.ofNanos(simulator.between(POLL_MIN, POLL_MAX)));
            steer(job);
            job = terminal.call(new JobCalls.ShowJob(job.job()));
        }
        JobInfo ended = job;
        simulator.log(() -> "JOB " + ended);
        simulator.count(ended.kind() + " jobs: " + ended.state());
        if (ended.state() == JobState.FAILED) {
            simulator.count("jobs failed: " + excuseIn(String.valueOf(ended.error())));
        }
        return ended;
    }

    private void steer(JobInfo job) {
        if (job.state() == JobState.PAUSED) {
            terminal.send(new JobCalls.ResumeJob(job.job()));
        } else if (!calm && simulator.chance(0.04)) {
            terminal.send(simulator.chance(0.5) ? new JobCalls.CancelJob(job.job()) : new JobCalls.PauseJob(job.job()));
        }
    }

    private String excuseIn(String error) {
        return excuses.stream()
                .filter(excuse -> !calm && error.contains(excuse))
                .findFirst()
                .orElseThrow(() -> new AssertionError("A job failed for no good reason: " + error));
    }
}
