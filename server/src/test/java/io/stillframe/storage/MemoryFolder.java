package io.stillframe.storage;

import io.stillframe.runtime.Invariants;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Segments in memory. Every write is durable at once, as {@link SegmentFolder} promises. */
final class MemoryFolder implements SegmentFolder {
    private final Map<Long, byte[]> files = new ConcurrentHashMap<>();

    private final AtomicLong bytesWritten = new AtomicLong();

    long bytesWritten() {
        return bytesWritten.get();
    }

    MemoryFolder copy() {
        MemoryFolder copy = new MemoryFolder();
        copy.files.putAll(files);
        return copy;
    }

    @Override
    public void write(long id, byte[] bytes, int length) {
        bytesWritten.addAndGet(length);
        Invariants.check(files.put(id, Arrays.copyOf(bytes, length)) == null, "a segment is written once");
    }

    @Override
    public void read(long id, int offset, byte[] into, int length) {
        System.arraycopy(files.get(id), offset, into, 0, length);
    }

    @Override
    public void delete(long id) {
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
