package io.stillframe.machine;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has background threads and the JVM's compilers run only on cores that requests leave idle, as long as there are some.
 *
 * <p>A nice thread still looks like work to Linux, which then queues a waking loop behind it or behind another loop. A core
 * that runs only threads of the idle class counts as free, and they give way at once. On busy machines that is worth half
 * of the write p99 beside a backup. The compilers belong here because a backup's code is cold each time it is first used.
 *
 * <p>Such threads get almost nothing of a machine that is full, and the whole JVM may have to wait for one. So they are in
 * that class only beside a {@link Crowd}, and only while most of a core is idle or theirs. The way back takes a
 * right that not every process has, and without it nothing is changed. See journal/spare-cores.md.
 */
final class SpareCores {
    private static final Logger LOG = LoggerFactory.getLogger(SpareCores.class);
    private static final double CORES_MIN = 0.75;

    /** Linux keeps only so much of a thread's name. */
    private static final int NAME_LENGTH_MAX = 15;

    /** What it needs of the operating system. */
    interface Scheduler {
        /** Whether a thread of the idle class can be taken out of it again. */
        boolean allowsReturn();

        /** The sum over the cores that this process may use, since the machine started. */
        Duration idleTime() throws IOException;

        List<Integer> threadIds() throws IOException;

        /** Fails if the thread has ended. */
        ThreadState stateOf(int threadId) throws IOException;

        void setIdleClass(int threadId, boolean idleClass);
    }

    record ThreadState(String name, Duration cpuTime, boolean idleClass) {}

    private final Scheduler scheduler;
    private final BooleanSupplier crowded;
    private final List<String> backgroundNames = new CopyOnWriteArrayList<>(List.of("C1 Compiler", "C2 Compiler"));

    // The rest belongs to the thread that reviews.
    private final Set<Integer> servingThreads = new HashSet<>();
    private Map<Integer, Duration> backgroundTimes = Map.of();
    private Duration idleTime = Duration.ZERO;
    private long reviewedNanos;
    private boolean measuring;
    private volatile boolean yielding;

    SpareCores(Scheduler scheduler, BooleanSupplier crowded) {
        this.scheduler = scheduler;
        this.crowded = crowded;
    }

    void addBackgroundThreads(String namePrefix) {
        backgroundNames.add(namePrefix.substring(0, Math.min(namePrefix.length(), NAME_LENGTH_MAX)));
    }

    /** To be called a few times a second, with the same one thread. */
    void reviewOn(Executor thread) {
        if (needsReview()) {
            thread.execute(() -> {
                try {
                    review(System.nanoTime());
                } catch (IOException e) {
                    LOG.debug("Could not tell how busy the machine is", e);
                }
            });
        }
    }

    boolean needsReview() {
        return yielding || crowded.getAsBoolean();
    }

    void review(long nowNanos) throws IOException {
        if (!scheduler.allowsReturn()) {
            return;
        }
        Map<Integer, ThreadState> background = findBackgroundThreads();
        double elapsedNanos = nowNanos - reviewedNanos;
        Duration newIdleTime = scheduler.idleTime();
        long spareNanos = newIdleTime.minus(idleTime).toNanos();
        // What they used while they competed with requests says nothing about what they would get.
        if (yielding) {
            spareNanos = Math.max(spareNanos, timeUsedBy(background).toNanos());
        }
        boolean inCrowd = crowded.getAsBoolean();
        yielding = io.stillframe.runtime.Trial.idle != 1 && inCrowd && measuring && spareNanos / elapsedNanos >= CORES_MIN;
        measuring = inCrowd;
        reviewedNanos = nowNanos;
        idleTime = newIdleTime;
        backgroundTimes = new HashMap<>();
        background.forEach((id, thread) -> {
            backgroundTimes.put(id, thread.cpuTime());
            if (thread.idleClass() != yielding) {
                scheduler.setIdleClass(id, yielding);
            }
        });
    }

    private Duration timeUsedBy(Map<Integer, ThreadState> background) {
        Duration used = Duration.ZERO;
        for (Map.Entry<Integer, ThreadState> thread : background.entrySet()) {
            Duration before = backgroundTimes.getOrDefault(thread.getKey(), Duration.ZERO);
            used = used.plus(thread.getValue().cpuTime().minus(before));
        }
        return used;
    }

    private Map<Integer, ThreadState> findBackgroundThreads() throws IOException {
        List<Integer> ids = scheduler.threadIds();
        servingThreads.retainAll(new HashSet<>(ids));
        Map<Integer, ThreadState> background = new HashMap<>();
        for (int id : ids) {
            if (!servingThreads.contains(id)) {
                sort(id, background);
            }
        }
        return background;
    }

    private void sort(int id, Map<Integer, ThreadState> background) {
        ThreadState thread;
        try {
            thread = scheduler.stateOf(id);
        } catch (IOException ended) {
            return;
        }
        if (backgroundNames.stream().anyMatch(thread.name()::startsWith)) {
            background.put(id, thread);
            return;
        }
        servingThreads.add(id);
        // It has the class of the thread that started it.
        if (thread.idleClass()) {
            scheduler.setIdleClass(id, false);
        }
    }
}
