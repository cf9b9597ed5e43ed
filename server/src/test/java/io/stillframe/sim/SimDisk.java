package io.stillframe.sim;

import io.stillframe.environment.Environment;
import io.stillframe.meta.DiskUse;
import io.stillframe.node.NodeDisk;
import io.stillframe.range.clock.ClockMemo;
import io.stillframe.range.olddisk.DiskAge;
import io.stillframe.runtime.Loop;
import io.stillframe.storage.MemoryDisk;
import io.stillframe.storage.Store;
import io.stillframe.wal.Wal;
import io.stillframe.wal.WalOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** All that one simulated node keeps, and what its machine remembers of that until it loses power. */
public final class SimDisk implements NodeDisk {
    public static final DiskUse ROOMY = new DiskUse(1L << 40, 1L << 39);
    public static final DiskUse FULL = new DiskUse(1L << 40, 1L << 29);
    public static final DiskUse NEARLY_FULL = new DiskUse(1L << 40, 3L << 29);
    public static final DiskUse EXHAUSTED = new DiskUse(1L << 40, 1L << 20);

    private static final long NO_MEMO = -1;

    public final SimFolder log;
    public DiskUse use = ROOMY;

    /** If it is set, the disk has this size, and what is free follows from the files of the log and the store. */
    public long capacityBytes;

    /** What {@link #use} gains when the node drops its ballast. */
    public long ballastBytes;

    private final WalOptions logOptions;
    private final UnaryOperator<Store> wrapStore;
    private final Map<Item, byte[]> items = new EnumMap<>(Item.class);
    private MemoryDisk data;
    private @Nullable LongFunction<Duration> replayDelay;
    private boolean hasStore;
    private boolean copy;
    private boolean keepsMemo;
    private long memo = NO_MEMO;
    private byte[] clockMemo = new byte[ClockMemo.BYTES];
    private @Nullable Store store;
    private BiConsumer<Wal, Loop> onLogOpened = (_, _) -> {};

    public SimDisk(WalOptions logOptions) {
        this(logOptions, UnaryOperator.identity());
    }

    public SimDisk(WalOptions logOptions, UnaryOperator<Store> wrapStore) {
        this(logOptions, wrapStore, new SimFolder(), new MemoryDisk());
    }

    private SimDisk(WalOptions logOptions, UnaryOperator<Store> wrapStore, SimFolder log, MemoryDisk data) {
        this.logOptions = logOptions;
        this.wrapStore = wrapStore;
        this.log = log;
        this.data = data;
    }

    /** A copy of the data directory as it is now. */
    public SimDisk copy() {
        SimDisk other = snapshot();
        other.copy = true;
        return other;
    }

    /** The very same files as they are now, as a volume snapshot would bring them back after a reboot. */
    public SimDisk snapshot() {
        return snapshotWith(data);
    }

    private SimDisk snapshotWith(MemoryDisk stored) {
        SimDisk other = new SimDisk(logOptions, wrapStore, log.copy(), stored.copy());
        other.items.putAll(items);
        other.hasStore = hasStore;
        other.copy = copy;
        return other;
    }

    /** This disk, as if its store had flushed nothing since the snapshot. */
    public SimDisk withStoreOf(SimDisk snapshot) {
        return snapshotWith(snapshot.data);
    }

    /** Puts this snapshot in another disk's place without a reboot. */
    public void keepMemoOf(SimDisk replaced) {
        memo = replaced.memo;
        clockMemo = replaced.clockMemo;
    }

    /** What is left once the data is set aside. */
    public SimDisk withoutData() {
        SimDisk other = new SimDisk(logOptions, wrapStore);
        other.items.putAll(items);
        other.items.remove(Item.IDENTITY);
        return other;
    }

    /** The store keeps what is unflushed in the process's memory, and the log keeps it in the machine's. */
    public void onProcessEnded(boolean powerLost, RandomGenerator random) {
        store = null;
        if (replayDelay != null) {
            data = data.copy();
        }
        data.crash(random);
        log.cancelPowerCut();
        if (powerLost) {
            log.losePower(random);
            memo = NO_MEMO;
            forgetClock();
        }
    }

    /** When the process ends, the store loses all that is unflushed. The next one replays each range after this delay. */
    public void replayAllAtNextStart(LongFunction<Duration> delayOfRange) {
        replayDelay = delayOfRange;
    }

    /** Hands a test the node's log, and the loop on which it may be used. */
    public SimDisk onLogOpened(BiConsumer<Wal, Loop> listener) {
        onLogOpened = listener;
        return this;
    }

    /** Returns false if the store has no segment yet. */
    public boolean damageSegment(RandomGenerator random) {
        return data.damageSegment(random);
    }

    public @Nullable Store store() {
        return store;
    }

    @Override
    public byte @Nullable [] read(Item item) {
        return items.get(item);
    }

    @Override
    public void write(Item item, byte[] content) {
        items.put(item, content);
    }

    @Override
    public DiskAge age(long logPosition) {
        if (!copy && memo > logPosition) {
            return DiskAge.OLD;
        }
        keepsMemo = !copy && memo != NO_MEMO;
        if (copy) {
            return DiskAge.COPIED;
        }
        return keepsMemo ? DiskAge.CURRENT : DiskAge.UNKNOWN;
    }

    @Override
    public void claim() {
        copy = false;
        keepsMemo = true;
        forgetClock();
        memo = NO_MEMO;
    }

    @Override
    public void noteLogPosition(long position) {
        if (keepsMemo) {
            memo = position;
        }
    }

    @Override
    public boolean hasStore() {
        return hasStore;
    }

    @Override
    public ByteBuffer clockMemory() {
        return ByteBuffer.wrap(keepsMemo ? clockMemo : new byte[ClockMemo.BYTES]);
    }

    /** What a reboot does to the node's clock, without the doubt that it casts on the disk. */
    public void forgetClock() {
        clockMemo = new byte[ClockMemo.BYTES];
    }

    @Override
    public Store openStore(Environment environment, Loop timers) {
        hasStore = true;
        store = data.open(environment, timers);
        return wrapStore.apply(store);
    }

    @Override
    public Wal openLog(Environment environment, Loop rangeLoop, Wal.Past past) throws IOException {
        Wal wal = Wal.open(environment, rangeLoop, log.mount(), logOptions, past);
        if (replayDelay != null) {
            wal = SlowReplay.wrap(wal, rangeLoop, replayDelay);
            replayDelay = null;
        }
        onLogOpened.accept(wal, rangeLoop);
        return wal;
    }

    @Override
    public DiskUse use(long headroomBytes) {
        return use().less(headroomBytes);
    }

    @Override
    public void dropBallast() {
        use = use.less(-ballastBytes);
        ballastBytes = 0;
    }

    public DiskUse use() {
        return capacityBytes == 0 ? use : new DiskUse(capacityBytes, capacityBytes - usedBytes());
    }

    public long usedBytes() {
        return data.segmentBytes()
                + log.files().values().stream().mapToLong(SimFile::size).sum();
    }
}
