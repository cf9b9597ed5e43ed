package io.stillframe.storage;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Key;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** How the runs are kept among the engine's system rows: one row lists them, and each slice has a row of its own. */
final class CatalogRows {
    private static final byte[] RUNS_ROW = Rows.bookkeeping("runs");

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
        write(row, slice.stretch().start());
        write(row, slice.stretch().end());
        slice.segment().summary().write(row);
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
                                    (Slice slice) -> slice.stretch().end().key())
                            .thenComparingLong(slice -> slice.stretch().end().afterTimestamp()))
                    .toList();
            return Run.of(id, new Run.Origin(in.readLong(), in.readBoolean()), own);
        });
    }

    private static Map<Long, List<Slice>> readSlices(Engine.View view, Segments owner) {
        Map<Long, List<Slice>> byRun = new HashMap<>();
        Map<Segment.Summary, Segment> segments = new HashMap<>();
        try (Engine.Scanner rows = view.scan(Table.SYSTEM, Rows.SLICES, Engine.Caching.BYPASS)) {
            for (byte[] row = rows.seekAtOrAfter(Rows.SLICES.start()); row != null; row = rows.next()) {
                ByteReader in = new ByteReader(Rows.rest(rows.value()));
                List<Slice> run = byRun.computeIfAbsent(in.readVarint(), _ -> new ArrayList<>());
                long bytes = in.readVarint();
                Stretch stretch = new Stretch(readCursor(in), readCursor(in));
                Segment segment = segments.computeIfAbsent(Segment.Summary.read(in), read -> new Segment(read, owner));
                run.add(new Slice(segment, stretch, bytes));
            }
        }
        return byRun;
    }

    /** Named by its end, so that a merge or a fold, which eats a slice from its start, keeps to one row. */
    private static byte[] rowOf(Slice slice) {
        ByteWriter name = new ByteWriter(64).writeLong(slice.segment().id());
        write(name, slice.stretch().end());
        return Rows.ofSlice(name.toBytes());
    }

    private static void write(ByteWriter out, Cursor position) {
        out.writeBytes(position.key().bytes()).writeLong(position.afterTimestamp());
    }

    private static Cursor readCursor(ByteReader in) {
        return new Cursor(Key.of(in.readBytes()), in.readLong());
    }
}
