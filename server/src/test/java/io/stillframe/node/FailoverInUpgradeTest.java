package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.stillframe.environment.Release;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class FailoverInUpgradeTest {
    @Test
    void aWriteThatNeedsTheUpgradeIsRefusedEvenIfItsLeaderFails() {
        TestCluster cluster = new TestCluster();
        List.of("", "", "").forEach(cluster::add);
        cluster.nodes.getLast().release = Release.V0_6_0;
        cluster.nodes.forEach(TestNode::start);
        cluster.runFor(Duration.ofSeconds(1));
        cluster.call(new Admin.Init());
        cluster.awaitServing();
        cluster.call(new Admin.MoveLease(Key.of("a"), 2));
        cluster.put("a", "1");
        Write write = new Write(List.of(), List.of(Step.delete(Key.of("a")), Step.delete(Key.of("b"))), false);

        cluster.withId(2).freeze(Duration.ofMinutes(1));
        ErrorCode code = Futures.codeOf(
                catchThrowable(() -> cluster.result(cluster.client().write(write))));

        assertThat(code).isEqualTo(ErrorCode.CROSSGROUP);

        cluster.runFor(Duration.ofMinutes(1));
        TestNode last = cluster.nodes.getLast();
        last.kill();
        last.release = Release.CURRENT;
        last.start();
        cluster.runFor(Duration.ofSeconds(20));
        cluster.call(new Admin.MoveLease(Key.of("a"), 1));
        assertThat(cluster.result(cluster.client().write(write)).applied())
                .as("the same write after the upgrade")
                .isTrue();
    }
}
