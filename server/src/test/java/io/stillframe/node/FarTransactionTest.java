package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.client.AsyncClient;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Transactions through the Java client, between ranges that have no node in common. */
class FarTransactionTest {
    private static final Key WEST = Key.of("west");
    private static final Key YONDER = Key.of("yonder");

    private final TestCluster cluster = TestCluster.of(7);
    private TestNode west;
    private TestNode yonder;

    @BeforeEach
    void placeRanges() {
        cluster.set("placement.balance", "off");
        cluster.set("replication.dead-after", "24h");
        cluster.call(new Admin.SplitRanges(List.of(WEST, YONDER)));
        cluster.place(Key.of("a"), List.of(1, 3, 2));
        west = cluster.place(WEST, List.of(3, 2, 1));
        yonder = cluster.place(YONDER, List.of(5, 6, 7));
        cluster.runFor(Duration.ofSeconds(10));
    }

    @Test
    void aRangeThatHasNotHeardOfACommitIsNeitherBehindItNorQuiet() {
        cluster.nodes.forEach(
                other -> cluster.simulator.network().setExtraDelay(other.machine, yonder.machine, 30_000_000));
        cluster.keepLeaseOnFarNode(YONDER, yonder);
        cluster.runFor(Duration.ofSeconds(30));
        long before = cluster.put("west", "0");
        cluster.get("west");
        cluster.client().write(adding(WEST, YONDER).withAnchor(WEST));
        cluster.simulator.await("the commit", Duration.ofSeconds(5), () -> {
            Version version = west.node.ranges().latestAtHand(WEST);
            return version != null && version.timestamp() > before;
        });
        west.stall("transactions", Duration.ofSeconds(1));
        yonder.stall("writer", Duration.ofMillis(300));
        long commit = west.node.ranges().latestAtHand(WEST).timestamp();

        assertThat(yonder.node.ranges().leaseTime().timestamp()).isGreaterThanOrEqualTo(commit);
        cluster.runFor(Duration.ofMillis(200));
        assertThat(cluster.result(yonder.node.ranges().activity(commit - 1, commit))
                        .quiet())
                .isEmpty();
    }

