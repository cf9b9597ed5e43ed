package io.stillframe.range;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A write's own deadline, as its range decides it. */
class DeadlineTest {
    private static final Key KEY = Key.of("k");
    private static final Step PUT = Step.put(KEY, "late".getBytes(UTF_8));
    private static final long SECOND = 1_000_000_000;

    private final TestCluster cluster = new TestCluster();
    private long sequence;

    @Test
    void aWriteThatArrivesAfterItsDeadlineIsNotAppliedAndItsRetryIsToldTheSame() {
        Request.Attempt late = attempt(List.of(), PUT);
        cluster.run(1_100);

        Response refusal = cluster.ask(late);

        assertThat(((Response.Failure) refusal).code()).isEqualTo(ErrorCode.EXPIRED);
        assertThat(cluster.get("k")).isNull();
        List.of(1, 2, 3).forEach(cluster::restart);
        assertThat(cluster.ask(late)).isEqualTo(refusal);
    }

    @Test
    void theRetryOfAWriteThatWasAppliedGetsItsAnswerAfterTheDeadlineAndFromAnotherLeader() {
        Request.Attempt increment = attempt(List.of(), new Step.Increment(KEY, 1));
        Response.Written first = (Response.Written) cluster.ask(increment);
        cluster.run(1_100);
        cluster.change("", cluster.splitAt("k"));
        cluster.cutOff(1);

        assertThat(cluster.ask(increment)).usingRecursiveComparison().isEqualTo(first);
        assertThat(first.timestamp()).isLessThanOrEqualTo(increment.write().deadline());
        assertThat(cluster.get("k")).isEqualTo("1");
    }

    @Test
    void aCopyOfAWriteThatMarkedItselfAsDoneFindsItsConditionFalseAndNotItsDeadlinePassed() {
        Request.Attempt first = attempt(List.of(new Condition.HasVersion(KEY, 0)), PUT);
        cluster.ask(first);
        cluster.run(1_100);

        Response second = cluster.ask(attempt(first.write()));

        assertThat(((Response.Written) second).applied()).isFalse();
    }

    @Test
    void aWatchedWriteKeepsItsDeadline() {
        long since = cluster.put("k", "old");
        Request.Attempt late = attempt(List.of(new Condition.UnchangedSince(KEY, since)), PUT);
        cluster.run(1_100);

        assertThat(((Response.Failure) cluster.ask(late)).code()).isEqualTo(ErrorCode.EXPIRED);
        assertThat(cluster.get("k")).isEqualTo("old");
    }

    @Test
    void anExpiredWriteDoesNotHoldUpThoseThatFollowIt() {
        Request.Attempt late = attempt(List.of(), PUT);
        cluster.run(1_100);
        cluster.ask(late);

        Response next = cluster.ask(attempt(new Write(List.of(), List.of(PUT), false), late.sequence()));

        assertThat(((Response.Written) next).applied()).isTrue();
    }

    private Request.Attempt attempt(List<Condition> conditions, Step step) {
        return attempt(new Write(conditions, List.of(step), false, now() + SECOND));
    }

    private Request.Attempt attempt(Write write, long... follows) {
        return new Request.Attempt(9, ++sequence, 0, now(), 0, follows, write);
    }

    private long now() {
        return cluster.leader("k").ranges.now();
    }
}
