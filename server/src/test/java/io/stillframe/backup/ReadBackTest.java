package io.stillframe.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.History;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.prune.Evidence;
import io.stillframe.archive.prune.Retention;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.ScheduleCalls;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Old backups go only once the nodes have read all of the one that replaces them. Here that is 9 MB. */
class ReadBackTest extends ClusterFixture {
    private static final int KEYS = 3_000;

    private JobInfo older;
    private JobInfo base;

    @BeforeEach
    void takeTwoFullsAndLetThemAge() {
        cluster.load(10, 10);
        older = cluster.completed(cluster.startFull());
        cluster.load(KEYS, 3_000);
        cluster.splitEvery(KEYS, 50);
        base = cluster.completed(cluster.startFull());
        cluster.write(IntStream.range(0, KEYS).mapToObj(TestCluster::key).toList(), -1);
        pass(1_000);
    }

    @Test
    void oneFlippedBitKeepsTheOldBackupsUntilItIsMended() {
        Map.Entry<String, byte[]> file = destination.files().entrySet().stream()
                .filter(entry -> isDataOfBase(entry.getKey()))
                .findFirst()
                .orElseThrow();
        file.getValue()[100] ^= 1;

        startReading("unlimited");
        pass(100);

        assertThat(cluster.status().warnings())
                .anyMatch(warning -> warning.contains("nothing was deleted") && warning.contains(file.getKey()));
        assertThat(isListed(older)).isTrue();
        file.getValue()[100] ^= 1;
        pass(70);
        assertThat(isListed(older)).isFalse();
        assertThat(cluster.status().warnings()).isEmpty();
    }

    @Test
    void aReadingThatEndedDuringAPauseDoesNotCountAfterIt() {
        startReading("100KiB");
        cluster.call(new ScheduleCalls.PauseSchedule(1));
        pass(100);
        flipABitInEachFileOfTheBase();

        cluster.call(new ScheduleCalls.ResumeSchedule(1, false));
        pass(200);

        assertThat(isListed(older)).isTrue();
    }

    @Test
    void damageThatVerifyingHasNotedOutweighsAnEarlierReading() {
        Evidence evidence = new Evidence(List.of(base.id()));
        Retention retention = new Retention(archive.list().getFirst().clusterId(), base.asOf(), Set.of(), base.asOf());
        flipABitInEachFileOfTheBase();
        assertThat(archive.verify(null, Runnable::run).problems()).isNotEmpty();

        assertThatThrownBy(() -> archive.deletions().prune(retention, evidence, _ -> {}))
                .hasMessageContaining("`backup verify`");

        flipABitInEachFileOfTheBase();
        assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
        assertThatThrownBy(() -> archive.deletions().prune(retention, evidence, ids -> {
                    throw new IllegalStateException("cannot log " + ids);
                }))
                .hasMessageContaining(older.id());
        assertThat(archive.deletions().prune(retention, evidence, _ -> {})).containsExactly(older.id());
    }

    @Test
    void aSpareMergeGoesHoweverLongTheChainThatRunsPastIt() {
        for (int i = 0; i < 135; i++) {
            cluster.completed(cluster.startIncremental());
        }
        String spare = History.merge(archive, null, simulator.random());
        cluster.completed(cluster.startIncremental());
        History.merge(archive, null, simulator.random());
        pass(1_000);

        startReading("unlimited");
        pass(100);

        assertThat(archive.list()).noneMatch(backup -> backup.id().equals(spare));
        assertThat(isListed(base)).isTrue();
    }

    @Test
    void theNodesShareTheReadingEachWithinTheRate() {
        startReading("100KiB");

        pass(20);
        assertThat(isListed(older)).as("three nodes need 30 s").isTrue();
        pass(30);
        assertThat(isListed(older)).as("one node would need 90 s").isFalse();
    }

    @Test
    void aNewCoordinatorGoesOnFromWhereTheLastWas() {
        startReading("25KiB");
        pass(95);
        assertThat(isListed(older)).as("all of it takes 120 s").isTrue();

        TestNode coordinator = cluster.coordinator();
        coordinator.cutPower();
        coordinator.start();
        // The other nodes end their turns first.
        pass(15);
        awaitReading();
        pass(60);

        assertThat(isListed(older)).isFalse();
    }

    /** Returns once the first file of the base is being read. The schedule's own full stays too young to matter. */
    private void startReading(String rate) {

        cluster.set("export.rate", rate);
        long keepNanos = Duration.ofMinutes(15).toNanos();
        cluster.call(
                new ScheduleCalls.CreateSchedule(1, TestCluster.URI, null, "0 0 29 2 *", "0 * * * * *", keepNanos));
        awaitReading();
    }

    private void awaitReading() {
        AtomicBoolean reading = new AtomicBoolean();
        destination.beforeEachCall((_, name) -> reading.compareAndSet(false, isDataOfBase(name)));
        simulator.await("the reading", Duration.ofMinutes(5), reading::get);
    }

    private void flipABitInEachFileOfTheBase() {
        destination.files().entrySet().stream()
                .filter(file -> isDataOfBase(file.getKey()))
                .forEach(file -> file.getValue()[100] ^= 1);
    }

    private boolean isDataOfBase(String name) {
        return name.startsWith("data/" + base.id() + "/") && name.endsWith(".data");
    }

    private boolean isListed(JobInfo backup) {
        return destination.files().containsKey(Layout.manifestOf(backup.id()));
    }
}
