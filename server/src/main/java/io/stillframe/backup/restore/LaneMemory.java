package io.stillframe.backup.restore;

import io.stillframe.backup.restore.LoadWorker.LaneSize;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.flow.Reservation;
import java.util.concurrent.CompletableFuture;

/**
 * The memory of one collection's lanes. A lane that hangs never gives its own back. So lanes of the usual size all share
 * a part of the budget, and the rest is for one small lane of each collection that has no other.
 */
final class LaneMemory {
    private final MemoryBudget shared;

    /** Each lane counts a byte here, and it admits a small one only while it is empty. */
    private final MemoryBudget own;

    /** It names its owner, which is otherwise forgotten once no worker has it. */
    record Room(LaneMemory owner, LaneSize size, Reservation bytes, Reservation count) implements AutoCloseable {
        @Override
        public void close() {
            bytes.close();
            count.close();
        }
    }

    LaneMemory(MemoryBudget all, MemoryBudget shared) {
        this.shared = shared;
        this.own = all.branch("a collection's only lane", 1);
    }

    /** Gives whichever has room first. Cancelling the future gives up both places. */
    CompletableFuture<Room> reserve(LaneSize usual, LaneSize least) {
        CompletableFuture<Room> first = new CompletableFuture<>();
        ask(shared, usual, first);
        if (!first.isDone()) {
            ask(own, least, first);
        }
        return first;
    }

    private void ask(MemoryBudget budget, LaneSize size, CompletableFuture<Room> first) {
        CompletableFuture<Reservation> asked = budget.reserve(size.bytes());
        asked.thenAccept(bytes -> {
            Room room = new Room(this, size, bytes, own.reserveRegardless(1));
            if (!first.complete(room)) {
                room.close();
            }
        });
        first.whenComplete((_, _) -> asked.cancel(false));
    }
}
