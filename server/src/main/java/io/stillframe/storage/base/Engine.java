package io.stillframe.storage.base;

import io.stillframe.storage.row.Bytes;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Sorted tables of bytes with atomic writes and snapshots. It knows nothing of versions. One thread at a time writes. A crash
 * loses some newest whole writes, but none made before a flush began.
 */
public interface Engine extends AutoCloseable {
    /** Starts the next atomic write, abandoning any that was not committed. */
    Writes writes();

    /** Reads whatever is newest at each call. Any thread may use it, and nobody closes it. */
    View live();

    /** Any threads may share it. */
    View snapshot();

    void flush();

    /** Gives back the space of rows deleted within the bounds. It may take long. */
    void compact(Table table, Bounds bounds);

    /** The most disk space that it may yet take for rows that it has, without asking. */
    long headroomBytes();

    /** Gives back the space of outdated system rows, if they are many and the others can be copied in this room. It may take long. */
    void shrink(long roomBytes);

    @Override
    void close();

    /** The rows from {@code start}, inclusive, to {@code end}, exclusive. */
    record Bounds(byte[] start, byte[] end) {}

    /** Changes that apply in order and become visible together. Their arrays must not change until the commit. */
    interface Writes {
        /** Stores the header followed by the body, which saves the caller from joining them. */
        void put(Table table, byte[] row, byte[] header, byte[] body);

        default void put(Table table, byte[] row, byte[] value) {
            put(table, row, Bytes.NONE, value);
        }

        void delete(Table table, byte[] row);

        void deleteRange(Table table, Bounds bounds);

        void commit();
    }

    /** A way to read the tables. */
    interface View extends AutoCloseable {
        byte @Nullable [] get(Table table, byte[] row);

        Scanner scan(Table table, Bounds bounds);

        @Override
        void close();
    }

    /** A position among rows. Each move returns the row that it lands on, or null if none is left within bounds. */
    interface Scanner extends AutoCloseable {
        byte @Nullable [] seekAtOrAfter(byte[] row);

        byte @Nullable [] next();

        /** The present row's value, valid until the next call. */
        ByteBuffer value();

        /** The same in an array that the caller may keep. */
        default byte[] takeValue() {
            return EngineRows.rest(value());
        }

        @Override
        void close();
    }
}
