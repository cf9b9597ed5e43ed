package io.stillframe.archive.format;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Downloads;
import io.stillframe.archive.destination.Fetched;
import io.stillframe.archive.destination.Layout;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Opens a collection's data files. It remembers recent indexes, since neighbouring slices use the same files. */
public final class DataFiles {
    public static final int READ_AHEAD_BYTES_MAX = 4 << 20;
    private static final int SMALL_SECTION_BYTES_MAX = 256 << 10;
    private static final int FETCHED_BYTES_MAX = 16 << 20;
    private static final int CACHE_BYTES_MAX = 8 << 20;

    /** Leaves some of an object store's connections to other calls, and bounds the threads that a hung share strands. */
    private static final int FETCHES_MAX = 48;

    /** A section's index and, if it was fetched whole, its bytes. */
    private record Opened(SectionIndex index, @Nullable Fetched held) {}

    private record Wrapped(FileBytes usual, FileBytes uncached) implements FileBytes {
        @Override
        public byte @Nullable [] read(long offset, int length) {
            return usual.read(offset, length);
        }

        @Override
        public @Nullable Fetched fetch(long offset, int length) {
            return usual.fetch(offset, length);
        }
    }

    private final Destination destination;
    private final Keyring keys;
    private final @Nullable EncryptionKey key;
    private final BiFunction<Section, FileBytes, FileBytes> access;
    private final Cache<Section, SectionIndex> indexes;
    private final AtomicLong bytesRead;
    private final Executor fetcher;
    private final boolean checksWholePieces;

    /** Writes, and reads what was written, with the given key. */
    public DataFiles(Destination destination, Keyring keys) {
        this.destination = destination;
        this.keys = keys;
        key = keys.given();
        access = (_, stored) -> stored;
        checksWholePieces = false;
        bytesRead = new AtomicLong();
        fetcher = new BoundedExecutor(task -> destination.concurrentReads().execute(task), FETCHES_MAX);
        indexes = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(CACHE_BYTES_MAX)
                .weigher((Section section, SectionIndex index) -> index.heapBytes())
                .build();
    }

    private DataFiles(
            DataFiles shared,
            @Nullable EncryptionKey key,
            BiFunction<Section, FileBytes, FileBytes> access,
            boolean checksWholePieces) {
        this.checksWholePieces = checksWholePieces;
        this.key = key;
        this.access = access;
        destination = shared.destination;
        keys = shared.keys;
        indexes = shared.indexes;
        bytesRead = shared.bytesRead;
        fetcher = shared.fetcher;
    }

    public Keyring keys() {
        return keys;
    }

    public long bytesRead() {
        return bytesRead.get();
    }

    /** Runs reads side by side, for all who share these files. A task of it must not wait for another. */
    public Executor fetcher() {
        return fetcher;
    }

    /** The same files under one backup's key, which may be an earlier one. */
    public DataFiles of(Manifest backup) {
        return new DataFiles(this, keys.keyOf(backup), access, checksWholePieces);
    }

    /** For checking that the backup is whole. They remember no index, which would hide later damage. */
    public DataFiles forChecking(Manifest backup) {
        return new DataFiles(destination, keys.forChecking(backup));
    }

    /** The same files, with every read of a section going through what the function makes of its file. */
    public DataFiles through(BiFunction<Section, FileBytes, FileBytes> wrap) {
        return new DataFiles(this, key, wrap, checksWholePieces);
    }

    /**
     * The same files, where the reader of a span also checks the whole of a piece that begins in it and reaches beyond. So
     * readers that share the keyspace compare every piece with its checksum.
     */
    public DataFiles checkingWholePieces() {
        return new DataFiles(this, key, access, true);
    }

    /** Every attempt gets a new name, so a node that wakes up late cannot overwrite a file that is in use. */
    public DataFileWriter create(String backupId, String extension, RandomGenerator random) {
        return new DataFileWriter(
                FileStorer.inMarkedFolder(destination, key == null), nameIn(backupId, extension, random), key);
    }

    /** For the only file of a backup that has left no mark. It must hold no key or value. */
    public DataFileWriter createAlone(String backupId, String extension, RandomGenerator random) {
        return new DataFileWriter(FileStorer.inNewFolder(destination), nameIn(backupId, extension, random), key);
    }

    private static String nameIn(String backupId, String extension, RandomGenerator random) {
        return "%s/%016x%016x.%s".formatted(Layout.folderOf(backupId), random.nextLong(), random.nextLong(), extension);
    }

    public SectionIndex index(Section section) {
        SectionIndex index = indexes.getIfPresent(section);
        if (index == null) {
            // Not through the cache's loader, where a read that hangs would hold a lock.
            index = checked(section, stored(section), file -> SectionIndex.read(file, section, key));
            indexes.put(section, index);
        }
        return index;
    }

    /** A small section takes one request, and any other one for its index and more for the blocks that the span needs. */
    public VersionSource read(Section section, Span span, int readAheadBytes) {
        return open(section, index -> index.blocksOf(span), span, readAheadBytes, wholeBytesMax(readAheadBytes));
    }

