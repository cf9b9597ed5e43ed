package io.stillframe.range.hold;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.history.Tags;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Lifetime;
import io.stillframe.protocol.TryId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HoldsTest {
    private static final Key KEY = Key.of("hot");
    private static final Map<Key, KeyUse> ADDING = Map.of(KEY, new KeyUse(Access.ADD, 1, KeyUse.UNBOUNDED));

    @Test
    void writesThatReadTheClockAtOneInstantGetDifferentStamps() {
        List<Long> stamps = new ArrayList<>();
        for (int node = 1; node <= 1000; node++) {
            CommitStamps coordinator = new CommitStamps(node, 77);
            stamps.add(coordinator.next(tryOf(node, 77), 5_001, Tags.NONE));
            stamps.add(coordinator.next(tryOf(node, 77), 5_001, Tags.NONE));
        }
        stamps.add(CommitStamps.plain(5_001));

        assertThat(stamps).doesNotHaveDuplicates().allMatch(stamp -> stamp >= 5_001);
    }

    @Test
    void coordinatorsWhoseStampsCouldTieDoNotShareAKey() {
        Holds holds = new Holds();
        holds.add(new Hold(tryOf(1, 0), KEY, KEY, ADDING.get(KEY), null, Lifetime.UNLIMITED, 10), 0);

        assertThat(holds.admit(tryOf(1, 0), ADDING)).isTrue();
        assertThat(holds.admit(tryOf(2, 0), ADDING)).isTrue();
        assertThat(holds.admit(tryOf(1, 1L << 40), ADDING)).isFalse();
    }

    @Test
    void incrementsThatCouldOverflowTogetherDoNotShareAKey() {
        Holds holds = new Holds();
        holds.add(new Hold(tryOf(1, 0), KEY, KEY, ADDING.get(KEY), null, Lifetime.UNLIMITED, 10), Long.MAX_VALUE - 1);

        assertThat(holds.admit(tryOf(2, 0), ADDING)).isFalse();
    }

    private static TryId tryOf(int node, long run) {
        return new CommitStamps(node, run).idOf(1, Tags.NONE);
    }
}
