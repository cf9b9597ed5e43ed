package io.stillframe.storage;

import com.sun.management.OperatingSystemMXBean;
import io.stillframe.environment.NodeMemory;
import io.stillframe.storage.run.StoreSizes;
import java.lang.management.ManagementFactory;

/**
 * Divides a store's memory. Memtables and index pages are on the heap, within the store's share of it. The cache of
 * latest values and RocksDB are outside it. Every part has a fixed limit, whatever the store holds.
 *
 * @param pageCacheBytes what the machine, or the container, has left when the node has taken all that it may
 */
record StoreMemory(StoreSizes sizes, long engineBytes, long pageCacheBytes) {
    private static final int MIB = 1 << 20;
    private static final int SEGMENT_BYTES = 16 * MIB;
    static final int BLOCK_BYTES = 8 << 10;
    private static final int RUNS_WANTED = 16;

    /** One that is open, three that wait for the disk, and their indexes. Read-ahead takes as much as one more. */
    private static final int MEMTABLES_MAX = 5;

    /** What Java needs beside its heap. */
    private static final long RUNTIME_BYTES = 256 * MIB;

    static StoreMemory of(long memoryBytes, NodeMemory node) {
        long machineBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        long half = Math.min(memoryBytes, node.heapBytes()) / 2;
        long onHeap = Math.min(half, node.budget(NodeMemory.Share.STORE).limitBytes());
        long offHeap = memoryBytes - half;
        long tableBytes = Math.clamp(onHeap / 12, MIB, 64 * MIB);
        long indexBytes = Math.max(MIB, onHeap - (MEMTABLES_MAX + 1) * tableBytes);
        long engineBytes = Math.min(offHeap / 8, 256 * MIB);
        StoreSizes sizes =
                new StoreSizes(offHeap - engineBytes, indexBytes, tableBytes, SEGMENT_BYTES, BLOCK_BYTES, RUNS_WANTED);
        // A heap seldom reaches its limit on a machine that is short of memory.
        long pageCacheBytes = Math.max(machineBytes / 16, machineBytes - node.heapBytes() - offHeap - RUNTIME_BYTES);
        return new StoreMemory(sizes, engineBytes, pageCacheBytes);
    }
}
