package io.stillframe.storage;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A small piece of a fold, with all its reading done, so that the writer can apply it without waiting for the disk.
 *
 * @param survivors the newest version of each key in the piece
 * @param dropped how many versions it does away with, in the log and in the base
 * @param next the log row after the piece, or null at the bucket's end
 */
record FoldStep(List<Survivor> survivors, long dropped, byte @Nullable [] next) {
    /** These keep the writer's share of a step under a millisecond. */
    private static final int KEYS_MAX = 256;

    private static final int BYTES_MAX = 256 << 10;
    private static final int VERSIONS_MAX = 4096;

    /** {@code wasHead} holds for as long as the cache's ticket for the key stays the same. */
    record Survivor(Version version, byte[] keyRow, boolean wasHead, long ticket) {}

    static FoldStep read(Engine.View view, LatestCache cache, Buckets.Fold fold, int countStride) {
        List<Version> newest = new ArrayList<>();
        int versions = 0;
        long bytes = 0;
        byte[] row;
        try (Engine.Scanner log = view.scan(Table.LOG, Buckets.rowsOf(fold.bucket()), Engine.Caching.BYPASS)) {
            row = log.seekAtOrAfter(fold.position());
            for (;
                    row != null && newest.size() < KEYS_MAX && versions < VERSIONS_MAX && bytes < BYTES_MAX;
                    row = log.next()) {
                Key key = Rows.key(row);
                if (!newest.isEmpty() && newest.getLast().key().equals(key)) {
                    newest.removeLast();
                }
                newest.add(Rows.fromLog(key, Rows.timestamp(row), log.value()));
                bytes += newest.getLast().logicalBytes();
                versions++;
            }
        }
        if (newest.isEmpty()) {
            return new FoldStep(List.of(), 0, null);
        }
        Engine.Bounds bounds = Rows.bounds(
                Rows.MAIN_SECTION,
                new Span(newest.getFirst().key(), newest.getLast().key().next()));
        List<Survivor> survivors = checkHeads(view, bounds, cache, newest);
        long kept = newest.stream().filter(Version::isLive).count();
        return new FoldStep(survivors, versions - kept + countReplaced(view, bounds, survivors, countStride), row);
    }

    private static List<Survivor> checkHeads(
            Engine.View view, Engine.Bounds bounds, LatestCache cache, List<Version> newest) {
        long[] tickets = newest.stream()
                .mapToLong(version -> cache.ticket(version.key()))
                .toArray();
        List<Survivor> survivors = new ArrayList<>(newest.size());
        try (Finder heads = new Finder(view, Table.HEAD, bounds)) {
            for (Version version : newest) {
                byte[] keyRow = Rows.of(version.key());
                boolean wasHead = Head.pointsAt(heads.find(keyRow), version.timestamp());
                survivors.add(new Survivor(version, keyRow, wasHead, tickets[survivors.size()]));
            }
        }
        return survivors;
    }

    /** How many of the keys the base already holds, judged by one in every {@code stride}. */
    private static long countReplaced(Engine.View view, Engine.Bounds bounds, List<Survivor> survivors, int stride) {
        long replaced = 0;
        try (Finder base = new Finder(view, Table.BASE, bounds)) {
            for (int i = 0; i < survivors.size(); i += stride) {
                if (base.find(survivors.get(i).keyRow()) != null) {
                    replaced += Math.min(stride, survivors.size() - i);
                }
            }
        }
        return replaced;
    }

    /** Finds rows in rising order. Separate lookups that bypass the cache would read the same blocks again and again. */
    private static final class Finder implements AutoCloseable {
        private final Engine.Scanner scanner;
        private byte @Nullable [] row;

        Finder(Engine.View view, Table table, Engine.Bounds bounds) {
            scanner = view.scan(table, bounds, Engine.Caching.BYPASS);
            row = scanner.seekAtOrAfter(bounds.start());
        }

        @Nullable
        ByteBuffer find(byte[] wanted) {
            if (isBefore(wanted)) {
                row = scanner.next();
            }
            if (isBefore(wanted)) {
                row = scanner.seekAtOrAfter(wanted);
            }
            return Arrays.equals(row, wanted) ? scanner.value() : null;
        }

        @Override
        public void close() {
            scanner.close();
        }

        private boolean isBefore(byte[] wanted) {
            return row != null && Arrays.compareUnsigned(row, wanted) < 0;
        }
    }
}
