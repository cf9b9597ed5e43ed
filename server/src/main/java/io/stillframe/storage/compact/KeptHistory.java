package io.stillframe.storage.compact;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.storage.base.Engine;
import io.stillframe.storage.base.EngineRows;
import io.stillframe.storage.base.Table;
import io.stillframe.storage.row.Clearing;
import io.stillframe.storage.row.Row;
import io.stillframe.storage.row.RowSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Lowers the GC threshold for keys whose later versions may yet be cleared, since those must not replace anything for
 * good. The clears to expect are system rows, so each state of the runs comes with its own, also after a crash.
 */
public final class KeptHistory {
    public static final Key ROWS = Key.of("kept/");

    private final List<Clearing> expected = new ArrayList<>();
    private final long threshold;

    /** Those that start after the present key, and those that started by it, the earliest first. Some of the latter have ended. */
    private final PriorityQueue<Clearing> ahead =
            new PriorityQueue<>(Comparator.comparing(one -> one.span().start()));

    private final PriorityQueue<Clearing> begun = new PriorityQueue<>(Comparator.comparingLong(Clearing::after));
    private long present;

    /** The first key for which {@link #present} may not hold, if there is one. */
    private @Nullable Key changesAt = Key.EMPTY;

    KeptHistory(Engine.View view, long threshold) {
        this.threshold = threshold;
        Engine.Bounds bounds = EngineRows.bounds(Span.ofPrefix(ROWS));
        try (Engine.Scanner rows = view.scan(Table.SYSTEM, bounds)) {
            for (byte[] row = rows.seekAtOrAfter(bounds.start()); row != null; row = rows.next()) {
                expected.addAll(decode(rows.takeValue()));
            }
        }
        ahead.addAll(expected);
    }

    public static byte[] encode(List<Clearing> clearings) {
        return new ByteWriter(64)
                .writeList(clearings, (out, each) -> out.writeSpan(each.span()).writeLong(each.after()))
                .toBytes();
    }

    public static List<Clearing> decode(byte[] row) {
        return new ByteReader(row).readList(in -> new Clearing(in.readSpan(), in.readLong()));
    }

    /** Those that may keep garbage from being collected. */
    Set<Clearing> belowThreshold() {
        return expected.stream()
                .filter(clearing -> clearing.after() < threshold)
                .collect(Collectors.toSet());
    }

    /** For the source's present key. Keys must come in rising order. */
    long thresholdAt(RowSource rows) {
        if (changesAt != null && Row.compareKey(rows.data(), rows.at(), changesAt) >= 0) {
            moveTo(rows.key());
        }
        return present;
    }

    private void moveTo(Key key) {
        while (!ahead.isEmpty() && !key.isBefore(ahead.element().span().start())) {
            begun.add(ahead.remove());
        }
        while (!begun.isEmpty() && !begun.element().span().endsAfter(key)) {
            begun.remove();
        }
        Clearing earliest = begun.peek();
        present = earliest == null ? threshold : Math.min(threshold, earliest.after());
        changesAt = ahead.isEmpty() ? null : ahead.element().span().start();
        if (earliest != null
                && !earliest.span().end().isEmpty()
                && (changesAt == null || !earliest.span().endsAfter(changesAt))) {
            changesAt = earliest.span().end();
        }
    }
}
