package io.stillframe.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stillframe.archive.Archive;
import io.stillframe.archive.History;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.destination.SetupException;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.MergeId;
import io.stillframe.archive.format.RangeStarts;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.format.SealedFiles;
import io.stillframe.archive.verify.Proof;
import io.stillframe.archive.verify.Verification;
import io.stillframe.audit.Mismatches;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.merge.ChainProof;
import io.stillframe.backup.tasks.Task;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import io.stillframe.sim.cluster.KeyFiles;
import io.stillframe.storage.Store;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Execution(CONCURRENT)
class MergingScheduleTest extends ClusterFixture {
    private static final String EVERY_MINUTE = "0 * * * * *";
    private static final int KEYS = 400;

    private final String clusterId = cluster.status().clusterId();
    private final Archive outside = new Archive(destination.withoutFaults(), null);
    private final List<String> dataCallsOfNodes = new ArrayList<>();

    @BeforeEach
    void load() {
        cluster.load(KEYS, 200);
        cluster.splitEvery(KEYS, 20);
        cluster.set("replication.check-rate", "16MiB");
    }

    @Test
    void onlyTheFirstFullIsExportedAndItIsPrunedOnceAMergeIsProved() {
        schedule(Duration.ofSeconds(30));
        String first = awaitBackup(BackupSummary::startsChain).id();

        writeUntil(() -> outside.list().stream().noneMatch(backup -> backup.id().equals(first)));

        assertThat(outside.merges().proofs().isTrusted(merged().getFirst().id()))
                .isTrue();
        assertThat(exportedFulls()).isEqualTo(1);
        assertThat(cluster.status().unprovedSeconds()).isBetween(0.0, 120.0);
        assertAllIsWell();
    }

    @ParameterizedTest
    @CsvSource({"0 * * * * *", "24 * * * * *"})
    void noIncrementalRunsPastTheMomentOfAMergedFull(String full) {
        schedule(full, null, Duration.ZERO, Pace.USUAL, false);
        BackupSummary merged = awaitBackup(backup -> MergeId.isMerged(backup.id()));
        long later = merged.asOf() + Duration.ofSeconds(10).toNanos();
        awaitBackup(backup -> backup.asOf() > later && !RoundId.isRound(backup.id()));

        assertThat(outside.list())
                .filteredOn(backup -> !backup.startsChain() && !RoundId.isRound(backup.id()))
                .anyMatch(backup -> backup.asOf() == merged.asOf())
                .noneMatch(backup -> backup.from() < merged.asOf() && merged.asOf() < backup.asOf());
        assertAllIsWell();
    }

    @Test
    void theRestoreOfAMergedFullHasTheSplitsSinceTheExportedOne() {
        schedule(Duration.ZERO);
        awaitBackup(BackupSummary::startsChain);
        Key split = TestCluster.key(7);
        cluster.call(new Admin.SplitRanges(List.of(split)));
        long splitAt = cluster.await(cluster.client::now);
        awaitBackup(backup -> MergeId.isMerged(backup.id()) && backup.asOf() > splitAt);

        TestCluster target = anotherCluster("b", 1);
        target.completed(target.startRestore(JobCalls.NEWEST, ""));

        List<Key> starts = target.call(new Admin.ListRanges()).ranges().stream()
                .map(Admin.RangeInfo::start)
                .toList();
        assertThat(starts).contains(TestCluster.key(20));
        assertThat(starts).contains(split);
    }

    @Test
    void aPassKeepsToTheCheckRateBesideTraffic() {
        cluster.splitEvery(KEYS, 5);
        cluster.set("replication.check-rate", "4MiB");
        schedule(Duration.ZERO);
        awaitBackup(BackupSummary::startsChain);

        readUntil(120, () -> !merged().isEmpty());
        String id = merged().getFirst().id();

        // Each node leads 27 pages, which take 108 s at the default rate.
        readUntil(40, () -> outside.merges().proofs().isTrusted(id));
    }

