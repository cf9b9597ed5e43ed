package io.stillframe.range;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Lifetime;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Stories of a key that expires. The keys "a", "m" and "x" lie in three ranges, which nodes 1, 2 and 3 lead. */
class ExpiryTest {
    private static final Key A = Key.of("a");
    private static final Key M = Key.of("m");
    private static final Key X = Key.of("x");
    private static final byte[] TEN = "10".getBytes(UTF_8);
    private static final long SECOND = 1_000_000_000;
    private static final Lifetime A_SECOND = Lifetime.of(Duration.ofSeconds(1));

    private final TestCluster cluster = new TestCluster();
    private long sequence;
    private long deadline;

    @BeforeEach
    void putKeyThatExpires() {
        cluster.change("m", cluster.splitAt("m"));
        cluster.change("x", cluster.splitAt("x"));
        cluster.moveLease("m", 2);
        cluster.moveLease("x", 3);
        deadline = write(List.of(), Step.put(A, TEN, A_SECOND)).timestamp() + SECOND;
    }

    @Test
    void aKeyLastsExactlyUntilItsDeadline() {
        cluster.run(900);
        assertThat(cluster.get("a")).isEqualTo("10");
        cluster.run(100);

        assertThat(cluster.get("a")).isNull();
        assertThat(asOf(deadline - 1).expires()).isEqualTo(deadline);
        assertThat(asOf(deadline).isLive()).isFalse();
    }

    @Test
    void aGetPastTheDeadlineWaitsForATransactionThatProlongedTheKeyInTime() {
        cluster.delayRequests(request -> request instanceof Request.Resolve || request instanceof Request.Inquire);
        cluster.send(cluster.node(2), acrossRanges(Step.expire(A, Lifetime.UNLIMITED)));
        cluster.run(1_200);

        CompletableFuture<Response> get = cluster.send(cluster.node(1), TestCluster.latest("a"));
        cluster.run(100);
        cluster.delayRequests(_ -> false);

        assertThat(((Response.Values) cluster.await(get)).versions().getFirst().value())
                .isEqualTo(TEN);
    }

    @Test
    void aVoteThatRestedOnAKeyDoesNotOutlastIt() {
        Response.Written written = commitLate(new Step.Increment(A, 1));

        assertThat(new String(written.results().getFirst().value(), UTF_8)).isEqualTo("1");
        assertThat(asOf(written.timestamp())).isEqualTo(new Version(A, written.timestamp(), "1".getBytes(UTF_8)));
    }

    @Test
    void aPreparedLifetimeCountsFromTheCommitEvenAfterARestart() {
        cluster.delayRequests(request -> request.routingKey().equals(X));
        CompletableFuture<Response> answer = cluster.send(cluster.node(2), acrossRanges(Step.put(A, TEN, A_SECOND)));
        cluster.run(200);
        cluster.node(1).store.flush();
        cluster.restart(1);
        cluster.run(1_500);
        cluster.delayRequests(_ -> false);
        long commit = ((Response.Written) cluster.await(answer)).timestamp();
        cluster.run(5_000);

        assertThat(cluster.node(1).store.latest(A)).isEqualTo(new Version(A, commit, TEN, commit + SECOND));
    }

    @Test
    void aComparisonOfDeadlinesIsRightAtTheCommit() {
        write(List.of(), Step.expire(A, Lifetime.until(deadline + 10 * SECOND)));

        Response.Written written =
                commitLate(new Step.Expire(A, Lifetime.of(Duration.ofSeconds(10)), Step.Expire.Only.IF_LATER));

        assertThat(asOf(written.timestamp()).expires()).isEqualTo(written.timestamp() + 10 * SECOND);
    }

    @Test
    void expiryAfterAWatchIsAChangeAndExpiryBeforeItIsNot() {
        cluster.run(1_100);

        assertThat(isUnchangedSince(deadline - 1)).isFalse();
        assertThat(isUnchangedSince(deadline)).isTrue();
    }

    @Test
    void everyReplicaOfAnIdleRangeCollectsAnExpiredKey() {
        cluster.run(1_100);
        IntStream.rangeClosed(1, 3).forEach(id -> cluster.node(id).store.raiseGcThreshold(deadline));

        cluster.await(
                "the key to be collected",
                () -> IntStream.rangeClosed(1, 3)
                        .allMatch(id -> cluster.node(id).store.collectedVersions() == 1));
        assertThat(isUnchangedSince(deadline - 1)).isFalse();
    }

    @Test
    void aReplicaThatLagsKeepsAnExpiredKeyForTheWritesThatStillSawIt() {
        cluster.run(300);
        cluster.cutOff(3);
        long timestamp = write(List.of(), Step.expire(A, Lifetime.UNLIMITED)).timestamp();
        cluster.run(1_000);
        cluster.node(3).store.raiseGcThreshold(deadline);
        cluster.run(5_000);
        cluster.node(3).store.flush();
        cluster.restart(3);

        cluster.heal();
        cluster.run(5_000);

        assertThat(cluster.node(3).store.latest(A)).isEqualTo(new Version(A, timestamp, TEN));
    }

    @Test
    void aSmallWriteCannotRewriteMoreThanALargeOneCouldWrite() {
        List<Key> keys = IntStream.range(0, 5)
                .mapToObj(number -> Key.of("{big}" + number))
                .toList();
        keys.forEach(key -> write(List.of(), Step.put(key, new byte[Limits.VALUE_BYTES_MAX])));
        List<Step> expiries =
                keys.stream().map(key -> Step.expire(key, A_SECOND)).toList();

        assertThat(((Response.Failure) cluster.ask(attempt(new Write(List.of(), expiries, false)))).code())
                .isEqualTo(ErrorCode.TOOLARGE);
        assertThat(((Response.Failure) cluster.ask(cluster.attempt(new Step.Append(keys.getFirst(), TEN)))).message())
                .contains("over 4 MiB");
    }

    /** Its part in the range of "a" is prepared at once, and the last vote comes a second and a half later. */
    private Response.Written commitLate(Step step) {
        cluster.delayRequests(request -> request.routingKey().equals(X));
        CompletableFuture<Response> answer = cluster.send(cluster.node(2), acrossRanges(step));
        cluster.run(1_500);
        cluster.delayRequests(_ -> false);
        return (Response.Written) cluster.await(answer);
    }

    private boolean isUnchangedSince(long timestamp) {
        return write(List.of(new Condition.UnchangedSince(A, timestamp)), new Step.Read(A))
                .applied();
    }

    private Version asOf(long timestamp) {
        return ((Response.Values) cluster.ask(new Request.Get(List.of(A), timestamp)))
                .versions()
                .getFirst();
    }

    private Response.Written write(List<Condition> conditions, Step step) {
        return (Response.Written) cluster.ask(attempt(new Write(conditions, List.of(step), false)));
    }

    private Request.Attempt acrossRanges(Step step) {
        return attempt(new Write(List.of(), List.of(step, Step.put(M, TEN), Step.put(X, TEN)), false).withAnchor(M));
    }

    private Request.Attempt attempt(Write write) {
        return new Request.Attempt(8, ++sequence, 0, cluster.node(2).ranges.now(), 0, new long[0], write);
    }
}
