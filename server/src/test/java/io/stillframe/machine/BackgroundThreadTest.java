package io.stillframe.machine;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.environment.Courtesy;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class BackgroundThreadTest {
    @Test
    void besideALoopThatNeverTakesItsTurnWorkSleepsButGoesOnAndQueuesOneTask() throws InterruptedException {
        AtomicInteger queued = new AtomicInteger();
        CountDownLatch seenAsleep = new CountDownLatch(1);
        Runnable work = () -> {
            while (seenAsleep.getCount() > 0) {
                Courtesy.giveWay();
            }
        };
        Thread thread = new BackgroundThread("background", work, new LoopProbe(_ -> queued.incrementAndGet()));

        thread.start();
        long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
        while (thread.getState() != Thread.State.TIMED_WAITING) {
            assertThat(System.nanoTime() - deadlineNanos).isNegative();
            Thread.onSpinWait();
        }
        seenAsleep.countDown();
        thread.join(TimeUnit.MINUTES.toMillis(1));

        assertThat(thread.isAlive()).isFalse();
        assertThat(queued).hasValue(1);
    }
}
