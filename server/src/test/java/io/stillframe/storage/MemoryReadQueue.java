package io.stillframe.storage;

import io.stillframe.disk.AsyncReader;
import io.stillframe.runtime.Invariants;
import io.stillframe.storage.run.ReadQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** As awkward as a real queue may be: reads take some turns, end out of order, share a buffer, and some are declined. */
final class MemoryReadQueue implements ReadQueue {
    private static final int TURNS_MAX = 3;
    private static final int DECLINED_ONE_IN = 11;

    private final MemoryFolder folder;
    private final int depth;
    private final List<Read> inFlight = new ArrayList<>();
    private long added;
    private long turn;

    private record Read(long number, long endsInTurn, long id, int offset, int length, AsyncReader.Receiver receiver) {}

    MemoryReadQueue(MemoryFolder folder, int depth) {
        this.folder = folder;
        this.depth = depth;
    }

    @Override
    public void add(long id, int offset, int length, AsyncReader.Receiver receiver) {
        Invariants.check(inFlight.size() < depth, "a queue is given no more reads than its depth");
        added++;
        inFlight.add(new Read(added, turn + 1 + added % TURNS_MAX, id, offset, length, receiver));
    }

    @Override
    public void exchange(int nanos) {
        turn++;
        for (Read read : List.copyOf(inFlight)) {
            if (read.endsInTurn() <= turn) {
                inFlight.remove(read);
                end(read);
            }
        }
    }

    @Override
    public boolean isSupported() {
        return true;
    }

    @Override
    public void close() {
        inFlight.forEach(read -> read.receiver().onDeclined());
        inFlight.clear();
    }

    private void end(Read read) {
        if (read.number() % DECLINED_ONE_IN == 0) {
            read.receiver().onDeclined();
            return;
        }
        byte[] buffer = new byte[read.length() + (int) (read.number() % 2)];
        folder.read(read.id(), read.offset(), buffer, read.length(), false);
        read.receiver().onRead(buffer);
        Arrays.fill(buffer, (byte) -1);
    }
}
