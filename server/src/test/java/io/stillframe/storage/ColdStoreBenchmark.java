package io.stillframe.storage;

import com.sun.management.OperatingSystemMXBean;
import io.stillframe.machine.NettyEnvironment;
import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Page;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Invariants;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Measures one store whose data is far larger than its memory, with its real threads. {@code bench/cold-store} runs it
 * under a limit on memory, and lists the steps. What it counts depends little on the machine's load: CPU time, bytes
 * from the device, and how often a thread slept. A reader that waits for the device sleeps once for each read.
 */
public final class ColdStoreBenchmark {
    private static final int VALUE_BYTES = 256;
    private static final int READERS = Integer.getInteger("readers", 16);
    private static final Duration READ_TIME = Duration.ofSeconds(Integer.getInteger("seconds", 5));
    private static final int SERVED_PER_SECOND = Integer.getInteger("rate", 18_000);
    private static final int SERVED_AT_ONCE_MAX = 1024;

    /** As a busy node's network loops take. */
    private static final long TURN_NANOS = 400_000;

    private static final int ADDED_RUNS = 16;
    private static final int BATCH_ROWS = 1000;
    private static final long WRITE_GAP_NANOS = 80_000;
    private static final long SCATTER = 2_654_435_761L;
    private static final Key CLOCK = Key.of("clock");

    private final SplittableRandom random = new SplittableRandom();
    private final LongAdder sleeps = new LongAdder();
    private final Path directory;
    private final Store store;
    private final long keys;
    private long now;

    private ColdStoreBenchmark(Path directory, Store store, long keys) {
        this.directory = directory;
        this.store = store;
        this.keys = keys;
        this.now = store.latest(CLOCK).timestamp();
    }

    /** Arguments: the directory, the number of keys, the store's memory in MiB, and the steps. */
    public static void main(String[] args) {
        Path directory = Path.of(args[0]);
        try (NettyEnvironment environment = NettyEnvironment.forClient(null);
                Store store = Stores.open(
                        directory, Long.parseLong(args[2]) << 20, environment, environment.newLoop("timers"))) {
            ColdStoreBenchmark benchmark = new ColdStoreBenchmark(directory, store, Long.parseLong(args[1]));
            Arrays.stream(args).skip(3).forEach(benchmark::run);
        }
    }

    private void run(String step) {
        switch (step) {
            case "load-sorted" -> measure(step, () -> write(keys, row -> row));
            case "load-scattered" -> measure(step, () -> write(keys, row -> row * SCATTER % keys));
            case "update" -> measure(step, () -> write(keys / 3, _ -> random.nextLong(keys)));
            case "update-1%" -> measure(step, () -> write(keys / 100, _ -> random.nextLong(keys)));
            case "add-runs" -> measure(step, this::addRuns);
            case "collect" -> measure(step, this::collect);
            case "uniform" -> measureReads(step, own -> expect(true, key(own.nextLong(keys))));
            case "skewed" -> measureReads(step, own -> expect(true, key(skewed(own))));
            case "absent" ->
                measureReads(step, own -> expect(false, key(own.nextLong(keys)).next()));
            case "served" -> measureReads(step, () -> serve(SERVED_PER_SECOND));
            case "served-peak" -> measureReads(step, () -> serve(Integer.MAX_VALUE));
            case "full" -> measure(step, () -> export(Selection.stateAt(now)));
            case "incremental" ->
                measure(step, () -> export(Selection.changes(now - keys / 100 * WRITE_GAP_NANOS, now)));
            default -> throw new IllegalArgumentException("There is no step called " + step);
        }
    }

    private long write(long rows, LongUnaryOperator keyOfRow) {
        writeAndFlush(rows, keyOfRow);
        awaitIdle();
        return rows;
    }

    private void writeAndFlush(long rows, LongUnaryOperator keyOfRow) {
        store.expectBackup();
        for (long row = 0; row < rows; ) {
            Store.Batch batch = store.batch();
            for (long end = Math.min(rows, row + BATCH_ROWS); row < end; row++) {
                now += WRITE_GAP_NANOS;
                batch.put(new Version(key(keyOfRow.applyAsLong(row)), now, value()));
            }
            batch.put(new Version(CLOCK, now, new byte[0]));
            batch.commit();
        }
        store.flush();
    }

    /** Compactions get no room from here on, so that a store which is opened for reads alone finds them all. */
    private long addRuns() {
        store.setDiskSpace(0, false);
        long rows = ADDED_RUNS * (keys / 1000);
        for (int run = 0; run < ADDED_RUNS; run++) {
            writeAndFlush(keys / 1000, _ -> random.nextLong(keys));
        }
        return rows;
    }

    /** Lets days pass, after which no garbage may be left. */
    private long collect() {
        now += Duration.ofDays(2).toNanos();
        store.raiseGcThreshold(now);
        write(1, _ -> 0);
        return keys;
    }

    private long export(Selection selection) {
        long versions = 0;
        for (Cursor cursor = Cursor.at(Key.EMPTY); cursor != null; ) {
            try (Store.Snapshot snapshot = store.snapshot()) {
                Page page = snapshot.read(cursor, Key.EMPTY, selection, TestStore.EXPORT_PAGE);
                versions +=
                        page.packs().stream().mapToLong(pack -> pack.versions()).sum();
                cursor = page.resume();
            }
        }
        return versions;
    }

