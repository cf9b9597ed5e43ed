package io.stillframe.meta.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.range.ApplyDelays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LeaseRampTest {
    private static final int NODES = 60;
    private static final int HELD = 80;

    private final LeaseRamp ramp = new LeaseRamp();

    @Test
    void theFollowersOfASlowNodeMayTakeTheLeasesThatItGivesUp() {
        review(5, node -> delays(node < 10 ? 170 : 20, node == 0 ? 160 : 10));

        assertThat(ramp.leasesKept(0)).isEqualTo(70);
        assertThat(ramp.leasesMax(0)).isEqualTo(70);
        assertThat(IntStream.range(1, NODES)).allMatch(node -> ramp.leasesMax(node) > HELD);
    }

    @Test
    void nothingIsTakenAwayIfAllAreSlow() {
        review(100, node -> delays(200, 100 + node));

        assertThat(IntStream.range(0, NODES)).allMatch(node -> ramp.leasesKept(node) == Integer.MAX_VALUE);
    }

    @Test
    void aShareRestsBetweenSlowAndPromptAndEndsOnceTheNodeHasLongBeenPrompt() {
        review(5, node -> delays(30, node == 0 ? 160 : 20));
        review(1000, node -> delays(30, node == 0 ? 50 : 20));
        assertThat(ramp.leasesKept(0)).isEqualTo(70);

        review(120, _ -> delays(30, 20));
        assertThat(ramp.leasesKept(0)).isEqualTo(Integer.MAX_VALUE);
    }

    private void review(int periods, IntFunction<ApplyDelays> delaysOf) {
        Map<Integer, ApplyDelays> delays = new HashMap<>();
        IntStream.range(0, NODES).forEach(node -> delays.put(node, delaysOf.apply(node)));
        IntStream.range(0, periods).forEach(_ -> ramp.review(delays, _ -> HELD));
    }

    private static ApplyDelays delays(long followingMillis, long leadingMillis) {
        return new ApplyDelays(followingMillis * 1000, leadingMillis * 1000);
    }
}
