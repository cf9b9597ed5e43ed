package io.stillframe.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.RecoveryCalls;
import io.stillframe.client.AsyncClient;
import io.stillframe.client.ClientOptions;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import io.stillframe.runtime.Futures;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FormerTimestampTest extends ClusterFixture {
    @Test
    void aClientThatHasFollowedRefusesAFormerTimestampThatAnotherClientTook() {
        cluster.load(100, 10);
        cluster.completed(cluster.startFull());
        TestCluster spare = anotherCluster("spare", 1);
        AsyncClient client = newFollower(spare);
        long given = cluster.await(cluster.client::now);
        assertThat(cluster.await(() -> client.scan(Span.ALL, given, 10)).rows()).hasSize(10);
        cluster.nodes.forEach(node -> node.process().kill());
        spare.completed(spare.startRestore(JobCalls.NEWEST, ""));
        spare.call(new RecoveryCalls.DeclareSuccessor(false));
        cluster.await(() -> client.get(TestCluster.key(0)).handle((_, _) -> true));

        assertThatThrownBy(() -> cluster.await(() -> client.scan(Span.ALL, given, 10)))
                .matches(failure -> Futures.codeOf(failure) == ErrorCode.TOOOLD);
    }

    @Test
    void aClientThatHasFollowedCanUpdateAKeyThatWasDeletedThereBeforeItMoved() {
        Key key = TestCluster.key(0);
        cluster.load(100, 10);
        cluster.completed(cluster.startFull());
        TestCluster spare = anotherCluster("spare", 1);
        AsyncClient client = newFollower(spare);
        spare.completed(spare.startRestore(JobCalls.NEWEST, ""));
        spare.call(new RecoveryCalls.DeclareSuccessor(false));
        spare.await(() -> spare.client.delete(key));
        pass(5);
        cluster.await(() -> client.delete(key));
        long formerDelete = cluster.await(() -> client.get(key)).timestamp();
        cluster.nodes.forEach(node -> node.process().kill());
        cluster.await(() -> client.get(key).handle((_, _) -> true));

        long ownDelete = cluster.await(() -> client.get(key)).timestamp();

        assertThat(ownDelete).isPositive().isLessThan(formerDelete);
        assertThat(writesIfUnchanged(client, key, formerDelete)).isFalse();
        assertThat(writesIfUnchanged(client, key, ownDelete)).isTrue();
        assertThat(writesIfUnchanged(client, key, ownDelete)).isFalse();
    }

    private AsyncClient newFollower(TestCluster spare) {
        return cluster.newClient(options -> ClientOptions.of(Stream.concat(
                                options.addresses().stream(),
                                Stream.of(spare.nodes.getFirst().address()))
                        .toList())
                .withCluster(cluster.status().clusterId())
                .withFollowRestore(_ -> {}));
    }

    private boolean writesIfUnchanged(AsyncClient client, Key key, long since) {
        Write write = new Write(
                List.of(new Condition.UnchangedSince(key, since)), List.of(Step.put(key, new byte[1])), false);
        return cluster.await(() -> client.write(write)).applied();
    }
}
