package io.stillframe.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.stillframe.KnownIssue;
import io.stillframe.backup.api.ImportCalls;
import io.stillframe.backup.api.ImportedFile;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.client.AsyncClient;
import io.stillframe.client.ClientOptions;
import io.stillframe.environment.Release;
import io.stillframe.meta.Admin;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.UserCalls;
import io.stillframe.net.Network;
import io.stillframe.node.NodeDisk.Item;
import io.stillframe.protocol.Direction;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.ReadChanges;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Scanned;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.rpc.Hello;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.release.Wiretap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is new in a release waits until every node runs it. */
class UpgradeGateTest {
    /** See "The time at a start" in docs/operations.md. */
    private static final Duration START_WAIT = Duration.ofSeconds(20);

    private final TestCluster cluster = new TestCluster();

    @Test
    void aNewClusterUsesThisReleaseAtOnceEvenIfAFounderDies() {
        found(Release.CURRENT);
        cluster.nodes.getLast().kill();
        cluster.runFor(Duration.ofSeconds(3));

        assertThat(cluster.nodes.subList(0, 2)).allMatch(this::isUpgraded);
    }

    @Test
    void theGateOpensWithTheLastNode() {
        found(Release.V0_6_0);
        cluster.runFor(Duration.ofSeconds(20));
        assertThat(cluster.nodes).noneMatch(this::isUpgraded);

        TestNode last = cluster.nodes.getLast();
        last.kill();
        last.release = Release.CURRENT;
        last.start();
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(cluster.nodes).allMatch(this::isUpgraded);
    }

    @Test
    void transactionsAndExpiryGoOnWhileANodeStillRunsTheReleaseThatBroughtThem() {
        found(Release.V0_7_0);
        cluster.awaitServing();
        cluster.call(new Admin.SplitRanges(List.of(Key.of("b"))));
        Write write = new Write(
                List.of(), List.of(new Step.Increment(Key.of("a"), -1), new Step.Increment(Key.of("b"), 1)), false);

        cluster.result(cluster.client().write(write));
        cluster.result(cluster.client().put(Key.of("c"), "x".getBytes(UTF_8), Duration.ofHours(1)));

        assertThat(cluster.nodes).noneMatch(this::isUpgraded);
        assertThat(List.of(cluster.get("a"), cluster.get("b"), cluster.get("c")))
                .containsExactly("-1", "1", "x");
    }

    @Test
    void aWriteAtTheEdgeOfItsOwnScanCommitsOnceTheUpgradeEnds() {
        found(Release.V0_7_0);
        cluster.awaitServing();
        cluster.call(new Admin.SplitRanges(List.of(Key.of("b"))));
        Scanned scanned = new Scanned(
                Span.ofPrefix(Key.of("a")), cluster.result(cluster.client().now()));
        List<Step> steps = List.of(new Step.Increment(Key.of("a"), -1), new Step.Increment(Key.of("b"), 1));
        Write write = new Write(List.of(), steps, false).withAnchor(Key.of("b")).withScans(List.of(scanned));
        Throwable before = catchThrowable(() -> cluster.result(cluster.client().write(write)));
        KnownIssue.expectedToFail(
                "held some of its keys", () -> assertThat(before).isNull());

        CompletableFuture<?> waiting = cluster.client().write(write);
        cluster.runFor(Duration.ofSeconds(1));
        TestNode last = cluster.nodes.getLast();
        last.kill();
        last.release = Release.CURRENT;
        last.start();
        cluster.result(waiting);

        assertThat(List.of(cluster.get("a"), cluster.get("b"))).containsExactly("-1", "1");
    }

    @Test
    void noScheduleMergesWhileAnEarlierReleaseCouldLeadIt() {
        found(Release.V0_6_0);

        assertThatThrownBy(() -> cluster.call(new ScheduleCalls.CreateMergingSchedule(
                        new ScheduleCalls.CreateSchedule(1, "/backups", null, "@daily", "@hourly", 0))))
                .hasMessageContaining("once every node runs version 0.7.0");
    }

