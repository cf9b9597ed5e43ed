package io.stillframe.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Now;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientRetryTest extends ModelTestBase {
    private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

    @ParameterizedTest
    @ValueSource(strings = {"killed", "frozen", "powerless", "mute"})
    void aFailoverCostsUnderTwoSecondsAndNoError(String fate) {
        switch (fate) {
            case "killed" -> cluster.node(1).kill();
            case "frozen" -> cluster.node(1).pause(60 * SECOND_NANOS);
            case "powerless" -> cluster.node(1).cutPower();
            default ->
                cluster.interceptor = (node, request, reply) -> {
                    if (node != 1) {
                        reply.accept(cluster.answer(node, request));
                    }
                };
        }
        long startNanos = simulator.nowNanos();
        simulator.after(1_300_000_000, () -> cluster.lead("key", 2));

        assertThat(await(Futures.all(increments(500)))).isEqualTo(oneTo(500));
        assertThat(since(startNanos)).isLessThan(Duration.ofMillis(1_500));
        assertThat(cluster.count(Request.Time.class)).as("probes").isLessThan(100);
    }

    @Test
    void aSlowLeaderIsSentNothingTwice() {
        cluster.interceptor = (node, request, reply) -> {
            Response response = cluster.answer(node, request);
            simulator.after(request instanceof Request.Attempt ? 8 * SECOND_NANOS : 0, () -> reply.accept(response));
        };

        assertThat(await(Futures.all(increments(200)))).isEqualTo(oneTo(200));
        assertThat(cluster.count(Request.Attempt.class)).isEqualTo(200);
    }

    @Test
    void aLeaderThatPausesIsSentNothingTwice() {
        cluster.node(1).pause(3 * SECOND_NANOS);

        assertThat(await(Futures.all(increments(200)))).isEqualTo(oneTo(200));
        assertThat(cluster.count(Request.Attempt.class)).isEqualTo(200);
    }

    @Test
    void refusalsOnAHotKeyCauseNoStorm() {
        long recoveryNanos = simulator.nowNanos() + SECOND_NANOS;
        cluster.interceptor = (node, request, reply) -> reply.accept(
                simulator.nowNanos() < recoveryNanos ? failure(ErrorCode.OVERLOADED) : cluster.answer(node, request));

        assertThat(await(Futures.all(increments(5_000)))).isEqualTo(oneTo(5_000));
        assertThat(cluster.count(Request.Attempt.class)).isLessThan(10_100);
    }

    @Test
    void oneRefusalDoesNotMakeEveryLaterWriteRetry() {
        onAttempt(10, reply -> reply.accept(failure(ErrorCode.OVERLOADED)));
        List<CompletableFuture<Long>> sums = new ArrayList<>();
        for (int i = 0; i < 5_000; i++) {
            sums.add(client.increment(KEY, 1));
            simulator.runFor(Duration.ofNanos(50_000));
        }

        assertThat(await(Futures.all(sums))).isEqualTo(oneTo(5_000));
        assertThat(cluster.count(Request.Attempt.class)).isLessThan(5_500);
    }

    @Test
    void writesApplyOnceAndInOrderWhateverGoesWrong() {
        for (long seed = 0; seed < 200; seed++) {
            start(seed);
            cluster.interceptor = this::misbehave;
            List<CompletableFuture<Long>> sums = new ArrayList<>();
            for (int burst = 0; burst < 30; burst++) {
                sums.addAll(increments(10));
                simulator.runFor(Duration.ofNanos(simulator.between(Duration.ofNanos(10_000), Duration.ofMillis(300))));
                simulator.network().breakConnections(0.1);
                if (simulator.chance(0.2)) {
                    cluster.lead("key", simulator.pick(List.of(1, 2, 3)));
                }
            }

            assertThat(await(Futures.all(sums))).as("seed %d", seed).isEqualTo(oneTo(300));
            assertThat(cluster.history).as("seed %d", seed).hasSize(300);
        }
    }

    @Test
    void aWriteThatWasNeverAcceptedEndsAsUnavailable() {
        cluster.lead("key", 0);

        assertThat(refusalOf(client.put(KEY, bytes("v")))).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void noRefusalClaimsThatAnUnansweredWriteDidNothing() {
        for (ErrorCode later : List.of(
                ErrorCode.TOOLARGE,
                ErrorCode.UNAVAILABLE,
                ErrorCode.OVERLOADED,
                ErrorCode.RESTORING,
                ErrorCode.ISSUED_TOO_LONG_AGO)) {
            start(1);
            cluster.interceptor = (node, request, reply) -> reply.accept(
                    request instanceof Request.Attempt
                            ? failure(cluster.count(Request.Attempt.class) == 1 ? ErrorCode.UNKNOWN : later)
                            : cluster.answer(node, request));

            assertThat(refusalOf(client.put(KEY, bytes("v")))).as("%s", later).isEqualTo(ErrorCode.UNKNOWN);
        }
    }

    @Test
    void aRangesWordThatAWriteHasExpiredSettlesAnUnansweredAttempt() {
        cluster.interceptor = (node, request, reply) -> reply.accept(
                request instanceof Request.Attempt
                        ? failure(cluster.count(Request.Attempt.class) == 1 ? ErrorCode.UNKNOWN : ErrorCode.EXPIRED)
                        : cluster.answer(node, request));
        Write write = new Write(List.of(), List.of(Step.delete(KEY)), false, 5);

        assertThat(refusalOf(client.write(write))).isEqualTo(ErrorCode.EXPIRED);
        assertThat(cluster.received.getLast())
                .isInstanceOfSatisfying(
                        Request.Attempt.class,
                        attempt -> assertThat(attempt.write().deadline()).isEqualTo(5));
    }

    @Test
    void aWriteInFlightAtTheDeadlineIsUnknownButAReadIsUnavailable() {
        cluster.interceptor = (_, _, _) -> {};

        assertThat(refusalOf(client.put(KEY, bytes("v")))).isEqualTo(ErrorCode.UNKNOWN);
        assertThat(refusalOf(client.get(KEY))).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void aRefusedWriteDoesNotHoldUpTheNextOnItsKey() {
        onAttempt(2, reply -> reply.accept(failure(ErrorCode.RESTORING)));
        List<CompletableFuture<Long>> sums = increments(3);

        assertThat(refusalOf(sums.get(1))).isEqualTo(ErrorCode.RESTORING);
        assertThat(await(sums.get(2))).isEqualTo(2);
    }

    @Test
    void aJumpOfTheClusterClockFailsNoWrite() {
        cluster.clockOffsetNanos += Duration.ofHours(3).toNanos();

        assertThat(await(Futures.all(increments(50)))).isEqualTo(oneTo(50));
    }

    @Test
    void anEstimateThatRanAheadOfTheClusterFailsNoWrite() {
        cluster.clockOffsetNanos -= Duration.ofMinutes(5).toNanos();

        assertThat(await(Futures.all(increments(50)))).isEqualTo(oneTo(50));
    }

    @Test
    void aConnectionOpenedBeforeTheClusterHadAClockCanStillSettleAWrite() {
        cluster.clockOffsetNanos += Duration.ofDays(20_000).toNanos();
        await(client.call("n2:7000", new Now(), Duration.ofSeconds(1)));
        onAttempt(1, reply -> reply.accept(failure(ErrorCode.UNKNOWN)));

        assertThat(await(client.increment(KEY, 1))).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, -1})
    void aWatchSinceTimeZeroIsRefusedWithTheRemedy(long since) {
        Write write =
                new Write(List.of(new Condition.UnchangedSince(KEY, since)), List.of(Step.put(KEY, bytes("v"))), false);

        CompletableFuture<Response.Written> outcome = client.write(write);

        assertThat(refusalOf(outcome)).isEqualTo(ErrorCode.ERR);
        assertThat(outcome.exceptionNow()).hasMessageContainingAll("'key'", "snapshot(keys)");
        assertThat(cluster.received).isEmpty();
    }

    @Test
    void aWriteWhoseConditionIsInTheFutureIsNotRetried() {
        onAttempt(1, reply -> reply.accept(failure(ErrorCode.FUTURE)));
        Condition ahead = new Condition.UnchangedSince(KEY, cluster.now() + 3600 * SECOND_NANOS);

        assertThat(refusalOf(client.write(new Write(List.of(ahead), List.of(Step.delete(KEY)), false))))
                .isEqualTo(ErrorCode.FUTURE);
    }

    @Test
    void aWriteTellsItsNodeWhenItWasFirstSent() {
        long before = cluster.now();
        onAttempt(1, reply -> simulator.after(300_000_000, () -> reply.accept(failure(ErrorCode.UNKNOWN))));

        await(client.increment(KEY, 1));

        assertThat(cluster.received.stream().filter(Request.Attempt.class::isInstance))
                .hasSize(2)
                .extracting(attempt -> ((Request.Attempt) attempt).firstSentAt())
                .allSatisfy(time -> assertThat(time).isBetween(before - 10_000_000, before + 10_000_000));
    }

    @Test
    void aWriteCarriesTheHighestTimestampSeen() {
        long seen = cluster.put("other", "v");
        await(client.get(Key.of("other")));
        await(client.put(KEY, bytes("v")));

        assertThat(((Request.Attempt) cluster.received.getLast()).after()).isEqualTo(seen);
    }

    @Test
    void lastingOverloadIsReportedLongBeforeTheDeadline() {
        cluster.interceptor = (_, _, reply) -> reply.accept(failure(ErrorCode.OVERLOADED));
        long startNanos = simulator.nowNanos();

        assertThat(refusalOf(client.put(KEY, bytes("v")))).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(since(startNanos)).isLessThan(Duration.ofSeconds(3));
    }

    @Test
    void whatIsOutstandingIsBounded() {
        client = new AsyncClient(process, process.newLoop("small"), OPTIONS.withOutstandingBytesMax(100_000));
        CompletableFuture<Long> first = client.put(KEY, new byte[60_000]);

        assertThat(refusalOf(client.put(KEY, new byte[60_000]))).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(await(client.put(KEY, new byte[0]))).isGreaterThan(await(first));
        assertThat(await(client.put(KEY, new byte[60_000]))).isPositive();
    }

    @Test
    void closingFailsWhatIsOutstandingAndWhatComesLater() {
        cluster.interceptor = (_, _, _) -> {};
        CompletableFuture<Long> sent = client.put(KEY, bytes("v"));
        simulator.runFor(Duration.ofMillis(100));
        client.close();

        assertThat(refusalOf(sent)).isEqualTo(ErrorCode.UNKNOWN);
        assertThat(refusalOf(client.put(KEY, bytes("v")))).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(refusalOf(client.now())).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void aStuckWriteMakesNoOtherRangeKeepItsReceipts() {
        Key healthy = Key.of("z");
        cluster.split("m", 2);
        await(client.get(healthy));
        cluster.interceptor = (node, request, reply) -> {
            if (node == 2) {
                reply.accept(cluster.answer(node, request));
            }
        };
        CompletableFuture<Long> stuck = client.put(KEY, bytes("v"));

        for (int i = 0; i < 10; i++) {
            await(client.put(healthy, bytes(i)));
        }

        assertThat(stuck).isNotDone();
        assertThat(cluster.received)
                .filteredOn(request -> request instanceof Request.Attempt
                        && request.routingKey().equals(healthy))
                .hasSize(10)
                .allMatch(request -> request instanceof Request.Attempt sent && sent.settledBelow() == sent.sequence());
    }

    private void misbehave(int node, Request request, Consumer<Response> reply) {
        if (simulator.chance(0.01)) {
            reply.accept(failure(ErrorCode.UNAVAILABLE));
        } else if (simulator.chance(0.01)) {
            // Applied late, or never.
            simulator.after(
                    simulator.between(Duration.ofNanos(1), Duration.ofSeconds(1)), () -> cluster.answer(node, request));
            reply.accept(failure(ErrorCode.UNKNOWN));
        } else {
            Response response = cluster.answer(node, request);
            simulator.after(simulator.between(Duration.ofNanos(1), Duration.ofMillis(5)), () -> reply.accept(response));
        }
    }

    private void onAttempt(int number, Consumer<Consumer<Response>> instead) {
        int[] attempts = {0};
        cluster.interceptor = (node, request, reply) -> {
            if (request instanceof Request.Attempt && ++attempts[0] == number) {
                instead.accept(reply);
            } else {
                reply.accept(cluster.answer(node, request));
            }
        };
    }

    private List<CompletableFuture<Long>> increments(int count) {
        return LongStream.range(0, count)
                .mapToObj(_ -> client.increment(KEY, 1))
                .toList();
    }

    private static List<Long> oneTo(int last) {
        return LongStream.rangeClosed(1, last).boxed().toList();
    }

    private static Response failure(ErrorCode code) {
        return new Response.Failure(code, "as the test asked");
    }
}
