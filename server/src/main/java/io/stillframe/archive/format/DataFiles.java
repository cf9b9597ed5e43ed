package io.stillframe.archive.format;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Layout;
import io.stillframe.protocol.Span;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Opens a collection's data files. It remembers recent indexes, since neighbouring slices use the same files. */
public final class DataFiles {
    public static final int READ_AHEAD_BYTES_MAX = 4 << 20;
    private static final int SMALL_SECTION_BYTES_MAX = 256 << 10;
    private static final int FETCHED_BYTES_MAX = 16 << 20;
    private static final int CACHE_BYTES_MAX = 8 << 20;

    private final Destination destination;
    private final Keyring keys;
    private final @Nullable EncryptionKey key;
    private final BiFunction<Section, FileBytes, FileBytes> access;
    private final Cache<Section, SectionIndex> indexes;
    private final AtomicLong bytesRead;

    /** Writes, and reads what was written, with the given key. */
    public DataFiles(Destination destination, Keyring keys) {
        this.destination = destination;
        this.keys = keys;
        key = keys.given();
        access = (_, stored) -> stored;
        bytesRead = new AtomicLong();
        indexes = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(CACHE_BYTES_MAX)
                .weigher((Section section, SectionIndex index) -> index.heapBytes())
                .build();
    }

    private DataFiles(DataFiles shared, @Nullable EncryptionKey key, BiFunction<Section, FileBytes, FileBytes> access) {
        this.key = key;
        this.access = access;
        destination = shared.destination;
        keys = shared.keys;
        indexes = shared.indexes;
        bytesRead = shared.bytesRead;
    }

    public long bytesRead() {
        return bytesRead.get();
    }

    /** The same files under one backup's key, which may be an earlier one. */
    public DataFiles of(Manifest backup) {
        return new DataFiles(this, keys.keyOf(backup), access);
    }

    /** For checking that the backup is whole. They remember no index, which would hide later damage. */
    public DataFiles forChecking(Manifest backup) {
        return new DataFiles(destination, keys.forChecking(backup));
    }

    /** The same files, with every read of a section going through what the function makes of its file. */
    public DataFiles through(BiFunction<Section, FileBytes, FileBytes> wrap) {
        return new DataFiles(this, key, wrap);
    }

    /** Every attempt gets a new name, so a node that wakes up late cannot overwrite a file that is in use. */
    public DataFileWriter create(String backupId, String extension, RandomGenerator random) {
        String name = "%s/%016x%016x.%s"
                .formatted(Layout.folderOf(backupId), random.nextLong(), random.nextLong(), extension);
        return new DataFileWriter(destination, name, key);
    }

    public SectionIndex index(Section section) {
        SectionIndex index = indexes.getIfPresent(section);
        if (index == null) {
            // Not through the cache's loader, where a read that hangs would hold a lock.
            index = SectionIndex.read(stored(section), section, key);
            indexes.put(section, index);
        }
        return index;
    }

    /** A small section takes one request, and any other one for its index and more for the blocks that the span needs. */
    public VersionSource read(Section section, Span span, int readAheadBytes) {
        int wholeBytesMax = Math.clamp(readAheadBytes, Block.SHARED_BYTES_MAX, SMALL_SECTION_BYTES_MAX);
        return open(section, span, readAheadBytes, wholeBytesMax);
    }

    /** The same for a piece's section, which also takes one request if the span needs all of it and it can be read ahead. */
    VersionSource read(Piece piece, Span span, int readAheadBytes) {
        Section section = Objects.requireNonNull(piece.section());
        return piece.isWithin(span) && section.storedBytes() <= readAheadBytes
                ? open(section, span, readAheadBytes, readAheadBytes)
                : read(section, span, readAheadBytes);
    }

    /** Fetches the whole section now, unless it is larger than any that is written as a rule. */
    public VersionSource fetch(Section section) {
        return open(section, Span.ALL, READ_AHEAD_BYTES_MAX, FETCHED_BYTES_MAX);
    }

    private VersionSource open(Section section, Span span, int readAheadBytes, int wholeBytesMax) {
        boolean whole = section.offset() >= 0 && section.storedBytes() > 0 && section.storedBytes() <= wholeBytesMax;
        FileBytes file = stored(section);
        if (!whole) {
            return reader(section, file, index(section), span, readAheadBytes);
        }
        byte[] held = file.read(section.offset(), (int) section.storedBytes() + section.bytesBeyond());
        if (held == null) {
            throw ArchiveException.missing(section.file());
        }
        SectionIndex index = SectionIndex.read(FileBytes.of(held, section.offset()), section, key);
        return reader(section, file, index, span, 0).having(held, section.offset());
    }

    private SectionReader reader(Section section, FileBytes file, SectionIndex index, Span span, int readAheadBytes) {
        BlockCodec codec = new BlockCodec(section.file(), key, index.footer().salt());
        return new SectionReader(file, section.file(), codec, index, span, readAheadBytes);
    }

    private FileBytes stored(Section section) {
        return access.apply(section, (offset, length) -> {
            byte[] bytes = destination.readExpected(section.file(), offset, length);
            if (bytes == null) {
                requireNotFolded(Layout.backupOf(section.file()));
            } else {
                bytesRead.addAndGet(bytes.length);
            }
            return bytes;
        });
    }

    private void requireNotFolded(String backupId) {
        if (RoundId.isRound(backupId) && destination.read(Layout.manifestOf(backupId), 0, 1) == null) {
            throw new RoundReplaced(backupId);
        }
    }
}
