package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static io.stillframe.backup.api.JobCalls.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.RecoveryCalls;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.client.AsyncClient;
import io.stillframe.client.ClientOptions;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FindOrigin;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Origin;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The whole cluster is lost, and a new one is formed at its addresses while its clients go on. */
class DisasterTest extends ClusterFixture {
    private static final int KEYS = 300;
    private static final Key PAYMENT = Key.of("payment");
    private static final byte[] VALUE = {1};

    private final List<Origin> followed = new ArrayList<>();
    private final AsyncClient follower = cluster.newClient(options -> options.withFollowRestore(followed::add));
    private String lostCluster;
    private JobInfo full;

    @BeforeEach
    void backUp() {
        cluster.load(KEYS, 400);
        full = cluster.completed(cluster.startFull());
        cluster.await(() -> follower.get(key(0)));
        lostCluster = cluster.status().clusterId();
    }

    @Test
    void aClientRefusesAnEmptyClusterAtItsAddresses() {
        TestCluster empty = cluster.replace(new Admin.Init());

        for (AsyncClient client : List.of(cluster.client, follower)) {
            assertThatThrownBy(() -> cluster.await(() -> client.get(PAYMENT))).hasMessageContaining(lostCluster);
            assertThatThrownBy(() -> cluster.await(() -> client.put(PAYMENT, VALUE)))
                    .matches(failure -> Futures.codeOf(failure) == ErrorCode.UNAVAILABLE)
                    .hasMessageContaining("and this client to " + lostCluster);
        }
        assertThat(empty.contents()).isEmpty();
        assertThat(followed).isEmpty();
    }

    @Test
    void aClientThatDialledNodesBeforeTheyFormedAnotherClusterDoesNotUseThatOne() {
        cluster.nodes.forEach(TestNode::replaceDisk);
        CompletableFuture<Long> write = cluster.client.put(PAYMENT, VALUE);
        pass(3);
        TestCluster empty = cluster.formAgain(new Admin.Init());

        assertThatThrownBy(() -> cluster.await(() -> write)).hasMessageContaining("and this client to");
        assertThat(empty.contents()).isEmpty();
    }

    @Test
    void aClientThatNamesItsClusterRefusesAnotherFromItsFirstRequest() {
        AsyncClient named = cluster.newClient(options -> options.withCluster(lostCluster));
        AsyncClient stranger = cluster.newClient(options -> options.withCluster("0123456789abcdef"));

        assertThat(cluster.await(() -> named.get(key(0))).isLive()).isTrue();
        assertThatThrownBy(() -> cluster.await(() -> stranger.get(key(0))))
                .hasMessageContaining("belongs to cluster " + lostCluster);
    }

    @Test
    void onlyAClientThatChoseToFollowsARestore() {
        TestCluster restored = cluster.replace(new Admin.InitForRestore());
        restored.completed(restoreCluster(restored));
        declareSuccessor(restored);
        cluster.await(() -> follower.get(key(0)).handle((_, _) -> true));

        assertThat(cluster.await(() -> follower.get(key(0))).isLive()).isTrue();
        assertThat(followed).containsExactly(new Origin(restored.status().clusterId(), lostCluster, full.asOf()));
        assertThatThrownBy(() -> cluster.await(() -> cluster.client.get(key(0))))
                .hasMessageContaining("and this client to");
    }

    @Test
    void aClientDoesNotLeaveItsClusterForADrillThatWasDeclaredByMistake() {
        TestCluster drill = anotherCluster("drill", 1);
        drill.completed(drill.startRestore(NEWEST, ""));
        declareSuccessor(drill);
        beginOutage(); // So the cluster does not find the claim, and serves on.
        List<String> addresses = List.of(
                drill.nodes.getFirst().address(), cluster.nodes.getFirst().address());
        List<AsyncClient> clients = Stream.generate(() -> cluster.newClient(_ ->
                        ClientOptions.of(addresses).withCluster(lostCluster).withFollowRestore(followed::add)))
                .limit(8)
                .toList();

        for (AsyncClient client : clients) {
            cluster.await(() -> client.get(PAYMENT));
            pass(5);
            cluster.await(() -> client.increment(PAYMENT, 1));
        }

        assertThat(followed).isEmpty();
        assertThat(cluster.await(() -> cluster.client.get(PAYMENT)).value()).isEqualTo(new byte[] {'8'});
    }

