package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.api.RecoveryCalls;
import io.stillframe.backup.api.RepairCalls.RepairRanges;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A former source that has found its successor's claim, and then loses a range. */
class ClosedClusterInRepairTest extends RepairFixture {
    private final List<Response> answers = new ArrayList<>();

    @Test
    void aRangeThatIsMadeAnewServesNobody() {
        form(7);
        close();
        destroy(5, 6, 7);

        assertServesOnlyOnceReopened(1, 2, 3, 4);
    }

    @Test
    void norIfTheMetadataGroupIsLostToo() {
        form(6);
        place(key(20), 1, 2, 3);
        close();
        assertThat(cluster.status().metaVoters()).containsExactly(1, 2, 3);
        destroy(1, 2, 3);

        assertServesOnlyOnceReopened(4, 5, 6);
    }

    @Test
    void norIfThatGoesBackToWhenTheClusterWasOpen() {
        form(6);
        place(key(20), 1, 2, 3);
        cluster.call(new RecoveryCalls.Reopen());
        pass(1);
        node(1).cutPower();
        close();
        assertThat(cluster.status().metaVoters()).containsExactly(1, 2, 3);
        destroy(2, 3);
        node(1).start();

        assertServesOnlyOnceReopened(1, 4, 5, 6);
    }

    @Test
    void norIfOnlyTheClaimInTheNamedCollectionShowsIt() {
        form(3);
        TestNode survivor = node(1);
        survivor.cutPower();
        close();
        destroy(2, 3);
        survivor.start();

        assertServesOnlyOnceReopened(1);
    }

    private void close() {
        cluster.completed(cluster.startFull());
        TestCluster next = new TestCluster(simulator, "b", 1, destination);
        FailoverFixture.promote(next, next.startStandby());
        next.call(new RecoveryCalls.DeclareSuccessor(false));
        pass(12);
        assertThat(FailoverFixture.serves(cluster)).isFalse();
    }

    private void assertServesOnlyOnceReopened(Integer... left) {
        pass(2);
        List.of(left).forEach(id -> keepReading(node(id)));
        repair(new RepairRanges(lost, URI, null, false, false, true, false));
        pass(5);

        assertThat(FailoverFixture.serves(cluster)).isFalse();
        assertThat(answers)
                .isNotEmpty()
                .filteredOn(Response.Values.class::isInstance)
                .isEmpty();

        cluster.call(new RecoveryCalls.Reopen());
        assertThat(cluster.contents()).hasSize(KEYS);
    }

    /** Asks the node itself, since a client would pause between its tries. */
    private void keepReading(TestNode node) {
        node.process()
                .newLoop("reader")
                .repeat(
                        Duration.ofMillis(5),
                        () -> List.of(key(0), key(20))
                                .forEach(key -> node.ranges()
                                        .serve(new Request.Get(List.of(key), Request.LATEST), answers::add)));
    }
}
