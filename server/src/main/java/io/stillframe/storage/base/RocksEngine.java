package io.stillframe.storage.base;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.disk.DiskFailureException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteOptions;

/**
 * The engine on disk: one RocksDB column family for each table. RocksDB's own log is off, because the node's log can
 * replay whatever was not flushed. All families flush together, so a crash never splits a write.
 */
public final class RocksEngine implements Engine {
    /** RocksDB gives the same codes to errors that say nothing about the files, such as a path that it cannot use. */
    private static final Pattern LOST_INDEX = Pattern.compile("/CURRENT: does not exist|Column family not found"
            + "|/(?:CURRENT|MANIFEST-\\d+|\\d+\\.sst): No such file");

    private final RocksHandle handle;
    private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
    private final CompactRangeOptions compactOptions = new CompactRangeOptions()
            .setExclusiveManualCompaction(false)
            .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForceOptimized);
    private final RocksWrites writes;
    private final RocksView live;

    /** The oldest snapshot at the last {@link #shrink}. What that keeps would only be copied again. */
    private volatile long shrunkBeside = -1;

    private RocksEngine(RocksDB database, List<ColumnFamilyHandle> families, RocksTuning tuning) {
        handle = new RocksHandle(database, families, () -> freeOptions(tuning));
        writes = new RocksWrites(handle, writeOptions);
        live = RocksView.live(handle);
    }

    public static RocksEngine open(Path directory, long memoryBytes) {
        RocksLibrary.load();
        boolean create = holdsNoData(directory);
        ManifestCheck.run(directory);
        RocksTuning tuning = new RocksTuning(memoryBytes);
        List<ColumnFamilyDescriptor> descriptors = Arrays.stream(Table.values())
                .map(table -> new ColumnFamilyDescriptor(familyName(table), tuning.table(table)))
                .toList();
        List<ColumnFamilyHandle> families = new ArrayList<>();
        try {
            RocksDB database = RocksDB.open(tuning.database(create), directory.toString(), descriptors, families);
            return new RocksEngine(database, families, tuning);
        } catch (RocksDBException e) {
            tuning.close();
            // Calling this damage would make every node of a cluster set its data aside after a change of release.
            if (String.valueOf(e.getMessage()).contains("Column families not opened")) {
                throw new IllegalStateException(
                        "The store has tables that this release does not know. Start the node with the release that wrote it.",
                        e);
            }
            throw lacksItsIndex(e)
                    ? new DamagedStoreException(String.valueOf(e.getMessage()), e)
                    : RocksHandle.translate(e);
        }
    }

    @Override
    public Writes writes() {
        return writes.reset();
    }

    @Override
    public View live() {
        return live;
    }

    @Override
    public View snapshot() {
        return RocksView.pinned(handle);
    }

    @Override
    public void flush() {
        List<ColumnFamilyHandle> families =
                Arrays.stream(Table.values()).map(handle::family).toList();
        try (FlushOptions options = new FlushOptions().setWaitForFlush(true)) {
            handle.run(database -> database.flush(options, families));
        }
    }

    @Override
    public void compact(Table table, Bounds bounds) {
        handle.run(
                database -> database.compactRange(handle.family(table), bounds.start(), bounds.end(), compactOptions));
    }

    /** A compaction may copy every file before it deletes any. What is buffered becomes a file first. */
    @Override
    public long headroomBytes() {
        return 2 * property("rocksdb.cur-size-all-mem-tables") + fileBytes();
    }

    @Override
    public void shrink(long roomBytes) {
        long oldestSnapshot = property("rocksdb.oldest-snapshot-sequence");
        if (oldestSnapshot != shrunkBeside && handle.call(this::rowBytes) <= Math.min(roomBytes, fileBytes()) / 2) {
            shrunkBeside = oldestSnapshot;
            handle.run(database -> database.compactRange(handle.family(Table.SYSTEM), null, null, compactOptions));
        }
    }

    private long rowBytes(RocksDB database) throws RocksDBException {
        byte[] unread = new byte[1];
        long bytes = 0;
        try (ReadOptions options = new ReadOptions().setFillCache(false);
                RocksIterator rows = database.newIterator(handle.family(Table.SYSTEM), options)) {
            for (rows.seekToFirst(); rows.isValid(); rows.next()) {
                bytes += (long) rows.key(unread) + rows.value(unread);
            }
            rows.status();
        }
        return bytes;
    }

    private long fileBytes() {
        return property("rocksdb.live-sst-files-size");
    }

    private long property(String name) {
        return handle.call(database -> database.getLongProperty(handle.family(Table.SYSTEM), name));
    }

    @Override
    public void close() {
        handle.close(() -> compactOptions.setCanceled(true));
    }

    private void freeOptions(RocksTuning tuning) {
        live.close();
        writeOptions.close();
        compactOptions.close();
        tuning.close();
    }

    /** RocksDB would start afresh among table files whose index is lost, and delete them. */
    public static boolean holdsNoData(Path directory) {
        try (DirectoryStream<Path> tables = Files.newDirectoryStream(Files.createDirectories(directory), "*.sst")) {
            return !tables.iterator().hasNext();
        } catch (IOException e) {
            throw new DiskFailureException(e.toString(), e);
        }
    }

    /** Whether opening failed because the files that list the tables are missing or incomplete. */
    private static boolean lacksItsIndex(RocksDBException e) {
        return LOST_INDEX.matcher(String.valueOf(e.getMessage())).find();
    }

    private static byte[] familyName(Table table) {
        return table == Table.SYSTEM
                ? RocksDB.DEFAULT_COLUMN_FAMILY
                : table.name().toLowerCase(Locale.ROOT).getBytes(StandardCharsets.UTF_8);
    }
}
