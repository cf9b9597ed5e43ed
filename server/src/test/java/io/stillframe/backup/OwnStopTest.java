package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static io.stillframe.backup.TestCluster.key;
import static io.stillframe.backup.api.JobCalls.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.CheckedJson;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.RecoveryCalls;
import io.stillframe.client.AsyncClient;
import io.stillframe.client.ClientOptions;
import io.stillframe.meta.UserCalls;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A source stops serving once another cluster has been declared its successor. */
class OwnStopTest extends FailoverFixture {
    private static final RecoveryCalls.DeclareSuccessor DECLARE = new RecoveryCalls.DeclareSuccessor(false);

    @Test
    void itStopsStaysClosedAcrossRestartsAndAnUndoAndSaysHowToOpenIt() {
        next.call(DECLARE);
        pass(12);
        assertThat(serves(cluster)).isFalse();
        assertThatThrownBy(() -> cluster.await(() -> cluster.client.put(key(35), VALUE)))
                .hasMessageContaining("successor");

        next.call(new RecoveryCalls.DeclareSuccessor(true));
        restart();
        assertThat(serves(cluster)).isFalse();
        String successor = next.status().clusterId();
        assertThat(cluster.status().warnings())
                .anyMatch(warning -> warning.contains(successor) && warning.contains("stillframe reopen"));
    }

    @Test
    void aClientThatFollowsRestoresThenMovesToTheSuccessor() {
        List<String> addresses = Stream.concat(cluster.nodes.stream(), next.nodes.stream())
                .map(TestNode::address)
                .toList();
        String own = cluster.status().clusterId();
        AsyncClient client = cluster.newClient(
                _ -> ClientOptions.of(addresses).withCluster(own).withFollowRestore(_ -> {}));
        cluster.await(() -> client.get(key(0)));
        next.await(() -> next.client.put(key(0), VALUE));
        next.call(DECLARE);
        pass(12);

        Supplier<byte[]> read = () ->
                cluster.await(() -> client.get(key(0)).thenApply(Version::value).exceptionally(_ -> null));
        for (int seconds = 0; seconds < 10 && read.get() == null; seconds++) {
            pass(1);
        }
        assertThat(read.get()).isEqualTo(VALUE);
    }

    @Test
    void reopeningSuspendsTheUsersThatTheSuccessorMayHaveRevoked() {
        cluster.call(new UserCalls.SetUser("ann", List.of(), List.of(), true));
        next.call(DECLARE);
        pass(12);
        cluster.call(new RecoveryCalls.Reopen());
        assertThat(usersWithRights(cluster)).isEmpty();
    }

    @Test
    void oneThatWasDownStopsAsItStarts() {
        cluster.nodes.forEach(TestNode::cutPower);
        next.call(DECLARE);
        cluster.nodes.forEach(TestNode::start);
        cluster.status();
        pass(3);
        assertThat(serves(cluster)).isFalse();
    }

    @Test
    void onceReopenedOnlyANewDeclarationStopsIt() {
        next.call(DECLARE);
        pass(12);
        cluster.call(new RecoveryCalls.Reopen());
        restart();
        assertThat(serves(cluster)).isTrue();

        next.call(DECLARE);
        pass(12);
        assertThat(serves(cluster)).isFalse();
    }

    @Test
    void anOldClaimOnAShareThatWasNotMountedAtFirstStopsNothing() {
        next.call(DECLARE);
        pass(12);
        cluster.nodes.forEach(node -> node.destinations = _ -> new MemoryDestination());
        restart();
        cluster.call(new RecoveryCalls.Reopen());
        pass(12);
        cluster.nodes.forEach(node -> node.destinations = _ -> destination);
        restart();
        assertThat(serves(cluster)).isTrue();
    }

    @Test
    void neitherADrillNorAClaimOfTheLastReleaseNorAnOutageStopsIt() {
        pass(30);
        assertThat(serves(cluster)).isTrue();
        destination.putIfAbsent(
                Layout.HOLDS + "/" + cluster.status().clusterId() + ".1.successor",
                CheckedJson.encode(Map.of("format", 1, "successor", "another")),
                Layout.MANIFESTS);
        assertThatThrownBy(() -> next.call(DECLARE)).hasMessageContaining("cluster another has been declared");
        pass(30);
        beginOutage();
        pass(30);
        assertThat(serves(cluster)).isTrue();
    }

    @Test
    void aClaimFromBeforeItWasPromotedAgainNeitherStopsItNorBarsAnotherSuccessor() {
        next.call(DECLARE);
        takeOver(next);
        promote(cluster, confirm(cluster, beginRejoin(cluster)));
        cluster.call(DECLARE);
        takeOver(cluster);
        pass(30);
        assertThat(serves(cluster)).isTrue();
        assertThat(serves(next)).isFalse();
        assertThatThrownBy(() -> next.call(DECLARE)).hasMessageContaining("serves no keys");

        TestCluster third = anotherCluster("c", 1);
        third.completed(third.call(new JobCalls.StartRestore(
                1, URI, null, NEWEST, Key.EMPTY, cluster.status().clusterId())));
        third.call(DECLARE);
        pass(12);
        assertThat(serves(cluster)).isFalse();
    }

    private void restart() {
        cluster.nodes.forEach(TestNode::cutPower);
        cluster.nodes.forEach(TestNode::start);
        pass(30);
    }
}
