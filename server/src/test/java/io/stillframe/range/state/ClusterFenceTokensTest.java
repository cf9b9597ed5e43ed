package io.stillframe.range.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.FailureKind;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import org.junit.jupiter.api.Test;

class ClusterFenceTokensTest {
    private static final Key LOW = Key.of("a");
    private static final Key HIGH = Key.of("z");
    private static final long PAUSE = FenceToken.ofCluster(0, 5_000_000_000L, false);
    private static final long CLOSE = FenceToken.ofCluster(PAUSE, 0, true);
    private static final long OPEN = FenceToken.ofCluster(CLOSE, 0, false);

    private final Fences paused = requireNonNull(Fences.NONE.raise(PAUSE, Span.ALL, 100));
    private final Fences closed = requireNonNull(paused.raise(CLOSE, Span.ALL, 200));

    @Test
    void itHidesEveryTimeSinceThePauseFromClientsAlone() {
        assertThat(paused.refusalOf(LOW, Request.LATEST)).isEqualTo(FailureKind.CLUSTER_PAUSED.failure());
        assertThat(closed.refusalOf(LOW, 150)).isEqualTo(FailureKind.CLUSTER_CLOSED.failure());
        assertThat(closed.refusalOf(LOW, 99)).isNull();
        assertThat(closed.refusalOf(Span.ALL, Request.LATEST, 7)).isNull();
        assertThat(closed.periods()).isEmpty();
    }

    @Test
    void aJobLoadsBeneathItAndClientsStillHearOfIt() {
        Fences both = requireNonNull(closed.raise(7, Span.ALL, 300));
        assertThat(both.admitLoad(7, LOW)).isTrue();
        assertThat(both.refusalOf(LOW, Request.LATEST)).isEqualTo(FailureKind.CLUSTER_CLOSED.failure());
        assertThat(requireNonNull(both.lift(OPEN, Span.ALL, 0)).refusalOf(LOW, Request.LATEST))
                .isEqualTo(Fences.REFUSAL);
    }

    @Test
    void lateRequestsDoNothingAndOnlyTheLastTokenIsKept() {
        Fences open = requireNonNull(closed.lift(OPEN, Span.ALL, 0));
        assertThat(open.refusalOf(LOW, 150)).isNull();
        assertThat(open.raise(CLOSE, Span.ALL, 400)).isNull();
        assertThat(closed.lift(PAUSE, Span.ALL, 0)).isNull();
        assertThat(open.all()).hasSize(1);
    }

    @Test
    void oneEntryEndsTheRestoreBeneathItButALateCopyEndsNoOther() {
        Fences born =
                requireNonNull(requireNonNull(closed.raise(7, Span.ALL, 300)).lift(OPEN, Span.ALL, 500));
        assertThat(born.refusalOf(LOW, Request.LATEST)).isNull();
        assertThat(born.refusalOf(LOW, 50)).isEqualTo(Response.Failure.NO_STATE_THEN);
        assertThat(born.raise(7, Span.ALL, 600)).isNull();

        Fences later =
                requireNonNull(requireNonNull(born.raise(8, Span.ALL, 600)).lift(OPEN, Span.ALL, 500));
        assertThat(later.refusalOf(LOW, Request.LATEST)).isEqualTo(Fences.REFUSAL);
    }

    @Test
    void aChangeToPartOfAMergedRangeLeavesTheRest() {
        Fences half = requireNonNull(closed.lift(OPEN, Span.ALL.withEnd(Key.of("m")), 0));
        assertThat(half.hide(LOW, Request.LATEST)).isFalse();
        assertThat(half.hide(HIGH, Request.LATEST)).isTrue();
    }
}
