package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.Archive;
import io.stillframe.archive.History;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.destination.MemoryDestination.Operation;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.RoundId;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.RepairCalls.RepairRanges;
import io.stillframe.backup.api.RepairCalls.RepairReport;
import io.stillframe.backup.api.RepairCalls.RepairedSpan;
import io.stillframe.backup.api.RepairCalls.Source;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.meta.Admin;
import io.stillframe.meta.NodeStatus;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.runtime.Futures;
import io.stillframe.sim.SimMachine;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulator's {@code repair} scenario has the races. These are the operator's choices, and what they lead to. */
class RepairTest {

    private static final int KEYS = 120;
    private static final String URI = TestCluster.URI;

    private final Simulator simulator = new Simulator(Long.getLong("sim.seed", 1));
    private final MemoryDestination destination = new MemoryDestination();
    private final Archive archive = new Archive(destination.withoutFaults(), null);
    private TestCluster cluster;
    private List<Integer> lost;

    @Test
    void twoOfThreeNodesNeedTheOperatorsWordAndThenLoseNothing() {
        form(3);
        List<Version> before = cluster.contents();
        destroy(1, 2);
        pass(3);

        assertThatThrownBy(cluster::status).hasMessageContaining("range repair");
        assertThatThrownBy(() -> repair(new RepairRanges(lost, null, null, false, false, false, false)))
                .hasMessageContaining("--destroyed");
        RepairReport report = repair(usual());

        assertThat(report.spans()).hasSize(6).allMatch(span -> span.source() == Source.SURVIVOR);
        assertThat(cluster.contents()).isEqualTo(before);
        assertThat(repair(usual())).isEqualTo(report);
        node(3).cutPower();
        node(3).start();
        pass(10);
        assertThat(cluster.contents()).isEqualTo(before);
    }

    @Test
    void badRequestsAndADryRunChangeNothing() {
        form(7);
        lost = List.of(7);
        assertThatThrownBy(() -> repair(usual())).hasMessageContaining("node 7 is running");
        lost = List.of(9);
        assertThatThrownBy(() -> repair(usual())).hasMessageContaining("there is no node 9");
        destroy(7);
        assertThat(repair(usual()).spans()).isEmpty();
        destroy(6);
        assertThatThrownBy(() -> repair(usual())).hasMessageContaining("node 7 does not answer");
        lost = List.of(6, 7);
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("range repair --lost 6,7"));
        assertThat(cluster.call(usual().withDryRun(true)).spans())
                .anyMatch(span -> span.span().contains(key(0)));

