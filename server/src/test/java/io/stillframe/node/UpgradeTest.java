package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.backup.api.RepairCalls.RepairRanges;
import io.stillframe.environment.Feature;
import io.stillframe.environment.Release;
import io.stillframe.meta.Admin;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.UpgradeCalls.FinalizeUpgrade;
import io.stillframe.meta.UpgradeCalls.HoldUpgrade;
import io.stillframe.meta.UpgradeCalls.NodeRelease;
import io.stillframe.meta.UpgradeCalls.ShowUpgrade;
import io.stillframe.meta.UpgradeCalls.UpgradeStatus;
import io.stillframe.node.NodeDisk.Item;
import io.stillframe.rpc.Hello;
import io.stillframe.sim.release.PreviousRelease;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Any node can go back until the upgrade is finalized, and none once a feature is on. */
@ParameterizedClass
@MethodSource("previousReleases")
class UpgradeTest {
    private static final Duration A_DAY = Duration.ofMinutes(4);

    private final TestCluster cluster = new TestCluster();
    private final PreviousRelease previous;

    UpgradeTest(PreviousRelease previous) {
        this.previous = previous;
    }

    static List<PreviousRelease> previousReleases() {
        return List.of(PreviousRelease.V0_7_1, PreviousRelease.V0_8_0);
    }

    @Test
    void aNewClusterStartsFinalized() {
        found(Release.CURRENT);

        assertThat(status()).matches(status -> status.finalized() && !status.canGoBack());
        assertThat(cluster.nodes).allMatch(this::hasAllFeatures).noneMatch(this::canGoBack);
        assertThatThrownBy(() -> cluster.call(new HoldUpgrade())).hasMessageContaining("no upgrade to hold");
        assertThat(cluster.call(new FinalizeUpgrade()).finalized()).isTrue();
    }

    @Test
    void everyNodeCanGoBackUntilTheUpgradeIsFinalized() {
        upgradeAll();
        assertThat(status()).matches(status -> !status.finalized() && status.canGoBack());
        assertThat(cluster.nodes).noneMatch(this::hasFeatures).allMatch(this::canGoBack);
        assertThat(cluster.nodes).allMatch(this::welcomesPrevious);
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("not final"));

        assertThat(cluster.call(new FinalizeUpgrade())).matches(status -> status.finalized() && !status.canGoBack());