    @Test
    void norDoesItWhileTheNodesOfItsClusterRestartInTurn() {
        TestCluster drill = anotherCluster("drill", 1);
        List<String> addresses = Stream.concat(drill.nodes.stream(), cluster.nodes.stream())
                .map(TestNode::address)
                .toList();
        AsyncClient client = cluster.newClient(
                _ -> ClientOptions.of(addresses).withCluster(lostCluster).withFollowRestore(followed::add));
        cluster.await(() -> client.put(PAYMENT, VALUE));
        drill.completed(drill.startRestore(NEWEST, ""));
        declareSuccessor(drill);
        beginOutage();

        for (TestNode node : cluster.nodes) {
            node.process().kill();
            for (int second = 0; second < 10; second++) {
                assertThat(cluster.await(() -> client.get(PAYMENT)).value()).isEqualTo(VALUE);
                pass(1);
            }
            node.start();
            pass(10);
        }

        assertThat(followed).isEmpty();
    }

    /** To the client and the drill, this is the same as a disaster. Only the operator knows better. */
    @Test
    void aClientThatIsCutOffFromItsClusterDoesNotLeaveItForADrill() {
        TestCluster drill = anotherCluster("drill", 1);
        drill.completed(drill.startRestore(NEWEST, ""));
        AsyncClient client =
                cluster.newClient(_ -> ClientOptions.of(drill.nodes.getFirst().address())
                        .withCluster(lostCluster)
                        .withFollowRestore(followed::add));

        assertThatThrownBy(() -> cluster.await(() -> client.put(PAYMENT, VALUE)))
                .hasMessageContaining("declare-successor");

        assertThat(followed).isEmpty();
        assertThat(drill.await(() -> drill.client.get(PAYMENT)).isLive()).isFalse();
    }

    /** A retired machine from the clients' list serves the drill, and the cluster then has an outage of all nodes. */
    @Test
    void clientsKeepTheirWritesThroughADrillAtOneOfTheirAddresses() {
        TestCluster drill = anotherCluster("drill", 1);
        List<String> addresses = Stream.concat(drill.nodes.stream(), cluster.nodes.stream())
                .map(TestNode::address)
                .toList();
        List<AsyncClient> clients = Stream.generate(() -> cluster.newClient(_ ->
                        ClientOptions.of(addresses).withCluster(lostCluster).withFollowRestore(followed::add)))
                .limit(4)
                .toList();
        clients.forEach(client -> cluster.await(() -> client.increment(PAYMENT, 1)));
        drill.completed(drill.startRestore(NEWEST, ""));

        cluster.nodes.forEach(node -> node.process().kill());
        List<CompletableFuture<Version>> reads =
                clients.stream().map(client -> client.get(PAYMENT)).toList();
        pass(30);
        assertThat(reads).allMatch(CompletableFuture::isCompletedExceptionally);
        cluster.nodes.forEach(TestNode::start);
        clients.forEach(client -> cluster.await(() -> client.increment(PAYMENT, 1)));

        assertThat(followed).isEmpty();
        assertThat(cluster.await(() -> cluster.client.get(PAYMENT)).value()).isEqualTo(new byte[] {'8'});
        assertThat(drill.await(() -> drill.client.get(PAYMENT)).isLive()).isFalse();
    }

    @Test
    void aSuccessorIsDeclaredOnlyOnceItIsRestoredAndStaysOneUntilThatIsUndone() {
        TestCluster restored = cluster.replace(new Admin.InitForRestore());
        assertThatThrownBy(() -> declareSuccessor(restored)).hasMessageContaining("successor of none");
        restored.completed(restoreCluster(restored));
        assertThat(restored.call(new FindOrigin()))
                .matches(found -> found.origin() == null && lostCluster.equals(found.restoredFrom()));

        Origin origin = declareSuccessor(restored);
        restored.nodes.forEach(TestNode::cutPower);
        restored.nodes.forEach(TestNode::start);
        assertThat(restored.call(new FindOrigin()).origin()).isEqualTo(origin);
        assertThat(declareSuccessor(restored)).isEqualTo(origin);

        restored.call(new RecoveryCalls.DeclareSuccessor(true));
        assertThatThrownBy(() -> cluster.await(() -> follower.get(key(0)))).hasMessageContaining("declare-successor");
    }

