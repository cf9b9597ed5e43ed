package io.stillframe.environment;

import io.stillframe.runtime.Loop;
import java.time.Duration;

/** One line of {@link Strands}, with timers that another loop keeps for it. */
record StrandLoop(Strands.Line line, Loop timers) implements Loop {
    @Override
    public void execute(Runnable task) {
        line.add(task);
    }

    @Override
    public long nanoTime() {
        return timers.nanoTime();
    }

    @Override
    public boolean inLoop() {
        return line.isCurrent();
    }

    @Override
    public Loop newStrand() {
        return new StrandLoop(line.newStrand(), timers);
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        return new Alarm(delay, task, false).set();
    }

    @Override
    public Timer repeat(Duration period, Runnable task) {
        return new Alarm(period, task, true).set();
    }

    /** It may be cancelled after it has rung, while its task is still in the line. */
    private final class Alarm implements Timer {
        private final Duration delay;
        private final Runnable task;
        private final boolean repeats;
        private volatile Timer pending = () -> {};
        private volatile boolean cancelled;

        Alarm(Duration delay, Runnable task, boolean repeats) {
            this.delay = delay;
            this.task = task;
            this.repeats = repeats;
        }

        @Override
        public void cancel() {
            cancelled = true;
            pending.cancel();
        }

        Timer set() {
            pending = timers.schedule(delay, () -> execute(this::run));
            return this;
        }

        private void run() {
            if (!cancelled) {
                task.run();
            }
            if (repeats && !cancelled) {
                set();
            }
        }
    }
}
