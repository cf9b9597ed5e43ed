package io.stillframe.range.hold;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Phaser;
import org.junit.jupiter.api.Test;

class CommitStampsTest {
    private static final int LOOPS = 4;
    private static final int EACH = 2_000_000;

    @Test
    void loopsThatDecideAtOnceNeverShareATimestamp() {
        CommitStamps stamps = new CommitStamps(1, 0);
        long first = stamps.next(1);
        long step = stamps.next(1) - first;
        Phaser start = new Phaser(LOOPS);

        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (int loop = 0; loop < LOOPS; loop++) {
                threads.execute(() -> {
                    start.arriveAndAwaitAdvance();
                    for (int i = 0; i < EACH; i++) {
                        stamps.next(1);
                    }
                });
            }
        }

        assertThat(stamps.next(1)).isEqualTo(first + step * (LOOPS * EACH + 2));
    }
}