        List.of(node(6), node(7)).forEach(TestNode::start);
        cluster.until(
                Admin.GetStatus::new,
                status -> status.nodes().stream().filter(NodeStatus::live).count() == 7);
        assertThat(cluster.contents()).hasSize(KEYS);
    }

    @Test
    void aSpanWithoutASurvivorComesFromTheBackupAndAStandbyGoesOn() {
        form(7);
        long beforeBackups = cluster.await(cluster.client::now);
        schedule();
        TestCluster standby = new TestCluster(simulator, "b", 3, destination);
        JobInfo following = standby.untilWaitingFor(standby.startStandby(), "next backup");
        cluster.write(List.of(key(1)), -1);
        awaitRound();
        List<Version> before = cluster.contents();
        destroy(5, 6, 7);

        assertThat(spanOfFirstKey(repair(usual())).source()).isEqualTo(Source.BACKUP);

        assertThat(cluster.contents()).isEqualTo(before);
        assertThatThrownBy(() -> cluster.await(() -> cluster.client.getAsOf(key(1), beforeBackups)))
                .matches(failure -> Futures.codeOf(failure) == ErrorCode.RESTORING);
        cluster.load(KEYS / 2, 7);
        awaitRound();
        standby.call(new JobCalls.PromoteJob(following.job(), false));
        standby.completed(following);
        assertThat(standby.contents()).isEqualTo(cluster.contents());
        assertThat(archive.contents().restorable()).hasSize(1);
        assertThat(archive.list()).filteredOn(BackupSummary::startsChain).hasSize(1);
    }

    @Test
    void withNeitherSourceTheOperatorMustAcceptAnEmptySpanAndNoIncrementalFollows() {
        form(7);
        cluster.completed(cluster.startFull());
        destroy(5, 6, 7);

        assertThatThrownBy(() -> repair(usual())).hasMessageContaining("--accept-empty");
        RepairedSpan span = spanOfFirstKey(repair(new RepairRanges(lost, null, null, false, true, true, false)));

        assertThat(span.exactThrough()).isZero();
        assertThat(cluster.await(() -> cluster.client.get(key(0))).isLive()).isFalse();
        assertThatThrownBy(() -> cluster.completed(cluster.startIncremental()))
                .hasMessageContaining("Take a full backup");
    }

    @Test
    void anUnreadableCollectionIsRefusedAndDoingWithoutItStartsANewChain() {
        form(7);
        schedule();
        node(5).cutPower();
        pass(3);
        cluster.write(List.of(key(0)), 33);
        awaitRound();
        destroy(6, 7);
        node(5).start();
        destination.beforeEachCall((_, _) -> {
            throw MemoryDestination.outage();
        });

        assertThatThrownBy(() -> repair(usual())).hasMessageContaining("--without-backup");
        repair(new RepairRanges(lost, null, null, true, false, true, false));

        destination.beforeEachCall(MemoryDestination.Fault.NONE);
        assertThat(cluster.await(() -> cluster.client.get(key(0))).value()).hasSize(100);
        awaitRound();
        assertThat(saved()).isEqualTo(cluster.contents());
    }

    @Test
    void aSurvivorTakesNewerWritesFromTheBackupAndARetryOfOneChangesNothing() {
        form(7);
        schedule();
        node(5).cutPower();
        pass(3);
        Key counter = key(0).next();
        Write increment = new Write(List.of(), List.of(new Step.Increment(counter, 1)), false);
        Request attempt = new Request.Attempt(7, 1, 0, cluster.await(cluster.client::now), 0, new long[0], increment);
        lost = List.of(6, 7);
        answersOf(lost, attempt);
        awaitRound();
        destroy(6, 7);
        node(5).start();

        assertThat(spanOfFirstKey(repair(usual())).source()).isEqualTo(Source.BOTH);

        assertThat(cluster.await(() -> cluster.client.get(counter)).isLive()).isTrue();
        answersOf(List.of(1, 2, 3, 4, 5), attempt);
        assertThat(cluster.await(() -> cluster.client.get(counter)).value())
                .asString()
                .isEqualTo("1");
    }

    @Test
    void anAcknowledgedTransactionWhoseDecisionIsLostIsNamed() {
        form(7);
        place(key(100), 1, 2, 3);
        cluster.call(new Admin.MoveLease(key(0), 7));
        Write write = new Write(
                        List.of(), List.of(Step.put(key(0), new byte[1]), Step.put(key(100), new byte[1])), false)
                .withAnchor(key(0));
        long earlier = cluster.await(() -> cluster.client.write(write)).timestamp();
        pass(2);
        // The answer comes before the outcome has reached the other range.
        List<SimMachine> healthy =
                Stream.of(1, 2, 3).map(id -> node(id).process().machine()).toList();
        SimMachine decider = node(7).process().machine();
        healthy.forEach(machine -> simulator.network().setExtraDelay(machine, decider, 100_000_000));
        simulator.after(
                50_000_000, () -> healthy.forEach(machine -> simulator.network().block(decider, machine)));
        assertThat(cluster.await(() -> cluster.client.write(write)).applied()).isTrue();
        destroy(5, 6, 7);

        RepairReport report = repair(new RepairRanges(lost, null, null, false, true, true, false));

        assertThat(cluster.await(() -> cluster.client.get(key(100))).timestamp())
                .isEqualTo(earlier);
        assertThat(report.transactions())
                .singleElement()
                .matches(cut -> cut.keys().contains(key(100)));
    }

    @Test
    void aRoundThatAFrozenNodeCompletesAfterTheRepairIsNotListed() {
        form(3);
        schedule();
        TestNode frozen = cluster.coordinator();
        List<TestNode> others =
                cluster.nodes.stream().filter(node -> node != frozen).toList();
        others.getFirst().cutPower();
        pass(3);
        awaitRound();
        cluster.write(List.of(key(0)), 33);
        AtomicReference<String> late = new AtomicReference<>();
        destination.beforeEachCall((operation, name) -> {
            if (operation != MemoryDestination.Operation.READ
                    && name.endsWith(".manifest")
                    && late.compareAndSet(null, name)) {
                destroy(frozen.id(), others.getLast().id());
                others.getFirst().start();
                repair(usual());
            }
        });

        simulator.await("the round", Duration.ofMinutes(5), () -> late.get() != null);

        assertThat(archive.list()).noneMatch(backup -> late.get().contains(backup.id()));
        assertThat(cluster.await(() -> cluster.client.get(key(0))).value()).hasSize(100);
        assertThat(saved()).isEqualTo(cluster.contents());
    }

    @Test
    void aHealthyPrefixIsRestoredMeanwhileAndARestoreOfLostKeysMustBeCancelled() {
        form(7);
        place(key(100), 1, 2, 3);
        List<Version> before = cluster.contents();
        JobInfo full = cluster.completed(cluster.startFull());
        cluster.write(
                IntStream.range(0, KEYS)
                        .filter(i -> i < 10 || i >= 110)
                        .mapToObj(TestCluster::key)
                        .toList(),
                -1);
        cluster.nodes.forEach(node -> node.hang(TestNode.DESTINATION_THREADS));
        JobInfo ofLostKeys = cluster.startRestore(full.asOf(), "key/0000");
        pass(10);
        place(key(0), 5, 6, 7);
        destroy(6, 7);
        cluster.nodes.forEach(TestNode::release);

        cluster.completed(cluster.startRestore(full.asOf(), "key/0011"));
        assertThatThrownBy(() -> repair(usual())).hasMessageContaining("job cancel " + ofLostKeys.job());
        cluster.call(new JobCalls.CancelJob(ofLostKeys.job()));
        repair(usual());

        assertThat(cluster.ended(ofLostKeys).state()).isEqualTo(JobState.CANCELLED);
        cluster.completed(cluster.startRestore(full.asOf(), "key/0000"));
        assertThat(cluster.contents()).isEqualTo(before);
    }

    @Test
    void lostNodesThatRunApartHaveStoppedAnsweringWhenTheRepairEnds() {
        form(7);
        lost = List.of(6, 7);
        for (int inside : lost) {
            for (int outside = 1; outside <= 5; outside++) {
                simulator
                        .network()
                        .block(
                                node(inside).process().machine(),
                                node(outside).process().machine());
                simulator
                        .network()
                        .block(
                                node(outside).process().machine(),
                                node(inside).process().machine());
            }
        }
        pass(3);
        assertThat(answersOfLost()).anyMatch(Response.Values.class::isInstance);
        RepairRanges patient = new RepairRanges(lost, null, null, false, false, false, false);

        RepairReport report;
        do {
            report = cluster.await(() -> cluster.client.call(node(1).address(), patient, Duration.ofMinutes(1)));
            pass(1 + Math.toIntExact(report.waitSeconds()));
        } while (report.waitingFor() != null);

        assertThat(spanOfFirstKey(report).source()).isEqualTo(Source.SURVIVOR);
        assertThat(answersOfLost()).hasSize(2).noneMatch(Response.Values.class::isInstance);
    }

    private List<Response> answersOfLost() {
        return answersOf(lost, new Request.Get(List.of(key(0)), Request.LATEST));
    }

    private List<Response> answersOf(List<Integer> nodes, Request request) {
        List<Response> answers = new ArrayList<>();
        nodes.forEach(id -> node(id).ranges().serve(request, answers::add));
        pass(6);
        return answers;
    }

    @Test
    void aRestoreThatTheSurvivingMetadataTakesForUnfinishedIsNotUndone() {
        form(3);
        List<Version> before = cluster.contents();
        schedule();
        long whole = archive.list().getFirst().asOf();
        cluster.write(IntStream.range(0, 100).mapToObj(TestCluster::key).toList(), -1);
        cluster.nodes.forEach(node -> node.hang(TestNode.DESTINATION_THREADS));
        JobInfo restore = cluster.startRestore(whole, "key/000");
        pass(10);
        node(3).cutPower();
        cluster.nodes.forEach(TestNode::release);
        cluster.completed(restore);
        awaitRound();
        destroy(1, 2);
        node(3).start();

        repair(usual());

        cluster.ended(restore);
        assertThat(cluster.contents()).isEqualTo(before);
        awaitRound();
        assertThat(saved()).isEqualTo(before);
    }

    /** If the election outlasts the repair's patience, the report names the range's keys instead. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTransactionIsNamedWhoseHealthyRangeHasNoLeaderAtFirst(boolean outlastsPatience) {
        form(7);
        place(key(100), 3, 4, 5);
        cluster.call(new Admin.MoveLease(key(100), 4));
        cluster.call(new Admin.MoveLease(key(0), 7));
        Write write = new Write(
                        List.of(), List.of(Step.put(key(0), new byte[1]), Step.put(key(100), new byte[1])), false)
                .withAnchor(key(0));
        long earlier = cluster.await(() -> cluster.client.write(write)).timestamp();
        pass(2);
        List<SimMachine> healthy = Stream.of(3, 4, 5).map(this::machine).toList();
        healthy.forEach(machine -> simulator.network().setExtraDelay(machine, machine(7), 100_000_000));
        simulator.after(
                50_000_000, () -> healthy.forEach(machine -> simulator.network().block(machine(7), machine)));
        assertThat(cluster.await(() -> cluster.client.write(write)).applied()).isTrue();
        destroy(5, 6, 7);
        simulator.network().block(machine(3), machine(4));
        simulator.network().block(machine(4), machine(3));
        simulator.after(Duration.ofSeconds(outlastsPatience ? 120 : 30).toNanos(), simulator.network()::heal);

        RepairReport report = repair(new RepairRanges(lost, null, null, false, true, true, false));

        pass(30);
        assertThat(cluster.await(() -> cluster.client.get(key(100))).timestamp())
                .isEqualTo(earlier);
        if (outlastsPatience) {
            assertThat(report.notes())
                    .anyMatch(note -> note.contains(key(100).toString()) && note.contains("not listed"));
        } else {
            assertThat(report.transactions())
                    .singleElement()
                    .matches(cut -> cut.keys().contains(key(100)));
        }
    }

    /** The survivor's own log shows that a clock is slow by more than its outage. */
    @ParameterizedTest
    @CsvSource({"60, true, this command's machine", "300, false, the last known cluster time"})
    void aSlowWallClockIsRefusedAndOnceItIsSetTheWindowHoldsEveryLostWrite(
            int slowSeconds, boolean operatorIsRight, String witness) {
        form(3);
        long stamp = loseAWriteUnseenByASlowClock(slowSeconds, () -> {});
        RepairRanges request = usual().withStoppedBy(
                        operatorIsRight ? stamp : node(3).process().wallNanos());

        assertThatThrownBy(() -> repair(request)).hasMessageContainingAll("the wall clock of node 3", witness);
        machine(3).setWallError(Duration.ZERO);

        assertThat(spanOfFirstKey(repair(request)).openedAt()).isGreaterThan(stamp);
    }

    @Test
    void aSmallLagBehindTheOperatorsClockIsWaitedOut() {
        form(3);
        destroy(1, 2);
        pass(10);
        long stoppedBy = node(3).process().wallNanos() + Duration.ofSeconds(9).toNanos();

        assertThat(repair(usual().withStoppedBy(stoppedBy)).spans())
                .isNotEmpty()
                .allMatch(span -> span.openedAt() > stoppedBy);
    }

    @Test
    void aSchedulesBackupShowsThatAllClocksAreSlow() {
        form(3);
        schedule();
        long stamp = loseAWriteUnseenByASlowClock(60, () -> cluster.call(new ScheduleCalls.PauseSchedule(1)));

        assertThatThrownBy(() -> repair(usual())).hasMessageContainingAll("the newest backup", "start them again");
        machine(3).setWallError(Duration.ZERO);
        node(3).process().kill();
        node(3).start();

        assertThat(spanOfFirstKey(repair(usual())).openedAt()).isGreaterThan(stamp);
    }

    @Test
    void theWindowHoldsEveryLostWriteAlthoughAllClocksAreSlowAlike() {
        form(3);
        long stamp = loseAWriteUnseenByASlowClock(60, () -> {});

        RepairReport report = repair(usual().withStoppedBy(node(3).process().wallNanos()));

        assertThat(report.notes()).anyMatch(note -> note.contains("the end of the windows is unknown"));
        assertThat(stamp)
                .isBetween(
                        spanOfFirstKey(report).openedAt(),
                        spanOfFirstKey(report).lostUntil());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWindowHasAnEndOnlyIfTheSurvivorsKeptClusterTime(boolean rebooted) {
        form(7);
        List<TestNode> survivors = Stream.of(1, 2, 3, 4).map(this::node).toList();
        if (rebooted) {
            survivors.forEach(node -> machine(node.id()).setWallError(Duration.ofMinutes(-2)));
            survivors.forEach(TestNode::cutPower);
            pass(120);
        }
        destroy(5, 6, 7);
        if (rebooted) {
            survivors.forEach(TestNode::start);
        }

        RepairedSpan span = spanOfFirstKey(repair(new RepairRanges(lost, null, null, true, true, true, false)));

        assertThat(span.lostUntil()).isEqualTo(rebooted ? RepairedSpan.UNKNOWN : span.openedAt());
    }

    @Test
    void noChainLeadsOnFromABackupThatTheLostNodesTookAheadOfTheRepairsTime() {
        form(3);
        cluster.completed(cluster.startFull());
        long stamp = loseAWriteUnseenByASlowClock(60, () -> {
            cluster.write(List.of(key(1)), 44);
            cluster.completed(cluster.startIncremental());
        });
        assertThat(spanOfFirstKey(repair(usual())).openedAt()).isLessThan(stamp);
        assertThatThrownBy(() -> cluster.completed(cluster.startFull()))
                .hasMessageContaining("ahead of the cluster's time");
        pass(60);

        assertThatThrownBy(() -> cluster.completed(cluster.startIncremental())).hasMessageContaining("Take a full");
        schedule();
        assertThat(saved()).isEqualTo(cluster.contents());
        cluster.completed(cluster.startIncremental());
    }

    @Test
    void aScheduleGoesOnOnceTheTimeOfSuchABackupHasPassed() {
        form(3);
        loseAWriteUnseenByASlowClock(60, () -> cluster.completed(cluster.startFull()));
        repair(usual());

        schedule();
        pass(70);

        assertThat(archive.list()).filteredOn(BackupSummary::startsChain).hasSize(2);
    }

    private long loseAWriteUnseenByASlowClock(int slowSeconds, Runnable beforeTheWrite) {
        SimMachine survivor = machine(3);
        node(3).cutPower();
        survivor.setWallError(Duration.ofSeconds(-slowSeconds));
        pass(120);
        beforeTheWrite.run();
        cluster.write(List.of(key(0)), 33);
        long stamp = cluster.await(() -> cluster.client.get(key(0))).timestamp();
        destroy(1, 2);
        node(3).start();
        pass(1);
        return stamp;
    }

    @Test
    void aRetentionThatHasGoneBackErasesNoHistoryUntilItIsConfirmed() {
        form(3);
        cluster.set("history.retention", "1m");
        long before = cluster.await(cluster.client::now);
        cluster.write(List.of(key(0)), 33);
        repairWithout(() -> cluster.set("history.retention", "24h"));

        pass(90);
        assertThat(cluster.await(() -> cluster.client.getAsOf(key(0), before)).value())
                .hasSize(100);
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("history.retention"));

        cluster.set("history.retention", "1m");
        cluster.until(Admin.GetStatus::new, status -> status.gcThreshold() > before);
    }

    @Test
    void aDroppedScheduleThatComesBackPrunesNothingUntilItIsResumed() {
        form(3);
        cluster.call(new ScheduleCalls.CreateSchedule(
                1,
                URI,
                null,
                "*/10 * * * * *",
                null,
                Duration.ofSeconds(40).toNanos(),
                false,
                false,
                Pace.USUAL,
                false));
        pass(12);
        BackupSummary first = archive.list().getFirst();
        repairWithout(() -> cluster.call(new ScheduleCalls.DropSchedule(1)));

        pass(90);
        assertThat(archive.list()).contains(first);
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("prune no backups"));

        cluster.call(new ScheduleCalls.ResumeSchedule(1, false));
        cluster.until(Admin.GetStatus::new, _ -> !archive.list().contains(first));
    }

    private void repairWithout(Runnable change) {
        pass(2);
        node(3).cutPower();
        pass(3);
        change.run();
        destroy(1, 2);
        node(3).start();
        repair(usual());
    }

    private SimMachine machine(int id) {
        return node(id).process().machine();
    }

    @Test
    void neitherANewScheduleNorItsStandbyGoesOnFromABackupWithLostWrites() {
        long withLostWrite = repairBehindABackup();
        TestCluster standby = new TestCluster(simulator, "b", 3, destination);
        JobInfo following = standby.untilWaitingFor(standby.startStandby(), "next backup");

        schedule();
        pass(10);

        assertThat(archive.list())
                .noneMatch(backup -> backup.firstRestorable() <= withLostWrite + 1 && backup.asOf() > withLostWrite);
        standby.call(new JobCalls.PromoteJob(following.job(), false));
        standby.completed(following);
        assertThat(standby.contents()).isEqualTo(cluster.contents());
    }

    @Test
    void aNewScheduleTakesAFullAndThenIncrementalsAfterABackupWithLostWrites() {
        long withLostWrite = repairBehindABackup();

        cluster.call(new ScheduleCalls.CreateSchedule(
                1, URI, null, "0 0 29 2 *", "*/5 * * * * *", 0, false, false, Pace.USUAL, false));
        pass(30);

        assertThat(archive.list())
                .filteredOn(backup -> backup.asOf() > withLostWrite)
                .extracting(BackupSummary::startsChain)
                .startsWith(true, false, false);
        assertThat(saved()).isEqualTo(cluster.contents());
    }

    @Test
    void aFullWithHistoryDoesNotHideTheBackupWithTheLostWrites() {
        long withLostWrite = repairBehindABackup();

        cluster.completed(cluster.call(
                new JobCalls.CreateBackup(cluster.newRequestId(), URI, null, false, JobCalls.NEWEST, true)));

        assertThat(archive.liveKeys(archive.chain(withLostWrite), Span.ALL)
                        .next()
                        .value())
                .hasSize(33);
        assertThat(saved()).isEqualTo(cluster.contents());
    }

    @Test
    void aChainThatAnEarlierReleaseLedOnFromLostWritesIsRefused() {
        long withLostWrite = repairBehindABackup();
        long after = cluster.await(cluster.client::now);
        BackupSpec round = new BackupSpec(
                "old-round", cluster.status().clusterId(), Kind.INCREMENTAL, withLostWrite, after, List.of());
        History.backUpExactly(archive, round, List.of());

        schedule();

        assertThatThrownBy(() -> archive.state(after, null, false)).hasMessageContaining("never had that state");
        assertThat(archive.state(withLostWrite, null, false).chain().asOf()).isEqualTo(withLostWrite);
        assertThat(archive.state(null, null, false).chain().ids()).doesNotContain(round.id());
    }

    @Test
    void aFullThatIsMergedForAMomentOfTheOutageHasNoLostWrites() {
        form(7);
        schedule();
        awaitRound();
        destroy(5, 6, 7);
        long inWindow = spanOfFirstKey(repair(usual())).exactThrough() + 1;
        awaitRound();
        History.merge(archive, inWindow, simulator.random());

        TestNode coordinator = cluster.coordinator();
        coordinator.cutPower();
        coordinator.start();
        pass(30);

        assertThat(archive.state(null, null, false).chain().backups().getFirst().asOf())
                .isEqualTo(inWindow);
    }

    @Test
    void aStandbyKeepsNoLostWriteOfABackupThatWasDeletedAfterTheRepair() {
        repairBehindABackup();
        TestCluster standby = new TestCluster(simulator, "b", 3, destination);
        JobInfo following = standby.untilWaitingFor(standby.startStandby(), "next backup");
        archive.deletions().delete(Set.of(archive.list().getLast().id()), Long.MAX_VALUE, Runnable::run);

        assertThatThrownBy(() -> cluster.completed(cluster.startIncremental()))
                .hasMessageContaining("Take a full backup");
        cluster.completed(cluster.startFull());
        cluster.completed(cluster.startIncremental());

        standby.call(new JobCalls.PromoteJob(following.job(), false));
        standby.completed(following);
        assertThat(standby.contents()).isEqualTo(cluster.contents());
    }

    @Test
    void aStandbyKeepsNoLostWriteOfABackupThatWasDeletedBeforeTheRepair() {
        loseNodesBehindABackup();
        TestCluster standby = new TestCluster(simulator, "b", 3, destination);
        JobInfo following = standby.untilWaitingFor(standby.startStandby(), "next backup");
        archive.deletions().delete(Set.of(archive.list().getLast().id()), Long.MAX_VALUE, Runnable::run);

        repair(new RepairRanges(lost, URI, null, false, false, true, false));
        cluster.completed(cluster.startIncremental());

        standby.completed(standby.call(new JobCalls.PromoteJob(following.job(), false)));
        assertThat(standby.contents()).isEqualTo(cluster.contents());
    }

    @Test
    void norOfSuchABackupThatItHadAppliedInPart() {
        form(3);
        cluster.completed(cluster.startFull());
        TestCluster standby = new TestCluster(simulator, "b", 3, destination);
        JobInfo following = standby.untilWaitingFor(standby.startStandby(), "next backup");
        standby.set("restore.rate", "1KiB");
        pass(3);
        node(3).cutPower();
        pass(3);
        cluster.load(KEYS, 3000);
        JobInfo withLostWrites = cluster.completed(cluster.startIncremental());
        standby.untilWaitingFor(following, "restore.rate");
        pass(20);
        assertThat(standby.call(new JobCalls.PauseJob(following.job())).asOf()).isLessThan(withLostWrites.asOf());
        destroy(1, 2);
        node(3).start();
        archive.deletions().delete(Set.of(withLostWrites.id()), Long.MAX_VALUE, Runnable::run);

        repair(new RepairRanges(lost, URI, null, false, false, true, false));
        cluster.completed(cluster.startIncremental());

        standby.set("restore.rate", "unlimited");
        standby.call(new JobCalls.ResumeJob(following.job()));
        standby.completed(standby.call(new JobCalls.PromoteJob(following.job(), false)));
        assertThat(standby.contents()).isEqualTo(cluster.contents());
    }

    @Test
    void aStandbyWithLostWritesDoesNotGoBackToAnOldFullIfTheNewestIsDamaged() {
        long held = loseNodesBehindABackup();
        TestCluster standby = new TestCluster(simulator, "b", 3, destination);
        JobInfo following = standby.untilWaitingFor(standby.startStandby(), "next backup");
        archive.deletions().delete(Set.of(archive.list().getLast().id()), Long.MAX_VALUE, Runnable::run);
        repair(new RepairRanges(lost, URI, null, false, false, true, false));
        BackupSummary full = archive.list().getFirst();
        long earlier = full.asOf() - 1000;
        History.backUpExactly(
                archive, new BackupSpec("old", full.clusterId(), Kind.FULL, earlier, earlier, List.of()), List.of());
        History.flipABitOf(destination, full.id());

        cluster.completed(cluster.startIncremental());
        pass(120);

        assertThat(standby.show(following).asOf()).isEqualTo(held);
        History.flipABitOf(destination, full.id());
        standby.completed(standby.call(new JobCalls.PromoteJob(following.job(), false)));
        assertThat(standby.contents()).isEqualTo(cluster.contents());
    }

    @Test
    void aStandbyDoesNotFollowAChainThatAnEarlierReleaseLedOnFromLostWrites() {
        long withLostWrite = repairBehindABackup();
        TestCluster standby = new TestCluster(simulator, "b", 3, destination);
        JobInfo following = standby.untilWaitingFor(standby.startStandby(), "next backup");
        standby.call(new JobCalls.PauseJob(following.job()));
        long after = cluster.await(cluster.client::now);
        History.backUpExactly(
                archive,
                new BackupSpec("old", cluster.status().clusterId(), Kind.INCREMENTAL, withLostWrite, after, List.of()),
                List.of());
        archive.noteLostWrites(Set.of(archive.chain(withLostWrite).ids().getLast()));

        standby.call(new JobCalls.ResumeJob(following.job()));
        pass(20);
        assertThat(standby.show(following).asOf()).isEqualTo(withLostWrite);
        assertThat(standby.status().warnings()).anyMatch(warning -> warning.contains("never had that state"));

        cluster.completed(cluster.startFull());
        standby.completed(standby.call(new JobCalls.PromoteJob(following.job(), false)));

        assertThat(standby.contents()).isEqualTo(cluster.contents());
    }

    @Test
    void aRepairReadsCompleteRoundsThatTheLogLacks() {
        form(3);
        schedule();
        node(3).cutPower();
        pass(3);
        awaitRound();
        Set<String> earlier = Set.copyOf(destination.files().keySet());
        cluster.write(List.of(key(0)), 33);
        awaitRound();
        destroy(1, 2);
        destination.files().keySet().removeIf(name -> name.startsWith(Layout.LOG) && !earlier.contains(name));
        node(3).start();

        repair(usual());

        assertThat(cluster.await(() -> cluster.client.get(key(0))).value()).hasSize(33);
    }

    @Test
    void aRepairReadsAReadOnlyCollectionWithAnUnfinishedRound() {
        form(3);
        schedule();
        node(3).cutPower();
        pass(3);
        cluster.write(List.of(key(0)), 33);
        awaitRound();
        destination.beforeEachCall((operation, name) -> {
            if (operation == Operation.PUT_IF_ABSENT && name.startsWith(Layout.MANIFESTS)) {
                throw MemoryDestination.outage();
            }
        });
        cluster.write(List.of(key(1)), 33);
        pass(10);
        destroy(1, 2);
        assertThat(archive.deletions().unfinished()).isNotEmpty();
        destination.beforeEachCall((operation, _) -> {
            if (Set.of(Operation.PUT, Operation.PUT_IF_ABSENT, Operation.DELETE).contains(operation)) {
                throw new ArchiveException("Read-only file system", true, null);
            }
        });
        node(3).start();

        repair(usual());

        assertThat(cluster.await(() -> cluster.client.get(key(0))).value()).hasSize(33);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRepairGoesRoundDamagedBackups(boolean noted) {
        form(3);
        schedule();
        node(3).cutPower();
        pass(3);
        cluster.load(KEYS, 10_000);
        awaitRound();
        damageAllData();
        cluster.completed(cluster.startFull());
        awaitRound();
        if (noted) {
            assertThat(archive.verify(null, Runnable::run).problems()).isNotEmpty();
        }
        List<Version> before = cluster.contents();
        destroy(1, 2);
        node(3).start();

        repair(usual());

        assertThat(cluster.contents()).isEqualTo(before);
    }

    @Test
    void aRepairTakesNoHistoryFromAnOlderChainThatDoesNotGiveTheNewestState() {
        form(7);
        schedule();
        damageAllData();
        long full = cluster.completed(cluster.startFull()).asOf();
        awaitRound();
        List<Version> before = cluster.contents();
        destroy(5, 6, 7);

        assertThat(spanOfFirstKey(repair(usual())).historyFrom()).isEqualTo(full);
        assertThat(cluster.contents()).isEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRepairDoesNotWaitForFilesThatARestoreWouldNotRead(boolean withSurvivor) {
        form(7);
        schedule();
        node(7).cutPower();
        pass(3);
        cluster.load(KEYS, 10_000);
        awaitRound();
        Set<String> older = Set.copyOf(destination.files().keySet());
        cluster.completed(cluster.startFull());
        awaitRound();
        List<Version> before = cluster.contents();
        destination.beforeEachCall((operation, name) -> {
            if (operation == Operation.READ && name.endsWith(".data") && older.contains(name)) {
                throw MemoryDestination.outage();
            }
        });
        if (withSurvivor) {
            destroy(5, 6);
            node(7).start();
        } else {
            destroy(5, 6, 7);
        }

        repair(usual());

        assertThat(cluster.contents()).isEqualTo(before);
    }

    @Test
    void aRepairTakesNoHistoryThroughLostWrites() {
        form(7);
        schedule();
        Set<String> noted = Set.of(archive.list().getFirst().id());
        long full = cluster.completed(cluster.startFull()).asOf();
        awaitRound();
        archive.noteLostWrites(noted);
        destroy(5, 6, 7);

        assertThat(spanOfFirstKey(repair(usual())).historyFrom()).isEqualTo(full);
    }

    private void damageAllData() {
        destination.files().forEach((name, content) -> {
            if (name.endsWith(".data")) {
                content[content.length / 2] ^= 1;
            }
        });
    }

    @Test
    void backupsWaitForARollbackThatBeganBeforeARepairEndedTheirHistory() {
        form(7);
        for (int i = 20; i < KEYS; i += 20) {
            place(key(i), 1, 2, 3);
        }
        schedule();
        cluster.load(KEYS, 10_000);
        long then = cluster.completed(cluster.startFull()).asOf();
        cluster.load(KEYS, 10);
        cluster.set("restore.rate", "16KiB");
        JobInfo rollback = cluster.startReplace(then, "key/001");
        cluster.until(rollback, shown -> shown.doneBytes() > 0);
        cluster.call(new JobCalls.PauseJob(rollback.job()));
        pass(3);
        destroy(5, 6);
        repair(new RepairRanges(lost, null, null, true, false, true, false));

        JobInfo full = cluster.startFull();
        pass(10);
        assertThat(cluster.call(new Admin.GetStatus()).warnings())
                .anyMatch(warning -> warning.startsWith("no backup can start until job " + rollback.job()));
        cluster.call(new JobCalls.CancelJob(rollback.job()));

        cluster.completed(full);
        awaitRound();
        assertThat(saved()).isEqualTo(Acknowledged.withoutTimestamps(cluster.contents()));
    }

    /** Gives the time of a backup by hand that has a write of the first key, which the repair loses. */
    private long repairBehindABackup() {
        long asOf = loseNodesBehindABackup();
        repair(usual());
        assertThat(cluster.await(() -> cluster.client.get(key(0))).value()).hasSize(100);
        return asOf;
    }

    private long loseNodesBehindABackup() {
        form(3);
        cluster.completed(cluster.startFull());
        pass(3);
        node(3).cutPower();
        pass(3);
        cluster.write(List.of(key(0)), 33);
        long asOf = cluster.completed(cluster.startIncremental()).asOf();
        destroy(1, 2);
        node(3).start();
        return asOf;
    }

    /** With seven nodes, the first key is on the last three. */
    private void form(int nodes) {
        cluster = new TestCluster(simulator, "a", nodes, destination);
        cluster.set("placement.balance", "off");
        cluster.splitEvery(KEYS, 20);
        if (nodes == 7) {
            place(key(0), 5, 6, 7);
        }
        cluster.load(KEYS, 100);
        pass(2);
    }

    private void place(Key key, Integer... ids) {
        cluster.until(
                () -> {
                    Stream.of(ids).forEach(id -> cluster.call(new Admin.MoveLease(key, id)));
                    return new Admin.ListRanges(key);
                },
                list -> list.ranges().getFirst().replicas().equals(List.of(ids)));
    }

    private TestNode node(int id) {
        return cluster.nodes.stream()
                .filter(node -> node.id() == id)
                .findFirst()
                .orElseThrow();
    }

    private void destroy(Integer... ids) {
        lost = List.of(ids);
        lost.forEach(id -> node(id).cutPower());
    }

    private RepairRanges usual() {
        return new RepairRanges(lost, null, null, false, false, true, false);
    }

    private RepairReport repair(RepairRanges request) {
        return cluster.until(() -> request, report -> report.waitingFor() == null);
    }

    private static RepairedSpan spanOfFirstKey(RepairReport report) {
        return report.spans().stream()
                .filter(span -> span.span().contains(key(0)))
                .findFirst()
                .orElseThrow();
    }

    private void schedule() {
        cluster.call(new ScheduleCalls.CreateSchedule(
                1, URI, null, "0 0 29 2 *", "0 30 * * * *", 0, false, true, Pace.USUAL, false));
        awaitRound();
    }

    private void awaitRound() {
        long now = cluster.await(cluster.client::now);
        cluster.until(
                Admin.GetStatus::new,
                _ -> archive.list().stream().anyMatch(backup -> RoundId.isRound(backup.id()) && backup.asOf() >= now));
    }

    private List<Version> saved() {
        List<Version> rows = new ArrayList<>();
        archive.liveKeys(archive.chain(null), Span.ALL).forEachRemaining(rows::add);
        return Acknowledged.withoutTimestamps(rows);
    }

    private void pass(int seconds) {
        simulator.runFor(Duration.ofSeconds(seconds));
    }
}
