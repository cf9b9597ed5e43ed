package io.stillframe.workload;

import io.netty.buffer.ByteBuf;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A reply in RESP2.
 *
 * @param bytes a string, a status, an error, or the digits of an integer
 */
public record RedisReply(Type type, byte[] bytes, List<RedisReply> items) {
    private static final int CRLF_BYTES = 2;
    private static final byte[] NO_BYTES = {};
    private static final RedisReply NIL = new RedisReply(Type.NIL, NO_BYTES, List.of());

    /** Statuses and integers count as strings. */
    public enum Type {
        STRING,
        ARRAY,
        NIL,
        ERROR
    }

    public boolean isNil() {
        return type == Type.NIL;
    }

    public long number() {
        return Long.parseLong(new String(bytes, StandardCharsets.US_ASCII));
    }

    public RedisReply item(int index) {
        return items.get(index);
    }

    StillframeException asFailure() {
        String text = new String(bytes, StandardCharsets.UTF_8);
        ErrorCode code = Arrays.stream(ErrorCode.values())
                .filter(candidate -> text.startsWith(candidate + " "))
                .findAny()
                .orElse(ErrorCode.ERR);
        return new StillframeException(code, text);
    }

    /** Returns null, leaving the reader index anywhere, if the buffer ends before the reply does. */
    static @Nullable RedisReply read(ByteBuf in) {
        int lineBytes = in.bytesBefore((byte) '\n') + 1;
        if (lineBytes == 0) {
            return null;
        }
        char type = (char) in.readByte();
        int textBytes = lineBytes - 1 - CRLF_BYTES;
        return switch (type) {
            case '+', ':' -> readString(in, Type.STRING, textBytes);
            case '-' -> readString(in, Type.ERROR, textBytes);
            case '$' -> readString(in, Type.STRING, readLength(in, textBytes));
            case '*' -> readArray(in, readLength(in, textBytes));
            default -> throw new StillframeException(ErrorCode.ERR, "the server does not speak the Redis protocol");
        };
    }

    private static int readLength(ByteBuf in, int digits) {
        int length = Integer.parseInt(in.readString(digits, StandardCharsets.US_ASCII));
        in.skipBytes(CRLF_BYTES);
        return length;
    }

    private static @Nullable RedisReply readString(ByteBuf in, Type type, int length) {
        if (length < 0) {
            return NIL;
        }
        if (in.readableBytes() - CRLF_BYTES < length) {
            return null;
        }
        byte[] bytes = new byte[length];
        in.readBytes(bytes).skipBytes(CRLF_BYTES);
        return new RedisReply(type, bytes, List.of());
    }

    private static @Nullable RedisReply readArray(ByteBuf in, int count) {
        if (count < 0) {
            return NIL;
        }
        List<RedisReply> items = new ArrayList<>();
        while (items.size() < count) {
            RedisReply item = read(in);
            if (item == null) {
                return null;
            }
            items.add(item);
        }
        return new RedisReply(Type.ARRAY, NO_BYTES, items);
    }
}
