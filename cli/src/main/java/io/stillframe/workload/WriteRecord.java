package io.stillframe.workload;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * The file in which a run notes what it was told about its puts: a header, then a key's number, a timestamp and a
 * write's id for each, then an end mark. A record without that mark lacks writes, and is refused.
 */
final class WriteRecord {
    /** As a timestamp: the write happened once or not at all. */
    static final long OUTCOME_UNKNOWN = -1;

    /** "SFWREC", then the format's version. */
    private static final long MAGIC = 0x534657524543_0001L;

    private static final Entry END = new Entry(-1, 0, 0);
    private static final int BUFFER_BYTES = 1 << 20;

    private WriteRecord() {}

    /** Says which run made the record, and that it holds one key in {@code sample}. */
    record Header(long run, int keys, int keyBytes, int sample) {
        boolean samples(long keyNumber) {
            return Math.floorMod(Values.hash(~keyNumber), sample) == 0;
        }
    }

    record Entry(long keyNumber, long timestamp, long writeId) {}

    static final class Reader implements AutoCloseable {
        final Header header;
        private final Path file;
        private final DataInputStream in;

        Reader(Path file) throws IOException {
            this.file = file;
            in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES));
            if (readLong() != MAGIC) {
                throw refusal("is not a record that this version's 'workload run --record' made");
            }
            header = new Header(readLong(), (int) readLong(), (int) readLong(), (int) readLong());
        }

        /** Null after the last. */
        @Nullable
        Entry next() throws IOException {
            Entry entry = new Entry(readLong(), readLong(), readLong());
            return entry.equals(END) ? null : entry;
        }

        @Override
        public void close() throws IOException {
            in.close();
        }

        private long readLong() throws IOException {
            try {
                return in.readLong();
            } catch (EOFException _) {
                throw refusal("is incomplete: its run is still going, or was killed");
            }
        }

        private StillframeException refusal(String problem) throws IOException {
            close();
            return new StillframeException(ErrorCode.ERR, file + " " + problem + ".");
        }
    }

    /** Writes on a thread of its own, so that a busy disk does not show up as the store's latency. */
    static final class Writer implements AutoCloseable {
        private static final int QUEUED_ENTRIES_MAX = 1 << 20;
        private static final long IDLE_MILLIS = 20;

        private final Header header;
        private final DataOutputStream out;
        private final BlockingQueue<Entry> queue = new ArrayBlockingQueue<>(QUEUED_ENTRIES_MAX);
        private final Thread thread;
        private volatile boolean closing;
        private volatile @Nullable IOException failure;

        Writer(Path file, Header header) throws IOException {
            this.header = header;
            out = new DataOutputStream(
                    new BufferedOutputStream(Files.newOutputStream(file, StandardOpenOption.CREATE_NEW), BUFFER_BYTES));
            write(MAGIC, header.run(), header.keys(), header.keyBytes(), header.sample());
            thread = Thread.ofPlatform().name("record").daemon().start(this::writeUntilClosed);
        }

        void add(long keyNumber, long timestamp, long writeId) {
            if (header.samples(keyNumber)
                    && !queue.offer(new Entry(keyNumber, timestamp, writeId))
                    && failure == null) {
                failure = new IOException("the record's disk could not keep up; record fewer keys with --sample");
            }
        }

        @Override
        public void close() throws IOException {
            closing = true;
            try (out) {
                thread.join();
                if (failure != null) {
                    throw failure;
                }
                writeQueued();
                write(END.keyNumber(), END.timestamp(), END.writeId());
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new IOException("interrupted before the record was complete", e);
            }
        }

        private void writeUntilClosed() {
            try {
                while (!closing) {
                    writeQueued();
                    Thread.sleep(IDLE_MILLIS);
                }
            } catch (IOException | InterruptedException e) {
                failure = new IOException("could not write the record: " + e.getMessage(), e);
            }
        }

        private void writeQueued() throws IOException {
            List<Entry> entries = new ArrayList<>();
            queue.drainTo(entries);
            for (Entry entry : entries) {
                write(entry.keyNumber(), entry.timestamp(), entry.writeId());
            }
        }

        private void write(long... numbers) throws IOException {
            for (long number : numbers) {
                out.writeLong(number);
            }
        }
    }
}
