package io.stillframe.storage.run;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides which reads of segments go through the operating system's page cache.
 *
 * <p>While the files fit there, all do. Once they have outgrown it, a read that passes through it mostly just evicts
 * something, at half as much CPU again as a direct one. Bulk work then reads directly, and so does a request for a block
 * that nobody has asked for lately. A block that is asked for again is let in. The newest files are in the cache from
 * being written, and are read from there. See journal/cold-reads.md.
 */
final class PageCachePolicy {
    /** With files of this many times the cache's size, uniform reads gain as much from it as they pay. */
    private static final int BREAK_EVEN_FACTOR = 3;

    private static final int CACHED_BYTES_PER_BLOCK = 8 << 10;
    private static final int REMEMBERED_BLOCKS_MAX = 1 << 22;
    private static final long MIX = 0x9e3779b97f4a7c15L;

    private final long cacheBytes;
    private final AtomicLong fileBytes = new AtomicLong();

    /** A tag for each block that was lately asked for. Races only make it forget. */
    private final char[] asked;

    /** The newest files' lengths, and their order. They take up to half of the cache. */
    private final Map<Long, Long> newest = new ConcurrentHashMap<>();

    private final Deque<Long> newestInOrder = new ArrayDeque<>();
    private long newestBytes;

    PageCachePolicy(long cacheBytes, long fileBytes) {
        this.cacheBytes = cacheBytes;
        this.fileBytes.set(fileBytes);
        this.asked = new char[Math.clamp(cacheBytes / CACHED_BYTES_PER_BLOCK, 1, REMEMBERED_BLOCKS_MAX)];
    }

    boolean isOutgrown() {
        return fileBytes.get() > cacheBytes;
    }

    /** Decides for a read that is about to be made. */
    boolean readsDirectly(long id, int offset, boolean bulk) {
        boolean direct = wouldReadDirectly(id, offset, bulk);
        if (direct && !bulk) {
            onRequestReadDirectly(id, offset);
        }
        return direct;
    }

    /** Changes nothing, so a read that is declined and made again does not count as a second. */
    boolean wouldReadDirectly(long id, int offset, boolean bulk) {
        if (fileBytes.get() / (bulk ? 1 : BREAK_EVEN_FACTOR) <= cacheBytes || newest.containsKey(id)) {
            return false;
        }
        long hash = hash(id, offset);
        return bulk || asked[slotOf(hash)] != tagOf(hash);
    }

    void onRequestReadDirectly(long id, int offset) {
        long hash = hash(id, offset);
        asked[slotOf(hash)] = tagOf(hash);
    }

    void onGrown(long bytes) {
        fileBytes.addAndGet(bytes);
    }

    /** Notes a finished file, and returns those that are now no longer among the newest. */
    synchronized List<Long> onWritten(long id, long bytes) {
        newest.put(id, bytes);
        newestInOrder.addLast(id);
        newestBytes += bytes;
        List<Long> older = new ArrayList<>();
        while (newestBytes > cacheBytes / 2) {
            older.add(newestInOrder.getFirst());
            forget(older.getLast());
        }
        return older;
    }

    /** Takes the file out of the newest. */
    synchronized void forget(long id) {
        Long bytes = newest.remove(id);
        if (bytes != null) {
            newestInOrder.remove(id);
            newestBytes -= bytes;
        }
    }

    private static long hash(long id, int offset) {
        return (id * MIX + offset) * MIX;
    }

    private int slotOf(long hash) {
        return (int) (((hash >>> Integer.SIZE) * asked.length) >>> Integer.SIZE);
    }

    private static char tagOf(long hash) {
        return (char) (hash >>> Character.SIZE);
    }
}
