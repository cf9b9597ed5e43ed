package io.stillframe.sim;

import io.stillframe.runtime.Loop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** An event loop whose timers follow its machine's clock. */
final class SimLoop implements Loop {
    private final Simulator simulator;
    private final SimProcess process;
    private final SimThread thread;

    SimLoop(Simulator simulator, SimProcess process, String name) {
        this.simulator = simulator;
        this.process = process;
        thread = new SimThread(simulator, process, name, SimThread.Kind.LOOP);
    }

    @Override
    public void execute(Runnable task) {
        thread.execute(task);
    }

    @Override
    public long nanoTime() {
        return process.nanoTime();
    }

    @Override
    public boolean inLoop() {
        return thread.isRunning();
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        return new SimTimer(delay, task, false).start();
    }

    @Override
    public Timer repeat(Duration period, Runnable task) {
        return new SimTimer(period, task, true).start();
    }

    private final class SimTimer implements Timer {
        private final Duration delay;
        private final boolean repeats;
        private @Nullable Runnable task;

        SimTimer(Duration delay, Runnable task, boolean repeats) {
            this.delay = delay.isNegative() ? Duration.ZERO : delay;
            this.task = task;
            this.repeats = repeats;
        }

        @Override
        public void cancel() {
            task = null;
        }

        Timer start() {
            Trail trail =
                    simulator.followsTrails() ? Trail.after(Trail.Step.TIMER, "of " + delay + " on " + thread) : null;
            simulator.after(process.machine().trueNanos(delay), () -> {
                if (task != null) {
                    thread.execute(this::fire, trail);
                }
            });
            return this;
        }

        private void fire() {
            if (task != null) {
                task.run();
                if (repeats) {
                    start();
                }
            }
        }
    }
}
