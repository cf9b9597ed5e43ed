package io.stillframe.sim.cluster;

import io.stillframe.meta.DiskUse;
import io.stillframe.node.NodeDisk;
import io.stillframe.runtime.Environment;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.SimFolder;
import io.stillframe.sim.SimProcess;
import io.stillframe.storage.MemoryDisk;
import io.stillframe.storage.Store;
import io.stillframe.wal.Wal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** All that one node keeps. */
final class SimDisk implements NodeDisk {
    final SimFolder log;

    private final World world;
    private final MemoryDisk data;
    private final Map<Item, byte[]> items = new EnumMap<>(Item.class);
    private boolean copy;
    private @Nullable Store store;
    private @Nullable Wal wal;
    private @Nullable Loop walLoop;

    SimDisk(World world) {
        this(world, new SimFolder(), new MemoryDisk());
    }

    private SimDisk(World world, SimFolder log, MemoryDisk data) {
        this.world = world;
        this.log = log;
        this.data = data;
    }

    /** A copy of the data directory as it is now. */
    SimDisk copy() {
        SimDisk other = new SimDisk(world, log.copy(), data.copy());
        other.items.putAll(items);
        other.copy = true;
        return other;
    }

    /** What is left once the data is set aside. */
    SimDisk withoutData() {
        SimDisk other = new SimDisk(world);
        other.items.putAll(items);
        other.items.remove(Item.IDENTITY);
        return other;
    }

    /** The store keeps what is unflushed in the process's memory, and the log keeps it in the machine's. */
    void onProcessEnded(boolean powerLost) {
        store = null;
        wal = null;
        data.crash(world.simulator().random());
        log.cancelPowerCut();
        if (powerLost) {
            log.losePower(world.simulator().random());
        }
    }

    /** The position at which a node that started on this disk would find its log. */
    long logPosition() {
        SimProcess reader = world.simulator().newMachine("log-reader").start();
        try {
            return Wal.open(
                            reader,
                            reader.newLoop("log"),
                            log.copy().mount(),
                            world.shape().log())
                    .durablePosition();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        } finally {
            reader.kill();
        }
    }

    /** Completes once this disk durably holds that the node's log went past the position. Otherwise, never. */
    CompletableFuture<Void> remembers(int node, long position) {
        CompletableFuture<Void> durable = new CompletableFuture<>();
        Wal open = wal;
        if (open != null && open.witnessed(node) > position) {
            walLoop.execute(() -> open.sync(() -> durable.complete(null)));
        }
        return durable;
    }

    @Nullable
    Store store() {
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
    public boolean isCopy() {
        return copy;
    }

    @Override
    public void claim() {
        copy = false;
    }

    @Override
    public Store openStore(Environment environment, Loop timers) {
        store = data.open(environment, timers);
        return WatchedStore.wrap(store, world);
    }

    @Override
    public Wal openLog(Environment environment, Loop rangeLoop) throws IOException {
        wal = Wal.open(environment, rangeLoop, log.mount(), world.shape().log());
        walLoop = rangeLoop;
        return wal;
    }

    @Override
    public DiskUse use() {
        return new DiskUse(1L << 40, 1L << 39);
    }
}
