package io.stillframe.range;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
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
    void aRetryOlderThanTheWindowIsRefused() {
        cluster.ask(increment);
        cluster.run(31_000);

        assertThat(((Response.Failure) cluster.ask(increment)).code()).isEqualTo(ErrorCode.EXPIRED);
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

    private void assertAnsweredFromTheReceipt(long timestamp) {
        assertThat(((Response.Written) cluster.ask(increment)).timestamp()).isEqualTo(timestamp);
        assertThat(cluster.get("z")).isEqualTo("5");
    }
}