    @Test
    void noImportStartsWhileAnEarlierReleaseCouldLeadIt() {
        found(Release.V0_6_0);

        assertThatThrownBy(() -> cluster.call(new ImportCalls.StartImport(
                        1, Span.ofPrefix(Key.of("a")), new ImportedFile(1, 1, 1, 1, List.of()))))
                .hasMessageContaining("Finish the upgrade first");
    }

    @Test
    void noFeedAsksAnEarlierReleaseForChanges() {
        found(Release.V0_6_0);
        cluster.awaitServing();

        assertThatThrownBy(() -> cluster.call(new ReadChanges(Span.ALL, 1, null, 1, false)))
                .hasMessageContaining("finish the upgrade first");
    }

    @Test
    void aKeysHistoryIsRefusedWhileAnEarlierReleaseLeadsIt() {
        found(Release.V0_6_0);
        cluster.awaitServing();
        TestNode old = cluster.nodes.getLast();
        Key key = Key.of("a");
        leadAsVersion06(old, key);
        long written = cluster.put("a", "1");
        assertThatThrownBy(() -> cluster.result(cluster.client().scan(Span.ALL, written, 1, Direction.REVERSE)))
                .hasMessageContaining("once every node runs");

        // This node only greets as 0.6.0 does. A real one closes the connection at the request.
        Throwable refusal = catchThrowable(
                () -> cluster.result(cluster.client().send(Request.Scan.versionsOf(key, 0, written, 1))));

        assertThat(refusal).hasMessageContaining("once every node runs");
    }

