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
    private static final int CHUNK_BYTES = 4096;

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
        List<Entry> entries = new ArrayList<>();
        long bytes = 0;
        for (int i = 0; i < addresses.size() && bytes < bytesMax; i++) {
            LogSegment segment = holders.get(i);
            FileWindow window = windows.computeIfAbsent(
                    segment.start(), _ -> new FileWindow(segment.source().file(), CHUNK_BYTES));
            try {
                entries.add(readOne(addresses.get(i), segment, window));
            } catch (DamagedLogException damage) {
                throw new DamagedLogException(damage, addresses.get(i).location());
            }
            bytes += RecentEntries.memoryBytes(entries.getLast());
        }
        return entries;
    }

    private static Entry readOne(Address address, LogSegment segment, FileWindow window) throws IOException {
        long offset = segment.offsetOf(address.location());
        ByteBuffer prefix = window.read(offset, Integer.BYTES);
        int length = prefix.limit() < Integer.BYTES ? 0 : Math.max(0, prefix.getInt());
        if (LogRecord.readFrom(window.read(offset, length)) instanceof LogRecord.Stored stored
                && stored.rangeId() == address.rangeId()
                && stored.entry().index() == address.index()) {
            return stored.entry();
        }
        throw new DamagedLogException(segment.source().name() + " holds the wrong record at byte " + offset);
    }
}