    @Test
    void theAuditKeepsToTheCheckRateBesideTrafficWithoutAProof() {
        cluster.splitEvery(KEYS, 5);
        long warmAt = simulator.nowNanos() + Duration.ofSeconds(5).toNanos();
        cluster.set("replication.check-rate", "256KiB");
        readUntil(10, () -> simulator.nowNanos() > warmAt);
        cluster.set("replication.check-rate", "4MiB");
        Store.Batch batch = cluster.nodes.getFirst().disk.store().batch();
        for (int number = 0; number < KEYS; number += KEYS / 8) {
            Key key = TestCluster.key(number);
            batch.put(new Version(key, batch.latest(key).timestamp() + 1, new byte[1]));
        }
        batch.commit();

        readUntil(
                30,
                () -> cluster.call(new Mismatches.ListMismatches()).mismatches().size() == 8);
    }

    @Test
    void aMergeDoesNotWaitForThePassOfAFullThatNeedsNoProof() {
        cluster.set("replication.check-rate", "48KiB");
        schedule(Duration.ZERO);
        writeUntil(() -> !merged().isEmpty());

        // A pass takes about 150 s, of which the exported full's has had less than a minute.
        pass(190);

        assertThat(merged()).anyMatch(full -> outside.merges().proofs().isTrusted(full.id()));
    }

    @Test
    void aPassDoesNotWaitOnEveryPageForAVoterThatIsSilent() {
        moveLeasesToFirstNode();
        schedule(Duration.ZERO);
        cluster.nodes.getLast().hang("audit");
        writeUntil(() -> !merged().isEmpty());

        pass(25);

        assertThat(outside.merges().proofs().isTrusted(merged().getFirst().id()))
                .isTrue();
    }

    @Test
    void aSlowVoterWhoseLateAnswerDiffersIsFoundWithoutWaitingForTheWalk() {
        cluster.splitEvery(KEYS, 5);
        moveLeasesToFirstNode();
        TestNode slow = cluster.nodes.getLast();
        slow.slowDownAudit(Duration.ofSeconds(3));
        // The walk is then minutes from its next turn at the first key.
        pass(45);
        schedule(Duration.ZERO);
        // An export would notice the difference itself. Its pass begins with the first key.
        awaitBackup(BackupSummary::startsChain);
        Key first = TestCluster.key(0);
        Store.Batch batch = slow.disk.store().batch();
        batch.put(new Version(first, batch.latest(first).timestamp() + 1, new byte[1]));
        batch.commit();

        pass(20);

        assertThat(cluster.call(new Mismatches.ListMismatches()).mismatches())
                .extracting(Mismatches.Mismatch::node)
                .containsExactly(slow.id());
    }

    @Test
    void nothingIsPrunedWhileOneSpanCannotBeCompared() {
        schedule(Duration.ofSeconds(30));
        String first = awaitBackup(BackupSummary::startsChain).id();
        cluster.nodes.forEach(node -> node.hang("audit"));

        pass(300);

        assertThat(outside.list()).extracting(BackupSummary::id).contains(first);
        assertThat(merged()).hasSizeBetween(1, 3);
        assertThat(cluster.status().unprovedSeconds()).isGreaterThan(295);

        cluster.nodes.forEach(TestNode::release);
        writeUntil(() -> outside.list().stream().noneMatch(backup -> backup.id().equals(first)));
    }

