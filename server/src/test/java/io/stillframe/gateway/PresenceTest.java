package io.stillframe.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PresenceTest {
    private Duration now = Duration.ZERO;
    private Duration waited = Duration.ZERO;
    private final Presence presence = new Presence(() -> now.toNanos(), () -> waited.toNanos());

    @Test
    void anIdleClientIsThereUntilItsInputEnds() {
        pass(60_000);
        assertThat(gone()).isZero();

        presence.onInputEnded();
        pass(3_000);
        assertThat(gone()).hasSeconds(3);
    }

    @Test
    void repliesThatLeaveBeforeAResetCanComeBackProveNothing() {
        presence.onInputEnded();
        pass(20_000);
        send();
        pass(1);
        send();

        assertThat(gone()).hasMillis(20_001);
    }

    @Test
    void aHalfClosedClientThatKeepsGettingRepliesIsNeverGoneForLong() {
        presence.onInputEnded();
        for (int reply = 0; reply < 600; reply++) {
            pass(100);
            send();
            assertThat(gone()).isLessThanOrEqualTo(Duration.ofSeconds(2));
        }
    }

    @Test
    void aClientThatIsSlowToReadIsThereWhenItDoes() {
        presence.onSending();
        presence.onInputEnded();
        pass(25_000);
        presence.onSent(false);

        assertThat(gone()).isZero();
    }

    @Test
    void inputThatAStallHeldUpIsOldUntilAReplyHasDrawnNoReset() {
        waited = Duration.ofSeconds(30);
        presence.onInput();
        waited = Duration.ZERO;
        pass(5_000);
        send();
        assertThat(gone()).hasSeconds(35);

        pass(1_000);
        assertThat(gone()).isZero();
    }

    private void send() {
        presence.onSending();
        presence.onSent(false);
    }

    private void pass(long millis) {
        now = now.plusMillis(millis);
    }

    private Duration gone() {
        return Duration.ofNanos(presence.goneNanos());
    }
}
