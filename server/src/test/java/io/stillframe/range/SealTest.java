package io.stillframe.range;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Page;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.range.peer.PeerMessage;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SealTest {
    private final TestCluster cluster = new TestCluster();

    @Test
    void aFollowerExportsAWriteCommittedAtExactlyTheTimestamp() {
        long timestamp = cluster.put("k", "at T");
        cluster.put("k", "later");

        assertThat(cluster.export(cluster.node(2), "", timestamp))
                .extracting(Version::timestamp)
                .containsExactly(timestamp);
    }

    @Test
    void aFollowerThatIsNotSealedRefusesToExport() {
        cluster.cutOff(2);
        long timestamp = cluster.put("k", "missed by node 2");

        assertThatThrownBy(() -> firstPage(2, "", timestamp)).hasMessageContaining("no sealed replica");
    }

    @Test
    void aRemovedReplicaRefusesToExportAndFreesItsKeys() {
        long timestamp = cluster.put("k", "v");
        cluster.addVoter("k", 4);
        cluster.change("k", new RangeChange.RemoveReplica(2, 1));
        cluster.await(
                "the keys to go",
                () -> !cluster.node(2).store.latest(Key.of("k")).isLive());

        assertThatThrownBy(() -> firstPage(2, "", timestamp)).hasMessageContaining("no sealed replica");
        assertThat(cluster.export(cluster.node(4), "", timestamp)).hasSize(1);
    }

    @Test
    void aRemovedReplicaCanComeBack() {
        cluster.addVoter("k", 4);
        cluster.cutOff(2);
        cluster.change("k", new RangeChange.RemoveReplica(2, 1));
        long timestamp = cluster.put("k", "while away");
        cluster.heal();
        cluster.addVoter("k", 2);

        assertThat(cluster.export(cluster.node(2), "", timestamp)).hasSize(1);
    }

    @Test
    void aMergedRangeWritesAboveWhatItsRightHalfExported() {
        cluster.change("", cluster.splitAt("m"));
        cluster.moveLease("z", 2);
        cluster.put("z", "before");
        long sealed = cluster.node(2).ranges.now();
        List<Version> exported = cluster.export(cluster.node(3), "m", sealed);

        cluster.change("", new RangeChange.Merge(Key.of("m")));

        assertThat(cluster.put("z", "after")).isGreaterThan(sealed);
        assertThat(cluster.export(cluster.node(3), "m", sealed)).isEqualTo(exported);
    }

    @Test
    void aMergedRangeWritesAboveItsRightHalfEvenIfItsLeadersClockIsBehind() {
        cluster.change("", cluster.splitAt("m"));
        cluster.moveLease("z", 2);
        cluster.stopSharingClocks();
        cluster.node(2)
                .ranges
                .observe(cluster.node(2).ranges.now() + Duration.ofSeconds(5).toNanos());
        long before = cluster.put("z", "before");
        cluster.change("", new RangeChange.Merge(Key.of("m")));
        // The next write could hear the time from it.
        cluster.cutOff(2);

        assertThat(cluster.put("z", "after")).isGreaterThan(before);
    }

    @Test
    void aFrozenReplicaThatMissedTheMergeIsNotSealedByALaterElection() {
        cluster.change("", cluster.splitAt("m"));
        cluster.put("z", "before");
        cluster.run(100);
        // Nodes 2 and 3 so keep their right halves, which are a majority of that range.
        cluster.node(2).holdWriter();
        cluster.lose((to, message) -> to == 3 && message instanceof PeerMessage.ForRaft raft && raft.rangeId() == 2);
        cluster.change("", new RangeChange.Merge(Key.of("m")));
        long timestamp = cluster.put("z", "after");
        // A read makes a follower look for its leader.
        cluster.send(cluster.node(3), TestCluster.latest("z"));
        cluster.await(
                "an election", () -> cluster.node(3).ranges.route(Key.of("z")).leader() > 1);
        cluster.run(100);

        assertThatThrownBy(() -> firstPage(3, "m", timestamp)).hasMessageContaining("no sealed replica");
    }

    @Test
    void aMergeIsGivenUpAndTheRangeThawedIfAReplicaMissesTheFreeze() {
        cluster.change("", cluster.splitAt("m"));
        cluster.put("z", "1");
        cluster.cutOff(3);

        assertThatThrownBy(() -> cluster.change("", new RangeChange.Merge(Key.of("m"))))
                .hasMessageContaining("could not finish");
        cluster.put("z", "2");
        assertThat(cluster.descriptor("z").span().start()).isEqualTo(Key.of("m"));
    }

    @Test
    void aReplicaWhoseDataIsDiscardedGetsItAgain() {
        long timestamp = cluster.put("k", "v");
        cluster.node(2).ranges.discardData(2);
        cluster.run(2000);

        assertThat(cluster.export(cluster.node(2), "", timestamp)).hasSize(1);
    }

    @Test
    void aReadThatWaitedWhileItsReplicaLostItsKeysIsRedirected() {
        long timestamp = cluster.put("k", "v");
        cluster.put("k", "a later version, so that the read cannot be answered at once");
        cluster.run(100);
        TestNode node = cluster.node(1);
        node.process.stall("read", Duration.ofSeconds(5).toNanos());
        CompletableFuture<Response> read = cluster.send(node, new Request.Get(List.of(Key.of("k")), timestamp));
        cluster.moveLease("k", 2);
        cluster.cutOff(1);
        node.ranges.discardData(2);
        assertThat(read).isNotDone();

        assertThat(cluster.await(read)).isInstanceOf(Response.Redirect.class);
    }

    @Test
    void noReadOfThePastShowsAWriteThatALaterGetLacks() {
        cluster.put("k", "old");
        TestNode leader = cluster.node(1);
        TestNode follower = cluster.node(2);
        leader.holdWriter();
        cluster.send(leader, cluster.attempt(Step.put(Key.of("k"), new byte[0])));
        cluster.run(200);
        Version applied = follower.store.latest(Key.of("k"));
        assertThat(applied.value()).isEmpty();

        for (Request past : List.of(
                new Request.Get(List.of(Key.of("k")), applied.timestamp()),
                new Request.Scan(Span.ALL, applied.timestamp(), 1, Request.NO_JOB))) {
            assertThat(cluster.await(cluster.send(follower, past))).isInstanceOf(Response.Redirect.class);
        }
        CompletableFuture<Response> get = cluster.send(leader, TestCluster.latest("k"));
        cluster.run(200);
        leader.releaseWriter();
        assertThat(cluster.await(get)).isEqualTo(new Response.Values(List.of(applied)));
    }

    @Test
    void aReadOfTheFutureIsRefusedAndMovesNoClock() {
        long now = cluster.node(1).ranges.now();
        long future = now + Duration.ofHours(1).toNanos();

        Response response = cluster.ask(new Request.Get(List.of(Key.of("k")), future));

        assertThat(((Response.Failure) response).code()).isEqualTo(ErrorCode.FUTURE);
        assertThat(cluster.put("k", "v")).isLessThan(now + Duration.ofSeconds(1).toNanos());
    }

    private Page firstPage(int node, String start, long asOf) {
        SealedData data = cluster.node(node).ranges.sealedData();
        return data.read(Cursor.at(Key.of(start)), Key.EMPTY, Selection.stateAt(asOf), new PageLimits(1 << 20, 100));
    }
}
