package io.stillframe.archive;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.stillframe.protocol.Span;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Opens a collection's data files. It remembers recent indexes, since neighbouring slices use the same files. */
final class DataFiles {
    static final int READ_AHEAD_BYTES_MAX = 2 << 20;
    private static final int CACHE_BYTES_MAX = 8 << 20;

    private final Destination destination;
    private final @Nullable EncryptionKey key;
    private final Cache<DataFile, FileIndex> indexes = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(CACHE_BYTES_MAX)
            .weigher((DataFile file, FileIndex index) -> index.heapBytes())
            .build();

    DataFiles(Destination destination, @Nullable EncryptionKey key) {
        this.destination = destination;
        this.key = key;
    }

    /** Every attempt gets a new name, so a node that wakes up late cannot overwrite a file that is in use. */
    DataFileWriter create(String backupId, String extension, RandomGenerator random) {
        String name = "%s/%016x%016x.%s"
                .formatted(Layout.folderOf(backupId), random.nextLong(), random.nextLong(), extension);
        return new DataFileWriter(destination, name, key);
    }

    FileIndex index(DataFile file) {
        FileIndex index = indexes.getIfPresent(file);
        if (index == null) {
            // Not through the cache's loader, where a read that hangs would hold a lock.
            index = FileIndex.read(destination, file, key);
            indexes.put(file, index);
        }
        return index;
    }

    VersionSource read(DataFile file, Span span, int readAheadBytes) {
        FileIndex index = index(file);
        BlockCodec codec = new BlockCodec(file.name(), key, index.footer().salt());
        return new DataFileReader(destination, file.name(), codec, index, span, readAheadBytes);
    }
}
