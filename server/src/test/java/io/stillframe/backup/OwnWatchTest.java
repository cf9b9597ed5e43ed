package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.backup.api.RecoveryCalls;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A source's nodes look for its successor themselves: before they serve, and when the metadata leader cannot. */
class OwnWatchTest extends RepairFixture {
    private TestCluster next;

    @BeforeEach
    void failOver() {
        form(5);
        place(key(0), 3, 4, 5);
        assertThat(cluster.status().metaVoters()).containsExactly(1, 2, 3);
        cluster.completed(cluster.startFull());
        next = new TestCluster(simulator, "b", 1, destination);
        FailoverFixture.promote(next, next.startStandby());
        pass(12);
    }

    @Test
    void aSiteThatComesBackServesNobodyEvenForAMoment() {
        cluster.nodes.forEach(TestNode::cutPower);
        next.call(new RecoveryCalls.DeclareSuccessor(false));
        List<Response> answers = new ArrayList<>();
        for (TestNode node : cluster.nodes) {
            node.start();
            node.hang("claims");
            node.hang("backup-coordinator");
            node.process().newLoop("reader").repeat(Duration.ofMillis(5), () -> {
                if (node.ranges() != null) {
                    node.ranges().serve(new Request.Get(List.of(key(0)), Request.LATEST), answers::add);
                }
            });
        }
        pass(4);
        cluster.nodes.forEach(TestNode::release);
        pass(5);

        assertThat(answers.stream().filter(Response.Values.class::isInstance).count())
                .isZero();
        assertThat(cluster.status().role().name()).isEqualTo("closed");
    }

    @Test
    void aCollectionThatHangsOnlyDelaysAStart() {
        cluster.nodes.forEach(TestNode::cutPower);
        for (TestNode node : cluster.nodes) {
            node.start();
            node.hang("claims");
        }
        pass(7);

        assertThat(isServedWithin(Duration.ofSeconds(1))).isTrue();
    }

    @Test
    void withoutAMetadataMajorityItStopsAndAReopeningEndsThat() {
        destroy(1, 2);
        pass(5);
        assertThat(isServedWithin(Duration.ofSeconds(5))).isTrue();

        next.call(new RecoveryCalls.DeclareSuccessor(false));
        pass(15);
        assertThatThrownBy(() -> cluster.await(() -> cluster.client.put(key(0), new byte[1])))
                .hasMessageContaining("declared its successor");
        assertThat(isServedWithin(Duration.ofSeconds(5))).isFalse();

        cluster.nodes.stream().filter(node -> lost.contains(node.id())).forEach(TestNode::start);
        pass(12);
        cluster.call(new RecoveryCalls.Reopen());
        assertThat(isServedWithin(Duration.ofSeconds(2))).isTrue();
        pass(30);
        assertThat(isServedWithin(Duration.ofSeconds(1))).isTrue();
    }

    private boolean isServedWithin(Duration timeout) {
        var client = cluster.newClient(options -> options.withTimeout(timeout));
        return cluster.await(() -> client.get(key(0)).handle((_, failure) -> failure == null));
    }
}
