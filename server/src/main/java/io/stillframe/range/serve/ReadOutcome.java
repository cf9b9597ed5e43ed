package io.stillframe.range.serve;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;

/** What came of trying a read. {@code ReadPath.serveAt} says what each waits for next. */
sealed interface ReadOutcome {
    ReadOutcome HELD = new Held();

    /** Versions, rows, a refusal or a redirect. */
    record Answer(Response response) implements ReadOutcome {}

    /** The time by the leaseholder of this span. It has yet to be revealed. */
    record Time(long timestamp, Span range) implements ReadOutcome {}

    /** A transaction may be about to change one of its keys. */
    record Held() implements ReadOutcome {}

    /** Whether the key has expired is known only once its range is sealed at its deadline. */
    record ExpiryUnsettled(Key key, long deadline) implements ReadOutcome {}
}