    @Test
    void aNodeThatMissedTheEndOfTheUpgradeDoesNotTellAFeedToFinishIt() {
        TestNode absent = upgradeBehindTheBackOfOne(Release.V0_6_0);
        List<TestNode> peers = cluster.nodes.stream().filter(TestNode::isUp).toList();
        assertThat(peers).hasSize(2).allMatch(this::isUpgraded);

        peers.forEach(peer -> cluster.simulator.network().block(peer.machine, absent.machine));
        absent.start();
        cluster.runFor(Duration.ofSeconds(2));

        assertThatThrownBy(() -> cluster.result(cluster.send(absent, new ReadChanges(Span.ALL, 1, null, 1, false))))
                .hasMessageNotContaining("finish the upgrade first");

        cluster.simulator.network().heal();
        cluster.eventually("the node to hear of the upgrade", () -> isUpgraded(absent));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClientRefusesNothingByTheHelloOfAProcessThatIsGone(boolean writes) {
        found(Release.V0_6_0);
        cluster.awaitServing();
        TestNode old = cluster.nodes.getLast();
        Key key = Key.of("a");
        leadAsVersion06(old, key);
        SimProcess user = cluster.simulator.newMachine("user").start();
        AsyncClient client = new AsyncClient(user, user.newLoop("user"), ClientOptions.of(old.address));
        cluster.result(client.put(key, "1".getBytes(UTF_8)));
        cluster.runFor(Duration.ofSeconds(1));

        // As after a power cut, the client learns that its idle connection has ended only once it uses it.
        cluster.simulator.network().block(old.machine, user.machine());
        old.kill();
        old.network = null;
        old.release = Release.CURRENT;
        old.start();
        cluster.eventually("the upgrade's end", () -> cluster.nodes.stream().allMatch(this::isUpgraded));
        moveLease(key, old);

        CompletableFuture<?> answer = writes
                ? client.put(key, "2".getBytes(UTF_8), Duration.ofHours(1))
                : client.send(new Request.Time(key, true));
        cluster.runFor(Duration.ofMillis(10));
        cluster.simulator.network().heal();

        cluster.result(answer);
        assertThat(cluster.get("a")).isEqualTo(writes ? "2" : "1");
    }

    @Test
    void aCrashJustAfterAnUpgradeBringsNoRefusalBack() {
        assertNoRefusalAfter(() -> cluster.nodes.forEach(TestNode::kill), Duration.ZERO);
    }

    /** No disk shows that all nodes were upgraded, so writes wait for what the outage has left of {@link #START_WAIT}. */
    @ParameterizedTest
    @ValueSource(ints = {0, 10, 20})
    void aPowerCutJustAfterAnUpgradeBringsNoRefusalBack(int outageSeconds) {
        Duration outage = Duration.ofSeconds(outageSeconds);
        assertNoRefusalAfter(
                () -> {
                    cluster.nodes.forEach(TestNode::cutPower);
                    cluster.runFor(outage);
                },
                START_WAIT.minus(outage));
    }

    /** The write arrives before the nodes have heard from each other. It has five seconds beyond the wait. */
    private void assertNoRefusalAfter(Runnable crash, Duration wait) {
        found(Release.V0_6_0);
        cluster.awaitServing();
        SimProcess user = cluster.simulator.newMachine("user").start();
        ClientOptions options = ClientOptions.of(cluster.nodes.getFirst().join).withTimeout(wait.plusSeconds(5));
        AsyncClient client = new AsyncClient(user, user.newLoop("user"), options);
        cluster.result(client.put(Key.of("a"), "1".getBytes(UTF_8)));
        upgradeAndForget(crash);
        for (TestNode node : cluster.nodes) {
            cluster.nodes.forEach(other -> cluster.simulator.network().block(node.machine, other.machine));
        }
        cluster.simulator.network().breakConnections(1);
        cluster.runFor(Duration.ofSeconds(2));

        var write = client.put(Key.of("a"), "2".getBytes(UTF_8), Duration.ofHours(1));
        cluster.runFor(Duration.ofSeconds(1));
        cluster.simulator.network().heal();

        cluster.result(write);
        assertThat(cluster.get("a")).isEqualTo("2");
    }

    @Test
    void aMetadataLeaderThatHasForgottenTheUpgradeKnowsOfItBeforeItsJobsStart() {
        found(Release.V0_7_0);
        cluster.awaitServing();
        upgradeAndForget(() -> cluster.nodes.forEach(TestNode::cutPower));
        List<Boolean> known = new ArrayList<>();

        for (TestNode node : cluster.nodes) {
            node.node.cluster().thenAccept(seen -> seen.whenLeading(_ -> known.add(seen.hasReached(Release.V0_7_1))));
        }
        cluster.awaitServing();

        assertThat(known).containsOnly(true);
    }

    /** Ends the upgrade, and restarts all nodes as if none had saved that. */
    private void upgradeAndForget(Runnable crash) {
        cluster.runFor(Duration.ofSeconds(5));
        List<byte[]> views =
                cluster.nodes.stream().map(node -> node.disk.read(Item.PEERS)).toList();
        TestNode last = cluster.nodes.getLast();
        last.kill();
        last.release = Release.CURRENT;
        last.start();
        List<CompletableFuture<Cluster>> all =
                cluster.nodes.stream().map(node -> node.node.cluster()).toList();
        cluster.simulator.await(
                "the gate",
                Duration.ofMinutes(1),
                () -> all.stream().allMatch(seen -> seen.isDone() && seen.join().hasReached(Release.CURRENT)));
        crash.run();
        for (int i = 0; i < views.size(); i++) {
            cluster.nodes.get(i).disk.write(Item.PEERS, views.get(i));
        }
        cluster.nodes.forEach(TestNode::start);
    }

    @Test
    void noUserIsMadeWhileAnEarlierLeaderWouldForgetIt() {
        found(Release.V0_6_0);

        assertThatThrownBy(() -> cluster.call(new UserCalls.SetUser("ann", List.of(), List.of(), true)))
                .hasMessageContaining("finish the upgrade first");
    }

    /** Version 0.6.0 reads formats 1 and 2. */
    @Test
    void earlierReleasesRefuseADirectoryThatThisOneHasRunOn() {
        found(Release.V0_6_0);

        assertThat(formatOf(cluster.nodes.getFirst())).isEqualTo(5);
    }

    @Test
    void statusNamesADeadNodeThatHoldsBackTheRelease() {
        found(Release.V0_6_0);
        cluster.nodes.getLast().kill();
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("upgrade waits for nodes [3]"));
        cluster.call(new Admin.RemoveNode(3));
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(cluster.status().warnings()).noneMatch(warning -> warning.contains("upgrade"));
    }

