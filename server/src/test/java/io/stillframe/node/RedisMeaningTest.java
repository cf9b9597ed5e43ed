package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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

        KnownIssue.expectedToFail(":1", () -> assertThat(reply).containsExactly(":0"));
    }

    @Test
    void aTransactionOfTtlsIsNotLimitedByTheSizeOfTheValues() {
        List<String> keys = IntStream.range(0, 17).mapToObj(n -> "k" + n).toList();
        keys.forEach(key -> cluster.put(key, "v".repeat(1 << 20)));
        ask("MULTI");
        keys.forEach(key -> assertThat(ask("TTL " + key)).containsExactly("+QUEUED"));

        List<String> reply = ask("EXEC");

        KnownIssue.expectedToFail(
                "TOOLARGE", () -> assertThat(reply).hasSize(18).containsOnly("*17", ":-1"));
    }

    @Test
    void msetnxSeesAnEarlierWriteOfItsTransaction() {
        cluster.put("k", "old");
        List.of("MULTI", "DEL k", "MSETNX k new").forEach(this::ask);

        List<String> reply = ask("EXEC");

        KnownIssue.expectedToFail("EXECABORT", () -> assertThat(reply).containsExactly("*2", ":1", ":1"));
    }

    private List<String> ask(String command) {
        replies.setLength(0);
        redis.accept(command + "\r\n");
        cluster.eventually("the reply to " + command, () -> !replies.isEmpty());
        return replies.toString().lines().toList();
    }
}
