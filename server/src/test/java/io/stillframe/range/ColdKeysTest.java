package io.stillframe.range;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.environment.NodeMemory;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import io.stillframe.range.peer.PeerMessage;
import io.stillframe.storage.Store;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ColdKeysTest {
    private final TestCluster cluster = new TestCluster();
    private TestNode leader;
    private MemoryBudget budget;

    @BeforeEach
    void storeColdCountersInTwoRangesOfOneLeader() {
        cluster.change("a", cluster.splitAt("m"));
        cluster.put("a", "10");
        cluster.put("b", "20");
        leader = cluster.leader("a");
        assertThat(cluster.leader("z")).isSameAs(leader);
        leader.store.flush();
        assertThat(leader.store.cachedLatest(Key.of("a"))).isNull();
        budget = leader.process.memory().budget(NodeMemory.Share.CONDITIONS);
    }

    @Test
    void aWriteThatWaitsForTheDiskDelaysNoOtherRange() {
        stallReads(Duration.ofSeconds(3));
        CompletableFuture<Response> cold = increment("a");
        cluster.run(100);

        cluster.put("z", "served");

        assertThat(cold).isNotDone();
        assertThat(valueIn(cold)).isEqualTo("11");
    }

    @Test
    void writesBehindAColdOneKeepTheirOrderAndSeeEachOther() {
        stallReads(Duration.ofMillis(300));

        assertThat(valuesAfterMixedWrites()).containsExactly("11", "21", "12", "101");
        cluster.run(100);
        assertThat(budget.heldBytes()).isZero();
    }

    @Test
    void withNoRoomForWhatIsReadWritesStillGoOn() {
        budget.take(budget.limitBytes());

        assertThat(valuesAfterMixedWrites()).containsExactly("11", "21", "12", "101");
        assertThat(budget.heldBytes()).isEqualTo(budget.limitBytes());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void aBacklogWhoseValuesOutgrowTheRoomReadsEachAboutOnce(int valuesThatFit) {
        String value = "x".repeat(20_000);
        List<String> keys = IntStream.range(0, 60).mapToObj(n -> "c" + n).toList();
        TestNode follower = cluster.node(leader.id % 3 + 1);
        AtomicInteger reads = countReadsOf(follower);
        keys.forEach(key -> cluster.put(key, value));
        cluster.run(1000);
        follower.store.flush();
        MemoryBudget room = follower.process.memory().budget(NodeMemory.Share.CONDITIONS);
        long taken = room.limitBytes() - (long) valuesThatFit * value.length();
        room.take(taken);

        follower.holdWriter();
        keys.forEach(this::increment);
        long last = cluster.put("d", "behind them");
        follower.releaseWriter();
        cluster.await("the follower", () -> follower.store.latest(Key.of("d")).timestamp() == last);

        assertThat(reads.get()).isBetween(keys.size(), 2 * keys.size());
        cluster.run(100);
        assertThat(room.heldBytes()).isEqualTo(taken);
    }

    private AtomicInteger countReadsOf(TestNode node) {
        AtomicInteger reads = new AtomicInteger();
        node.storeWrapper = store -> (Store) Proxy.newProxyInstance(
                Store.class.getClassLoader(), new Class<?>[] {Store.class}, (_, method, arguments) -> {
                    reads.addAndGet(method.getName().equals("fetchLatest") ? 1 : 0);
                    return method.invoke(store, arguments);
                });
        cluster.restart(node.id);
        return reads;
    }

    @Test
    void aLeaderReadsTheKeyWhileTheWriteIsReplicated() {
        leader.holdWriter();

        CompletableFuture<Response> cold = increment("a");
        cluster.run(100);

        assertThat(leader.store.cachedLatest(Key.of("a"))).isNotNull();
        stallReads(Duration.ofSeconds(3));
        leader.releaseWriter();
        cluster.run(100);
        assertThat(cold).isDone();
    }

    @Test
    void aGetReadsItsKeyWhileItsLeaseIsConfirmed() {
        cluster.lose((_, message) -> message instanceof PeerMessage.PromiseQuery);
        CompletableFuture<Response> get = cluster.send(leader, TestCluster.latest("a"));
        cluster.run(100);
        assertThat(get).isNotDone();

        stallReads(Duration.ofSeconds(3));
        cluster.lose((_, _) -> false);
        cluster.run(100);

        assertThat(get).isDone();
        assertThat(((Response.Values) get.join()).versions().getFirst().value())
                .asString(UTF_8)
                .isEqualTo("10");
    }

    private void stallReads(Duration duration) {
        leader.process.stall("read", duration.toNanos());
    }

    private List<String> valuesAfterMixedWrites() {
        CompletableFuture<Response> first = increment("a");
        CompletableFuture<Response> second = increment("b");
        CompletableFuture<Response> third = increment("a");
        cluster.send(leader, cluster.attempt(Step.put(Key.of("b"), "100".getBytes(UTF_8))));
        return Stream.of(first, second, third, increment("b"))
                .map(this::valueIn)
                .toList();
    }

    private CompletableFuture<Response> increment(String key) {
        return cluster.send(leader, cluster.attempt(new Step.Increment(Key.of(key), 1)));
    }

    private String valueIn(CompletableFuture<Response> reply) {
        return new String(
                ((Response.Written) cluster.await(reply)).results().getFirst().value(), UTF_8);
    }
}
