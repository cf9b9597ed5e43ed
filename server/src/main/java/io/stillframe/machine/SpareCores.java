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
 * that class only beside a {@link Crowd}, and only while part of a core is idle or theirs. The way back takes a
 * right that not every process has, and without it nothing is changed. See journal/spare-cores.md.
 */
final class SpareCores {
    private static final Logger LOG = LoggerFactory.getLogger(SpareCores.class);

    /** About what an export and a compaction need. With more, a burst of the collector ends their yielding just when it counts. */
    private static final double CORES_MIN = 0.4;

    /** Of the node's cores. Rests themselves free about a sixth of them, so the two are further apart than that. */
    private static final double SHORT_BELOW_SHARE = 0.24;

    private static final double AMPLE_ABOVE_SHARE = 0.42;

    /** The same for the range loops' rests, which a write meets several times. */
    private static final double SCARCE_BELOW_SHARE = 0.12;

    private static final double SCARCE_UNTIL_SHARE = 0.26;

    /** The weight of the last review in that share. One burst of upkeep must not begin or end the rests. */
    private static final double REVIEW_WEIGHT = 0.25;

    /** Linux keeps only so much of a thread's name. */
    private static final int NAME_LENGTH_MAX = 15;

    /** What it needs of the operating system. */
    interface Scheduler {
        /** Whether a thread of the idle class can be taken out of it again. */
        boolean allowsReturn();

        /** The sum over the cores that this process may use, since the machine started. */
        Duration idleTime() throws IOException;

        /** How many cores this process may use at once. A quota can make that fewer than it may run on. */
        int cores();

        Duration processTime();

        List<Integer> threadIds() throws IOException;

        /** Fails if the thread has ended. */
        ThreadState stateOf(int threadId) throws IOException;

        /** How long it has waited for a core. Fails if the thread has ended. */
        Duration waitOf(int threadId) throws IOException;

        void setIdleClass(int threadId, boolean idleClass);

        /** See {@link Niceness}. */
        void setLowered(int threadId, boolean lowered);
    }

    record ThreadState(String name, Duration cpuTime, boolean idleClass) {}

    private final Scheduler scheduler;
    private final BooleanSupplier crowded;
    private final List<String> backgroundNames = new CopyOnWriteArrayList<>(List.of("C1 Compiler", "C2 Compiler"));

    // The rest belongs to the thread that reviews.
    private final Set<Integer> otherThreads = new HashSet<>();
    private final Set<Integer> upkeepThreads = new HashSet<>();
    private final Upkeep upkeep;
    private Map<Integer, Duration> backgroundTimes = Map.of();
    private Duration idleTime = Duration.ZERO;
    private long reviewedNanos;
    private Duration processTime = Duration.ZERO;
    private double idleShare;
    private volatile boolean measuring;
    private volatile boolean ample;
    private volatile boolean scarce = true;
    private boolean yielding;

    SpareCores(Scheduler scheduler, BooleanSupplier crowded) {
        this.scheduler = scheduler;
        this.crowded = crowded;
        this.upkeep = new Upkeep(scheduler);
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
        return measuring || crowded.getAsBoolean();
    }

    /** Whether so much is known to be idle that saving CPU would buy requests nothing. */
    boolean areAmple() {
        return ample;
    }

    /** Whether so little may be idle that CPU is worth saving even at two milliseconds for each write. */
    boolean areScarce() {
        return scarce;
    }

    void review(long nowNanos) throws IOException {
        Duration elapsed = Duration.ofNanos(nowNanos - reviewedNanos);
        Duration newIdleTime = scheduler.idleTime();
        Duration newProcessTime = scheduler.processTime();
        double idleCores = coresOf(newIdleTime.minus(idleTime), elapsed);
        double unusedCores = scheduler.cores() - coresOf(newProcessTime.minus(processTime), elapsed);
        boolean inCrowd = crowded.getAsBoolean();
        boolean measured = inCrowd && measuring;
        measuring = inCrowd;
        reviewedNanos = nowNanos;
        idleTime = newIdleTime;
        processTime = newProcessTime;

        double share = Math.min(idleCores, unusedCores) / scheduler.cores();
        idleShare = measured ? idleShare + REVIEW_WEIGHT * (share - idleShare) : 0;
        ample = idleShare >= (ample ? SHORT_BELOW_SHARE : AMPLE_ABOVE_SHARE);
        scarce = idleShare < (scarce ? SCARCE_UNTIL_SHARE : SCARCE_BELOW_SHARE);
        if (scheduler.allowsReturn()) {
            placeBackgroundThreads(measured, idleCores, elapsed);
            upkeep.review(waitsOfUpkeep(), elapsed, measured && !yielding);
        }
    }

    private static double coresOf(Duration used, Duration elapsed) {
        return (double) used.toNanos() / elapsed.toNanos();
    }

    private void placeBackgroundThreads(boolean measured, double idleCores, Duration elapsed) throws IOException {
        Map<Integer, ThreadState> background = findBackgroundThreads();
        // What they used while they competed with requests says nothing about what they would get.
        double spareCores = yielding ? Math.max(idleCores, coresOf(timeUsedBy(background), elapsed)) : idleCores;
        yielding = measured && spareCores >= CORES_MIN;
        backgroundTimes = new HashMap<>();
        background.forEach((id, thread) -> {
            backgroundTimes.put(id, thread.cpuTime());
            if (thread.idleClass() != yielding) {
                scheduler.setIdleClass(id, yielding);
            }
        });
    }

    private Map<Integer, Duration> waitsOfUpkeep() {
        upkeepThreads.retainAll(otherThreads);
        Map<Integer, Duration> waits = new HashMap<>();
        for (int id : upkeepThreads) {
            try {
                waits.put(id, scheduler.waitOf(id));
            } catch (IOException ended) {
                LOG.debug("Thread {} has ended", id);
            }
        }
        return waits;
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
        otherThreads.retainAll(new HashSet<>(ids));
        Map<Integer, ThreadState> background = new HashMap<>();
        for (int id : ids) {
            if (!otherThreads.contains(id)) {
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
        otherThreads.add(id);
        if (Upkeep.includes(thread.name())) {
            upkeepThreads.add(id);
        }
        // It has the class of the thread that started it.
        if (thread.idleClass()) {
            scheduler.setIdleClass(id, false);
        }
    }
}
