package io.stillframe.range;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class MembershipTest {
    private final TestCluster cluster = new TestCluster();

    @Test
    void twoRemovalsOfTheOneSurplusVoterRemoveOnlyOne() {
        cluster.addVoter("k", 4);

        cluster.change("k", new RangeChange.RemoveReplica(2, 3));
        assertThatThrownBy(() -> cluster.change("k", new RangeChange.RemoveReplica(3, 3)))
                .hasMessageContaining("too few voters");

        assertThat(cluster.descriptor("k").voters()).containsExactly(1, 3, 4);
    }
}
