package io.stillframe.protocol;

/**
 * A control request: a record, sent as JSON under its simple class name, whose reply is a record of type {@code R}.
 *
 * @param <R> the reply
 */
public interface Call<R> {
    /** The reply of a call that has nothing to say. */
    record Ok() {}
}
