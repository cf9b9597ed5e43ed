package io.stillframe.range.replica;

import io.stillframe.environment.Environment;
import io.stillframe.environment.Knob;
import io.stillframe.environment.Tuning;
import io.stillframe.range.RangeListener;
import io.stillframe.runtime.Loop;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * This node, as each part of the range layer knows it.
 *
 * @param loop the node's loop. No range loop runs during its tasks, so they may touch any replica
 * @param random only for that loop
 */
public record LocalNode(int id, Environment environment, Loop loop, RandomGenerator random, RangeListener listener)
        implements Tuning {
    @Override
    public long valueOf(Knob knob) {
        return environment.valueOf(knob);
    }

    /** Runs work on other threads, and then hands its result to the node's loop. */
    public <T> void offLoop(Executor workers, Supplier<T> work, Consumer<T> then) {
        workers.execute(() -> {
            T result = work.get();
            loop.execute(() -> then.accept(result));
        });
    }
}
