package io.stillframe.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stillframe.archive.Archive;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BorrowedId;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleOptions;
import io.stillframe.backup.switchover.Switchover;
import io.stillframe.client.AsyncClient;
import io.stillframe.client.ScanPage;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Span;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import io.stillframe.storage.SavedFiles;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Three clusters of one node on real data directories, with their collection and its copy. The first has been switched over to the
 * second, and the third is halfway through an online restore. As with {@link SavedCluster}, {@link #main} saves a fixture.
 */
final class SavedSites implements AutoCloseable {
    static final String COLLECTION = "collection";
    static final String COPY = "copy";
    static final String WRITTEN_DURING_THE_LOAD = "key/000";

    private static final int KEYS = 120;
    private static final long MEMORY_BYTES = 128 << 20;
    private static final String SCHEDULE = """
            {"full": "0 2 1 6 *", "continuous": true, "keep_nanos": 86400000000000, "policy": {"copy": {"uri": "/copy"}}}""";

    final TestCluster world;
    final TestNode formerSource;
    final TestNode successor;
    final TestNode halfRestored;
    private final Map<String, MemoryDestination> collections = new TreeMap<>();
    private final List<DataDirectory> directories = new ArrayList<>();

    /** Simulated clocks always begin at the same time, so those of a later opening must first pass the saved ones. */
    SavedSites(Path folder, long seed, Duration later) throws IOException {
        world = new TestCluster(new Simulator(seed));
        world.runFor(later);
        for (String name : List.of(COLLECTION, COPY)) {
            collections.put("/" + name, read(Files.createDirectories(folder.resolve(name))));
        }
        formerSource = start(folder, 1);
        successor = start(folder, 2);
        halfRestored = start(folder, 3);
        world.runFor(Duration.ofSeconds(1));
    }

    /** Takes the path of the zip file to make, and an empty folder to work in. */
    public static void main(String[] arguments) throws IOException {
        Path folder = Path.of(arguments[1]);
        try (SavedSites sites = new SavedSites(folder, 1, Duration.ZERO);
                FileSystem zip = FileSystems.newFileSystem(Path.of(arguments[0]), Map.of("create", "true"))) {
            sites.fill();
            for (String site : List.of("site-1", "site-2", "site-3")) {
                SavedFiles.copy(folder.resolve(site), zip.getPath(site));
            }
            for (Map.Entry<String, MemoryDestination> collection : sites.collections.entrySet()) {
                for (Map.Entry<String, byte[]> file :
                        collection.getValue().files().entrySet()) {
                    Path path = zip.getPath(collection.getKey(), file.getKey());
                    Files.createDirectories(path.getParent());
                    Files.write(path, file.getValue());
                }
            }
        }
    }

    /** Round 0 is the former source's, and round 1 its successor's. */
    static SortedMap<String, String> stateAfter(int round) {
        SortedMap<String, String> state = round == 0 ? new TreeMap<>() : stateAfter(round - 1);
        state.putAll(writesOf(round));
        return state;
    }

    Archive archive(String name) {
        return new Archive(collections.get("/" + name).withoutFaults(), null);
    }

    <R> R call(TestNode site, Call<R> call) {
        return world.result(world.send(site, call));
    }

    JobInfo newestJob(TestNode site) {
        return call(site, new JobCalls.ListJobs()).jobs().getLast();
    }

    void awaitJob(TestNode site, long job, Predicate<JobInfo> test) {
        world.eventually("job " + job, () -> test.test(call(site, new JobCalls.ShowJob(job))));
    }

    void switchOver(TestNode from, TestNode to) {
        SimProcess command = world.outsideMachine().start();
        world.result(Switchover.run(
                command, command.newLoop("command"), List.of(from.address), List.of(to.address), _ -> {}));
    }

    SortedMap<String, String> keysOf(TestNode site) {
        AsyncClient client = world.newClient(site);
        SortedMap<String, String> found = new TreeMap<>();
        for (Key start = Key.EMPTY; start != null; ) {
            ScanPage page = world.result(client.scan(Span.ALL.withStart(start), Request.LATEST, 1000));
            page.rows().forEach(row -> found.put(new String(row.key().bytes(), UTF_8), new String(row.value(), UTF_8)));
            start = page.resume();
        }
        return found;
    }

    void write(TestNode site, Map<String, String> writes) {
        AsyncClient client = world.newClient(site);
        writes.forEach((key, value) -> world.result(client.put(Key.of(key), value.getBytes(UTF_8))));
    }

    @Override
    public void close() throws IOException {
        world.nodes.forEach(TestNode::kill);
        for (DataDirectory directory : directories) {
            directory.closeStore();
            directory.close();
        }
    }

    private TestNode start(Path folder, int number) throws IOException {
        DataDirectory directory = DataDirectory.open(folder.resolve("site-" + number), folder, MEMORY_BYTES);
        directories.add(directory);
        TestNode node =
                new TestNode(world.simulator, number, "", List.of(TestNode.addressOf(number)), world.destination);
        node.destinations = collections::get;
        node.singleNode = true;
        world.nodes.add(node);
        node.startOn(directory);
        return node;
    }

    private static MemoryDestination read(Path folder) throws IOException {
        MemoryDestination destination = new MemoryDestination();
        try (Stream<Path> paths = Files.walk(folder)) {
            for (Path path : paths.filter(Files::isRegularFile).toList()) {
                destination.files().put(folder.relativize(path).toString(), Files.readAllBytes(path));
            }
        }
        return destination;
    }

    private static SortedMap<String, String> writesOf(int round) {
        SortedMap<String, String> writes = new TreeMap<>();
        for (int key = 0; key < KEYS; key += round + 1) {
            writes.put("key/%03d".formatted(key), (key + "@" + round + " ").repeat(100));
        }
        return writes;
    }

    private void fill() {
        String uri = "/" + COLLECTION;
        call(formerSource, new Admin.Init());
        world.eventually("the first cluster", formerSource::isServing);
        call(formerSource, new Admin.SetSetting("history.retention", "30d"));
        call(
                formerSource,
                new Admin.SplitRanges(IntStream.range(1, 6)
                        .mapToObj(range -> Key.of("key/%03d".formatted(range * 20)))
                        .toList()));
        write(formerSource, writesOf(0));
        ObjectNode options = Json.fromBytes(SCHEDULE.getBytes(UTF_8), ObjectNode.class);
        call(formerSource, new ScheduleCalls.AddSchedule(1, uri, false, ScheduleOptions.DEFAULTS.with(options)));
        world.runFor(Duration.ofSeconds(30));
        Archive archive = archive(COLLECTION);
        archive.deletions().pins().pin(archive.list().getFirst().id(), "the audit");

        call(successor, new Admin.InitForRestore());
        world.eventually("the second cluster", successor::isServing);
        call(successor, new JobCalls.StartStandby(new JobCalls.StartRestore(1, uri, null, JobCalls.NEWEST, Key.EMPTY)));
        world.runFor(Duration.ofSeconds(30));
        switchOver(formerSource, successor);
        write(successor, writesOf(1));
        world.runFor(Duration.ofSeconds(90));
        assertThat(archive.list()).anyMatch(backup -> BorrowedId.isBorrowed(backup.id()));

        call(halfRestored, new Admin.InitForRestore());
        world.eventually("the third cluster", halfRestored::isServing);
        call(halfRestored, new Admin.SetSetting("restore.rate", "1KiB"));
        long job = call(
                        halfRestored,
                        new JobCalls.RestoreOnline(
                                new JobCalls.RestoreCluster(1, uri, null, JobCalls.NEWEST, null, false)))
                .job();
        awaitJob(halfRestored, job, JobInfo::serving);
        call(halfRestored, new JobCalls.PauseJob(job));
        write(halfRestored, Map.of(WRITTEN_DURING_THE_LOAD, WRITTEN_DURING_THE_LOAD));
        world.runFor(Duration.ofSeconds(2));
        assertThat(newestJob(halfRestored)).matches(shown -> shown.progress() < 1);
    }
}
