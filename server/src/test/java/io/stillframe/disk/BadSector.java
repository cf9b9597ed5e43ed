package io.stillframe.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Makes reads of a path fail with a real {@code EIO}, as Linux does for the unmapped start of this process's memory. */
public final class BadSector {
    private BadSector() {}

    public static void replace(Path file) throws IOException {
        Files.deleteIfExists(file);
        Files.createSymbolicLink(file, Path.of("/proc/self/mem"));
    }
}
