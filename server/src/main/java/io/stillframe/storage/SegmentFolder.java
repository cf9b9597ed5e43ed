package io.stillframe.storage;

import java.util.Map;

/** Numbered files that are written once. Any thread may use it. */
interface SegmentFolder extends AutoCloseable {
    /** Returns once the file is durable. */
    void write(long id, byte[] bytes, int length);

    void read(long id, int offset, byte[] into, int length);

    void delete(long id);

    /** The length of each file, by its number. */
    Map<Long, Long> list();

    @Override
    void close();
}
