package io.stillframe.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.history.Break.Cause;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.util.List;
import org.junit.jupiter.api.Test;

class BreaksTest {
    private static final Span TENANT = Span.ofPrefix(Key.of("tenant/"));

    @Test
    void aBackupInsideARollbackNeedsTheHistoryBeforeIt() {
        Breaks breaks =
                of(new Break(TENANT, 100, 200, Cause.ROLLBACK, 1), new Break(TENANT, 190, 300, Cause.ROLLBACK, 2));

        assertThat(breaks.historyFor(195)).isEqualTo(99);
        assertThat(breaks.historyFor(300)).isEqualTo(300);
        assertThat(breaks.firstUsable(150)).isEqualTo(200);
        assertThat(breaks.firstUsable(195)).isEqualTo(300);
        assertThat(of(new Break(TENANT, 100, Break.UNENDED, Cause.ROLLBACK, 1)).firstUsable(150))
                .isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void aRollbackIsInTheWayOnlyOnceARepairHasLostTheStateBeforeIt() {
        Break rollback = new Break(TENANT, 100, 200, Cause.ROLLBACK, 1);

        assertThat(of(rollback).loadInTheWayAt(150)).isEmpty();
        assertThat(of(rollback, new Break(Span.ALL, 0, 120, Cause.LOSS)).loadInTheWayAt(150))
                .contains(rollback);
    }

    @Test
    void historyIsWholeFromTheEndOfTheLastWindow() {
        Breaks breaks =
                of(new Break(Span.ALL, 100, 200, Cause.LOSS), new Break(Span.ALL, 300, Break.UNENDED, Cause.LOSS));

        assertThat(List.of(99L, 100L, 199L, 200L)).map(breaks::hasLost).containsExactly(false, true, true, false);
        assertThat(List.of(199L, 200L, Long.MAX_VALUE)).map(breaks::wholeSince).containsExactly(0L, 200L, 200L);
    }

    @Test
    void aBirthNeedsNoJobToStartHistory() {
        Breaks breaks = of(new Break(Span.ALL, 0, 50, Cause.FOUNDING), new Break(Span.ALL, 0, 100, Cause.BIRTH));

        assertThat(breaks.start()).isEqualTo(100);
        assertThat(breaks.recoveredAt()).isEqualTo(100);
        assertThat(breaks.loadsDuring(0, 200)).isEmpty();
    }

    private static Breaks of(Break... all) {
        return new Breaks(List.of(all));
    }
}
