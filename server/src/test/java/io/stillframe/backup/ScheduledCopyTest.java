package io.stillframe.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stillframe.archive.Archive;
import io.stillframe.archive.History;
import io.stillframe.archive.chain.Period;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.RoundId;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleCalls.ScheduleInfo;
import io.stillframe.backup.api.ScheduleOptions;
import io.stillframe.protocol.Json;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Options are JSON, with ' for ". */
class ScheduledCopyTest extends ClusterFixture {
    private static final String FAR = "/far";
    private static final String COPIED =
            "'full': '0 * * * * *', 'continuous': true, 'policy': {'copy': {'uri': '/far'}}";

    private final MemoryDestination far = new MemoryDestination();
    private final Archive copy = new Archive(far.withoutFaults(), null);

    @BeforeEach
    void load() {
        cluster = new TestCluster(simulator, "c", 3, uri -> uri.equals(FAR) ? far : destination);
        cluster.set("history.retention", "2s");
        cluster.load(40, 40);
    }

    @Test
    void theCopyStaysSecondsBehindThroughFullsFoldsAndRestarts() {
        create(TestCluster.URI, COPIED + ", 'incremental': '*/30 * * * * *', 'keep_nanos': 60000000000");
        writeFor(20);
        long first = copy.view().restorable().getFirst().from();
        for (int turn = 0; turn < 4; turn++) {
            writeFor(30);
            restartCoordinator();
            writeFor(30);
            assertThat(schedule().copy().lagSeconds()).isLessThan(5);
            assertCopyRestores();
        }

        assertThat(archive.view().restorable().getFirst().from()).isGreaterThan(first);
        assertThat(copy.view().restorable()).singleElement().matches(period -> period.from() == first);
        assertThat(copy.list())
                .as("old rounds are folded")
                .noneMatch(backup -> RoundId.isRound(backup.id()) && backup.asOf() < first + 60_000_000_000L);
        assertThat(schedule().warnings()).isEmpty();
    }

    @Test
    void aCopyThatFailsHoldsUpNoBackupAndIsReported() {
        create(TestCluster.URI, COPIED);
        writeFor(20);
        far.beforeEachCall((_, _) -> {
            throw MemoryDestination.outage();
        });
        writeFor(40);
        restartCoordinator();
        writeFor(80);

        assertThat(schedule().lagSeconds()).isLessThan(10);
        assertThat(schedule().copy().lagSeconds()).isGreaterThan(60);
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("its copy at /far"));

