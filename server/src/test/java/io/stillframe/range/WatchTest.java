package io.stillframe.range;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A write on condition that keys are unchanged, beside other writes that its leader's store does not show yet. */
class WatchTest {
    private static final Key LOCK = Key.of("{t}lock");
    private static final Step SET_LOCK = Step.put(LOCK, "held".getBytes(UTF_8));
    private static final Step GUARDED = Step.put(Key.of("{t}n"), "guarded".getBytes(UTF_8));

    private final TestCluster cluster = new TestCluster();
    private final TestNode leader = cluster.node(1);
    private final long since = cluster.put("{t}n", "before");

    @Test
    void aSetAndADeleteThatAreAheadInTheLogAreAChange() {
        leader.holdWriter();
        cluster.send(leader, cluster.attempt(SET_LOCK));
        cluster.send(leader, cluster.attempt(Step.delete(LOCK)));
        cluster.run(20);
        Request watched = watching();
        CompletableFuture<Response> first = cluster.send(leader, watched);
        cluster.run(20);
        leader.releaseWriter();

        assertThat(settle(watched, first).applied()).isFalse();
        assertThat(cluster.get("{t}n")).isEqualTo("before");
    }

    @Test
    void aSetAndADeleteThatOvertakeTheWriteAreAChange() {
        Request watched = watchingAfterAPause(Duration.ofMillis(100));
        CompletableFuture<Response> first = cluster.send(leader, watched);
        cluster.run(20);
        cluster.ask(cluster.attempt(SET_LOCK));
        cluster.ask(cluster.attempt(Step.delete(LOCK)));

        assertThat(first).isNotDone();
        assertThat(settle(watched, first).applied()).isFalse();
    }

    @Test
    void aWriteThatIsAheadInTheLogButStampedBeforeTheTimestampIsNoChange() {
        leader.holdWriter();
        cluster.send(leader, cluster.attempt(Step.put(GUARDED.key(), new byte[1])));
        cluster.run(20);
        Request watched = guardedSince(leader.ranges.now());
        CompletableFuture<Response> first = cluster.send(leader, watched);
        cluster.run(20);
        leader.releaseWriter();

        assertThat(settle(watched, first).applied()).isTrue();
    }

    @Test
    void aTimestampInTheFutureIsRefused() {
        Response outcome = cluster.ask(
                guardedSince(leader.ranges.now() + Duration.ofHours(1).toNanos()));

        assertThat(outcome)
                .isInstanceOfSatisfying(
                        Response.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.FUTURE));
        assertThat(cluster.get("{t}n")).isEqualTo("before");
    }

    @Test
    void writesThatLeaveTheKeyAbsentDoNotDelayIt() {
        leader.holdWriter();
        cluster.send(leader, cluster.attempt(Step.put(Key.of("{t}other"), new byte[1])));
        cluster.send(leader, cluster.attempt(new Step.Set(LOCK, null, Step.When.IF_PRESENT, null, false)));
        cluster.run(20);
        CompletableFuture<Response> first = cluster.send(leader, watching());
        cluster.run(20);
        leader.releaseWriter();

        assertThat(((Response.Written) cluster.await(first)).applied()).isTrue();
    }

    @Test
    void aWriteOfTheKeyThatIsBoundToFailDoesNotDelayIt() {
        leader.holdWriter();
        cluster.send(leader, failing());
        cluster.run(20);
        CompletableFuture<Response> first = cluster.send(leader, watching());
        cluster.run(20);
        leader.releaseWriter();

        assertThat(cluster.await(first)).isInstanceOf(Response.Written.class);
        assertThat(cluster.get("{t}n")).isEqualTo("guarded");
    }

    @Test
    void laterWritesOfTheKeyWaitForTheirTurn() {
        leader.holdWriter();
        cluster.send(leader, failing());
        cluster.run(20);
        CompletableFuture<Response> watched = cluster.send(leader, watching());
        cluster.run(20);
        CompletableFuture<Response> later = cluster.send(leader, cluster.attempt(SET_LOCK));
        cluster.run(20);
        leader.releaseWriter();

        Response.Written first = (Response.Written) cluster.await(watched);
        assertThat(first.applied()).isTrue();
        assertThat(((Response.Written) cluster.await(later)).timestamp()).isGreaterThan(first.timestamp());
    }

    @Test
    void twoThatWaitAndWriteTheKeyDoNotHoldEachOtherUp() {
        Write taking = new Write(unchanged(), List.of(SET_LOCK), false);
        Request other = new Request.Attempt(10, 1, 0, leader.ranges.now(), 0, new long[0], taking);
        leader.holdWriter();
        cluster.send(leader, failing());
        cluster.run(20);
        CompletableFuture<Response> first = cluster.send(leader, with(taking, 0));
        cluster.run(20);
        CompletableFuture<Response> second = cluster.send(leader, other);
        cluster.run(20);
        leader.releaseWriter();

        assertThat(((Response.Written) cluster.await(first)).applied()).isTrue();
        assertThat(settle(other, second).applied()).isFalse();
    }

    @Test
    void aRetryThatMeetsItsOwnFirstAttemptGetsThatOnesAnswer() {
        Request watched = with(new Write(unchanged(), List.of(SET_LOCK), false), 0);
        leader.holdWriter();
        CompletableFuture<Response> first = cluster.send(leader, watched);
        cluster.run(20);
        CompletableFuture<Response> second = cluster.send(leader, watched);
        cluster.run(20);
        leader.releaseWriter();

        assertThat(settle(watched, second)).isEqualTo(cluster.await(first)).matches(Response.Written::applied);
    }

    @Test
    void theSizeOfWatchedValuesDoesNotMatter() {
        List<Condition> conditions = new ArrayList<>();
        for (int i = 0; i < 5; i++) {
            long written = cluster.put("{t}" + i, "x".repeat(Limits.VALUE_BYTES_MAX));
            conditions.add(new Condition.UnchangedSince(Key.of("{t}" + i), written));
        }

        Response outcome = cluster.ask(with(new Write(conditions, List.of(GUARDED), false), 0));

        assertThat(outcome)
                .isInstanceOfSatisfying(
                        Response.Written.class,
                        written -> assertThat(written.applied()).isTrue());
    }

    /** Sends the write again, as a client does, until it has an outcome. */
    private Response.Written settle(Request write, CompletableFuture<Response> first) {
        Response response = cluster.await(first);
        for (int tries = 0; tries < 10 && response instanceof Response.Redirect; tries++) {
            cluster.run(10);
            response = cluster.ask(write);
        }
        return (Response.Written) response;
    }

    private Request failing() {
        Write write = new Write(List.of(new Condition.HasVersion(GUARDED.key(), 0)), List.of(SET_LOCK), false);
        return new Request.Attempt(9, 1, 0, leader.ranges.now(), 0, new long[0], write);
    }

    private Request guardedSince(long timestamp) {
        return with(
                new Write(List.of(new Condition.UnchangedSince(GUARDED.key(), timestamp)), List.of(GUARDED), false), 0);
    }

    private Request watching() {
        return with(new Write(unchanged(), List.of(GUARDED), false), 0);
    }

    /** Its keys are read at once, but it must be stamped above a time that is yet to come. */
    private Request watchingAfterAPause(Duration pause) {
        return with(new Write(unchanged(), List.of(GUARDED), false), leader.ranges.now() + pause.toNanos());
    }

    private List<Condition> unchanged() {
        return List.of(new Condition.UnchangedSince(LOCK, since));
    }

    private Request with(Write write, long after) {
        return new Request.Attempt(8, 1, 0, leader.ranges.now(), after, new long[0], write);
    }
}
