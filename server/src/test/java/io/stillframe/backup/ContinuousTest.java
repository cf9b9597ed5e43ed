package io.stillframe.backup;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.Archive;
import io.stillframe.archive.MixedCollections;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.destination.MemoryDestination.Operation;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.RoundId;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleCalls.CreateSchedule;
import io.stillframe.meta.Admin;
import io.stillframe.meta.DiskUse;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.range.ReplicaStatus;
import io.stillframe.sim.SimDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every moment up to a few seconds ago can be restored, exactly, at a cost that follows what changed. */
class ContinuousTest extends ClusterFixture {
    private static final String NEVER = "0 0 29 2 *";
    private static final String EVERY_MINUTE = "0 * * * * *";
    private static final long PROMISE_NANOS = Duration.ofSeconds(10).toNanos();

    @BeforeEach
    void load() {
        cluster.load(200, 100);
        cluster.splitEvery(200, 5);
    }

    @Test
    void theLastSuccessCountsRounds() {
        begin(null);

        long lastSuccess = cluster.call(new ScheduleCalls.ListSchedules())
                .schedules()
                .getFirst()
                .lastSuccess();

        assertThat(lastSuccess).isGreaterThan(now() - PROMISE_NANOS);
        assertRestorable(lastSuccess);
    }

    @Test
    void thePromiseHoldsThroughSplitsMergesAndTheLossOfEachNode() {
        begin(null);
        for (int step = 0; step < 60; step++) {
            Key key = TestCluster.key(step * 3 + 1);
            cluster.write(List.of(key, TestCluster.key(step)), step % 4 == 0 ? -1 : 30);
            if (step % 20 == 0) {
                cluster.call(new Admin.SplitRanges(List.of(key)));
            } else if (step % 20 == 1) {
                cluster.call(new Admin.MergeRanges(TestCluster.key(step * 3 - 2)));
            } else if (step % 20 == 2) {
                cluster.nodes.get(step / 20).cutPower();
            } else if (step % 20 == 12) {
                cluster.nodes.get(step / 20).start();
            }
            pass(1);
            assertRestorable(now() - PROMISE_NANOS);
        }
    }

    @Test
    void thePromiseHoldsBesideAThrottledFullOfManyRanges() {
        cluster.load(6_000, 3_000);
        cluster.splitEvery(6_000, 4);
        begin(null);
        cluster.set("export.rate", "200KiB");
        JobInfo full = cluster.startFull();

        for (int step = 0; step < 6; step++) {
            cluster.write(
                    IntStream.range(0, 1_500)
                            .mapToObj(range -> TestCluster.key(4 * range))
                            .toList(),
                    1);
            pass(3);
            assertRestorable(now() - PROMISE_NANOS);
        }
        assertExact(cluster.hurry(full));
    }

    @Test
    void roundsAreFoldedAwayAndEveryEarlierMomentStaysExact() {
        cluster.set("history.retention", "2s");
        long first = begin(EVERY_MINUTE);
        for (int second = 0; second < 300; second += 2) {
            cluster.write(List.of(TestCluster.key(second % 50)), 30);
            pass(2);
        }

        List<BackupSummary> rounds = archive.list().stream()
                .filter(backup -> backup.id().contains("-round"))
                .toList();
        assertThat(rounds)
                .hasSizeLessThan(20)
                .allMatch(
                        round -> round.from() > now() - Duration.ofSeconds(100).toNanos());
        assertThat(archive.deletions().unfinished()).hasSizeLessThan(3);
        assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
        assertThat(cluster.status().warnings()).isEmpty();
        LongStream.iterate(first, moment -> moment < now() - PROMISE_NANOS, moment -> moment + 1_700_000_000L)
                .forEach(this::assertRestorable);
    }

    @Test
    void frequentIncrementalsNeedNoWiderRounds() {
        begin("*/5 * * * * *");

        for (int second = 0; second < 30; second++) {
            cluster.write(List.of(TestCluster.key(second)), 30);
            pass(1);
        }

        assertThat(archive.list()).noneMatch(backup -> RoundId.levelOf(backup.id()) == 1 && backup.versions() > 0);
    }

