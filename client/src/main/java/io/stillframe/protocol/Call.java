package io.stillframe.protocol;

import java.nio.ByteBuffer;

/**
 * A control request: a record, sent as JSON under its simple class name, whose reply is a record of type {@code R}.
 *
 * @param <R> the reply
 */
public interface Call<R> {
    /** The reply of a call that has nothing to say. */
    record Ok() {}

    /**
     * A call with bytes that travel after its JSON, as they are. Its record must keep them out of the JSON. They are not
     * copied first, so they must not change before the call has succeeded, or ever if it fails. Its handler must not use
     * them once it has answered.
     */
    interface WithCargo<R> extends Call<R> {
        ByteBuffer cargo();

        Call<R> withCargo(ByteBuffer cargo);
    }
}
