package io.stillframe.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.client.ClientOptions;
import io.stillframe.client.StillframeClient;
import io.stillframe.machine.NettyEnvironment;
import io.stillframe.net.Connection.Role;
import io.stillframe.net.Tls;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.rpc.Self;
import io.stillframe.rpc.server.RpcServer;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLSession;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TlsTest {
    record AdminEcho(byte[] bytes) implements Call<AdminEcho> {}

    @TempDir
    Path certs;

    @TempDir
    Path otherCerts;

    private final List<NettyEnvironment> nodes = new ArrayList<>();
    private final List<Throwable> halts = new CopyOnWriteArrayList<>();

    @BeforeEach
    void makeCertificates() {
        Certificates.create(certs, List.of("node1.example", "192.0.2.1"));
    }

    @AfterEach
    void noNodeHalted() {
        nodes.forEach(NettyEnvironment::close);
        assertThat(halts).isEmpty();
    }

    @Test
    void theCertificateDecidesWhatACallerMayDo() throws IOException {
        String node = serve(Tls.load(certs, Role.NODE));

        assertThat(echo(node, Tls.load(certs, Role.ADMIN))).hasSize(1 << 20);
        assertThat(echo(node, Tls.load(certs, Role.NODE))).hasSize(1 << 20);
        for (Role role : List.of(Role.READ, Role.WRITE)) {
            assertThatThrownBy(() -> echo(node, Tls.load(certs, role)))
                    .isInstanceOfSatisfying(
                            StillframeException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.NOPERM))
                    .hasMessageContaining("admin role");
        }
    }

    @Test
    void aNodeRefusesACertificateFromAnotherAuthority() throws IOException {
        String node = serve(Tls.load(certs, Role.NODE));
        Certificates.create(otherCerts, List.of());
        Files.copy(certs.resolve("ca.crt"), otherCerts.resolve("ca.crt"), StandardCopyOption.REPLACE_EXISTING);

        assertThatThrownBy(() -> echo(node, Tls.load(otherCerts, Role.ADMIN))).hasMessageContaining("TLS");
    }

    @Test
    void aClientRefusesANodeFromAnotherAuthority() throws IOException {
        Certificates.create(otherCerts, List.of());
        String node = serve(Tls.load(otherCerts, Role.NODE));

        assertThatThrownBy(() -> echo(node, Tls.load(certs, Role.ADMIN))).hasMessageContaining("one CA");
    }

    @Test
    void aRunningNodeTakesUpNewCertificatesOnlyOnceAllTheirFilesHaveArrived() throws IOException {
        Tls tls = Tls.load(certs, Role.NODE);
        Tls oldAdmin = Tls.load(certs, Role.ADMIN);
        String node = serve(tls);
        CertificateWatch watch = new CertificateWatch(tls, InstantSource.system(), certs);
        Certificates.create(otherCerts, List.of());

        for (String file : List.of("node.crt", "ca.crt")) {
            Files.copy(otherCerts.resolve(file), certs.resolve(file), StandardCopyOption.REPLACE_EXISTING);
            watch.check();
            assertThat(watch.warnings()).singleElement().asString().startsWith("keeps its old certificate");
            assertThat(echo(node, oldAdmin)).isNotEmpty();
        }
        Files.copy(otherCerts.resolve("node.key"), certs.resolve("node.key"), StandardCopyOption.REPLACE_EXISTING);
        watch.check();

        assertThat(watch.warnings()).isEmpty();
        assertThat(tls.reload()).isFalse();
        assertThat(echo(node, Tls.load(otherCerts, Role.ADMIN))).isNotEmpty();
        assertThatThrownBy(() -> echo(node, oldAdmin)).hasMessageContaining("TLS");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void takingAnAuthorityOutEndsTheConnectionsThatItOpened(boolean atTheNode, @TempDir Path changing)
            throws IOException {
        Certificates.create(otherCerts, List.of());
        copyCertificates(certs, changing);
        Tls node = Tls.load(atTheNode ? changing : certs, Role.NODE);
        Tls admin = Tls.load(atTheNode ? certs : changing, Role.ADMIN);
        Tls changed = atTheNode ? node : admin;
        AdminEcho echo = new AdminEcho(new byte[1]);

        try (StillframeClient client = StillframeClient.connect(ClientOptions.of(serve(node)), admin)) {
            client.call(echo, Duration.ofSeconds(30));
            copyCertificates(otherCerts, changing);
            Files.write(
                    changing.resolve("ca.crt"), Files.readAllBytes(certs.resolve("ca.crt")), StandardOpenOption.APPEND);
            assertThat(changed.reload()).isTrue();
            // The other end would refuse a new connection.
            client.call(echo, Duration.ofSeconds(30));

            copyCertificates(otherCerts, changing);
            assertThat(changed.reload()).isTrue();

            assertThatThrownBy(() -> client.call(echo, Duration.ofSeconds(30))).isInstanceOf(StillframeException.class);
        }
    }

    @Test
    void aRevokedCertificateLosesItsConnectionsAndOpensNoMore() throws IOException {
        Tls node = Tls.load(certs, Role.NODE);
        Tls revoked = Tls.load(certs, Role.ADMIN);
        List<String> refusals = new CopyOnWriteArrayList<>();
        node.onRefusal((_, reason) -> refusals.add(reason));
        String address = serve(node);
        AdminEcho echo = new AdminEcho(new byte[1]);

        try (StillframeClient client = StillframeClient.connect(ClientOptions.of(address), revoked)) {
            client.call(echo, Duration.ofSeconds(30));
            Certificates.revoke(certs, List.of(certs.resolve("admin.crt")));
            Certificates.revoke(certs, List.of(certs.resolve("read.crt")));
            assertThat(node.reload()).isTrue();

            assertThatThrownBy(() -> client.call(echo, Duration.ofSeconds(30))).isInstanceOf(StillframeException.class);
        }
        assertThatThrownBy(() -> echo(address, revoked)).hasMessageContaining("TLS");
        assertThat(refusals).anyMatch(reason -> reason.contains("CN=admin") && reason.contains("revoked"));

        Files.delete(certs.resolve("admin.crt"));
        Files.delete(certs.resolve("admin.key"));
        Certificates.create(certs, List.of());
        assertThat(echo(address, Tls.load(certs, Role.ADMIN))).isNotEmpty();
    }

    @Test
    void everyCertificateInAFileIsRevoked() throws IOException {
        StringBuilder bundle = new StringBuilder();
        for (String name : List.of("read.crt", "ca.crt", "write.crt")) {
            bundle.append(Files.readString(certs.resolve(name)));
        }

        Certificates.revoke(certs, List.of(Files.writeString(certs.resolve("leaked.pem"), bundle)));

        assertThat(List.of(Role.READ, Role.WRITE, Role.ADMIN))
                .filteredOn(role -> Tls.load(certs, role).isRevoked())
                .containsExactly(Role.READ, Role.WRITE);
    }

    @Test
    void aListSavedByAWindowsEditorCounts() throws IOException {
        Path list = Certificates.revoke(certs, List.of(certs.resolve("read.crt")));

        Files.writeString(list, "\uFEFF" + Files.readString(list).replace("\n", "\r\n"));

        assertThat(Tls.load(certs, Role.READ).isRevoked()).isTrue();
    }

    @Test
    void aListThatIsCutOrForeignTakesNoRevocationBack() throws IOException {
        Tls revoked = Tls.load(certs, Role.ADMIN);
        Path list = Certificates.revoke(certs, List.of(certs.resolve("admin.crt")));
        Tls node = Tls.load(certs, Role.NODE);
        String address = serve(node);
        CertificateWatch watch = new CertificateWatch(node, InstantSource.system(), certs);
        Certificates.create(otherCerts, List.of());
        String foreign = Files.readString(Certificates.revoke(otherCerts, List.of(otherCerts.resolve("read.crt"))));

        for (String bad : List.of("", Files.readString(list).substring(0, 100), foreign)) {
            Files.writeString(list, bad);
            watch.check();

            assertThat(watch.warnings()).singleElement().asString().contains("ca.crl");
            assertThatThrownBy(() -> echo(address, revoked)).hasMessageContaining("TLS");
            assertThatThrownBy(() -> Tls.load(certs, Role.NODE)).hasMessageContaining("ca.crl");
        }
    }

    @Test
    void aClientRefusesARevokedNodeWhichWarnsOfThatAndOfAnOverdueList() throws IOException {
        Certificates.revoke(certs, List.of(certs.resolve("node.crt")));
        Tls node = Tls.load(certs, Role.NODE);
        String address = serve(node);
        CertificateWatch watch = new CertificateWatch(node, () -> Instant.now().plus(Duration.ofDays(4000)), certs);

        watch.check();

        assertThatThrownBy(() -> echo(address, Tls.load(certs, Role.ADMIN))).hasMessageContaining("TLS");
        assertThat(watch.warnings())
                .anyMatch(warning -> warning.contains("has been revoked"))
                .anyMatch(warning -> warning.contains("ca.crl was to be replaced"));
    }

    @Test
    void onlyTheAuthorityThatIssuedACertificateRevokesIt() {
        Certificates.create(otherCerts, List.of());

        assertThatThrownBy(() -> Certificates.revoke(certs, List.of(otherCerts.resolve("read.crt"))))
                .hasMessageContaining("another authority");
        assertThatThrownBy(() -> Certificates.revoke(certs, List.of(certs.resolve("ca.crt"))))
                .hasMessageContaining("take it out of ca.crt");
        assertThat(certs.resolve("ca.crl")).doesNotExist();
    }

    private static void copyCertificates(Path from, Path to) throws IOException {
        for (String file : List.of("ca.crt", "node.crt", "node.key", "admin.crt", "admin.key")) {
            Files.copy(from.resolve(file), to.resolve(file), StandardCopyOption.REPLACE_EXISTING);
        }
    }

    @Test
    void theNodesCertificateAndItsClientsAreWarnedOfAMonthBeforeTheyExpire() throws IOException {
        Tls tls = Tls.load(certs, Role.NODE);
        String node = serve(tls);
        Instant expiry = tls.expiries().get(Role.NODE);
        CertificateWatch early = new CertificateWatch(tls, () -> expiry.minus(Duration.ofDays(31)), certs);
        CertificateWatch late = new CertificateWatch(tls, () -> expiry.minus(Duration.ofDays(29)), certs);

        try (StillframeClient client = StillframeClient.connect(ClientOptions.of(node), Tls.load(certs, Role.ADMIN))) {
            client.call(new AdminEcho(new byte[1]), Duration.ofSeconds(30));
            early.check();
            late.check();
        }

        assertThat(early.warnings()).isEmpty();
        assertThat(late.warnings())
                .satisfiesExactly(
                        admin -> assertThat(admin).contains("admin certificate"),
                        own -> assertThat(own).contains("node certificate", expiry.toString()));
    }

    @Test
    void aClientsCertificateCannotServe() throws IOException {
        String node = serve(Tls.load(certs, Role.ADMIN));

        assertThatThrownBy(() -> echo(node, Tls.load(certs, Role.ADMIN))).hasMessageContaining("TLS");
    }

    @Test
    void tlsOnOnlyOneEndIsNamedAsTheCause() throws IOException {
        String secure = serve(Tls.load(certs, Role.NODE));
        String plain = serve(null);

        assertThatThrownBy(() -> echo(secure, null)).hasMessageContaining("TLS");
        assertThatThrownBy(() -> echo(plain, Tls.load(certs, Role.ADMIN))).hasMessageContaining("TLS");
    }

    @Test
    void aSecondRunReplacesOnlyWhatIsMissing() throws IOException {
        String node = serve(Tls.load(certs, Role.NODE));
        assertThat(Certificates.create(certs, List.of())).isEmpty();
        Files.delete(certs.resolve("admin.crt"));
        Files.delete(certs.resolve("admin.key"));

        assertThat(Certificates.create(certs, List.of()))
                .containsExactly(certs.resolve("admin.key"), certs.resolve("admin.crt"));
        assertThat(echo(node, Tls.load(certs))).isNotEmpty();
    }

    @Test
    void ofTwoAuthoritiesTheOneWithTheKeySigns() throws Exception {
        Certificates.create(otherCerts, List.of());
        String other = Files.readString(otherCerts.resolve("ca.crt"));
        Files.writeString(certs.resolve("ca.crt"), other + Files.readString(certs.resolve("ca.crt")));
        Files.delete(certs.resolve("admin.crt"));
        Files.delete(certs.resolve("admin.key"));

        Certificates.create(certs, List.of());
        assertThat(echo(serve(Tls.load(certs, Role.NODE)), Tls.load(certs, Role.ADMIN)))
                .isNotEmpty();

        Files.writeString(certs.resolve("ca.crt"), other);
        Files.delete(certs.resolve("admin.crt"));
        Files.delete(certs.resolve("admin.key"));
        assertThatThrownBy(() -> Certificates.create(certs, List.of())).hasMessageContaining("belongs to the key");
    }

    /** A resumed session shows the certificate of its first handshake, which nothing has checked since. */
    @Test
    void aSessionWhoseCertificateHasExpiredHasNoRole() throws Exception {
        Credential root = Credential.read(certs, Tls.CA_NAME);
        X509Certificate expired = new JcaX509CertificateConverter()
                .getCertificate(new JcaX509v3CertificateBuilder(
                                Tls.subjectOf(Tls.CA_NAME),
                                BigInteger.ONE,
                                Date.from(Instant.EPOCH),
                                Date.from(Instant.EPOCH.plusSeconds(1)),
                                Tls.subjectOf("write"),
                                KeyPairGenerator.getInstance("EC")
                                        .generateKeyPair()
                                        .getPublic())
                        .build(new JcaContentSignerBuilder("SHA256withECDSA").build(root.key())));
        SSLSession resumed = (SSLSession) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {SSLSession.class},
                (_, method, _) -> method.getName().equals("getPeerPrincipal")
                        ? expired.getSubjectX500Principal()
                        : new Certificate[] {expired});

        assertThatThrownBy(() -> Tls.bearerOf(resumed)).hasMessageContaining("has expired");
    }

    @Test
    void aKeyFindsItsCertificateBehindOneWithAnRsaKeyOfAnotherSize() throws Exception {
        Path both = otherCerts.resolve("ca.crt");
        KeyPairGenerator generator = KeyPairGenerator.getInstance("RSA");
        KeyPair last = null;
        try (JcaPEMWriter writer = new JcaPEMWriter(Files.newBufferedWriter(both))) {
            for (int bits : new int[] {2048, 3072}) {
                generator.initialize(bits);
                last = generator.generateKeyPair();
                writer.writeObject(new JcaX509v3CertificateBuilder(
                                Tls.subjectOf("ca"),
                                BigInteger.ONE,
                                Date.from(Instant.EPOCH),
                                Date.from(Instant.EPOCH.plusSeconds(1)),
                                Tls.subjectOf("ca"),
                                last.getPublic())
                        .build(new JcaContentSignerBuilder("SHA256withRSA").build(last.getPrivate())));
            }
        }

        assertThat(Tls.certificateOf(last.getPrivate(), both).getPublicKey()).isEqualTo(last.getPublic());
    }

    @Test
    void aLostAuthorityIsNotSilentlyReplaced() throws IOException {
        for (String file : List.of("ca.crt", "ca.key", "read.crt", "read.key")) {
            Files.delete(certs.resolve(file));
        }

        assertThatThrownBy(() -> Certificates.create(certs, List.of())).hasMessageContaining("ca.crt is missing");
        assertThatThrownBy(() -> Tls.load(certs, Role.NODE)).hasMessageContaining("cannot read");
    }

    @Test
    void filesSavedOnWindowsWork() throws IOException {
        for (String name : List.of("ca.crt", "admin.crt", "admin.key")) {
            Files.writeString(
                    otherCerts.resolve(name),
                    "\uFEFF" + Files.readString(certs.resolve(name)).replace("\n", "\r\n"));
        }

        assertThat(echo(serve(Tls.load(certs, Role.NODE)), Tls.load(otherCerts)))
                .isNotEmpty();
    }

    @Test
    void aFileThatHoldsNoKeyIsNamed() throws IOException {
        Files.copy(certs.resolve("admin.crt"), certs.resolve("admin.key"), StandardCopyOption.REPLACE_EXISTING);

        assertThatThrownBy(() -> Tls.load(certs)).hasMessageContaining("admin.key has no block");
    }

    @Test
    void onlyTheOwnerCanReadPrivateKeys() throws IOException {
        for (String name : List.of("ca", "node", "admin", "write", "read")) {
            assertThat(Files.getPosixFilePermissions(Tls.keyFile(certs, name)))
                    .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        }
    }

    private String serve(Tls tls) throws IOException {
        String address;
        try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            address = "127.0.0.1:" + free.getLocalPort();
        }
        NettyEnvironment environment = new NettyEnvironment(1, tls, halts::add);
        nodes.add(environment);
        new RpcServer(environment, Self.CLIENT)
                .onCall(AdminEcho.class, Role.ADMIN, CompletableFuture::completedFuture)
                .listen(address);
        return address;
    }

    private static byte[] echo(String address, Tls tls) {
        try (StillframeClient client = StillframeClient.connect(ClientOptions.of(address), tls)) {
            return client.call(new AdminEcho(new byte[1 << 20]), Duration.ofSeconds(30))
                    .bytes();
        }
    }
}
