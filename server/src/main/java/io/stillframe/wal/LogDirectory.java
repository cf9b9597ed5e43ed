package io.stillframe.wal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;

/** The folder that holds a log. Every method may block. Nothing is sure to survive a crash until it is synced. */
public interface LogDirectory extends AutoCloseable {
    /** A folder on this machine, which is created if it is missing. */
    static LogDirectory at(Path path) throws IOException {
        return new LocalDirectory(path);
    }

    List<String> list() throws IOException;

    /** Opens a file, creating it if it is missing. */
    File open(String name) throws IOException;

    /** A writer for one thread at a time. It closes with the folder. */
    Writer newWriter();

    /** Makes later reads of a file that has just been synced come from the disk, and not from the system's cache. */
    void dropCached(String name);

    void rename(String from, String to) throws IOException;

    void delete(String name) throws IOException;

    /** Makes creations, renames and deletions durable. */
    void sync() throws IOException;

    /** Closes every open file. Later calls fail. */
    @Override
    void close();

    /** The fast way to write, for bytes that are synced at once and have nothing of value behind them. */
    interface Writer {
        /** The bytes reach the disk in any order, by the next sync. The rest of their last 4 KiB may become zeros. */
        void write(File file, long offset, ByteBuffer bytes) throws IOException;

        /** Waits for all the writes at once. Only those to the first file may have extended it. */
        void sync() throws IOException;
    }

    /** An open file. One thread may read it while another writes. */
    interface File {
        long size() throws IOException;

        /** The bytes at an offset: fewer than asked for only at the end of the file. */
        ByteBuffer read(long offset, int length) throws IOException;

        /** Writes all that remains in the buffer, extending the file if need be. */
        void write(long offset, ByteBuffer bytes) throws IOException;

        void sync() throws IOException;

        void close() throws IOException;
    }
}
