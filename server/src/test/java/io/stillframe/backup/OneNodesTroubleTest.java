package io.stillframe.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.client.AsyncClient;
import io.stillframe.client.ClientOptions;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Call;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Backups go on while one link stays cut, or one node cannot use the destination. */
class OneNodesTroubleTest extends ClusterFixture {
    private static final int KEYS = 200;
    private static final Duration LAG_MAX = Duration.ofSeconds(10);

    private TestNode coordinator;
    private List<TestNode> others;

    @BeforeEach
    void load() {
        cluster.load(KEYS, 100);
        cluster.splitEvery(KEYS, 5);
        cluster.set("placement.balance", "off");
        for (int range = 0; range < KEYS / 5; range++) {
            cluster.call(new Admin.MoveLease(TestCluster.key(5 * range), 1 + range % 3));
        }
        coordinator = cluster.coordinator();
        others = cluster.nodes.stream().filter(node -> node != coordinator).toList();
    }

    @Test
    void aBackupCompletesWhileTheCoordinatorCannotReachALeaseholder() {
        cut(coordinator, others.getFirst());
        pass(10);

        JobInfo job = callThrough(
                others.getLast(),
                new JobCalls.CreateBackup(
                        cluster.newRequestId(), TestCluster.URI, null, false, JobCalls.NEWEST, false));
        pass(60);

        JobInfo ended = callThrough(others.getLast(), new JobCalls.ShowJob(job.job()));
        assertThat(ended.state()).isEqualTo(JobState.COMPLETE);
        assertExact(ended);
    }

    @Test
    void aNodeAnswersItsClientsWhileOnlyItsLinkToALeaderIsCut() {
        cut(coordinator, others.getFirst());
        pass(10);

        for (TestNode node : cluster.nodes) {
            assertThatCode(() -> callThrough(node, new Admin.GetStatus())).doesNotThrowAnyException();
        }
        assertThat(leaseholders()).containsExactly(others.getLast().id());
    }

    @Test
    void alsoWhileItMissesHalfOfItsPeers() {
        TestCluster five = anotherCluster("b", 5);
        five.set("replication.factor", "5");
        pass(30);
        TestNode leader = five.coordinator();
        List<TestNode> rest = five.nodes.stream().filter(node -> node != leader).toList();
        rest.getLast().cutPower();
        cut(leader, rest.getFirst());
        pass(60);

        AsyncClient client =
                five.newClient(_ -> ClientOptions.of(rest.getFirst().address()));
        assertThatCode(() -> five.await(() -> client.call(new Admin.GetStatus(), Duration.ofSeconds(30))))
                .doesNotThrowAnyException();
    }

    @Test
    void leasesSpreadAgainOnceTheLinkIsBack() {
        cut(coordinator, others.getFirst());
        pass(10);
        assertThat(leaseholders()).hasSize(1);

        simulator.network().heal();
        cluster.set("placement.balance", "on");
        pass(120);

        assertThat(leaseholders()).hasSize(3);
    }

    @Test
    void leasesStayWhileAPeerIsCutOffFromAll() {
        cut(coordinator, others.getFirst());
        cut(others.getLast(), others.getFirst());
        pass(30);

        assertThat(leaseholders())
                .containsExactlyInAnyOrder(coordinator.id(), others.getLast().id());
    }

    private Set<Integer> leaseholders() {
        return callThrough(others.getLast(), new Admin.ListRanges()).ranges().stream()
                .map(Admin.RangeInfo::leader)
                .collect(Collectors.toSet());
    }

    @Test
    void roundsKeepUpWhileTwoNodesCannotReachEachOther() {
        beginRounds();
        cut(others.getFirst(), others.getLast());
        worstLagIn(60);

        assertThat(worstLagIn(60)).isLessThan(LAG_MAX);
    }

    @Test
    void roundsKeepUpWhileOneNodesUploadsAreOverdue() {
        beginRounds();
        others.getFirst().slowDownUploads(Duration.ofSeconds(25));
        worstLagIn(40);

        assertThat(worstLagIn(120)).isLessThan(LAG_MAX);
    }

    @Test
    void roundsAvoidTheNodeWhoseTroubleIsNewestOnceAllHaveHadSome() {
        beginRounds();
        for (TestNode node : List.of(coordinator, others.getLast())) {
            node.slowDownUploads(Duration.ofSeconds(25));
            worstLagIn(30);
            node.slowDownUploads(Duration.ZERO);
        }
        worstLagIn(40);
        others.getFirst().slowDownUploads(Duration.ofSeconds(90));
        worstLagIn(30);

        assertThat(worstLagIn(90)).isLessThan(LAG_MAX);
    }

