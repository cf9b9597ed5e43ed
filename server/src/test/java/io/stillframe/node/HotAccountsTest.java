package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.client.AsyncClient;
import io.stillframe.protocol.Write;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Guarded transfers on the simulator's clock. Nodes are 20 ms apart, so a transfer that meets no other takes about 160 ms. */
class HotAccountsTest {
    private static final long AMPLE = 1_000_000;

    private final TestCluster cluster = TestCluster.of(3);

    @BeforeEach
    void spreadNodes() {
        cluster.simulator.stopPausingThreads();
        cluster.nodes.forEach(node -> cluster.moveAway(node, Duration.ofMillis(10)));
    }

    @Test
    void oneClientsDebitsAndCreditsOfAnAccountShareTheirRounds() {
        Accounts accounts = new Accounts(cluster, 6, 1, 0, AMPLE);

        for (int other = 1; other <= 200; other++) {
            Write write = other % 2 == 0
                    ? accounts.transfer(accounts.ofRank(other), accounts.ofRank(0), false)
                    : accounts.transfer(accounts.ofRank(0), accounts.ofRank(other), false);
            accounts.send(cluster.client(), write.withAnchor(accounts.ofRank(0)));
        }

        accounts.check();
        assertThat(accounts.latency(1)).isLessThan(Duration.ofMillis(1500));
    }

    @Test
    void aPayerWhoCannotPayDoesNotSendThoseBehindItBackToTheirClient() {
        Accounts accounts = new Accounts(cluster, 6, 1, 0, 0);

        for (int other = 1; other <= 30; other++) {
            Write write = other % 10 == 2
                    ? accounts.transfer(accounts.ofRank(other), accounts.ofRank(0), false)
                    : accounts.transfer(accounts.ofRank(0), accounts.ofRank(other), false);
            accounts.send(cluster.client(), write.withAnchor(accounts.ofRank(0)));
        }

        accounts.check();
        assertThat(accounts.latency(1)).isLessThan(Duration.ofMillis(700));
    }

    @Test
    void accountsThatCoverOnlyAFewPendingDebitsKeepUp() {
        Accounts accounts = new Accounts(cluster, 12, 20, 0.99, 1000);

        sendThroughGateways(accounts, 800, () -> accounts.anyTransfer(cluster.simulator.chance(0.5)));

        assertThat(accounts.latency(0.99)).isLessThan(Duration.ofMillis(1500));
    }

    @Test
    void debitsBeyondAnAccountsIncomeAreDeclinedThoughItsCreditsNeverPause() {
        Accounts accounts = new Accounts(cluster, 12, 1, 0, 100);

        sendThroughGateways(accounts, 300, () -> {
            int other = cluster.simulator.random().nextInt(1, 1_000_000);
            return cluster.simulator.chance(0.25)
                    ? accounts.transfer(accounts.ofRank(other), accounts.ofRank(0), true)
                    : accounts.transfer(accounts.ofRank(0), accounts.ofRank(other), true);
        });

        assertThat(accounts.latency(0.99)).isLessThan(Duration.ofMillis(1500));
    }

    private void sendThroughGateways(Accounts accounts, int perSecond, Supplier<Write> next) {
        List<AsyncClient> gateways = Stream.generate(
                        () -> ContentionScenario.gateway(cluster.simulator.pick(cluster.nodes)))
                .limit(30)
                .toList();
        accounts.sendFor(Duration.ofSeconds(3), perSecond, () -> cluster.simulator.pick(gateways), () -> {
            Write write = next.get();
            return write.anyKey(Accounts.FEES::equals) ? write.withAnchor(Accounts.FEES) : write;
        });
        accounts.checkAnswers();
    }
}
