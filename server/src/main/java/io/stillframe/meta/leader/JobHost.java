package io.stillframe.meta.leader;

import io.stillframe.meta.MetaLeader;
import io.stillframe.runtime.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Where the part of a term that serves jobs runs. */
public interface JobHost {
    Loop loop();

    /** Runs on that loop, as a term begins. */
    void startServices(MetaLeader leader);

    /** Starts something on the control loop, and gives its outcome on the jobs' loop. */
    <R> CompletableFuture<R> ask(Supplier<CompletableFuture<R>> action);
}
