package io.stillframe.environment;

import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Shares a few threads among {@linkplain Loop#newStrand() strands}. The tasks of the loop itself are <i>barriers</i>:
 * each runs alone, after every task that was given before it and before every later one.
 *
 * <p>Waking a thread costs more than most tasks do. So the first thread runs them all, in the order given, until it has
 * been busy for a while without a break. See {@code journal/several-loops.md}.
 */
public final class Strands {
    public static final Knob WORK_ALONE = Knob.time("work before other threads help", Duration.ofMillis(1));

    /** Under load, work comes in waves with short breaks between them. */
    private static final long HELP_LASTS_NANOS = Duration.ofMillis(10).toNanos();

    private record Task(long number, Runnable action) {}

    /** The tasks of one strand, or the barriers. */
    final class Line {
        private final Queue<Task> tasks = new ArrayDeque<>();
        private boolean taken;

        /** Only the thread that it names sets and clears it, so no other can find its own name here. */
        private @Nullable Thread runningOn;

        void add(Runnable action) {
            Runner woken;
            synchronized (Strands.this) {
                tasks.add(new Task(++lastNumber, action));
                woken = recruit();
            }
            start(woken);
        }

        boolean isCurrent() {
            Thread current = Thread.currentThread();
            return runningOn == current || barriers.runningOn == current;
        }

        Line newStrand() {
            synchronized (Strands.this) {
                if (this != barriers) {
                    return this;
                }
                strands.add(new Line());
                return strands.getLast();
            }
        }

        private long nextNumber() {
            Task next = tasks.peek();
            return next == null ? Long.MAX_VALUE : next.number();
        }
    }

    /** It goes back to its thread after each task, since that may have sockets and timers to attend to. */
    private final class Runner implements Runnable {
        final Executor thread;
        boolean awake;

        @Nullable
        Line held;

        Runner(Executor thread) {
            this.thread = thread;
        }

        @Override
        public void run() {
            Line line;
            Task task;
            Runner woken;
            synchronized (Strands.this) {
                line = exchange(this);
                if (line == null) {
                    return;
                }
                task = line.tasks.remove();
                woken = recruit();
            }
            start(woken);
            line.runningOn = Thread.currentThread();
            try {
                task.action().run();
            } finally {
                line.runningOn = null;
                thread.execute(this);
            }
        }
    }

    private final Loop clock;
    private final long workAloneNanos;
    private final List<Runner> runners;
    private final Line barriers = new Line();
    private final List<Line> strands = new ArrayList<>();
    private long lastNumber;
    private int awakeRunners;
    private int takenLines;
    private long busySinceNanos;
    private long helpUntilNanos;

    private Strands(List<? extends Executor> threads, Loop clock, Tuning tuning) {
        this.clock = clock;
        this.workAloneNanos = tuning.valueOf(WORK_ALONE);
        this.runners = threads.stream().map(Runner::new).toList();
        this.helpUntilNanos = clock.nanoTime();
    }

    /** A loop whose strands run on these threads. {@code timers} is any loop, on which it only schedules. */
    public static Loop on(List<? extends Executor> threads, Loop timers, Tuning tuning) {
        return new StrandLoop(new Strands(threads, timers, tuning).barriers, timers);
    }

    /** Takes back the line whose task the runner has finished, and gives it another, or lets it sleep. */
    private @Nullable Line exchange(Runner runner) {
        Line last = runner.held;
        if (last != null) {
            last.taken = false;
            takenLines--;
        } else if (takenLines == 0) {
            busySinceNanos = clock.nanoTime();
        }
        Line next = oldestReady();
        runner.held = next;
        if (next == null) {
            runner.awake = false;
            awakeRunners--;
        } else {
            next.taken = true;
            takenLines++;
        }
        return next;
    }

    private @Nullable Line oldestReady() {
        Line oldest = null;
        for (Line strand : strands) {
            if (isReady(strand) && (oldest == null || strand.nextNumber() < oldest.nextNumber())) {
                oldest = strand;
            }
        }
        return oldest == null && takenLines == 0 && !barriers.tasks.isEmpty() ? barriers : oldest;
    }

    private boolean isReady(Line strand) {
        return !strand.taken && !barriers.taken && strand.nextNumber() < barriers.nextNumber();
    }

    /** A runner that the caller must start, if one more is needed. The last to finish a task finds any barrier itself. */
    private @Nullable Runner recruit() {
        if (awakeRunners > 0 && !needsHelp()) {
            return null;
        }
        for (Runner runner : runners) {
            if (!runner.awake) {
                runner.awake = true;
                awakeRunners++;
                return runner;
            }
        }
        return null;
    }

    private boolean needsHelp() {
        int wanted = takenLines;
        for (Line strand : strands) {
            wanted += isReady(strand) ? 1 : 0;
        }
        if (wanted <= awakeRunners) {
            return false;
        }
        long nowNanos = clock.nanoTime();
        if (takenLines > 0 && nowNanos - busySinceNanos >= workAloneNanos) {
            helpUntilNanos = nowNanos + HELP_LASTS_NANOS;
        }
        return nowNanos - helpUntilNanos < 0;
    }

    private static void start(@Nullable Runner woken) {
        if (woken != null) {
            woken.thread.execute(woken);
        }
    }
}
