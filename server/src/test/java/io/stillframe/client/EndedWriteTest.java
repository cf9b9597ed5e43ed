package io.stillframe.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a write may still do once its caller has stopped waiting for it. */
class EndedWriteTest extends ModelTestBase {
    @ParameterizedTest
    @ValueSource(ints = {300, 2_000, 20_000, 45_000})
    void noAttemptLandsAfterUnknown(int timeoutMillis) {
        useTimeout(Duration.ofMillis(timeoutMillis));
        cluster.interceptor = (_, _, _) -> {};

        assertThat(refusalOf(client.increment(KEY, 1))).isEqualTo(ErrorCode.UNKNOWN);

        deliverDelayedAttempts();
        assertThat(cluster.history).isEmpty();
    }

    @Test
    void noAttemptLandsAfterUnknownOnceTheClusterHasRestartedWithSlowClocks() {
        rebootAllWithSlowClocks();
        await(client.get(KEY));
        cluster.interceptor = (_, _, _) -> {};

        assertThat(refusalOf(client.increment(KEY, 1))).isEqualTo(ErrorCode.UNKNOWN);

        deliverDelayedAttempts();
        assertThat(cluster.history).isEmpty();
    }

    @Test
    void norDoesOneOfAWriteThatWasUnderWayAtThatRestart() {
        cluster.interceptor = (node, request, reply) -> {
            if (!(request instanceof Request.Attempt)) {
                reply.accept(cluster.answer(node, request));
            }
        };
        CompletableFuture<Long> sum = client.increment(KEY, 1);
        simulator.runFor(Duration.ofSeconds(1));
        rebootAllWithSlowClocks();
        int receivedBefore = cluster.received.size();
        long restartNanos = simulator.nowNanos();

        assertThat(refusalOf(sum)).isEqualTo(ErrorCode.UNKNOWN);

        assertThat(since(restartNanos)).isLessThan(OPTIONS.timeout());
        // What was sent to the nodes before has died with them.
        List<Request> sentSince = cluster.received.subList(receivedBefore, cluster.received.size());
        assertThat(sentSince).isNotEmpty().allSatisfy(request -> cluster.answer(1, request));
        assertThat(cluster.history).isEmpty();
    }

    @Test
    void norDoesOneOnAConnectionThatTookLongerToOpenThanTheClocksAreSlow() {
        ModelCluster.ADDRESSES.forEach(cluster::move);
        cluster.clockOffsetNanos -= Duration.ofSeconds(3).toNanos();
        ModelCluster.ADDRESSES
                .keySet()
                .forEach(id -> cluster.node(id).pause(Duration.ofSeconds(5).toNanos()));
        await(client.get(KEY));
        cluster.interceptor = (_, _, _) -> {};

        assertThat(refusalOf(client.increment(KEY, 1))).isEqualTo(ErrorCode.UNKNOWN);

        deliverDelayedAttempts();
        assertThat(cluster.history).isEmpty();
    }

    @Test
    void norDoesOneToANodeWhoseClockWasSetBackWhileItsConnectionStayedOpen() {
        cluster.clockOffsetNanos -= Duration.ofSeconds(8).toNanos();
        await(client.get(KEY));
        cluster.interceptor = (_, _, _) -> {};

        assertThat(refusalOf(client.increment(KEY, 1))).isEqualTo(ErrorCode.UNKNOWN);

        deliverDelayedAttempts();
        assertThat(cluster.history).isEmpty();
    }

