package io.stillframe.range;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** GC beside the things that move a range's data. */
class CollectionTest {
    private static final Key LOCK = Key.of("lock");

    private final TestCluster cluster = new TestCluster();

    @Test
    void aReplicaBeingCopiedNeverServesHistoryThatItsSenderCollected() {
        long overwritten = cluster.put("k", "old");
        collectThrough(cluster.put("k", "new"));
        awaitCollected(1);
        Request past = new Request.Get(List.of(Key.of("k")), overwritten);

        cluster.startChange("k", new RangeChange.AddReplica(4));
        while (!knowsItselfAsVoter(cluster.node(4))) {
            assertThat(cluster.await(cluster.send(cluster.node(4), past))).isNotInstanceOf(Response.Values.class);
            assertThatExceptionOfType(StillframeException.class)
                    .isThrownBy(() -> cluster.node(4)
                            .ranges
                            .sealedData()
                            .read(
                                    Cursor.at(Key.of("k")),
                                    Key.EMPTY,
                                    Selection.stateAt(overwritten),
                                    new PageLimits(1 << 20, 1)));
            cluster.run(1);
        }

        assertThat(cluster.node(4).store.gcThreshold()).isGreaterThan(overwritten);
        cluster.moveLease("k", 4);
        assertThat(((Response.Failure) cluster.await(cluster.send(cluster.node(4), past))).code())
                .isEqualTo(ErrorCode.TOOOLD);
    }

    private static boolean knowsItselfAsVoter(TestNode node) {
        Route route = node.ranges.route(Key.of("k"));
        return route != null && route.range().voters().contains(node.id);
    }

    @Test
    void collectingDeletedKeysSparesWhatIsWrittenToTheRightHalfOfASplit() {
        List<String> keys = IntStream.range(100, 150).mapToObj(i -> "z" + i).toList();
        for (String key : keys) {
            cluster.put(key, "old");
            cluster.ask(cluster.attempt(Step.delete(Key.of(key))));
        }
        // GC takes whole runs of history, so the next write must open another.
        cluster.run(Duration.ofMinutes(10).toMillis());
        collectThrough(cluster.put("a", "left"));

        cluster.change("", cluster.splitAt("m"));
        long last = 0;
        for (String key : keys) {
            last = cluster.put(key, "new");
            cluster.run(20);
        }
        awaitCollected(2L * keys.size());

        assertThat(cluster.export(cluster.node(2), "m", last))
                .extracting(Version::key)
                .containsExactlyElementsOf(keys.stream().map(Key::of).toList());
    }

    @Test
    void aWatchNoticesADeleteThatHasBeenCollected() {
        assertThat(runsAfterACollectedDelete(cluster.put("a", "the time of the watch")))
                .isFalse();
    }

    /** Its client may read again as of the start, from a leader that still has the value. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theValidityOfAnAbsentKeyStartsAfterItsCollectedDelete(boolean alone) {
        cluster.put("older", "kept");
        long deleted = setDeleteAndCollectTheLock();
        List<Key> keys = alone ? List.of(LOCK) : List.of(LOCK, Key.of("older"));

        Response.Values found = (Response.Values) cluster.ask(new Request.Get(keys, Request.LATEST, true));

        assertThat(found.validity().from()).isBetween(deleted, found.validity().until());
    }

    /** Returns the timestamp of the delete. Node 4 then leads. */
    private long setDeleteAndCollectTheLock() {
        cluster.put("lock", "held");
        long deleted = ((Response.Written) cluster.ask(cluster.attempt(Step.delete(LOCK)))).timestamp();
        cluster.run(Duration.ofMinutes(10).toMillis());
        collectThrough(cluster.put("a", "later"));
        awaitCollected(2);
        // No cache of the next leader's has seen the delete.
        cluster.addVoter("lock", 4);
        cluster.moveLease("lock", 4);
        assertThat(cluster.node(4).store.latest(LOCK)).isEqualTo(Version.absent(LOCK));
        return deleted;
    }

    private boolean runsAfterACollectedDelete(long since) {
        setDeleteAndCollectTheLock();
        Write write = new Write(
                List.of(new Condition.UnchangedSince(LOCK, since)), List.of(Step.put(LOCK, new byte[1])), false);
        Request attempt = new Request.Attempt(8, 1, 0, cluster.node(4).ranges.now(), 0, new long[0], write);
        return ((Response.Written) cluster.ask(attempt)).applied();
    }

    private void collectThrough(long timestamp) {
        founders().forEach(node -> node.store.raiseGcThreshold(timestamp));
    }

    private void awaitCollected(long versions) {
        cluster.simulator.await(
                "GC",
                Duration.ofMinutes(5),
                () -> founders().stream().allMatch(node -> node.store.collectedVersions() >= versions));
    }

    private List<TestNode> founders() {
        return List.of(cluster.node(1), cluster.node(2), cluster.node(3));
    }
}