    /**
     * The same for a piece's section, which also takes one request if the span needs all of it and it can be read ahead. A
     * reading of all its blocks is compared with the piece's checksum.
     */
    SectionReader read(Piece piece, Span span, int readAheadBytes) {
        Section section = Objects.requireNonNull(piece.section());
        int wholeBytesMax = wholeBytesMax(piece, span, readAheadBytes);
        SectionReader reader = open(section, index -> index.blocksOf(span), span, readAheadBytes, wholeBytesMax);
        if (reader.hasAllBlocksOf(section)) {
            reader.expect(piece.checksum());
        } else if (checksWholePieces
                && piece.checksum() != null
                && span.contains(piece.start().key())) {
            readWhole(piece, readAheadBytes).offerTo(_ -> true);
        }
        return reader;
    }

    /** The requests that {@link #read(Piece, Span, int)} takes. If there are several, this fetches the index. */
    Iterator<Stretches.Fetch> fetches(Piece piece, Span span, int readAheadBytes) {
        Section section = Objects.requireNonNull(piece.section());
        if (!isFetchedWhole(section, wholeBytesMax(piece, span, readAheadBytes))) {
            return read(piece, span, readAheadBytes).fetches();
        }
        return List.of(new Stretches.Fetch(section.storedBytes(), () -> {
                    SectionReader reader = read(piece, span, readAheadBytes);
                    return () -> reader;
                }))
                .iterator();
    }

    /** All of a piece's versions. It fails before their end unless they have its checksum. */
    public VersionSource readWhole(Piece piece, int readAheadBytes) {
        return read(piece, Span.ALL, readAheadBytes);
    }

    /** A catalog's entries from the span's start, up to the first beyond its end at least. */
    SectionReader readCatalog(Section catalog, Span span, int readAheadBytes) {
        return open(
                catalog,
                index -> index.blocksThrough(span),
                span.withEnd(Key.EMPTY),
                readAheadBytes,
                wholeBytesMax(readAheadBytes));
    }

    /** Fetches the whole section now, unless it is larger than any that is written as a rule. */
    public VersionSource fetch(Section section) {
        return open(section, SectionIndex::blocks, Span.ALL, READ_AHEAD_BYTES_MAX, FETCHED_BYTES_MAX);
    }

    private static boolean isFetchedWhole(Section section, int wholeBytesMax) {
        return section.offset() >= 0 && section.storedBytes() > 0 && section.storedBytes() <= wholeBytesMax;
    }

    private static int wholeBytesMax(Piece piece, Span span, int readAheadBytes) {
        return Math.max(piece.isWithin(span) ? readAheadBytes : 0, wholeBytesMax(readAheadBytes));
    }

    private static int wholeBytesMax(int readAheadBytes) {
        return Math.clamp(readAheadBytes, Block.SHARED_BYTES_MAX, SMALL_SECTION_BYTES_MAX);
    }

    private SectionReader open(
            Section section,
            Function<SectionIndex, List<Block>> wanted,
            Span span,
            int readAheadBytes,
            int wholeBytesMax) {
        boolean whole = isFetchedWhole(section, wholeBytesMax);
        FileBytes file = stored(section);
        Opened opened =
                whole ? checked(section, file, from -> fetchWhole(section, from)) : new Opened(index(section), null);
        SectionIndex index = opened.index();
        Fetched held = opened.held();
        BlockCodec codec = new BlockCodec(section.file(), key, index.footer().salt());
        SectionReader reader =
                new SectionReader(file, section.file(), codec, wanted.apply(index), span, readAheadBytes);
        return held == null ? reader : reader.having(held, section.offset());
    }

    private Opened fetchWhole(Section section, FileBytes file) {
        Fetched held = file.fetch(section.offset(), (int) section.storedBytes() + section.bytesBeyond());
        if (held == null) {
            throw ArchiveException.missing(section.file());
        }
        return new Opened(SectionIndex.read(FileBytes.of(held, section.offset()), section, key), held);
    }

    private static <T> T checked(Section section, FileBytes file, Function<FileBytes, T> reading) {
        return Downloads.checked(section.file(), () -> reading.apply(file), () -> reading.apply(file.uncached()));
    }

    private FileBytes stored(Section section) {
        FileBytes direct = new FileBytes() {
            @Override
            public byte @Nullable [] read(long offset, int length) {
                byte[] bytes = destination.readExpected(section.file(), offset, length);
                noteRead(section, Fetched.of(bytes));
                return bytes;
            }

            @Override
            public @Nullable Fetched fetch(long offset, int length) {
                Fetched bytes = destination.fetch(section.file(), offset, length);
                noteRead(section, bytes);
                return bytes;
            }
        };
        return new Wrapped(access.apply(section, direct), direct);
    }

    private void noteRead(Section section, @Nullable Fetched bytes) {
        if (bytes == null) {
            requireNotFolded(Layout.backupOf(section.file()));
        } else {
            bytesRead.addAndGet(bytes.length());
        }
    }

    private void requireNotFolded(String backupId) {
        if (RoundId.isRound(backupId) && Downloads.expected(destination, Layout.manifestOf(backupId), 0, 1) == null) {
            throw new RoundReplaced(backupId);
        }
    }
}
