package io.stillframe.gateway;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;

/** A command that the gateway turns down by itself. Nothing was written. */
final class Refusal extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient Reply.Failure reply;

    Refusal(Reply.Failure reply) {
        super(reply.text(), null, false, false);
        this.reply = reply;
    }

    Refusal(ErrorCode code, String message) {
        this(new Reply.Failure(code, message));
    }

    static Refusal of(StillframeException cause) {
        return new Refusal(cause.code(), cause.getMessage());
    }

    static Refusal syntax() {
        return new Refusal(ErrorCode.ERR, "syntax error");
    }

    static Refusal arity(String command) {
        return new Refusal(ErrorCode.ERR, "wrong number of arguments for '" + command + "' command");
    }

    static Refusal notAnInteger() {
        return new Refusal(ErrorCode.ERR, "value is not an integer or out of range");
    }

    static Refusal outOfMemory() {
        return new Refusal(
                ErrorCode.OVERLOADED, "this node's buffers for Redis connections are full; retry after a pause");
    }

    Reply reply() {
        return reply;
    }
}