    @Test
    void aWiderRoundKeepsItsHistoryWhenAnIncrementalGetsPastItsStart() {
        cluster.set("history.retention", "2s");
        begin(EVERY_MINUTE);
        AtomicReference<RoundId> wider = new AtomicReference<>();
        AtomicBoolean incrementalWaits = new AtomicBoolean();
        destination.beforeEachCall((operation, name) -> {
            RoundId round = name.endsWith(".data") ? RoundId.parse(name.split("/", 3)[1]) : null;
            if (round != null && round.level() == 1 && incrementalWaits.get()) {
                wider.compareAndSet(null, round);
            }
            boolean ofIncremental = operation == Operation.PUT_IF_ABSENT
                    && name.startsWith("manifests/")
                    && !name.contains("-round")
                    && wider.get() == null;
            incrementalWaits.compareAndSet(false, ofIncremental);
            if (ofIncremental || (round != null && round.equals(wider.get()))) {
                throw MemoryDestination.outage();
            }
        });
        for (int second = 0; wider.get() == null; second++) {
            cluster.write(List.of(TestCluster.key(second)), 30);
            pass(1);
        }

        pass(25);

        RoundId overtaken = requireNonNull(wider.get());
        assertThat(archive.list())
                .anyMatch(backup -> !RoundId.isRound(backup.id())
                        && backup.asOf() > overtaken.from()
                        && backup.asOf() < overtaken.asOf());
        assertThat(cluster.status().gcThreshold()).isLessThanOrEqualTo(overtaken.from());
    }

    @Test
    void aRestoreOutlivesTheRoundsThatItChose() {
        begin(EVERY_MINUTE);
        cluster.load(200, 2_000);
        pass(5);
        TestCluster target = anotherCluster("b", 1);
        target.set("restore.rate", "1KiB");
        List<String> chosen = archive.chain(null).ids();
        JobInfo restore = target.startRestore(JobCalls.NEWEST, "");
        List<Version> expected = cluster.contents();
        cluster.load(200, 10);

        pass(100);

        assertThat(archive.list()).noneMatch(backup -> backup.id().equals(chosen.getLast()));
        target.hurry(restore);
        assertThat(target.contents()).isEqualTo(expected);
    }

    @Test
    void aStandbyKeepsUpThroughFoldsAndOpensSecondsBehindItsLostSource() {
        begin(EVERY_MINUTE);
        TestCluster standby = anotherCluster("b", 3);
        JobInfo job = standby.startStandby();
        pass(10);
        for (int second = 0; second < 100; second += 2) {
            cluster.write(List.of(TestCluster.key(second), TestCluster.key(second / 3)), second % 5 == 0 ? -1 : 30);
            pass(2);
            assertThat(now() - standby.show(job).asOf()).isLessThan(PROMISE_NANOS);
        }
        long lostAt = now();
        cluster.nodes.forEach(TestNode::cutPower);

        standby.call(new JobCalls.PromoteJob(job.job(), false));

        long reached = standby.completed(job).asOf();
        assertThat(lostAt - reached).isLessThan(PROMISE_NANOS / 2);
        assertThat(standby.contents()).isEqualTo(cluster.acknowledged.contentsAt(reached));
    }

