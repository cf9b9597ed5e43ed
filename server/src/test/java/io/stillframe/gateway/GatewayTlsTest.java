package io.stillframe.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.stillframe.environment.NodeMemory;
import io.stillframe.net.Connection.Role;
import io.stillframe.net.Tls;
import io.stillframe.security.Certificates;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GatewayTlsTest {
    @TempDir
    Path certs;

    private TestGateway server;

    @BeforeEach
    void start() {
        Certificates.create(certs, List.of("127.0.0.1"));
        server = new TestGateway(
                new MemoryBackend(), GatewayLimits.of(new NodeMemory(64 << 20)), Tls.load(certs, Role.NODE));
    }

    @AfterEach
    void stop() {
        server.close();
    }

    @Test
    void readRoleCannotWriteEvenInATransactionOrAfterAuth() throws IOException {
        try (RawClient writer = connect(withCertificate(certs, "write"));
                RawClient reader = connect(withCertificate(certs, "read"))) {
            assertThat(writer.call("SET", "a", "1")).isEqualTo("+OK");
            assertThat(reader.call("AUTH", "default", "anything")).isEqualTo("+OK");
            assertThat(reader.call("SF.PUT", "a", "2")).startsWith("-NOPERM");
            reader.call("MULTI");
            assertThat(reader.call("DEL", "a")).startsWith("-NOPERM");
            assertThat(reader.call("EXEC")).startsWith("-EXECABORT");
            assertThat(reader.call("GET", "a")).isEqualTo("$1");
        }
    }

    @Test
    void readRoleCannotUseUpTheMemoryOfWriters() throws IOException {
        String[] watch = ("WATCH" + (" " + "k".repeat(1000)).repeat(200)).split(" ");
        List<RawClient> readers = new ArrayList<>();
        try (RawClient writer = connect(withCertificate(certs, "write"))) {
            do {
                readers.add(connect(withCertificate(certs, "read")));
            } while (readers.getLast().call(watch).equals("+OK"));

            assertThat(readers.getLast().call(watch)).startsWith("-OVERLOADED");
            assertThat(writer.call("SET", "a", "x".repeat(1 << 20))).isEqualTo("+OK");
        } finally {
            for (RawClient reader : readers) {
                reader.close();
            }
        }
    }

    @Test
    void silentSocketsKeepNoClientOut() throws IOException {
        server.close();
        GatewayLimits limits = new GatewayLimits(2, new NodeMemory(1 << 30), Duration.ofMinutes(1));
        server = new TestGateway(new MemoryBackend(), limits, Tls.load(certs, Role.NODE));
        List<RawClient> silent = new ArrayList<>();
        try {
            while (silent.size() < 300) {
                silent.add(server.connect());
            }
            try (RawClient writer = connect(withCertificate(certs, "write"))) {
                assertThat(writer.call("SET", "a", "1")).isEqualTo("+OK");
            }
        } finally {
            for (RawClient socket : silent) {
                socket.close();
            }
        }
    }

    /** Two connections hold both of the gateway's loops. */
    @Test
    void aWriteAfterAFreezeIsNoOlderThanItsHandshake() throws Exception {
        server.close();
        ClosingTest.FreezingBackend frozen = new ClosingTest.FreezingBackend();
        server = new TestGateway(frozen, GatewayLimits.defaults(), Tls.load(certs, Role.NODE));
        try (RawClient first = connect(withCertificate(certs, "read"));
                RawClient second = connect(withCertificate(certs, "read"))) {
            first.call("PING");
            second.call("PING");
            first.send("GET a\r\n");
            second.send("GET a\r\n");
            frozen.froze.join();
            Thread.sleep(Duration.ofSeconds(2));
            long thawNanos = System.nanoTime();
            frozen.thaw.complete(null);

            try (RawClient writer = connect(withCertificate(certs, "write"))) {
                assertThat(writer.call("SET", "a", "1")).isEqualTo("+OK");
            }
            assertThat(frozen.goneAtWrite.join()).isLessThan(Duration.ofNanos(System.nanoTime() - thawNanos));
        }
    }

    @Test
    void clientWithoutThisClustersCertificateGetsNoAnswer(@TempDir Path otherCerts) throws IOException {
        Certificates.create(otherCerts, List.of("127.0.0.1"));
        try (RawClient plain = server.connect();
                RawClient anonymous = connect(SslContextBuilder.forClient());
                RawClient foreign = connect(withCertificate(otherCerts, "admin"))) {
            for (RawClient client : List.of(plain, anonymous, foreign)) {
                assertThatIOException().isThrownBy(() -> client.call("PING"));
            }
        }
    }

    private static SslContextBuilder withCertificate(Path directory, String name) {
        return SslContextBuilder.forClient()
                .keyManager(
                        Tls.certificateFile(directory, name).toFile(),
                        Tls.keyFile(directory, name).toFile());
    }

    private RawClient connect(SslContextBuilder builder) throws IOException {
        JdkSslContext tls = (JdkSslContext) builder.sslProvider(SslProvider.JDK)
                .trustManager(Tls.certificateFile(certs, Tls.CA_NAME).toFile())
                .build();
        return new RawClient(
                tls.context().getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), server.gateway.port()));
    }
}