    private void expect(boolean live, Key key) {
        if (store.latest(key).isLive() != live) {
            throw new AssertionError("wrong answer for " + key);
        }
    }

    private void measureReads(String name, Consumer<RandomGenerator> read) {
        measureReads(name, () -> repeatOnAllReaders(read));
    }

    /** Compactions get no room meanwhile, so that the runs stay as they are. */
    private void measureReads(String name, LongSupplier reads) {
        store.setDiskSpace(0, false);
        Invariants.check(reads.getAsLong() > 0, "the warm-up reads something");
        measure(name, reads);
        store.setDiskSpace(Long.MAX_VALUE, false);
    }

    /** Gets uniform keys as a node does. */
    private long serve(int perSecond) {
        Semaphore room = new Semaphore(SERVED_AT_ONCE_MAX);
        long start = System.nanoTime();
        long asked = 0;
        for (long elapsed = 0; elapsed < READ_TIME.toNanos(); elapsed = System.nanoTime() - start) {
            for (double due = (double) elapsed * perSecond / 1e9; asked < due && room.tryAcquire(); asked++) {
                store.fetchLatest(
                        key(random.nextLong(keys)),
                        version -> {
                            Invariants.check(version.isLive(), "every key is there");
                            room.release();
                        },
                        damage -> {
                            throw damage;
                        });
            }
            LockSupport.parkNanos(TURN_NANOS);
        }
        room.acquireUninterruptibly(SERVED_AT_ONCE_MAX);
        return asked;
    }

    private long repeatOnAllReaders(Consumer<RandomGenerator> read) {
        LongAdder reads = new LongAdder();
        long end = System.nanoTime() + READ_TIME.toNanos();
        List<Thread> readers = IntStream.range(0, READERS)
                .mapToObj(_ -> random.split())
                .map(own -> Thread.ofPlatform().start(() -> {
                    for (; System.nanoTime() < end; reads.increment()) {
                        read.accept(own);
                    }
                    sleeps.add(sleepsOfThisThread());
                }))
                .toList();
        for (Thread reader : readers) {
            try {
                reader.join();
            } catch (InterruptedException e) {
                throw new IllegalStateException(e);
            }
        }
        return reads.sum();
    }

    private void measure(String name, LongSupplier work) {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        long read = io("read_bytes");
        long written = io("wchar");
        long cpu = system.getProcessCpuTime();
        long start = System.nanoTime();
        sleeps.reset();
        sleeps.add(-sleepsOfLiveThreads());
        double rows = (double) work.getAsLong();
        sleeps.add(sleepsOfLiveThreads());
        System.out.printf(
                "%-15s %9.0f/s | each: %8.2f us CPU, %6.3f sleeps, %8.0f B read, %4.0f B written | %2d runs, %d MB%n",
                name,
                rows * 1e9 / (double) (System.nanoTime() - start),
                (double) (system.getProcessCpuTime() - cpu) / 1e3 / rows,
                sleeps.doubleValue() / rows,
                (double) (io("read_bytes") - read) / rows,
                (double) (io("wchar") - written) / rows,
                ((MvccStore) store).runs().size(),
                TestStore.bytesOnDisk(directory) / 1_000_000);
    }

    /** Waits for longer than the store takes to give space back. */
    private static void awaitIdle() {
        long written;
        do {
            written = io("wchar");
            LockSupport.parkNanos(Duration.ofSeconds(4).toNanos());
        } while (io("wchar") - written > 1 << 20);
    }

    private static long sleepsOfThisThread() {
        return counter("/proc/thread-self/status", "voluntary_ctxt_switches");
    }

    private static long sleepsOfLiveThreads() {
        long sum = 0;
        for (File thread : new File("/proc/self/task").listFiles()) {
            try {
                sum += counter(thread + "/status", "voluntary_ctxt_switches");
            } catch (UncheckedIOException _) {
                // It has just ended.
            }
        }
        return sum;
    }

    private static long io(String name) {
        return counter("/proc/self/io", name);
    }

    private static long counter(String file, String name) {
        try {
            return Files.readAllLines(Path.of(file)).stream()
                    .filter(line -> line.startsWith(name + ":"))
                    .mapToLong(line ->
                            Long.parseLong(line.substring(name.length() + 1).trim()))
                    .sum();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Close to Zipfian with exponent 0.9, with the popular keys scattered. */
    private long skewed(RandomGenerator own) {
        double rank = Math.pow(1 + own.nextDouble() * (Math.pow((double) keys, 0.1) - 1), 10);
        return ((long) rank) * SCATTER % keys;
    }

    private static Key key(long number) {
        return Key.of(("user:" + (1_000_000_000_000_000_000L + number)).getBytes(StandardCharsets.US_ASCII));
    }

    /** Half random and half zeros. */
    private byte[] value() {
        return Arrays.copyOf(TestStore.noise(random, VALUE_BYTES / 2), VALUE_BYTES);
    }
}