    /** The first lag is that of a healthy node with a bad link, and the second that of one that has just started. */
    @ParameterizedTest
    @ValueSource(longs = {1_200, 900_000})
    void aRetryGetsThroughToANodeThatWasBehindWhenItGreeted(long lagMillis) {
        cluster.interceptor = (_, _, _) -> {};
        CompletableFuture<Long> sum = client.increment(KEY, 1);
        simulator.runFor(Duration.ofMillis(100));
        ModelCluster.ADDRESSES.forEach(cluster::move);
        cluster.clockOffsetNanos -= Duration.ofMillis(lagMillis).toNanos();
        cluster.interceptor = (_, _, reply) -> reply.accept(new Response.Redirect(null));
        simulator.runFor(Duration.ofSeconds(2));

        cluster.clockOffsetNanos += Duration.ofMillis(lagMillis - 1_200).toNanos();
        cluster.interceptor = (node, request, reply) -> reply.accept(cluster.answer(node, request));

        assertThat(await(sum)).isEqualTo(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"DISK_FULL", "TOOLARGE", "NOPERM"})
    void aRefusedRetryDoesNotEndAWriteThatMayStillLand(ErrorCode refusal) {
        cluster.interceptor = (node, request, reply) -> reply.accept(
                request instanceof Request.Attempt
                        ? new Response.Failure(
                                cluster.count(Request.Attempt.class) == 1 ? ErrorCode.UNKNOWN : refusal, "")
                        : cluster.answer(node, request));

        assertThat(refusalOf(client.increment(KEY, 1))).isEqualTo(ErrorCode.UNKNOWN);

        deliverDelayedAttempts();
        assertThat(cluster.history).isEmpty();
    }