    @Test
    void aPrefixThatIsBeingRestoredCountsOnlyOnceItIsWhole() {
        long beforeDelete = begin(null);
        List<Version> whole = cluster.contents();
        cluster.write(IntStream.range(0, 100).mapToObj(TestCluster::key).toList(), -1);
        cluster.set("restore.rate", "1KiB");
        JobInfo restore = cluster.startRestore(beforeDelete, "key/000");
        cluster.until(restore, job -> job.doneBytes() > 0);
        cluster.call(new JobCalls.PauseJob(restore.job()));
        pass(10);
        assertThat(stateAt(now() - PROMISE_NANOS / 2)).hasSize(100);

        cluster.call(new JobCalls.ResumeJob(restore.job()));
        cluster.set("restore.rate", "unlimited");
        cluster.completed(restore);
        pass(10);

        assertThat(stateAt(now() - PROMISE_NANOS / 2)).isEqualTo(whole);
        assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {60, 400})
    void anOutageShowsAsLagAndLeavesNoGap(int seconds) {
        long first = begin(null);
        assertThat(cluster.status().backupLagSeconds()).isLessThan(10);
        beginOutage();
        cluster.load(50, 30);
        pass(seconds);
        assertThat(cluster.status().backupLagSeconds()).isGreaterThan(seconds - 1.0);
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("has not saved the last"));

        endOutage();
        cluster.until(Admin.GetStatus::new, status -> status.warnings().isEmpty() && status.backupLagSeconds() < 5);

