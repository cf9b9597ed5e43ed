package io.stillframe.range.apply;

import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.RangeLoop;
import io.stillframe.range.state.Applied;
import io.stillframe.range.state.ApplyTask;
import io.stillframe.range.state.RangeShape;
import io.stillframe.range.state.RangeStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The way to the store's writers, which alone may change replicas' stored state. Work runs alone, in the order in which it
 * was given, and the node's loop then hears of it. Only {@link #apply} runs beside other work.
 */
public final class StoreWriter {
    private final LocalNode node;
    private final Executor thread;
    private final List<? extends Executor> strands;
    private final RangeStore stored;

    public StoreWriter(LocalNode node, Executor thread, List<? extends Executor> strands, RangeStore stored) {
        this.node = node;
        this.thread = thread;
        this.strands = strands;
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

    /**
     * Applies one loop's entries, beside those of other loops. The results go to that loop, or to the node's if a range
     * has a new shape. So all loops together hear of them in an order in which one writer could have done the work.
     */
    void apply(RangeLoop loop, List<ApplyTask> tasks, LogRoom room, Consumer<List<Applied>> then) {
        strands.get(loop.number()).execute(() -> {
            List<RangeShape> before = new ArrayList<>(tasks.size());
            tasks.forEach(task -> before.add(task.state().shape()));
            List<Applied> results = stored.apply(tasks, room::tryRewrite);
            boolean reshaped = false;
            for (int i = 0; i < results.size(); i++) {
                reshaped |= results.get(i).shape() != before.get(i);
            }
            (reshaped ? node.loop() : loop.strand()).execute(() -> then.accept(results));
        });
    }

    /** No range with a higher id has a tombstone in the store. */
    public long highestBuriedId() {
        return stored.highestBuriedId();
    }
}
