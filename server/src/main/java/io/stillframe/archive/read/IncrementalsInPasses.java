package io.stillframe.archive.read;

import io.stillframe.archive.format.BackupReader;
import io.stillframe.archive.format.Block;
import io.stillframe.archive.format.DataFiles;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.ReadAhead;
import io.stillframe.archive.format.VersionSource;
import io.stillframe.mvcc.VersionView;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Each key's newest version at a time, be it a delete, in more incrementals than can be open at once.
 *
 * <p>A pass reads them one after another into a table. When that is full it drops its last keys, and the next pass starts
 * there. So a longer chain costs more reading, and no more buffers. See journal/long-chains.md.
 */
final class IncrementalsInPasses implements VersionSource {
    /** Fewer than a short chain has open, which leaves room for the block that each of them fetches. */
    private static final int OPENING_MAX = ReadAheadShares.OPEN_BACKUPS * 2 / 3;
    /** The objects of one row of the table. */
    private static final int ROW_BYTES = 160;

    private static final int BOUND_BYTES_MAX = 128;

    /** A backup that has no keys left to give before the bound. */
    private record Waiting(Manifest backup, Key bound) {}

    private record Opened(Manifest backup, VersionSource versions) {}

    private final DataFiles files;
    private final Span span;
    private final long asOf;
    private final Executor executor;
    private final long tableBytesMax;
    private final double fetchedShare;
    private final NavigableMap<Key, VersionView> table = new TreeMap<>();
    /** A pass spares those whose keys all come after it, as most do if keys rise with time. */
    private final Queue<Waiting> waiting = new PriorityQueue<>(Comparator.comparing(Waiting::bound)
            .thenComparingLong(each -> each.backup().asOf()));

    private Span pass;
    private @Nullable Span rest;
    private long tableBytes;

    IncrementalsInPasses(DataFiles files, List<Manifest> backups, Span span, long asOf, LiveKeys.Fetching fetching) {
        this.files = files;
        this.span = span;
        this.asOf = asOf;
        executor = fetching.executor();
        long fetchedBytes = fetching.bytes() / 8;
        tableBytesMax = fetching.bytes() - fetchedBytes;
        fetchedShare = (double) fetchedBytes
                / Math.max(1, backups.stream().mapToLong(Manifest::storedBytes).sum());
        backups.forEach(backup -> waiting.add(new Waiting(backup, span.start())));
        pass = span;
        rest = span;
    }

    @Override
    public @Nullable VersionView peek() {
        while (table.isEmpty() && rest != null) {
            pass = rest;
            rest = null;
            fillTable();
        }
        return table.isEmpty() ? null : table.firstEntry().getValue();
    }

    @Override
    public VersionView take() {
        requireNext();
        VersionView first = table.pollFirstEntry().getValue();
        tableBytes -= heapBytesOf(first);
        return first;
    }

    @Override
    public void offerTo(Predicate<VersionView> taker) {
        for (VersionView next = peek(); next != null && taker.test(next); next = peek()) {
            take();
        }
    }

    private void fillTable() {
        Queue<Opened> opening = new ArrayDeque<>();
        List<Waiting> read = new ArrayList<>();
        for (openMore(opening); !opening.isEmpty(); openMore(opening)) {
            Opened next = opening.remove();
            VersionView first = next.versions().peek();
            if (first != null) {
                read.add(new Waiting(next.backup(), boundOf(first)));
                addAll(next.versions());
            }
        }
        waiting.addAll(read);
    }

    private void openMore(Queue<Opened> opening) {
        while (opening.size() < OPENING_MAX
                && !waiting.isEmpty()
                && pass.endsAfter(waiting.element().bound())) {
            Manifest backup = waiting.remove().backup();
            int fetchBytes = Math.clamp(
                    (long) (backup.storedBytes() * fetchedShare),
                    Block.SHARED_BYTES_MAX,
                    DataFiles.READ_AHEAD_BYTES_MAX);
            // To the end of the span, so that one without a key in this pass tells where its next is.
            Span onward = span.withStart(pass.start());
            opening.add(new Opened(
                    backup, new BackupReader(files, backup, onward, new ReadAhead(fetchBytes, false), executor)));
        }
    }

    private void addAll(VersionSource versions) {
        for (VersionView next = versions.peek(); next != null && next.isBeforeEndOf(pass); next = versions.peek()) {
            VersionView version = versions.take();
            if (version.timestamp() <= asOf) {
                add(version);
            }
        }
    }

    private void add(VersionView version) {
        Key key = version.key();
        VersionView known = table.get(key);
        if (known != null && known.timestamp() >= version.timestamp()) {
            return;
        }
        VersionView copy = new VersionView();
        copy.copy(version);
        table.put(key, copy);
        tableBytes += heapBytesOf(copy) - (known == null ? 0 : heapBytesOf(known));
        while (tableBytes > tableBytesMax && table.size() > 1) {
            Map.Entry<Key, VersionView> last = table.pollLastEntry();
            tableBytes -= heapBytesOf(last.getValue());
            pass = pass.withEnd(last.getKey());
            rest = span.withStart(last.getKey());
        }
    }

    private static Key boundOf(VersionView first) {
        int length = Math.min(first.keyLength, BOUND_BYTES_MAX);
        return Key.of(Arrays.copyOfRange(first.data, first.keyAt, first.keyAt + length));
    }

    private static long heapBytesOf(VersionView row) {
        return (long) ROW_BYTES + row.keyLength + row.logicalBytes();
    }
}
