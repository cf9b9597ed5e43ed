package io.stillframe.range.serve;

import io.stillframe.protocol.Response;
import io.stillframe.range.state.WriteOutcome;
import java.util.function.Consumer;

/** The edge at which a write's outcome becomes the answer to a request. */
public record ToCaller(Consumer<Response> caller) implements Consumer<WriteOutcome> {
    @Override
    public void accept(WriteOutcome outcome) {
        caller.accept(outcome.toResponse());
    }
}
