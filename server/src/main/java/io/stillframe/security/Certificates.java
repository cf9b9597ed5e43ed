package io.stillframe.security;

import io.stillframe.net.Bearer;
import io.stillframe.net.Connection.Role;
import io.stillframe.net.Tls;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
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
