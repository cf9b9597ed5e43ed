package io.stillframe.disk;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.destination.DirectoryDestination;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class FoldersTest {
    private static final int NOBODY = 65534;

    @Test
    void aFolderThatMayNotBeListedStopsNeitherANodeNorACollectionBelowIt(@TempDir Path above) throws Throwable {
        Files.setPosixFilePermissions(above, PosixFilePermissions.fromString("-wx-wx-wx"));
        // Root may list anything. This makes just this thread give that up, and does nothing for another user.
        MethodHandle setFileUser = LibC.function("setfsuid", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
        int user = (int) setFileUser.invoke(NOBODY);
        try {
            assertThatThrownBy(() -> Folders.sync(above)).isInstanceOf(AccessDeniedException.class);

            assertThat(Folders.open(above.resolve("node"))).isDirectory();
            assertThat(new DirectoryDestination(above.resolve("prod")).putIfAbsent("identity/1", new byte[1]))
                    .isTrue();
        } finally {
            setFileUser.invoke(user);
            Files.setPosixFilePermissions(above, PosixFilePermissions.fromString("rwx------"));
        }
    }

    @Test
    void aFileSystemThatSyncsNoFoldersIsSyncedWholeButIsNoPlaceForANodesData() {
        Path folder = Path.of("/proc/self");

        assertThatCode(() -> Folders.syncOrFileSystem(folder, folder)).doesNotThrowAnyException();
        assertThatThrownBy(() -> Folders.open(folder)).isInstanceOf(IOException.class);
    }

    @Test
    void anyOtherFailureToSyncCounts(@TempDir Path folder) {
        assertThatThrownBy(() -> Folders.syncOrFileSystem(folder.resolve("gone"), folder))
                .isInstanceOf(NoSuchFileException.class);
        assertThat(Folders.isUnsupported(new IOException("Input/output error"))).isFalse();
    }
}
