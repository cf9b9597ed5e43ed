package io.stillframe.node;

import io.stillframe.meta.DiskUse;
import io.stillframe.runtime.Environment;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.SimFolder;
import io.stillframe.storage.MemoryDisk;
import io.stillframe.storage.Store;
import io.stillframe.wal.Wal;
import io.stillframe.wal.WalOptions;
import java.io.IOException;
import java.util.EnumMap;
import java.util.Map;

/** A node's disk in the simulator. */
final class TestDisk implements NodeDisk {
    static final DiskUse ROOMY = new DiskUse(1L << 40, 1L << 39);
    static final DiskUse FULL = new DiskUse(1L << 40, 1L << 20);

    DiskUse use = ROOMY;
    Store store;
    private final Map<Item, byte[]> items = new EnumMap<>(Item.class);
    private SimFolder log = new SimFolder();
    private MemoryDisk data = new MemoryDisk();
    private boolean isCopy;

    TestDisk copy() {
        TestDisk copy = new TestDisk();
        copy.items.putAll(items);
        copy.log = log.copy();
        copy.data = data.copy();
        copy.isCopy = true;
        return copy;
    }

    TestDisk withDataSetAside() {
        TestDisk rest = new TestDisk();
        rest.items.put(Item.PEERS, items.get(Item.PEERS));
        return rest;
    }

    @Override
    public byte[] read(Item item) {
        return items.get(item);
    }

    @Override
    public void write(Item item, byte[] content) {
        items.put(item, content);
    }

    @Override
    public boolean isCopy() {
        return isCopy;
    }

    @Override
    public void claim() {
        isCopy = false;
    }

    @Override
    public Store openStore(Environment environment, Loop timers) {
        store = data.open(environment, timers);
        return store;
    }

    @Override
    public Wal openLog(Environment environment, Loop rangeLoop) throws IOException {
        return Wal.open(environment, rangeLoop, log.mount(), new WalOptions(8 << 20, 16 << 10, 256 << 10, 1 << 20));
    }

    @Override
    public DiskUse use() {
        return use;
    }
}
