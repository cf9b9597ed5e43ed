package io.stillframe.range.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FramePaceTest {
    private static final long MILLI_NANOS = 1_000_000;

    @Test
    void aQuickPathIsNotPacedEvenAfterAPause() {
        assertThat(framesOf120After(2, 2, 2)).isEqualTo(120);
        assertThat(framesOf120After(2, 500, 400)).isEqualTo(120);
    }

    @Test
    void aSlowPathCarriesThreeFramesInEachRoundTrip() {
        assertThat(framesOf120After(12, 15, 30)).isEqualTo(30);
    }

    @Test
    void noFrameWaitsLongHoweverSlowThePath() {
        assertThat(framesOf120After(900, 900, 900)).isEqualTo(20);
    }

    @Test
    void aQuestionRidesOnlyOnAConnectionThatIsBusyAndKeepsUp() {
        FramePace pace = new FramePace();
        assertThat(pace.takesRider(-MILLI_NANOS, 0)).as("before any frame").isFalse();

        pace.onSent(0);

        assertThat(pace.takesRider(MILLI_NANOS, 4 << 10)).isTrue();
        assertThat(pace.takesRider(MILLI_NANOS, 1 << 20))
                .as("behind large entries")
                .isFalse();
        assertThat(pace.takesRider(10 * MILLI_NANOS, 0)).as("once it is idle").isFalse();
    }

    @Test
    void oneQuickAnswerEndsThePacing() {
        assertThat(framesOf120After(30, 30, 30, 1)).isEqualTo(120);
    }

    /** How many frames go, if one is offered in each of 120 milliseconds. */
    private static long framesOf120After(long... roundTripMillis) {
        FramePace pace = new FramePace();
        LongStream.of(roundTripMillis).forEach(millis -> pace.onRoundTrip(millis * MILLI_NANOS));
        return LongStream.range(1000, 1120)
                .filter(millis -> pace.tryTake(millis * MILLI_NANOS))
                .count();
    }
}
