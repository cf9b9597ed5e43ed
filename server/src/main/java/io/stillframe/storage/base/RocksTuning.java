package io.stillframe.storage.base;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RateLimiter;
import org.rocksdb.TablePropertiesCollectorFactory;

/** RocksDB's options, and the native objects behind them, which must outlive the database. */
final class RocksTuning implements AutoCloseable {
    private static final long MIB = 1 << 20;

    /** Flushes and compactions write in small synced slices, so a log's fsync never queues behind much. */
    private static final long BACKGROUND_BYTES_PER_SECOND = 400 * MIB;

    private static final long RATE_REFILL_MICROS = 10_000;
    private static final long BYTES_PER_SYNC = MIB;

    /** Larger blocks make exports cheaper. */
    private static final long BLOCK_BYTES = 8 << 10;

    /** A file is compacted once any window of this many rows, or the file as a whole, is half deletions. */
    private static final long DELETION_WINDOW_ROWS = 16_384;

    /** Reads slow down with the range deletions in a write buffer. The system table has many, but is seldom read. */
    private static final int RANGE_DELETIONS_MAX = 4096;

    /**
     * Releasing a snapshot makes RocksDB rewrite every file that moved to the last level unchanged, only to zero its
     * sequence numbers. Without a delay, that doubles the writes of a bulk load.
     */
    private static final Duration BOTTOM_REWRITE_DELAY = Duration.ofDays(1);

    private final List<AbstractNativeReference> owned = new ArrayList<>();
    private final long writeBufferBytes;
    private final Cache blockCache;

    RocksTuning(long memoryBytes) {
        // The tables flush together, and usually one set of buffers fills while another is written out.
        writeBufferBytes = Math.clamp(memoryBytes / 8, MIB, 64 * MIB);
        blockCache = own(new LRUCache(Math.max(memoryBytes - 3 * writeBufferBytes, MIB), -1, false, 0.5));
    }

    DBOptions database(boolean create) {
        Env.getDefault().lowerThreadPoolIOPriority(Priority.LOW);
        return own(new DBOptions())
                .setCreateIfMissing(create)
                .setCreateMissingColumnFamilies(create)
                .setAtomicFlush(true)
                // Or each compaction would take 70 MiB at once, however little it writes.
                .setAllowFAllocate(false)
                .setAllowConcurrentMemtableWrite(false)
                .setMaxBackgroundJobs(4)
                .setRateLimiter(own(new RateLimiter(BACKGROUND_BYTES_PER_SECOND, RATE_REFILL_MICROS)))
                .setBytesPerSync(BYTES_PER_SYNC)
                .setStrictBytesPerSync(true)
                .setAvoidUnnecessaryBlockingIO(true)
                .setMaxFileOpeningThreads(4)
                .setInfoLogLevel(InfoLogLevel.INFO_LEVEL)
                .setMaxLogFileSize(4 * MIB)
                .setKeepLogFileNum(2)
                .setStatsDumpPeriodSec(0);
    }

    ColumnFamilyOptions table(Table table) {
        // The Java API has no setter for these, and only its combined Options class can take a collector.
        Properties unexposed = new Properties();
        unexposed.setProperty("bottommost_file_compaction_delay", Long.toString(BOTTOM_REWRITE_DELAY.toSeconds()));
        unexposed.setProperty("memtable_protection_bytes_per_key", "4");
        Options withCollector = own(
                new Options(own(new DBOptions()), own(ColumnFamilyOptions.getColumnFamilyOptionsFromProps(unexposed))));
        withCollector.setTablePropertiesCollectorFactory(
                List.of(own(TablePropertiesCollectorFactory.NewCompactOnDeletionCollectorFactory(
                        DELETION_WINDOW_ROWS, DELETION_WINDOW_ROWS / 2, 0.5))));
        return own(new ColumnFamilyOptions(withCollector))
                .setTableFormatConfig(format())
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setWriteBufferSize(writeBufferBytes)
                .setMaxWriteBufferNumber(6)
                .setMemtablePrefixBloomSizeRatio(0.02)
                .setMemtableWholeKeyFiltering(true)
                .setMemtableMaxRangeDeletions(table == Table.SYSTEM ? 0 : RANGE_DELETIONS_MAX)
                .setLevelCompactionDynamicLevelBytes(true)
                .setLevel0SlowdownWritesTrigger(48)
                .setLevel0StopWritesTrigger(96);
    }

    @Override
    public void close() {
        owned.reversed().forEach(AbstractNativeReference::close);
    }

    /** Indexes and filters are partitioned and live in the cache, so memory does not grow with the data. */
    private BlockBasedTableConfig format() {
        return new BlockBasedTableConfig()
                .setBlockCache(blockCache)
                .setBlockSize(BLOCK_BYTES)
                .setFilterPolicy(own(new BloomFilter(10)))
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setPartitionFilters(true)
                .setCacheIndexAndFilterBlocks(true)
                .setCacheIndexAndFilterBlocksWithHighPriority(true)
                .setPinTopLevelIndexAndFilter(true)
                .setPinL0FilterAndIndexBlocksInCache(true);
    }

    private <T extends AbstractNativeReference> T own(T object) {
        owned.add(object);
        return object;
    }
}
