package io.stillframe.storage.read;

import io.stillframe.mvcc.Cursor;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.storage.row.Clearing;
import io.stillframe.storage.row.Interval;
import io.stillframe.storage.row.Row;
import io.stillframe.storage.row.RowSource;
import io.stillframe.storage.row.Stretches;
import io.stillframe.storage.row.UnclearedRows;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The keys of one layer from the last to the first, each with its newest row at or before a timestamp. */
final class FallingKeys {
    /** Stretches double up to this, so that a short scan reads little that it does not need. */
    private static final int BLOCKS_MAX = 32;

    /** A larger value is read only if its row wins, since every layer holds a stretch. */
    private static final int KEPT_ROW_BYTES_MAX = 16 << 10;

    private final Stretches layer;
    private final List<Clearing> cleared;
    private final long asOf;

    /** What is left of the present stretch, in key order. */
    private final List<Found> found = new ArrayList<>();

    private Interval left;
    private int blocks = 1;

    private record Found(
            Key key,
            long timestamp,
            int scannedBytes,
            @Nullable Version version) {}

    /** The layer's cleared rows are left out. */
    FallingKeys(Stretches layer, List<Clearing> cleared, Span span, long asOf) {
        this.layer = layer;
        this.cleared = List.copyOf(cleared);
        this.left = Interval.of(span);
        this.asOf = asOf;
        fill();
    }

    boolean hasKey() {
        return !found.isEmpty();
    }

    Key key() {
        return found.getLast().key();
    }

    long timestamp() {
        return found.getLast().timestamp();
    }

    int scannedBytes() {
        return found.getLast().scannedBytes();
    }

    Version version() {
        Version kept = found.getLast().version();
        if (kept != null) {
            return kept;
        }
        Interval alone = Interval.of(key()).after(new Cursor(key(), timestamp() - 1));
        try (RowSource row = layer.rows(alone)) {
            return row.version(key());
        }
    }

    void next() {
        found.removeLast();
        fill();
    }

    private void fill() {
        while (found.isEmpty() && !left.isEmpty()) {
            Interval stretch = left.after(layer.startBefore(left.end(), blocks));
            blocks = Math.min(2 * blocks, BLOCKS_MAX);
            left = left.upTo(stretch.start());
            try (RowSource rows = UnclearedRows.of(layer.rows(stretch), cleared)) {
                while (rows.hasRow()) {
                    take(rows);
                }
            }
            dropUselessEnd();
        }
    }

    private void take(RowSource rows) {
        if (rows.timestamp() > asOf) {
            rows.skipTo(new Cursor(rows.key(), Long.MAX_VALUE));
            return;
        }
        rows.skipOverwritten(asOf);
        Key key = hasKey() && Row.hasKey(rows.data(), rows.at(), key())
                ? found.removeLast().key()
                : rows.key();
        Version version = rows.rowBytes() <= KEPT_ROW_BYTES_MAX ? rows.version(key) : null;
        found.add(new Found(key, rows.timestamp(), rows.scannedBytes(), version));
        rows.next();
    }

    /** A hot key's versions fill many blocks, and so does a cleared span. */
    private void dropUselessEnd() {
        left = left.upTo(new Cursor(left.end().key(), asOf));
        if (hasKey()) {
            left = left.upTo(Cursor.at(found.getFirst().key()));
        }
        for (Clearing clearing : cleared) {
            Span span = clearing.span();
            left = clearing.takesAll() && span.contains(left.end().key()) ? left.upTo(Cursor.at(span.start())) : left;
        }
    }
}
