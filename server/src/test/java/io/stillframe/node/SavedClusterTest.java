package io.stillframe.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.access.User;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.RepairCalls.RepairedSpan;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.client.ScanPage;
import io.stillframe.meta.Admin;
import io.stillframe.meta.NodeStatus;
import io.stillframe.meta.UserCalls;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.storage.SavedFiles;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** If this fails, users' data no longer opens. Teach the new code the old format; never replace the fixture. */
class SavedClusterTest {
    private TestCluster cluster;

    @ParameterizedTest
    @CsvSource({
        "data-format-1.zip, 1, false",
        "data-format-2.zip, 3, true",
        "data-format-3.zip, 3, true",
        "data-format-4.zip, 3, true",
        "data-0.6.0.zip, 3, true",
        "data-0.7.0.zip, 3, true",
        "data-0.7.1.zip, 3, true"
    })
    void dataDirectoriesOfEveryEarlierVersionOpenWhole(
            String fixture, long pausedJob, boolean restored, @TempDir Path folder) throws IOException {
        unpack(fixture, folder);
        try (SavedCluster saved = new SavedCluster(folder, 2)) {
            cluster = saved.cluster;
            cluster.awaitServing();

            assertSameMetadata();
            saved.awaitWriters();
            assertSameKeysOnEveryNode(
                    restored ? List.of(SavedCluster.RESTORED_AND_FLUSHED, SavedCluster.RESTORED_LAST) : List.of());
            assertPausedJobGoesOn(pausedJob);
        }
    }

