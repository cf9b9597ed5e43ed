package io.stillframe.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lettuce.core.RedisClient;
import io.lettuce.core.ScanArgs;
import io.lettuce.core.ScanIterator;
import io.lettuce.core.SetArgs;
import io.lettuce.core.api.sync.RedisCommands;
import io.stillframe.archive.TestTools;
import io.stillframe.cli.Launcher;
import io.stillframe.cli.ProcessCluster;
import io.stillframe.gateway.Transcript;
import io.stillframe.net.Addresses;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.AbstractPipeline;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Response;
import redis.clients.jedis.Transaction;
import redis.clients.jedis.params.ScanParams;
import redis.clients.jedis.params.SetParams;

/** Well-known Redis clients, each with its default settings, against one cluster of several ranges. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RedisClientsTest {
    private static final Path SCRIPTS = Launcher.CHECKOUT.resolve("cli/src/test/resources/clients");

    private static ProcessCluster cluster;

    @BeforeAll
    static void start(@TempDir Path dir) throws IOException {
        cluster = ProcessCluster.start(dir, 3);
        cluster.cli().json("range", "split", "b", "key:000000000500", "{k");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    @Order(1) // Its scans expect no other keys.
    void aClusterAnswersAsValkeyDoes() throws IOException {
        Transcript.VALKEY.replay(port(0));
        Transcript.EXPIRY.replay(port(0));
    }

    @ParameterizedTest
    @ValueSource(strings = {"-2", "-3"})
    void redisCliWorks(String protocol) {
        Launcher cli = cluster.cli().of(TestTools.require("redis-cli"));
        String key = "cli" + protocol;

        assertThat(cli.run("-p", port(0), protocol, "SET", key, "hello").output())
                .isEqualTo("OK\n");
        assertThat(cli.run("-p", port(1), protocol, "SF.GET", key).output()).matches("hello\n\\d{19}\n");
        assertThat(cli.run("-p", port(2), protocol, "--scan", "--pattern", key + "*")
                        .output())
                .isEqualTo(key + "\n");
    }

    @Test
    void redisBenchmarkRunsAndEveryIncrementCounts() {
        Launcher.Outcome run = cluster.cli()
                .of(TestTools.require("redis-benchmark"))
                .run("-p", port(0), "-t", "ping,set,get,incr", "-n", 2000, "--csv");

        assertThat(run.output()).contains("PING_INLINE", "PING_MBULK", "SET", "GET", "INCR");
        assertThat(run.err()).isEmpty();
        assertThat(cluster.cli().run("get", "counter:__rand_int__").output()).isEqualTo("2000\n");
    }

    @Test
    void jedisWorks() {
        try (var client = redis.clients.jedis.RedisClient.create("127.0.0.1", port(0));
                Jedis watcher = new Jedis("127.0.0.1", port(1))) {
            assertThat(client.set("{jedis}a", "1")).isEqualTo("OK");
            assertThat(client.set("{jedis}a", "2", SetParams.setParams().nx())).isNull();
            assertThat(client.mget("{jedis}a", "absent")).containsExactly("1", null);
            try (AbstractPipeline pipeline = client.pipelined()) {
                pipeline.incr("{jedis}n");
                Response<Long> second = pipeline.incrBy("{jedis}n", 5);
                pipeline.sync();
                assertThat(second.get()).isEqualTo(6);
            }

            assertThat(incrementWatched(watcher, () -> {})).containsExactly(7L);
            assertThat(incrementWatched(watcher, () -> client.incr("{jedis}n"))).isNull();

            assertThat(client.scan("0", new ScanParams().match("{jedis}*")).getResult())
                    .containsExactly("{jedis}a", "{jedis}n");
            assertThat(watcher.sendCommand(() -> "SF.PUT".getBytes(UTF_8), "{jedis}a", "3", "IFVERSION", "0"))
                    .isNull();
            assertThat(client.mset("a", "1", "b", "2")).isEqualTo("OK");
            assertThatThrownBy(() -> client.mset("a", "1", "b".repeat(9000), "2"))
                    .hasMessageStartingWith("TOOLARGE");
        }
    }

    @Test
    void lettuceWorks() {
        try (RedisClient client = RedisClient.create("redis://" + cluster.resp(1))) {
            RedisCommands<String, String> redis = client.connect().sync();
            assertThat(redis.set("{lettuce}a", "1")).isEqualTo("OK");
            assertThat(redis.set("{lettuce}a", "2", SetArgs.Builder.nx())).isNull();
            assertThat(redis.mget("{lettuce}a", "absent"))
                    .extracting(pair -> pair.getValueOrElse(null))
                    .containsExactly("1", null);

            redis.multi();
            redis.incrby("{lettuce}n", 7);
            redis.get("{lettuce}a");
            assertThat(redis.exec()).containsExactly(7L, "1");

            redis.watch("{lettuce}n");
            client.connect().sync().incr("{lettuce}n");
            redis.multi();
            redis.del("{lettuce}n");
            assertThat(redis.exec().wasDiscarded()).isTrue();

            List<String> keys = new ArrayList<>();
            ScanIterator.scan(redis, ScanArgs.Builder.matches("{lettuce}*").limit(1))
                    .forEachRemaining(keys::add);
            assertThat(keys).containsExactly("{lettuce}a", "{lettuce}n");
            assertThat(redis.mset(Map.of("a", "1", "b", "2"))).isEqualTo("OK");
            assertThatThrownBy(() -> redis.mset(Map.of("a", "1", "b".repeat(9000), "2")))
                    .hasMessageStartingWith("TOOLARGE");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"node-redis.cjs", "ioredis.cjs"})
    void nodeClientsWork(String script) {
        assertThat(node().run(script, cluster.resp(2)).output()).isEqualTo("done\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"node-redis", "ioredis"})
    @Order(Integer.MAX_VALUE) // It puts these libraries' new connections in doubt.
    void nodeClientsRunNoExecWithoutItsWatchWhenTheirConnectionBreaks(String library) {
        assertThat(node().run("cut-watch.cjs", library, cluster.resp(2), cluster.resp(0))
                        .output())
                .isEqualTo("kept\n");
    }

    @Test
    void debiansRedisPyWorks() {
        TestTools.requireFile(Path.of("/usr/lib/python3/dist-packages/redis"));
        Launcher python = new Launcher(SCRIPTS, Map.of()).of(Path.of("/usr/bin/python3"));

        assertThat(python.run("redis_py.py", cluster.resp(0)).output()).isEqualTo("done\n");
    }

    private static List<Object> incrementWatched(Jedis jedis, Runnable meanwhile) {
        jedis.watch("{jedis}n");
        meanwhile.run();
        try (Transaction transaction = jedis.multi()) {
            transaction.incr("{jedis}n");
            return transaction.exec();
        }
    }

    private static Launcher node() {
        Path modules = TestTools.requireFile(TestTools.REPOSITORY.resolve(".tools/npm/node_modules"));
        return new Launcher(SCRIPTS, Map.of("NODE_PATH", modules.toString())).of(TestTools.require("node"));
    }

    private static int port(int node) {
        return Addresses.parse(cluster.resp(node)).getPort();
    }
}
