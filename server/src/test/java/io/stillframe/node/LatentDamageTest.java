package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.disk.BadSector;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import io.stillframe.range.Ranges;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage in real files. The simulator fails any test in which a node halts. */
class LatentDamageTest {
    private static final int KEYS = 100;
    private static final Duration REST = Duration.ofSeconds(150);

    private static final List<Integer> DAMAGED_KEYS = List.of(15, 45);

    private static final Admin.SplitRanges SPLIT = new Admin.SplitRanges(List.of(Key.of("key5")));

    private Path folder;
    private SavedCluster saved;
    private TestCluster cluster;

    @BeforeEach
    void form(@TempDir Path temporary) throws IOException {
        folder = temporary;
        saved = new SavedCluster(folder, 1);
        cluster = saved.cluster;
        cluster.call(new Admin.Init());
        cluster.awaitServing();
    }

    @AfterEach
    void close() throws IOException {
        cluster.closeRanges();
        saved.close();
    }

    /** The store keeps versions in one kind of file until GC has passed them, and then in another. */
    @ParameterizedTest
    @ValueSource(strings = {"4h", "2s"})
    void theComparisonFindsDamageAndTheReplicaIsCopiedAgain(String retention) throws IOException {
        cluster.set("history.retention", retention);
        writeAndLetItRest();

        damage(1, 0.5);

        awaitMended(1);
        assertEveryKeyIsRight();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void damageThatAnExportMeetsIsMendedAndTheJobCompletes(boolean backup) throws IOException {
        cluster.set("export.from", "leaders");
        writeAndStopComparing();
        int victim = leaderNumber();
        damage(victim, 0.5);

        long job = startExport(backup);

        awaitMended(victim);
        cluster.eventually("the job", () -> show(job).state() == JobState.COMPLETE);
        assertThat(show(job).versions()).isEqualTo(KEYS);
    }

    @Test
    void aFileThatTheDiskCannotReadIsMended() throws IOException {
        writeAndLetItRest();
        BadSector.replace(saved.largestFile(1));

        awaitMended(1);
        assertEveryKeyIsRight();
    }

    @Test
    void aLeaderThatMeetsDamageInACopyLeavesItToAnotherAndKeepsItsDataUntilTheRangeIsWhole() throws IOException {
        writeAndStopComparing();
        int victim = leaderNumber();
        damage(victim, 0.5);
        TestNode emptied = cluster.nodes.get(victim % 3);
        cluster.set("replication.transfer-rate", "64KiB");

        emptied.kill();
        emptied.disk = TestNode.emptyDisk();
        emptied.start();

        Admin.Status reported = awaitWarning("has 1 damaged replicas");
        assertThat(reported.underReplicatedRanges()).isPositive();
        awaitMended(victim);
        assertEveryKeyIsRight();
    }

    @Test
    void aNodeCanStopInTheMiddleOfACopy() {
        writeAndLetItRest();
        cluster.set("replication.transfer-rate", "64KiB");
        TestNode emptied = cluster.nodes.getLast();
        emptied.kill();
        emptied.disk = TestNode.emptyDisk();
        emptied.start();
        cluster.eventually(
                "a learner", () -> !cluster.ranges().getFirst().learners().isEmpty());
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(cluster.ranges().getFirst().learners())
                .as("being copied as the stores close")
                .hasSize(1);
    }

    @Test
    void twoDamagedHoldersOfARangeAreMendedOneAfterTheOther() throws IOException {
        writeAndLetItRest();
        cluster.set("replication.check-rate", "16MiB");
        int leader = leaderNumber();
        List<Integer> followers =
                Stream.of(1, 2, 3).filter(number -> number != leader).toList();

        damage(followers.getFirst(), 0.3);
        damage(followers.getLast(), 0.7);

        followers.forEach(this::awaitMended);
        assertEveryKeyIsRight();
    }

    @Test
    void aDamagedNodeKeepsItsDataWhileAnotherIsDown() throws IOException {
        writeAndLetItRest();
        cluster.nodes.get(2).kill();
        cluster.runFor(Duration.ofSeconds(10));
        int id = cluster.nodes.getFirst().id();

        damage(1, 0.5);

        awaitWarning("node " + id + " has 1 damaged replicas");
        cluster.runFor(Duration.ofMinutes(1));
        assertThat(cluster.nodes.getFirst().id()).isEqualTo(id);
        awaitWarning("node " + id + " has 1 damaged replicas");
        cluster.put("still", "serving");
    }

    @Test
    void readsThatMeetDamageOnTwoNodesCostNeitherItsOtherRanges() throws IOException {
        damageOneRangeOnEachOfTwoLeaders();

        assertEveryKeyIsRight();
        Stream.of(1, 2).forEach(this::awaitMended);
    }

    @Test
    void writesThatDependOnDamagedKeysOfTwoNodesAreApplied() throws IOException {
        damageOneRangeOnEachOfTwoLeaders();

        for (int key : DAMAGED_KEYS) {
            assertThat(cluster.result(cluster.client().putIfVersion(Key.of("key" + key), new byte[1], 0)))
                    .isEmpty();
        }
        Stream.of(1, 2).forEach(this::awaitMended);
        assertEveryKeyIsRight();
    }

    @Test
    void compactionsThatMeetDamageOnTwoNodesTogetherStopNeither() throws IOException {
        damageOneRangeOnEachOfTwoLeaders();

        for (int key = 0; key < KEYS; key++) {
            cluster.put("key" + key + "/new", "v");
        }
        cluster.set("history.retention", "2s");
        Stream.of(1, 2).forEach(this::awaitMended);
        assertEveryKeyIsRight();
    }

    @Test
    void twoDamagedReplicasServeEveryKeyBetweenThemWhileTheThirdIsDown() throws IOException {
        writeAndStopComparing();
        cluster.nodes.get(2).kill();
        damageValue(1, DAMAGED_KEYS.getFirst());
        damageValue(2, DAMAGED_KEYS.getLast());

        assertEveryKeyIsRight();
        cluster.runFor(Duration.ofMinutes(1));
        assertEveryKeyIsRight();

        cluster.put("still", "serving");
    }

    @Test
    void aBackupEndsWhileOneReplicaIsDamagedAndAnotherIsDown() throws IOException {
        writeAndStopComparing();
        cluster.nodes.get(2).kill();
        damageValue(2, DAMAGED_KEYS.getFirst());
        long job = startExport(true);
        cluster.runFor(Duration.ofMinutes(3));

        assertThat(show(job).state()).isEqualTo(JobState.COMPLETE);
        assertThat(show(job).versions()).isEqualTo(KEYS);
    }

    @Test
    void aBackupEndsWhileOneReplicaHasStalledOnDamageAndAnotherIsDown() throws IOException {
        writeAndStopComparing();
        cluster.nodes.get(2).kill();
        int key = DAMAGED_KEYS.getFirst();
        damageValue(2, key);
        assertThat(cluster.result(cluster.client().putIfVersion(Key.of("key" + key), new byte[1], 0)))
                .isEmpty();
        long job = startExport(true);
        cluster.runFor(Duration.ofMinutes(3));

        assertThat(show(job).state()).isEqualTo(JobState.COMPLETE);
        assertThat(show(job).versions()).isEqualTo(KEYS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStalledReplicaWithALongLogIsCopiedWhileAnotherIsDownUnlessItsLeaderIsDamagedToo(boolean leaderIsDamaged)
            throws IOException {
        List.of(1, 2).forEach(number -> saved.restartWithLogBudget(number, 8 << 20));
        writeAndStopComparing();
        cluster.nodes.get(2).kill();
        cluster.runFor(Duration.ofSeconds(10));
        int follower = 3 - leaderNumber();
        if (leaderIsDamaged) {
            damageValue(leaderNumber(), DAMAGED_KEYS.getLast());
        }
        stall(follower);

        for (int write = 0; write < 60; write++) {
            cluster.client().put(Key.of("long"), new byte[100_000]);
            cluster.runFor(Duration.ofSeconds(1));
        }

        assertThat(cluster.nodes
                        .get(follower - 1)
                        .node
                        .ranges()
                        .integrity()
                        .damage()
                        .needs()
                        .damaged())
                .as("the replicas that still have their damaged data")
                .hasSize(leaderIsDamaged ? 1 : 0);
        if (!leaderIsDamaged) {
            assertEveryKeyIsRight();
            cluster.put("still", "serving");
        }
    }

    @Test
    void aRangeDoesNotSplitWhileOneReplicaIsStalledAndAnotherIsDown() throws IOException {
        writeAndStopComparing();
        cluster.nodes.get(2).freeze(Duration.ofMinutes(1));
        cluster.runFor(Duration.ofSeconds(10));
        int follower = 3 - leaderNumber();
        stall(follower);

        cluster.send(cluster.nodes.getFirst(), SPLIT);
        assertBothHalvesTakeWrites();

        awaitMended(follower);
        cluster.call(SPLIT);
        assertEveryKeyIsRight();
    }

    @Test
    void aRangeWithTwoStalledReplicasSplitsOnlyOnceAMajorityCanFollow() throws IOException {
        writeAndStopComparing();
        cluster.set("replication.transfer-rate", "64KiB");
        int leader = leaderNumber();
        stall(leader % 3 + 1, (leader + 1) % 3 + 1);

        cluster.send(cluster.nodes.getFirst(), SPLIT);
        assertBothHalvesTakeWrites();

        cluster.set("replication.transfer-rate", "64MiB");
        cluster.call(SPLIT);
        assertEveryKeyIsRight();
    }

    @Test
    void bothHalvesGoOnIfARangeSplitsJustAfterOneReplicaHasStalledWhileAnotherIsDown() throws IOException {
        writeAndStopComparing();
        cluster.nodes.get(2).kill();
        cluster.runFor(Duration.ofSeconds(10));
        int metaLeader = cluster.status().metaLeader();
        cluster.call(new Admin.MoveLease(Key.of("key"), metaLeader));
        int follower = 3 - leaderNumber();
        // The split waits for this write alone, so the next one gets in before it.
        cluster.nodes.get(follower - 1).stall("writer", Duration.ofSeconds(1));
        cluster.put("earlier", "write");
        cluster.send(cluster.withId(metaLeader), SPLIT);
        cluster.runFor(Duration.ofMillis(500));
        stall(follower);
        cluster.runFor(Duration.ofSeconds(10));

        var write = cluster.client().put(Key.of("key7/new"), new byte[1]);
        cluster.runFor(Duration.ofMinutes(1));

        cluster.put("key2/new", "v");
        assertThat(write).as("a write to the right half").isCompleted();
        assertEveryKeyIsRight();
    }

    /** Both of the others refuse leases while the link between them is cut. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLeaderThatMeetsDamageBesideACutLinkGivesItsLeaseAwayForGood(boolean inAWrite) throws IOException {
        writeAndStopComparing();
        TestNode damaged = cluster.nodes.getFirst();
        cluster.simulator.network().block(cluster.nodes.get(1).machine, cluster.nodes.get(2).machine);
        cluster.simulator.network().block(cluster.nodes.get(2).machine, cluster.nodes.get(1).machine);
        cluster.runFor(Duration.ofSeconds(30));
        assertThat(leaderNumber()).isEqualTo(1);

        if (inAWrite) {
            stall(1);
        } else {
            damageValue(1, DAMAGED_KEYS.getFirst());
        }
        assertEveryKeyIsRight();

        for (int look = 0; look < 3000; look++) {
            cluster.runFor(Duration.ofMillis(20));
            assertThat(damaged.node.ranges().route(Key.of("key")).leader()).isNotEqualTo(damaged.id());
        }
        cluster.put("still", "serving");
        cluster.simulator.network().heal();
        awaitMended(1);
    }

    @Test
    void aLeaderThatMeetsDamageInAReadGivesItsLeaseToNoFullDisk() throws IOException {
        writeAndStopComparing();
        saved.restartWithFullDisk(2);
        cluster.runFor(Duration.ofSeconds(10));
        cluster.nodes.get(2).kill();
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(leaderNumber()).isEqualTo(1);
        damageValue(1, DAMAGED_KEYS.getFirst());

        cluster.client().get(Key.of("key" + DAMAGED_KEYS.getFirst()));
        awaitWarning("node 1 has 1 damaged replicas");

        assertBothHalvesTakeWrites();
    }

    @Test
    void butItDoesIfFullDisksHaveStoppedTheWritesAnyway() throws IOException {
        writeAndStopComparing();
        for (int full : List.of(2, 3)) {
            saved.restartWithFullDisk(full);
            cluster.runFor(Duration.ofSeconds(10));
        }
        assertThat(leaderNumber()).isEqualTo(1);
        damageValue(1, DAMAGED_KEYS.getFirst());

        var read = cluster.client().get(Key.of("key" + DAMAGED_KEYS.getFirst()));
        cluster.runFor(Duration.ofSeconds(15));

        assertThat(read).isCompleted();
    }

    /** One of the two moments is long before the lease moves. */
    @ParameterizedTest
    @ValueSource(ints = {0, 250})
    void aReadShowsTheOutcomeOfAWriteThatHasExpiredBehindAStall(int delayMillis) throws IOException {
        writeAndStopComparing();
        cluster.put("balance", "old");
        int leader = leaderNumber();
        damageValue(leader, DAMAGED_KEYS.getFirst());
        cluster.runFor(Duration.ofMillis(delayMillis));

        Ranges ranges = cluster.nodes.get(leader - 1).node.ranges();
        long issuedAt = ranges.now() + Duration.ofMillis(50).toNanos() - Limits.RETRY_WINDOW_NANOS;
        List<Step> steps = List.of(
                new Step.Read(Key.of("key" + DAMAGED_KEYS.getFirst())),
                Step.put(Key.of("balance"), "new".getBytes(StandardCharsets.UTF_8)));
        for (int session = 0; session < steps.size(); session++) {
            Write write = new Write(List.of(), List.of(steps.get(session)), false);
            ranges.serve(new Request.Attempt(session + 1, 1, 0, issuedAt, 0, new long[0], write), _ -> {});
        }
        cluster.runFor(Duration.ofMillis(100));

        assertThat(cluster.get("balance")).isEqualTo("new");
    }

    private void damageOneRangeOnEachOfTwoLeaders() throws IOException {
        cluster.set("placement.balance", "off");
        cluster.call(new Admin.SplitRanges(List.of(Key.of("key3"), Key.of("key6"))));
        writeAndStopComparing();
        for (int number = 1; number <= 2; number++) {
            int key = DAMAGED_KEYS.get(number - 1);
            cluster.call(new Admin.MoveLease(
                    Key.of("key" + key), cluster.nodes.get(number - 1).id()));
            damageValue(number, key);
        }
    }

    /** Has these replicas meet a bad block as they apply a write. */
    private void stall(int... numbers) throws IOException {
        int key = DAMAGED_KEYS.getFirst();
        for (int number : numbers) {
            damageValue(number, key);
        }
        cluster.result(cluster.client().putIfVersion(Key.of("key" + key), new byte[1], 0));
    }

    private void assertBothHalvesTakeWrites() {
        for (int second = 0; second < 10; second++) {
            var writes = Stream.of("key2/new", "key7/new")
                    .map(key -> cluster.client().put(Key.of(key), new byte[1]))
                    .toList();
            cluster.runFor(Duration.ofSeconds(1));
            assertThat(writes).allSatisfy(write -> assertThat(write).isCompleted());
        }
    }

    private void awaitMended(int number) {
        int id = cluster.nodes.get(number - 1).id();
        awaitWarning("node " + id + " had damaged replicas");
        awaitStatus("whole ranges", status -> status.underReplicatedRanges() == 0);
        assertThat(id).isLessThanOrEqualTo(3);
    }

    private Admin.Status awaitWarning(String text) {
        return awaitStatus(text, status -> status.warnings().stream().anyMatch(warning -> warning.contains(text)));
    }

    /** The node that is asked may be the one that is setting its data aside. */
    private Admin.Status awaitStatus(String what, Predicate<Admin.Status> condition) {
        List<Admin.Status> seen = new ArrayList<>();
        cluster.eventually(what, () -> {
            var answer = cluster.send(cluster.nodes.getFirst(), new Admin.GetStatus());
            cluster.result(answer.thenAccept(seen::add).exceptionally(_ -> null));
            return !seen.isEmpty() && condition.test(seen.getLast());
        });
        return seen.getLast();
    }

    private void assertEveryKeyIsRight() {
        for (int key = 0; key < KEYS; key++) {
            assertThat(cluster.result(cluster.client().get(Key.of("key" + key))).value())
                    .isEqualTo(valueOf(key));
        }
    }

    private long startExport(boolean backup) {
        Call<JobInfo> start = backup
                ? new JobCalls.CreateBackup(1, "/backups", null, false, JobCalls.NEWEST, false)
                : new JobCalls.StartFingerprint(1, JobCalls.NEWEST);
        return cluster.call(start).job();
    }

    private JobInfo show(long job) {
        return cluster.call(new JobCalls.ShowJob(job));
    }

    private int leaderNumber() {
        return cluster.nodes.indexOf(cluster.withId(cluster.ranges().getFirst().leader())) + 1;
    }

    private void writeAndStopComparing() {
        writeAndLetItRest(Duration.ofHours(1));
    }

    private void writeAndLetItRest() {
        writeAndLetItRest(REST.plusSeconds(10));
    }

    /** So small a store fits in what a scan reads ahead and keeps, so nothing may scan it before it is damaged. */
    private void writeAndLetItRest(Duration withoutComparison) {
        cluster.nodes.forEach(node -> node.stall("audit", withoutComparison));
        for (int key = 0; key < KEYS; key++) {
            cluster.result(cluster.client().put(Key.of("key" + key), valueOf(key)));
        }
        cluster.runFor(REST);
    }

    private static byte[] valueOf(int key) {
        byte[] value = new byte[10_000];
        new Random(key).nextBytes(value);
        return value;
    }

    /** Flips a byte of the store's largest file. */
    private void damage(int number, double where) throws IOException {
        try (RandomAccessFile file =
                new RandomAccessFile(saved.largestFile(number).toFile(), "rw")) {
            long position = (long) (file.length() * where);
            file.seek(position);
            int old = file.read();
            file.seek(position);
            file.write(~old);
        }
    }

    private void damageValue(int number, int key) throws IOException {
        saved.damageValue(number, valueOf(key));
    }
}
