package io.stillframe.range;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BudgetTest {
    /** With its overhead, a request holds one MiB. */
    private static final int REQUEST_BYTES = (1 << 20) - 400;

    private static final int CAPACITY = 24;

    private final Budget budget = new Budget((long) CAPACITY << 20, "full");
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
        budget.review();
        finish(CAPACITY);

        assertThat(fill()).isEqualTo(CAPACITY);
    }

    @Test
    void allRoomReturnsAfterAPeriodWithoutRefusals() {
        fill();
        floodForAPeriod(4);
        floodForAPeriod(4);
        finish(waiting);
        budget.review();
        budget.review();

        assertThat(fill()).isEqualTo(CAPACITY);
    }

    @Test
    void aNodeThatFinishedNothingStillAdmitsSomeAndGrowsFromThere() {
        fill();
        floodForAPeriod(0);
        floodForAPeriod(0);
        finish(waiting);
        assertThat(fill()).isEqualTo(2);

        budget.review();

        assertThat(fill()).isEqualTo(CAPACITY - 2);
    }

    private void floodForAPeriod(int finished) {
        for (int i = 0; i < finished; i++) {
            finish(1);
            fill();
        }
        budget.review();
    }

    /** Returns how many were admitted before the refusal. */
    private int fill() {
        int before = waiting;
        while (budget.tryTake(REQUEST_BYTES)) {
            waiting++;
        }
        return waiting - before;
    }

    private void finish(int count) {
        for (int i = 0; i < count; i++) {
            budget.giveBack(REQUEST_BYTES);
            waiting--;
        }
    }
}
