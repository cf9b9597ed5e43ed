package io.stillframe.range.apply;

import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.state.RangeStore;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The way to the store's one writer thread, which alone may change replicas' stored state. Work runs in the order in which
 * it was given, and the range loop then hears of it.
 */
public final class StoreWriter {
    private final LocalNode node;
    private final Executor thread;
    private final RangeStore stored;

    public StoreWriter(LocalNode node, Executor thread, RangeStore stored) {
        this.node = node;
        this.thread = thread;
        this.stored = stored;
    }

    public <T> void call(Function<RangeStore, T> work, Consumer<T> then) {
        node.offLoop(thread, () -> work.apply(stored), then);
    }

    public void run(Consumer<RangeStore> work, Runnable then) {
        thread.execute(() -> {
            work.accept(stored);
            node.loop().execute(then);
        });
    }

    /** No range with a higher id has a tombstone in the store. */
    public long highestBuriedId() {
        return stored.highestBuriedId();
    }
}
