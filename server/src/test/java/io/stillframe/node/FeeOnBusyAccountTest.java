package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One client sends many transfers from one rich account at once, to nodes that are 30 ms apart. Time is virtual. */
class FeeOnBusyAccountTest {
    private final TestCluster cluster = new TestCluster(Long.getLong("sim.seed", 1));
    private int payees;

    @Test
    void transfersThatCreditAFeeAccountShareTheirRoundTripsToo() {
        List.of("", "", "").forEach(zone -> cluster.add(zone).start());
        cluster.runFor(Duration.ofSeconds(1));
        cluster.call(new Admin.Init());
        cluster.awaitAllOn(1, 2, 3);
        cluster.simulator.stopPausingThreads();
        Accounts accounts = new Accounts(cluster, 3, 1, 1, 1_000_000);
        cluster.call(new Admin.SplitRanges(List.of(Accounts.FEES)));
        cluster.nodes.forEach(node -> cluster.moveAway(node, Duration.ofMillis(15)));
        cluster.runFor(Duration.ofSeconds(20));
        nanosOfBatch(accounts, false);
        long plain = nanosOfBatch(accounts, false);
        nanosOfBatch(accounts, true);

        double ratio = (double) nanosOfBatch(accounts, true) / plain;

        assertThat(accounts.declined()).isZero();
        String reason = "how many times as long they take with a fee";
        KnownIssue.expectedToFail(reason, () -> assertThat(ratio).as(reason).isLessThan(3));
    }

    private long nanosOfBatch(Accounts accounts, boolean withFee) {
        long began = cluster.simulator.nowNanos();
        for (int transfer = 0; transfer < 100; transfer++) {
            accounts.send(cluster.client(), accounts.transfer(accounts.ofRank(0), Key.of("k002/" + payees++), withFee));
        }
        accounts.awaitAnswers();
        return cluster.simulator.nowNanos() - began;
    }
}
