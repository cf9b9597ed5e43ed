package io.stillframe.range;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OrderOfReadsTest {
    private final TestCluster cluster = new TestCluster();

    @Test
    void aGetShowsAllThatTheSnapshotOfAnAcknowledgedWriteHas() {
        cluster.change("a", cluster.splitAt("m"));
        cluster.moveLease("z", 2);
        cluster.put("a", "old");
        TestNode leader = cluster.leader("a");
        leader.holdWriter();
        cluster.send(leader, cluster.attempt(Step.put(Key.of("a"), "new".getBytes(UTF_8))));
        cluster.run(10);
        long acknowledged = cluster.put("z", "later");

        CompletableFuture<Response> get = cluster.send(leader, TestCluster.latest("a"));
        cluster.run(10);
        leader.releaseWriter();

        String got = valueIn(cluster.await(get));
        assertThat(valueIn(cluster.ask(new Request.Get(List.of(Key.of("a")), acknowledged))))
                .isEqualTo("new");
        KnownIssue.expectedToFail("old", () -> assertThat(got).isEqualTo("new"));
    }

    private static String valueIn(Response response) {
        return new String(((Response.Values) response).versions().getFirst().value(), UTF_8);
    }
}
