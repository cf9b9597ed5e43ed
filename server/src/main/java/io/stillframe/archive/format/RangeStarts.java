package io.stillframe.archive.format;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Where a cluster's ranges began, in order, for a restore to divide the keys in the same way. Sizes alone would lose
 * what the operator and the load had split off. It is only advice, so a list that is too long is thinned out evenly. See
 * {@code journal/restore-speed.md}.
 */
public record RangeStarts(List<Start> starts) {
    public static final RangeStarts NONE = new RangeStarts(List.of());

    /** Twice in base64, it takes under a quarter of what a manifest may hold. */
    private static final int PACKED_BYTES_MAX = 128 << 10;

    private static final int UNPACKED_BYTES_MAX = 4 << 20;

    /** A pinned one was made by an operator, and no merge removes it. */
    public record Start(Key key, boolean pinned) {}

    /** Those that divide the span. */
    public RangeStarts within(Span span) {
        return new RangeStarts(starts.stream()
                .filter(start -> span.start().isBefore(start.key()) && span.endsAfter(start.key()))
                .toList());
    }

    public RangeStarts atMost(int count) {
        if (starts.size() <= count) {
            return this;
        }
        return new RangeStarts(IntStream.rangeClosed(1, count)
                .mapToObj(number -> starts.get((int) ((long) number * starts.size() / (count + 1))))
                .toList());
    }

    public Key pack() {
        byte[] unpacked = new ByteWriter(1024)
                .writeList(starts, (out, start) -> out.writeKey(start.key()).writeBoolean(start.pinned()))
                .toBytes();
        if (unpacked.length <= UNPACKED_BYTES_MAX) {
            byte[] packed = Zstd.compress(unpacked);
            if (packed.length <= PACKED_BYTES_MAX) {
                return Key.of(packed);
            }
        }
        return atMost(starts.size() / 2).pack();
    }

    public static RangeStarts unpack(Key packed) {
        try {
            ByteReader unpacked = new ByteReader(Zstd.decompress(packed.bytes(), UNPACKED_BYTES_MAX));
            return new RangeStarts(unpacked.readList(in -> new Start(in.readKey(), in.readBoolean())));
        } catch (ZstdException | StillframeException e) {
            throw ArchiveException.damaged("a backup's list of ranges", "it is malformed");
        }
    }
}
