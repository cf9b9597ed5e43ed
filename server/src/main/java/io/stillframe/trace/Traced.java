package io.stillframe.trace;

import io.stillframe.protocol.Response;
import java.util.function.Consumer;

/** A reply that has its request's trace. Whatever wraps one must be one too, or the later stages go untimed. */
public interface Traced extends Consumer<Response> {
    Trace trace();
}
