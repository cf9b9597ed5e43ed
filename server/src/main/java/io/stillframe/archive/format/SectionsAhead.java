package io.stillframe.archive.format;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** All of a backup's sections in order, for a reader that takes them one at a time. The next few are fetched meanwhile. */
public final class SectionsAhead implements BackupReader.Sections {
    private static final long BYTES_MAX = 32 << 20;

    private record Fetch(CompletableFuture<VersionSource> source, long bytes) {}

    private final DataFiles files;
    private final PieceIndex catalog;
    private final Executor executor;
    private final Queue<Fetch> fetches = new ArrayDeque<>();
    private long bytes;

    public SectionsAhead(DataFiles files, PieceIndex catalog, Executor executor) {
        this.files = files;
        this.catalog = catalog;
        this.executor = executor;
    }

    @Override
    public @Nullable VersionSource next() {
        fetchMore();
        Fetch first = fetches.poll();
        if (first == null) {
            return null;
        }
        bytes -= first.bytes();
        return Parallel.await(first.source());
    }

    private void fetchMore() {
        while (fetches.isEmpty() || (fetches.size() < Parallel.UNFINISHED_MAX && bytes < BYTES_MAX)) {
            Section section = catalog.nextSection();
            if (section == null) {
                return;
            }
            bytes += section.storedBytes();
            fetches.add(new Fetch(
                    CompletableFuture.supplyAsync(() -> files.fetch(section), executor), section.storedBytes()));
        }
    }
}
