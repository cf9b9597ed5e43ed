package io.stillframe.meta.time;

import io.stillframe.protocol.UnsettledPeriod;
import io.stillframe.range.clock.Charter;
import io.stillframe.range.clock.ClockMemo;
import io.stillframe.range.clock.TickNote;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Where a node keeps its timelines through a restart. */
public interface SavedTimelines {
    /** The timelines that bound this node when it last ran. */
    List<Charter> savedTimelines();

    /** A time that the cluster had reached when they were saved, or 0. */
    long savedTime();

    /** The doubt about cluster time that the metadata leader had yet to hear of. */
    @Nullable
    UnsettledPeriod savedDoubt();

    /** See {@link TimeSurvey#oldTimesEnd}. */
    @Nullable
    Long savedOldTimesEnd();

    @Nullable
    TickNote savedTicks();

    ClockMemo clockMemo();

    /** Whether the directory may be marked as on probation. The previous release refuses one that is. */
    boolean isOnProbation();

    /** Completes on the control loop, once that is on disk. */
    CompletableFuture<Void> setOnProbation(boolean probation);

    /** Completes on the control loop, once they are on disk. */
    CompletableFuture<Void> saveTimelines(
            List<Charter> timelines,
            long time,
            @Nullable UnsettledPeriod doubt,
            @Nullable Long oldTimesEnd,
            @Nullable TickNote ticks);
}
