package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.access.User;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.RepairCalls;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.environment.NodeMemory;
import io.stillframe.meta.Admin;
import io.stillframe.meta.UserCalls;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import io.stillframe.sim.SimDisk;
import io.stillframe.sim.Simulator;
import io.stillframe.storage.SavedFiles;
import io.stillframe.wal.Wal;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Three nodes on real data directories, with a simulated network and clock so that saved addresses and timestamps stay
 * good. Its {@link #main} saves a new fixture, which is due with each new format. Old ones are never made again.
 */
final class SavedCluster implements AutoCloseable {
    /** Writes are made in rounds, each of which overwrites some keys, deletes some and leaves the rest. */
    static final int ROUNDS = 4;

    /** History before this round has been collected. */
    static final int FIRST_RETAINED_ROUND = 2;

    static final List<Key> SPLITS = List.of(Key.of("key/020"), Key.of("key/040"));
    static final String FULL_CRON = "0 2 1 6 *";
    static final String SCHEDULE_URI = "/backups";

    /** From the second fixture on, these keys hold their own names, and each came from a restore. */
    static final String RESTORED_AND_FLUSHED = "restored/flushed";

    static final String RESTORED_LAST = "restored/last";

    /** From 0.7.0 on, these keys hold their own names for so long. The first is in a segment, and has expired. */
    static final Map<String, Duration> LIFETIMES = Map.of(
            "expiring/gone", Duration.ofSeconds(10),
            "expiring/flushed", Duration.ofDays(1),
            "expiring/last", Duration.ofHours(1));

    /** Each pair lies in two ranges, and holds "before". A transaction has prepared to write "after" to it. */
    static final List<String> COMMITTED = List.of("a/committed", "z/committed");

    static final List<String> UNDECIDED = List.of("a/undecided", "z/undecided");

    static final User RISK = new User(List.of(Key.of("orders/")), List.of(Key.of("risk/")), false, false);

    static final RepairCalls.RepairRanges REPAIR =
            new RepairCalls.RepairRanges(List.of(2, 3), null, null, false, false, true, false);

    static final String AFTER_REPAIR = "after the repair";

    private static final int KEYS = 60;
    private static final long MEMORY_BYTES = 128 << 20;

    final TestCluster cluster;
    final MemoryDestination destination = new MemoryDestination();
    private final Path folder;
    private final List<DataDirectory> directories = new ArrayList<>();

    /** Each opening needs its own seed, or its client would draw the session id of an earlier one. */
    SavedCluster(Path folder, long seed) throws IOException {
        this(folder, seed, 3);
    }

    SavedCluster(Path folder, long seed, int size) throws IOException {
        this(folder, new Simulator(seed), size);
    }

    private SavedCluster(Path folder, Simulator simulator, int size) throws IOException {
        this.folder = folder;
        cluster = new TestCluster(simulator);
        List<String> join =
                IntStream.rangeClosed(1, size).mapToObj(TestNode::addressOf).toList();
        for (int number = 1; number <= size; number++) {
            DataDirectory directory = DataDirectory.open(folder.resolve("node-" + number), folder, MEMORY_BYTES);
            directories.add(directory);
            cluster.nodes.add(new TestNode(cluster.simulator, number, "", join, destination));
            cluster.nodes.getLast().startOn(directory);
        }
        cluster.runFor(Duration.ofSeconds(1));
    }

    /** Takes the path of the zip file to make, an empty folder to work in, and a third word if the cluster is to end with a repair. */
    public static void main(String[] arguments) throws IOException {
        Path folder = Path.of(arguments[1]);
        try (SavedCluster saved = new SavedCluster(folder, new Simulator(1).withSeveralRangeLoops(), 3);
                FileSystem zip = FileSystems.newFileSystem(Path.of(arguments[0]), Map.of("create", "true"))) {
            saved.fill();
            if (arguments.length > 2) {
                saved.repair();
            }
            // Closing would flush the stores. As after a crash, the last round is only in the logs.
            SavedFiles.copy(folder, zip.getPath("/"));
        }
    }

    /** The keys under "key/" that are live after a round. */
    static SortedMap<String, String> stateAfter(int round) {
        SortedMap<String, String> state = round == 0 ? new TreeMap<>() : stateAfter(round - 1);
        state.putAll(writesOf(round));
        state.values().removeIf(value -> value == null);
        return state;
    }

    /** This key holds the timestamp at which the round ended. */
    static String endOf(int round) {
        return "round/" + round;
    }

    /** The simulated clocks begin minutes before a fixture's last write. Its time can then take as long to settle as a write waits. */
    void awaitWriters() {
        cluster.eventually(
                "a leaseholder that may stamp writes",
                () -> !cluster.clocksOfWriters().isEmpty());
    }

    /** Restarts the node as after damage in its log. */
    void setAside(int number) throws IOException {
        TestNode node = cluster.nodes.get(number - 1);
        DataDirectory directory = directories.get(number - 1);
        node.kill();
        directory.closeStore();
        directory.setAside();
        node.startOn(directory);
    }

    /** Closing flushes the store, so the node starts on a copy from before that. */
    void crashAndStart(int number) throws IOException {
        TestNode node = cluster.nodes.get(number - 1);
        DataDirectory directory = directories.get(number - 1);
        Path spare = Files.createTempDirectory(folder, "crash");
        node.kill();
        SavedFiles.copy(storeOf(number), spare.resolve("open"));
        directory.closeStore();
        Files.move(storeOf(number), spare.resolve("closed"));
        Files.move(spare.resolve("open"), storeOf(number));
        node.startOn(directory);
    }

    private Path storeOf(int number) {
        return folder.resolve("node-" + number + "/data/store");
    }

    void restartWithFullDisk(int number) {
        restartWith(number, "use", _ -> SimDisk.FULL);
    }

    /** The log itself keeps its usual size. */
    void restartWithLogBudget(int number, long bytes) {
        restartWith(number, "openLog", wal -> amended(Wal.class, (Wal) wal, "budgetBytes", _ -> bytes));
    }

    private static <T> T amended(Class<T> type, T target, String name, UnaryOperator<Object> amendResult) {
        return type.cast(
                Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    Object result = method.invoke(target, arguments);
                    return method.getName().equals(name) ? amendResult.apply(result) : result;
                }));
    }

    private void restartWith(int number, String method, UnaryOperator<Object> amendResult) {
        TestNode node = cluster.nodes.get(number - 1);
        DataDirectory directory = directories.get(number - 1);
        node.kill();
        directory.closeStore();
        node.startOn(amended(NodeDisk.class, directory, method, amendResult));
    }

    /** Flips a bit of the value, which must lie in the store's largest file. */
    void damageValue(int number, byte[] value) throws IOException {
        String part = new String(value, 100, 100, StandardCharsets.ISO_8859_1);
        Path segment = largestFile(number);
        int at = Files.readString(segment, StandardCharsets.ISO_8859_1).indexOf(part);
        try (RandomAccessFile file = new RandomAccessFile(segment.toFile(), "rw")) {
            file.seek(at);
            file.write(part.charAt(0) ^ 1);
        }
    }

    /** RocksDB may delete a table meanwhile, at which {@code Files.walk} would throw. */
    Path largestFile(int number) {
        Path store = storeOf(number);
        return Stream.of(store, store.resolve("history"))
                .flatMap(directory -> Stream.of(directory.toFile().listFiles()))
                .max(Comparator.comparingLong(File::length))
                .orElseThrow()
                .toPath();
    }

    @Override
    public void close() throws IOException {
        cluster.nodes.forEach(TestNode::kill);
        for (DataDirectory directory : directories) {
            directory.closeStore();
            directory.close();
        }
    }

    /** A null value is a delete. Values run from empty to larger than a block. */
    private static SortedMap<String, String> writesOf(int round) {
        SortedMap<String, String> writes = new TreeMap<>();
        for (int key = 0; key < KEYS; key += round + 1) {
            String value = (key + "@" + round + " ").repeat(key == 36 ? 20_000 : key % 5 * 7);
            writes.put("key/%03d".formatted(key), round > 0 && (key + round) % 7 == 0 ? null : value);
        }
        return writes;
    }

    private void fill() {
        cluster.call(new Admin.Init());
        cluster.awaitServing();
        cluster.call(new Admin.SplitRanges(SPLITS));
        cluster.set("history.retention", "2s");
        for (int round = 0; round < ROUNDS; round++) {
            if (round == FIRST_RETAINED_ROUND) {
                cluster.set("history.retention", "30d");
                backUpAndDelete(List.of(RESTORED_AND_FLUSHED, RESTORED_LAST));
                restore(RESTORED_AND_FLUSHED);
                putExpiring("expiring/gone");
                putExpiring("expiring/flushed");
            }
            write(round);
            cluster.runFor(round < ROUNDS - 1 ? Duration.ofSeconds(90) : Duration.ZERO);
        }
        cluster.call(new ScheduleCalls.CreateSchedule(1, SCHEDULE_URI, null, FULL_CRON, null, 0));
        cluster.set("export.rate", "1KiB");
        long job = cluster.call(
                        new JobCalls.StartFingerprint(2, Long.parseLong(cluster.get(endOf(FIRST_RETAINED_ROUND)))))
                .job();
        cluster.eventually(
                "a checkpoint", () -> cluster.call(new JobCalls.ShowJob(job)).doneBytes() > 0);
        cluster.call(new JobCalls.PauseJob(job));
        restore(RESTORED_LAST);
        cluster.call(new UserCalls.SetUser("risk", RISK.read(), RISK.write(), false));
        cluster.call(new UserCalls.SetUser("former", List.of(), List.of(), true));
        cluster.call(new UserCalls.RevokeUser("former"));
        putExpiring("expiring/last");
        leaveTransactionsPrepared();
        assertThat(cluster.nodes).anyMatch(node -> node.process.rangeLoops() > 1);
    }

    /** The transactions end first. Only the first node is left. */
    private void repair() {
        cluster.runFor(Duration.ofSeconds(30));
        cluster.nodes.subList(1, 3).forEach(TestNode::kill);
        cluster.runFor(Duration.ofSeconds(10));
        cluster.eventually("the repair's end", () -> cluster.call(REPAIR).waitingFor() == null);
        cluster.put(AFTER_REPAIR, AFTER_REPAIR);
    }

    private void putExpiring(String key) {
        cluster.result(cluster.client().put(Key.of(key), Key.of(key).bytes(), LIFETIMES.get(key)));
    }

    /** Each of two nodes coordinates one. The outcome of one, and the vote on the other, are on a slow link. */
    private void leaveTransactionsPrepared() {
        TestNode first = cluster.place(Key.of(COMMITTED.getFirst()), List.of(1));
        TestNode second = cluster.place(Key.of(COMMITTED.getLast()), List.of(2));
        cluster.result(transact(COMMITTED, "before"));
        cluster.result(transact(UNDECIDED.reversed(), "before"));
        cluster.runFor(Duration.ofSeconds(1));

        cluster.simulator
                .network()
                .setExtraDelay(
                        first.machine, second.machine, Duration.ofMillis(300).toNanos());
        cluster.result(transact(COMMITTED, "after"));
        cluster.runFor(Duration.ofMillis(20));
        long heldForCommitted = heldOn(first);
        CompletableFuture<?> undecided = transact(UNDECIDED.reversed(), "after");
        cluster.runFor(Duration.ofMillis(100));

        assertThat(heldOn(second)).isPositive();
        assertThat(heldOn(first)).isGreaterThan(heldForCommitted);
        assertThat(undecided).isNotDone();
    }

    private static long heldOn(TestNode node) {
        return node.process.memory().budget(NodeMemory.Share.TRANSACTIONS).heldBytes();
    }

    private CompletableFuture<?> transact(List<String> keys, String value) {
        List<Step> steps = keys.stream()
                .<Step>map(key -> Step.put(Key.of(key), Key.of(value).bytes()))
                .toList();
        return cluster.client().write(new Write(List.of(), steps, false));
    }

    private void backUpAndDelete(List<String> keys) {
        keys.forEach(key -> cluster.put(key, key));
        awaitComplete(new JobCalls.CreateBackup(10, SCHEDULE_URI, null, false, JobCalls.NEWEST, false));
        keys.forEach(key -> cluster.result(cluster.client().delete(Key.of(key))));
    }

    private void restore(String prefix) {
        awaitComplete(new JobCalls.StartRestore(11, SCHEDULE_URI, null, JobCalls.NEWEST, Key.of(prefix)));
    }

    private void awaitComplete(Call<JobInfo> start) {
        long job = cluster.call(start).job();
        cluster.eventually(
                "job " + job, () -> cluster.call(new JobCalls.ShowJob(job)).state() == JobState.COMPLETE);
    }

    private void write(int round) {
        writesOf(round).forEach((key, value) -> {
            if (value == null) {
                cluster.result(cluster.client().delete(Key.of(key)));
            } else {
                cluster.put(key, value);
            }
        });
        cluster.put(endOf(round), Long.toString(cluster.result(cluster.client().now())));
    }
}
