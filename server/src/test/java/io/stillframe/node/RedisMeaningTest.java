package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands that should mean what they do in Redis, through a gateway on simulated nodes. */
class RedisMeaningTest {
    private final TestCluster cluster = TestCluster.of(3);
    private final StringBuilder replies = new StringBuilder();
    private final Consumer<String> redis = cluster.connectByRedis(cluster.nodes.getFirst(), replies);

    @Test
    void aKeysOwnDeadlineIsNotAnEarlierOne() {
        assertThat(ask("SET k v PX 100000")).containsExactly("+OK");
        long deadline = Long.parseLong(ask("PEXPIRETIME k").getFirst().substring(1));

        List<String> reply = ask("PEXPIREAT k " + deadline + " LT");

        assertThat(reply).containsExactly(":0");
        assertThat(ask("PEXPIREAT k " + (deadline - 1) + " XX LT")).containsExactly(":1");
        assertThat(ask("PEXPIRETIME k")).containsExactly(":" + (deadline - 1));
        assertThat(ask("PEXPIREAT k " + (deadline - 1) + " LT")).containsExactly(":0");
        assertThat(ask("PEXPIREAT k " + (deadline - 1) + " GT")).containsExactly(":0");
    }

    @Test
    void aKeyThatIsRenewedWhileAGatewayIsPausedNeverSeemsToHaveRunOut() {
        TestNode paused = cluster.nodes.getFirst();
        cluster.set("placement.balance", "off");
        cluster.place(
                Key.of("lock"),
                cluster.nodes.reversed().stream().map(TestNode::id).toList());
        StringBuilder renewals = new StringBuilder();
        Consumer<String> holder = cluster.connectByRedis(cluster.nodes.getLast(), renewals);
        for (int micros = 100; micros < 10_000; micros += micros / 3) {
            holder.accept("SET lock me PX 3000\r\n");
            cluster.runFor(Duration.ofMillis(200));
            replies.setLength(0);
            redis.accept("PTTL lock\r\n");
            cluster.runFor(Duration.ofNanos(1000L * micros));

            paused.freeze(Duration.ofSeconds(4));
            for (int renewal = 0; renewal < 30; renewal++) {
                holder.accept("PEXPIRE lock 3000\r\n");
                cluster.runFor(Duration.ofMillis(200));
            }

            assertThat(renewals).doesNotContain(":0", "-");
            assertThat(Long.parseLong(replies.substring(1).strip())).isBetween(1000L, 3000L);
        }
    }

    @Test
    void aTransactionOfTtlsIsNotLimitedByTheSizeOfTheValues() {
        List<String> keys = IntStream.range(0, 17).mapToObj(n -> "k" + n).toList();
        keys.forEach(key -> cluster.put(key, "v".repeat(1 << 20)));
        ask("MULTI");
        keys.forEach(key -> assertThat(ask("TTL " + key)).containsExactly("+QUEUED"));
        ask("STRLEN k0");

        List<String> reply = ask("EXEC");

        assertThat(reply).hasSize(19).containsOnly("*18", ":-1", ":1048576").endsWith(":1048576");
    }

    @ParameterizedTest
    @CsvSource({
        "DEL k, 1",
        "DEL k; SET k v NX, 0",
        "DEL k; SET k v XX, 1",
        "DEL k; INCR other, 0",
        "DELIFEQ k old, 1",
        "DELIFEQ k wrong, 0",
        "APPEND k er; DELIFEQ k older, 1",
        "EXPIRE k -1, 1",
        "EXPIRE k -1 XX, 0",
        "SET k v PXAT 5, 1",
        "SET k v PX 1, 0",
        "PEXPIREAT k 99999999999999, 0",
        "DEL k; MSETNX other 1 third 1, 0",
        "MSETNX other 1 k 1; DEL k, 1"
    })
    void msetnxSeesTheEarlierWritesOfItsTransaction(String earlier, int sets) {
        cluster.put("k", "old");
        ask("MULTI");
        List.of(earlier.split("; ", -1)).forEach(this::ask);
        ask("MSETNX k new other new");

        assertThat(ask("EXEC")).endsWith(":" + sets);
        assertThat(ask("MGET k other")).filteredOn("new"::equals).hasSize(2 * sets);
    }

