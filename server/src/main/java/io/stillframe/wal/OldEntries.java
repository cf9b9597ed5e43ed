package io.stillframe.wal;

import static java.util.Objects.requireNonNull;

import io.stillframe.raft.Entry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * Loads entries that have left memory, a few runs at a time, and keeps the latest runs. Ranges take turns, so a follower
 * that is far behind does not hold up another range.
 */
final class OldEntries {
    private static final int RUNS_MAX = 256;

    /** A load ends in a turn of the loop, and a busy loop has too few turns to catch up thousands of ranges one by one. */
    private static final int LOADS_MAX = 8;

    private final EntryReader reader;
    private final GroupCommit commits;
    private final long bytesMax;
    private final Map<Wanted, Set<Runnable>> wanted = new HashMap<>();
    private final Queue<Wanted> notStarted = new ArrayDeque<>();
    private final Deque<Run> runs = new ArrayDeque<>();
    private long bytes;

    private record Wanted(RangeLog log, long from) {}

    /** It is valid only while its log has had this many rewrites. */
    private record Run(RangeLog log, long rewrites, List<Entry> entries, long bytes) {}

    OldEntries(EntryReader reader, GroupCommit commits, long bytesMax) {
        this.reader = reader;
        this.commits = commits;
        this.bytesMax = bytesMax;
    }

    List<Entry> select(RangeLog log, long from, long to, int selectedBytesMax, Runnable whenLoaded) {
        synchronized (commits) {
            return selectOrLoad(log, from, to, selectedBytesMax, whenLoaded);
        }
    }

    private List<Entry> selectOrLoad(RangeLog log, long from, long to, int selectedBytesMax, Runnable whenLoaded) {
        // Every range that is behind asks again at each tick, so that must not cost a search of the runs.
        Wanted asked = new Wanted(log, from);
        Set<Runnable> waiting = wanted.get(asked);
        if (waiting != null) {
            waiting.add(whenLoaded);
            return List.of();
        }
        for (Run run : runs) {
            if (run.log() == log && run.rewrites() == log.rewrites()) {
                List<Entry> entries = RecentEntries.select(run.entries(), from, to, selectedBytesMax);
                if (!entries.isEmpty()) {
                    return entries;
                }
            }
        }
        wanted.put(asked, new LinkedHashSet<>(List.of(whenLoaded)));
        if (wanted.size() <= LOADS_MAX) {
            load(asked);
        } else {
            notStarted.add(asked);
        }
        return List.of();
    }

    private void load(Wanted asked) {
        RangeLog log = asked.log();
        List<EntryReader.Address> addresses = durableAddresses(log, asked.from());
        if (addresses.isEmpty()) {
            // The entry has gone since it was asked for, or is not written yet.
            commits.sync(() -> finish(asked));
            return;
        }
        long rewrites = log.rewrites();
        reader.read(addresses, entries -> {
            long runBytes =
                    entries.stream().mapToLong(RecentEntries::memoryBytes).sum();
            keep(new Run(log, rewrites, entries, runBytes));
            finish(asked);
        });
    }

    private List<EntryReader.Address> durableAddresses(RangeLog log, long from) {
        List<EntryReader.Address> addresses = new ArrayList<>();
        for (long index = from; addresses.size() < EntryReader.ENTRIES_MAX; index++) {
            EntryReader.Address address = log.addressOf(index);
            if (address.location() == Locations.UNKNOWN || address.location() >= commits.durableEnd()) {
                break;
            }
            addresses.add(address);
        }
        return addresses;
    }

    private void keep(Run run) {
        runs.addFirst(run);
        bytes += run.bytes();
        while (runs.size() > RUNS_MAX || (bytes > bytesMax && runs.size() > LOADS_MAX)) {
            bytes -= runs.removeLast().bytes();
        }
    }

    private void finish(Wanted done) {
        Set<Runnable> waiting = requireNonNull(wanted.remove(done));
        if (!notStarted.isEmpty()) {
            load(notStarted.remove());
        }
        waiting.forEach(Runnable::run);
    }
}