    @Test
    void aCollectionHasOneSuccessorAtATime() {
        TestCluster first = restoredSpare("first");
        TestCluster second = restoredSpare("second");
        String declared = declareSuccessor(first).clusterId();

        assertThatThrownBy(() -> declareSuccessor(second)).hasMessageContainingAll(declared, "--take-over");
        assertThat(second.call(new FindOrigin()).origin()).isNull();

        second.call(new RecoveryCalls.DeclareSuccessor(true));
        assertThatThrownBy(() -> declareSuccessor(second)).hasMessageContaining(declared);
        first.call(new RecoveryCalls.DeclareSuccessor(true));
        declareSuccessor(second);
        assertThatThrownBy(() -> declareSuccessor(first)).hasMessageContaining("--take-over");

        first.call(new RecoveryCalls.DeclareSuccessor(false, true));
        assertThatThrownBy(() -> declareSuccessor(second)).hasMessageContaining(declared);
    }

    @Test
    void soHasOneThatTheSecondCannotReach() {
        List<TestCluster> spares = List.of(restoredSpare("first"), restoredSpare("second"));
        declareSuccessor(spares.getFirst());
        beginOutage();

        assertThatThrownBy(() -> declareSuccessor(spares.getLast())).hasMessageContaining("--take-over");
        assertThat(spares.getLast().call(new FindOrigin()).origin()).isNull();

        Origin origin = spares.getLast().call(new RecoveryCalls.DeclareSuccessor(false, true));
        assertThat(spares.getLast().call(new FindOrigin()).origin()).isEqualTo(origin);
        spares.getLast().call(new RecoveryCalls.DeclareSuccessor(true));
        assertThat(spares.getLast().call(new FindOrigin()).origin()).isNull();
    }

    @Test
    void soHasOneWhoseRestoreIsNoLongerOnRecord() {
        TestCluster first = restoredSpare("first");
        TestCluster second = restoredSpare("second");
        String declared = declareSuccessor(first).clusterId();
        cluster.nodes.forEach(TestNode::cutPower);
        first.nodes.forEach(TestNode::cutPower);
        second.set("history.retention", "10s");
        for (int i = 0; i <= 500; i++) {
            second.completed(second.call(new JobCalls.StartFingerprint(second.newRequestId(), NEWEST)));
        }
        second.until(
                JobCalls.ListJobs::new,
                list -> list.jobs().stream().noneMatch(job -> job.kind().loadsKeys()));

        assertThatThrownBy(() -> declareSuccessor(second)).hasMessageContaining(declared);
    }

    private TestCluster restoredSpare(String name) {
        TestCluster spare = anotherCluster(name, 1);
        spare.completed(spare.startRestore(NEWEST, ""));
        return spare;
    }

    @Test
    void aClientThatReachesTwoSuccessorsFollowsNeitherUntilOneIsUndone() {
        List<TestCluster> spares = List.of(anotherCluster("spare", 1), anotherCluster("rival", 1));
        AsyncClient client = cluster.newClient(_ -> ClientOptions.of(spares.stream()
                        .map(spare -> spare.nodes.getFirst().address())
                        .toList())
                .withCluster(lostCluster)
                .withFollowRestore(followed::add));
        cluster.nodes.forEach(node -> node.process().kill());
        spares.forEach(spare -> spare.completed(spare.startRestore(NEWEST, "")));
        declareSuccessor(spares.getFirst());
        Origin kept = spares.getLast().call(new RecoveryCalls.DeclareSuccessor(false, true));

        assertThatThrownBy(() -> cluster.await(() -> client.get(key(0)))).hasMessageContaining("both declared");
        assertThat(followed).isEmpty();

        spares.getFirst().call(new RecoveryCalls.DeclareSuccessor(true));
        spares.getLast().until(FindOrigin::new, _ -> {
            cluster.await(() -> client.get(key(0)).handle((_, _) -> true));
            return !followed.isEmpty();
        });
        assertThat(followed).containsExactly(kept);
    }

