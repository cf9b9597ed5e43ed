package io.stillframe.range;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import io.stillframe.range.peer.PeerMessage;
import io.stillframe.trace.Stage;
import io.stillframe.trace.TestTrace;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OrderOfReadsTest {
    private final TestCluster cluster = new TestCluster();

    @Test
    void aGetShowsAllThatTheSnapshotOfAnAcknowledgedWriteHas() {
        cluster.change("a", cluster.splitAt("m"));
        cluster.moveLease("z", 2);
        cluster.put("a", "old");
        TestNode leader = cluster.leader("a");
        leader.holdWriter();
        cluster.send(leader, cluster.attempt(Step.put(Key.of("a"), "new".getBytes(UTF_8))));
        cluster.run(10);
        long acknowledged = cluster.put("z", "later");

        CompletableFuture<Response> get = cluster.send(leader, TestCluster.latest("a"));
        cluster.run(10);
        leader.releaseWriter();

        String got = valueIn(cluster.await(get));
        assertThat(valueIn(cluster.ask(new Request.Get(List.of(Key.of("a")), acknowledged))))
                .isEqualTo("new");
        assertThat(got).isEqualTo("new");
    }

    @Test
    void aGetWaitsForNoWriteOfAnotherKey() {
        cluster.put("other", "kept");
        cluster.lose((_, message) -> message instanceof PeerMessage.ForRaft);
        CompletableFuture<Response> write = cluster.send(cluster.leader("k"), putting("k", "earlier"));
        cluster.run(10);

        CompletableFuture<Response> get = cluster.send(cluster.leader("k"), TestCluster.latest("other"));
        cluster.run(2);

        assertThat(valueIn(get.getNow(null))).isEqualTo("kept");
        assertThat(write).isNotDone();
    }

    @Test
    void aGetWaitsForNoLaterWriteOfItsOwnKey() {
        cluster.put("k", "old");
        TestNode leader = cluster.leader("k");
        cluster.delay(Duration.ofMillis(50));
        cluster.send(leader, putting("k", "earlier"));
        cluster.run(110);

        assertThat(leader.ranges.latestAtHand(Key.of("k"))).isNull();
        CompletableFuture<Response> get = cluster.send(leader, TestCluster.latest("k"));
        cluster.run(50);
        CompletableFuture<Response> later = cluster.send(leader, putting("k", "later"));

        assertThat(valueIn(cluster.await(get))).isEqualTo("earlier");
        assertThat(later).isNotDone();
    }

    @Test
    void aGetOfSeveralRangesWaitsForTheWritesOfEach() {
        cluster.change("a", cluster.splitAt("m"));
        cluster.put("z", "old");
        TestNode leader = cluster.leader("z");
        leader.holdWriter();
        cluster.send(leader, putting("z", "new"));
        cluster.run(10);

        CompletableFuture<Response> get =
                cluster.send(leader, new Request.Get(List.of(Key.of("a"), Key.of("z")), Request.LATEST));
        cluster.run(10);
        leader.releaseWriter();

        assertThat(((Response.Values) cluster.await(get)).versions().getLast().value())
                .asString(UTF_8)
                .isEqualTo("new");
    }

    @Test
    void aMultiGetsSecondRoundWaitsForEarlierWritesAndLogsNothing() {
        cluster.change("a", cluster.splitAt("m"));
        cluster.moveLease("z", 2);
        cluster.put("a", "old");
        TestNode leader = cluster.leader("a");
        leader.holdWriter();
        cluster.send(leader, putting("a", "new"));
        cluster.run(10);
        long revealed = cluster.put("z", "later");
        long lastIndex = leader.wal.log(cluster.descriptor("a").id()).lastIndex();

        CompletableFuture<Response> get = cluster.send(leader, new Request.Get(List.of(Key.of("a")), revealed, true));
        cluster.run(10);
        leader.releaseWriter();

        assertThat(valueIn(cluster.await(get))).isEqualTo("new");
        assertThat(leader.wal.log(cluster.descriptor("a").id()).lastIndex()).isEqualTo(lastIndex);
    }

    @Test
    void aGetDoesNotWaitForAWriteThatAnotherLeaderHasOverwritten() {
        cluster.put("k", "old");
        TestNode deposed = cluster.leader("k");
        cluster.cutOff(deposed.id);
        cluster.send(deposed, putting("k", "lost"));
        cluster.run(10);
        CompletableFuture<Response> waiting = cluster.send(deposed, TestCluster.latest("k"));
        cluster.run(3000);
        assertThat(waiting.getNow(null)).isInstanceOf(Response.Redirect.class);

        cluster.heal();
        cluster.run(5000);
        cluster.moveLease("k", deposed.id);

        CompletableFuture<Response> get = cluster.send(deposed, TestCluster.latest("k"));
        cluster.run(2);
        assertThat(valueIn(get.getNow(null))).isEqualTo("old");
    }

    @Test
    void aGetThatWaitsFollowsItsKeyThroughASplit() {
        cluster.put("z", "old");
        TestNode leader = cluster.leader("z");
        leader.holdWriter();
        cluster.send(leader, putting("z", "new"));
        cluster.run(10);
        CompletableFuture<?> split = cluster.startChange("z", cluster.splitAt("m"));
        cluster.run(100);

        CompletableFuture<Response> get = cluster.send(leader, TestCluster.latest("z"));
        cluster.run(10);
        leader.releaseWriter();

        assertThat(valueIn(cluster.await(get))).isEqualTo("new");
        cluster.await(split);
    }

    @Test
    void theTimeOfAGetLeavesOutItsWaitForWrites() {
        cluster.put("k", "old");
        TestNode leader = cluster.leader("k");
        leader.holdWriter();
        cluster.send(leader, putting("k", "new"));
        cluster.run(10);

        TestTrace trace = new TestTrace(leader.process::nanoTime);
        leader.ranges.serve(TestCluster.latest("k"), trace);
        cluster.run(100);
        assertThat(trace.answer).isNotDone();
        leader.releaseWriter();

        cluster.await(trace.answer);
        assertThat(Duration.ofNanos(trace.nanos(Stage.EARLIER_WRITES))).isGreaterThan(Duration.ofMillis(90));
        assertThat(Duration.ofNanos(trace.ownReadNanos())).isLessThan(Duration.ofMillis(50));
    }

    private Request putting(String key, String value) {
        return cluster.attempt(Step.put(Key.of(key), value.getBytes(UTF_8)));
    }

    private static String valueIn(Response response) {
        return new String(((Response.Values) response).versions().getFirst().value(), UTF_8);
    }
}
