package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdviceTest {
    @Test
    void statusNamesTheSafeStepBeforeARepairAndThatStepIsEnough() {
        TestCluster cluster = TestCluster.of(7);
        cluster.eventually(
                "five metadata voters", () -> cluster.status().metaVoters().size() == 5);
        cluster.set("placement.balance", "off");
        List<Integer> metaVoters = cluster.status().metaVoters();
        List<TestNode> others = cluster.nodes.stream()
                .filter(node -> !metaVoters.contains(node.id()))
                .toList();
        TestNode dead = others.getFirst();
        TestNode rebooted = others.getLast();
        int deadId = dead.id();
        cluster.place(Key.of("k"), List.of(dead.id(), rebooted.id()));
        cluster.put("k", "before");

        dead.cutPower();
        rebooted.cutPower();
        rebooted.start();
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(cluster.status().warnings())
                .filteredOn(warning -> warning.contains("range repair"))
                .singleElement()
                .asString()
                .containsSubsequence(
                        "`stillframe node lost " + deadId + "`", "Only if that does not help", "range repair");
        cluster.call(new Admin.DeclareLost(deadId));
        cluster.eventually("a majority", () -> cluster.status().unavailableRanges() == 0);
        assertThat(cluster.get("k")).isEqualTo("before");
        cluster.put("k", "after");
    }
}