    @Test
    void aClientThatHasFollowedRefusesTheTimestampsOfItsFormerCluster() {
        TestCluster spare = anotherCluster("spare", 1);
        AsyncClient client = cluster.newClient(options -> ClientOptions.of(Stream.concat(
                                options.addresses().stream(),
                                Stream.of(spare.nodes.getFirst().address()))
                        .toList())
                .withCluster(lostCluster)
                .withFollowRestore(followed::add));
        long old = cluster.await(() -> client.scan(Span.ALL, 10)).timestamp();
        cluster.nodes.forEach(node -> node.process().kill());
        spare.completed(spare.startRestore(NEWEST, ""));
        declareSuccessor(spare);
        cluster.await(() -> client.get(key(0)).handle((_, _) -> true));
        assertThat(followed).hasSize(1);

        for (CompletableFuture<?> use : List.of(
                client.scan(Span.ALL, old, 10), client.getAsOf(key(0), old), client.multiGet(List.of(key(0)), old))) {
            assertThatThrownBy(() -> cluster.await(() -> use))
                    .matches(failure -> Futures.codeOf(failure) == ErrorCode.TOOOLD);
        }
        assertThat(writesIfUnchanged(client, PAYMENT, old)).isFalse();
        assertThat(writesIfUnchanged(client, key(0), old)).isFalse();
        long restored = cluster.await(() -> client.get(key(0))).timestamp();
        assertThat(writesIfUnchanged(client, key(0), restored)).isTrue();
        assertThat(writesIfUnchanged(client, key(0), restored)).isFalse();
        long fresh = cluster.await(() -> client.scan(Span.ALL, 10)).timestamp();
        assertThat(cluster.await(() -> client.scan(Span.ALL, fresh, 1000)).rows())
                .hasSize(KEYS);
    }

    @Test
    void aListenersRequestsGoToTheRestoredClusterAndItsFailureIsReported() {
        List<CompletableFuture<Version>> reads = new ArrayList<>();
        boolean[] broken = {true};
        AsyncClient[] client = new AsyncClient[1];
        client[0] = cluster.newClient(options -> options.withFollowRestore(_ -> {
            if (broken[0]) {
                throw new IllegalStateException("the ledger is down");
            }
            reads.add(client[0].get(key(0)));
        }));
        cluster.await(() -> client[0].get(key(0)));
        TestCluster restored = cluster.replace(new Admin.InitForRestore());
        restored.completed(restoreCluster(restored));
        declareSuccessor(restored);

        assertThatThrownBy(() -> cluster.await(() -> client[0].get(key(0)))).hasMessageContaining("the ledger is down");

        broken[0] = false;
        cluster.await(() -> client[0].get(key(0)).handle((_, _) -> true));
        assertThat(cluster.await(reads::getFirst).isLive()).isTrue();
    }

    @Test
    void aClientDoesNotFollowARestoreOfAnotherCluster() {
        TestCluster second = cluster.replace(new Admin.InitForRestore());
        second.completed(restoreCluster(second));
        AsyncClient ofSecond = second.newClient(options -> options.withFollowRestore(followed::add));
        second.await(() -> ofSecond.get(key(0)));
        TestCluster third = second.replace(new Admin.InitForRestore());
        third.completed(restoreCluster(third));
        declareSuccessor(third);

        assertThatThrownBy(() -> third.await(() -> ofSecond.get(key(0)))).hasMessageContaining("and this client to");
        assertThat(followed).isEmpty();
    }

