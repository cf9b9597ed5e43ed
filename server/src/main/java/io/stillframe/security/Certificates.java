package io.stillframe.security;

import io.stillframe.net.Connection.Role;
import io.stillframe.net.Tls;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Arrays;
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
        try {
            Files.createDirectories(directory);
            List<Path> made = new ArrayList<>();
            List<Role> missing = Arrays.stream(Role.values())
                    .filter(role -> !Credential.exists(directory, Tls.nameOf(role)))
                    .toList();
            if (missing.isEmpty()) {
                return made;
            }
            if (missing.size() == Role.values().length && !Credential.exists(directory, Tls.CA_NAME)) {
                made.addAll(Authority.newRoot().write(directory, Tls.CA_NAME));
            }
            Authority authority = new Authority(Credential.read(directory, Tls.CA_NAME));
            for (Role role : missing) {
                made.addAll(authority.issue(role, hosts).write(directory, Tls.nameOf(role)));
            }
            return made;
        } catch (IOException | GeneralSecurityException | OperatorCreationException | IllegalArgumentException e) {
            throw new StillframeException(ErrorCode.ERR, "cannot make certificates in " + directory + ": " + e);
        }
    }
}