    @Test
    void statusNamesARunningNodeThatWasLeftOutOfTheUpgrade() {
        found(Release.V0_6_0);
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(cluster.status().warnings())
                .anyMatch(warning -> warning.contains("nodes [3], which still run the previous release"));
        TestNode last = cluster.nodes.getLast();
        last.kill();
        last.release = Release.CURRENT;
        last.start();
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(cluster.status().warnings()).noneMatch(warning -> warning.contains("upgrade"));
    }

    @Test
    void aNodeOfThePreviousReleaseCannotJoinAnUpgradedCluster() {
        found(Release.CURRENT);
        cluster.awaitServing();
        TestNode late = cluster.add("");
        late.release = Release.V0_6_0;
        late.start();
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(cluster.status().nodes()).hasSize(3);
    }

    @Test
    void neitherAWriteNorALoadGivesAKeyADeadlineUntilTheGateOpens() {
        found(Release.V0_6_0);
        cluster.awaitServing();
        Version row = new Version(Key.of("a"), 0, new byte[1], Long.MAX_VALUE);

        assertThatThrownBy(() -> cluster.result(cluster.client().put(row.key(), row.value(), Duration.ofHours(1))))
                .hasMessageContaining("once every node runs 0.7.0");
        assertThatThrownBy(() -> cluster.result(cluster.client().send(new Request.Load(1, List.of(row)))))
                .hasMessageContaining("once every node runs 0.7.0");
        assertThat(cluster.result(cluster.client().get(row.key())).isLive()).isFalse();
    }

    @Test
    void aWriteAcrossGroupsIsRefusedUntilTheGateOpens() {
        found(Release.V0_6_0);
        cluster.awaitServing();
        cluster.call(new Admin.SplitRanges(List.of(Key.of("b"))));
        Write write = new Write(
                List.of(), List.of(new Step.Increment(Key.of("a"), -1), new Step.Increment(Key.of("b"), 1)), false);

        assertThatThrownBy(() -> cluster.result(cluster.client().write(write)))
                .isInstanceOfSatisfying(
                        StillframeException.class,
                        refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.CROSSGROUP))
                .hasMessageContaining("once every node runs 0.7.0");

