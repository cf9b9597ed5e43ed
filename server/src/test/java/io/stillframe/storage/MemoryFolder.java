package io.stillframe.storage;

import io.stillframe.runtime.Invariants;
import io.stillframe.storage.run.ReadQueue;
import io.stillframe.storage.run.SegmentFolder;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Segments in memory. A file is durable once it has its last part, as {@link SegmentFolder} promises. */
final class MemoryFolder implements SegmentFolder {
    private final Map<Long, byte[]> files = new ConcurrentHashMap<>();

    private final Set<Long> unfinished = ConcurrentHashMap.newKeySet();
    private volatile Runnable beforeEachRead = () -> {};
    private volatile Runnable beforeEachDelete = () -> {};
    private volatile Consumer<byte[]> onEachBuffer = _ -> {};
    private volatile boolean asynchronous = true;
    private final AtomicLong reads = new AtomicLong();
    private final AtomicLong bytesRead = new AtomicLong();
    private final AtomicLong bytesWritten = new AtomicLong();

    void beforeEachRead(Runnable action) {
        beforeEachRead = action;
    }

    /** Shows each array that a read fills. */
    void onEachBuffer(Consumer<byte[]> action) {
        onEachBuffer = action;
    }

    void beforeEachDelete(Runnable action) {
        beforeEachDelete = action;
    }

    void refuseAsynchronousReads() {
        asynchronous = false;
    }

    long reads() {
        return reads.get();
    }

    long bytesRead() {
        return bytesRead.get();
    }

    long bytesWritten() {
        return bytesWritten.get();
    }

    boolean flipSomeBit(RandomGenerator random) {
        List<Long> whole = files.keySet().stream()
                .filter(id -> !unfinished.contains(id) && files.get(id).length > 0)
                .sorted()
                .toList();
        if (whole.isEmpty()) {
            return false;
        }
        long id = whole.get(random.nextInt(whole.size()));
        // Copies of the folder share the array.
        byte[] bytes = files.get(id).clone();
        bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        files.put(id, bytes);
        return true;
    }

    /** What a crash leaves. Of an unfinished file that is some part, which depends only on its number. */
    MemoryFolder copy() {
        MemoryFolder copy = new MemoryFolder();
        copy.files.putAll(files);
        for (long id : unfinished) {
            copy.files.computeIfPresent(id, (_, bytes) -> Arrays.copyOf(bytes, bytes.length >> (id % 12)));
        }
        return copy;
    }

    @Override
    public void write(long id, int offset, ByteBuffer part, boolean last) {
        bytesWritten.addAndGet(part.remaining());
        byte[] before = files.getOrDefault(id, new byte[0]);
        Invariants.check(before.length == offset, "a segment is written once, from its start to its end");
        byte[] after = Arrays.copyOf(before, offset + part.remaining());
        part.duplicate().get(after, offset, part.remaining());
        files.put(id, after);
        if (last) {
            unfinished.remove(id);
        } else {
            unfinished.add(id);
        }
    }

    @Override
    public void read(long id, int offset, byte[] into, int length, boolean bulk) {
        beforeEachRead.run();
        onEachBuffer.accept(into);
        reads.incrementAndGet();
        bytesRead.addAndGet(length);
        System.arraycopy(files.get(id), offset, into, 0, length);
    }

    @Override
    public ReadQueue newReadQueue(int depth) {
        return asynchronous ? new MemoryReadQueue(this, depth) : null;
    }

    @Override
    public void delete(long id) {
        beforeEachDelete.run();
        files.remove(id);
    }

    @Override
    public Map<Long, Long> list() {
        Map<Long, Long> lengths = new TreeMap<>();
        files.forEach((id, bytes) -> lengths.put(id, (long) bytes.length));
        return lengths;
    }

    @Override
    public void close() {}
}
