package io.stillframe.security;

import io.stillframe.net.Bearer;
import io.stillframe.net.Connection.Role;
import io.stillframe.net.Pem;
import io.stillframe.net.Revocations;
import io.stillframe.net.Tls;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.SignatureException;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.bouncycastle.operator.OperatorCreationException;

/** Fills a certificates directory, as {@link Tls} reads it. */
public final class Certificates {
    private Certificates() {}

    /**
     * Makes whatever the directory lacks of a CA and a certificate for each role, and returns the new files. To renew a
     * certificate, delete its two files and run this again.
     *
     * @param hosts the nodes' names and addresses, for browsers and Redis clients, which check them; loopback is added
     */
    public static List<Path> create(Path directory, List<String> hosts) {
        return create(directory, List.of(Role.values()), hosts);
    }

    /** The same for a named user's certificate. The directory must have the CA. */
    public static List<Path> createForUser(Path directory, String name) {
        return create(directory, List.of(new Bearer.NamedUser(name)), List.of());
    }

    /** Adds the certificates in these files to the directory's list of revoked ones, and returns that list's file. */
    public static Path revoke(Path directory, List<Path> files) {
        try {
            Authority authority = new Authority(Credential.read(directory, Tls.CA_NAME));
            X509Certificate root = authority.certificate();
            Revocations before = Revocations.read(directory);
            Set<X509Certificate> more = new LinkedHashSet<>();
            for (Path file : files) {
                more.addAll(issuedBy(root, file));
            }
            more.removeIf(certificate -> before.includeAny(List.of(certificate)));
            // While one authority replaces another, the file has a list from each.
            List<X509CRL> own = before.lists().stream()
                    .filter(list -> Revocations.isSignedBy(list, root))
                    .toList();
            List<Object> lists = new ArrayList<>(before.lists());
            lists.removeAll(own);
            lists.add(authority.revoke(own, List.copyOf(more)));
            Path file = Revocations.fileIn(directory);
            Path draft = file.resolveSibling(file.getFileName() + ".new");
            Files.deleteIfExists(draft);
            Credential.writePem(draft, "rw-r--r--", lists.toArray());
            return Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException | GeneralSecurityException | OperatorCreationException | IllegalArgumentException e) {
            throw new StillframeException(ErrorCode.ERR, "cannot revoke certificates in " + directory + ": " + e);
        }
    }

    public static boolean lacksAnAuthoritysList(Path directory) {
        try {
            List<X509CRL> lists = Revocations.read(directory).lists();
            return Pem.certificates(Tls.certificateFile(directory, Tls.CA_NAME)).stream()
                    .anyMatch(authority -> lists.stream().noneMatch(list -> Revocations.isSignedBy(list, authority)));
        } catch (IOException | GeneralSecurityException e) {
            throw new StillframeException(ErrorCode.ERR, "cannot read the certificates in " + directory + ": " + e);
        }
    }

    /** All of the file's but those of authorities, which a chain has too. */
    private static List<X509Certificate> issuedBy(X509Certificate root, Path file)
            throws IOException, GeneralSecurityException {
        List<X509Certificate> certificates = Pem.certificates(file).stream()
                .filter(certificate -> certificate.getBasicConstraints() < 0)
                .toList();
        if (certificates.isEmpty()) {
            throw new StillframeException(
                    ErrorCode.ERR, file + " is an authority's certificate. To stop trusting it, take it out of ca.crt");
        }
        try {
            for (X509Certificate certificate : certificates) {
                certificate.verify(root.getPublicKey());
            }
        } catch (SignatureException | InvalidKeyException anotherSigned) {
            throw new StillframeException(
                    ErrorCode.ERR, file + " is from another authority than that of ca.key. Revoke it there");
        }
        return certificates;
    }

    private static List<Path> create(Path directory, List<Bearer> wanted, List<String> hosts) {
        try {
            Files.createDirectories(directory);
            List<Path> made = new ArrayList<>();
            List<Bearer> missing = wanted.stream()
                    .filter(bearer -> !Credential.exists(directory, Tls.nameOf(bearer)))
                    .toList();
            if (missing.isEmpty()) {
                return made;
            }
            if (missing.size() == Role.values().length && !Credential.exists(directory, Tls.CA_NAME)) {
                made.addAll(Authority.newRoot().write(directory, Tls.CA_NAME));
            }
            Authority authority = new Authority(Credential.read(directory, Tls.CA_NAME));
            for (Bearer bearer : missing) {
                made.addAll(authority.issue(bearer, hosts).write(directory, Tls.nameOf(bearer)));
            }
            return made;
        } catch (IOException | GeneralSecurityException | OperatorCreationException | IllegalArgumentException e) {
            throw new StillframeException(ErrorCode.ERR, "cannot make certificates in " + directory + ": " + e);
        }
    }
}
