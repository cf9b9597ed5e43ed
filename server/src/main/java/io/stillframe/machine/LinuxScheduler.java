package io.stillframe.machine;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads this process's threads from {@code /proc}, and changes their scheduling class. One thread at a time uses it. */
final class LinuxScheduler implements SpareCores.Scheduler {
    private static final Path THREADS = Path.of("/proc/self/task");
    private static final Duration TICK = Duration.ofMillis(10);
    private static final int SCHED_OTHER = 0;
    private static final int SCHED_IDLE = 5;

    // Columns of /proc/stat.
    private static final int IDLE = 4;
    private static final int IO_WAIT = 5;

    // Columns of a thread's stat, after its name.
    private static final int USER_TIME = 11;
    private static final int SYSTEM_TIME = 12;
    private static final int POLICY = 38;

    private @Nullable Boolean allowsReturn;

    /** It tries on a thread of its own, which ends whatever comes of it. An operator's choice of a class stays. */
    @Override
    public boolean allowsReturn() {
        if (allowsReturn == null) {
            allowsReturn = System.getProperty("os.name").equals("Linux")
                    && CompletableFuture.supplyAsync(LinuxScheduler::goesThereAndBack, Thread.ofPlatform()::start)
                            .join();
        }
        return allowsReturn;
    }

    private static boolean goesThereAndBack() {
        int thisThread = 0;
        return Calls.policyOf(thisThread) == SCHED_OTHER
                && Calls.setPolicy(thisThread, SCHED_IDLE)
                && Calls.setPolicy(thisThread, SCHED_OTHER);
    }

    @Override
    public Duration idleTime() throws IOException {
        BigInteger allowed = allowedCores();
        long ticks = 0;
        for (String line : Files.readAllLines(Path.of("/proc/stat"))) {
            if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
                String[] columns = line.split(" ", -1);
                if (allowed.testBit(Integer.parseInt(columns[0].substring("cpu".length())))) {
                    ticks += Long.parseLong(columns[IDLE]) + Long.parseLong(columns[IO_WAIT]);
                }
            }
        }
        return TICK.multipliedBy(ticks);
    }

    private static BigInteger allowedCores() throws IOException {
        String label = "Cpus_allowed:";
        for (String line : Files.readAllLines(Path.of("/proc/self/status"), StandardCharsets.ISO_8859_1)) {
            if (line.startsWith(label)) {
                return new BigInteger(line.substring(label.length()).strip().replace(",", ""), 16);
            }
        }
        return BigInteger.ZERO;
    }

    @Override
    public int cores() {
        return Runtime.getRuntime().availableProcessors();
    }

    @Override
    public Duration processTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    }

    @Override
    public List<Integer> threadIds() throws IOException {
        try (Stream<Path> threads = Files.list(THREADS)) {
            return threads.map(path -> Integer.valueOf(path.getFileName().toString()))
                    .toList();
        }
    }

    @Override
    public SpareCores.ThreadState stateOf(int threadId) throws IOException {
        String stat = Files.readString(THREADS.resolve(threadId + "/stat"), StandardCharsets.ISO_8859_1);
        int nameEnd = stat.lastIndexOf(") ");
        if (nameEnd < 0) {
            throw new IOException("thread " + threadId + " has ended");
        }
        String[] columns = stat.substring(nameEnd + 2).split(" ", -1);
        return new SpareCores.ThreadState(
                stat.substring(stat.indexOf('(') + 1, nameEnd),
                TICK.multipliedBy(Long.parseLong(columns[USER_TIME]) + Long.parseLong(columns[SYSTEM_TIME])),
                Integer.parseInt(columns[POLICY]) == SCHED_IDLE);
    }

    @Override
    public Duration waitOf(int threadId) throws IOException {
        String[] columns =
                Files.readString(THREADS.resolve(threadId + "/schedstat")).split(" ", -1);
        if (columns.length < 2) {
            throw new IOException("thread " + threadId + " has ended");
        }
        return Duration.ofNanos(Long.parseLong(columns[1]));
    }

    @Override
    public void setLowered(int threadId, boolean lowered) {
        Niceness.set(threadId, lowered ? Niceness.BACKGROUND : Niceness.ORDINARY);
    }

    /** A thread keeps its niceness and its slice. The call fails only if the thread has ended. */
    @Override
    public void setIdleClass(int threadId, boolean idleClass) {
        Calls.setPolicy(threadId, idleClass ? SCHED_IDLE : SCHED_OTHER);
    }

    /** Linked at its first use, and so only on Linux. */
    private static final class Calls {
        private static final MethodHandle GET =
                TimeSlice.function("sched_getscheduler", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
        private static final MethodHandle SET =
                TimeSlice.function("sched_setscheduler", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS));
        private static final MemorySegment NO_PRIORITY = Arena.global().allocate(JAVA_INT);

        static int policyOf(int threadId) {
            try {
                return (int) GET.invokeExact(threadId);
            } catch (Throwable failure) {
                throw new IllegalStateException("cannot call the C library", failure);
            }
        }

        static boolean setPolicy(int threadId, int policy) {
            try {
                return (int) SET.invokeExact(threadId, policy, NO_PRIORITY) == 0;
            } catch (Throwable failure) {
                throw new IllegalStateException("cannot call the C library", failure);
            }
        }
    }
}
