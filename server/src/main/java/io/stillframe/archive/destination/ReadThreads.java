package io.stillframe.archive.destination;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Runs the reads that wait for a destination side by side. Its callers bound how many.
 *
 * <p>They are not virtual threads. A read of a hung share would keep one of the few carriers that all collections share,
 * and the JDK's poller of their sockets holds up the exit of a command for 0.3 s.
 */
final class ReadThreads {
    static final Executor POOL = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("backup-read").daemon().factory());

    private ReadThreads() {}
}