    @Test
    void anUnansweredWriteIsNotRetriedInTheRestoredCluster() {
        AsyncClient patient = cluster.newClient(
                options -> options.withTimeout(Duration.ofMinutes(4)).withFollowRestore(_ -> {}));
        cluster.await(() -> patient.get(key(0)));
        cluster.nodes.forEach(node -> node.process().pause(Duration.ofMinutes(1).toNanos()));
        CompletableFuture<Long> unanswered = patient.increment(PAYMENT, 1);
        pass(1);
        TestCluster restored = cluster.replace(new Admin.InitForRestore());
        restored.completed(restoreCluster(restored));
        declareSuccessor(restored);

        assertThatThrownBy(() -> cluster.await(() -> unanswered))
                .matches(failure -> Futures.codeOf(failure) == ErrorCode.UNKNOWN)
                .hasMessageContaining("moved to the restored cluster");
        assertThat(restored.contents()).isEqualTo(cluster.acknowledged.contentsAt(full.asOf()));
    }

    @Test
    void theClusterServesNothingUntilARestoreOfAllKeysIsComplete() {
        TestCluster restored = cluster.replace(new Admin.InitForRestore());
        assertServesNothing(restored);
        assertThat(restored.status().warnings()).anyMatch(warning -> warning.contains("serves nothing"));
        assertThatThrownBy(restored::startFull).hasMessageContaining("takes no other job");
        assertThatThrownBy(() -> restored.startRestore(NEWEST, "key/001")).hasMessageContaining("takes no other job");
        assertThatThrownBy(() -> restored.startRestore(1, "")).hasMessageContaining("cannot restore");
        assertServesNothing(restored);

        restored.set("restore.rate", "1KiB");
        JobInfo cancelled = restored.until(restoreCluster(restored), shown -> shown.doneBytes() > 0);
        restored.call(new JobCalls.CancelJob(cancelled.job()));
        restored.ended(cancelled);
        restored.nodes.forEach(TestNode::cutPower);
        restored.nodes.forEach(TestNode::start);
        assertServesNothing(restored);

        restored.hurry(restoreCluster(restored));
        assertThat(restored.contents()).isEqualTo(cluster.acknowledged.contentsAt(full.asOf()));
        restored.completed(restored.call(new JobCalls.StartFingerprint(restored.newRequestId(), NEWEST)));
    }

    @Test
    void settingsComeBackAndSchedulesComeBackPaused() {
        cluster.set("history.retention", "9h");
        cluster.set("export.slots", "7");
        cluster.set("restore.rate", "1KiB");
        cluster.call(new ScheduleCalls.CreateSchedule(1, TestCluster.URI, null, "0 2 * * *", "30 * * * *", 0));
        cluster.completed(cluster.startIncremental());
        TestCluster restored = cluster.replace(new Admin.InitForRestore());
        restored.set("export.slots", "2");

        assertThat(restored.completed(restoreCluster(restored)).elapsedSeconds())
                .isLessThan(20);
        assertThat(restored.call(new Admin.ListSettings()).settings())
                .filteredOn(setting -> !setting.value().equals(setting.defaultValue()))
                .extracting(setting -> setting.name() + "=" + setting.value())
                .containsExactlyInAnyOrder("history.retention=9h", "export.slots=2", "restore.rate=1KiB");
        pass(5);
        ScheduleCalls.ScheduleInfo schedule =
                restored.call(new ScheduleCalls.ListSchedules()).schedules().getFirst();
        assertThat(schedule.paused()).isTrue();
        assertThat(List.of(schedule.full(), schedule.incremental())).containsExactly("0 2 * * *", "30 * * * *");
        assertThat(archive.list()).hasSize(2);
        assertThat(restored.status().warnings()).anyMatch(warning -> warning.contains("paused"));

        restored.call(new ScheduleCalls.ResumeSchedule(schedule.schedule(), true));
        restored.until(
                ScheduleCalls.ListSchedules::new,
                list -> list.schedules().getFirst().lastSuccess() > 0);
    }

    @Test
    void aMomentBeforeTheRecoveryIsNeitherBackedUpNorFingerprinted() {
        TestCluster restored = cluster.replace(new Admin.InitForRestore());
        restored.completed(restoreCluster(restored));

        assertThatThrownBy(() -> restored.completed(takeOver(restored, full.asOf(), false)))
                .hasMessageContaining("had yet to be restored");
        assertThatThrownBy(() -> restored.completed(restored.call(new JobCalls.StartFingerprint(1, full.asOf()))))
                .hasMessageContaining("had yet to be restored");
        assertThat(archive.list()).hasSize(1);
    }

