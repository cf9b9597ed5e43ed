package io.stillframe.range.state;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.StepResult;
import io.stillframe.protocol.Timestamps;
import java.util.List;

/** What came of a write, as its receipt keeps it. */
sealed interface Outcome {
    record Written(long timestamp, List<StepResult> results) implements Outcome {}

    record ConditionFailed(long timestamp) implements Outcome {}

    /** Its conditions held, but its entry was stamped too late. */
    record PastDeadline(long timestamp, long deadline) implements Outcome {}

    /** It was written, but its results were too large to keep, or not all known here. The leader works them out again for a retry. */
    record ResultsDropped(long timestamp) implements Outcome {}

    /** A step failed, so nothing was written. */
    record Failed(ErrorCode code, String message) implements Outcome {}

    /** Stored by version 0.6.0 for a write of which a copy told only the number. A retry can do nothing with it. */
    record Untold() implements Outcome {}

    default WriteOutcome forProposer() {
        return switch (this) {
            case Written(long timestamp, List<StepResult> results) ->
                new WriteOutcome.Answer(new Response.Written(timestamp, true, results));
            case ConditionFailed(long timestamp) ->
                new WriteOutcome.Answer(new Response.Written(timestamp, false, List.of()));
            case PastDeadline(long timestamp, long deadline) ->
                new WriteOutcome.Answer(new Response.Failure(
                        ErrorCode.EXPIRED,
                        "the write was not applied: its deadline was %s, and the cluster's time was %s"
                                .formatted(Timestamps.format(deadline), Timestamps.format(timestamp))));
            case ResultsDropped(long timestamp) -> new WriteOutcome.ResultsLost(timestamp);
            case Failed(ErrorCode code, String message) -> new WriteOutcome.Answer(new Response.Failure(code, message));
            case Untold() -> new WriteOutcome.NotServed();
        };
    }
}
