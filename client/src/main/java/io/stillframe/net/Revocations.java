package io.stillframe.net;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CRLException;
import java.security.cert.CRLReason;
import java.security.cert.CertPathValidatorException;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXCertPathChecker;
import java.security.cert.X509CRL;
import java.security.cert.X509CRLEntry;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;

/**
 * The certificates that authorities have revoked, from the lists in {@code ca.crl}.
 *
 * <p>A list that is overdue still counts, and refuses nobody else. The JDK's own revocation checker would then refuse
 * every certificate, the nodes' too, and would fetch lists from the network during a handshake.
 *
 * @param forGood the serial number and issuer of all that these lists or earlier ones have revoked, but for mere holds. A file that
 *     lacks one is more likely old, cut or another authority's than meant to let it back in
 * @param marks the endings of those that count. A root's own end in a mark of its key, since its successor may have its name and reuse its numbers
 */
public record Revocations(List<X509CRL> lists, Set<String> forGood, List<String> marks) {
    static final Revocations NONE = new Revocations(List.of(), Set.of(), List.of());

    public static Path fileIn(Path directory) {
        return directory.resolve(Tls.CA_NAME + ".crl");
    }

    /** None if there is no file. A file that has no list is refused, since it may be half copied. */
    public static Revocations read(Path directory) throws IOException, GeneralSecurityException {
        Path file = fileIn(directory);
        if (Files.notExists(file)) {
            return NONE;
        }
        try (InputStream in = new ByteArrayInputStream(Pem.readWhole(file))) {
            List<X509CRL> lists = CertificateFactory.getInstance("X.509").generateCRLs(in).stream()
                    .map(X509CRL.class::cast)
                    .toList();
            if (lists.isEmpty()) {
                throw new CRLException("it is empty");
            }
            return new Revocations(lists, Set.of(), List.of());
        } catch (CRLException e) {
            throw new CRLException(file + " is no list of revoked certificates: " + e.getMessage(), e);
        }
    }

    /** The same lists, for an end that trusts these authorities. */
    Revocations under(List<X509Certificate> authorities) {
        List<X509Certificate> roots = authorities.stream()
                .filter(authority -> authority.getSubjectX500Principal().equals(authority.getIssuerX500Principal()))
                .toList();
        return new Revocations(
                lists,
                lists.stream().flatMap(list -> revokedForGood(list, roots)).collect(Collectors.toUnmodifiableSet()),
                Stream.concat(Stream.of(""), roots.stream().map(Revocations::markOf))
                        .toList());
    }

    private static Stream<String> revokedForGood(X509CRL list, List<X509Certificate> roots) {
        String mark = roots.stream()
                .filter(root -> isSignedBy(list, root))
                .map(Revocations::markOf)
                .findFirst()
                .orElse("");
        return Stream.ofNullable(list.getRevokedCertificates())
                .<X509CRLEntry>flatMap(Set::stream)
                .filter(entry -> entry.getRevocationReason() != CRLReason.CERTIFICATE_HOLD
                        && entry.getRevocationReason() != CRLReason.REMOVE_FROM_CRL)
                .map(entry -> nameOf(
                                entry.getSerialNumber(),
                                Objects.requireNonNullElse(entry.getCertificateIssuer(), list.getIssuerX500Principal()))
                        + mark);
    }

    private static String nameOf(BigInteger serialNumber, X500Principal issuer) {
        return serialNumber.toString(16) + " " + issuer.getName(X500Principal.CANONICAL);
    }

    private static String markOf(X509Certificate root) {
        return " " + UUID.nameUUIDFromBytes(root.getPublicKey().getEncoded());
    }

    Revocations and(Set<String> earlier) {
        return new Revocations(
                lists,
                Stream.concat(forGood.stream(), earlier.stream()).collect(Collectors.toUnmodifiableSet()),
                marks);
    }

    public static boolean isSignedBy(X509CRL list, X509Certificate authority) {
        try {
            list.verify(authority.getPublicKey());
            return true;
        } catch (GeneralSecurityException anotherSigned) {
            return false;
        }
    }

    /** The issuers of the lists that none of these has signed. */
    List<X500Principal> issuersBeyond(List<X509Certificate> authorities) {
        return lists.stream()
                .filter(list -> authorities.stream().noneMatch(authority -> isSignedBy(list, authority)))
                .map(X509CRL::getIssuerX500Principal)
                .toList();
    }

    public boolean includeAny(List<? extends Certificate> chain) {
        return chain.stream()
                .map(X509Certificate.class::cast)
                .anyMatch(link -> marks.stream()
                                .anyMatch(mark -> forGood.contains(
                                        nameOf(link.getSerialNumber(), link.getIssuerX500Principal()) + mark))
                        || lists.stream().anyMatch(list -> list.isRevoked(link)));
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