    @Test
    void aRetryThatIsToldTheRecordedOutcomeEndsAtOnce() {
        cluster.interceptor = (node, request, reply) -> {
            Response outcome = cluster.count(Request.Attempt.class) == 1
                    ? new Response.Failure(ErrorCode.UNKNOWN, "")
                    : Response.Failure.WRITE_RETURNS_TOO_MUCH;
            reply.accept(request instanceof Request.Attempt ? outcome : cluster.answer(node, request));
        };

        assertThat(refusalOf(client.increment(KEY, 1))).isEqualTo(ErrorCode.TOOLARGE);

        assertThat(cluster.count(Request.Attempt.class)).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 3_600})
    void noAttemptLandsAfterItsClientWasClosed(int timeoutSeconds) {
        useTimeout(Duration.ofSeconds(timeoutSeconds));
        cluster.interceptor = (_, _, _) -> {};
        CompletableFuture<Long> put = client.put(KEY, bytes("late"));
        simulator.runFor(Duration.ofMillis(100));

        client.close();
        assertThat(refusalOf(put)).isEqualTo(ErrorCode.UNKNOWN);

        deliverDelayedAttempts();
        assertThat(cluster.history).isEmpty();
    }

    @Test
    void closingSeesASentWriteThroughAFailoverAndDropsTheRest() {
        cluster.node(1).pause(Duration.ofMinutes(1).toNanos());
        CompletableFuture<Long> sent = client.put(KEY, bytes("sent"));
        CompletableFuture<?> read = client.get(KEY);
        simulator.runFor(Duration.ofMillis(100));

        CompletableFuture<Void> drained = client.drain();
        CompletableFuture<Long> late = client.put(KEY, bytes("late"));
        assertThat(refusalOf(read)).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(refusalOf(late)).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(drained).isNotDone();

        cluster.lead("key", 2);
        await(drained);
        assertThat(sent).isCompleted();
        assertThat(cluster.history).map(ModelTestBase::text).containsExactly("sent");
    }

    @Test
    void aWriteExpiresOneTimeoutAfterItsCallerMayHaveLeft() {
        cluster.interceptor = (_, _, _) -> {};
        long leftNanos = simulator.nowNanos();
        simulator.runFor(OPTIONS.timeout().minusSeconds(5));
        client.writeFor(
                () -> simulator.nowNanos() - leftNanos,
                new Write(List.of(), List.of(Step.put(KEY, bytes("old"))), false));

        simulator.runFor(Duration.ofSeconds(5));

        deliverDelayedAttempts();
        assertThat(cluster.history).isEmpty();
    }

    @Test
    void aClientThatWasIdleForHoursStillRidesOutALostAnswer() {
        useTimeout(Duration.ofSeconds(2));
        simulator.runFor(Duration.ofHours(5));
        cluster.interceptor = (node, request, reply) -> {
            Response response = cluster.answer(node, request);
            boolean lost = request instanceof Request.Attempt && cluster.count(Request.Attempt.class) == 1;
            reply.accept(lost ? new Response.Failure(ErrorCode.UNKNOWN, "") : response);
        };

        assertThat(await(client.increment(KEY, 1))).isEqualTo(1);
    }

    @Test
    void theFirstWriteToANodeThatDidNotKnowTheTimeWhenLastHeardRidesOutALostAnswer() {
        long unknownNanos = Duration.ofMinutes(5).toNanos();
        ModelCluster.ADDRESSES.forEach(cluster::move);
        cluster.clockOffsetNanos -= unknownNanos;
        await(client.get(KEY));
        simulator.runFor(Duration.ofSeconds(5));
        cluster.clockOffsetNanos += unknownNanos;
        simulator.runFor(Duration.ofSeconds(5));
        cluster.interceptor = (node, request, reply) -> {
            boolean lost = request instanceof Request.Attempt && cluster.count(Request.Attempt.class) == 1;
            reply.accept(lost ? new Response.Failure(ErrorCode.UNKNOWN, "") : cluster.answer(node, request));
        };

        assertThat(await(client.increment(KEY, 1))).isEqualTo(1);
    }

    @Test
    void aCancelledWriteIsRetriedWithItsOwnBytes() {
        cluster.interceptor = (_, _, reply) -> reply.accept(new Response.Failure(ErrorCode.UNKNOWN, ""));
        byte[] value = bytes("ada");
        CompletableFuture<Long> put = client.put(KEY, value);
        simulator.runFor(Duration.ofMillis(100));

        put.cancel(false);
        System.arraycopy(bytes("bob"), 0, value, 0, value.length);
        cluster.interceptor = (node, request, reply) -> reply.accept(cluster.answer(node, request));
        simulator.runFor(Duration.ofSeconds(2));

        assertThat(cluster.history).map(ModelTestBase::text).containsExactly("ada");
    }

    @Test
    void aWriteWhoseCallerHasGoneBeforeAnyLeaderTookItIsDropped() {
        cluster.interceptor = (_, _, reply) -> reply.accept(new Response.Redirect(null));
        AtomicBoolean connected = new AtomicBoolean(true);
        CompletableFuture<Response.Written> put = client.writeFor(
                () -> connected.get() ? 0 : Long.MAX_VALUE,
                new Write(List.of(), List.of(Step.put(KEY, bytes("old"))), false));
        simulator.runFor(Duration.ofMillis(500));

        connected.set(false);
        cluster.interceptor = (node, request, reply) -> reply.accept(cluster.answer(node, request));

        assertThat(refusalOf(put)).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(cluster.history).isEmpty();
    }

    @Test
    void aWriteThatIsCancelledBeforeAnyLeaderTookItIsDropped() {
        cluster.lead("key", 0);
        CompletableFuture<Long> put = client.put(KEY, bytes("v"));
        simulator.runFor(Duration.ofMillis(100));

        put.cancel(false);
        cluster.lead("key", 2);
        await(client.put(KEY, bytes("next")));

        assertThat(cluster.history).map(ModelTestBase::text).containsExactly("next");
    }

    @Test
    void reusingTheKeyOfAFinishedWriteDoesNotReorderLaterOnes() {
        cluster.interceptor = (node, request, reply) -> simulator.after(
                request instanceof Request.Attempt attempt && attempt.sequence() == 2 ? 100_000_000 : 0,
                () -> reply.accept(cluster.answer(node, request)));
        byte[] array = bytes("key");
        CompletableFuture<Long> first = client.put(Key.of(array), bytes("first"));
        CompletableFuture<Long> second = client.put(KEY, bytes("second"));

        await(first);
        array[0]++;
        await(client.put(KEY, bytes("third")));
        await(second);

        assertThat(cluster.history).map(ModelTestBase::text).containsExactly("first", "second", "third");
    }

    private void rebootAllWithSlowClocks() {
        ModelCluster.ADDRESSES.forEach(cluster::move);
        cluster.clockOffsetNanos -= Duration.ofSeconds(8).toNanos();
    }

    private void useTimeout(Duration timeout) {
        client = new AsyncClient(process, process.newLoop("timed"), OPTIONS.withTimeout(timeout));
        await(client.get(KEY));
    }

    private void deliverDelayedAttempts() {
        List<Request> attempts = cluster.received.stream()
                .filter(Request.Attempt.class::isInstance)
                .toList();
        assertThat(attempts).isNotEmpty();
        attempts.forEach(attempt -> cluster.answer(1, attempt));
    }
}
