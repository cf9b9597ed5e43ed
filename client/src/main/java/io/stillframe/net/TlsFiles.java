package io.stillframe.net;

import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.CRLException;
import java.security.cert.CertPathBuilder;
import java.security.cert.CertStore;
import java.security.cert.Certificate;
import java.security.cert.CollectionCertStoreParameters;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509CertSelector;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.TrustManagerFactory;
import javax.security.auth.x500.X500Principal;

/** What a certificates directory held for one role at one moment. */
record TlsFiles(List<X509Certificate> authorities, List<X509Certificate> chain, PrivateKey key, Revocations revoked) {
    private static final String[] PROTOCOLS = {"TLSv1.3", "TLSv1.2"};

    /** The store never leaves memory, and the default type spends 10,000 rounds of hashing on each use of the key. */
    private static final String KEY_STORE_TYPE = "JKS";

    static TlsFiles read(Path directory, String name) throws IOException, GeneralSecurityException {
        List<X509Certificate> authorities = Pem.certificates(readable(Tls.certificateFile(directory, Tls.CA_NAME)));
        List<X509Certificate> chain = Pem.certificates(readable(Tls.certificateFile(directory, name)));
        PrivateKey key = Pem.keyOf(chain.getFirst(), readable(Tls.keyFile(directory, name)));
        return new TlsFiles(authorities, chain, key, Revocations.NONE).withListsIn(directory);
    }

    /** Refuses the list of another authority that has a trusted one's name. Any other may be an intermediate's that only clients show. */
    TlsFiles withListsIn(Path directory) throws IOException, GeneralSecurityException {
        TlsFiles files = new TlsFiles(
                authorities, chain, key, Revocations.read(directory).under(authorities));
        for (X500Principal issuer : files.unknownIssuers()) {
            if (authorities.stream()
                    .map(X509Certificate::getSubjectX500Principal)
                    .anyMatch(issuer::equals)) {
                throw new CRLException("ca.crl has a list from " + issuer + " that no authority in ca.crt has signed");
            }
        }
        return files;
    }

    TlsFiles alsoRefusing(Set<String> earlier) {
        return new TlsFiles(authorities, chain, key, revoked.and(earlier));
    }

    List<X500Principal> unknownIssuers() {
        return revoked.issuersBeyond(
                Stream.concat(authorities.stream(), chain.stream().skip(1)).toList());
    }

    SslContextBuilder forClient() throws GeneralSecurityException {
        return configure(SslContextBuilder.forClient().keyManager(key, chain)).endpointIdentificationAlgorithm(null);
    }

    SslContextBuilder forServer() throws GeneralSecurityException {
        return configure(SslContextBuilder.forServer(key, chain));
    }

    /** When the certificate expires, or its authority if that is sooner. Of two that overlap, the later counts. */
    Instant expiry() {
        Stream<Instant> authority =
                authorities.stream()
                        .filter(this::hasSigned)
                        .map(TlsFiles::expiryOf)
                        .max(Comparator.naturalOrder())
                        .stream();
        return Stream.concat(chain.stream().map(TlsFiles::expiryOf), authority)
                .min(Comparator.naturalOrder())
                .orElseThrow();
    }

    /** Throws unless the files belong together and are valid now, which they do not halfway through being replaced. */
    void verify() throws GeneralSecurityException {
        chain.getFirst().checkValidity();
        if (!trusts(List.copyOf(chain))) {
            throw new GeneralSecurityException("no authority in ca.crt vouches for the certificate");
        }
        if (!fits(key, chain.getFirst())) {
            throw new GeneralSecurityException("the key is not the certificate's");
        }
    }

    /** Whether one of the authorities vouches now for the first of the certificates that another end has shown. */
    boolean trusts(List<Certificate> shown) {
        X509CertSelector first = new X509CertSelector();
        first.setCertificate((X509Certificate) shown.getFirst());
        try {
            PKIXBuilderParameters trusted = new PKIXBuilderParameters(anchors(), first);
            trusted.setRevocationEnabled(false);
            trusted.addCertStore(CertStore.getInstance("Collection", new CollectionCertStoreParameters(shown)));
            CertPathBuilder.getInstance("PKIX").build(trusted);
            return true;
        } catch (GeneralSecurityException noPath) {
            return false;
        }
    }

    private Set<TrustAnchor> anchors() {
        return authorities.stream()
                .map(authority -> new TrustAnchor(authority, null))
                .collect(Collectors.toSet());
    }

    static Instant expiryOf(X509Certificate certificate) {
        return certificate.getNotAfter().toInstant();
    }

    static boolean fits(PrivateKey key, X509Certificate certificate) throws GeneralSecurityException {
        if (!key.getAlgorithm().equals(certificate.getPublicKey().getAlgorithm())) {
            return false;
        }
        Signature signature = Signature.getInstance(
                switch (key.getAlgorithm()) {
                    case "EC" -> "SHA256withECDSA";
                    case "RSA" -> "SHA256withRSA";
                    default -> key.getAlgorithm();
                });
        signature.initSign(key);
        byte[] signed = signature.sign();
        signature.initVerify(certificate.getPublicKey());
        try {
            return signature.verify(signed);
        } catch (SignatureException keyOfAnotherSize) {
            return false;
        }
    }

    private boolean hasSigned(X509Certificate authority) {
        try {
            chain.getLast().verify(authority.getPublicKey());
            return true;
        } catch (GeneralSecurityException anotherSigned) {
            return false;
        }
    }

    private SslContextBuilder configure(SslContextBuilder builder) throws GeneralSecurityException {
        PKIXBuilderParameters trusted = new PKIXBuilderParameters(anchors(), null);
        trusted.setRevocationEnabled(false);
        trusted.addCertPathChecker(revoked.checker());
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(new CertPathTrustManagerParameters(trusted));
        return builder.sslProvider(SslProvider.JDK)
                .protocols(PROTOCOLS)
                .keyStoreType(KEY_STORE_TYPE)
                .trustManager(trust);
    }

    private static Path readable(Path file) {
        if (!Files.isReadable(file)) {
            throw new StillframeException(
                    ErrorCode.ERR, "cannot read " + file + "; copy it from where `stillframe cert` made it");
        }
        return file;
    }
}
