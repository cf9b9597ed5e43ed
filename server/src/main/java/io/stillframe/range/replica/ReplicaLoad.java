package io.stillframe.range.replica;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.range.state.RangeShape;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one replica has served and applied. Threads race freely on its count of requests, which is only an estimate. */
public final class ReplicaLoad {
    private static final int KEYS = 32;
    private static final int ONE_IN = 16;

    private long requests;
    private long writtenBytes;
    private long restoredBytes;
    private @Nullable Key @Nullable [] keys;

    /** Returns whether it took a sample. Fewer requests than lie between two are no news. */
    boolean countRequest(Key key) {
        long count = requests++;
        if (count % ONE_IN != 0) {
            return false;
        }
        @Nullable Key[] sample = keys;
        if (sample == null) {
            sample = new Key[KEYS];
            keys = sample;
        }
        sample[(int) (count / ONE_IN % KEYS)] = key;
        return true;
    }

    public void countWritten(long bytes, RangeShape shape) {
        writtenBytes += bytes;
        if (shape.fences().hide(shape.span(), Request.LATEST, Request.NO_JOB)) {
            restoredBytes += bytes;
        }
    }

    long requests() {
        return requests;
    }

    long writtenBytes() {
        return writtenBytes;
    }

    long restoredBytes() {
        return restoredBytes;
    }

    List<Key> keys() {
        @Nullable Key[] sample = keys;
        if (sample == null) {
            return List.of();
        }
        List<Key> found = new ArrayList<>(KEYS);
        for (Key key : sample) {
            if (key != null) {
                found.add(key);
            }
        }
        return found;
    }
}
