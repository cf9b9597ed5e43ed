package io.stillframe.range;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Condition;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.range.peer.PeerMessage;
import io.stillframe.range.state.Fences;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FenceTest {
    private static final long JOB = 9;
    private static final Span SPAN = Span.ofPrefix(Key.of("r"));
    private static final Request.Load LOAD =
            new Request.Load(JOB, List.of(new Version(Key.of("r1"), 0, new byte[] {'x'})));

    private final TestCluster cluster = new TestCluster();

    @Test
    void nobodyReadsOrWritesHalfARestore() {
        cluster.ask(new Request.Fence(JOB, SPAN));
        cluster.change("", cluster.splitAt("r0"));
        long during = ((Response.Done) cluster.ask(LOAD)).timestamp();

        assertThat(cluster.ask(TestCluster.latest("r1"))).isEqualTo(Fences.REFUSAL);
        assertThat(cluster.ask(cluster.attempt(Step.delete(Key.of("r1"))))).isEqualTo(Fences.REFUSAL);
        assertThat(cluster.put("s", "outside the span")).isPositive();

        cluster.ask(new Request.Unfence(JOB, SPAN.withStart(Key.of("r0")), during + 1));
        assertThat(cluster.get("r1")).isEqualTo("x");
        assertThat(cluster.ask(new Request.Get(List.of(Key.of("r1")), during)))
                .isEqualTo(Response.Failure.NO_STATE_THEN);
    }

    @Test
    void aLoadRepeatedJustBeforeTheLiftLeavesTheRestoreWholeAtEveryVisibleTime() {
        cluster.ask(new Request.Fence(JOB, SPAN));
        long visibleAt = ((Response.Done) cluster.ask(LOAD)).timestamp();
        long repeated = ((Response.Done) cluster.ask(LOAD)).timestamp();
        Request.Get whenVisible = new Request.Get(List.of(Key.of("r1")), visibleAt);
        assertThat(cluster.ask(whenVisible)).isEqualTo(Fences.REFUSAL);

        cluster.ask(new Request.Unfence(JOB, SPAN, visibleAt));

        assertThat(((Response.Values) cluster.ask(whenVisible)).versions())
                .containsExactly(new Version(Key.of("r1"), visibleAt, new byte[] {'x'}));
        assertThat(((Response.Values) cluster.ask(TestCluster.latest("r1"))).versions())
                .containsExactly(new Version(Key.of("r1"), repeated, new byte[] {'x'}));
    }

    @Test
    void aLeaderThatWasReplacedRefusesNothingForARestoreThatHasEnded() {
        Key key = Key.of("r1");
        cluster.ask(new Request.Fence(JOB, SPAN));
        long visibleAt = ((Response.Done) cluster.ask(LOAD)).timestamp();
        cluster.run(6_000);
        TestNode former = cluster.leader("r1");
        cluster.cutOff(former.id);
        cluster.ask(new Request.Unfence(JOB, SPAN, visibleAt));
        assertThat(cluster.holdsLease(former, "r1")).isTrue();

        Write watched =
                new Write(List.of(new Condition.UnchangedSince(key, visibleAt)), List.of(Step.delete(key)), false);
        List<CompletableFuture<Response>> answers = List.of(
                cluster.send(former, new Request.Get(List.of(key), visibleAt)),
                cluster.send(former, new Request.Attempt(7, 1, 0, former.ranges.now(), 0, new long[0], watched)));

        assertThat(answers.stream().map(cluster::await)).hasOnlyElementsOfType(Response.Redirect.class);
    }

    @Test
    void lateRequestsOfAFinishedRestoreChangeNothing() {
        long fenced = ((Response.Done) cluster.ask(new Request.Fence(JOB, SPAN))).timestamp();
        cluster.ask(new Request.Unfence(JOB, SPAN, fenced + 1));
        cluster.put("r1", "newer");

        assertThat(cluster.ask(new Request.Fence(JOB, SPAN))).isEqualTo(Fences.REFUSAL);
        assertThat(cluster.ask(LOAD)).isEqualTo(Fences.REFUSAL);
        assertThat(cluster.get("r1")).isEqualTo("newer");
    }

    @Test
    void aRangeIsCopiedWithAllItsFencesEvenIfTheyOutgrowAMessage() {
        int messageBytesMax = 100_000;
        cluster.lose((_, message) ->
                message instanceof PeerMessage.CopyOffer offer && offer.state().length > messageBytesMax);
        Map<Key, Long> closedAt = new LinkedHashMap<>();
        for (int job = 1; job <= 100; job++) {
            Span span = Span.ofPrefix(Key.of(job + "k".repeat(8000)));
            long fenced = ((Response.Done) cluster.ask(new Request.Fence(job, span))).timestamp();
            cluster.ask(new Request.Unfence(job, span, fenced + 1));
            closedAt.put(span.start(), fenced);
        }
        cluster.ask(new Request.Fence(101, SPAN));

        cluster.addVoter("", 4);
        cluster.restart(4);
        cluster.run(60_000);
        cluster.moveLease("", 4);

        assertThat(cluster.ask(TestCluster.latest("r1"))).isEqualTo(Fences.REFUSAL);
        closedAt.forEach((key, timestamp) -> assertThat(cluster.ask(new Request.Get(List.of(key), timestamp)))
                .isEqualTo(Response.Failure.NO_STATE_THEN));
    }

    @Test
    void aCancelledRestoreShutsOutItsOwnLateLoads() {
        cluster.ask(new Request.Fence(JOB, SPAN));
        cluster.ask(new Request.Fence(-JOB, SPAN));

        assertThat(cluster.ask(LOAD)).isEqualTo(Fences.REFUSAL);
        assertThat(cluster.ask(new Request.Fence(JOB, SPAN))).isEqualTo(Fences.REFUSAL);
    }
}
