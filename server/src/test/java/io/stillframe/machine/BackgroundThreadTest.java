package io.stillframe.machine;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.environment.Courtesy;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class BackgroundThreadTest {
    @Test
    void aLoopThatKeepsUpIsAskedLessOftenUntilItIsLateOnce() {
        AtomicLong nanos = new AtomicLong();
        Deque<Runnable> asked = new ArrayDeque<>();
        LoopProbe probe = new LoopProbe(asked::add, nanos::get);
        Runnable slice = () -> {
            nanos.addAndGet(LoopProbe.PERIOD_NANOS);
            probe.askIfDue();
        };
        for (int i = 0; i < LoopProbe.PROMPT_ANSWERS_FOR_CALM; i++) {
            slice.run();
            asked.remove().run();
        }

        slice.run();
        assertThat(asked).isEmpty();

        nanos.addAndGet(LoopProbe.CALM_PERIOD_NANOS);
        slice.run();
        slice.run();
        assertThat(probe.isOverdue()).isTrue();
        asked.remove().run();
        slice.run();
        assertThat(asked).hasSize(1);
    }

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
