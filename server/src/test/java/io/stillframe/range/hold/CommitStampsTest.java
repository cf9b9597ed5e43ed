package io.stillframe.range.hold;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.history.Branches;
import io.stillframe.history.Tags;
import io.stillframe.protocol.TryId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Phaser;
import org.junit.jupiter.api.Test;

class CommitStampsTest {
    private static final int LOOPS = 4;
    private static final int EACH = 2_000_000;
    private static final Tags TAGS = new Branches("a", List.of()).tags();

    /** During an upgrade's end some coordinators have tags, and some have yet to hear of them. */
    @Test
    void triesThatMayShareAKeyNeverShareATimestamp() {
        Map<Long, List<TryId>> byStamp = new HashMap<>();
        for (Tags tags : List.of(Tags.NONE, TAGS)) {
            for (int node = 1; node <= 130; node++) {
                CommitStamps stamps = new CommitStamps(node, (long) node << 20);
                TryId id = stamps.idOf(node, tags);
                for (int i = 0; i < 200; i++) {
                    long stamp = stamps.next(id, 5_001, tags);
                    assertThat(stamp).isOdd().isGreaterThan(5_000);
                    byStamp.computeIfAbsent(stamp, _ -> new ArrayList<>()).add(id);
                }
            }
        }

        byStamp.values()
                .forEach(ids -> ids.forEach(one ->
                        assertThat(ids).allMatch(other -> one.equals(other) || CommitStamps.mayTie(one, other))));
        TryId first = new CommitStamps(1, 0).idOf(1, TAGS);
        assertThat(CommitStamps.mayTie(first, CommitStamps.idOfPlain(2))).isFalse();
        for (int node = 2; node <= 64; node++) {
            assertThat(CommitStamps.mayTie(first, new CommitStamps(node, 0).idOf(1, TAGS)))
                    .isFalse();
        }
    }

    @Test
    void loopsThatDecideAtOnceNeverShareATimestamp() {
        CommitStamps stamps = new CommitStamps(1, 0);
        TryId id = stamps.idOf(1, TAGS);
        long first = stamps.next(id, 1, TAGS);
        long step = stamps.next(id, 1, TAGS) - first;
        Phaser start = new Phaser(LOOPS);

        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (int loop = 0; loop < LOOPS; loop++) {
                threads.execute(() -> {
                    start.arriveAndAwaitAdvance();
                    for (int i = 0; i < EACH; i++) {
                        stamps.next(id, 1, TAGS);
                    }
                });
            }
        }

        assertThat(stamps.next(id, 1, TAGS)).isEqualTo(first + step * (LOOPS * EACH + 2));
    }
}
