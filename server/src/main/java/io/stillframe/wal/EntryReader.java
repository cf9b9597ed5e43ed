package io.stillframe.wal;

import io.stillframe.raft.Entry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Reads entries back from the segments, off the loop. */
final class EntryReader {
    static final int ENTRIES_MAX = 4096;

    /** Most records are shorter than this. Reading on would mostly fetch the entries of other ranges. */
    private static final int RECORD_BYTES_GUESS = 640;

    /** A gap of about this size costs as much to copy as another system call does. */
    private static final int GAP_BYTES_MAX = 2048;

    private static final int CHUNK_BYTES_MAX = 64 << 10;

    private final LogThreads threads;
    private final LogSegments segments;
    private final int bytesMax;

    /** Where an entry is. */
    record Address(long rangeId, long index, long location) {}

    EntryReader(LogThreads threads, LogSegments segments, int bytesMax) {
        this.threads = threads;
        this.segments = segments;
        this.bytesMax = bytesMax;
    }

    /** Gives the loop the first of these durable entries, and as many more as fit the byte limit. */
    void read(List<Address> addresses, Consumer<List<Entry>> whenRead) {
        List<LogSegment> holders = addresses.stream()
                .map(address -> segments.holding(address.location()))
                .toList();
        threads.read(() -> {
            List<Entry> entries = readAll(addresses, holders);
            return () -> whenRead.accept(entries);
        });
    }

    private List<Entry> readAll(List<Address> addresses, List<LogSegment> holders) throws IOException {
        Map<Long, FileWindow> windows = new HashMap<>();
        int[] chunkBytes = chunkBytesAt(addresses);
        List<Entry> entries = new ArrayList<>();
        long bytes = 0;
        for (int i = 0; i < addresses.size() && bytes < bytesMax; i++) {
            LogSegment segment = holders.get(i);
            FileWindow window = windows.computeIfAbsent(
                    segment.start(), _ -> new FileWindow(segment.source().file(), RECORD_BYTES_GUESS));
            try {
                entries.add(readOne(addresses.get(i), segment, window, chunkBytes[i]));
            } catch (DamagedLogException damage) {
                throw new DamagedLogException(damage, addresses.get(i).location());
            }
            bytes += RecentEntries.memoryBytes(entries.getLast());
        }
        return entries;
    }

    /** For each address, how much to read so as to get the entries that lie close behind it too. */
    private static int[] chunkBytesAt(List<Address> addresses) {
        int[] bytes = new int[addresses.size()];
        for (int i = bytes.length - 1; i >= 0; i--) {
            long gap = i + 1 < bytes.length
                    ? addresses.get(i + 1).location() - addresses.get(i).location()
                    : 0;
            bytes[i] = gap > 0 && gap <= GAP_BYTES_MAX
                    ? Math.min(CHUNK_BYTES_MAX, (int) gap + bytes[i + 1])
                    : RECORD_BYTES_GUESS;
        }
        return bytes;
    }

    private static Entry readOne(Address address, LogSegment segment, FileWindow window, int chunkBytes)
            throws IOException {
        long offset = segment.offsetOf(address.location());
        ByteBuffer prefix = window.read(offset, Integer.BYTES, chunkBytes);
        int length = prefix.limit() < Integer.BYTES ? 0 : Math.max(0, prefix.getInt());
        if (LogRecord.readFrom(window.read(offset, length)) instanceof LogRecord.Stored stored
                && stored.rangeId() == address.rangeId()
                && stored.entry().index() == address.index()) {
            return stored.entry();
        }
        throw new DamagedLogException(segment.source().name() + " holds the wrong record at byte " + offset);
    }
}
