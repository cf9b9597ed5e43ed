package io.stillframe.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.stillframe.disk.BadSector;
import io.stillframe.disk.FailedReadException;
import io.stillframe.disk.FileReads;
import io.stillframe.wal.LogDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node can check a file again only if the failure names it. The store's segments are in {@code LatentDamageTest}. */
class FailedReadTest {
    @TempDir
    Path folder;

    @Test
    void theLogNamesTheFile() throws IOException {
        Path file = folder.resolve("segment");
        BadSector.replace(file);
        LogDirectory log = LogDirectory.at(folder);

        Throwable failure = catchThrowable(() -> log.open("segment").read(0, 10));
        log.close();

        assertThat(FailedReadException.fileBehind(failure)).isEqualTo(file);
    }

    @Test
    void rocksDbNamesTheFile() throws IOException {
        ManualRuntime runtime = new ManualRuntime();
        Stores.open(folder, 8 << 20, runtime, runtime).close();
        Path manifest =
                folder.resolve(Files.readString(folder.resolve("CURRENT")).strip());
        BadSector.replace(manifest);

        Throwable failure = catchThrowable(() -> Stores.open(folder, 8 << 20, runtime, runtime));

        assertThat(FailedReadException.fileBehind(failure))
                .as("behind %s", failure)
                .isEqualTo(manifest);
    }

    @Test
    void aFileThatCannotBeOpenedIsNotCalledUnreadable() {
        assertThat(FileReads.isUnreadable(folder.resolve("missing"))).isFalse();
    }
}
