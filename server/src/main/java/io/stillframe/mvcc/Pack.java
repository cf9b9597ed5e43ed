package io.stillframe.mvcc;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Version;
import java.util.function.Consumer;

/**
 * One or more versions in order, as {@link ByteWriter#writeVersion} encodes them. A backup's blocks have the same form,
 * so an export makes no object for a version, and does not look at it again.
 *
 * @param first the position just after the first version
 * @param last the position just after the last
 * @param logicalBytes the keys and values
 */
public record Pack(
        ByteWriter encoded, Cursor first, Cursor last, int versions, int logicalBytes, boolean hasDeadlines) {
    /** Only a pack with a single version is larger. */
    public static final int SHARED_BYTES_MAX = 16 << 10;

    /** What the encoding of a version adds, with room for the writer's look ahead. */
    public static final int OVERHEAD_BYTES_MAX = 24;

    public static Pack of(Version version) {
        Cursor position = new Cursor(version.key(), version.timestamp());
        ByteWriter encoded = new ByteWriter(version.logicalBytes() + OVERHEAD_BYTES_MAX).writeVersion(version);
        return new Pack(encoded, position, position, 1, version.logicalBytes(), version.hasDeadline());
    }

    public void forEach(Consumer<Version> action) {
        for (ByteReader in = new ByteReader(encoded.array(), encoded.size()); in.hasMore(); ) {
            action.accept(in.readVersion());
        }
    }
}
