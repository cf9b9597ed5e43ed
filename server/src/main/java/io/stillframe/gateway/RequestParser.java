package io.stillframe.gateway;

import io.netty.buffer.ByteBuf;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads requests from bytes that arrive in any pieces, looking at each byte once.
 *
 * <p>A declared length is checked before anything is allocated, and memory grows only with the bytes that have
 * arrived, so announcing a large request costs the node nothing.
 */
final class RequestParser {
    private static final int INLINE_BYTES_MAX = 64 << 10;
    private static final int WORDS_MAX = 1 << 20;
    private static final int WORD_OVERHEAD_BYTES = 24;
    private static final int LENGTH_DIGITS_MAX = 10;
    private static final byte[] EMPTY = {};

    /** No command has a longer name. A request that is skipped keeps its name, since some refusals leave a trace. */
    private static final int NAME_BYTES_MAX = 16;

    /** Redis's own limit. A longer word is taken for garbage and not worth skipping. */
    private static final long LENGTH_MAX = 512 << 20;

    private static final long INCOMPLETE = Long.MIN_VALUE;
    private static final long INVALID = Long.MAX_VALUE;

    private enum State {
        START,
        INLINE,
        COUNT,
        WORD_START,
        WORD_LENGTH,
        WORD_BODY,
        WORD_END
    }

    /** Is told of the size that a request is about to reach, and may object. */
    private final LongFunction<@Nullable Refusal> room;

    private State state = State.START;
    private List<byte[]> words = new ArrayList<>();
    private int wordCount;
    private int wordsLeft;
    private long requestBytes;
    private long grantedBytes;
    private @Nullable Refusal refusal;

    private byte[] word = EMPTY;
    private int wordLength;
    private int wordFilled;

    private long number;
    private int digits;
    private boolean negative;
    private boolean sawCarriageReturn;

    RequestParser(LongFunction<@Nullable Refusal> room) {
        this.room = room;
    }

    /** Consumes input up to the end of the next request, or all of it if that request is not complete yet. */
    @Nullable
    Frame next(ByteBuf in) {
        Frame frame = null;
        while (frame == null && in.isReadable()) {
            frame = switch (state) {
                case START -> readStart(in);
                case INLINE -> readInline(in);
                case COUNT -> readCount(in);
                case WORD_START -> readWordStart(in);
                case WORD_LENGTH -> readWordLength(in);
                case WORD_BODY -> readWordBody(in);
                case WORD_END -> readWordEnd(in);
            };
        }
        return frame;
    }

    boolean isInsideRequest() {
        return state != State.START;
    }

    long heldBytes() {
        return refusal != null ? 0 : requestBytes + (long) words.size() * WORD_OVERHEAD_BYTES + word.length;
    }

    private @Nullable Frame readStart(ByteBuf in) {
        if (in.getByte(in.readerIndex()) == '*') {
            in.skipBytes(1);
            return enter(State.COUNT);
        }
        return enter(State.INLINE);
    }

    private @Nullable Frame readInline(ByteBuf in) {
        int newline = in.bytesBefore((byte) '\n');
        int length = newline < 0 ? in.readableBytes() : newline;
        if (wordFilled + length > INLINE_BYTES_MAX) {
            return new Frame.Malformed("too big inline request");
        }
        if (refusal == null) {
            append(in, length, INLINE_BYTES_MAX);
            askForRoom(heldBytes());
        } else {
            skip(in, length);
        }
        if (newline < 0) {
            return null;
        }
        in.skipBytes(1);
        if (refusal != null) {
            clearWord();
            return finishRequest();
        }
        List<byte[]> split = InlineWords.split(word, wordFilled);
        if (split == null) {
            return new Frame.Malformed("unbalanced quotes in request");
        }
        words = split;
        requestBytes = wordFilled;
        clearWord();
        askForRoom(heldBytes());
        return finishRequest();
    }

    private @Nullable Frame readCount(ByteBuf in) {
        long count = readNumber(in);
        if (count == INCOMPLETE) {
            return null;
        }
        if (count > Integer.MAX_VALUE) {
            return new Frame.Malformed("invalid multibulk length");
        }
        if (count > WORDS_MAX) {
            skipRequest(new Refusal(ErrorCode.TOOLARGE, "a request may have at most " + WORDS_MAX + " arguments"));
        }
        wordCount = (int) Math.max(count, 0);
        wordsLeft = wordCount;
        return wordsLeft == 0 ? finishRequest() : enter(State.WORD_START);
    }

    private @Nullable Frame readWordStart(ByteBuf in) {
        char type = (char) in.readUnsignedByte();
        return type == '$' ? enter(State.WORD_LENGTH) : new Frame.Malformed("expected '$', got '" + type + "'");
    }

