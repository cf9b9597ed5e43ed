package io.stillframe.wal;

import io.stillframe.raft.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** The last entries of one range's log, kept until they are applied and sent, or memory runs short. */
final class RecentEntries {
    private static final long OBJECT_OVERHEAD_BYTES = 72;
    private static final int IDLE_SLOTS_MAX = 64;

    private final Usage usage;
    private final ArrayList<Entry> entries = new ArrayList<>();

    /** The memory that all ranges' recent entries take. */
    static final class Usage {
        private final LongAdder bytes = new LongAdder();

        long bytes() {
            return bytes.sum();
        }
    }

    RecentEntries(Usage usage) {
        this.usage = usage;
    }

    static long memoryBytes(Entry entry) {
        return OBJECT_OVERHEAD_BYTES + entry.payload().length;
    }

    /** The part of a run of consecutive entries that a caller asked for; none if the run lacks the first. */
    static List<Entry> select(List<Entry> run, long from, long to, int bytesMax) {
        if (run.isEmpty()
                || from < run.getFirst().index()
                || from > run.getLast().index()) {
            return List.of();
        }
        int start = (int) (from - run.getFirst().index());
        int endMax = start + (int) Math.min(to - from + 1, run.size() - start);
        int end = start;
        long bytes = 0;
        do {
            bytes += run.get(end++).payload().length;
        } while (end < endMax && bytes < bytesMax);
        return new ArrayList<>(run.subList(start, end));
    }

    List<Entry> select(long from, long to, int bytesMax) {
        return select(entries, from, to, bytesMax);
    }

    void add(Entry entry) {
        entries.add(entry);
        usage.bytes.add(memoryBytes(entry));
    }

    void dropFrom(long index) {
        drop(countBefore(index), entries.size());
    }

    void dropThrough(long index) {
        drop(0, countBefore(index + 1));
    }

    void dropOlderHalf() {
        drop(0, Math.ceilDiv(entries.size(), 2));
    }

    private int countBefore(long index) {
        return entries.isEmpty() ? 0 : Math.clamp(index - entries.getFirst().index(), 0, entries.size());
    }

    private void drop(int from, int to) {
        if (from == to) {
            return;
        }
        long freed = 0;
        for (int i = from; i < to; i++) {
            freed += memoryBytes(entries.get(i));
        }
        usage.bytes.add(-freed);
        entries.subList(from, to).clear();
        if (to - from > IDLE_SLOTS_MAX) {
            entries.trimToSize();
        }
    }
}