    @Test
    void aRoundWaitsOnlyOnceForAnUploadThatTimesOutByItself() {
        AtomicBoolean timingOut = new AtomicBoolean();
        failCalls(others.getFirst(), method -> timingOut.get() && method.equals("putInExistingFolder"));
        beginRounds();
        timingOut.set(true);
        others.getFirst().slowDownUploads(Duration.ofSeconds(20));

        assertThat(worstLagIn(70)).isBetween(Duration.ofSeconds(15), Duration.ofSeconds(30));
    }

    @Test
    void aBackupCompletesWhileTheCoordinatorAloneCannotReachTheDestination() {
        cluster.completed(cluster.startFull());
        loseDestination(coordinator);

        JobInfo job = cluster.startIncremental();
        pass(300);

        assertThat(cluster.show(job)).matches(shown -> shown.state() == JobState.COMPLETE);
        assertExact(cluster.show(job));
    }

    @Test
    void scheduledBackupsGoOnWhileOneNodeHasNotMountedTheShare() {
        MemoryDestination mountPoint = new MemoryDestination();
        others.getFirst().destinations = _ -> mountPoint;
        scheduleAFullEachMinute();
        pass(150);

        assertThat(archive.list()).hasSizeGreaterThan(1);
        assertThat(cluster.call(new JobCalls.ListJobs()).jobs())
                .filteredOn(job -> job.state() == JobState.COMPLETE)
                .isNotEmpty()
                .allSatisfy(this::assertExact);
        assertThat(mountPoint.files()).isEmpty();
    }

    @Test
    void oneWaitsWhileANodeHasAnotherKey() {
        others.getFirst().destinations = _ -> withOtherMarks();
        scheduleAFullEachMinute();
        pass(100);
        assertThat(cluster.call(new JobCalls.ListJobs()).jobs()).singleElement().satisfies(job -> {
            assertThat(job.state()).isEqualTo(JobState.RUNNING);
            assertThat(job.waitingFor()).contains("the key file differs");
        });
        others.getFirst().destinations = _ -> destination;
        pass(30);

        assertThat(cluster.call(new JobCalls.ListJobs()).jobs())
                .noneMatch(job -> job.state() == JobState.FAILED)
                .anyMatch(job -> job.state() == JobState.COMPLETE);
    }

    @Test
    void roundsGoOnWhileANodeHasAnotherKey() {
        AtomicBoolean replaced = new AtomicBoolean();
        others.getFirst().destinations = _ -> withOtherMarks(replaced::get);
        beginRounds();
        replaced.set(true);

        // That is longer than a setback is remembered.
        assertThat(worstLagIn(330)).isLessThan(LAG_MAX);
    }

    @Test
    void aBackupFailsOnceItsKeyHasBeenReplacedOnEveryNode() {
        cluster.set("export.rate", "1KiB");
        JobInfo job = cluster.until(cluster.startFull(), shown -> shown.doneBytes() > 0);
        cluster.call(new JobCalls.PauseJob(job.job()));
        pass(30);
        cluster.nodes.forEach(node -> node.destinations = _ -> withOtherMarks());
        cluster.call(new JobCalls.ResumeJob(job.job()));
        pass(60);

        assertThat(cluster.show(job).error()).contains("the key file differs");
    }

    private Destination withOtherMarks() {
        return withOtherMarks(() -> true);
    }

