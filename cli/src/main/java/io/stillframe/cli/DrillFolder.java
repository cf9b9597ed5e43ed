package io.stillframe.cli;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.stillframe.backup.drill.TrialProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A drill's folder is locked while it runs, so that a drill, node or worker that starts knows those that a power cut has left. */
final class DrillFolder {
    private static final String LOCK_FILE = "drill.lock";

    private static final Path THIS_PROCESS = Path.of("/proc/self");

    /** A channel that is collected loses its lock. */
    private static final List<FileChannel> HELD = new ArrayList<>();

    private DrillFolder() {}

    /** Locks the folder until this process ends, and deletes the abandoned ones beside it. */
    static void occupy(Path folder) throws IOException {
        Path draft = folder.resolve(LOCK_FILE + ".new");
        HELD.add(FileChannel.open(draft, CREATE_NEW, WRITE));
        HELD.getLast().lock();
        Files.move(draft, folder.resolve(LOCK_FILE));
        deleteAbandoned(folder.resolve(".."), folder.getFileName());
    }

    /** For a node or a worker that starts, since the next drill there may be far off, or never come. It does not wait. */
    static void sweep(Path scratch) {
        Thread.ofPlatform().daemon().name("drill-sweep").start(() -> deleteAbandoned(scratch, null));
    }

    /** Closing any channel to its own lock file would cost this process its lock. */
    private static void deleteAbandoned(Path scratch, @Nullable Path ownName) {
        try (DirectoryStream<Path> others = Files.newDirectoryStream(scratch, TrialProcess.FOLDER_PREFIX + "*")) {
            for (Path other : others) {
                if (!other.getFileName().equals(ownName)) {
                    deleteIfAbandoned(other);
                }
            }
        } catch (IOException | DirectoryIteratorException _) {
            // No drill can have run there as this user.
        }
    }

    private static void deleteIfAbandoned(Path other) {
        try (FileChannel lock = FileChannel.open(other.resolve(LOCK_FILE), WRITE, NOFOLLOW_LINKS)) {
            if (Files.getOwner(other, NOFOLLOW_LINKS).equals(Files.getOwner(THIS_PROCESS)) && lock.tryLock() != null) {
                try (Stream<Path> paths = Files.walk(other)) {
                    for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                        Files.deleteIfExists(path);
                    }
                }
            }
        } catch (IOException | UncheckedIOException _) {
            // It is another user's, has only just begun, or is being deleted already.
        }
    }
}
