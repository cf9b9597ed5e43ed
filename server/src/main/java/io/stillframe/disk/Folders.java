package io.stillframe.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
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
            sync(parent);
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
}
