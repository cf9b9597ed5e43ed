package io.stillframe.storage.run;

import io.stillframe.disk.AsyncReader;

/** Requests' reads of segments, which one thread starts and finishes in batches. Any of them may be declined. */
public interface ReadQueue extends AutoCloseable {
    /** Adds a read to the next batch. Never waits. */
    void add(long id, int offset, int length, AsyncReader.Receiver receiver);

    /** Starts the batch, waits until no read is in flight or this part of a second has passed, and tells the receivers. */
    void exchange(int nanos);

    /** False once it is known to decline everything. */
    boolean isSupported();

    /** Waits for the reads in flight, and declines them. */
    @Override
    void close();
}
