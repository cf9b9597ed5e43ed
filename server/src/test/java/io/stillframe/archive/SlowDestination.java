package io.stillframe.archive;

import io.stillframe.archive.destination.Destination;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads another destination as from an object store: each request takes a while, and many may be under way. */
final class SlowDestination implements Destination {
    private final Destination files;
    private final Duration requestTime;
    private final AtomicLong requests = new AtomicLong();

    SlowDestination(Destination files, Duration requestTime) {
        this.files = files;
        this.requestTime = requestTime;
    }

    long requests() {
        return requests.get();
    }

    @Override
    public byte @Nullable [] read(String name, long offset, int length) {
        request();
        return files.read(name, offset, length);
    }

    @Override
    public List<String> list(String folder) {
        request();
        return files.list(folder);
    }

    @Override
    public void listSizes(String folder, ObjLongConsumer<String> action) {
        request();
        files.listSizes(folder, action);
    }

    @Override
    public Executor concurrentReads() {
        return Thread::startVirtualThread;
    }

    @Override
    public void put(String name, List<byte[]> parts) {
        throw new UnsupportedOperationException("it only reads");
    }

    @Override
    public boolean putIfAbsent(String name, byte[] content) {
        throw new UnsupportedOperationException("it only reads");
    }

    @Override
    public void delete(List<String> names) {
        throw new UnsupportedOperationException("it only reads");
    }

    private void request() {
        requests.incrementAndGet();
        long end = System.nanoTime() + requestTime.toNanos();
        while (System.nanoTime() < end) {
            LockSupport.parkNanos(end - System.nanoTime());
        }
    }
}
