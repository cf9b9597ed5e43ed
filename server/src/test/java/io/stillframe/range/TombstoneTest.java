package io.stillframe.range;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.range.peer.PeerMessage;
import io.stillframe.storage.Store;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TombstoneTest {
    private static final long FIRST_RANGE = 2;

    private final TestCluster cluster = new TestCluster();

    @Test
    void rangesThatHaveLeftANodeKeepNoLogThereEvenAfterARestart() {
        for (char key = 'z'; key > 'a'; key--) {
            cluster.change("a", cluster.splitAt("" + key));
            move("" + key, 3, 4);
        }
        assertThat(cluster.node(3).wal.rangeIds()).containsExactly(FIRST_RANGE);

        cluster.restart(3);
        cluster.run(1000);
        assertThat(cluster.node(3).wal.rangeIds()).containsExactly(FIRST_RANGE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeposedLeaderCannotBringBackARangeThatHasLeft(boolean restart) {
        cluster.put("k", "old");
        cluster.node(1).process.pause(20_000_000_000L);
        cluster.cutOff(1);
        cluster.moveLease("k", 2);
        cluster.addVoter("k", 4);
        cluster.change("k", new RangeChange.RemoveReplica(1, 3));
        move("k", 3, 5);
        cluster.put("k", "new");
        if (restart) {
            cluster.restart(3);
        }

        cluster.heal();
        List.of(2, 4, 5).forEach(cluster::cutOff);
        for (int step = 0; step < 3000; step++) {
            cluster.run(10);
            assertThat(cluster.holdsLease(cluster.node(1), "k")).isFalse();
            assertThat(cluster.node(3).ranges.route(Key.of("k"))).isNull();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRangeThatReturnsRemembersItsTermAndVote(boolean leftUnderAnEarlierRelease) {
        cluster.moveLease("k", 2);
        TestNode node = cluster.node(3);
        long term = node.wal.log(FIRST_RANGE).term();
        move("k", 3, 4);
        if (leftUnderAnEarlierRelease) {
            keepOnlyTheGenerationInTheTombstone(node);
            cluster.restart(3);
            cluster.run(1000);
        }
        assertThat(node.wal.rangeIds()).isEmpty();

        cluster.lose((_, message) -> message instanceof PeerMessage.CopyPart);
        cluster.change("k", new RangeChange.AddReplica(3));
        cluster.await("an empty replica", () -> node.ranges.route(Key.of("k")) != null);
        assertThat(node.wal.log(FIRST_RANGE).term()).isEqualTo(term);
        assertThat(node.wal.log(FIRST_RANGE).votedFor()).isEqualTo(2);
    }

    @Test
    void theIdOfARangeThatWasMergedAwayIsNotUsedAgain() {
        RangeChange split = cluster.splitAt("m");
        cluster.change("k", split);
        cluster.run(500);
        cluster.change("k", new RangeChange.Merge(Key.of("m")));
        cluster.run(1000);

        assertThatThrownBy(() -> cluster.change("k", split)).hasMessageContaining("already in use");
        assertThat(cluster.node(1).wal.rangeIds()).containsExactly(FIRST_RANGE);
    }

    private void keepOnlyTheGenerationInTheTombstone(TestNode node) {
        byte[] key = ByteBuffer.allocate(13)
                .put(Key.of("gone/").bytes())
                .putLong(FIRST_RANGE)
                .array();
        Store.Batch batch = node.store.batch();
        batch.putSystem(
                Key.of(key),
                new ByteWriter(8)
                        .writeLong(cluster.descriptor("k").generation())
                        .toBytes());
        batch.commit();
        node.store.flush();
    }

    private void move(String key, int from, int to) {
        cluster.addVoter(key, to);
        cluster.change(key, new RangeChange.RemoveReplica(from, 3));
        cluster.run(100);
        RangeDescriptor range = cluster.descriptor(key);
        cluster.node(from).ranges.retireIfObsolete(range.id(), range, Span.ALL);
        cluster.run(1000);
    }
}
