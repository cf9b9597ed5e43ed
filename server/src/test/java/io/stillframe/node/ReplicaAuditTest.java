package io.stillframe.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import io.stillframe.storage.Store;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaAuditTest {
    private static final String VALUE = "v".repeat(300);
    private static final String KEY = "k001/17";

    private final TestCluster cluster = TestCluster.of(3);

    @BeforeEach
    void fillSeveralRangesWithSeveralPages() {
        cluster.fill(3);
        IntStream.range(0, 20).forEach(i -> cluster.put("k001/%02d".formatted(i), VALUE));
        cluster.eventually("every replica to apply", () -> values().equals(List.of(VALUE, VALUE, VALUE)));
        cluster.set("export.page-size", "1KiB");
        cluster.set("replication.check-every", "1s");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aReplicaThatDiffersIsRebuiltWhetherItLeadsOrFollows(int victim) {
        corrupt(victim, "wrong");

        cluster.eventually("the repair", () -> valueOn(victim).equals(VALUE));

        assertThat(values()).containsOnly(VALUE);
        assertThat(cluster.get(KEY)).isEqualTo(VALUE);
    }

    @Test
    void withoutAMajorityNothingIsThrownAway() {
        corrupt(1, "wrong");
        corrupt(2, "also wrong");

        cluster.runFor(Duration.ofMinutes(2));

        assertThat(values()).containsExactly("wrong", "also wrong", VALUE);
    }

    /** Changes one node's store behind its log's back, with good checksums, as bad memory or a bug would. */
    private void corrupt(int node, String value) {
        Store.Batch batch = cluster.withId(node).disk.store.batch();
        batch.put(new Version(Key.of(KEY), batch.latest(Key.of(KEY)).timestamp() + 1, value.getBytes(UTF_8)));
        batch.commit();
    }

    private List<String> values() {
        return List.of(valueOn(1), valueOn(2), valueOn(3));
    }

    private String valueOn(int node) {
        Version version = cluster.withId(node).disk.store.latest(Key.of(KEY));
        return version.isLive() ? new String(version.value(), UTF_8) : "";
    }
}
