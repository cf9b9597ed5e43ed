package io.stillframe.slow;

import java.util.EnumMap;
import java.util.Map;

/** How much of each resource was used in some time. All figures add up, and a missing one is 0. */
record Usage(Map<Figure, Long> figures) {
    static final Usage NONE = new Usage(Map.of());

    enum Figure {
        NANOS,
        /** The time of all the cores that the node may use, and how much of that anything on the machine took. */
        CORE_NANOS,
        BUSY_NANOS,
        /** By the node's own threads; see {@link ThreadRole}. */
        SERVING_NANOS,
        BACKUP_NANOS,
        JOBS_NANOS,
        COLLECTOR_NANOS,
        UPKEEP_NANOS,
        /** For how long its serving threads waited for a core. */
        WITHOUT_CORE_NANOS,
        /** The longest of those waits in each second. */
        LONGEST_WAIT_NANOS,
        /** Of its data directory's device. The time is summed over all reads and writes in flight. */
        DISK_BYTES,
        DISK_QUEUE_NANOS,
        /** What its backup threads and its others read and wrote, on any device. */
        BACKUP_BYTES,
        OTHER_BYTES
    }

    private static final double QUIET_CORES_MAX = 0.01;

    boolean hasBackupWork() {
        return rate(Figure.BACKUP_NANOS) >= QUIET_CORES_MAX;
    }

    long get(Figure figure) {
        return figures.getOrDefault(figure, 0L);
    }

    /** For each nanosecond. For a time, that is the number of cores or requests that were at it. */
    double rate(Figure figure) {
        return (double) get(figure) / Math.max(1, get(Figure.NANOS));
    }

    Usage plus(Usage other) {
        Map<Figure, Long> sums = new EnumMap<>(Figure.class);
        sums.putAll(figures);
        other.figures.forEach((figure, amount) -> sums.merge(figure, amount, Long::sum));
        return new Usage(sums);
    }
}
