package io.stillframe.environment;

import io.stillframe.runtime.Loop;
import org.jspecify.annotations.Nullable;

/** A loop that hears from the kernel of other things than its sockets, such as the end of an asynchronous read. */
public interface SignalledLoop {
    Loop loop();

    /** On the loop only. It runs the task at least once after each time that the signal is given. Null if the system refuses. */
    @Nullable
    Signal newSignal(Runnable task);

    /** An eventfd. It ends with its loop at the latest. */
    interface Signal {
        int descriptor();

        /** Any thread. */
        void close();
    }
}
