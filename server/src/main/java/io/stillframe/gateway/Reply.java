package io.stillframe.gateway;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FailureKind;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** A reply, before it is put into RESP2 or RESP3. */
sealed interface Reply {
    Reply OK = new Status("OK");
    Reply NIL = new Nil(false);
    Reply NIL_ARRAY = new Nil(true);

    record Status(String text) implements Reply {}

    /** The prefix is the first word on the wire. */
    record Failure(ErrorCode code, String prefix, String message) implements Reply {
        Failure(ErrorCode code, String message) {
            this(code, code.name(), message);
        }

        /** With a prefix that only Redis has, such as EXECABORT. */
        static Failure ofRedis(String prefix, String message) {
            return new Failure(ErrorCode.ERR, prefix, message);
        }

        String text() {
            return prefix + " " + message;
        }
    }

    record Int(long value) implements Reply {}

    record Bulk(byte[] bytes) implements Reply {}

    /** Text for people, which RESP3 marks as such. */
    record Verbatim(String text) implements Reply {}

    /** RESP2 has one nil for strings and another for arrays. */
    record Nil(boolean insteadOfArray) implements Reply {}

    record Array(List<Reply> items) implements Reply {}

    /** Names and values in turn. */
    record Pairs(List<Reply> items) implements Reply {}

    /** About how much memory the reply takes. */
    static long heldBytes(Reply reply) {
        return 32
                + switch (reply) {
                    case Bulk(byte[] bytes) -> bytes.length;
                    case Verbatim(String text) -> text.length();
                    case Array(List<Reply> items) -> heldBytes(items);
                    case Pairs(List<Reply> items) -> heldBytes(items);
                    case Status _, Failure _, Int _, Nil _ -> 0;
                };
    }

    private static long heldBytes(List<Reply> items) {
        long bytes = 0;
        for (Reply item : items) {
            bytes += heldBytes(item);
        }
        return bytes;
    }

    static Reply bulk(byte @Nullable [] bytes) {
        return bytes == null ? NIL : new Bulk(bytes);
    }

    static Reply text(String text) {
        return new Bulk(text.getBytes(StandardCharsets.UTF_8));
    }

    /** A string, because some clients round large integers. */
    static Reply timestamp(long timestamp) {
        return text(Long.toString(timestamp));
    }

    static Reply array(Reply... items) {
        return new Array(List.of(items));
    }

    static Reply failure(Throwable thrown) {
        return switch (Futures.unwrap(thrown)) {
            case Refusal refusal -> refusal.reply();
            case StillframeException failure
            when FailureKind.NO_STATE_THEN.matches(failure) -> new Failure(ErrorCode.TOOOLD, failure.getMessage());
            case StillframeException failure -> new Failure(prefix(failure.code()), failure.getMessage());
            default -> {
                LoggerFactory.getLogger(Reply.class).error("A Redis command failed unexpectedly", thrown);
                yield new Failure(ErrorCode.UNKNOWN, "internal error; see the node's log");
            }
        };
    }

    private static ErrorCode prefix(ErrorCode code) {
        return switch (code) {
            case ERR, CROSSGROUP, TOOLARGE, TOOOLD, UNAVAILABLE, OVERLOADED, UNKNOWN, NOPERM, EXPIRED -> code;
            case FUTURE, NOT_UPGRADED -> ErrorCode.ERR;
            case RESTORING, NOT_HERE, DISK_FULL -> ErrorCode.UNAVAILABLE;
            // These speak of the last attempt only. An earlier one may have been applied.
            case ISSUED_TOO_LONG_AGO, OUT_OF_ORDER, KEYS_HELD, OUT_OF_TIME -> ErrorCode.UNKNOWN;
        };
    }
}
