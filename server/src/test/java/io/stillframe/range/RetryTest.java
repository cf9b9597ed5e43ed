package io.stillframe.range;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import io.stillframe.range.peer.PeerMessage;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetryTest {
    private final TestCluster cluster = new TestCluster();
    private final Request.Attempt increment = cluster.attempt(new Step.Increment(Key.of("z"), 5));

    @Test
    void aRetryIsNotAppliedAgainAfterASplitAMergeACopyOrARestart() {
        long timestamp = ((Response.Written) cluster.ask(increment)).timestamp();

        cluster.change("", cluster.splitAt("m"));
        assertAnsweredFromTheReceipt(timestamp);
        cluster.change("", new RangeChange.Merge(Key.of("m")));
        assertAnsweredFromTheReceipt(timestamp);
        cluster.addVoter("z", 4);
        cluster.moveLease("z", 4);
        assertAnsweredFromTheReceipt(timestamp);
        for (int node = 1; node <= 4; node++) {
            cluster.restart(node);
        }
        assertAnsweredFromTheReceipt(timestamp);
    }

    @Test
    void aWriteToTheRightHalfIsNotAppliedAgainAfterAMerge() {
        cluster.change("", cluster.splitAt("m"));
        long timestamp = ((Response.Written) cluster.ask(increment)).timestamp();

        cluster.change("", new RangeChange.Merge(Key.of("m")));

        assertAnsweredFromTheReceipt(timestamp);
    }

    @Test
    void aReceiptOutlivesAFlushAndARestart() {
        long timestamp = ((Response.Written) cluster.ask(increment)).timestamp();
        cluster.run(100);
        for (int node = 1; node <= 3; node++) {
            cluster.node(node).store.flush();
            cluster.restart(node);
        }

        assertAnsweredFromTheReceipt(timestamp);
    }

    @Test
    void aWriteThatReturnsTooMuchIsRefusedForGood() {
        Key key = Key.of("z");
        cluster.ask(cluster.attempt(Step.put(key, new byte[Limits.VALUE_BYTES_MAX])));
        Write reads = new Write(List.of(), Collections.<Step>nCopies(5, new Step.Read(key)), false);
        Request.Attempt attempt = new Request.Attempt(8, 1, 0, increment.issuedAt(), 0, new long[0], reads);
        assertThat(cluster.ask(attempt)).isEqualTo(Response.Failure.WRITE_RETURNS_TOO_MUCH);

        cluster.ask(cluster.attempt(Step.delete(key)));

        assertThat(cluster.ask(attempt)).isEqualTo(Response.Failure.WRITE_RETURNS_TOO_MUCH);
    }

    @Test
    void aRetryOlderThanTheWindowIsRefused() {
        cluster.ask(increment);
        cluster.run(31_000);

        assertThat(((Response.Failure) cluster.ask(increment)).code()).isEqualTo(ErrorCode.ISSUED_TOO_LONG_AGO);
        assertThat(cluster.get("z")).isEqualTo("5");
    }

    @Test
    void aWriteIsNotAppliedBeforeTheOneThatItFollows() {
        Request.Attempt delete = cluster.attempt(Step.delete(Key.of("z")), increment.sequence());

        assertThat(((Response.Failure) cluster.ask(delete)).code()).isEqualTo(ErrorCode.OUT_OF_ORDER);
        cluster.ask(increment);
        assertThat(cluster.ask(delete)).isInstanceOf(Response.Written.class);
        assertThat(cluster.get("z")).isNull();
    }

    @Test
    void aRetryGetsItsLargeReplyFromAnotherLeaderThoughTheKeyHasChangedSince() {
        String large = "v".repeat(20_000);
        cluster.put("z", large);
        Request.Attempt swap =
                cluster.attempt(new Step.Set(Key.of("z"), new byte[1], Step.When.IF_PRESENT, null, true));
        Response first = cluster.ask(swap);
        cluster.put("z", "later");

        cluster.change("", cluster.splitAt("m"));
        cluster.addVoter("z", 4);
        cluster.moveLease("z", 4);

        assertThat(((Response.Written) first).results().getFirst().value()).hasSameSizeAs(large.getBytes(UTF_8));
        assertThat(cluster.ask(swap)).usingRecursiveComparison().isEqualTo(first);
        assertThat(cluster.get("z")).isEqualTo("later");
    }

    @Test
    void aRetryGetsItsLargeReplyEvenOnceThatHistoryHasExpired() {
        cluster.put("z", "v".repeat(20_000));
        Request.Attempt swap = cluster.attempt(new Step.Set(Key.of("z"), new byte[1], Step.When.ALWAYS, null, true));
        long timestamp = ((Response.Written) cluster.ask(swap)).timestamp();
        cluster.put("z", "later");
        cluster.leader("z").store.raiseGcThreshold(timestamp);

        Response retried = cluster.ask(swap);

        assertThat(cluster.get("z")).isEqualTo("later");
        KnownIssue.expectedToFail("no longer kept", () -> assertThat(retried).isInstanceOf(Response.Written.class));
    }

    @Test
    void aFailedWritesOutcomeReachesANewReplica() {
        cluster.put("z", "seven");
        Response refusal = cluster.ask(increment);
        cluster.put("z", "7");

        cluster.addVoter("z", 4);
        cluster.moveLease("z", 4);

        assertThat(cluster.ask(increment)).isInstanceOf(Response.Failure.class).isEqualTo(refusal);
        assertThat(cluster.get("z")).isEqualTo("7");
    }

    @Test
    void aRangeIsCopiedInSmallMessagesHoweverManyReceiptsItHas() {
        cluster.put("y", "v".repeat(15_000));
        Write peek = new Write(List.of(), List.of(new Step.Read(Key.of("y"))), false);
        for (int session = 100; session < 110; session++) {
            for (int sequence = 0; sequence < 30; sequence++) {
                cluster.ask(new Request.Attempt(session, sequence, 0, increment.issuedAt(), 0, new long[0], peek));
            }
        }
        long timestamp = ((Response.Written) cluster.ask(increment)).timestamp();
        cluster.lose((_, message) -> message instanceof PeerMessage.CopyOffer offer && offer.state().length > 1 << 20);

        cluster.addVoter("z", 4);
        cluster.moveLease("z", 4);

        assertAnsweredFromTheReceipt(timestamp);
    }

    private void assertAnsweredFromTheReceipt(long timestamp) {
        assertThat(((Response.Written) cluster.ask(increment)).timestamp()).isEqualTo(timestamp);
        assertThat(cluster.get("z")).isEqualTo("5");
    }
}
