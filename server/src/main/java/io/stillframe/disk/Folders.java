package io.stillframe.disk;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Operations on a folder itself. */
public final class Folders {
    private Folders() {}

    /**
     * Creates the folder and those above it if they are missing. It then syncs the folder and its name even if they
     * were there, since a process that was killed may have left changes that can be seen and are not on disk.
     */
    public static Path open(Path folder) throws IOException {
        Path path = folder.toAbsolutePath();
        Path parent = path.getParent();
        if (parent != null && !Files.isDirectory(parent)) {
            open(parent);
        }
        sync(Files.createDirectories(path));
        if (parent != null) {
            syncOrFileSystem(parent, path);
        }
        return path;
    }

    /** Deletes the folder and all in it, in falling order of their paths. It follows no link. */
    public static void deleteTree(Path folder) throws IOException {
        List<Path> deepestFirst;
        try (Stream<Path> paths = Files.walk(folder)) {
            deepestFirst = paths.sorted(Comparator.reverseOrder()).toList();
        }
        for (Path path : deepestFirst) {
            Files.delete(path);
        }
    }

    /** Makes the creations, renames and deletions in the folder durable. */
    public static void sync(Path folder) throws IOException {
        try (FileChannel channel = FileChannel.open(folder)) {
            channel.force(true);
        }
    }

    /**
     * The same for a folder that may not be ours. If we may not list it, or its file system syncs no folders, this
     * syncs all of the file system that holds the given file or folder below it. Any other failure is a real one.
     */
    public static void syncOrFileSystem(Path folder, Path below) throws IOException {
        try {
            sync(folder);
        } catch (IOException e) {
            boolean cannotAsk = e instanceof AccessDeniedException || isUnsupported(e);
            if (!cannotAsk || !LibC.LINUX || !Linux.syncFileSystemOf(below)) {
                throw e;
            }
        }
    }

    /** Whether the file system lacks the call that failed. Java gives only the C library's text for the error. */
    public static boolean isUnsupported(IOException failure) {
        String reason = failure instanceof FileSystemException onFile ? onFile.getReason() : failure.getMessage();
        return LibC.LINUX && reason != null && Linux.UNSUPPORTED.stream().anyMatch(reason::startsWith);
    }

    private static final class Linux {
        /** EPERM, EINVAL, ENOSYS and ENOTSUP. */
        static final List<String> UNSUPPORTED =
                Stream.of(1, 22, 38, 95).map(LibC::describe).toList();

        private static final MethodHandle SYNCFS = LibC.function("syncfs", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

        static boolean syncFileSystemOf(Path path) {
            return LibC.withFile(path, LibC.O_RDONLY, descriptor -> (int) SYNCFS.invoke(descriptor));
        }
    }
}