        TestNode last = cluster.nodes.getLast();
        last.kill();
        last.release = Release.CURRENT;
        last.start();
        cluster.runFor(Duration.ofSeconds(10));
        cluster.result(cluster.client().write(write));
        assertThat(List.of(cluster.get("a"), cluster.get("b"))).containsExactly("-1", "1");
    }

    @Test
    void aDeadlineIsRefusedUntilTheGateOpens() {
        found(Release.V0_6_0);
        cluster.awaitServing();
        Write write = new Write(List.of(), List.of(new Step.Increment(Key.of("n"), 1)), false, Long.MAX_VALUE - 1);

        assertThatThrownBy(() -> cluster.result(cluster.client().write(write)))
                .isInstanceOfSatisfying(
                        StillframeException.class,
                        refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.ERR))
                .hasMessageContaining("once every node runs 0.7.0");

        TestNode last = cluster.nodes.getLast();
        last.kill();
        last.release = Release.CURRENT;
        last.start();
        cluster.runFor(Duration.ofSeconds(10));
        cluster.result(cluster.client().write(write));
        assertThat(cluster.get("n")).isEqualTo("1");
        assertThatThrownBy(() -> cluster.result(cluster.client().write(write.withDeadline(1))))
                .isInstanceOfSatisfying(
                        StillframeException.class,
                        refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.EXPIRED));
    }

    @Test
    void aRedisWriteThatNeedsTheUpgradeIsRefusedAtOnceEvenIfItsLeaderFails() {
        found(Release.V0_6_0);
        cluster.awaitServing();
        TestNode gateway = cluster.nodes.getFirst();
        TestNode leader = cluster.nodes.get(1);
        cluster.call(new Admin.MoveLease(Key.of("a"), leader.id()));
        StringBuilder replies = new StringBuilder();
        Consumer<String> redis = cluster.connectByRedis(gateway, replies);
        redis.accept("SET a 0\r\n");
        cluster.eventually("a reply", () -> !replies.isEmpty());

        leader.freeze(Duration.ofMinutes(1));
        redis.accept("MSET a 1 z 1\r\nSET b 1 PX 5000\r\n");
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(replies.toString().lines().map(line -> line.split(" ", 2)[0]))
                .containsExactly("+OK", "-CROSSGROUP", "-ERR");
    }

    @Test
    void aNodeWhosePeerRunsAReleaseBeforeVersion06IsNotReadyUntilThatIsUpgraded() {
        found(Release.V0_6_0);
        cluster.awaitServing();
        TestNode first = cluster.nodes.getFirst();
        TestNode old = cluster.nodes.getLast();
        int oldId = old.id();
        old.kill();
        SimProcess standIn = answerAsVersion05(old);
        first.kill();
        first.start();

        cluster.runFor(Duration.ofSeconds(30));

        assertThat(first.node.catchingUp()).isEqualTo("node " + oldId + " to be upgraded to 0.6.0 or later");
        standIn.kill();
        old.start();
        cluster.eventually("the node to be ready", first::isReady);
    }

    /** That version accepts this one's hello, and answers with one that is a byte shorter. */
    private static SimProcess answerAsVersion05(TestNode node) {
        byte[] hello = new Hello(Hello.PROTOCOL, new Hello.Support(2, 2), "", 0, 0, 0, false).toFrame();
        SimProcess process = node.machine.start();
        process.network().listen(node.address, connection -> {
            connection.send(Arrays.copyOf(hello, hello.length - 1));
            return new Network.Receiver() {
                @Override
                public void onFrame(byte[] frame) {}

                @Override
                public void onClosed(String reason) {}
            };
        });
        return process;
    }

    /** Returns a node that was killed just before it would have heard of the upgrade's end. */
    private TestNode upgradeBehindTheBackOfOne(int from) {
        found(from);
        cluster.awaitServing();
        cluster.runFor(Duration.ofSeconds(5));
        TestNode last = cluster.nodes.getLast();
        last.kill();
        last.release = Release.CURRENT;
        last.start();
        Cluster first = cluster.result(cluster.nodes.get(0).node.cluster());
        Cluster second = cluster.result(cluster.nodes.get(1).node.cluster());
        cluster.simulator.await(
                "the gate",
                Duration.ofMinutes(1),
                () -> first.hasReached(Release.CURRENT) || second.hasReached(Release.CURRENT));
        TestNode absent = cluster.nodes.get(first.hasReached(Release.CURRENT) ? 1 : 0);
        absent.kill();
        cluster.runFor(Duration.ofSeconds(10));
        return absent;
    }

    private void leadAsVersion06(TestNode old, Key key) {
        old.kill();
        old.network = network -> new Wiretap(network, old.address, () -> false);
        old.start();
        cluster.awaitServing();
        cluster.set("placement.balance", "off");
        moveLease(key, old);
    }

    private void moveLease(Key key, TestNode to) {
        cluster.eventually("the node's lease", () -> {
            cluster.call(new Admin.MoveLease(key, to.id()));
            cluster.runFor(Duration.ofSeconds(2));
            return cluster.ranges().getFirst().leader() == to.id();
        });
    }

    private void found(int releaseOfTheThird) {
        List.of("", "", "").forEach(cluster::add);
        cluster.nodes.getLast().release = releaseOfTheThird;
        cluster.nodes.forEach(TestNode::start);
        cluster.runFor(Duration.ofSeconds(1));
        TestNode first = cluster.nodes.getFirst();
        cluster.send(first, new Admin.Init());
        cluster.simulator.await("the founding", Duration.ofMinutes(1), () -> first.id() == 1);
        cluster.simulator.await("its services", Duration.ofMinutes(1), first.node.cluster()::isDone);
    }

    private boolean isUpgraded(TestNode node) {
        CompletableFuture<Cluster> seen = node.node.cluster();
        cluster.eventually("the node's services", seen::isDone);
        return seen.join().hasReached(Release.CURRENT);
    }

    private static int formatOf(TestNode node) {
        return Json.fromBytes(node.disk.read(Item.IDENTITY), Identity.class).format();
    }
}
