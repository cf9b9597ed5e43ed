package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSummary;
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
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.runtime.Futures;
import io.stillframe.sim.SimMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulator's {@code repair} scenario has the races. These are the operator's choices, and what they lead to. */
class RepairTest extends RepairFixture {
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

    @Test
    void theReportSaysThatItCannotListAFinishedTransactionWhichItCuts() {
        form(7);
        place(key(100), 1, 2, 3);
        cluster.call(new Admin.MoveLease(key(0), 7));
        node(5).cutPower();
        Write write = new Write(
                        List.of(), List.of(Step.put(key(0), new byte[1]), Step.put(key(100), new byte[1])), false)
                .withAnchor(key(0));
        long commit = cluster.await(() -> cluster.client.write(write)).timestamp();
        pass(3);
        destroy(6, 7);
        node(5).start();

        RepairReport report = repair(usual());

        assertThat(cluster.await(() -> cluster.client.get(key(100))).timestamp())
                .isEqualTo(commit);
        assertThat(cluster.await(() -> cluster.client.get(key(0))).timestamp()).isLessThan(commit);
        assertThat(commit)
                .isGreaterThan(spanOfFirstKey(report).exactThrough())
                .isLessThanOrEqualTo(spanOfFirstKey(report).lostUntil());
        assertThat(report.transactions()).isEmpty();
        assertThat(report.notes())
                .anyMatch(note -> note.contains("A transaction that finished") && note.contains("not listed"));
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

    /** With seven members of a timeline, a node stamps only in company. Neither the asked node nor the builder has a partner. */
    @Test
    void nodesThatShareNoRangeRepairAClusterOfSeven() {
        cluster = new TestCluster(simulator, "a", 7, destination);
        cluster.set("placement.balance", "off");
        place(key(0), 5, 6, 7);
        cluster.load(KEYS, 100);
        List<Version> before = cluster.contents();
        pass(2);
        destroy(6, 7);
        node(5).process().kill();
        node(5).start();
        pass(20);

        for (int step = 0; step < 30 && stepThrough(4).waitingFor() != null; step++) {
            pass(1);
        }

        assertThat(stepThrough(4).waitingFor()).isNull();
        assertThat(cluster.contents()).isEqualTo(before);
    }

    private RepairReport stepThrough(int id) {
        return cluster.await(() -> cluster.client.call(node(id).address(), usual(), Duration.ofMinutes(1)));
    }

    @Test
    void anOutageOnProbationHoldsTheRepairUpUntilTheClocksAreAccepted() {
        form(3);
        machine(3).setTimeService(false);
        node(3).cutPower();
        pass(120);
        long stamp = cluster.await(() -> cluster.client.put(key(0), new byte[1]));
        destroy(1, 2);
        node(3).start();
        pass(1);

        cluster.until(this::usual, report -> String.valueOf(report.waitingFor()).contains("clock accept"));
        cluster.call(new Admin.AcceptClocks());

        assertThat(spanOfFirstKey(repair(usual())).openedAt()).isGreaterThan(stamp);
    }

    @Test
    void aSchedulesBackupShowsThatAllClocksAreSlow() {
        form(3);
        schedule();
        long stamp = loseAWriteUnseenByASlowClock(60, () -> cluster.call(new ScheduleCalls.PauseSchedule(1)));

        assertThatThrownBy(() -> repair(usual())).hasMessageContainingAll("the newest backup", "clock accept");
        machine(3).setWallError(Duration.ZERO);
        cluster.call(new Admin.AcceptClocks());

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
        // The outage that its clock shows needs no probation.
        cluster.set("clock.max-jump", "2m");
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
        long now = cluster.await(cluster.client::now);
        Response history = cluster.await(() -> cluster.client.send(Request.Scan.versionsOf(key(0), 0, now, 10)));
        assertThat(((Response.Rows) history).versions())
                .extracting(version -> version.value().length)
                .containsExactly(100, 33);
        assertThat(cluster.status().gcThreshold()).isLessThan(before);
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
}
