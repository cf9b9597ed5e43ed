package io.stillframe.storage.run;

import java.nio.ByteBuffer;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Numbered files that are written once. Any thread may use it. */
public interface SegmentFolder extends AutoCloseable {
    /** Makes a file if the offset is 0, or else adds to its end. After the last part, the file is durable. */
    void write(long id, int offset, ByteBuffer part, boolean last);

    /** The same for a file that is no likelier to be read than any other, and so is {@linkplain #uncache uncached}. */
    default void writeUncached(long id, int offset, ByteBuffer part, boolean last) {
        write(id, offset, part, last);
        if (last) {
            uncache(id);
        }
    }

    /** A bulk read must not displace what requests keep in the page cache. */
    void read(long id, int offset, byte[] into, int length, boolean bulk);

    /** A queue for this many reads at a time. Null if the system cannot read without waiting. */
    @Nullable
    ReadQueue newReadQueue(int depth);

    /** Says that a finished file is no likelier to be read than any other. */
    default void uncache(long id) {}

    void delete(long id);

    /** The length of each file, by its number. */
    Map<Long, Long> list();

    @Override
    void close();
}
