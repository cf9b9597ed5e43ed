package io.stillframe.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stillframe.disk.DurableFiles;
import io.stillframe.net.Tls;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Every revocation that a node has seen, one to a line, so that a restart beside a shorter {@code ca.crl} takes none back. */
final class KeptRevocations {
    private final Tls tls;
    private final Path file;
    private Set<String> saved;

    /** Has {@code tls} refuse them from now on. */
    KeptRevocations(Tls tls, Path nodeDirectory) {
        this.tls = tls;
        file = nodeDirectory.resolve("revoked-certificates");
        try {
            saved = Files.notExists(file)
                    ? Set.of()
                    : Files.readString(file)
                            .replace("\uFEFF", "")
                            .lines()
                            .map(String::strip)
                            .filter(line -> !line.isEmpty())
                            .collect(Collectors.toSet());
        } catch (IOException e) {
            throw new StillframeException(ErrorCode.ERR, "cannot read the revoked certificates in " + file + ": " + e);
        }
        tls.keepRefusing(saved);
    }

    void save() throws IOException {
        Set<String> revoked = tls.revokedForGood();
        if (!revoked.equals(saved)) {
            DurableFiles.replace(file, _ -> (String.join("\n", new TreeSet<>(revoked)) + "\n").getBytes(UTF_8));
            saved = revoked;
        }
    }
}
