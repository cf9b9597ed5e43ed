package io.stillframe.range;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.governor.Governor;
import io.stillframe.protocol.Key;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 3 comes back 12 MB behind, to a leader whose clients are suffering. */
class CatchUpTest {
    private static final String VALUE = "v".repeat(100_000);

    private final TestCluster cluster = new TestCluster();

    @BeforeEach
    void fallBehind() {
        cluster.put("k", "v");
        Loop loop = cluster.node(1).process.newLoop("governor");
        Governor governor = new Governor(loop);
        loop.repeat(
                Duration.ofMillis(5),
                () -> governor.recordWrite(Duration.ofMillis(50).toNanos()));
        cluster.node(1).ranges.governCopies(governor);
        cluster.cutOff(3);
        cluster.run(2000);
        for (int i = 0; i < 120; i++) {
            cluster.put("k", VALUE);
        }
        cluster.put("last", "v");
        cluster.run(3000);
        cluster.heal();
    }

    @Test
    void aMemberThatIsNotNeededCatchesUpSlowlyAtFirstAndThenFaster() {
        cluster.run(5000);
        assertThat(hasArrived("last")).isFalse();

        cluster.run(4000);
        assertThat(hasArrived("last")).isTrue();
    }

    @Test
    void aMemberThatIsNeededForAMajorityIsNotHeldBack() {
        cluster.run(1000);
        cluster.cutOff(2);

        cluster.run(1500);
        assertThat(hasArrived("last")).isTrue();
    }

    @Test
    void aMemberIsNeededIfTheOtherIsAliveButTakesNothing() {
        cluster.run(1000);
        cluster.node(2).ranges.setDiskSpace(0, true);
        long before = cluster.node(1).ranges.now();

        cluster.put("k", "new");

        assertThat(Duration.ofNanos(cluster.node(1).ranges.now() - before)).isLessThan(Duration.ofSeconds(2));
    }

    @Test
    void aMemberGainsOnWritesThatAreFasterThanTheLeastRate() {
        for (int i = 0; i < 400; i++) {
            cluster.put("k" + i, VALUE);
            cluster.run(20);
        }

        assertThat(hasArrived("k398")).isTrue();
    }

    private boolean hasArrived(String key) {
        return cluster.node(3).store.latest(Key.of(key)).isLive();
    }
}
