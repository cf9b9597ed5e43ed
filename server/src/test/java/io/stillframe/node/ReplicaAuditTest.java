package io.stillframe.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.ScheduleCalls.CreateSchedule;
import io.stillframe.backup.api.ScheduleCalls.DropSchedule;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import io.stillframe.storage.Store;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaAuditTest {
    private static final String VALUE = "v".repeat(100_000);
    private static final String KEY = "k001/17";

    private final TestCluster cluster = TestCluster.of(3);

    @BeforeEach
    void fillSeveralRangesWithSeveralPages() {
        cluster.fill(3);
        IntStream.range(0, 20).forEach(i -> cluster.put("k001/%02d".formatted(i), VALUE));
        cluster.eventually("every replica to apply", () -> values().equals(List.of(VALUE, VALUE, VALUE)));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aReplicaThatDiffersIsRebuiltWhetherItLeadsOrFollows(int victim) {
        corrupt(victim, "wrong");

        cluster.eventually("the repair", () -> valueOn(victim).equals(VALUE));

        assertThat(values()).containsOnly(VALUE);
        assertThat(cluster.get(KEY)).isEqualTo(VALUE);
        assertThat(cluster.status().warnings()).singleElement().asString().contains("node " + victim + "'s replica");
    }

    /** A get asks one replica, so what no entry has touched is left to the audit. See {@link RunningHashTest} for the rest. */
    @Test
    void aValueThatChangedBehindTheLogIsReadUntilTheAuditComesBy() {
        cluster.call(new Admin.MoveLease(Key.of(KEY), 2));
        corrupt(2, "wrong");

        assertThat(cluster.get(KEY)).isEqualTo("wrong");

        cluster.eventually("the right answer", () -> cluster.get(KEY).equals(VALUE));
    }

    @Test
    void theComparisonDoesNotWaitForExports() {
        cluster.set("export.rate", "1KiB");
        cluster.set("export.slots", "1");
        long job = startBackup();
        cluster.runFor(Duration.ofSeconds(5));
        corrupt(2, "wrong");

        cluster.eventually("the repair", () -> valueOn(2).equals(VALUE));

        assertThat(show(job).state()).isEqualTo(JobState.RUNNING);
        assertThat(show(job).waitingFor()).contains("export.rate");
    }

    @Test
    void onlyTheReplicaThatABackupWasReadFromNamesIt() {
        cluster.runFor(Duration.ofSeconds(5));
        long job = startBackup();
        cluster.eventually("the backup", () -> show(job).state() == JobState.COMPLETE);

        for (int node : List.of(1, 2, 3)) {
            corrupt(node, "wrong");
            cluster.eventually("the repair", () -> valueOn(node).equals(VALUE));
        }

        assertThat(cluster.status().warnings())
                .hasSize(3)
                .filteredOn(warning -> !warning.contains("No backup"))
                .singleElement()
                .asString()
                .endsWith("take a full backup: " + show(job).id());
    }

    /** The extra key has been deleted since, so the replicas' present state shows nothing. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void noExportTakesAPageFromAReplicaThatDiffers(int victim) {
        cluster.set("export.from", "leaders");
        cluster.set("placement.balance", "off");
        cluster.call(new Admin.MoveLease(Key.of(KEY), victim));
        cluster.runFor(Duration.ofSeconds(5));
        long asOf = cluster.put("last", "write");
        String right = fingerprintAt(1, asOf);
        Store.Batch batch = cluster.withId(victim).disk.store().batch();
        batch.put(new Version(Key.of("k001/extra"), asOf - 1, "wrong".getBytes(UTF_8)));
        batch.put(new Version(Key.of("k001/extra"), asOf + 1, null));
        batch.commit();

        long job = cluster.call(new JobCalls.CreateBackup(2, "/backups", null, false, asOf, false))
                .job();
        cluster.eventually("the backup", () -> show(job).state() == JobState.COMPLETE);

        assertThat(show(job).versions()).isEqualTo(show(1).keys());
        assertThat(fingerprintAt(3, asOf)).isEqualTo(right);
    }

    @ParameterizedTest
    @ValueSource(strings = {"k001/00+", "k001/02+", "k001/10+", "k001/19+"})
    void aDifferenceIsNoticedInAnyOfThePagesThatAreConfirmedTogether(String extra) {
        cluster.set("export.page-size", "64KiB");
        cluster.set("export.from", "leaders");
        cluster.set("placement.balance", "off");
        cluster.call(new Admin.MoveLease(Key.of(KEY), 2));
        cluster.runFor(Duration.ofSeconds(5));
        long asOf = cluster.put("last", "write");
        AtomicInteger calls = new AtomicInteger();
        cluster.simulator
                .network()
                .watchFrames(
                        (_, frame) -> calls.addAndGet(new String(frame, UTF_8).contains("ChecksumExtent") ? 1 : 0));
        String right = fingerprintAt(1, asOf);
        assertThat(calls).as("calls for over 20 pages").hasValueBetween(3, 10);
        Store.Batch batch = cluster.withId(2).disk.store().batch();
        batch.put(new Version(Key.of(extra), asOf - 1, "wrong".getBytes(UTF_8)));
        batch.put(new Version(Key.of(extra), asOf + 1, null));
        batch.commit();

        assertThat(fingerprintAt(2, asOf)).isEqualTo(right);
    }

    private String fingerprintAt(long request, long asOf) {
        long job = cluster.call(new JobCalls.StartFingerprint(request, asOf)).job();
        cluster.eventually("the fingerprint", () -> show(job).state() == JobState.COMPLETE);
        return show(job).fingerprint();
    }

    @Test
    void theWarningNamesContinuousRounds() {
        long schedule = cluster.call(
                        new CreateSchedule(1, "/backups", null, "0 0 29 2 *", null, 0, false, true, Pace.USUAL, false))
                .schedule();
        cluster.runFor(Duration.ofSeconds(10));
        corrupt(2, "wrong");

        cluster.eventually("the repair", () -> valueOn(2).equals(VALUE));

        assertThat(cluster.status().warnings())
                .filteredOn(warning -> warning.contains("node 2's replica"))
                .singleElement()
                .asString()
                .endsWith("the continuous rounds of schedule " + schedule);
    }

    @Test
    void theWarningNamesTheRoundsOfADroppedSchedule() {
        long schedule = cluster.call(
                        new CreateSchedule(1, "/backups", null, "0 0 29 2 *", null, 0, false, true, Pace.USUAL, false))
                .schedule();
        cluster.runFor(Duration.ofSeconds(10));
        cluster.call(new DropSchedule(schedule));
        corrupt(2, "wrong");

        cluster.eventually("the repair", () -> valueOn(2).equals(VALUE));

        assertThat(cluster.status().warnings())
                .filteredOn(warning -> warning.contains("node 2's replica"))
                .singleElement()
                .asString()
                .endsWith("continuous rounds of the dropped schedule " + schedule);
    }

    /** The leader is wrong in a later key, in another page or in the same. */
    @ParameterizedTest
    @ValueSource(strings = {"k001/01", "k001/16"})
    void aReplicaIsNeverRebuiltFromOneThatIsWrongInAnotherKey(String earlierKey) {
        cluster.set("placement.balance", "off");
        cluster.call(new Admin.MoveLease(Key.of(KEY), 3));
        corrupt(1, earlierKey, "wrong");
        corrupt(3, "wrong");

        cluster.eventually(
                "both repairs",
                () -> values().equals(List.of(VALUE, VALUE, VALUE))
                        && Stream.of(1, 2, 3)
                                .allMatch(node -> valueOn(node, earlierKey).equals(VALUE)));

        assertThat(cluster.status().warnings())
                .hasSize(2)
                .allMatch(warning -> warning.matches(".*node [13]'s replica.*"));
    }

    @Test
    void equalReplicasGiveNoWarningWhileTheyAreWrittenSplitAndCollected() {
        cluster.set("history.retention", "2s");
        cluster.set("replication.check-rate", "16MiB");
        for (int i = 0; i < 20; i++) {
            cluster.put(KEY, "version " + i);
            cluster.call(new Admin.SplitRanges(List.of(Key.of("k001/%02d".formatted(i)))));
            cluster.runFor(Duration.ofMillis(300));
        }

        assertThat(cluster.status().warnings()).isEmpty();
    }

    @Test
    void withoutAMajorityNothingIsThrownAway() {
        corrupt(1, "wrong");
        corrupt(2, "also wrong");

        cluster.runFor(Duration.ofMinutes(2));

        assertThat(values()).containsExactly("wrong", "also wrong", VALUE);
        assertThat(cluster.status().warnings()).singleElement().asString().contains("no majority");
    }

    private long startBackup() {
        return cluster.call(new JobCalls.CreateBackup(1, "/backups", null, false, JobCalls.NEWEST, false))
                .job();
    }

    private JobInfo show(long job) {
        return cluster.call(new JobCalls.ShowJob(job));
    }

    /** Changes one node's store behind its log's back, with good checksums, as bad memory or a bug would. */
    private void corrupt(int node, String value) {
        corrupt(node, KEY, value);
    }

    private void corrupt(int node, String key, String value) {
        Store.Batch batch = cluster.withId(node).disk.store().batch();
        batch.put(new Version(Key.of(key), batch.latest(Key.of(key)).timestamp() + 1, value.getBytes(UTF_8)));
        batch.commit();
    }

    private List<String> values() {
        return List.of(valueOn(1), valueOn(2), valueOn(3));
    }

    private String valueOn(int node) {
        return valueOn(node, KEY);
    }

    private String valueOn(int node, String key) {
        Version version = cluster.withId(node).disk.store().latest(Key.of(key));
        return version.isLive() ? new String(version.value(), UTF_8) : "";
    }
}
