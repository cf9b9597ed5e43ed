package io.stillframe.range.state;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FailureKind;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;

/** What came of proposing a command. The wire has fewer cases, so it becomes a {@link Response} only as it leaves the node. */
public sealed interface WriteOutcome {
    /** A write's results, a vote or a refusal, which only the caller has a use for. */
    record Answer(Response response) implements WriteOutcome {}

    /** A command that has no results took effect, in the range that then had this span. */
    record TookEffect(long timestamp, Span range) implements WriteOutcome {}

    /** The write was applied at this timestamp, perhaps in an earlier attempt. Its results must be worked out from history. */
    record ResultsLost(long timestamp) implements WriteOutcome {}

    /** It did nothing, since a transaction holds some of its keys. It may wait for its turn. */
    record Held() implements WriteOutcome {}

    /** Its entry did nothing, as when the keys had left the range. */
    record NotServed() implements WriteOutcome {}

    /** Another leader may yet commit or overwrite its entry. */
    record Unsettled() implements WriteOutcome {}

    default Response toResponse() {
        return switch (this) {
            case Answer(Response response) -> response;
            case TookEffect(long timestamp, Span range) -> new Response.Done(timestamp, range);
            case ResultsLost(long timestamp) -> new Response.Done(timestamp, Span.ALL);
            case Held() -> FailureKind.KEYS_HELD.failure();
            case NotServed() -> new Response.Redirect(null);
            case Unsettled() ->
                new Response.Failure(
                        ErrorCode.UNKNOWN, "the leader changed before the write was known to be committed");
        };
    }
}