    @Test
    void theHistoryOfARecoveredClusterStartsWithItsRecovery() {
        TestCluster restored = cluster.replace(new Admin.InitForRestore());
        restored.completed(restoreCluster(restored));
        long opened = restored.await(() -> restored.client.scan(Span.ALL, 1)).timestamp();
        restored.completed(takeOver(restored, NEWEST, true));

        assertThat(archive.contents().restorable())
                .allMatch(period -> period.clusterId().equals(lostCluster) || period.from() > full.asOf());
        assertThatThrownBy(() -> archive.chain(full.asOf() + 1)).hasMessageContaining("had yet to be restored");
        assertThat(archive.chain(full.asOf()).ids()).containsExactly(full.id());
        assertThat(archive.liveKeys(archive.chain(opened), Span.ALL).hasNext()).isTrue();
    }

    @Test
    void repeatingTheCommandAnswersWithTheSameJob() {
        TestCluster restored = cluster.replace(new Admin.InitForRestore());
        JobInfo first = restoreCluster(restored);
        assertThat(restoreCluster(restored).job()).isEqualTo(first.job());
        restored.completed(first);

        assertThat(restored.call(new Admin.InitForRestore()).alreadyFormed()).isTrue();
        assertThat(restoreCluster(restored).job()).isEqualTo(first.job());
    }

    @Test
    void repeatingTheCommandWithAnAgeAnswersWithTheSameJob() {
        TestCluster restored = cluster.replace(new Admin.InitForRestore());
        JobInfo first = restored.completed(restoreTo(restored, 7, full.asOf()));

        assertThat(restoreTo(restored, 7, full.asOf() + 1).job()).isEqualTo(first.job());
        assertThatThrownBy(() -> restoreTo(restored, 8, full.asOf() + 1))
                .hasMessageContaining("already formed and restored");
    }

    @Test
    void theSettingsOfACancelledRestoreGiveWayToThoseOfTheNext() {
        cluster.set("history.retention", "6h");
        JobInfo wanted = cluster.completed(cluster.startIncremental());
        cluster.set("history.retention", "10m");
        cluster.set("placement.balance", "off");
        cluster.set("export.slots", "7");
        cluster.completed(cluster.startIncremental());
        TestCluster restored = cluster.replace(new Admin.InitForRestore());
        restored.set("restore.rate", "1KiB");
        JobInfo cancelled = restored.until(restoreCluster(restored), shown -> shown.doneBytes() > 0);
        restored.call(new JobCalls.CancelJob(cancelled.job()));
        restored.ended(cancelled);
        restored.set("export.slots", "2");

        restored.hurry(restoreTo(restored, 7, wanted.asOf()));

        assertThat(restored.call(new Admin.ListSettings()).settings())
                .filteredOn(setting -> !setting.value().equals(setting.defaultValue()))
                .extracting(setting -> setting.name() + "=" + setting.value())
                .filteredOn(setting -> !setting.contains(".rate="))
                .containsExactlyInAnyOrder("history.retention=6h", "export.slots=2");
    }

    @Test
    void aSettingStaysIfTheOperatorGaveItTheSameValueAsACancelledRestore() {
        cluster.set("history.retention", "7d");
        cluster.set("export.slots", "7");
        cluster.completed(cluster.startIncremental());
        TestCluster restored = cluster.replace(new Admin.InitForRestore());
        restored.set("restore.rate", "1KiB");
        JobInfo cancelled = restored.until(restoreCluster(restored), shown -> shown.doneBytes() > 0);
        restored.call(new JobCalls.CancelJob(cancelled.job()));
        restored.ended(cancelled);
        restored.set("history.retention", "7d");

        restored.hurry(restoreTo(restored, 7, full.asOf()));

        assertThat(restored.call(new Admin.ListSettings()).settings())
                .extracting(setting -> setting.name() + "=" + setting.value())
                .contains("history.retention=7d")
                .doesNotContain("export.slots=7");
    }

