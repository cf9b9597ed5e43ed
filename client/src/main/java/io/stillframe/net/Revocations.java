package io.stillframe.net;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CRLException;
import java.security.cert.CertPathValidatorException;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXCertPathChecker;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.Date;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The certificates that authorities have revoked, from the lists in {@code ca.crl}.
 *
 * <p>A list that is overdue still counts, and refuses nobody else. The JDK's own revocation checker would then refuse
 * every certificate, the nodes' too, and would fetch lists from the network during a handshake.
 */
public record Revocations(List<X509CRL> lists) {
    public static Path fileIn(Path directory) {
        return directory.resolve(Tls.CA_NAME + ".crl");
    }

    /** None if there is no file. A file that has no list is refused, since it may be half copied. */
    public static Revocations read(Path directory) throws IOException, GeneralSecurityException {
        Path file = fileIn(directory);
        if (Files.notExists(file)) {
            return new Revocations(List.of());
        }
        try (InputStream in = Files.newInputStream(file)) {
            List<X509CRL> lists = CertificateFactory.getInstance("X.509").generateCRLs(in).stream()
                    .map(X509CRL.class::cast)
                    .toList();
            if (lists.isEmpty()) {
                throw new CRLException("it is empty");
            }
            return new Revocations(lists);
        } catch (CRLException e) {
            throw new CRLException(file + " is no list of revoked certificates: " + e.getMessage(), e);
        }
    }

    public static boolean isSignedBy(X509CRL list, X509Certificate authority) {
        try {
            list.verify(authority.getPublicKey());
            return true;
        } catch (GeneralSecurityException anotherSigned) {
            return false;
        }
    }

    /** Throws unless one of these has signed each list. */
    void requireSignedBy(List<X509Certificate> authorities) throws CRLException {
        for (X509CRL list : lists) {
            if (authorities.stream().noneMatch(authority -> isSignedBy(list, authority))) {
                throw new CRLException("ca.crl has a list from " + list.getIssuerX500Principal()
                        + " that no authority in ca.crt has signed");
            }
        }
    }

    public boolean includeAny(List<? extends Certificate> chain) {
        return lists.stream().anyMatch(list -> chain.stream().anyMatch(list::isRevoked));
    }

    /** When the first of the lists should have been replaced. */
    public Optional<Instant> nextUpdate() {
        return lists.stream()
                .flatMap(list -> Stream.ofNullable(list.getNextUpdate()))
                .map(Date::toInstant)
                .min(Comparator.naturalOrder());
    }

    /** For the JDK to call at each certificate of a handshake. */
    PKIXCertPathChecker checker() {
        return new PKIXCertPathChecker() {
            @Override
            public void check(Certificate certificate, Collection<String> criticalExtensions)
                    throws CertPathValidatorException {
                if (includeAny(List.of(certificate))) {
                    throw new CertPathValidatorException("the certificate of "
                            + ((X509Certificate) certificate).getSubjectX500Principal() + " has been revoked");
                }
            }

            @Override
            public void init(boolean forward) {}

            @Override
            public boolean isForwardCheckingSupported() {
                return true;
            }

            @Override
            public Set<String> getSupportedExtensions() {
                return Set.of();
            }
        };
    }
}
