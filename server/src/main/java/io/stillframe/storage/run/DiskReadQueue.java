package io.stillframe.storage.run;

import io.stillframe.disk.AsyncReader;
import io.stillframe.disk.DiskFailureException;
import io.stillframe.disk.RandomReader;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads a {@link DiskFolder}'s files asynchronously. Opening one may wait for the disk, so it declines those. */
record DiskReadQueue(AsyncReader reader, PageCachePolicy policy, OpenFiles files) implements ReadQueue {
    interface OpenFiles {
        @Nullable
        RandomReader find(long id, boolean direct);
    }

    @Override
    public void add(long id, int offset, int length, AsyncReader.Receiver receiver) {
        boolean direct = policy.wouldReadDirectly(id, offset, false);
        RandomReader file = files.find(id, direct);
        if (file == null) {
            receiver.onDeclined();
        } else {
            reader.add(file, offset, length, direct ? tellingPolicy(id, offset, receiver) : receiver);
        }
    }

    @Override
    public void exchange(int nanos) {
        try {
            reader.exchange(nanos);
        } catch (IOException e) {
            throw new DiskFailureException(e.toString(), e);
        }
    }

    @Override
    public boolean isSupported() {
        return reader.isSupported();
    }

    @Override
    public void close() {
        try {
            reader.close();
        } catch (IOException e) {
            throw new DiskFailureException(e.toString(), e);
        }
    }

    private AsyncReader.Receiver tellingPolicy(long id, int offset, AsyncReader.Receiver receiver) {
        return new AsyncReader.Receiver() {
            @Override
            public void onRead(byte[] bytes) {
                policy.onRequestReadDirectly(id, offset);
                receiver.onRead(bytes);
            }

            @Override
            public void onDeclined() {
                receiver.onDeclined();
            }
        };
    }
}
