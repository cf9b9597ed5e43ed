package io.stillframe.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.net.Connection.Role;
import io.stillframe.net.Tls;
import java.io.File;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Date;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only an operator's word takes a revocation back. The node's own certificate stands for the revoked one. */
class RevocationTest {
    @TempDir
    Path certs;

    @TempDir
    Path other;

    @TempDir
    Path nodeDirectory;

    private Path list;
    private Tls tls;

    @BeforeEach
    void create() {
        Certificates.create(certs, List.of());
        Certificates.create(other, List.of());
        list = certs.resolve("ca.crl");
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "another authority's", "an earlier one"})
    void aListThatLacksItEndsNoRevocationEvenAtARestart(String replacement) throws IOException {
        append(certs.resolve("ca.crt"), other.resolve("ca.crt"));
        String earlier = Files.readString(revoke(certs, "read"));
        revoke(certs, "node");
        CertificateWatch watch = start();

        switch (replacement) {
            case "none" -> Files.delete(list);
            case "an earlier one" -> Files.writeString(list, earlier);
            default -> Files.writeString(list, Files.readString(revoke(other, "read")));
        }
        watch.check();
        assertThat(tls.isRevoked()).isTrue();
        start();
        assertThat(tls.isRevoked()).isTrue();

        Files.delete(nodeDirectory.resolve("revoked-certificates"));
        start();
        assertThat(tls.isRevoked()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"ca.crl", "ca.crt", "node.crt"})
    void aFileThatEndsInsideALaterBlockIsRefused(String name) throws IOException {
        revoke(certs, "read");
        String whole = Files.readString(certs.resolve(name));

        Files.writeString(certs.resolve(name), whole + whole.substring(0, whole.length() / 2));

        assertThatThrownBy(this::start).hasMessageContaining(name).hasMessageContaining("cut");
    }

    @Test
    void aListIsTakenUpWhileThePairIsHalfReplaced() throws IOException {
        CertificateWatch watch = start();
        revoke(certs, "node");
        Files.writeString(certs.resolve("node.key"), Files.readString(other.resolve("node.key")));

        watch.check();

        assertThat(tls.isRevoked()).isTrue();
        assertThat(watch.warnings()).anyMatch(warning -> warning.contains("keeps its old"));
    }

    @Test
    void aChainThatGoesOnAboveTheAuthorityIsTakenUp() throws Exception {
        Credential company = authority("company", null);
        use(certs, authority("own", company));
        append(certs.resolve("node.crt"), certs.resolve("ca.crt"));
        append(
                certs.resolve("node.crt"),
                company.write(nodeDirectory, "company").stream()
                        .filter(file -> file.toString().endsWith(".crt"))
                        .findFirst()
                        .orElseThrow());
        CertificateWatch watch = start();

        revoke(certs, "read");
        watch.check();

        assertThat(watch.warnings()).isEmpty();
    }

    @Test
    void theListOfAnIntermediateThatOnlyClientsShowCountsAndKeepsNoNodeFromStarting() throws Exception {
        Credential root = authority("root", null);
        use(certs, root);
        use(other, authority("second", root));
        Files.copy(revoke(other, "write"), list);

        assertThat(start().warnings()).singleElement().asString().contains("CN=second");
        assertThat(tls.revokedForGood()).singleElement().asString().contains("cn=second");
    }

    @Test
    void anAuthoritysRevocationsCountOnlyWhileItIsTrusted() throws Exception {
        String first = Files.readString(certs.resolve("ca.crt"));
        revoke(certs, "node");
        start();
        Files.delete(list);

        // It stands for a certificate of the next authority that has the same issuer's name and number.
        Files.writeString(certs.resolve("ca.crt"), Files.readString(other.resolve("ca.crt")));
        start();
        assertThat(tls.isRevoked()).isFalse();

        Files.writeString(certs.resolve("ca.crt"), first);
        start();
        assertThat(tls.isRevoked()).isTrue();
    }

    private CertificateWatch start() {
        tls = Tls.load(certs, Role.NODE);
        CertificateWatch watch = new CertificateWatch(tls, InstantSource.system(), nodeDirectory);
        watch.check();
        return watch;
    }

    private static Path revoke(Path directory, String name) {
        return Certificates.revoke(directory, List.of(Tls.certificateFile(directory, name)));
    }

    private static void append(Path to, Path file) throws IOException {
        Files.writeString(to, Files.readString(to) + Files.readString(file));
    }

    private static void use(Path directory, Credential authority) throws Exception {
        for (File file : directory.toFile().listFiles()) {
            Files.delete(file.toPath());
        }
        authority.write(directory, Tls.CA_NAME);
        Certificates.create(directory, List.of());
    }

    private static Credential authority(String name, Credential issuer) throws Exception {
        KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
        X500Principal subject = new X500Principal("CN=" + name);
        var builder = new JcaX509v3CertificateBuilder(
                        issuer == null
                                ? subject
                                : new X500Principal(
                                        issuer.certificate().getSubject().getEncoded()),
                        BigInteger.ONE,
                        Date.from(Instant.EPOCH),
                        Date.from(Instant.now().plus(Duration.ofDays(3650))),
                        subject,
                        keys.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(true));
        var signer =
                new JcaContentSignerBuilder("SHA256withECDSA").build(issuer == null ? keys.getPrivate() : issuer.key());
        return new Credential(builder.build(signer), keys.getPrivate());
    }
}
