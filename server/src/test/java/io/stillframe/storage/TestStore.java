package io.stillframe.storage;

import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Page;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.mvcc.VersionView;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.storage.base.Engine;
import io.stillframe.storage.base.EngineRows;
import io.stillframe.storage.base.RocksEngine;
import io.stillframe.storage.base.Table;
import io.stillframe.storage.row.Interval;
import io.stillframe.storage.row.RowSource;
import io.stillframe.storage.run.Parcel;
import io.stillframe.storage.run.ParcelWriter;
import io.stillframe.storage.run.RunRows;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** A store on either engine, whose background work runs only when the test says so. */
public final class TestStore implements AutoCloseable {
    static final PageLimits EXPORT_PAGE = new PageLimits(1 << 20, Integer.MAX_VALUE);

    final ManualRuntime runtime = new ManualRuntime();
    final Path directory;
    Store store;

    private final MemoryDisk disk = new MemoryDisk();

    enum Kind {
        MEMORY,
        ROCKS
    }

    TestStore(Kind kind) {
        try {
            directory = kind == Kind.ROCKS ? Files.createTempDirectory("store") : null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        open();
    }

    static List<Page> pages(Store.Snapshot snapshot, Span span, Selection selection, PageLimits limits) {
        List<Page> pages = new ArrayList<>();
        Set<Cursor> visited = new HashSet<>();
        for (Cursor cursor = Cursor.at(span.start());
                cursor != null;
                cursor = pages.getLast().resume()) {
            if (!visited.add(cursor)) {
                throw new AssertionError("paging has come back to " + cursor);
            }
            pages.add(snapshot.read(cursor, span.end(), selection, limits));
        }
        return pages;
    }

    static List<Version> versions(List<Page> pages) {
        return pages.stream().flatMap(page -> page.versions().stream()).toList();
    }

    public static Key key(int number) {
        return Key.of("key-%08d".formatted(number));
    }

    static long bytesOnDisk(Path directory) {
        return files(directory).stream().mapToLong(File::length).sum();
    }

    static List<File> files(Path directory) {
        return Stream.of(directory.toFile().listFiles())
                .flatMap(file -> file.isDirectory() ? files(file.toPath()).stream() : Stream.of(file))
                .toList();
    }

    static byte[] noise(RandomGenerator random, int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    void open() {
        store = directory == null ? disk.open(runtime, runtime) : Stores.open(directory, 32 << 20, runtime, runtime);
    }

    /** Only the engine in memory can lose writes here. {@link RocksFailureTest} kills the other's process. */
    void crashAndReopen(RandomGenerator random) {
        disk.crash(random);
        store.close();
        open();
    }

    void put(List<Version> versions) {
        Store.Batch batch = store.batch();
        versions.forEach(batch::put);
        batch.commit();
    }

    void put(Version version) {
        put(List.of(version));
    }

    /** Writes a parcel's file, in many small parts. */
    Parcel deliver(List<Version> rows, RandomGenerator random) {
        long id = Parcel.newId(random);
        ParcelWriter writer = store.parcels().newWriter(id, new byte[] {1});
        int offset = 0;
        for (Version row : rows) {
            writer.add(viewOf(row));
            ByteBuffer part = writer.takePart();
            store.parcels().write(id, offset, part, false);
            offset += part.remaining();
        }
        Parcel parcel = writer.finish();
        store.parcels().write(id, offset, writer.takePart(), true);
        return parcel;
    }

    private static VersionView viewOf(Version row) {
        ByteBuffer bytes = ByteBuffer.allocate(row.logicalBytes()).put(row.key().bytes());
        VersionView view = new VersionView();
        view.setKey(bytes.array(), 0, row.key().length());
        if (row.isLive()) {
            view.setRest(row.timestamp(), bytes.position(), row.value().length, row.expires());
            bytes.put(row.value());
        }
        return view;
    }

    void collectThrough(long threshold) {
        store.raiseGcThreshold(threshold);
        runtime.runFor(Duration.ofSeconds(1));
    }

    List<Page> pages(Selection selection, PageLimits limits) {
        try (Store.Snapshot snapshot = store.snapshot()) {
            return pages(snapshot, Span.ALL, selection, limits);
        }
    }

    List<Version> read(Selection selection) {
        return versions(pages(selection, EXPORT_PAGE));
    }

    /** Every version in the runs, whether or not a read could return it. */
    List<Version> rows() {
        return rowsOf(store);
    }

    static List<Version> rowsOf(Store store) {
        List<Version> versions = new ArrayList<>();
        for (RowSource rows = RunRows.merged(((MvccStore) store).runs(), Interval.ALL); rows.hasRow(); rows.next()) {
            versions.add(rows.version(rows.key()));
        }
        return versions;
    }

    /** Gives the store the base that releases up to 0.3.0 kept in their engine. */
    void reopenWithOldBase(List<Version> versions) {
        closeWithOldBase(versions);
        open();
    }

    void closeWithOldBase(List<Version> versions) {
        store.close();
        try (Engine engine = directory == null ? disk.engine() : RocksEngine.open(directory, 8 << 20)) {
            writeOldBase(engine, versions);
        }
    }

    static void writeOldBase(Engine engine, List<Version> versions) {
        Engine.Writes writes = engine.writes();
        for (Version version : versions) {
            byte[] timestamp =
                    ByteBuffer.allocate(Long.BYTES).putLong(version.timestamp()).array();
            writes.put(Table.BASE, EngineRows.of(version.key()), timestamp, version.value());
        }
        writes.put(Table.SYSTEM, EngineRows.bookkeeping("format"), new byte[] {3});
        writes.commit();
        engine.flush();
    }

    boolean hasOldBase() {
        Engine.Bounds all = EngineRows.bounds(Span.ALL);
        try (Engine.Scanner rows = disk.engine().live().scan(Table.BASE, all)) {
            return rows.seekAtOrAfter(all.start()) != null;
        }
    }

    long segmentBytesWritten() {
        return disk.segmentBytesWritten();
    }

    MemoryFolder folder() {
        return disk.folder();
    }

    long changesOfCatalog() {
        return ((MemoryEngine) disk.engine()).survivableStates().getLast().sequence();
    }

    int runs() {
        return ((MvccStore) store).runs().size();
    }

    @Override
    public void close() {
        store.close();
        if (directory != null) {
            try (Stream<Path> files = Files.walk(directory)) {
                for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(file);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
