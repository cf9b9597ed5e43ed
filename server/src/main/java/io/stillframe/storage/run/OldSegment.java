package io.stillframe.storage.run;

import io.stillframe.storage.row.Bytes;
import io.stillframe.storage.row.Fields;
import io.stillframe.storage.row.Row;
import java.util.function.ObjIntConsumer;

/**
 * Reads a segment that a release up to 0.3.0 wrote, for the {@link Migration}. Its blocks are rows in LZ4, and one index
 * follows them:
 *
 * <pre>
 * header   format (4 bytes), the number of blocks (4), the number of words in the filter (4), unused (4)
 * filter   the words (8 each)
 * entries  32 bytes for each block, and for the end: its offset in the file (4), among the rows (4), unused (4), its checksum (4), ...
 * </pre>
 */
final class OldSegment {
    private static final int UNSTAMPED_FORMAT = 2;

    private static final int BLOCKS_OFFSET = 4;
    private static final int WORDS_OFFSET = 8;
    private static final int HEADER_BYTES = 16;

    private static final int ROWS_OFFSET = 4;
    private static final int CHECKSUM_OFFSET = 12;
    private static final int ENTRY_BYTES = 32;

    private OldSegment() {}

    /** Reads only the format's number, unchecked. If that is damaged, the next reading of the index notices. */
    static boolean isOld(Segment segment) {
        byte[] format = new byte[Integer.BYTES];
        segment.read(segment.summary().indexOffset(), format, format.length, true);
        return Fields.getInt(format, 0) < SegmentIndex.STAMPED_FORMAT;
    }

    static void forEachRow(Slice slice, ObjIntConsumer<byte[]> action) {
        Segment segment = slice.segment();
        Segment.Summary summary = segment.summary();
        byte[] index = segment.readVerified(summary.indexOffset(), segment.indexBytes(), summary.indexChecksum(), true);
        int entry = HEADER_BYTES + Fields.getInt(index, WORDS_OFFSET) * Long.BYTES;
        Bytes rows = new Bytes();
        for (int left = Fields.getInt(index, BLOCKS_OFFSET); left > 0; left--, entry += ENTRY_BYTES) {
            byte[] stored = segment.readVerified(
                    Fields.getInt(index, entry),
                    growth(index, entry),
                    Fields.getInt(index, entry + CHECKSUM_OFFSET),
                    false);
            IndexPage.decompress(stored, 0, stored.length, growth(index, entry + ROWS_OFFSET), rows);
            for (int at = 0; at < rows.size(); at += Row.bytes(rows.array(), at)) {
                if (Fields.getInt(index, 0) == UNSTAMPED_FORMAT) {
                    Row.stamp(rows.array(), at, segment.newest());
                }
                if (Row.isAfter(rows.array(), at, slice.interval().start())
                        && !Row.isAfter(rows.array(), at, slice.interval().end())) {
                    action.accept(rows.array(), at);
                }
            }
        }
    }

    /** How much a field of the next entry exceeds this one. */
    private static int growth(byte[] index, int field) {
        return Fields.getInt(index, field + ENTRY_BYTES) - Fields.getInt(index, field);
    }
}
