package io.stillframe.wal;

import io.stillframe.raft.Entry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Loads entries that have left memory, one run at a time, and keeps the latest runs. Ranges take turns, so a follower
 * that is far behind does not hold up another range.
 */
final class OldEntries {
    private static final int RUNS_MAX = 256;

    private final EntryReader reader;
    private final GroupCommit commits;
    private final long bytesMax;
    private final SequencedMap<Wanted, Set<Runnable>> wanted = new LinkedHashMap<>();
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
        for (Run run : runs) {
            if (run.log() == log && run.rewrites() == log.rewrites()) {
                List<Entry> entries = RecentEntries.select(run.entries(), from, to, selectedBytesMax);
                if (!entries.isEmpty()) {
                    return entries;
                }
            }
        }
        boolean idle = wanted.isEmpty();
        wanted.computeIfAbsent(new Wanted(log, from), _ -> new LinkedHashSet<>())
                .add(whenLoaded);
        if (idle) {
            loadFirstWanted();
        }
        return List.of();
    }

    private void loadFirstWanted() {
        Wanted first = wanted.firstEntry().getKey();
        RangeLog log = first.log();
        List<EntryReader.Address> addresses = durableAddresses(log, first.from());
        if (addresses.isEmpty()) {
            // The entry has gone since it was asked for, or is not written yet.
            commits.sync(this::finishFirstWanted);
            return;
        }
        long rewrites = log.rewrites();
        reader.read(addresses, entries -> {
            long runBytes =
                    entries.stream().mapToLong(RecentEntries::memoryBytes).sum();
            keep(new Run(log, rewrites, entries, runBytes));
            finishFirstWanted();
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
        while (runs.size() > RUNS_MAX || (bytes > bytesMax && runs.size() > 1)) {
            bytes -= runs.removeLast().bytes();
        }
    }

    private void finishFirstWanted() {
        Map.Entry<Wanted, Set<Runnable>> done = wanted.pollFirstEntry();
        if (!wanted.isEmpty()) {
            loadFirstWanted();
        }
        done.getValue().forEach(Runnable::run);
    }
}
