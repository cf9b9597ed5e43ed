package io.stillframe.slow;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What Linux counts for each of this process's threads. Only the watch's thread uses it. */
final class ThreadClocks implements AutoCloseable {
    private static final String THREADS = "/proc/self/task/";

    /** So many of the busiest serving threads are read at each tick. Each keeps a file open. */
    private static final int FOLLOWED_MAX = 8;

    /** Most of a node's threads are idle readers, and opening their files would be most of a survey's cost. */
    private static final long IDLE_NANOS_MAX = 1_000_000;

    private static final int IDLE_READ_ONE_IN = 8;

    // Numbers in a thread's schedstat, and in its io.
    private static final int RAN = 0;
    private static final int WAITED = 1;
    private static final int TURNS = 2;
    private static final int READ_BYTES = 4;
    private static final int WRITTEN_BYTES = 5;

    private final Map<String, Counted> threads = new HashMap<>();
    private final Map<String, Followed> followed = new HashMap<>();
    private @Nullable Followed own;
    private long processBytes;

    private static final class Counted {
        ThreadRole role = ThreadRole.UPKEEP;
        boolean isPooled;
        int surveys;
        long ranNanos;
        long waitedNanos;
        long activeNanos;
        long bytes;
    }

    private static final class Followed {
        final RandomAccessFile file;
        final byte[] text = new byte[64];
        long waitedNanos;
        long turns;

        /** In how many waits the time that was last taken came. */
        long newTurns;

        Followed(String path) throws IOException {
            file = new RandomAccessFile(path, "r");
            takeWaitedNanos();
        }

        long takeWaitedNanos() {
            try {
                file.seek(0);
                int bytes = Math.max(0, file.read(text));
                long before = waitedNanos;
                long[] clocks = ProcFile.numbers(new String(text, 0, bytes, StandardCharsets.ISO_8859_1), TURNS + 1);
                waitedNanos = clocks[WAITED];
                newTurns = clocks[TURNS] - turns;
                turns = clocks[TURNS];
                return Math.max(0, waitedNanos - before);
            } catch (IOException ended) {
                return 0;
            }
        }

        void close() {
            try {
                file.close();
            } catch (IOException ignored) {
                // Nothing was written.
            }
        }
    }

    /** Since the last call, of the calling thread. */
    long takeOwnWaitNanos() {
        own = own == null ? follow("/proc/thread-self/schedstat") : own;
        return own == null ? 0 : own.takeWaitedNanos();
    }

    /**
     * The serving threads' waits for a core.
     *
     * @param nanos of the two threads that waited most, since a stage passes through about two
     * @param longestNanos an estimate of the longest single wait: the geometric mean of a thread's mean wait and its total
     */
    record Waited(long nanos, long longestNanos) {}

    /** Since the last call. */
    Waited takeServingWaits() {
        long most = 0;
        long second = 0;
        long longest = 0;
        for (Followed thread : followed.values()) {
            long nanos = thread.takeWaitedNanos();
            second = Math.max(second, Math.min(most, nanos));
            most = Math.max(most, nanos);
            longest = Math.max(longest, (long) (nanos / Math.sqrt((double) Math.max(1, thread.newTurns))));
        }
        return new Waited(most + second, longest);
    }

    /** Adds what all threads have used since the last call. */
    void survey(Map<Usage.Figure, Long> figures) {
        List<String> ids =
                List.of(Objects.requireNonNullElse(Path.of(THREADS).toFile().list(), new String[0]));
        threads.keySet().retainAll(new HashSet<>(ids));
        long backupBytes = 0;
        for (String id : ids) {
            Counted thread = threads.computeIfAbsent(id, _ -> new Counted());
            // A thread has its parent's name until it first runs.
            if (thread.surveys++ < 2) {
                String name = ProcFile.text(THREADS + id + "/comm");
                thread.role = ThreadRole.of(name);
                thread.isPooled = name.startsWith("read-");
            }
            if (thread.activeNanos < IDLE_NANOS_MAX && thread.isPooled && thread.surveys % IDLE_READ_ONE_IN != 1) {
                continue;
            }
            long[] clocks = ProcFile.numbers(ProcFile.text(THREADS + id + "/schedstat"), 2);
            long ranNanos = Math.max(0, clocks[RAN] - thread.ranNanos);
            thread.activeNanos = ranNanos + Math.max(0, clocks[WAITED] - thread.waitedNanos);
            thread.ranNanos = clocks[RAN];
            thread.waitedNanos = clocks[WAITED];
            figures.merge(thread.role.figure, ranNanos, Long::sum);
            if (thread.role == ThreadRole.BACKUP && ranNanos > 0) {
                long bytes = diskBytes(THREADS + id + "/io");
                backupBytes += Math.max(0, bytes - thread.bytes);
                thread.bytes = bytes;
            }
        }
        long bytes = diskBytes("/proc/self/io");
        figures.put(Usage.Figure.BACKUP_BYTES, backupBytes);
        figures.put(Usage.Figure.OTHER_BYTES, Math.max(0, bytes - processBytes - backupBytes));
        processBytes = bytes;
        followBusiest();
    }

    @Override
    public void close() {
        Stream.concat(followed.values().stream(), Stream.ofNullable(own)).forEach(Followed::close);
    }

    private void followBusiest() {
        List<String> busiest = threads.entrySet().stream()
                .filter(thread -> thread.getValue().role == ThreadRole.SERVING)
                .sorted(Comparator.comparingLong(thread -> -thread.getValue().activeNanos))
                .limit(FOLLOWED_MAX)
                .map(Map.Entry::getKey)
                .toList();
        for (String id : List.copyOf(followed.keySet())) {
            if (!busiest.contains(id)) {
                Objects.requireNonNull(followed.remove(id)).close();
            }
        }
        busiest.forEach(id -> followed.computeIfAbsent(id, _ -> follow(THREADS + id + "/schedstat")));
    }

    private static @Nullable Followed follow(String path) {
        try {
            return new Followed(path);
        } catch (IOException absent) {
            return null;
        }
    }

    private static long diskBytes(String path) {
        long[] io = ProcFile.numbers(ProcFile.text(path), WRITTEN_BYTES + 1);
        return io[READ_BYTES] + io[WRITTEN_BYTES];
    }
}