    @Test
    void msetnxKnowsWhetherAnEarlierCommandsDeadlineHasPassedAtTheWrite() {
        Set<String> seen = new HashSet<>();
        for (int millis = 0; millis < 40; millis++) {
            long now = Long.parseLong(ask("SF.NOW").getLast().replace(":", "")) / 1_000_000;
            List.of("MULTI", "SET k v PXAT " + (now + millis), "EXISTS k", "MSETNX k new")
                    .forEach(this::ask);
            seen.add(String.join(" ", ask("EXEC")));
        }

        assertThat(seen).containsExactlyInAnyOrder("*3 +OK :0 :1", "*3 +OK :1 :0");
    }

    /** A consumer of whole transactions holds each version back until then. */
    @Test
    void aFeedThatWaitsTellsWhenTheVersionsThatItHasGivenAreResolved() {
        cluster.call(new Admin.SplitRanges(
                IntStream.range(0, 100).mapToObj(i -> Key.of("m" + i)).toList()));
        String from = ask("SF.NOW").getLast().replace(":", "");
        long written = Long.parseLong(ask("SF.PUT b v").getLast().replace(":", ""));
        List<String> cut = ask("SF.CHANGES a z FROM " + from + " LIMIT 1");
        assertThat(cut).contains("b");
        assertThat(Long.parseLong(cut.get(4))).isLessThan(written);

        List<String> next = ask("SF.CHANGES a z CURSOR " + cut.get(2) + " BLOCK 0");

        assertThat(Long.parseLong(next.get(4))).isGreaterThanOrEqualTo(written);
        replies.setLength(0);
        redis.accept("SF.CHANGES a z CURSOR " + next.get(2) + " BLOCK 0\r\n");
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(replies).isEmpty();
    }

    @Test
    void aCopyByScanAndFeedLearnsEveryDeadline() {
        ask("SET before v PX 100000");
        List<String> scan = ask("SF.SCAN a z");
        ask("SET later v PX 200000");
        List<String> feed = ask("SF.CHANGES a z FROM " + scan.get(2) + " BLOCK 5000");
        assertThat(scan).endsWith(deadlineOf("before"));
        assertThat(feed).endsWith(deadlineOf("later")).doesNotContain("before");
        assertThat(ask("SF.GET before")).startsWith("*3").endsWith(deadlineOf("before"));
        ask("PERSIST before");
        assertThat(ask("SF.GET before")).startsWith("*2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT 1", "SELECT one", "SELECT"})
    void aConnectionThatAskedForAnotherDatabaseTouchesNoKeyOfThisOne(String select) {
        cluster.put("k", "mine");
        assertThat(ask(select).getFirst()).startsWith("-ERR");

        for (String command : List.of("SET k theirs", "GET k", "SCAN 0", "SF.TXN DEL k")) {
            assertThat(ask(command).getFirst()).startsWith("-ERR").endsWith("SELECT 0");
        }
        List.of("MULTI", "SELECT 0", "DEL k").forEach(this::ask);
        assertThat(ask("EXEC").getFirst()).startsWith("-EXECABORT");
        assertThat(ask("PING")).containsExactly("+PONG");
        ask("SELECT 0");
        assertThat(ask("GET k")).endsWith("mine");
    }

    private String deadlineOf(String key) {
        return Long.toString(cluster.result(cluster.client().get(Key.of(key))).expires());
    }

    private List<String> ask(String command) {
        replies.setLength(0);
        redis.accept(command + "\r\n");
        cluster.simulator.await("the reply to " + command, Duration.ofMinutes(1), () -> !replies.isEmpty());
        return replies.toString().lines().toList();
    }
}
