package io.stillframe.slow;

import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Looks at the machine and the JVM. What it cannot read counts as 0. Only the watch's thread uses it. */
final class Probe implements AutoCloseable {
    /** A timer may be this late on a healthy machine. */
    private static final long LATE_NANOS = Duration.ofMillis(3).toNanos();

    /** With less of the heap free, ZGC makes threads that allocate wait. It counts those waits nowhere but in its log. */
    private static final double HEAP_FREE_MIN = 0.03;

    private static final long NANOS_PER_JIFFY = 10_000_000;
    private static final int SECTOR_BYTES = 512;

    // Numbers in a core's line of /proc/stat, after its own.
    private static final int IDLE = 4;
    private static final int IO_WAIT = 5;

    // Numbers in a block device's stat.
    private static final int SECTORS_READ = 2;
    private static final int SECTORS_WRITTEN = 6;
    private static final int QUEUE_MILLIS = 10;

    private final ThreadClocks threads = new ThreadClocks();
    private final List<GarbageCollectorMXBean> pauses = ManagementFactory.getGarbageCollectorMXBeans().stream()
            .filter(collector -> !collector.getName().endsWith("Cycles"))
            .toList();
    private final String boot = ProcFile.text("/proc/sys/kernel/random/boot_id").strip();
    private final String device;
    private BitSet cores = new BitSet();
    private long pauseMillis;
    private long withoutCoreNanos;
    private long longestWaitNanos;
    private long idleNanos;
    private long[] disk = new long[QUEUE_MILLIS + 1];

    /** Nodes with equal names share those cores, or that disk. */
    record Hardware(String cores, String disk) {}

    Probe(Path dataDirectory) {
        device = deviceOf(dataDirectory);
    }

    Hardware hardware() {
        return new Hardware(boot + cores, boot + device);
    }

    /** The calling thread slept from the start, and should have woken when it was due. */
    Timeline.Tick tick(long startNanos, long dueNanos, long nowNanos) {
        long before = pauseMillis;
        pauseMillis = 0;
        for (GarbageCollectorMXBean collector : pauses) {
            pauseMillis += collector.getCollectionTime();
        }
        long collectorNanos = TimeUnit.MILLISECONDS.toNanos(pauseMillis - before);
        long lateNanos = nowNanos - dueNanos - threads.takeOwnWaitNanos() - collectorNanos;
        ThreadClocks.Waited waited = threads.takeServingWaits();
        withoutCoreNanos += waited.nanos();
        longestWaitNanos = Math.max(longestWaitNanos, waited.longestNanos());
        return new Timeline.Tick(
                startNanos,
                nowNanos,
                isHeapFull() ? nowNanos - startNanos : collectorNanos,
                lateNanos > LATE_NANOS ? lateNanos : 0,
                waited.nanos(),
                waited.longestNanos());
    }

    /** Since the last call, which was so long ago. */
    Usage usage(long nanos) {
        Map<Usage.Figure, Long> figures = new EnumMap<>(Usage.Figure.class);
        figures.put(Usage.Figure.NANOS, nanos);
        figures.put(Usage.Figure.WITHOUT_CORE_NANOS, Math.min(nanos, withoutCoreNanos));
        figures.put(Usage.Figure.LONGEST_WAIT_NANOS, longestWaitNanos);
        withoutCoreNanos = 0;
        longestWaitNanos = 0;
        threads.survey(figures);
        addCores(nanos, figures);
        long[] before = disk;
        disk = ProcFile.numbers(ProcFile.text("/sys/dev/block/" + device + "/stat"), before.length);
        long sectors = disk[SECTORS_READ] + disk[SECTORS_WRITTEN] - before[SECTORS_READ] - before[SECTORS_WRITTEN];
        figures.put(Usage.Figure.DISK_BYTES, Math.max(0, sectors) * SECTOR_BYTES);
        figures.put(
                Usage.Figure.DISK_QUEUE_NANOS,
                TimeUnit.MILLISECONDS.toNanos(Math.max(0, disk[QUEUE_MILLIS] - before[QUEUE_MILLIS])));
        return new Usage(figures);
    }

    @Override
    public void close() {
        threads.close();
    }

    /** Under a quota, what others take of the cores beyond it is no loss. */
    private void addCores(long nanos, Map<Usage.Figure, Long> figures) {
        BitSet coresBefore = cores;
        long idleBefore = idleNanos;
        cores = allowedCores();
        idleNanos = 0;
        for (String line : ProcFile.text("/proc/stat").lines().toList()) {
            if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
                long[] numbers = ProcFile.numbers(line, IO_WAIT + 1);
                idleNanos += cores.get((int) numbers[0]) ? (numbers[IDLE] + numbers[IO_WAIT]) * NANOS_PER_JIFFY : 0;
            }
        }
        long coreNanos = Runtime.getRuntime().availableProcessors() * nanos;
        figures.put(Usage.Figure.CORE_NANOS, coreNanos);
        if (cores.equals(coresBefore) && !cores.isEmpty()) {
            figures.put(Usage.Figure.BUSY_NANOS, Math.clamp(coreNanos - (idleNanos - idleBefore), 0, coreNanos));
        }
    }

    private static boolean isHeapFull() {
        Runtime runtime = Runtime.getRuntime();
        return runtime.totalMemory() - runtime.freeMemory() > (1 - HEAP_FREE_MIN) * runtime.maxMemory();
    }

    private static BitSet allowedCores() {
        BitSet allowed = new BitSet();
        ProcFile.text("/proc/self/status")
                .lines()
                .filter(line -> line.startsWith("Cpus_allowed_list:"))
                .flatMap(line -> Stream.of(line.split(",", -1)))
                .map(span -> ProcFile.numbers(span, 2))
                .forEach(ends -> allowed.set((int) ends[0], (int) Math.max(ends[0], ends[1]) + 1));
        return allowed;
    }

    /** As {@code MAJOR:MINOR}, from glibc's {@code dev_t}. */
    private static String deviceOf(Path directory) {
        try {
            long device = (Long) Files.getAttribute(directory, "unix:dev");
            return ((device >>> 8) & 0xFFF) + ":" + ((device & 0xFF) | ((device >>> 12) & 0xFFF00));
        } catch (IOException | UnsupportedOperationException unknown) {
            return "unknown";
        }
    }
}
