package io.stillframe.backup;

import io.stillframe.archive.Archive;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.backup.drill.Trials;
import io.stillframe.backup.tasks.BackupWorker;
import io.stillframe.backup.tasks.Task;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A {@code backup worker} in the simulator. Each step of a task takes a while, so that faults strike during one. */
final class SimWorker {
    final List<Task> done = new ArrayList<>();

    private final Simulator simulator;
    private final BackupWorker worker;
    private final SimProcess clock;
    private boolean dead;
    private long frozenUntilNanos;
    private long slowerByNanos;

    SimWorker(Simulator simulator, Archive archive) {
        this(simulator, archive, trial -> new SimTrial(archive, trial));
    }

    SimWorker(Simulator simulator, Archive archive, Trials trials) {
        this.simulator = simulator;
        clock = simulator
                .newMachine("worker" + simulator.random().nextInt(1 << 30))
                .start();
        worker = new BackupWorker(
                "w" + simulator.random().nextInt(1 << 30),
                archive,
                trials,
                step -> after(slowerByNanos + simulator.between(Duration.ZERO, Duration.ofMillis(500)), step),
                2,
                0,
                simulator.random(),
                (task, answer) -> {
                    done.add(task);
                    simulator.count("workers' tasks: " + task.getClass().getSimpleName() + ", "
                            + answer.getClass().getSimpleName());
                });
        exchange();
    }

    void slowDown(Duration eachStep) {
        slowerByNanos = eachStep.toNanos();
    }

    void kill() {
        dead = true;
    }

    void leave() {
        worker.leave();
        kill();
    }

    /** It then goes on with tasks that others may have done meanwhile. */
    void freeze(Duration time) {
        frozenUntilNanos = simulator.nowNanos() + time.toNanos();
    }

    private void exchange() {
        try {
            worker.exchange(clock.wallNanos());
        } catch (ArchiveException _) {
            // The command only prints it.
        }
        after(BackupWorker.PERIOD.toNanos(), this::exchange);
    }

    private void after(long nanos, Runnable action) {
        simulator.after(nanos, () -> {
            if (simulator.nowNanos() < frozenUntilNanos) {
                after(frozenUntilNanos - simulator.nowNanos(), action);
            } else if (!dead) {
                action.run();
            }
        });
    }
}
