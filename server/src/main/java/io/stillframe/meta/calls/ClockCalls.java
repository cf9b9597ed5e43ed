package io.stillframe.meta.calls;

import io.stillframe.protocol.Call;
import io.stillframe.protocol.UnsettledPeriod;
import org.jspecify.annotations.Nullable;

/** How nodes and the metadata leader find out when cluster time did not show the time of day. */
public final class ClockCalls {
    private ClockCalls() {}

    /** A node has had reason to doubt cluster time during this period. The doubt may go on after it. */
    public record NoteUnsettled(UnsettledPeriod seen) implements Call<Call.Ok> {}

    public record ReadClocks() implements Call<Clocks> {}

    /**
     * One node's clocks at one moment.
     *
     * @param measured whether it knows cluster time
     * @param seen what it has yet to {@linkplain NoteUnsettled tell}
     * @param mayLag whether cluster time may have yet to take up an outage
     */
    public record Clocks(
            boolean measured,
            long clusterTime,
            long wallNanos,
            @Nullable UnsettledPeriod seen,
            boolean mayLag) {}
}
