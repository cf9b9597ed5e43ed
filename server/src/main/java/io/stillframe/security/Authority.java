package io.stillframe.security;

import io.stillframe.net.Bearer;
import io.stillframe.net.Connection.Role;
import io.stillframe.net.Tls;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CRLHolder;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v2CRLBuilder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CRLHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A cluster's certificate authority. Keys are ECDSA on P-256. */
record Authority(Credential root) {
    private static final Duration ROOT_LIFE = Duration.ofDays(10 * 365);
    private static final Duration CERTIFICATE_LIFE = Duration.ofDays(5 * 365);

    /** So that a new certificate works at once on a machine whose clock is behind. */
    private static final Duration BACKDATING = Duration.ofDays(1);

    private static final String SIGNATURE = "SHA256withECDSA";
    private static final int SERIAL_BITS = 128;
    private static final List<String> LOOPBACK = List.of("localhost", "127.0.0.1", "::1");
    private static final SecureRandom RANDOM = new SecureRandom();

    static Credential newRoot() throws GeneralSecurityException, IOException, OperatorCreationException {
        KeyPair keys = newKeys();
        X509v3CertificateBuilder builder = start(
                        Tls.subjectOf(Tls.CA_NAME), Tls.subjectOf(Tls.CA_NAME), keys, ROOT_LIFE)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
        return new Credential(sign(builder, keys.getPrivate()), keys.getPrivate());
    }

    /** Only a node's certificate can serve, so no client can pose as a node. */
    Credential issue(Bearer bearer, List<String> hosts)
            throws GeneralSecurityException, IOException, OperatorCreationException {
        KeyPair keys = newKeys();
        KeyPurposeId[] purposes = bearer == Role.NODE
                ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth}
                : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth};
        X509v3CertificateBuilder builder = start(
                        certificate().getSubjectX500Principal(), Tls.subjectOf(bearer), keys, CERTIFICATE_LIFE)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils()
                                .createAuthorityKeyIdentifier(root.certificate().getSubjectPublicKeyInfo()));
        if (bearer == Role.NODE) {
            builder.addExtension(Extension.subjectAlternativeName, false, namesOf(hosts));
        }
        return new Credential(sign(builder, root.key()), keys.getPrivate());
    }

    X509Certificate certificate() throws CertificateException {
        return new JcaX509CertificateConverter().getCertificate(root.certificate());
    }

    /** A list of all that the earlier ones revoked, and these. It is due again only when the authority expires. */
    X509CRLHolder revoke(List<X509CRL> earlier, List<X509Certificate> certificates)
            throws GeneralSecurityException, OperatorCreationException {
        Date now = Date.from(Instant.now());
        X509v2CRLBuilder builder = new X509v2CRLBuilder(root.certificate().getSubject(), now)
                .setNextUpdate(root.certificate().getNotAfter());
        for (X509CRL list : earlier) {
            builder.addCRL(new JcaX509CRLHolder(list));
        }
        certificates.forEach(revoked -> builder.addCRLEntry(revoked.getSerialNumber(), now, CRLReason.unspecified));
        return builder.build(new JcaContentSignerBuilder(SIGNATURE).build(root.key()));
    }

    private static X509v3CertificateBuilder start(
            X500Principal issuer, X500Principal subject, KeyPair keys, Duration life)
            throws GeneralSecurityException, IOException {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(SERIAL_BITS, RANDOM),
                        Date.from(now.minus(BACKDATING)),
                        Date.from(now.plus(life)),
                        subject,
                        keys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
    }

    private static GeneralNames namesOf(List<String> hosts) {
        return new GeneralNames(Stream.concat(hosts.stream(), LOOPBACK.stream())
                .distinct()
                .map(host ->
                        new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .toArray(GeneralName[]::new));
    }

    private static X509CertificateHolder sign(X509v3CertificateBuilder builder, PrivateKey signer)
            throws OperatorCreationException {
        return builder.build(new JcaContentSignerBuilder(SIGNATURE).build(signer));
    }

    private static KeyPair newKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
        return generator.generateKeyPair();
    }
}
