package io.stillframe.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.destination.DirectoryDestination;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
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
    private static final int CAPABILITY_VERSION = 0x20080522;

    /** CAP_DAC_OVERRIDE and CAP_DAC_READ_SEARCH. */
    private static final int IGNORES_PERMISSIONS = 0b110;

    @Test
    void aFolderThatMayNotBeListedStopsNeitherANodeNorACollectionBelowIt(@TempDir Path above) throws Throwable {
        Files.setPosixFilePermissions(above, PosixFilePermissions.fromString("-wx-wx-wx"));
        // Root may list anything. This thread gives that up but keeps its user, so that it can still load classes.
        MemorySegment capabilities = Arena.ofAuto().allocate(JAVA_INT, 6);
        callOnThisThread("capget", capabilities);
        int effective = capabilities.get(JAVA_INT, 0);
        capabilities.set(JAVA_INT, 0, effective & ~IGNORES_PERMISSIONS);
        callOnThisThread("capset", capabilities);
        try {
            assertThatThrownBy(() -> Folders.sync(above)).isInstanceOf(AccessDeniedException.class);

            assertThat(Folders.open(above.resolve("node"))).isDirectory();
            assertThat(new DirectoryDestination(above.resolve("prod")).putIfAbsent("identity/1", new byte[1]))
                    .isTrue();
        } finally {
            capabilities.set(JAVA_INT, 0, effective);
            callOnThisThread("capset", capabilities);
            Files.setPosixFilePermissions(above, PosixFilePermissions.fromString("rwx------"));
        }
    }

    private static void callOnThisThread(String name, MemorySegment capabilities) throws Throwable {
        MethodHandle function = LibC.function(name, FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));
        MemorySegment header = Arena.ofAuto().allocateFrom(JAVA_INT, CAPABILITY_VERSION, 0);
        assertThat((int) function.invoke(header, capabilities)).as(name).isZero();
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
