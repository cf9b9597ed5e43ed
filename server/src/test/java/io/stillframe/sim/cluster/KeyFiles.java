package io.stillframe.sim.cluster;

import io.stillframe.archive.Archive;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.archive.format.Identity;
import io.stillframe.archive.log.CollectionLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Keys for simulated nodes, which read real files. Their paths are in messages, so every run has the same ones. */
public final class KeyFiles {
    public static final int COUNT = 4;
    private static final List<Path> PATHS =
            IntStream.range(0, COUNT).mapToObj(KeyFiles::write).toList();

    private KeyFiles() {}

    public static String path(int number) {
        return PATHS.get(number).toString();
    }

    /** The file of the collection's present key, if it has one. */
    static @Nullable String of(MemoryDestination collection) {
        Identity identity = new CollectionLog(collection.withoutFaults()).identity();
        if (identity == null || identity.keyId() == null) {
            return null;
        }
        return PATHS.stream()
                .filter(path -> EncryptionKey.read(path).id().equals(identity.keyId()))
                .findFirst()
                .orElseThrow()
                .toString();
    }

    /** The archive that opens all that is encrypted, if anything is. */
    static Archive open(MemoryDestination collection) {
        String file = of(collection);
        return new Archive(collection, file == null ? null : EncryptionKey.read(Path.of(file)));
    }

    /** Other processes may be reading the file, so it is moved into place. */
    private static Path write(int number) {
        try {
            Path path = Path.of(System.getProperty("java.io.tmpdir"), "stillframe-simulator-key-" + number);
            if (!Files.exists(path)) {
                Path draft = Files.writeString(
                        Files.createTempFile("stillframe-key", null),
                        String.valueOf(number).repeat(64));
                Files.setPosixFilePermissions(draft, PosixFilePermissions.fromString("rw-r--r--"));
                Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE);
            }
            return path;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
