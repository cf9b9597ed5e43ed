package io.stillframe.console;

import static io.stillframe.cli.Launcher.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.stillframe.cli.Launcher;
import io.stillframe.cli.ProcessCluster;
import io.stillframe.client.ClientOptions;
import io.stillframe.client.StillframeClient;
import io.stillframe.net.Tls;
import io.stillframe.protocol.Key;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.Protocol;

/** What each role may see and do once certificates are on. */
class SecureConsoleTest {
    private static final String NO_CERTIFICATE = "";
    private static final int NODES = 3;

    @TempDir
    static Path dir;

    private static ProcessCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        cluster = ProcessCluster.start(dir, NODES, "--tls");
        cluster.cli().json("put", "key", "value");
        cluster.cli().json("backup", "create", "secret-place");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void withoutACertificateOnlyProbesAnswer() throws Exception {
        assertThat(get(NO_CERTIFICATE, "/readyz").statusCode()).isEqualTo(200);
        for (String path : List.of("/", "/metrics", "/api/overview", "/api/why-slow")) {
            assertThat(get(NO_CERTIFICATE, path).statusCode()).as(path).isEqualTo(403);
        }
    }

    @Test
    void onlyAdminsSeeBackups() throws Exception {
        assertThat(get("read", "/metrics").body()).contains("stillframe_metadata_up 1.0");
        assertThat(get("write", "/api/overview").body()).contains("keyspace").doesNotContain("secret-place");
        assertThat(get("read", "/api/why-slow").body()).contains("backup_share").doesNotContain("secret-place");
        assertThat(get("admin", "/api/overview").body()).contains("secret-place");
    }

    /** Some metrics exist only with certificates, or once a continuous schedule has a backup. */
    @Test
    void everyNodeReportsEachMetricThatTheAlertsAndTheManualName() throws Exception {
        String named = Files.readString(Launcher.CHECKOUT.resolve("deploy/alerts.yml"))
                + Files.readString(Launcher.CHECKOUT.resolve("deploy/grafana.json"))
                + Files.readString(Launcher.CHECKOUT.resolve("docs/monitoring.md"));
        List<String> metrics = Pattern.compile("stillframe_[a-z_]+")
                .matcher(named)
                .results()
                .map(MatchResult::group)
                .toList();
        cluster.cli().json("schedule", "create", "continuous", "--full", "0 2 29 2 *", "--continuous");

        for (int node = 0; node < NODES; node++) {
            int asked = node;
            eventually("the schedule has a backup", () -> metrics(asked).contains("schedule_lag_seconds{"));
            assertThat(metrics(node)).contains(metrics).contains("stillframe_cluster_nodes 3.0");
        }
    }

    @Test
    void readsAreTimedAndErrorsAreCounted() throws IOException {
        Key key = Key.of("key");
        try (StillframeClient client =
                StillframeClient.connect(ClientOptions.of(cluster.address(0)), Tls.load(cluster.certs()))) {
            IntStream.range(0, 3400).forEach(_ -> client.get(key));
            assertThatThrownBy(() -> client.getAsOf(key, Long.MAX_VALUE - 1)).hasMessageContaining("future");
        }

        assertThat(sumOf("stillframe_read_duration_seconds_count{kind=\"get\"}"))
                .isBetween(100.0, 300.0);
        assertThat(sumOf("stillframe_request_errors_total{code=\"FUTURE\"}")).isEqualTo(1);
    }

    @Test
    void errorsThatRedisClientsGetAreCounted() throws IOException {
        try (Jedis redis = redis("read")) {
            assertThat(redis.get("key")).isEqualTo("value");
            assertThatThrownBy(() -> redis.set("key", "changed")).hasMessageStartingWith("NOPERM");
            assertThatThrownBy(() -> redis.sendCommand(Protocol.Command.HELLO, "9"))
                    .hasMessageStartingWith("NOPROTO");
        }

        assertThat(sumOf("stillframe_redis_errors_total{code=\"NOPERM\"}")).isEqualTo(1);
        assertThat(sumOf("stillframe_redis_errors_total{code=\"ERR\"}")).isEqualTo(1);
    }

    @Test
    void waitsInTheRedisGatewayAreCounted() throws IOException {
        try (Jedis redis = redis("write")) {
            Pipeline pipeline = redis.pipelined();
            IntStream.range(0, 500).forEach(i -> pipeline.set("waiting/" + i, "1"));
            pipeline.sync();
        }

        assertThat(sumOf("stillframe_write_stage_seconds_sum{stage=\"gateway\"}"))
                .isPositive();
        assertThat(sumOf("stillframe_redis_command_duration_seconds_sum{kind=\"write\"}"))
                .isPositive();
    }

    private static Jedis redis(String role) throws IOException {
        return new Jedis(
                HostAndPort.from(cluster.resp(0)),
                DefaultJedisClientConfig.builder()
                        .ssl(true)
                        .sslSocketFactory(tlsOf(role).getSocketFactory())
                        .timeoutMillis(60_000)
                        .build());
    }

    private static double sumOf(String series) {
        return IntStream.range(0, NODES)
                .boxed()
                .flatMap(node -> metrics(node).lines())
                .filter(line -> line.startsWith(series))
                .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
                .sum();
    }

    @Test
    void commandsHaveTheRoleOfTheirCertificate() throws IOException {
        Path reader = Files.createDirectory(dir.resolve("reader"));
        for (String file : List.of("ca.crt", "read.crt", "read.key")) {
            Files.copy(cluster.certs().resolve(file), reader.resolve(file));
        }
        Launcher cli = cluster.cli();
        cli.json("cert", "create", "--dir", "other-cluster");

        assertThat(cli.run("get", "key", "--certs", reader).out()).isEqualTo("value\n");
        assertThat(cli.run("put", "key", "changed", "--certs", reader).status()).isEqualTo(1);
        assertThat(cli.run("backup", "create", "stolen", "--certs", reader).status())
                .isEqualTo(1);
        assertThat(cli.run("get", "key", "--certs", "other-cluster").status()).isEqualTo(1);
    }

    private static String metrics(int node) {
        try {
            return get(node, "read", "/metrics").body();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    private static HttpResponse<String> get(String role, String path) throws IOException, InterruptedException {
        return get(0, role, path);
    }

    private static HttpResponse<String> get(int node, String role, String path)
            throws IOException, InterruptedException {
        try (HttpClient client = HttpClient.newBuilder().sslContext(tlsOf(role)).build()) {
            URI uri = URI.create("https://" + cluster.http(node) + path);
            return client.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
        }
    }

    private static SSLContext tlsOf(String role) throws IOException {
        Path certs = cluster.certs();
        SslContextBuilder tls = SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(Tls.certificateFile(certs, Tls.CA_NAME).toFile());
        if (!role.equals(NO_CERTIFICATE)) {
            tls.keyManager(
                    Tls.certificateFile(certs, role).toFile(),
                    Tls.keyFile(certs, role).toFile());
        }
        return ((JdkSslContext) tls.build()).context();
    }
}
