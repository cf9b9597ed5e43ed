package io.stillframe.cli;

import io.stillframe.meta.Admin;
import io.stillframe.net.NettyEnvironment;
import io.stillframe.protocol.Json;
import java.util.ArrayList;
import java.util.List;

/** Starts Netty and Jackson while the arguments are parsed. Each of the three is about a third of a quick command. */
final class WarmUp {
    private static final List<Thread> THREADS = new ArrayList<>();

    private WarmUp() {}

    static void begin() {
        THREADS.add(Thread.ofPlatform()
                .daemon()
                .start(() -> NettyEnvironment.forClient(null).close()));
        THREADS.add(Thread.ofPlatform()
                .daemon()
                .start(() -> Json.fromBytes(Json.toBytes(new Admin.Describe()), Admin.Description.class)));
    }

    /** Call it before using either library, since two threads that initialise the same classes can deadlock. */
    static void await() throws InterruptedException {
        for (Thread thread : THREADS) {
            thread.join();
        }
    }
}
