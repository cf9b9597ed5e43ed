package io.stillframe.storage.base;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.disk.DiskFailureException;
import io.stillframe.disk.FailedReadException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** An open database and a count of its users. Calling into a closed one would crash the JVM, so the last user frees it. */
final class RocksHandle {
    private static final int CLOSED = Integer.MIN_VALUE;
    private static final int CLOSE_WAIT_SECONDS = 10;

    /** RocksDB names the file only in its message. */
    private static final Pattern FAILED_READ =
            Pattern.compile("While (?:pread offset|reading file)[^:]*: (.+/(?:\\d+\\.\\w+|[A-Z]+(?:-\\d+)?)): ");

    private final RocksDB database;
    private final List<ColumnFamilyHandle> families;
    private final Runnable freeOptions;

    /** The number of users, with the sign bit set once no more may come. */
    private final AtomicInteger users = new AtomicInteger(1);

    private final AtomicBoolean closing = new AtomicBoolean();
    private final CountDownLatch freed = new CountDownLatch(1);

    /** A call into RocksDB. */
    interface Use<T extends @Nullable Object> {
        T on(RocksDB database) throws RocksDBException;
    }

    /** A call into RocksDB that has no result. */
    interface Action {
        void on(RocksDB database) throws RocksDBException;
    }

    RocksHandle(RocksDB database, List<ColumnFamilyHandle> families, Runnable freeOptions) {
        this.database = database;
        this.families = families;
        this.freeOptions = freeOptions;
    }

    static RuntimeException translate(RocksDBException e) {
        Status status = e.getStatus();
        String what = String.valueOf(e.getMessage());
        if (status != null && status.getCode() == Status.Code.Corruption) {
            return new DamagedStoreException(what, e);
        }
        Matcher read = FAILED_READ.matcher(what);
        return new DiskFailureException(what, read.find() ? new FailedReadException(Path.of(read.group(1)), e) : e);
    }

    ColumnFamilyHandle family(Table table) {
        return families.get(table.ordinal());
    }

    <T extends @Nullable Object> T call(Use<T> use) {
        acquire();
        try {
            return use.on(database);
        } catch (RocksDBException e) {
            throw translate(e);
        } finally {
            release();
        }
    }

    void run(Action action) {
        call(open -> {
            action.on(open);
            return open;
        });
    }

    /** Keeps the database open until {@link #release}. */
    RocksDB acquire() {
        if (users.getAndUpdate(count -> count < 0 ? count : count + 1) < 0) {
            throw new IllegalStateException("The store is closed.");
        }
        return database;
    }

    void release() {
        if (users.decrementAndGet() == CLOSED) {
            families.forEach(ColumnFamilyHandle::close);
            database.close();
            freeOptions.run();
            freed.countDown();
        }
    }

    /** Runs a last action, refuses new users, and waits a while for the present ones. */
    void close(Runnable lastAction) {
        if (closing.getAndSet(true)) {
            return;
        }
        lastAction.run();
        users.updateAndGet(count -> count | CLOSED);
        release();
        try {
            if (!freed.await(CLOSE_WAIT_SECONDS, TimeUnit.SECONDS)) {
                throw new IllegalStateException("The store cannot close while a snapshot is open.");
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
