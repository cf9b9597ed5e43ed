package io.stillframe.storage.base;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** A RocksDB iterator. It copies into arrays of its own, since allocating one from native code costs more. */
final class RocksScanner implements Engine.Scanner {
    private final RocksHandle handle;
    private final ReadOptions options;
    private final Slice start;
    private final Slice end;
    private final RocksIterator iterator;
    private byte[] rowBuffer = new byte[64];
    private byte[] valueBuffer = new byte[512];

    /** Takes over the options. */
    RocksScanner(RocksHandle handle, Table table, Engine.Bounds bounds, ReadOptions options) {
        RocksDB database = handle.acquire();
        this.handle = handle;
        this.start = new Slice(bounds.start());
        this.end = new Slice(bounds.end());
        this.options = options.setIterateLowerBound(start).setIterateUpperBound(end);
        this.iterator = database.newIterator(handle.family(table), options);
    }

    @Override
    public byte @Nullable [] seekAtOrAfter(byte[] row) {
        iterator.seek(row);
        return row();
    }

    @Override
    public byte @Nullable [] next() {
        iterator.next();
        return row();
    }

    @Override
    public ByteBuffer value() {
        int length = iterator.value(valueBuffer);
        if (length > valueBuffer.length) {
            valueBuffer = iterator.value();
        }
        return ByteBuffer.wrap(valueBuffer, 0, length);
    }

    /** A large value is on the heap only once. */
    @Override
    public byte[] takeValue() {
        int length = iterator.value(valueBuffer);
        return length > valueBuffer.length ? iterator.value() : Arrays.copyOf(valueBuffer, length);
    }

    @Override
    public void close() {
        iterator.close();
        options.close();
        start.close();
        end.close();
        handle.release();
    }

    private byte @Nullable [] row() {
        if (!iterator.isValid()) {
            checkStatus();
            return null;
        }
        int length = iterator.key(rowBuffer);
        if (length > rowBuffer.length) {
            rowBuffer = iterator.key();
        }
        return Arrays.copyOf(rowBuffer, length);
    }

    /** An iterator that failed looks just like one that reached its end. */
    private void checkStatus() {
        try {
            iterator.status();
        } catch (RocksDBException e) {
            throw RocksHandle.translate(e);
        }
    }
}
