package io.stillframe.sim.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.stillframe.net.Connection;
import io.stillframe.net.Network;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.SimProcess;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A client's connection to a gateway, in RESP2. A reply is a {@link Failure}, a string, a long, null, or a list of those.
 * Strings hold one byte in each character.
 */
final class RedisLink implements Network.Receiver {
    record Failure(ErrorCode code, String text) {}

    private record Unanswered(long sentNanos, Consumer<@Nullable Object> then) {}

    private final Loop loop;
    private final RandomGenerator random;
    private final Connection connection;
    private final StringBuilder unsent = new StringBuilder();
    private final Queue<Unanswered> unanswered = new ArrayDeque<>();
    private ByteBuffer input = ByteBuffer.allocate(0);
    private boolean open = true;
    private boolean failed;

    RedisLink(SimProcess process, Loop loop, RandomGenerator random, String address) {
        this.loop = loop;
        this.random = random;
        connection = process.network().connect(address, loop, this);
    }

    boolean isOpen() {
        return open;
    }

    /** Whether any command has got an error, or no reply. */
    boolean hasFailed() {
        return failed;
    }

    int unanswered() {
        return unanswered.size();
    }

    long longestWaitNanos() {
        return unanswered.isEmpty() ? 0 : loop.nanoTime() - unanswered.element().sentNanos();
    }

    /** The command leaves with the next {@link #flush}. */
    void add(List<String> words, Consumer<@Nullable Object> then) {
        unsent.append("*%d\r\n".formatted(words.size()));
        words.forEach(word -> unsent.append("$%d\r\n%s\r\n".formatted(word.length(), word)));
        unanswered.add(new Unanswered(loop.nanoTime(), then.andThen(reply -> failed |= reply instanceof Failure)));
    }

    /** As with TCP, the bytes may be cut anywhere. */
    void flush() {
        byte[] bytes = unsent.toString().getBytes(ISO_8859_1);
        unsent.setLength(0);
        for (int from = 0, to; from < bytes.length && open; from = to) {
            to = random.nextBoolean() ? bytes.length : random.nextInt(from, bytes.length) + 1;
            if (!connection.send(Arrays.copyOfRange(bytes, from, to))) {
                close();
            }
        }
    }

    void close() {
        open = false;
        connection.close();
        while (!unanswered.isEmpty()) {
            unanswered.remove().then().accept(new Failure(ErrorCode.UNKNOWN, "the connection has closed"));
        }
    }

    @Override
    public void onClosed(String reason) {
        close();
    }

    @Override
    public void onFrame(byte[] frame) {
        input = ByteBuffer.allocate(input.remaining() + frame.length)
                .put(input)
                .put(frame)
                .flip();
        while (open && input.hasRemaining()) {
            input.mark();
            Object reply;
            try {
                reply = readReply();
            } catch (BufferUnderflowException _) {
                input.reset();
                return;
            }
            unanswered.remove().then().accept(reply);
        }
    }

    private @Nullable Object readReply() {
        byte type = input.get();
        String line = readLine();
        return switch (type) {
            case '+' -> line;
            case '-' -> new Failure(codeOf(line.split(" ", 2)[0]), line);
            case ':' -> Long.valueOf(line);
            case '$' -> line.equals("-1") ? null : readBulk(Integer.parseInt(line));
            case '*' -> line.equals("-1") ? null : readArray(Integer.parseInt(line));
            default -> throw new AssertionError("The gateway sent no RESP2: " + (char) type + line);
        };
    }

    /** EXEC may be discarded only after an error, as when a node that is cut off has refused MULTI. */
    private ErrorCode codeOf(String prefix) {
        return prefix.equals("EXECABORT") && failed ? ErrorCode.UNAVAILABLE : ErrorCode.valueOf(prefix);
    }

    private String readBulk(int length) {
        byte[] bytes = new byte[length];
        input.get(bytes);
        readLine();
        return new String(bytes, ISO_8859_1);
    }

    private List<@Nullable Object> readArray(int length) {
        List<@Nullable Object> items = new ArrayList<>();
        while (items.size() < length) {
            items.add(readReply());
        }
        return items;
    }

    private String readLine() {
        StringBuilder line = new StringBuilder();
        for (byte next = input.get(); next != '\n'; next = input.get()) {
            line.append((char) next);
        }
        return line.substring(0, line.length() - 1);
    }
}
