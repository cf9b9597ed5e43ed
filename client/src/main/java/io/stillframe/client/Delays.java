package io.stillframe.client;

import io.stillframe.protocol.Key;
import java.util.List;
import java.util.function.Supplier;

/** For a proxy, which counts the time that requests spend inside its client. The client's loop calls it. */
public interface Delays {
    /** A request is first sent, or has ended unsent, after so long. It spent a part of that behind others on its keys. */
    void onWaited(boolean writes, long nanos, long forKeysNanos, Supplier<List<Key>> keys);
}
