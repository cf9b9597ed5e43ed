package io.stillframe.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.stillframe.client.ClientOptions;
import io.stillframe.client.StillframeClient;
import io.stillframe.meta.Admin;
import io.stillframe.meta.UserCalls;
import io.stillframe.net.Tls;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Locate;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.runtime.Futures;
import io.stillframe.security.Certificates;
import io.stillframe.slow.Diagnosis;
import io.stillframe.slow.Kind;
import io.stillframe.slow.SlowCalls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.Transaction;
import redis.clients.jedis.commands.ProtocolCommand;
import redis.clients.jedis.params.ScanParams;

/** Each user may read {@code b/} and write {@code d/} and {@code f/}. Ranges start at others' keys around those. */
class NamedUsersTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final byte[] ONE = "1".getBytes(UTF_8);

    @TempDir
    static Path dir;

    private static ProcessCluster cluster;
    private static StillframeClient admin;

    @BeforeAll
    static void start() throws IOException {
        cluster = ProcessCluster.start(dir, 3, "--tls");
        admin = connect(cluster.certs());
        admin.call(new Admin.SplitRanges(keys("a/secret", "b/2", "c/secret", "g/secret")), PATIENCE);
        keys("a/secret", "b/1", "b/2", "c/secret", "e/secret").forEach(key -> admin.put(key, ONE));
    }

    @AfterAll
    static void stop() {
        admin.close();
        cluster.close();
    }

    @Test
    void aJavaClientUsesItsOwnKeysAndSeesNoOthers() throws IOException {
        try (StillframeClient client = connect(newUser("java"))) {
            long start = client.now();
            client.run(transaction -> {
                transaction.scan(prefix("b/"), 10);
                keys("d/java", "f/java").forEach(key -> transaction.put(key, ONE));
                return true;
            });
            assertThat(client.multiGet(keys("b/1", "d/java", "f/java"))).allMatch(Version::isLive);
            assertThat(client.scan(prefix("b/"), 10).rows()).map(Version::key).isEqualTo(keys("b/1", "b/2"));
            assertThat(client.changes(prefix("d/java"), start, 10, PATIENCE).versions())
                    .hasSize(1);

            assertForbidden(() -> client.get(Key.of("e/secret")));
            assertForbidden(() -> client.multiGet(keys("b/1", "a/secret")));
            assertForbidden(() -> client.put(Key.of("b/1"), ONE));
            assertForbidden(() -> client.scan(Span.ALL, 10));
            assertForbidden(() -> client.scan(new Span(Key.of("d/"), Key.of("f/z")), 10));
            assertForbidden(() -> client.changes(Span.ALL, start, 10, Duration.ZERO));
            assertForbidden(() -> client.call(new Admin.GetStatus(), PATIENCE));
            assertForbidden(() -> client.call(new UserCalls.SetUser("java", keys(), keys(), true), PATIENCE));
            assertForbidden(() -> client.write(new Write(
                    List.of(), List.of(Step.delete(Key.of("d/java")), new Step.Read(Key.of("e/secret"))), false)));
            assertThat(client.get(Key.of("d/java")).isLive()).isTrue();
            for (Key key : keys("", "a/z", "b/1", "c/z", "d/", "f/")) {
                assertThat(client.call(new Locate(key, 100), PATIENCE).toString())
                        .doesNotContain("secret");
            }
        }
    }

    @Test
    void whySlowAndTopKeysShowAUserOnlyItsOwnKeys() throws Exception {
        Path certs = newUser("watcher");
        try (Jedis redis = redis(certs, "watcher")) {
            Launcher.eventually("both users' keys are busy", () -> {
                admin.put(Key.of("e/secret"), ONE);
                redis.set("d/watcher", "1");
                return busiest(admin).containsAll(keys("e/secret", "d/watcher"));
            });
            try (StillframeClient client = connect(certs)) {
                redis.set("d/watcher", "1");
                Launcher.eventually("its key is listed", () -> busiest(client).contains(Key.of("d/watcher")));
                assertThat(busiest(client).toString()).doesNotContain("secret");
            }
        }

        try (StillframeClient client = connect(certs)) {
            Launcher.eventually("a slow write of another's key is shown without that", () -> {
                admin.put(Key.of("e/secret"), ONE);
                Diagnosis found =
                        client.call(new SlowCalls.WhySlow(Duration.ofSeconds(2).toNanos()), PATIENCE);
                assertThat(found.toString()).doesNotContain("secret");
                return found.slowest().stream()
                        .anyMatch(request -> request.kind() == Kind.WRITE && request.key() == null);
            });
        }
        JsonNode own = cluster.cli().json("why-slow", "--certs", certs);
        assertThat(own.get("causes").get(0).get("detail").asText()).contains("node");
        assertThat(own.get("unasked")).isEmpty();
    }

    private static List<Key> busiest(StillframeClient client) {
        return client.call(new SlowCalls.TopKeys(), PATIENCE).keys().stream()
                .map(SlowCalls.KeyRate::key)
                .toList();
    }

    @Test
    void aRedisClientUsesItsOwnKeysAndSeesNoOthers() throws IOException {
        try (Jedis redis = redis(newUser("redis"), "redis")) {
            assertThat(redis.mset("d/redis", "1", "f/redis", "1")).isEqualTo("OK");
            assertForbidden(() -> redis.get("a/secret"));
            assertForbidden(() -> redis.exists("b/1", "c/secret"));
            assertForbidden(() -> redis.scan("0"));
            assertForbidden(() -> {
                Transaction transaction = redis.multi();
                transaction.del("d/redis");
                transaction.get("e/secret");
                transaction.exec();
            });

            Pipeline pipeline = redis.pipelined();
            pipeline.mget("b/1", "d/redis");
            pipeline.get("b/1");
            pipeline.set("b/1", "2");
            assertThat(pipeline.syncAndReturnAll().toString())
                    .startsWith("[[1, 1], 1, ")
                    .contains("NOPERM");
        }
    }

    @Test
    void aScanCursorTellsNothingOfAKeyOutsideTheRights() throws IOException {
        try (Jedis redis = redis(newUser("cursor"), "cursor")) {
            admin.call(new UserCalls.SetUser("cursor", keys(""), keys(), false), PATIENCE);
            String cursor = redis.scan("0", new ScanParams().count(3)).getCursor();
            admin.call(new UserCalls.SetUser("cursor", keys("d/"), keys(), false), PATIENCE);

            assertThatThrownBy(() -> redis.scan(cursor)).hasMessageContainingAll("NOPERM", Span.ALL.toString());
            // An empty last page would tell that the cursor's key lies beyond the pattern.
            assertForbidden(() -> redis.scan(cursor, new ScanParams().match("a*")));
        }
    }

    @Test
    void newRightsAndARevocationApplyToOpenConnections() throws IOException, InterruptedException {
        Path certs = newUser("brief");
        try (StillframeClient client = connect(certs);
                Jedis redis = redis(certs, "brief")) {
            String now = Long.toString(client.now());
            CompletableFuture<Object> waiting = CompletableFuture.supplyAsync(
                    () -> redis.sendCommand(() -> "SF.CHANGES".getBytes(UTF_8), "b/", "b0", "FROM", now, "BLOCK", "0"),
                    Thread.ofPlatform().daemon()::start);
            client.get(Key.of("d/1"));
            assertForbidden(() -> client.get(Key.of("c/secret")));

            admin.call(new UserCalls.SetUser("brief", keys("b", "c", "d"), keys(), false), PATIENCE);
            assertThat(client.get(Key.of("c/secret")).isLive()).isTrue();
            assertForbidden(() -> client.put(Key.of("d/1"), ONE));

            assertThat(cluster.cli().json("user", "revoke", "brief").get("unconfirmed_nodes"))
                    .isEmpty();
            assertForbidden(() -> client.get(Key.of("b/1")));
            assertForbidden(waiting::join);
        }
        try (StillframeClient client = connect(certs)) {
            assertForbidden(() -> client.get(Key.of("b/1")));
        }
        awaitLine("role:admin", "RevokeUser", "ok");
    }

    @Test
    void aFeedsPageThatWasKeptIsRefusedOnceItsRightIsWithdrawn() throws IOException, InterruptedException {
        Path certs = newUser("follower");
        try (StillframeClient client = connect(certs);
                Jedis redis = redis(certs, "follower")) {
            ProtocolCommand changes = () -> "SF.CHANGES".getBytes(UTF_8);
            String from = Long.toString(client.now());
            admin.put(Key.of("b/followed"), ONE);
            Pipeline interrupted = redis.pipelined();
            interrupted.sendCommand(changes, "b/", "b0", "FROM", from, "BLOCK", "0");
            interrupted.sendCommand(Protocol.Command.PING, new String[0]);
            interrupted.sync();
            assertThat(client.changes(Span.ofPrefix(Key.of("b/")), Long.parseLong(from), 10, PATIENCE)
                            .versions())
                    .isNotEmpty();

            admin.call(new UserCalls.SetUser("follower", keys("d"), keys(), false), PATIENCE);

            assertForbidden(() -> redis.sendCommand(changes, "b/", "b0", "FROM", from));
        }
    }

    @Test
    void administrationAndRefusalsAreLoggedByName() throws IOException, InterruptedException {
        Path certs = newUser("admin");
        Launcher cli = cluster.cli();
        assertThat(cli.run("config", "set", "history.max-hold", "49h", "--certs", certs)
                        .err())
                .contains("needs the admin role");
        cli.json("user", "set", "admin", "--admin");
        String id = cli.json("backup", "create", "backups", "--certs", certs)
                .get("id")
                .asText();
        for (String change : List.of("pin", "unpin", "delete")) {
            cli.json("backup", change, "backups", "--id", id, "--certs", certs, "--audit-log", "own.log");
        }

        assertThat(awaitLine("user:admin", "SetSetting", "refused").get("from").asText())
                .startsWith("127.0.0.1:");
        assertThat(awaitLine("user:admin", "CreateBackup", "ok").toString()).contains("backups");
        assertThat(awaitLine("user:admin", "NoteBackupDeletion", "ok").toString())
                .contains(id);
        assertThat(awaitLine("user:admin", "NoteBackupPin", "ok").toString()).contains(id, "\"pinned\":");
        assertThat(Files.readAllLines(dir.resolve("own.log")))
                .allMatch(line -> line.contains(id))
                .map(line -> line.replaceAll(".*\"action\":\"(\\w+).*\"outcome\":\"(\\w+).*", "$1 $2"))
                .containsExactly(
                        "PinBackup started",
                        "PinBackup ok",
                        "UnpinBackup started",
                        "UnpinBackup ok",
                        "DeleteBackups started",
                        "DeleteBackups ok");
    }

    @Test
    void aClientWithoutTlsIsLoggedButNotWhatItSent() throws IOException, InterruptedException {
        HostAndPort port = HostAndPort.from(cluster.resp(1));
        try (Socket plain = new Socket(port.getHost(), port.getPort())) {
            plain.getOutputStream().write("AUTH hunter2\r\n".getBytes(UTF_8));

            Launcher.eventually(
                    "it is logged",
                    () -> lines("anonymous", "Connect", "refused").stream()
                            .anyMatch(line -> line.get("from").asText().endsWith(":" + plain.getLocalPort())));
        }
        assertThat(lines("anonymous", "Connect", "refused").toString())
                .doesNotContain("hunter2", HexFormat.of().formatHex("hunter2".getBytes(UTF_8)));
    }

    private static Path newUser(String name) throws IOException {
        Path own = Files.createDirectory(dir.resolve(name));
        Files.copy(cluster.certs().resolve("ca.crt"), own.resolve("ca.crt"));
        for (Path file : Certificates.createForUser(cluster.certs(), name)) {
            Files.move(file, own.resolve(file.getFileName()));
        }
        admin.call(new UserCalls.SetUser(name, keys("b/"), keys("d/", "f/"), false), PATIENCE);
        return own;
    }

    private static StillframeClient connect(Path certs) {
        return StillframeClient.connect(ClientOptions.of(cluster.address(0)).withTimeout(PATIENCE), Tls.load(certs));
    }

    private static Jedis redis(Path certs, String user) throws IOException {
        JdkSslContext tls = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .keyManager(
                        Tls.certificateFile(certs, "user." + user).toFile(),
                        Tls.keyFile(certs, "user." + user).toFile())
                .trustManager(certs.resolve("ca.crt").toFile())
                .build();
        return new Jedis(
                HostAndPort.from(cluster.resp(1)),
                DefaultJedisClientConfig.builder()
                        .ssl(true)
                        .sslSocketFactory(tls.context().getSocketFactory())
                        .timeoutMillis((int) PATIENCE.toMillis())
                        .build());
    }

    private static JsonNode awaitLine(String who, String action, String outcome) throws InterruptedException {
        Launcher.eventually("it is logged", () -> !lines(who, action, outcome).isEmpty());
        return lines(who, action, outcome).getFirst();
    }

    private static List<JsonNode> lines(String who, String action, String outcome) {
        try (Stream<Path> nodes = Files.list(cluster.dir())) {
            StringBuilder all = new StringBuilder();
            for (Path log : nodes.map(node -> node.resolve("audit.log"))
                    .filter(Files::exists)
                    .toList()) {
                String text = Files.readString(log);
                all.append(text, 0, text.lastIndexOf('\n') + 1);
            }
            return all.toString()
                    .lines()
                    .map(Launcher::parse)
                    .filter(line -> line.get("who").asText().equals(who)
                            && line.get("action").asText().equals(action)
                            && line.get("outcome").asText().equals(outcome))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void assertForbidden(Runnable request) {
        assertThatThrownBy(request::run)
                .matches(failure -> Futures.codeOf(failure) == ErrorCode.NOPERM
                        || failure.getMessage().contains("NOPERM"));
    }

    private static Span prefix(String text) {
        return Span.ofPrefix(Key.of(text));
    }

    private static List<Key> keys(String... texts) {
        return Stream.of(texts).map(Key::of).toList();
    }
}
