package io.stillframe.range;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.range.peer.PeerMessage;
import io.stillframe.storage.Store;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How running hashes meet. No audit runs here, so nothing else could find a difference, or wake an idle range. */
class ComparisonsTest {
    private static final Key KEY = Key.of("n");

    private final TestCluster cluster = new TestCluster();

    @BeforeEach
    void write() {
        cluster.put("n", "10");
        cluster.run(5_000);
    }

    @Test
    void anIdleRangeSendsNothing() {
        AtomicInteger messages = new AtomicInteger();
        cluster.lose((_, message) -> message instanceof PeerMessage.ForRange && messages.incrementAndGet() < 0);

        cluster.run(10_000);

        assertThat(messages).hasValue(0);
    }

    @Test
    void aRangesLastWriteIsComparedOnceMessagesGetThroughAgain() {
        cluster.lose((to, message) -> to == 3 && message instanceof PeerMessage.OfHash);
        corrupt(cluster.node(3).store);
        increment();
        cluster.run(5_000);
        assertThat(differing()).isEmpty();

        cluster.heal();

        cluster.run(2_000);
        assertThat(differing()).containsExactly(3);
    }

    @Test
    void aDifferenceThatArisesInTheReplayOfAnIdleRangeIsNoticed() {
        cluster.node(3).store.flush();
        increment();
        cluster.run(5_000);
        cluster.node(3).storeWrapper = store -> {
            assertThat(store.latest(KEY).value()).as("before the replay").isEqualTo("10".getBytes(UTF_8));
            return corrupt(store);
        };

        cluster.restart(3);

        cluster.run(3_000);
        assertThat(differing()).containsExactly(3);
    }

    @Test
    void aFollowerThatAlwaysLagsIsComparedToo() {
        corrupt(cluster.node(3).store);
        cluster.node(3).holdWriter();
        increment();

        for (int step = 1; step <= 60; step++) {
            cluster.put("other", "v");
            cluster.run(100);
            if (step % 8 == 0) {
                cluster.node(3).releaseWriter();
                cluster.node(3).holdWriter();
            }
        }

        assertThat(differing()).containsExactly(3);
    }

    @Test
    void aDifferenceThatWasNotNoticedBeforeAMergeIsNoticedAfterIt() {
        cluster.change("", cluster.splitAt("m"));
        cluster.run(5_000);
        cluster.lose((_, message) -> message instanceof PeerMessage.OfHash);
        corrupt(cluster.node(3).store);
        increment();
        cluster.change("", new RangeChange.Merge(Key.of("m")));
        cluster.run(1_000);

        cluster.heal();

        cluster.run(2_000);
        assertThat(differing()).containsExactly(3);
    }

    @Test
    void aLeaderDoesNotWaitForAVoterThatItsLogHasRemoved() {
        long range = cluster.descriptor("n").id();
        cluster.lose((to, message) ->
                message instanceof PeerMessage.OfHash || (to == 3 && message instanceof PeerMessage.ForRaft));
        increment();
        cluster.run(100);
        cluster.lose((_, message) -> message instanceof PeerMessage.ForRange);
        cluster.startChange("n", new RangeChange.RemoveReplica(3, 2));
        cluster.node(2).ranges.discardData(range);
        cluster.run(100);
        cluster.node(1).store.flush();
        cluster.restart(1);

        cluster.heal();
        cluster.separate(2, 3);
        cluster.run(20_000);

        assertThat(cluster.get("n")).isEqualTo("11");
    }

    private void increment() {
        cluster.ask(cluster.attempt(new Step.Increment(KEY, 1)));
    }

    private static Store corrupt(Store store) {
        Store.Batch batch = store.batch();
        batch.put(new Version(KEY, batch.latest(KEY).timestamp() + 1, "70".getBytes(UTF_8)));
        batch.commit();
        return store;
    }

    private List<Integer> differing() {
        return Stream.of(1, 2, 3)
                .filter(id -> !cluster.node(id)
                        .ranges
                        .integrity()
                        .damage()
                        .needs()
                        .differing()
                        .isEmpty())
                .toList();
    }
}
