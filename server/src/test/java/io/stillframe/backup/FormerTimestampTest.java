package io.stillframe.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.client.AsyncClient;
import io.stillframe.client.ClientOptions;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Span;
import io.stillframe.runtime.Futures;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FormerTimestampTest extends ClusterFixture {
    @Test
    void aClientThatHasFollowedRefusesAFormerTimestampThatAnotherClientTook() {
        cluster.load(100, 10);
        cluster.completed(cluster.startFull());
        TestCluster spare = anotherCluster("spare", 1);
        AsyncClient client = cluster.newClient(options -> ClientOptions.of(Stream.concat(
                                options.addresses().stream(),
                                Stream.of(spare.nodes.getFirst().address()))
                        .toList())
                .withCluster(cluster.status().clusterId())
                .withFollowRestore(_ -> {}));
        long given = cluster.await(cluster.client::now);
        assertThat(cluster.await(() -> client.scan(Span.ALL, given, 10)).rows()).hasSize(10);
        cluster.nodes.forEach(node -> node.process().kill());
        spare.completed(spare.startRestore(JobCalls.NEWEST, ""));
        cluster.await(() -> client.get(TestCluster.key(0)).handle((_, _) -> true));

        assertThatThrownBy(() -> cluster.await(() -> client.scan(Span.ALL, given, 10)))
                .matches(failure -> Futures.codeOf(failure) == ErrorCode.TOOOLD);
    }
}
