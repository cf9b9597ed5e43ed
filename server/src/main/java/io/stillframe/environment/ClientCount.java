package io.stillframe.environment;

import io.stillframe.net.Connection.Role;
import java.util.concurrent.atomic.AtomicInteger;

/** The clients that one port has let in. The last tenth of its places is for roles that may write. Any thread may use it. */
public final class ClientCount {
    /** A connection's own objects, and the tiny command that it may always run, take a small part of this. */
    private static final int HEAP_BYTES_PER_CLIENT = 64 << 10;

    private final AtomicInteger count = new AtomicInteger();
    private final int max;

    public ClientCount(int max) {
        this.max = max;
    }

    /** How many clients a node has the heap and the open files for. */
    public static int affordable(NodeMemory memory, OpenFiles share) {
        return (int) Math.min(share.max(), memory.heapBytes() / HEAP_BYTES_PER_CLIENT);
    }

    public boolean tryAdd(Role role) {
        int limit = role == Role.READ ? max - max / 10 : max;
        return count.getAndUpdate(clients -> clients < limit ? clients + 1 : clients) < limit;
    }

    public void remove() {
        count.decrementAndGet();
    }

    public int count() {
        return count.get();
    }

    public int max() {
        return max;
    }
}