    @Test
    void aRangeThatIsDownHoldsUpOnlyItsOwnTransactionsAndThoseWriteNothing() {
        Key other = Key.of("a");
        Stream.of(5, 6, 7).map(cluster::withId).forEach(TestNode::kill);
        cluster.runFor(Duration.ofSeconds(10));
        CompletableFuture<Response.Written> stuck =
                cluster.client().write(adding(other, WEST, YONDER).withAnchor(WEST));

        for (int i = 0; i < 30; i++) {
            CompletableFuture<Response.Written> passing = cluster.client().write(adding(other, WEST));
            cluster.runFor(Duration.ofMillis(300));
            assertThat(passing).isCompleted();
        }

        assertThatThrownBy(() -> cluster.result(stuck))
                .isInstanceOfSatisfying(
                        StillframeException.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.UNAVAILABLE))
                .hasMessageContaining("yonder");
        assertThat(List.of(cluster.get("a"), cluster.get("west"))).containsOnly("30");
    }

    @Test
    void theLargestTransactionCommitsOverManyRanges() {
        cluster.call(new Admin.SplitRanges(
                IntStream.range(10, 40).mapToObj(i -> Key.of("z" + i)).toList()));
        List<Key> keys = IntStream.range(0, Limits.TRANSACTION_KEYS_MAX)
                .mapToObj(i -> i == 0 ? WEST : Key.of("z" + i))
                .toList();
        Write write = new Write(
                List.of(),
                keys.stream().map(key -> Step.put(key, new byte[1000])).toList(),
                false);

        long commit =
                cluster.result(cluster.client().write(write.withAnchor(WEST))).timestamp();

        assertThat(cluster.result(cluster.client().multiGet(keys))).allMatch(version -> version.timestamp() == commit);
    }

    @Test
    void oneClientsWritesOfAKeyKeepTheirOrderWhetherOrNotTheyCrossRanges() {
        List<CompletableFuture<Long>> stamps = new ArrayList<>();
        for (int i = 0; i < 10; i++) {
            Write both = new Write(List.of(), List.of(Step.delete(WEST), Step.delete(YONDER)), false);
            stamps.add(cluster.client()
                    .write(both.withAnchor(i % 2 == 0 ? WEST : YONDER))
                    .thenApply(Response.Written::timestamp));
            stamps.add(cluster.client().write(adding(WEST, YONDER)).thenApply(Response.Written::timestamp));
            stamps.add(cluster.client().delete(WEST));
        }

        assertThat(cluster.result(Futures.all(stamps))).isSorted();
    }

    @Test
    void aGuardSeesItsClientsEarlierCreditAndNotItsLaterDebit() {
        AsyncClient client = cluster.client();
        Write debit = new Write(List.of(), List.of(new Step.Increment(WEST, -1)), false);
        List<Condition> covered = List.of(new Condition.AtLeast(WEST, 1));

        client.write(adding(WEST, YONDER).withAnchor(WEST));
        assertThat(cluster.result(client.write(debit.withConditions(covered))).applied())
                .isTrue();

        cluster.put("west", "1");
        CompletableFuture<Response.Written> guarded =
                client.write(adding(YONDER).withConditions(covered).withAnchor(WEST));
        client.write(debit);
        assertThat(cluster.result(guarded).applied()).isTrue();
    }

    /** The fault test's Java client. Slow links stand in for nodes that are short of CPU. */
    @Test
    void aClientThatNeverWaitsKeepsUpOnSlowNodes() {
        cluster.nodes.forEach(node -> cluster.moveAway(node, Duration.ofMillis(25)));
        AsyncClient client = cluster.client();
        Random random = new Random(1);
        List<List<CompletableFuture<Long>>> stampsByKey = Stream.<List<CompletableFuture<Long>>>generate(ArrayList::new)
                .limit(5)
                .toList();
        for (int round = 0; round < 500; round++) {
            int put = random.nextInt(5);
            for (int i = 0; i < 3; i++) {
                stampsByKey.get(put).add(client.delete(Key.of("west" + put)));
            }
            int set = random.nextInt(5);
            List<Step> steps = List.of(Step.delete(Key.of("west" + set)), new Step.Increment(YONDER, 1));
            stampsByKey
                    .get(set)
                    .add(client.write(new Write(List.of(), steps, false)).thenApply(Response.Written::timestamp));
            cluster.runFor(Duration.ofMillis(40));
        }

        stampsByKey.forEach(
                stamps -> assertThat(cluster.result(Futures.all(stamps))).isSorted());
    }

    /** The first transaction waits for a stalled range, so the second is prepared before it. */
    @Test
    void aFalseConditionIsNotDatedBeforeTheWriteThatItFollows() {
        AsyncClient client = cluster.client();
        cluster.put("west", "0");
        yonder.stall("writer", Duration.ofMillis(1500));
        Write first = new Write(List.of(), List.of(Step.delete(WEST), Step.delete(YONDER)), false);
        Write second = new Write(List.of(new Condition.AtLeast(Key.of("a"), 1)), List.of(Step.delete(WEST)), false);

        var earlier = client.write(first.withAnchor(WEST));
        var later = client.write(second.withAnchor(WEST));

        assertThat(cluster.result(later).applied()).isFalse();
        assertThat(cluster.result(later).timestamp())
                .isGreaterThan(cluster.result(earlier).timestamp());
    }

    @Test
    void aTransactionThatWaitsForItsClientsEarlierOneSoonLetsGoOfItsKeys() {
        AsyncClient other = cluster.newClient(west);
        cluster.result(other.delete(Key.of("a")));
        yonder.stall("writer", Duration.ofMillis(900));
        Write first = new Write(List.of(), List.of(Step.delete(WEST), Step.delete(YONDER)), false);
        Write second = new Write(List.of(), List.of(Step.delete(WEST), Step.delete(Key.of("a"))), false);
        var earlier = cluster.client().write(first.withAnchor(WEST));
        var later = cluster.client().write(second.withAnchor(WEST));
        cluster.runFor(Duration.ofMillis(40));

        CompletableFuture<Long> between = other.delete(Key.of("a"));
        cluster.runFor(Duration.ofMillis(300));

        assertThat(between).isCompleted();
        assertThat(cluster.result(later).timestamp())
                .isGreaterThan(cluster.result(earlier).timestamp());
    }

    @Test
    void aStreamOfSharedIncrementsDoesNotStarveAPut() {
        AsyncClient other = cluster.newClient(yonder);
        CompletableFuture<Long> put = null;
        for (int i = 0; i < 500; i++) {
            cluster.client().write(adding(WEST, YONDER).withAnchor(WEST));
            cluster.runFor(Duration.ofMillis(1));
            put = i == 100 ? other.delete(YONDER) : put;
        }

        assertThat(put).isCompleted();
    }

    private static Write adding(Key... keys) {
        return new Write(
                List.of(),
                Stream.of(keys).<Step>map(key -> new Step.Increment(key, 1)).toList(),
                false);
    }
}