    @ParameterizedTest
    @CsvSource({"100, false, they lack key 'key/00123'", "-1, true, they have key 'key/00123'"})
    void aVersionThatAnIncrementalLacksIsNamedAndAFullIsExported(int valueBytes, boolean withWorker, String named) {
        cluster.set("history.retention", "5s");
        schedule(Duration.ofSeconds(30));
        if (withWorker) {
            new SimWorker(simulator, outside);
        }
        writeUntil(() -> !merged().isEmpty());
        long before = cluster.await(cluster.client::now);
        cluster.write(List.of(TestCluster.key(123)), valueBytes);
        long missed =
                cluster.acknowledged.changes(before, Long.MAX_VALUE).getLast().timestamp();
        writeUntil(() -> Omissions.tryPlant(outside, clusterId, missed));

        writeUntil(() -> {
            assertThat(merged())
                    .noneMatch(full ->
                            full.asOf() >= missed && outside.merges().proofs().isTrusted(full.id()));
            return exportedFulls() == 2;
        });

        pass(150);
        assertThat(cluster.status().warnings()).singleElement().asString().contains(named, "newly exported full");
        assertThat(exportedFulls()).isEqualTo(2);
        assertExact(merged().getLast());
    }

    @Test
    void withAWorkerTheNodesReadNoBackupAndWriteNoFull() {
        schedule(Duration.ofSeconds(30));
        SimWorker worker = new SimWorker(simulator, outside);
        String first = awaitBackup(BackupSummary::startsChain).id();
        pass(10);
        watchNodes();

        writeUntil(() -> outside.list().stream().noneMatch(backup -> backup.id().equals(first)));

        assertThat(dataCallsOfNodes).isEmpty();
        assertThat(worker.done).hasAtLeastOneElementOfType(Task.ReadBack.class);
        assertThat(merging().workers()).isEqualTo(1);
        assertAllIsWell();
    }

    @Test
    void theNodesFinishTheMergeOfAWorkerThatWasKilled() {
        schedule(Duration.ZERO);
        SimWorker worker = new SimWorker(simulator, outside);
        simulator.await(
                "a slice",
                Duration.ofMinutes(3),
                () -> worker.done.stream().anyMatch(Task.MergeSlice.class::isInstance));
        worker.kill();
        String id = ((Task.MergeSlice) worker.done.getLast()).id();

        pass(12);
        assertThat(merged()).extracting(BackupSummary::id).containsExactly(id);
        pass(78);
        assertThat(destination.files().keySet()).noneMatch(name -> name.startsWith("workers/"));
        assertAllIsWell();
    }

    @Test
    void aMergeEndsAtOnceIfItsWorkerCompletedItAndLeftWithoutSayingSo() {
        schedule(Duration.ZERO);
        SimWorker worker = new SimWorker(simulator, outside);
        simulator.await(
                "a merge",
                Duration.ofMinutes(3),
                () -> worker.done.stream().anyMatch(Task.CompleteMerge.class::isInstance));
        worker.leave();

        pass(8);

        assertThat(merging().progress()).isNull();
        assertThat(merged()).hasSize(1);
        assertAllIsWell();
    }

    @Test
    void aNewLeaderCountsALiveWorkerAtOnceAndNoDeadOne() {
        schedule(Duration.ZERO);
        new SimWorker(simulator, outside).kill();
        new SimWorker(simulator, outside);
        pass(20);

        cluster.coordinator().cutPower();
        pass(6);

        assertThat(merging().workers()).isEqualTo(1);
    }

    @Test
    void aWorkerThatCannotWriteIsNamedAndLeftOut() {
        MemoryDestination broken = destination.withoutFaults();
        broken.beforeEachCall((_, name) -> {
            if (name.startsWith("data/")) {
                throw new SetupException("permission denied", null);
            }
        });
        schedule(Duration.ZERO);
        new SimWorker(simulator, new Archive(broken, null));

        cluster.until(
                Admin.GetStatus::new, status -> status.warnings().toString().contains("fails: permission denied"));
        writeUntil(() -> !merged().isEmpty());
        assertThat(exportedFulls()).isEqualTo(1);
    }

