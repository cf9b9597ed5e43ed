package io.stillframe.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LoopStallsTest {
    private Duration now = Duration.ZERO;
    private final LoopStalls stalls = new LoopStalls(() -> now.toNanos());

    @Test
    void inputMayBeAsOldAsAFreezeUntilTheLoopHasCaughtUp() {
        run(10);
        assertThat(waited()).isZero();

        now = now.plusSeconds(30);
        assertThat(waited()).hasSeconds(30);
        stalls.tick();
        run(1);
        assertThat(waited()).hasSeconds(31);

        run(1);
        assertThat(waited()).isZero();
    }

    @Test
    void aLoopThatKeepsStallingBrieflyStillCatchesUp() {
        for (int stall = 0; stall < 30; stall++) {
            now = now.plusMillis(1_200);
            stalls.tick();
            run(1);
            assertThat(waited()).isLessThan(Duration.ofSeconds(8));
        }
    }

    @Test
    void aBriefStallDoesNotHideTheFreezeBeforeIt() {
        now = now.plusSeconds(30);
        stalls.tick();
        now = now.plusSeconds(3);
        stalls.tick();

        assertThat(waited()).hasSeconds(33);
    }

    @Test
    void aCommandThatIsSentAfterTheThawIsNew() {
        Presence idle = new Presence(() -> now.toNanos(), stalls::waitedNanos);
        now = now.plusSeconds(30);
        stalls.tick();
        run(1);
        idle.onInput();

        String reason = "how long the node takes the client to be gone";
        KnownIssue.expectedToFail(
                reason, () -> assertThat(idle.goneNanos()).as(reason).isZero());
    }

    private void run(int seconds) {
        for (long tick = 0; tick < Duration.ofSeconds(seconds).dividedBy(LoopStalls.TICK); tick++) {
            now = now.plus(LoopStalls.TICK);
            stalls.tick();
        }
    }

    private Duration waited() {
        return Duration.ofNanos(stalls.waitedNanos());
    }
}
