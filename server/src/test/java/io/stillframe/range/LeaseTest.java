package io.stillframe.range;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.TryId;
import io.stillframe.protocol.Version;
import io.stillframe.range.peer.PeerCodec;
import io.stillframe.range.peer.PeerFrame;
import io.stillframe.range.peer.PeerMessage;
import io.stillframe.sim.SimFolder;
import io.stillframe.storage.MemoryDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LeaseTest {
    private static final long JOB = 7;
    private static final Span RESTORED = new Span(Key.of("r"), Key.of("s"));

    private final TestCluster cluster = new TestCluster();

    @Test
    void aLeaderThatIsCutOffStopsReadingBeforeAnotherWrites() {
        cluster.put("k", "old");
        cluster.cutOff(1);
        TestNode successor = cluster.leader("k");

        CompletableFuture<Response> get = cluster.send(cluster.node(1), TestCluster.latest("k"));

        assertThat(successor.id).isNotEqualTo(1);
        assertThat(cluster.node(1).ranges.readsAlone(Key.of("k"))).isFalse();
        assertThat(cluster.await(get)).isInstanceOf(Response.Redirect.class);
        assertThat(cluster.holdsLease(cluster.node(1), "k")).isFalse();
    }

    @Test
    void aRevokedPromiseComesBackInANewEpoch() {
        TestNode former = replaceByRevoking();
        cluster.lose((to, message) -> to == 1 && message instanceof PeerMessage.ForRange);

        assertThat(cluster.await(cluster.send(former, TestCluster.latest("k")))).isInstanceOf(Response.Redirect.class);
    }

    @Test
    void aLeaderWhoseLeaseWasRevokedLetsNoDiskInDoubtIn() {
        TestNode former = replaceByRevoking();
        List<PeerMessage> grants = new ArrayList<>();
        cluster.lose((to, message) -> message instanceof PeerMessage.RejoinGrant ? grants.add(message) : to == 1);

        askToRejoin(former);
        cluster.run(200);
        askToRejoin(former);
        cluster.run(10);

        assertThat(cluster.holdsLease(former, "k")).isTrue();
        assertThat(grants).isEmpty();
    }

    @Test
    void norDoesItRefuseALoadBehindAFenceThatItsSuccessorRaised() {
        TestNode former = replaceByRevoking(() -> cluster.ask(new Request.Fence(JOB, RESTORED)));

        assertThat(cluster.await(cluster.send(former, loadOf("x")))).isInstanceOf(Response.Redirect.class);
    }

    @Test
    void norDoesItFindARowLoadedThatItsSuccessorHasReplaced() {
        cluster.ask(new Request.Fence(JOB, RESTORED));
        cluster.ask(loadOf("x"));
        TestNode former = replaceByRevoking(() -> cluster.ask(loadOf("y")));

        assertThat(cluster.await(cluster.send(former, loadOf("x")))).isInstanceOf(Response.Redirect.class);
    }

    private static Request loadOf(String value) {
        return new Request.Load(JOB, List.of(new Version(RESTORED.start(), 0, value.getBytes(UTF_8))));
    }

    private void askToRejoin(TestNode leader) {
        long run = cluster.node(3).ranges.incarnation();
        long position = cluster.node(3).wal.durablePosition();
        List<PeerMessage> request = List.of(new PeerMessage.RejoinRequest(2, run));
        ByteWriter out = new ByteWriter(64);
        PeerCodec.write(out, new PeerFrame(3, run, 0, position, 0, 0, request, List.of()));
        leader.ranges.receive(out.toBytes());
    }

    private TestNode replaceByRevoking() {
        return replaceByRevoking(() -> {});
    }

    private TestNode replaceByRevoking(Runnable underSuccessor) {
        cluster.put("k", "old");
        cluster.cutOff(1);
        cluster.run(1);
        Stream.of(2, 3).forEach(id -> cluster.node(id).ranges.onPortClosed(1));
        cluster.put("k", "new");
        underSuccessor.run();
        cluster.heal();
        assertThat(cluster.holdsLease(cluster.node(1), "k")).isTrue();
        return cluster.node(1);
    }

    @Test
    void aLeaderThatSendsButCannotHearIsReplacedWellWithinTwoSimulatedSeconds() {
        cluster.put("k", "old");
        cluster.lose((to, _) -> to == 1);

        cluster.run(1700);

        assertThat(List.of(cluster.node(2), cluster.node(3))).anyMatch(node -> cluster.holdsLease(node, "k"));
    }

    @Test
    void aLeaseIsNotRevivedWhenAPausedLeaderWakes() {
        cluster.put("k", "old");
        cluster.node(1).process.pause(Duration.ofSeconds(3).toNanos());
        cluster.await("a new leader", () -> cluster.leader("k").id != 1);
        cluster.put("k", "new");

        boolean revived =
                cluster.simulator.runUntil(() -> cluster.holdsLease(cluster.node(1), "k"), Duration.ofSeconds(5));
        assertThat(revived).isFalse();
    }

    @Test
    void aLeaseRunsOutWhileItsMachineIsSuspended() {
        cluster.put("k", "old");
        cluster.node(1).process.suspend(Duration.ofSeconds(3).toNanos());
        cluster.run(2900);

        assertThat(cluster.holdsLease(cluster.node(1), "k")).isFalse();
    }

    @Test
    void aLeaderAnswersNoReadAfterAPauseThatNoClockCounts() {
        TestNode former = replaceInAHiddenPause();

        List<CompletableFuture<Response>> answers = Stream.of(
                        TestCluster.latest("k"),
                        new Request.Get(List.of(Key.of("a"), Key.of("k")), Request.LATEST, true),
                        new Request.Time(Key.of("k")))
                .map(request -> cluster.send(former, request))
                .toList();

        assertThat(former.ranges.readsAlone(Key.of("k"))).isFalse();
        assertThat(answers).map(cluster::await).hasOnlyElementsOfType(Response.Redirect.class);
    }

    @Test
    void norDoesItSayThatATransactionOfItsSuccessorWasAborted() {
        TestNode former = replaceInAHiddenPause();

        assertThat(cluster.await(cluster.send(former, new Request.Inquire(new TryId(7, 1), Key.of("k")))))
                .isInstanceOf(Response.Redirect.class);
    }

    @Test
    void norDoesItTellTheTimeForItsFormerKeys() {
        assertThat(cluster.await(replaceInAHiddenPause().ranges.presentOfLeases(Runnable::run))
                        .spans())
                .isEmpty();
    }

    @Test
    void aReadOutlastsLostQuestionsAndADeadFollower() {
        cluster.put("k", "kept");
        cluster.cutOff(3);
        cluster.lose((_, message) -> message instanceof PeerMessage.PromiseQuery);
        CompletableFuture<Response> get = cluster.send(cluster.node(1), TestCluster.latest("k"));
        cluster.run(200);
        assertThat(get).isNotDone();

        cluster.lose((_, _) -> false);

        assertThat(cluster.await(get)).isInstanceOf(Response.Values.class);
    }

    @Test
    void readsThatShareAWaitAreAnsweredButNotOneThatCameAfterTheirQuestion() {
        cluster.change("a", cluster.splitAt("m"));
        cluster.put("z", "kept");
        cluster.delay(Duration.ofMillis(10));
        List<CompletableFuture<Response>> early = IntStream.range(0, 1000)
                .mapToObj(number -> cluster.send(cluster.node(1), TestCluster.latest(number % 2 == 0 ? "a" : "z")))
                .toList();
        cluster.run(15);
        cluster.lose((_, message) -> message instanceof PeerMessage.PromiseQuery);
        CompletableFuture<Response> late = cluster.send(cluster.node(1), TestCluster.latest("z"));
        cluster.run(200);

        assertThat(early).map(get -> get.getNow(null)).hasOnlyElementsOfType(Response.Values.class);
        assertThat(late).isNotDone();
    }

    private TestNode replaceInAHiddenPause() {
        cluster.put("k", "old");
        cluster.cutOff(1);
        cluster.node(1).process.pauseUnseen(Duration.ofSeconds(3).toNanos());
        cluster.run(3100);
        cluster.put("k", "new");
        assertThat(cluster.holdsLease(cluster.node(1), "k")).isTrue();
        return cluster.node(1);
    }

    @Test
    void aLeaseIsNotRevivedWhenAPartitionHeals() {
        cluster.put("k", "old");
        cluster.cutOff(1);
        cluster.put("k", "new");
        cluster.await("the promises to run out", () -> !cluster.holdsLease(cluster.node(1), "k"));
        cluster.heal();
        // Heartbeats get through first, so node 1 is given new promises before it hears of the new term.
        cluster.lose((to, message) -> to == 1 && message instanceof PeerMessage.ForRange);

        boolean revived =
                cluster.simulator.runUntil(() -> cluster.holdsLease(cluster.node(1), "k"), Duration.ofSeconds(5));

        assertThat(revived).isFalse();
    }

    @Test
    void aGetAcrossRangesIsAnsweredOnlyByANodeThatLeadsThemAllThroughout() {
        cluster.put("a", "old");
        cluster.put("z", "old");
        cluster.change("", cluster.splitAt("m"));
        cluster.put("z", "new");
        Request both = new Request.Get(List.of(Key.of("a"), Key.of("z")), Request.LATEST);
        assertThat(((Response.Values) cluster.ask(both)).versions())
                .map(version -> new String(version.value(), UTF_8))
                .containsExactly("old", "new");

        cluster.node(1).process.stall("read", Duration.ofSeconds(2).toNanos());
        Request uncached = new Request.Get(List.of(Key.of("b"), Key.of("z")), Request.LATEST);
        CompletableFuture<Response> overtaken = cluster.send(cluster.node(1), uncached);
        cluster.moveLease("z", 2);

        assertThat(cluster.await(overtaken)).isInstanceOf(Response.Redirect.class);
        assertThat(cluster.await(cluster.send(cluster.node(1), both))).isInstanceOf(Response.Redirect.class);
    }

    @Test
    void aLeaderStopsServingTheRightHalfOnceItProposesASplit() {
        cluster.put("z", "old");
        cluster.node(1).holdWriter();
        cluster.startChange("", cluster.splitAt("m"));
        cluster.await("the others to elect a leader for the right half", () -> cluster.leader("z").id != 1);
        cluster.put("z", "new");

        assertThat(cluster.await(cluster.send(cluster.node(1), TestCluster.latest("z"))))
                .isInstanceOf(Response.Redirect.class);
        assertThat(cluster.holdsLease(cluster.node(1), "a")).isTrue();
    }

    @Test
    void aLeaseIsNotMovedToAFollowerThatIsDown() {
        cluster.cutOff(2);
        cluster.run(1500);

        assertThatThrownBy(() -> cluster.moveLease("k", 2)).hasMessageContaining("down, stopping or behind");
        assertThat(cluster.leader("k").id).isEqualTo(1);
    }

    @Test
    void aLeaderWhoseDiskIsStuckLosesItsLease() {
        cluster.node(1).machine.stallDisk(Duration.ofSeconds(30).toNanos());
        cluster.await("a new leader", () -> cluster.leader("k").id != 1);
        cluster.put("k", "written");

        assertThat(cluster.get("k")).isEqualTo("written");
    }

    @Test
    void aStoppingNodeHandsItsLeasesOver() {
        cluster.change("", cluster.splitAt("m"));
        cluster.await(cluster.node(1).ranges.refuseLeases(true));

        assertThat(cluster.leader("a").id).isNotEqualTo(1);
        assertThat(cluster.leader("z").id).isNotEqualTo(1);
    }

    @Test
    void oneWallClockThatJumpsAheadStampsNothing() {
        long before = cluster.put("k", "1");
        cluster.node(1).machine.setWallError(Duration.ofHours(5));
        cluster.run(1000);

        assertThat(cluster.put("k", "2") - before)
                .isBetween(1L, Duration.ofSeconds(5).toNanos());
    }

    @Test
    void anOldCopyElectsNobodyWhileItsOnlyWitnessHasForgottenAndIsAway() {
        TestNode node = cluster.node(2);
        cluster.run(3000);
        cluster.cutOff(3);
        SimFolder oldLog = node.logFolder.copy();
        MemoryDisk oldStore = node.storeDisk.copy();
        cluster.put("k", "on nodes 1 and 2 only");
        node.losePower();
        cluster.restart(1);
        node.logFolder = oldLog;
        node.storeDisk = oldStore;
        node.start(List.of(), true);
        cluster.heal();
        cluster.run(500);
        cluster.cutOff(1);
        cluster.run(8000);
        cluster.heal();

        assertThat(node.staleEvidence).isNull();
        assertThat(cluster.get("k")).isEqualTo("on nodes 1 and 2 only");
    }

    @Test
    void anOldDiskThatHasForgottenAWholeRangeElectsNobodyInIt() {
        TestNode node = cluster.node(4);
        SimFolder oldLog = node.logFolder.copy();
        MemoryDisk oldStore = node.storeDisk.copy();
        cluster.separate(3, 4);
        cluster.addVoter("k", 4);
        cluster.change("k", new RangeChange.RemoveReplica(2, 3));
        cluster.run(500);
        cluster.cutOff(3);
        cluster.put("k", "on nodes 1 and 4 only");
        node.losePower();
        node.logFolder = oldLog;
        node.storeDisk = oldStore;
        cluster.heal();
        cluster.cutOff(1);
        cluster.cutOff(2);
        node.start(List.of(), true);

        assertThat(cluster.simulator.runUntil(() -> cluster.holdsLease(cluster.node(3), "k"), Duration.ofSeconds(8)))
                .isFalse();
    }

    @Test
    void aNodeOnAnOldDiskNoticesAndDoesNotVote() {
        TestNode node = cluster.node(2);
        SimFolder oldLog = node.logFolder.copy();
        MemoryDisk oldStore = node.storeDisk.copy();
        cluster.cutOff(3);
        cluster.put("k", "on nodes 1 and 2 only");
        node.losePower();
        node.logFolder = oldLog;
        node.storeDisk = oldStore;
        cluster.heal();
        cluster.cutOff(1);
        node.start(List.of(), true);

        boolean elected = cluster.simulator.runUntil(
                () -> cluster.holdsLease(cluster.node(3), "k") || cluster.holdsLease(node, "k"), Duration.ofSeconds(8));
        assertThat(elected).isFalse();
        cluster.heal();
        cluster.await("the old disk to be noticed", () -> node.staleEvidence != null);
        assertThat(cluster.get("k")).isEqualTo("on nodes 1 and 2 only");
    }
}
