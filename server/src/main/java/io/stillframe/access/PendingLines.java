package io.stillframe.access;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.stillframe.disk.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the lines that an audit log is slow to take, each in a file of its own, until it has them. */
final class PendingLines implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PendingLines.class);

    private final Path folder;
    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("audit-pending").daemon().factory());
    private long kept;

    PendingLines(Path folder) {
        this.folder = folder;
    }

    /** Hands the lines of earlier runs to the log, which says when it has each. */
    void recover(Function<String, CompletableFuture<Void>> log) {
        Stream.ofNullable(folder.toFile().list())
                .flatMap(Stream::of)
                .sorted()
                .map(folder::resolve)
                .forEach(file -> {
                    try {
                        String line = Files.readString(file, ISO_8859_1);
                        // Nothing was done on the strength of one that a crash cut short.
                        deleteAfter(line.endsWith("\n") ? log.apply(line) : CompletableFuture.allOf(), file);
                    } catch (IOException e) {
                        LOG.warn("Cannot move {} into the audit log: {}", file, e.toString());
                    }
                });
    }

    /** Completes once the line is on disk. */
    CompletableFuture<Void> keep(String line, CompletableFuture<Void> logged) {
        return CompletableFuture.runAsync(() -> deleteAfter(logged, write(line)), thread);
    }

    @Override
    public void close() {
        thread.shutdown();
    }

    private Path write(String line) {
        Path file = folder.resolve("%d-%09d".formatted(System.currentTimeMillis(), kept++));
        try {
            Folders.open(folder);
            try (FileChannel channel = FileChannel.open(file, Set.of(CREATE_NEW, WRITE), AuditFile.CLOSED_TO_OTHERS)) {
                for (ByteBuffer rest = ISO_8859_1.encode(line); rest.hasRemaining(); ) {
                    channel.write(rest);
                }
                channel.force(false);
            }
            Folders.sync(folder);
            return file;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void deleteAfter(CompletableFuture<Void> logged, Path file) {
        logged.thenRun(() -> {
            try {
                Files.deleteIfExists(file);
            } catch (IOException e) {
                LOG.warn("Cannot delete {}, so it will be logged again: {}", file, e.toString());
            }
        });
    }
}
