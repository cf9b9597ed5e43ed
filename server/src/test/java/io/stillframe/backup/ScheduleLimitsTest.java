package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static io.stillframe.backup.TestCluster.key;
import static io.stillframe.backup.api.JobCalls.NEWEST;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stillframe.KnownIssue;
import io.stillframe.archive.Archive;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.destination.MemoryDestination.Operation;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleOptions;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import io.stillframe.sim.Simulator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The known issues of schedules and their copies. Options are JSON, with ' for ". */
class ScheduleLimitsTest {
    private static final String FAR = "/far";
    private static final String COPIED =
            "'full': '0 0 29 2 *', 'continuous': true, 'policy': {'copy': {'uri': '/far'}}";

    private final Simulator simulator = new Simulator(Long.getLong("sim.seed", 1));
    private final MemoryDestination near = new MemoryDestination();
    private final MemoryDestination far = new MemoryDestination();
    private final TestCluster cluster = new TestCluster(simulator, "a", 3, uri -> uri.equals(FAR) ? far : near);

    @BeforeEach
    void load() {
        cluster.load(40, 40);
    }

    @Test
    void theCopyGoesOnAfterANewKeyAtTheOldOnesPath(@TempDir Path folder) throws IOException {
        Path mounted = Files.writeString(folder.resolve("key"), "a".repeat(64));
        Path old = Files.copy(mounted, folder.resolve("old"));
        create(COPIED + ", 'key_file': '" + mounted + "'");
        writeFor(20);
        assertThat(newestIn(far)).isPositive();

        Files.writeString(mounted, "b".repeat(64));
        cluster.call(new ScheduleCalls.ChangeKey(URI, old.toString(), mounted.toString()));
        writeFor(10);
        long moment = cluster.await(cluster.client::now);
        writeFor(90);

        assertThat(newestIn(near)).isGreaterThan(moment);
        long copied = newestIn(far);
        String reason = "the copy's newest moment";
        KnownIssue.expectedToFail(reason, () -> assertThat(copied).as(reason).isGreaterThan(moment));
    }

    @Test
    void aMergeThatIsCancelledWhileItIsPlannedLetsGoOfItsHold() {
        create("'full': '0 * * * * *', 'incremental': '*/10 * * * * *', 'merge': true");
        AtomicBoolean cancelled = new AtomicBoolean();
        // A simulated task takes no time, so the slow call runs the rest of the world.
        near.beforeEachCall((operation, name) -> {
            if (operation != Operation.READ && isHoldOfMerge(name) && !cancelled.getAndSet(true)) {
                cluster.call(
                        new JobCalls.CancelJob(jobs(JobKind.MERGE).getFirst().job()));
                cluster.call(new ScheduleCalls.AlterSchedule(1, parse("'full': '0 0 29 2 *'")));
            }
        });
        writeFor(200);

        assertThat(jobs(JobKind.MERGE)).extracting(JobInfo::state).containsExactly(JobState.CANCELLED);
        String reason = "holds of merges";
        KnownIssue.expectedToFail(
                reason,
                () -> assertThat(near.files().keySet().stream().filter(ScheduleLimitsTest::isHoldOfMerge))
                        .as(reason)
                        .isEmpty());
    }

    @Test
    void theLagOfACopyThatIsStuckOutlastsARestart() {
        create(COPIED);
        writeFor(20);
        far.beforeEachCall((_, _) -> {
            throw MemoryDestination.outage();
        });
        writeFor(120);
        assertThat(lagOfCopy()).isGreaterThan(100);

        TestNode coordinator = cluster.coordinator();
        coordinator.cutPower();
        coordinator.start();
        simulator.runFor(Duration.ofSeconds(5));
        writeFor(12);

        double lag = lagOfCopy();
        String reason = "the copy's lag in seconds";
        KnownIssue.expectedToFail(reason, () -> assertThat(lag).as(reason).isGreaterThan(100));
    }

    @Test
    void aFullThatIsTheLastOf32JobsGetsItsFingerprint() {
        cluster.completed(cluster.startFull());
        cluster.set("restore.rate", "1KiB");
        for (int number = 0; number < 31; number++) {
            JobInfo restore = cluster.call(new JobCalls.RestoreInto(
                    new JobCalls.StartRestore(cluster.newRequestId(), URI, null, NEWEST, Key.of("key/")),
                    Key.of("old" + number + "/")));
            cluster.call(new JobCalls.PauseJob(restore.job()));
        }
        create("'full': '0 * * * * *', 'fingerprint': true");
        cluster.until(
                JobCalls.ListJobs::new,
                _ -> jobs(JobKind.FULL).stream()
                                .filter(full -> full.state() == JobState.COMPLETE)
                                .count()
                        == 2);
        writeFor(10);

        List<JobInfo> fingerprints = jobs(JobKind.FINGERPRINT);
        String reason = "jobs for fingerprints";
        KnownIssue.expectedToFail(
                reason, () -> assertThat(fingerprints).as(reason).isNotEmpty());
    }

    private static boolean isHoldOfMerge(String name) {
        return name.contains("-merged-") && name.endsWith(".hold");
    }

    private static long newestIn(MemoryDestination collection) {
        return new Archive(collection.withoutFaults(), null)
                .list().stream().mapToLong(BackupSummary::asOf).max().orElse(0);
    }

    private double lagOfCopy() {
        return cluster.call(new ScheduleCalls.ListSchedules())
                .schedules()
                .getFirst()
                .copy()
                .lagSeconds();
    }

    private List<JobInfo> jobs(JobKind kind) {
        return cluster.call(new JobCalls.ListJobs()).jobs().stream()
                .filter(job -> job.kind() == kind)
                .toList();
    }

    private void create(String options) {
        cluster.call(new ScheduleCalls.AddSchedule(
                cluster.newRequestId(), URI, false, ScheduleOptions.DEFAULTS.with(parse(options))));
    }

    private static ObjectNode parse(String fields) {
        return Json.fromBytes(("{" + fields.replace('\'', '"') + "}").getBytes(UTF_8), ObjectNode.class);
    }

    private void writeFor(int seconds) {
        for (int second = 0; second < seconds; second += 2) {
            cluster.write(List.of(key(second % 40)), 30);
            simulator.runFor(Duration.ofSeconds(2));
        }
    }
}
