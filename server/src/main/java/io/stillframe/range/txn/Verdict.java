package io.stillframe.range.txn;

import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an anchor's leader answers to an inquiry about a try. */
sealed interface Verdict {
    /** The try committed at this timestamp, unless that is {@link Request.Resolve#ABORTED}. */
    record Decided(long commit) implements Verdict {}

    /** It can commit only above the floor. */
    record Undecided(long floor, Span range) implements Verdict {}

    /** Null if the response is a refusal or a redirect. */
    static @Nullable Verdict in(Response response) {
        return switch (response) {
            case Response.Written written -> new Decided(written.timestamp());
            case Response.Done(long floor, Span range) -> new Undecided(floor, range);
            default -> null;
        };
    }

    default Response toResponse() {
        return switch (this) {
            case Decided(long commit) -> new Response.Written(commit, commit != Request.Resolve.ABORTED, List.of());
            case Undecided(long floor, Span range) -> new Response.Done(floor, range);
        };
    }
}
