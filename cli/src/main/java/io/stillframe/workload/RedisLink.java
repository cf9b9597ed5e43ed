package io.stillframe.workload;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.stillframe.machine.NettyEnvironment;
import io.stillframe.net.Addresses;
import io.stillframe.net.Tls;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Loop;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A pipelined connection to a server that speaks RESP2, for use on one loop. When it breaks, unanswered calls fail, and
 * the next call connects to the next address.
 */
public final class RedisLink {
    /** Longer than a node's own retries last, so that its error is the one reported. */
    private static final Duration SILENCE_MAX = Duration.ofSeconds(40);

    private static final int CRLF = ('\r' << 8) | '\n';

    private final NettyEnvironment environment;
    private final Loop loop;
    private final List<String> addresses;
    private int addressIndex;
    private @Nullable Socket socket;

    public RedisLink(NettyEnvironment environment, Loop loop, List<String> addresses, int firstAddressIndex) {
        this.environment = environment;
        this.loop = loop;
        this.addresses = addresses;
        addressIndex = firstAddressIndex;
    }

    /** Sends bytes and keys as they are, and other words as text. An error reply fails the future. */
    public <T> CompletableFuture<T> call(Function<RedisReply, T> convert, Object... words) {
        if (socket == null || socket.closed) {
            socket = new Socket(addresses.get(addressIndex++ % addresses.size()));
        }
        return socket.send(words).thenApply(convert);
    }

    public void close() {
        if (socket != null) {
            socket.channel.close();
        }
    }

    private static void encode(Object[] words, ByteBuf out) {
        writeHeader('*', words.length, out);
        for (Object word : words) {
            byte[] bytes = switch (word) {
                case byte[] raw -> raw;
                case Key key -> key.bytes();
                default -> word.toString().getBytes(StandardCharsets.UTF_8);
            };
            writeHeader('$', bytes.length, out);
            out.writeBytes(bytes).writeShort(CRLF);
        }
    }

    private static void writeHeader(char type, int length, ByteBuf out) {
        out.writeByte(type).writeCharSequence(Integer.toString(length), StandardCharsets.US_ASCII);
        out.writeShort(CRLF);
    }

    private final class Socket extends ByteToMessageDecoder {
        private final String address;
        private final ChannelFuture connected;
        private final Channel channel;
        private final Loop.Timer silenceChecks;
        private final ArrayDeque<CompletableFuture<RedisReply>> unanswered = new ArrayDeque<>();
        private @Nullable ByteBuf unsent;
        private @Nullable CompletableFuture<RedisReply> oldestAtLastCheck;
        private boolean closed;

        Socket(String address) {
            this.address = address;
            connected = environment.bootstrap(loop).handler(this).connect(Addresses.parse(address));
            channel = connected.channel();
            Tls tls = environment.tls();
            if (tls != null) {
                channel.pipeline().addFirst(tls.newClientHandler(channel.alloc()));
            }
            silenceChecks = loop.repeat(SILENCE_MAX, this::checkForSilence);
        }

        /** Everything sent in one turn of the loop leaves in one write. */
        CompletableFuture<RedisReply> send(Object[] words) {
            ByteBuf out = unsent;
            if (out == null) {
                out = channel.alloc().ioBuffer();
                unsent = out;
                loop.execute(() -> connected.addListener(_ -> flush()));
            }
            encode(words, out);
            CompletableFuture<RedisReply> reply = new CompletableFuture<>();
            unanswered.add(reply);
            return reply;
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
            int start = in.readerIndex();
            RedisReply reply = RedisReply.read(in);
            if (reply == null) {
                in.readerIndex(start);
            } else if (reply.type() == RedisReply.Type.ERROR) {
                unanswered.removeFirst().completeExceptionally(reply.asFailure());
            } else {
                unanswered.removeFirst().complete(reply);
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) throws Exception {
            super.channelInactive(context);
            fail(ErrorCode.UNKNOWN, "it closed the connection");
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            fail(ErrorCode.UNKNOWN, cause.toString());
        }

        private void flush() {
            channel.writeAndFlush(unsent);
            unsent = null;
            if (!connected.isSuccess()) {
                fail(ErrorCode.UNAVAILABLE, connected.cause().toString());
            }
        }

        private void checkForSilence() {
            if (oldestAtLastCheck != null && !oldestAtLastCheck.isDone()) {
                fail(ErrorCode.UNKNOWN, "it was silent for " + SILENCE_MAX.toSeconds() + " s");
            }
            oldestAtLastCheck = unanswered.peekFirst();
        }

        private void fail(ErrorCode code, String reason) {
            closed = true;
            silenceChecks.cancel();
            channel.close();
            StillframeException failure = new StillframeException(code, "no answer from " + address + ": " + reason);
            while (!unanswered.isEmpty()) {
                unanswered.removeFirst().completeExceptionally(failure);
            }
        }
    }
}