        assertThat(cluster.nodes).allMatch(this::hasAllFeatures).noneMatch(this::canGoBack);
        assertThat(cluster.nodes).noneMatch(this::welcomesPrevious);
        assertThat(cluster.status().warnings()).noneMatch(warning -> warning.contains("upgrade"));
    }

    @Test
    void aNodeOnThePreviousReleaseIsNamedAndKeepsTheWayBackOpen() {
        upgradeAll();
        restart(follower(), previous.release);

        assertThatThrownBy(() -> cluster.call(new FinalizeUpgrade())).hasMessageContaining("still run the previous");

        assertThat(status().nodes())
                .extracting(NodeRelease::version)
                .containsExactlyInAnyOrder(Release.versionOf(previous.release), "0.8.1", "0.8.1");
        assertThat(cluster.nodes).allMatch(this::canGoBack);
    }

    @Test
    void soDoesOneThatHasOnlyJustStoppedUntilItIsRemoved() {
        upgradeAll();
        TestNode stopped = follower();
        stopped.kill();

        assertThatThrownBy(() -> cluster.call(new FinalizeUpgrade()))
                .hasMessageContaining("[" + stopped.id() + "], which are down");
        assertThat(cluster.nodes).allMatch(this::canGoBack);

        cluster.runFor(Duration.ofSeconds(20));
        cluster.call(new Admin.RemoveNode(stopped.id()));
        assertThat(cluster.call(new FinalizeUpgrade()).finalized()).isTrue();
    }

    @Test
    void noFeatureIsOnWhileANodeThatWentBackAtTheLastMomentRunsThePreviousRelease() {
        upgradeAll();
        TestNode leaving = follower();
        cluster.moveAway(leaving, Duration.ofMillis(20));
        TestNode leader = leader();
        CompletableFuture<UpgradeStatus> answer = cluster.send(leader, new FinalizeUpgrade());
        cluster.simulator.await("the fence", Duration.ofSeconds(10), () -> !canGoBack(leader));
        assertThat(leaving).matches(this::canGoBack);

        restart(leaving, previous.release);

        assertThat(cluster.result(answer)).matches(status -> !status.finalized() && !status.canGoBack());
        assertThat(cluster.nodes).noneMatch(this::hasFeatures);
        cluster.put("a", "still served");
        restart(leaving, Release.CURRENT);
        assertThat(cluster.nodes).allMatch(this::hasAllFeatures).noneMatch(this::canGoBack);
    }

    @Test
    void aNodeThatCannotSaveTheFenceKeepsTheFeaturesOff() {
        upgradeAll();
        TestNode slow = follower();
        slow.stall("files", Duration.ofSeconds(30));

        cluster.send(leader(), new FinalizeUpgrade());
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(slow).matches(this::canGoBack);
        assertThat(cluster.nodes).noneMatch(this::hasFeatures);
        cluster.eventually("the end", () -> status().finalized());
    }

    @Test
    void itIsFinalizedByItselfADayAfterTheLastNodeWasUpgraded() {
        upgradeAll();
        cluster.runFor(A_DAY.dividedBy(2));
        TestNode last = follower();
        restart(last, previous.release);
        assertThat(status().finalizesInSeconds()).isNull();
        restart(last, Release.CURRENT);

        cluster.runFor(A_DAY.minusSeconds(40));
        assertThat(status()).matches(status -> status.canGoBack() && status.finalizesInSeconds() < 40);
        restart(last, Release.CURRENT);
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(cluster.nodes).allMatch(this::hasAllFeatures);
    }

    @Test
    void aHoldUnderALeaderOfThePreviousReleaseOutlastsItsNode() {
        found(previous.release);
        TestNode first = follower();
        restart(first, Release.CURRENT);

        assertThat(cluster.result(cluster.send(first, new HoldUpgrade())).held())
                .isTrue();
        cluster.nodes.forEach(node -> restart(node, Release.CURRENT));
        first.kill();
        first.disk = TestNode.emptyDisk();
        first.start();
        cluster.runFor(A_DAY.plusMinutes(1));

        assertThat(status()).matches(status -> status.held() && status.canGoBack());
        assertThat(cluster.call(new FinalizeUpgrade()).finalized()).isTrue();
    }

    @Test
    void aRepairKeepsTheWayBackOpen() {
        upgradeAll();
        List.of(2, 3).forEach(id -> cluster.withId(id).kill());
        cluster.runFor(Duration.ofSeconds(10));
        RepairRanges repair = new RepairRanges(List.of(2, 3), null, null, false, false, true, false);

        cluster.eventually("the repair's end", () -> cluster.call(repair).waitingFor() == null);

        assertThat(status().canGoBack()).isTrue();
        assertThat(cluster.withId(1)).matches(this::canGoBack);
        assertThat(cluster.call(new FinalizeUpgrade()).finalized()).isTrue();
    }

    @Test
    void aMetadataLeaderThatHasForgottenTheUpgradeKnowsOfItBeforeItsJobsStart() {
        upgradeAll();
        List<byte[]> views =
                cluster.nodes.stream().map(node -> node.disk.read(Item.PEERS)).toList();
        cluster.call(new FinalizeUpgrade());
        List<Boolean> known = new ArrayList<>();

        for (int i = 0; i < views.size(); i++) {
            cluster.nodes.get(i).kill();
            cluster.nodes.get(i).disk.write(Item.PEERS, views.get(i));
        }
        for (TestNode node : cluster.nodes) {
            node.start();
            node.node.cluster().thenAccept(seen -> seen.whenLeading(_ -> known.add(hasAllFeatures(seen))));
        }
        cluster.awaitServing();

        assertThat(known).containsOnly(true);
    }

    @Test
    void aNodeOfThePreviousReleaseCannotJoinAFinalizedCluster() {
        found(Release.CURRENT);
        TestNode late = cluster.add("");
        late.release = previous.release;
        late.start();
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(cluster.status().nodes()).hasSize(3);
    }

    @Test
    void aClusterThatSkippedAReleaseKeepsToThisOneUntilEveryNodeHasRunIt() {
        found(Release.V0_7_0);
        assertThat(cluster.nodes).allMatch(node -> welcomesPrevious(node) == (previous.release >= Release.V0_8_0));
        cluster.put("a", "1");

        cluster.nodes.forEach(node -> restart(node, Release.CURRENT));

        assertThat(cluster.nodes).allMatch(this::welcomesPrevious);
        assertThat(cluster.call(new FinalizeUpgrade()).finalized()).isTrue();
        assertThat(cluster.get("a")).isEqualTo("1");
    }

    @Test
    void aClusterThatSkippedAReleaseOffersNoWayBackToSingleNodes() {
        found(Release.V0_7_0);
        cluster.nodes.getLast().kill();
        cluster.nodes.subList(0, 2).forEach(node -> restart(node, Release.CURRENT));
        assertThat(status().backTo()).isNull();

        restart(cluster.nodes.getLast(), Release.CURRENT);

        assertThat(status().backTo()).isEqualTo("0.7.1");
    }

    @Test
    void aNodeThatGoesBackOnlyToTheLastReleaseStopsFinalizingShortOfThisOnesFeatures() {
        upgradeAll();
        TestNode leaving = follower();
        cluster.moveAway(leaving, Duration.ofMillis(20));
        TestNode leader = leader();
        cluster.send(leader, new FinalizeUpgrade());
        cluster.simulator.await("the fence", Duration.ofSeconds(10), () -> !canGoBack(leader));

        restart(leaving, Release.V0_8_0);

        assertThat(status()).matches(status -> !status.finalized() && !status.canGoBack());
        assertThat(cluster.nodes)
                .map(node -> cluster.result(node.node.cluster()))
                .allMatch(seen -> seen.has(Feature.HISTORY_LEDGER) && !seen.has(Feature.SUCCESSORS_FULLS));
        restart(leaving, Release.CURRENT);
        assertThat(status().finalized()).isTrue();
    }

    private void found(int release) {
        List.of("", "", "").forEach(zone -> cluster.add(zone).release = release);
        cluster.nodes.forEach(TestNode::start);
        cluster.runFor(Duration.ofSeconds(1));
        cluster.call(new Admin.Init());
        cluster.awaitAllOn(1, 2, 3);
    }

    private void upgradeAll() {
        found(previous.release);
        cluster.nodes.forEach(node -> restart(node, Release.CURRENT));
    }

    private void restart(TestNode node, int release) {
        node.kill();
        node.release = release;
        node.knobs = Map.of("an upgrade's trial", A_DAY);
        node.start();
        cluster.runFor(Duration.ofSeconds(15));
    }

    private TestNode leader() {
        return cluster.withId(cluster.status().metaLeader());
    }

    private TestNode follower() {
        TestNode leader = leader();
        return cluster.nodes.stream().filter(node -> node != leader).findFirst().orElseThrow();
    }

    private UpgradeStatus status() {
        return cluster.call(new ShowUpgrade());
    }

    private boolean hasFeatures(TestNode node) {
        return hasFeatures(cluster.result(node.node.cluster()));
    }

    private boolean hasAllFeatures(TestNode node) {
        return hasAllFeatures(cluster.result(node.node.cluster()));
    }

    private static boolean hasAllFeatures(Cluster seen) {
        return Stream.of(Feature.values()).allMatch(seen::has);
    }

    /** Any that the previous release lacks. */
    private boolean hasFeatures(Cluster seen) {
        return Stream.of(Feature.values())
                .anyMatch(feature -> feature.release() > previous.release && seen.has(feature));
    }

    private boolean canGoBack(TestNode node) {
        return previous.opens(node.disk.read(Item.IDENTITY));
    }

    private boolean welcomesPrevious(TestNode node) {
        Hello own = Hello.of(node.node, 0);
        Hello caller = new Hello(previous.protocol, previous.format, own.clusterId(), 9, 0, 0, false);
        return own.objectionTo(caller) == null;
    }
}