    @Test
    void theNodesMergeWithinTheSchedulesRateAndGoOnAfterAPowerCut() {
        cluster.completed(cluster.startFull());
        schedule("0 */5 * * * *", null, Duration.ZERO, Pace.atMost(1024), false);
        pass(100);
        writeUntil(() -> merging().progress() == null);
        int before = merged().size();
        writeUntil(() -> outside.deletions().unfinished().stream().anyMatch(MergeId::isMerged));
        String id = outside.deletions().unfinished().stream()
                .filter(MergeId::isMerged)
                .findFirst()
                .orElseThrow();

        pass(15);
        assertThat(merged()).as("three nodes need 28 s").hasSize(before);
        cluster.nodes.forEach(TestNode::cutPower);
        cluster.nodes.forEach(TestNode::start);

        assertExact(awaitBackup(backup -> backup.id().equals(id)));
    }

    @Test
    void aFullThatFallsDueDuringAPausedMergeFollowsItAtOnce() {
        JobInfo job = slowMerge();
        cluster.call(new JobCalls.PauseJob(job.job()));
        writeUntil(() -> cluster.status().warnings().toString().contains("is late with the full"));
        assertThat(merged()).isEmpty();
        assertThat(mergeJobs().getFirst().progress()).isStrictlyBetween(0.0, 1.0);

        cluster.set("export.rate", "100MiB");
        cluster.call(new JobCalls.ResumeJob(job.job()));
        pass(20);

        assertThat(merged())
                .extracting(BackupSummary::id)
                .hasSize(2)
                .isEqualTo(mergeJobs().stream().map(JobInfo::id).toList());
        assertAllIsWell();
    }

    @Test
    void aCancelledMergeLeavesNothingAndTheNextMakesUpForIt() {
        cluster.call(new JobCalls.CancelJob(slowMerge().job()));
        cluster.set("export.rate", "100MiB");
        pass(15);

        assertThat(destination.files().keySet()).noneMatch(name -> name.contains("merge"));
        assertThat(cluster.status().warnings()).singleElement().asString().contains("(merge) was cancelled");
        writeUntil(() -> mergeJobs().getLast().id() != null);
        assertAllIsWell();
    }

    @Test
    void aMergeOutlivesItsSchedule() {
        JobInfo job = slowMerge();
        cluster.call(new ScheduleCalls.DropSchedule(1));
        cluster.coordinator().cutPower();
        pass(5);

        assertThat(cluster.completed(job).id()).isEqualTo(merged().getFirst().id());
        assertExact(merged().getFirst());
    }

    @Test
    void aFormerOwnersMergeFailsThoughTheNewOwnerCoversItsMoment() {
        TestCluster heir = anotherCluster("heir", 1);
        heir.load(7, 10);
        JobInfo job = slowMerge();
        cluster.call(new JobCalls.PauseJob(job.job()));

        heir.completed(heir.call(new JobCalls.CreateBackup(
                heir.newRequestId(),
                TestCluster.URI,
                null,
                false,
                JobCalls.NEWEST,
                true,
                true,
                Pace.USUAL,
                false,
                true)));
        cluster.call(new JobCalls.ResumeJob(job.job()));

        assertThat(cluster.ended(job).error()).contains("another cluster");
        assertThat(merged()).isEmpty();
    }

    @Test
    void aWorkerKeepsItsTasksWhenTheScheduleIsDroppedAndCreatedAgain() {
        schedule(Duration.ZERO);
        SimWorker worker = new SimWorker(simulator, outside);
        simulator.await(
                "a plan", Duration.ofMinutes(3), () -> worker.done.stream().anyMatch(Task.PlanMerge.class::isInstance));
        worker.slowDown(Duration.ofSeconds(40));
        pass(5);
        List<Object> given = unansweredByWorker();
        assertThat(given).isNotEmpty();
        JobInfo job = mergeJobs().getFirst();

        cluster.call(new ScheduleCalls.DropSchedule(1));
        cluster.call(new ScheduleCalls.CreateMergingSchedule(
                new ScheduleCalls.CreateSchedule(100, TestCluster.URI, null, "0 0 29 2 *", EVERY_MINUTE, 0)));

        for (int seconds = 0; seconds < 25; seconds++) {
            pass(1);
            assertThat(unansweredByWorker()).containsAnyElementsOf(given);
        }
        worker.slowDown(Duration.ZERO);
        assertThat(cluster.completed(job).id()).isEqualTo(merged().getFirst().id());
    }

