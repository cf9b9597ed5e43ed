package io.stillframe.environment;

import io.stillframe.flow.MemoryBudget;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/**
 * The root of a node's tree of budgets: its heap, cut into shares that add up to less than all of it.
 *
 * <p>No share borrows from another. Memory that a hung upload had borrowed could not be called back when requests
 * needed it, and the rule is that a backup holds nothing that traffic needs. What is left over is for the replicas' own
 * state, for the one request of very many keys that each stage works on at a time, and for the collector, which must
 * have room to work while the node allocates. Sockets' buffers are in direct memory, which gets a fifth as much again.
 * See journal/memory-budgets.md.
 */
public final class NodeMemory {
    /** What a node spends its memory on, in hundredths of its heap. */
    public enum Share {
        /** The store's caches and memtables on the heap. The store sizes them to fit. */
        STORE(31),
        /** The log's recent entries. The log sizes its cache to fit. */
        LOG(4),
        /** Requests to this node's ranges, until they are answered. */
        REQUESTS(7),
        /** Redis commands, from their first byte until they are answered. */
        COMMANDS(8),
        /** Answers that have not reached a socket's buffer yet. */
        REPLIES(4),
        /** Stored values that conditional writes are about to be tested against. */
        CONDITIONS(1),
        /** Receipts of recent writes. Those of the least busy ranges go to the store when it is full. */
        RECEIPTS(4),
        /** Keys and values that unfinished transactions hold. While it is full, this node's leaders prepare no more. */
        TRANSACTIONS(2),
        /** Operators' and nodes' calls, apart from requests so that an overloaded cluster can still be run. */
        CALLS(1),
        /** Backups' pages and files, from being read until the destination has them. */
        UPLOADS(10),
        /** Restores' downloads, rows and parcels, sent or received. */
        RESTORES(6),
        /** Rows of restores that are being undone. They are apart, since a hung download never gives its memory back. */
        UNDOING(1),
        /** Pages of change feeds, while they are put together. */
        FEEDS(1),
        /** Copies of replicas, sent or received. */
        COPIES(3),
        /** Restored rows that other nodes have sent, until they are stored. Senders' buffers cannot crowd them out. */
        CARGO(2),
        /** Direct memory for large frames of which only a part has arrived. */
        SOCKET_INPUT(5),
        /** Direct memory for Redis replies that clients have not read yet, and the input that waits behind them. */
        SOCKET_OUTPUT(15);

        private final int percent;

        Share(int percent) {
            this.percent = percent;
        }

        public boolean isOnHeap() {
            return this != SOCKET_INPUT && this != SOCKET_OUTPUT;
        }
    }

    /** A request is never divided, and its gateway, its leader and a replica can all be this node. */
    private static final int HEAP_BYTES_PER_REQUEST_BYTE = 24;

    private static final int HEAP_BYTES_PER_REQUEST_KEY = 2048;

    private final long heapBytes;
    private final Map<Share, MemoryBudget> budgets = new EnumMap<>(Share.class);

    private final MemoryBudget gatheredReads;
    private final CargoBuffers cargoBuffers = new CargoBuffers();

    public NodeMemory(long heapBytes) {
        this.heapBytes = heapBytes;
        for (Share share : Share.values()) {
            String name = share.name().toLowerCase(Locale.ROOT);
            budgets.put(share, new MemoryBudget(name, heapBytes / 100 * share.percent));
        }
        MemoryBudget replies = budget(Share.REPLIES);
        gatheredReads = replies.branch("gathered reads", replies.limitBytes() / 2);
    }

    public static NodeMemory ofThisProcess() {
        return new NodeMemory(Runtime.getRuntime().maxMemory());
    }

    public long heapBytes() {
        return heapBytes;
    }

    /** The most keys in one request that this heap can take. From 2 GiB on, that is any legal request. */
    public int requestKeysMax() {
        return (int) Math.min(heapBytes / HEAP_BYTES_PER_REQUEST_KEY, Integer.MAX_VALUE);
    }

    /** The largest request that this heap can take. From 384 MiB on, that is any legal request. */
    public long requestBytesMax() {
        return heapBytes / HEAP_BYTES_PER_REQUEST_BYTE;
    }

    /** Why a request over one of these limits is refused. */
    public String tooLarge() {
        return "a node with a heap of %d MiB takes at most %d keys and %d KiB in one request; send fewer at once, or raise STILLFRAME_HEAP"
                .formatted(heapBytes >> 20, requestKeysMax(), requestBytesMax() >> 10);
    }

    public MemoryBudget budget(Share share) {
        return Objects.requireNonNull(budgets.get(share));
    }

    /** The part of the replies' budget for the rows of reads that still wait for other ranges. */
    public MemoryBudget gatheredReads() {
        return gatheredReads;
    }

    public CargoBuffers cargoBuffers() {
        return cargoBuffers;
    }

    public List<MemoryBudget> budgets() {
        return List.copyOf(budgets.values());
    }
}
