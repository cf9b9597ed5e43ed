package io.stillframe.rpc.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.flow.MemoryBudget;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class BacklogTest {
    private static final int REQUEST_BYTES = 1 << 20;
    private static final int CAPACITY = 24;

    private final Backlog backlog = new Backlog(new MemoryBudget("writes", (long) CAPACITY << 20));

    /** Each request comes on a connection of its own. */
    private final Queue<Backlog.Part> senders = new ArrayDeque<>();

    private int waiting;

    @Test
    void aNodeThatStaysBehindAdmitsOnlyOnePeriodsWork() {
        fill();
        for (int period = 0; period < 10; period++) {
            floodForAPeriod(4);
        }

        assertThat(waiting).isEqualTo(4);
    }

    @Test
    void aStandingQueueOfTwoPeriodsLosesNoRoom() {
        fill();
        for (int period = 0; period < 10; period++) {
            floodForAPeriod(CAPACITY / 2);
        }

        assertThat(waiting).isEqualTo(CAPACITY);
    }

    @Test
    void aBurstOrAShortStallLosesNoRoom() {
        fill();
        backlog.review();
        finish(CAPACITY);

        assertThat(fill()).isEqualTo(CAPACITY);
    }

    @Test
    void allRoomReturnsAfterAPeriodWithoutRefusals() {
        fill();
        floodForAPeriod(4);
        floodForAPeriod(4);
        finish(waiting);
        backlog.review();
        backlog.review();

        assertThat(fill()).isEqualTo(CAPACITY);
    }

    @Test
    void aNodeThatFinishedNothingStillAdmitsSomeAndGrowsFromThere() {
        fill();
        floodForAPeriod(0);
        floodForAPeriod(0);
        finish(waiting);
        assertThat(fill()).isEqualTo(2);

        backlog.review();

        assertThat(fill()).isEqualTo(CAPACITY - 2);
    }

    private void floodForAPeriod(int finished) {
        for (int i = 0; i < finished; i++) {
            finish(1);
            fill();
        }
        backlog.review();
    }

    /** Returns how many were admitted before the refusal. */
    private int fill() {
        int before = waiting;
        for (Backlog.Part part = backlog.new Part(); part.tryAdmit(REQUEST_BYTES); part = backlog.new Part()) {
            senders.add(part);
            waiting++;
        }
        return waiting - before;
    }

    private void finish(int count) {
        for (int i = 0; i < count; i++) {
            senders.remove().finish(REQUEST_BYTES);
            waiting--;
        }
    }
}
