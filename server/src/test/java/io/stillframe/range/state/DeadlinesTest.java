package io.stillframe.range.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Lifetime;
import io.stillframe.protocol.Step;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeadlinesTest {
    private static final long NOW = 1_800_000_000_000_123_456L;

    @ParameterizedTest
    @ValueSource(ints = {1, 365_000})
    void aVoteOnShorteningALifetimeIsValidJustUntilItWouldChange(int days) {
        Duration whole = Duration.ofDays(days);
        Lifetime stored = Lifetime.until(Lifetime.of(whole).deadlineFrom(NOW));
        Step.Expire shorten =
                new Step.Expire(Key.of("k"), Lifetime.of(whole.minusMinutes(1)), Step.Expire.Only.IF_SOONER);
        Deadlines vote = new Deadlines(NOW);

        assertThat(vote.allows(shorten, stored)).isTrue();
        assertThat(new Deadlines(vote.validBefore() - 1).allows(shorten, stored))
                .isTrue();
        assertThat(new Deadlines(vote.validBefore()).allows(shorten, stored)).isFalse();
    }
}