    @Test
    void itAlsoStaysIfTheLeaderChangesAsTheOperatorSetsIt() {
        cluster.set("history.retention", "7d");
        cluster.completed(cluster.startIncremental());
        TestCluster restored = cluster.replace(new Admin.InitForRestore());
        restored.set("restore.rate", "1KiB");
        JobInfo cancelled = restored.until(restoreCluster(restored), shown -> shown.doneBytes() > 0);
        restored.call(new JobCalls.CancelJob(cancelled.job()));
        restored.ended(cancelled);
        TestNode leader = restored.coordinator();
        leader.process().stall("jobs", Duration.ofMinutes(1).toNanos());
        restored.set("history.retention", "7d");
        leader.cutPower();
        leader.start();

        restored.hurry(restoreTo(restored, 7, full.asOf()));

        assertThat(restored.call(new Admin.ListSettings()).settings())
                .extracting(setting -> setting.name() + "=" + setting.value())
                .contains("history.retention=7d");
    }

    @Test
    void repeatingTheCommandForAnotherClustersBackupsIsRefused() {
        TestCluster restored = cluster.replace(new Admin.InitForRestore());
        JobInfo first = restored.completed(restoreCluster(restored));

        assertThat(restoreCluster(restored, lostCluster).job()).isEqualTo(first.job());
        assertThatThrownBy(() -> restoreCluster(restored, "0123456789abcdef"))
                .hasMessageContaining("already formed and restored");
    }

    @Test
    void aClusterThatMayHaveServedIsNotTakenForAGatedOne() {
        TestCluster open = cluster.replace(new Admin.Init());

        assertThatThrownBy(() -> restoreCluster(open)).hasMessageContaining("already formed, without --restore");
    }

    @Test
    void aPrefixThatMatchesNoLiveKeyIsRefused() {
        cluster.write(List.of(key(7)), -1);
        cluster.completed(cluster.startIncremental());

        assertThatThrownBy(() -> cluster.startRestore(NEWEST, "ey/")).hasMessageContaining("no key starts with 'ey/'");
        assertThatThrownBy(() -> cluster.startRestore(NEWEST, "key/00007")).hasMessageContaining("no key starts with");
    }

    private static Origin declareSuccessor(TestCluster target) {
        return target.call(new RecoveryCalls.DeclareSuccessor(false));
    }

    private static JobInfo restoreTo(TestCluster target, long requestId, long asOf) {
        return target.call(new JobCalls.RestoreCluster(requestId, TestCluster.URI, null, asOf, null, false));
    }

    private static JobInfo takeOver(TestCluster target, long asOf, boolean withHistory) {
        return target.call(new JobCalls.CreateBackup(
                target.newRequestId(), TestCluster.URI, null, false, asOf, withHistory, true, Pace.USUAL, false));
    }

    private static JobInfo restoreCluster(TestCluster target) {
        return restoreCluster(target, null);
    }

    private static JobInfo restoreCluster(TestCluster target, @Nullable String source) {
        return target.call(
                new JobCalls.RestoreCluster(target.newRequestId(), TestCluster.URI, null, NEWEST, source, false));
    }

    private static void assertServesNothing(TestCluster target) {
        List<Supplier<CompletableFuture<Object>>> requests = List.of(
                () -> target.client.get(PAYMENT).thenApply(Function.identity()),
                () -> target.client.put(PAYMENT, VALUE).thenApply(Function.identity()),
                () -> target.client.scan(Span.ALL, 10).thenApply(Function.identity()));
        requests.forEach(request -> assertThatThrownBy(() -> target.await(request))
                .matches(failure -> Futures.codeOf(failure) == ErrorCode.RESTORING));
    }

    private boolean writesIfUnchanged(AsyncClient client, Key key, long since) {
        Write write =
                new Write(List.of(new Condition.UnchangedSince(key, since)), List.of(Step.put(key, VALUE)), false);
        return cluster.await(() -> client.write(write)).applied();
    }
}