        far.beforeEachCall(MemoryDestination.Fault.NONE);
        writeFor(30);
        assertThat(schedule().warnings()).isEmpty();
        assertThat(schedule().copy().lagSeconds()).isLessThan(5);
        assertThat(copy.view().restorable()).hasSize(1);
        assertCopyRestores();
    }

    @Test
    void aCopyIsPrunedByItsOwnRetentionAlone() {
        create(TestCluster.URI, "'full': '*/20 * * * * *'");
        writeFor(100);
        String pinned = archive.list().getFirst().id();
        archive.deletions().pins().pin(pinned, null);
        alter("'policy': {'copy': {'uri': '/far'}}");
        pass(20);
        assertThat(copy.list()).containsAll(archive.list().subList(0, 5));

        alter("'policy': {'copy': {'retention': {'keep_nanos': 30000000000}}}");
        writeFor(70);

        assertThat(archive.list()).hasSizeGreaterThan(8);
        assertThat(copy.list())
                .hasSizeBetween(3, 5)
                .first()
                .extracting(BackupSummary::id)
                .isEqualTo(pinned);
        assertCopyRestores();
    }

    @Test
    void aPauseFetchesNothingThatTheCopyHasPruned() {
        create(
                TestCluster.URI,
                "'full': '*/10 * * * * *', 'policy': {'copy': {'uri': '/far', 'retention': {'keep_nanos': 20000000000}}}");
        writeFor(105);
        BackupSummary oldest = copy.list().getFirst();
        assertThat(oldest).isNotEqualTo(archive.list().getFirst());

        cluster.call(new ScheduleCalls.PauseSchedule(1));
        pass(90);

        assertThat(copy.list().getFirst()).isEqualTo(oldest);
    }

    @Test
    void aRuleOfTheCopysStoreThatTakesBackupsIsNamed() {
        far.haveHarmfulRule("rule 'tidy' expires files");
        create(TestCluster.URI, COPIED);
        writeFor(20);

        assertThat(cluster.status().warnings())
                .anyMatch(warning -> warning.contains("/far") && warning.contains("'tidy'"));
    }

    @Test
    void aWipedCopyIsStartedAgainOnlyOnAnOperatorsWord() {
        create(TestCluster.URI, COPIED);
        writeFor(20);
        far.files().clear();
        writeFor(20);
        assertThat(schedule().copy().trouble()).contains("vanished");
        assertThat(far.files()).isEmpty();

        alter("'policy': {'copy': {'uri': '/far'}}");
        writeFor(20);
        assertThat(schedule().warnings()).isEmpty();
        assertCopyRestores();

        alter("'policy': {'copy': {'uri': null}}");
        List<BackupSummary> left = copy.list();
        writeFor(20);
        assertThat(copy.list()).isEqualTo(left);
        assertThat(schedule().copy()).isNull();
    }

    @Test
    void badOptionsChangeNothing() {
        ScheduleOptions before = create(TestCluster.URI, COPIED).options();
        Map.of(
                        "{'uri': '/the-same-by-another-name'}", "the source itself",
                        "{'uri': null, 'bytes_per_second_max': 5000}", "need --copy-to",
                        "{'retention': {'keep_nanos': 1000}}", "--copy-keep is",
                        "{'retention': {'tiers': {'daily': 3}}}", "give --copy-keep")
                .forEach((changes, words) -> assertThatThrownBy(() -> alter("'policy': {'copy': " + changes + "}"))
                        .hasMessageContaining(words));
        assertThatThrownBy(() -> cluster.call(
                        new ScheduleCalls.AddSchedule(cluster.newRequestId(), FAR, true, options("'full': '@daily'"))))
                .hasMessageContaining("already backs up");
        writeFor(20);

        assertThat(schedule().options()).isEqualTo(before);
        assertThat(schedule().warnings()).isEmpty();
        assertCopyRestores();
    }

    private void assertCopyRestores() {
        assertThat(copy.view().restorable()).isNotEmpty();
        for (Period period : copy.view().restorable()) {
            for (long moment : List.of(period.from(), period.from() + (period.to() - period.from()) / 2, period.to())) {
                assertThat(Acknowledged.withoutTimestamps(History.restore(copy, moment)))
                        .isEqualTo(cluster.acknowledged.contentsAt(moment));
            }
        }
    }

    private ScheduleInfo create(String uri, String options) {
        return cluster.call(new ScheduleCalls.AddSchedule(cluster.newRequestId(), uri, false, options(options)));
    }

    private void alter(String changes) {
        cluster.call(new ScheduleCalls.AlterSchedule(1, parse(changes)));
    }

    private static ScheduleOptions options(String options) {
        return ScheduleOptions.DEFAULTS.with(parse(options));
    }

    private static ObjectNode parse(String fields) {
        return Json.fromBytes(("{" + fields.replace('\'', '"') + "}").getBytes(UTF_8), ObjectNode.class);
    }

    private ScheduleInfo schedule() {
        return cluster.call(new ScheduleCalls.ListSchedules()).schedules().getFirst();
    }

    private void restartCoordinator() {
        TestNode coordinator = cluster.coordinator();
        coordinator.cutPower();
        coordinator.start();
    }

    private void writeFor(int seconds) {
        for (int second = 0; second < seconds; second += 2) {
            cluster.write(List.of(TestCluster.key(second % 40)), 30);
            pass(2);
        }
    }
}
