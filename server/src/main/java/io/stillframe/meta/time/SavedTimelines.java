package io.stillframe.meta.time;

import io.stillframe.range.clock.Charter;
import io.stillframe.range.clock.ClockMemo;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Where a node keeps its timelines through a restart. */
public interface SavedTimelines {
    /** The timelines that bound this node when it last ran. */
    List<Charter> savedTimelines();

    /** A time that the cluster had reached when they were saved, or 0. */
    long savedTime();

    ClockMemo clockMemo();

    /** Completes on the control loop, once they are on disk. */
    CompletableFuture<Void> saveTimelines(List<Charter> timelines, long time);
}