    /** To a node with another key, the mark of each backup is not the one that it would write. */
    private Destination withOtherMarks(BooleanSupplier when) {
        return (Destination) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Destination.class},
                (_, method, arguments) -> method.getName().equals("read")
                                && arguments[0].toString().endsWith("/started")
                                && when.getAsBoolean()
                        ? new byte[] {1}
                        : method.invoke(destination, arguments));
    }

    @Test
    void butNotIntoADirectoryThatOnlyTheCoordinatorSees() {
        others.forEach(node -> {
            MemoryDestination itsOwn = new MemoryDestination();
            node.destinations = _ -> itsOwn;
        });
        scheduleAFullEachMinute();
        pass(150);

        assertThat(archive.list()).isEmpty();
        assertThat(cluster.call(new JobCalls.ListJobs()).jobs())
                .anySatisfy(job -> assertThat(job.waitingFor()).contains("a directory that all nodes share"));
    }

    private void scheduleAFullEachMinute() {
        cluster.call(new ScheduleCalls.CreateSchedule(
                1, TestCluster.URI, null, "* * * * *", null, 0, false, false, Pace.USUAL, false));
    }

    @Test
    void alsoWhileItAloneCanOnlyRead() {
        cluster.completed(cluster.startFull());
        failCalls(coordinator, method -> method.startsWith("put"));

        JobInfo job = cluster.startIncremental();
        pass(120);

        assertThat(cluster.show(job)).matches(shown -> shown.state() == JobState.COMPLETE);
        assertExact(cluster.show(job));
        assertThat(destination.list(Layout.IDENTITY)).containsExactlyInAnyOrder("0000000001", "reached");
    }

    @Test
    void roundsGoOnWhileTheCoordinatorAloneCanOnlyRead() {
        AtomicBoolean readOnly = new AtomicBoolean();
        failCalls(coordinator, method -> readOnly.get() && method.startsWith("put"));
        beginRounds();
        readOnly.set(true);
        worstLagIn(60);

        assertThat(worstLagIn(30)).isLessThan(LAG_MAX);
    }

    @Test
    void alsoIfItsWritesHangAndSoNeverFail() {
        cluster.completed(cluster.startFull());
        coordinator.hang("backup-coordinator");
        failCalls(coordinator, method -> method.startsWith("put"));

        JobInfo job = cluster.startIncremental();
        pass(120);

        assertThat(cluster.show(job)).matches(shown -> shown.state() == JobState.COMPLETE);
    }

    @Test
    void theLeadStaysWhileNoNodeCanWrite() {
        cluster.completed(cluster.startFull());
        cluster.nodes.forEach(node -> failCalls(node, method -> method.startsWith("put")));
        cluster.startIncremental();

        assertLeadStays();
    }

    @Test
    void roundsGoOnWhileTheCoordinatorsCallsToTheDestinationHang() {
        beginRounds();
        List.of("backup-coordinator", "backup-look", TestNode.DESTINATION_THREADS)
                .forEach(coordinator::hang);
        worstLagIn(90);

        assertThat(worstLagIn(30)).isLessThan(LAG_MAX);
    }

    @Test
    void theLeadStaysWhileNoNodeCanReachTheDestination() {
        cluster.completed(cluster.startFull());
        cluster.nodes.forEach(this::loseDestination);
        cluster.startIncremental();

        assertLeadStays();
    }

    @Test
    void theLeadStaysWhileEveryOtherNodeLacksAnotherDestination() {
        MemoryDestination second = new MemoryDestination();
        cluster.nodes.forEach(node -> {
            var first = node.destinations;
            node.destinations = uri -> uri.equals("/second") ? second : first.apply(uri);
        });
        beginRounds();
        cluster.call(new ScheduleCalls.CreateSchedule(
                2, "/second", null, "0 0 29 2 *", null, 0, false, true, Pace.USUAL, false));
        pass(15);
        for (TestNode node : cluster.nodes) {
            var both = node.destinations;
            String lost = node == coordinator ? TestCluster.URI : "/second";
            node.destinations = uri -> uri.equals(lost) ? unreachable() : both.apply(uri);
        }
        cluster.startIncremental();

        assertLeadStays();
    }

    private void assertLeadStays() {
        for (int second = 0; second < 90; second++) {
            pass(1);
            assertThat(cluster.coordinator()).isSameAs(coordinator);
        }
    }

    private void failCalls(TestNode node, Predicate<String> ofMethod) {
        Destination failing = (Destination) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Destination.class}, (_, method, arguments) -> {
                    if (ofMethod.test(method.getName())) {
                        throw MemoryDestination.outage();
                    }
                    return method.invoke(destination, arguments);
                });
        node.destinations = _ -> failing;
    }

    private void loseDestination(TestNode node) {
        node.destinations = _ -> unreachable();
    }

    private static MemoryDestination unreachable() {
        MemoryDestination unreachable = new MemoryDestination();
        unreachable.beforeEachCall((_, _) -> {
            throw MemoryDestination.outage();
        });
        return unreachable;
    }

    private <R> R callThrough(TestNode node, Call<R> call) {
        AsyncClient client = cluster.newClient(_ -> ClientOptions.of(node.address()));
        return cluster.await(() -> client.call(call, Duration.ofSeconds(30)));
    }

    private void cut(TestNode one, TestNode other) {
        simulator.network().block(one.process().machine(), other.process().machine());
        simulator.network().block(other.process().machine(), one.process().machine());
    }

    private void beginRounds() {
        cluster.call(new ScheduleCalls.CreateSchedule(
                1, TestCluster.URI, null, "0 0 29 2 *", null, 0, false, true, Pace.USUAL, false));
        pass(15);
    }

    /** Writes to every range meanwhile. */
    private Duration worstLagIn(int seconds) {
        long worstNanos = 0;
        for (int second = 0; second < seconds; second += 2) {
            cluster.write(
                    IntStream.range(0, KEYS / 5)
                            .mapToObj(range -> TestCluster.key(5 * range))
                            .toList(),
                    10);
            pass(2);
            long saved =
                    archive.list().stream().mapToLong(BackupSummary::asOf).max().orElseThrow();
            worstNanos = Math.max(worstNanos, coordinator.ranges().now() - saved);
        }
        return Duration.ofNanos(worstNanos);
    }
}
