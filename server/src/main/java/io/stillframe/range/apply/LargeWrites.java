package io.stillframe.range.apply;

import io.stillframe.environment.Environment;
import java.util.concurrent.Executor;

/** A write of very many keys takes many times its size in memory, so a node works on one at a time. For the node's loop. */
public final class LargeWrites {
    private final Executor thread;
    private boolean underWay;

    public LargeWrites(Environment environment) {
        this.thread = environment.newWorkers("large-write", 1);
    }

    boolean isBusy() {
        return underWay;
    }

    void begin(Runnable evaluation) {
        underWay = true;
        thread.execute(evaluation);
    }

    /** The write has been applied, or cannot be. */
    void end() {
        underWay = false;
    }
}