    /** Version 0.5.0 wrote these after failed increments and large replies, and could not open them itself. */
    @Test
    void dataDirectoriesWithTheReceiptsOfFailedWritesOpenWhole(@TempDir Path folder) throws IOException {
        unpack("data-with-failed-writes.zip", folder);
        try (SavedCluster saved = new SavedCluster(folder, 2)) {
            cluster = saved.cluster;
            cluster.awaitServing();

            for (int node = 1; node <= 3; node++) {
                for (Admin.RangeInfo range : cluster.ranges()) {
                    cluster.call(new Admin.MoveLease(range.start(), node));
                }
                assertThat(Stream.of("name", "large", "count", "last").map(cluster::get))
                        .containsExactly("seven", "v".repeat(20_000), "2", "only in the log");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"data-0.7.0.zip", "data-0.7.1.zip"})
    void usersDeadlinesAndPreparedTransactionsOfVersion07OpenWhole(String fixture, @TempDir Path folder)
            throws IOException {
        unpack(fixture, folder);
        try (SavedCluster saved = new SavedCluster(folder, 2)) {
            cluster = saved.cluster;
            cluster.awaitServing();

            assertThat(SavedCluster.COMMITTED).map(cluster::get).containsExactly("after", "after");
            assertThat(SavedCluster.UNDECIDED).map(cluster::get).containsExactly("before", "before");
            assertThat(cluster.call(new UserCalls.ListUsers()).users())
                    .isEqualTo(Map.of("risk", SavedCluster.RISK, "former", User.REVOKED));
            assertSameDeadlines();
        }
    }

    @Test
    void theSurvivorOfARepairKeepsItsKeysAndTheReport(@TempDir Path folder) throws IOException {
        unpack("data-0.7.1-repaired.zip", folder);
        try (SavedCluster saved = new SavedCluster(folder, 2, 1)) {
            cluster = saved.cluster;
            cluster.awaitServing();

            assertThat(cluster.get(SavedCluster.AFTER_REPAIR)).isEqualTo(SavedCluster.AFTER_REPAIR);
            assertThat(SavedCluster.COMMITTED).map(cluster::get).containsExactly("after", "after");
            assertThat(keysAt(cluster.put("written", "later")))
                    .isEqualTo(SavedCluster.stateAfter(SavedCluster.ROUNDS - 1));
            assertThat(cluster.call(SavedCluster.REPAIR).spans())
                    .extracting(RepairedSpan::exactThrough)
                    .containsExactlyInAnyOrder(1893456304494703182L, 1893456306170931287L, 1893456303576859369L);
            assertThat(cluster.call(new UserCalls.ListUsers()).users().values())
                    .hasSize(2)
                    .allMatch(User::isShutOut);
            assertSameDeadlines();
        }
    }

    private static void unpack(String fixture, Path folder) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/resources", fixture))) {
            SavedFiles.copy(zip.getPath("/"), folder);
        }
    }

    /** A key that has expired reads as if it had been deleted at its deadline. */
    private void assertSameDeadlines() {
        SavedCluster.LIFETIMES.forEach((name, lifetime) -> {
            Key key = Key.of(name);
            Version latest = cluster.result(cluster.client().get(key));
            Version written =
                    latest.isLive() ? latest : cluster.result(cluster.client().getAsOf(key, latest.timestamp() - 1));

            assertThat(latest.isLive()).isEqualTo(!name.equals("expiring/gone"));
            assertThat(written.value()).isEqualTo(key.bytes());
            assertThat(written.expires() - written.timestamp()).isEqualTo(lifetime.toNanos());
        });
    }

    private void assertSameMetadata() {
        assertThat(cluster.status().nodes()).extracting(NodeStatus::id).containsExactly(1, 2, 3);
        assertThat(cluster.ranges()).extracting(Admin.RangeInfo::start).containsAll(SavedCluster.SPLITS);
        assertThat(cluster.call(new Admin.ListSettings()).settings())
                .filteredOn(setting -> setting.name().equals("history.retention"))
                .extracting(Admin.SettingInfo::value)
                .containsExactly("30d");
        assertThat(cluster.call(new ScheduleCalls.ListSchedules()).schedules())
                .extracting(schedule -> schedule.uri() + " " + schedule.full())
                .containsExactly(SavedCluster.SCHEDULE_URI + " " + SavedCluster.FULL_CRON);
    }

    /** Each node leads in turn, so that each one's copy is read and written. */
    private void assertSameKeysOnEveryNode(List<String> restoredKeys) {
        for (int node = 1; node <= 3; node++) {
            for (Admin.RangeInfo range : cluster.ranges()) {
                cluster.call(new Admin.MoveLease(range.start(), node));
            }
            restoredKeys.forEach(key -> assertThat(cluster.get(key)).isEqualTo(key));
            for (int round = SavedCluster.FIRST_RETAINED_ROUND; round < SavedCluster.ROUNDS; round++) {
                assertThat(keysAt(Long.parseLong(cluster.get(SavedCluster.endOf(round)))))
                        .isEqualTo(SavedCluster.stateAfter(round));
            }
            assertThat(keysAt(cluster.put("written", "by node " + node)))
                    .isEqualTo(SavedCluster.stateAfter(SavedCluster.ROUNDS - 1));
        }
    }

    private void assertPausedJobGoesOn(long job) {
        JobInfo paused = cluster.call(new JobCalls.ShowJob(job));
        assertThat(paused.state()).isEqualTo(JobState.PAUSED);
        cluster.set("export.rate", "unlimited");
        cluster.call(new JobCalls.ResumeJob(paused.job()));
        long fresh =
                cluster.call(new JobCalls.StartFingerprint(3, paused.asOf())).job();

        assertThat(fingerprintOf(paused.job())).isEqualTo(fingerprintOf(fresh));
    }

    private String fingerprintOf(long job) {
        cluster.eventually(
                "job " + job, () -> cluster.call(new JobCalls.ShowJob(job)).state() == JobState.COMPLETE);
        return cluster.call(new JobCalls.ShowJob(job)).fingerprint();
    }

    private Map<String, String> keysAt(long timestamp) {
        Span keys = Span.ofPrefix(Key.of("key/"));
        Map<String, String> found = new TreeMap<>();
        for (Key start = keys.start(); start != null; ) {
            ScanPage page = cluster.result(cluster.client().scan(keys.withStart(start), timestamp, 1000));
            page.rows().forEach(row -> found.put(new String(row.key().bytes(), UTF_8), new String(row.value(), UTF_8)));
            start = page.resume();
        }
        return found;
    }
}
