package io.stillframe.disk;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/** For tests that need real asynchronous reads. */
public final class AsyncReads {
    private AsyncReads() {}

    /** Goes by the file system and not by a trial, so that a broken reader cannot excuse itself. */
    public static void assumeSupportedIn(Path directory) throws IOException {
        assumeTrue(Set.of("ext4", "xfs").contains(Files.getFileStore(directory).type()), "needs ext4 or XFS");
    }
}
