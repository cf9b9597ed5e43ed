package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.client.AsyncClient;
import io.stillframe.meta.Admin;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.MetaLeader;
import io.stillframe.meta.Protection;
import io.stillframe.meta.Setting;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Locate;
import io.stillframe.protocol.Now;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MetadataTest {
    @Test
    void everyNodeHasASettingWhenTheCommandReturnsAndKeepsItWithoutALeader() {
        TestCluster cluster = TestCluster.of(4);
        cluster.set("export.rate", "64KiB");
        assertThat(cluster.nodes).allMatch(node -> exportRate(cluster, node) == 64 << 10);
        cluster.runFor(Duration.ofSeconds(1));

        cluster.nodes.forEach(TestNode::kill);
        cluster.nodes.getLast().start();

        assertThat(exportRate(cluster, cluster.nodes.getLast())).isEqualTo(64 << 10);
    }

    @Test
    void dataIsServedAndFoundWhileTheMetadataGroupIsDown() {
        TestCluster cluster = TestCluster.of(6);
        cluster.set("placement.balance", "off");
        List<String> keys = cluster.fill(4);
        for (Admin.RangeInfo range : cluster.ranges()) {
            Key key = range.start().next();
            // A lease brings a replica with it, in place of the fullest node's or of one that is down.
            cluster.eventually("a range off nodes 1 and 2", () -> {
                Stream.of(4, 5, 6).forEach(node -> cluster.call(new Admin.MoveLease(key, node)));
                List<Integer> replicas = cluster.call(new Admin.ListRanges(key))
                        .ranges()
                        .getFirst()
                        .replicas();
                return !replicas.containsAll(List.of(1, 2));
            });
        }
        cluster.runFor(Duration.ofSeconds(3));
        cluster.nodes.forEach(TestNode::kill);

        Stream.of(3, 4, 5, 6).map(cluster::withId).forEach(TestNode::start);
        cluster.awaitServing();

        TestNode seed = cluster.withId(3);
        AsyncClient stranger = cluster.newClient(seed);
        for (String key : keys) {
            long written = cluster.result(stranger.put(Key.of(key), new byte[1]));
            assertThat(cluster.result(cluster.send(seed, new Now())).timestamp())
                    .isGreaterThanOrEqualTo(written);
        }
        assertThatThrownBy(cluster::status).hasMessageContaining("metadata group has no leader");
    }

    @Test
    void aLookupDoesNotWaitForTheMetadataGroupsCommits() {
        TestCluster cluster = TestCluster.of(3);
        Cluster agent = cluster.result(cluster.nodes.getFirst().node.cluster());
        cluster.status();
        cluster.nodes.forEach(node -> node.stall("wal-write", Duration.ofSeconds(1)));
        CompletableFuture<?> commit = cluster.send(cluster.nodes.getFirst(), new Admin.SetSetting("export.slots", "2"));
        cluster.runFor(Duration.ofMillis(100));

        CompletableFuture<?> lookup = CompletableFuture.completedFuture(new Locate(Key.of("a"), 1))
                .thenComposeAsync(agent::callLeader, agent.loop());
        cluster.runFor(Duration.ofMillis(100));

        assertThat(lookup).isCompleted();
        assertThat(commit).isNotDone();
    }

    @Test
    void commandsRideOutAFrozenMetadataLeader() {
        TestCluster cluster = TestCluster.of(3);
        int leader = cluster.status().metaLeader();
        cluster.withId(leader).freeze(Duration.ofMinutes(10));

        Admin.RangeList split = cluster.result(
                cluster.command(cluster.withId(leader % 3 + 1), new Admin.SplitRanges(List.of(Key.of("m")))));

        assertThat(split.ranges()).extracting(Admin.RangeInfo::start).containsExactly(Key.of("m"));
    }

    @Test
    void aProtectionHoldsTheThresholdThroughALeaderChangeAndCannotBeMadeBelowIt() {
        TestCluster cluster = TestCluster.of(3);
        List<MetaLeader> terms = new ArrayList<>();
        List<Cluster> agents = cluster.nodes.stream()
                .map(node -> cluster.result(node.node.cluster()))
                .toList();
        agents.forEach(agent -> agent.whenLeading(terms::add));
        cluster.set("history.retention", "2s");
        long expired = cluster.put("a", "0");
        cluster.runFor(Duration.ofSeconds(5));
        TestNode first = cluster.withId(cluster.status().metaLeader());
        first.kill();
        Loop loop = agents.get(
                        cluster.nodes.indexOf(cluster.withId(cluster.status().metaLeader())))
                .loop();
        Function<Long, CompletableFuture<Void>> protect =
                timestamp -> CompletableFuture.supplyAsync(terms::getLast, loop)
                        .thenCompose(leader -> leader.changes()
                                .protect(new Protection("test", timestamp, Protection.NEVER))
                                .commit());

        assertThatThrownBy(() -> cluster.result(protect.apply(expired))).hasMessageContaining("older than");
        long held = cluster.put("a", "1");
        cluster.result(protect.apply(held));
        cluster.put("a", "2");
        first.start();
        cluster.awaitServing();
        cluster.withId(cluster.status().metaLeader()).kill();
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(cluster.status().gcThreshold()).isBetween(expired, held);
        assertThat(cluster.result(cluster.client().getAsOf(Key.of("a"), held)).timestamp())
                .isEqualTo(held);
    }

    private static long exportRate(TestCluster cluster, TestNode node) {
        return cluster.result(node.node.cluster()).settings().get(Setting.EXPORT_RATE);
    }
}
