package io.stillframe.range.replica;

import io.stillframe.protocol.Key;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A count of one replica's requests, and some of their keys. Threads race on it freely: it is only an estimate. */
final class LoadSample {
    private static final int KEYS = 32;
    private static final int ONE_IN = 16;

    private long requests;
    private @Nullable Key @Nullable [] keys;

    void add(Key key) {
        long count = requests++;
        if (count % ONE_IN == 0) {
            @Nullable Key[] sample = keys;
            if (sample == null) {
                sample = new Key[KEYS];
                keys = sample;
            }
            sample[(int) (count / ONE_IN % KEYS)] = key;
        }
    }

    long requests() {
        return requests;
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
