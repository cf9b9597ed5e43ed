package io.stillframe.gateway;

import io.stillframe.protocol.StillframeException;

/** A command that the gateway turns down by itself. Nothing was written. */
final class Refusal extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final String text;

    /** The text starts with the error's prefix. */
    Refusal(String text) {
        super(text, null, false, false);
        this.text = text;
    }

    static Refusal of(StillframeException cause) {
        return new Refusal(cause.code() + " " + cause.getMessage());
    }

    static Refusal syntax() {
        return new Refusal("ERR syntax error");
    }

    static Refusal arity(String command) {
        return new Refusal("ERR wrong number of arguments for '" + command + "' command");
    }

    static Refusal notAnInteger() {
        return new Refusal("ERR value is not an integer or out of range");
    }

    static Refusal outOfMemory() {
        return new Refusal("OVERLOADED this node's buffers for Redis connections are full; retry after a pause");
    }

    Reply reply() {
        return new Reply.Failure(text);
    }
}