        assertThat(archive.contents().restorable()).singleElement().matches(period -> period.from() <= first);
        assertRestorable(now() - PROMISE_NANOS / 2);
        assertThat(archive.list())
                .filteredOn(backup -> backup.kind() == Kind.FULL)
                .hasSize(1);
    }

    @Test
    void aLostFullIsNoticedAndTakenAgainWithoutWaitingForTheHour() {
        begin("0 0 1 1 *");
        String full = archive.list().getFirst().id();

        destination.files().keySet().removeIf(name -> name.contains(full));
        pass(330);

        assertRestorable(now() - PROMISE_NANOS);
    }

    @Test
    void noRoundIsListedWithoutItsChainAndAFullFollowsAtOnce() {
        begin(null);
        cluster.call(new ScheduleCalls.PauseSchedule(1));
        pass(3);
        archive.deletions()
                .delete(archive.list().stream().map(BackupSummary::id).collect(Collectors.toSet()), 0, Runnable::run);
        cluster.call(new ScheduleCalls.ResumeSchedule(1, false));

        for (int second = 0; second < 20; second++) {
            pass(1);
            assertThat(archive.list()).allMatch(backup -> archive.coverage().covers(backup.clusterId(), backup.asOf()));
        }
        assertRestorable(now() - PROMISE_NANOS);
    }

    @Test
    void roundsGoOnOnceAFullHasMendedTheirGapBeforeASlowIncremental() {
        Pace slow = new Pace(1 << 10, 0);
        cluster.call(new ScheduleCalls.CreateSchedule(
                1, TestCluster.URI, null, "0 0 29 2 *", null, 0, false, true, slow, false));
        pass(30);
        cluster.load(200, 10_000);
        pass(10);
        cluster.call(new ScheduleCalls.PauseSchedule(1));
        pass(3);
        deleteRounds();
        cluster.call(new ScheduleCalls.ResumeSchedule(1, false));
        pass(15);

        cluster.completed(cluster.startFull());
        pass(30);

        assertThat(cluster.call(new JobCalls.ListJobs()).jobs()).anyMatch(job -> job.state() == JobState.RUNNING);
        assertRestorable(now() - PROMISE_NANOS);
    }

    private void deleteRounds() {
        Set<String> rounds = archive.list().stream()
                .map(BackupSummary::id)
                .filter(RoundId::isRound)
                .collect(Collectors.toSet());
        archive.deletions().delete(rounds, 0, Runnable::run);
    }

    @Test
    void roundsThatHaveNothingToFollowLeaveTheRateToTheIncrementalThatMendsThat() {
        long first = begin(null);
        cluster.call(new ScheduleCalls.PauseSchedule(1));
        pass(3);
        deleteRounds();
        cluster.load(200, 10_000);
        cluster.set("export.rate", "64KiB");
        long resumed = now();
        cluster.call(new ScheduleCalls.ResumeSchedule(1, false));

        pass(60);

        assertRestorable(first);
        assertRestorable(resumed);
        assertRestorable(now() - PROMISE_NANOS);
    }

    @Test
    void roundsGoOnWhenTheNewKeyTakesTheOldOnesPath(@TempDir Path folder) throws IOException {
        Path key = Files.writeString(folder.resolve("key"), "a".repeat(64));
        cluster.call(
                new CreateSchedule(1, TestCluster.URI, key.toString(), NEVER, null, 0, false, true, Pace.USUAL, false));
        pass(20);

        Path old = Files.move(key, folder.resolve("old"));
        Files.writeString(key, "b".repeat(64));
        cluster.call(new ScheduleCalls.ChangeKey(TestCluster.URI, old.toString(), key.toString()));
        pass(40);

        assertThat(archive.contents().restorable().getLast().to()).isGreaterThan(now() - PROMISE_NANOS);
    }

    @Test
    void startingToEncryptLeavesNoGap(@TempDir Path folder) throws IOException {
        Path key = Files.writeString(folder.resolve("key"), "a".repeat(64));
        long first = begin(null);
        cluster.write(List.of(TestCluster.key(1)), 30);
        long between = now();
        cluster.write(List.of(TestCluster.key(1)), -1);

        MixedCollections.giveFirstKey(destination.withoutFaults(), key.toString());
        pass(20);

        long recent = now() - PROMISE_NANOS;
        assertThat(archive.contents().restorable())
                .singleElement()
                .matches(period -> period.from() <= first && period.to() >= recent);
        assertRestorable(first);
        Archive encrypted = new Archive(destination, EncryptionKey.read(key));
        List<Version> state = new ArrayList<>();
        encrypted.liveKeys(encrypted.chain(between), Span.ALL).forEachRemaining(state::add);
        assertThat(Acknowledged.withoutTimestamps(state)).isEqualTo(cluster.acknowledged.contentsAt(between));
    }

    @ParameterizedTest
    @CsvSource({"60s, 1, 15", "60s, 3, 200", "2s, 1, 700"})
    void aFullDiskOpensNoGapAndStillGetsItsHistoryCollected(String retention, int fullNodes, int seconds) {
        cluster.set("history.retention", retention);
        long first = begin("0 0 1 1 *");
        cluster.load(200, 2_000);
        pass(80);
        long fullAt = now();

        whileDisksAreFull(fullNodes, seconds, () -> {
            assertThat(archive.contents().restorable()).singleElement().matches(period -> period.from() <= first);
            assertRestorable(now() - PROMISE_NANOS);
        });

        assertThat(archive.list()).filteredOn(BackupSummary::startsChain).hasSize(1);
        if (seconds > 300) {
            assertThat(cluster.status().gcThreshold()).isGreaterThan(fullAt);
        }
    }

    @Test
    void anIncrementalThatAFullDiskFailsCostsNoRoundsAndLaterOnesFoldAgain() {
        cluster.set("history.retention", "2s");
        long first = begin(EVERY_MINUTE);
        cluster.set("export.rate", "30KiB");
        cluster.load(200, 2_000);
        cluster.until(JobCalls.ListJobs::new, list -> list.jobs().getLast().state() == JobState.RUNNING);

        cluster.nodes.getLast().disk.use = SimDisk.NEARLY_FULL;
        whileDisksAreFull(
                1, 200, () -> assertThat(archive.contents().restorable()).hasSize(1));
        long roomAt = now();
        pass(300);

        assertThat(cluster.call(new JobCalls.ListJobs()).jobs()).anyMatch(job -> job.state() == JobState.FAILED);
        assertThat(archive.list()).filteredOn(BackupSummary::startsChain).hasSize(1);
        assertThat(archive.contents().restorable()).singleElement().matches(period -> period.from() <= first);
        long minute = Duration.ofMinutes(1).toNanos();
        assertThat(archive.list())
                .filteredOn(backup -> backup.from() > roomAt + minute && backup.asOf() < roomAt + 3 * minute)
                .isNotEmpty()
                .noneMatch(backup -> RoundId.isRound(backup.id()));
    }

    @Test
    void aFullAfterAFullDiskDoesNotMoveTheRoundsPastUnsavedHistory() {
        cluster.set("history.retention", "2s");
        cluster.call(
                new CreateSchedule(1, TestCluster.URI, null, EVERY_MINUTE, NEVER, 0, false, true, Pace.USUAL, false));
        pass(320);
        whileDisksAreFull(1, 320, () -> {});

        pass(130);

        assertThat(archive.contents().restorable()).hasSize(1);
    }

    /** The replacements end at ever different points between two rounds, so one ends just before a round is due. */
    @Test
    void deletesDuringAReplacementReachTheRoundsAfterIt() {
        long first = begin(null);
        String tenant = TestCluster.key(0).toString();
        for (int step = 1; step < 70; step++) {
            simulator.runFor(Duration.ofMillis(43L * step));
            long before = now();
            JobInfo replace = cluster.startReplace(first, tenant);
            cluster.write(List.of(TestCluster.key(100 + step)), -1);
            cluster.until(replace, shown -> shown.state() == JobState.COMPLETE);
            pass(4);

            archive.list().stream()
                    .filter(backup -> backup.asOf() > before)
                    .forEach(backup -> assertRestorable(backup.asOf()));
        }
    }

    @Test
    void idleRangesCostNoLogEntries() {
        cluster.set("replication.check-rate", "16KiB");
        begin(null);
        long before = logEntries();

        pass(30);

        assertThat(logEntries() - before)
                .as("entries of 40 ranges in ten rounds")
                .isBetween(1L, 20L);
        assertRestorable(now() - PROMISE_NANOS);
    }

    @Test
    void aRangeIsNotQuietWhileAWriteIsOnItsWayThroughItsLog() {
        pass(5);
        long from = now();
        Key key = TestCluster.key(7);
        cluster.nodes.forEach(node -> node.hang("writer"));
        cluster.await(() -> CompletableFuture.completedFuture(cluster.client.put(key, new byte[1])));
        simulator.runFor(Duration.ofMillis(200));
        long to =
                cluster.nodes.getFirst().ranges().now() - Duration.ofMillis(50).toNanos();

        List<Span> changed = cluster.nodes.stream()
                .flatMap(node -> cluster.await(() -> node.ranges().activity(from, to)).changed().stream())
                .toList();

        assertThat(changed).containsExactly(new Span(TestCluster.key(5), TestCluster.key(10)));
    }

    /** Returns a moment that can be restored, and is over ten seconds old. */
    private long begin(@Nullable String incrementals) {
        cluster.call(
                new CreateSchedule(1, TestCluster.URI, null, NEVER, incrementals, 0, false, true, Pace.USUAL, false));
        long first = cluster.until(
                        ScheduleCalls.ListSchedules::new,
                        list -> list.schedules().getFirst().lastSuccess() > 0)
                .schedules()
                .getFirst()
                .lastSuccess();
        pass(11);
        return first;
    }

    private void whileDisksAreFull(int nodes, int seconds, Runnable check) {
        DiskUse usual = cluster.nodes.getFirst().disk.use;
        cluster.nodes.subList(0, nodes).forEach(node -> node.disk.use = SimDisk.FULL);
        for (int second = 0; second < seconds; second += 5) {
            pass(5);
            check.run();
        }
        cluster.nodes.forEach(node -> node.disk.use = usual);
    }

    private long logEntries() {
        return cluster.await(() -> cluster.nodes.getFirst().ranges().replicas()).stream()
                .filter(replica -> replica.route().range().holdsKeys())
                .mapToLong(ReplicaStatus::appliedIndex)
                .sum();
    }

    private void assertRestorable(long moment) {
        assertThat(stateAt(moment)).isEqualTo(cluster.acknowledged.contentsAt(moment));
    }

    private List<Version> stateAt(long moment) {
        List<Version> state = new ArrayList<>();
        archive.liveKeys(archive.chain(moment), Span.ALL).forEachRemaining(state::add);
        return Acknowledged.withoutTimestamps(state);
    }

    private long now() {
        return cluster.await(cluster.client::now);
    }
}
