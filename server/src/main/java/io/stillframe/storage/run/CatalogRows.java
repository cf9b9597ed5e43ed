package io.stillframe.storage.run;

import io.stillframe.mvcc.Cursor;
import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Key;
import io.stillframe.storage.base.Engine;
import io.stillframe.storage.base.EngineRows;
import io.stillframe.storage.base.Table;
import io.stillframe.storage.row.Interval;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** How the runs are kept among the engine's system rows: one row lists them, and each slice has a row of its own. */
final class CatalogRows {
    private static final byte[] RUNS_ROW = EngineRows.bookkeeping("runs");

    private CatalogRows() {}

    static void putRuns(Engine.Writes writes, List<Run> runs) {
        ByteWriter row = new ByteWriter(256)
                .writeList(
                        runs,
                        (out, run) -> out.writeVarint(run.id())
                                .writeLong(run.origin().openedAt())
                                .writeBoolean(run.origin().followsBackup()));
        writes.put(Table.SYSTEM, RUNS_ROW, row.toBytes());
    }

    static void putSlice(Engine.Writes writes, long runId, Slice slice) {
        ByteWriter row = new ByteWriter(160).writeVarint(runId).writeVarint(slice.bytes());
        write(row, slice.interval().start());
        write(row, slice.interval().end());
        slice.segment().summary().write(row);
        if (slice.hasCeiling()) {
            row.writeLong(slice.ceiling());
            StoreFormat.noteCeiling(writes);
        }
        writes.put(Table.SYSTEM, rowOf(slice), row.toBytes());
    }

    static void deleteSlice(Engine.Writes writes, Slice slice) {
        writes.delete(Table.SYSTEM, rowOf(slice));
    }

    static List<Run> read(Engine.View view, Segments segments) {
        byte[] listed = view.get(Table.SYSTEM, RUNS_ROW);
        if (listed == null) {
            return List.of();
        }
        Map<Long, List<Slice>> slices = readSlices(view, segments);
        return new ByteReader(listed).readList(in -> {
            long id = in.readVarint();
            List<Slice> own = slices.getOrDefault(id, List.of()).stream()
                    .sorted(Comparator.comparing(
                                    (Slice slice) -> slice.interval().end().key())
                            .thenComparingLong(slice -> slice.interval().end().afterTimestamp()))
                    .toList();
            return Run.empty(id, new Run.Origin(in.readLong(), in.readBoolean()))
                    .spliced(0, 0, own);
        });
    }

    private static Map<Long, List<Slice>> readSlices(Engine.View view, Segments owner) {
        Map<Long, List<Slice>> byRun = new HashMap<>();
        Map<Segment.Summary, Segment> segments = new HashMap<>();
        try (Engine.Scanner rows = view.scan(Table.SYSTEM, EngineRows.SLICES)) {
            for (byte[] row = rows.seekAtOrAfter(EngineRows.SLICES.start()); row != null; row = rows.next()) {
                ByteReader in = new ByteReader(EngineRows.rest(rows.value()));
                List<Slice> run = byRun.computeIfAbsent(in.readVarint(), _ -> new ArrayList<>());
                long bytes = in.readVarint();
                Interval interval = new Interval(readCursor(in), readCursor(in));
                Segment segment = segments.computeIfAbsent(Segment.Summary.read(in), read -> new Segment(read, owner));
                run.add(new Slice(segment, interval, bytes, in.hasMore() ? in.readLong() : Slice.NO_CEILING));
            }
        }
        return byRun;
    }

    /** Named by its end, so that a compaction, which eats a slice from its start, keeps to one row. */
    private static byte[] rowOf(Slice slice) {
        ByteWriter name = new ByteWriter(64).writeLong(slice.segment().id());
        write(name, slice.interval().end());
        return EngineRows.ofSlice(name.toBytes());
    }

    private static void write(ByteWriter out, Cursor position) {
        out.writeBytes(position.key().bytes()).writeLong(position.afterTimestamp());
    }

    private static Cursor readCursor(ByteReader in) {
        return new Cursor(Key.of(in.readBytes()), in.readLong());
    }
}