    @Test
    void aDamagedBaseIsNamedAndAFullIsExported() {
        schedule(Duration.ZERO);
        String first = awaitBackup(BackupSummary::startsChain).id();
        String file = destination.files().keySet().stream()
                .filter(name -> Layout.belongsTo(first, name) && name.endsWith(".data"))
                .findFirst()
                .orElseThrow();
        destination.files().get(file)[20] ^= 1;

        writeUntil(() -> !merged().isEmpty());

        assertThat(exportedFulls()).isEqualTo(2);
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains(file));
        assertExact(merged().getFirst());
    }

    @Test
    void aFullIsExportedOnceASpanHasBeenUnprovedForTooLong() {
        cluster.nodes.forEach(node -> node.hang("audit"));
        schedule(Duration.ZERO);
        BackupSummary first = awaitBackup(BackupSummary::startsChain);
        pass(5);
        Map<String, Object> aged = Map.of(
                "line",
                List.of(first.id()),
                "since",
                first.asOf(),
                "proved_at",
                first.asOf() - ChainProof.UNPROVED_MAX.minusSeconds(100).toNanos());
        // The next leader writes that row, and the one after reads it.
        cluster.nodes.forEach(node -> node.whenLeading(leader -> leader.changes()
                .put(leader.table("proof-passes.1", Object.class), Term.rowKey(1), aged)
                .commit()));
        for (int terms = 0; terms < 2; terms++) {
            TestNode coordinator = cluster.coordinator();
            coordinator.cutPower();
            pass(10);
            coordinator.start();
            pass(10);
        }

        pass(40);
        assertThat(exportedFulls()).isEqualTo(1);
        pass(30);
        assertThat(exportedFulls()).isEqualTo(2);
        assertThat(cluster.status().unprovedSeconds()).isLessThan(30);
    }

    @Test
    void aRestoreBesideTheProofRaisesNoAlarm() {
        schedule(Duration.ZERO);
        long asOf = awaitBackup(BackupSummary::startsChain).asOf();
        cluster.load(KEYS, 200);
        cluster.set("restore.rate", "1KiB");
        JobInfo restore = cluster.startReplace(asOf, "key/001");
        cluster.until(restore, job -> job.doneBytes() > 0);
        cluster.call(new JobCalls.PauseJob(restore.job()));
        pass(150);
        assertThat(cluster.status().unprovedSeconds()).isGreaterThan(140);
        cluster.call(new JobCalls.ResumeJob(restore.job()));
        cluster.completed(restore);

        pass(150);

        assertThat(cluster.status().warnings()).isEmpty();
        assertThat(cluster.status().unprovedSeconds()).isLessThan(120);
        assertThat(exportedFulls()).isEqualTo(1);
    }

    @Test
    void itGoesOnWithANewKeyAndRecordsFingerprints() {
        schedule(EVERY_MINUTE, KeyFiles.path(0), Duration.ZERO, Pace.USUAL, true);
        writeUntil(() -> merged().size() == 1);
        cluster.call(new ScheduleCalls.ChangeKey(TestCluster.URI, KeyFiles.path(0), KeyFiles.path(1)));
        writeUntil(() -> merged().size() == 2);
        pass(20);

        Verification verification =
                new Archive(destination, EncryptionKey.read(Path.of(KeyFiles.path(1)))).verify(null, Runnable::run);

        assertThat(verification.problems()).isEmpty();
        assertThat(verification.proofs())
                .extracting(Proof::backup)
                .containsAll(merged().stream().map(BackupSummary::id).toList());
        assertThat(verification.proofs()).allMatch(proof -> proof.against() == Proof.Witness.CLUSTER);
        assertThat(exportedFulls()).isEqualTo(1);
    }

    @Test
    void aScheduleThatSavesNoChangesCannotMerge() {
        assertThatThrownBy(() -> cluster.call(new ScheduleCalls.CreateMergingSchedule(
                        new ScheduleCalls.CreateSchedule(1, TestCluster.URI, null, EVERY_MINUTE, null, 0))))
                .hasMessageContaining("--merge needs");
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void theInputsOfAMergeThatLostAVersionStayThoughItIsProved(boolean withWorker) {
        schedule("0 0 29 2 *", null, Duration.ofSeconds(10), Pace.USUAL, false);
        if (withWorker) {
            new SimWorker(simulator, outside);
        }
        BackupSummary first = awaitBackup(BackupSummary::startsChain);
        long asOf = awaitBackup(backup -> backup.asOf() > first.asOf()).asOf();
        Key lost = TestCluster.key(123);
        cluster.write(List.of(lost), 200);
        String wrong = MergeId.create(first.id(), asOf, simulator.random());
        Configuration saved = Configuration.NONE.withRanges(RangeStarts.NONE).withSoundPast(true);
        History.backUpExactly(
                outside,
                new BackupSpec(wrong, clusterId, Kind.FULL, 0, asOf, List.of(), saved),
                cluster.acknowledged.stateAt(asOf).stream()
                        .filter(version -> !version.key().equals(lost))
                        .toList());

        writeUntil(() -> outside.merges().proofs().isTrusted(wrong));
        pass(30);

        assertThat(outside.list()).contains(first);
        assertThat(cluster.status().warnings()).singleElement().asString().contains(wrong, "differs");
    }

    @Test
    void nothingIsPrunedOnTheWordOfAWorkerThatDoesNotCompare() {
        MemoryDestination ofWorker = destination.withoutFaults();
        SealedFiles reports = outside.merges().withPresentKey();
        ofWorker.afterEachCall((operation, name) -> {
            if (operation != MemoryDestination.Operation.READ && name.endsWith(".report")) {
                JsonNode report = reports.read(name, JsonNode.class);
                report.findParents("compared_inputs")
                        .forEach(answer -> ((ObjectNode) answer).remove("compared_inputs"));
                reports.put(name, report);
            }
        });
        schedule(Duration.ofSeconds(10));
        SimWorker worker = new SimWorker(simulator, new Archive(ofWorker, null));
        BackupSummary first = awaitBackup(BackupSummary::startsChain);

        writeUntil(() -> !outside.list().contains(first)
                || cluster.status().warnings().toString().contains("must be upgraded"));
        assertThat(outside.list()).contains(first);

        worker.kill();
        writeUntil(() -> !outside.list().contains(first));
    }

    @Test
    void noFullIsMergedFromAnIncrementalThatLacksAVersionThoughItsKeyHasBeenOverwrittenSince() {
        cluster.set("history.retention", "5s");
        cluster.set("replication.check-rate", "1MiB");
        schedule(Duration.ZERO);
        awaitBackup(BackupSummary::startsChain);
        long missed = cluster.await(() -> cluster.client.put(TestCluster.key(123), new byte[1]));
        cluster.write(List.of(TestCluster.key(123)), 200);
        writeUntil(() -> Omissions.tryPlantInFile(outside, destination, clusterId, missed));

        writeUntil(() -> exportedFulls() == 2);

        assertThat(outside.list()).noneMatch(backup -> MergeId.isMerged(backup.id()) && backup.asOf() >= missed);
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("does not hold the versions"));
    }

    private void schedule(Duration keep) {
        schedule(EVERY_MINUTE, null, keep, Pace.USUAL, false);
    }

    private void schedule(String full, String keyFile, Duration keep, Pace pace, boolean fingerprint) {
        cluster.call(new ScheduleCalls.CreateMergingSchedule(new ScheduleCalls.CreateSchedule(
                99, TestCluster.URI, keyFile, full, "*/10 * * * * *", keep.toNanos(), false, true, pace, fingerprint)));
    }

    /** The first merge of a new schedule, once a part of it is done. */
    private JobInfo slowMerge() {
        cluster.load(KEYS, 50_000);
        schedule(Duration.ZERO);
        awaitBackup(BackupSummary::startsChain);
        cluster.set("export.rate", "1000KiB");
        writeUntil(() -> mergeJobs().stream().anyMatch(job -> job.doneBytes() > 0));
        return mergeJobs().getFirst();
    }

    private List<JobInfo> mergeJobs() {
        return cluster.call(new JobCalls.ListJobs()).jobs().stream()
                .filter(job -> job.kind() == JobKind.MERGE)
                .toList();
    }

    private List<Object> unansweredByWorker() {
        String report = destination.files().keySet().stream()
                .filter(name -> name.endsWith(".report"))
                .findFirst()
                .orElseThrow();
        return List.copyOf((List<?>)
                outside.merges().withPresentKey().read(report, Map.class).get("unanswered"));
    }

    private void moveLeasesToFirstNode() {
        cluster.set("placement.balance", "off");
        cluster.call(new Admin.ListRanges())
                .ranges()
                .forEach(range -> cluster.call(new Admin.MoveLease(
                        range.start().next(), cluster.nodes.getFirst().id())));
    }

    private void watchNodes() {
        destination.beforeEachCall((operation, name) -> {
            if (name.endsWith(".data")
                    && (operation == MemoryDestination.Operation.READ
                            || (operation == MemoryDestination.Operation.PUT
                                    && MergeId.isMerged(Layout.backupOf(name))))) {
                dataCallsOfNodes.add(operation + " " + name);
            }
        });
    }

    private void writeUntil(BooleanSupplier condition) {
        for (int seconds = 0; !condition.getAsBoolean(); seconds++) {
            assertThat(seconds).as(() -> cluster.status().warnings().toString()).isLessThan(400);
            cluster.write(List.of(TestCluster.key(simulator.random().nextInt(100))), simulator.chance(0.2) ? -1 : 200);
            pass(1);
        }
    }

    /** With enough reads that no node's governor takes it for idle. */
    private void readUntil(int secondsMax, BooleanSupplier condition) {
        long deadline = simulator.nowNanos() + Duration.ofSeconds(secondsMax).toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(simulator.nowNanos()).as("within %d s", secondsMax).isLessThan(deadline);
            cluster.await(() -> Futures.all(IntStream.range(0, KEYS)
                    .mapToObj(number -> cluster.client.get(TestCluster.key(number)))
                    .toList()));
            simulator.runFor(Duration.ofMillis(200));
        }
    }

    private BackupSummary awaitBackup(Predicate<BackupSummary> wanted) {
        writeUntil(() -> outside.list().stream().anyMatch(wanted));
        return outside.list().stream().filter(wanted).findFirst().orElseThrow();
    }

    private void assertAllIsWell() {
        merged().forEach(this::assertExact);
        assertThat(outside.verify(null, Runnable::run).problems()).isEmpty();
        assertThat(cluster.status().warnings()).isEmpty();
    }

    private void assertExact(BackupSummary full) {
        assertThat(outside.dump(full.id()))
                .toIterable()
                .containsExactlyElementsOf(cluster.acknowledged.stateAt(full.asOf()));
    }

    private List<BackupSummary> merged() {
        return outside.list().stream()
                .filter(backup -> MergeId.isMerged(backup.id()))
                .toList();
    }

    private ScheduleCalls.Merging merging() {
        return cluster.call(new ScheduleCalls.ListSchedules())
                .schedules()
                .getFirst()
                .merge();
    }

    private long exportedFulls() {
        return cluster.call(new JobCalls.ListJobs()).jobs().stream()
                .filter(job -> job.kind() == JobKind.FULL)
                .count();
    }
}