    private @Nullable Frame readWordLength(ByteBuf in) {
        long length = readNumber(in);
        if (length == INCOMPLETE) {
            return null;
        }
        if (length < 0 || length > LENGTH_MAX) {
            return new Frame.Malformed("invalid bulk length");
        }
        wordLength = (int) length;
        if (length > Limits.VALUE_BYTES_MAX) {
            skipRequest(
                    new Refusal(ErrorCode.TOOLARGE, "an argument of " + length + " bytes is over the limit of 4 MiB"));
        } else if (requestBytes + length > Limits.REQUEST_BYTES_MAX) {
            skipRequest(new Refusal(ErrorCode.TOOLARGE, "the request is over the limit of 16 MiB"));
        }
        return enter(State.WORD_BODY);
    }

    private @Nullable Frame readWordBody(ByteBuf in) {
        int length = Math.min(in.readableBytes(), wordLength - wordFilled);
        askForRoom(heldBytes() + length);
        if (keepsWord()) {
            append(in, length, wordLength);
        } else {
            skip(in, length);
        }
        return wordFilled == wordLength ? enter(State.WORD_END) : null;
    }

    private boolean keepsWord() {
        return refusal == null || (wordsLeft == wordCount && wordLength <= NAME_BYTES_MAX);
    }

    private void askForRoom(long bytes) {
        if (refusal == null && bytes > grantedBytes + ConnectionMemory.TINY_BYTES) {
            grantedBytes = bytes;
            Refusal objection = room.apply(bytes);
            if (objection != null) {
                skipRequest(objection);
            }
        }
    }

    private @Nullable Frame readWordEnd(ByteBuf in) {
        if (in.readByte() != (sawCarriageReturn ? '\n' : '\r')) {
            return new Frame.Malformed("invalid CRLF in request");
        }
        sawCarriageReturn = !sawCarriageReturn;
        if (sawCarriageReturn) {
            return null;
        }
        if (keepsWord()) {
            words.add(word);
            requestBytes += wordLength;
        }
        clearWord();
        wordsLeft--;
        return wordsLeft == 0 ? finishRequest() : enter(State.WORD_START);
    }

    /** Reads a decimal number and its CRLF. Returns it, {@link #INCOMPLETE} or {@link #INVALID}. */
    private long readNumber(ByteBuf in) {
        while (in.isReadable()) {
            byte next = in.readByte();
            if (sawCarriageReturn) {
                return next == '\n' ? takeNumber() : INVALID;
            } else if (next >= '0' && next <= '9' && digits < LENGTH_DIGITS_MAX) {
                number = 10 * number + (next - '0');
                digits++;
            } else if (next == '\r' && digits > 0) {
                sawCarriageReturn = true;
            } else if (next == '-' && digits == 0 && !negative) {
                negative = true;
            } else {
                return INVALID;
            }
        }
        return INCOMPLETE;
    }

    private long takeNumber() {
        long value = negative ? -number : number;
        number = 0;
        digits = 0;
        negative = false;
        sawCarriageReturn = false;
        return value;
    }

    private void append(ByteBuf in, int length, int capacityMax) {
        int needed = wordFilled + length;
        if (needed > word.length) {
            word = Arrays.copyOf(word, Math.clamp(2L * word.length, needed, capacityMax));
        }
        in.readBytes(word, wordFilled, length);
        wordFilled = needed;
    }

    private void skip(ByteBuf in, int length) {
        in.skipBytes(length);
        wordFilled += length;
    }

    private void clearWord() {
        word = EMPTY;
        wordFilled = 0;
    }

    private void skipRequest(Refusal reason) {
        if (refusal == null) {
            refusal = reason;
            byte[] name = words.isEmpty() ? nameInLine() : words.getFirst();
            words = new ArrayList<>();
            if (name.length > 0 && name.length <= NAME_BYTES_MAX) {
                words.add(name);
            }
            word = EMPTY;
        }
    }

    private byte[] nameInLine() {
        return state == State.INLINE ? InlineWords.first(word, wordFilled) : EMPTY;
    }

    /** An empty request gives no frame: Redis does not answer one. */
    private @Nullable Frame finishRequest() {
        Frame frame = null;
        if (refusal != null) {
            frame = new Frame.Skipped(words.isEmpty() ? null : Command.find(new Arguments(words).keyword()), refusal);
        } else if (!words.isEmpty()) {
            frame = new Frame.Words(words, heldBytes());
        }
        words = new ArrayList<>();
        requestBytes = 0;
        grantedBytes = 0;
        refusal = null;
        state = State.START;
        return frame;
    }

    private @Nullable Frame enter(State next) {
        state = next;
        return null;
    }
}
