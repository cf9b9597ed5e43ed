package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReplicationFactorTest {
    @Test
    void statusSaysWhyEveryRangeIsShortOfReplicas() {
        TestCluster cluster = TestCluster.of(3);

        cluster.set("replication.factor", "5");

        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("only 3 nodes"));
    }
}
