package io.stillframe.range.apply;

import io.stillframe.raft.Entry;
import io.stillframe.raft.RaftLog;
import io.stillframe.range.DamageWatch;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.state.LogPosition;
import io.stillframe.range.state.Remains;
import io.stillframe.runtime.Futures;
import io.stillframe.storage.Store;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Works out, in memory, what a held replica has logged and not applied. Futures complete on the node's loop. */
public record TailReplay(LocalNode node, Store store, Executor background, DamageWatch damage) {
    private static final int STEP_BYTES = 1 << 20;

    /** Replays the log into the remains, until a step is answered with false. */
    public CompletableFuture<Remains> run(
            Replica replica, Remains remains, Supplier<CompletableFuture<Boolean>> afterEachStep) {
        CompletableFuture<Remains> done = new CompletableFuture<>();
        step(replica.log, remains, afterEachStep, done);
        return done;
    }

    public CompletableFuture<Remains> remainsOf(Replica replica) {
        return read(() -> new Remains(store, replica.id));
    }

    private void step(
            RaftLog log,
            Remains remains,
            Supplier<CompletableFuture<Boolean>> afterEachStep,
            CompletableFuture<Remains> done) {
        LogPosition last = remains.replayed();
        // A leader may have overwritten what was replayed.
        if (last.index() >= log.lastIndex() || log.termAt(last.index()) != last.term()) {
            done.complete(remains);
            return;
        }
        Runnable goOn = () -> step(log, remains, afterEachStep, done);
        List<Entry> entries = log.entries(last.index() + 1, log.lastIndex(), STEP_BYTES, goOn);
        if (!entries.isEmpty()) {
            read(() -> remains.replay(entries))
                    .thenCompose(advanced -> afterEachStep.get().thenApply(wanted -> wanted && advanced))
                    .whenComplete((more, failure) -> {
                        if (failure != null) {
                            done.completeExceptionally(failure);
                        } else if (more) {
                            goOn.run();
                        } else {
                            done.complete(remains);
                        }
                    });
        }
    }

    /** Reads the store off the loop. */
    public <T> CompletableFuture<T> read(Supplier<T> reading) {
        return Futures.on(node.loop(), CompletableFuture.supplyAsync(() -> damage.read(reading), background));
    }

    /** The most that one tail may take of the heap. Several may be there at once. */
    public long heapBytesMax() {
        return Math.max(8 << 20, node.environment().memory().heapBytes() / 16);
    }
}
