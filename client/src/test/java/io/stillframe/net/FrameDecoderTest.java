package io.stillframe.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.protocol.Limits;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class FrameDecoderTest {
    private final MemoryBudget budget = new MemoryBudget("input", 1 << 20);
    private final List<byte[]> frames = new ArrayList<>();
    private final List<byte[]> refused = new ArrayList<>();
    private final Queue<Network.Tail> tails = new ArrayDeque<>();
    private int slowFrameCalls;

    @Property(tries = 50)
    void aTailIsFilledAndChargedUntilItIsWhole(@ForAll @IntRange(min = 7, max = 60_000) int step) {
        byte[] large = new byte[200_000];
        new Random(step).nextBytes(large);
        ByteBuf stream = Unpooled.buffer().writeInt(large.length).writeBytes(large);
        stream.writeInt(1).writeByte(7);
        ByteBuffer room = ByteBuffer.allocateDirect(large.length - 100);
        EmbeddedChannel channel = open();
        tails.add(new Network.Tail(room, frames::add));

        while (stream.isReadable()) {
            channel.writeInbound(stream.readBytes(Math.min(step, stream.readableBytes())));
            if (room.position() > 0) {
                assertThat(budget.heldBytes()).isEqualTo(room.hasRemaining() ? large.length : 0);
            }
        }

        assertThat(frames).containsExactly(Arrays.copyOf(large, 100), new byte[] {7});
        assertThat(room.flip()).isEqualTo(ByteBuffer.wrap(large).position(100));
    }

    @Example
    void aFrameThatTakesLongIsReportedWhileItsBytesArrive() {
        EmbeddedChannel channel = open();
        channel.freezeTime();
        channel.writeInbound(Unpooled.buffer().writeInt(100));
        for (int i = 0; i < 10; i++) {
            channel.advanceTimeBy(100, TimeUnit.MILLISECONDS);
            channel.writeInbound(Unpooled.buffer().writeByte(0));
        }

        assertThat(slowFrameCalls).isEqualTo(5);
    }

    @Property(tries = 300)
    void framesSurviveAnyCuttingOfTheStream(
            @ForAll @Size(max = 20) List<byte[]> sent, @ForAll @IntRange(min = 1, max = 99) int step) {
        ByteBuf stream = Unpooled.buffer();
        sent.forEach(frame -> stream.writeInt(frame.length).writeBytes(frame));
        EmbeddedChannel channel = open();
        while (stream.isReadable()) {
            channel.writeInbound(stream.readBytes(Math.min(step, stream.readableBytes())));
        }

        assertThat(frames).containsExactlyElementsOf(sent);
    }

    @Property
    void noiseIsReadOrRefused(@ForAll byte[] noise) {
        assertThat(catchThrowable(() -> open().writeInbound(Unpooled.wrappedBuffer(noise))))
                .matches(failure ->
                        failure == null || (failure instanceof DecoderException && failure.getCause() == null));
    }

    @Example
    void anOversizedFrameIsRefusedFromItsHeader() {
        assertThatThrownBy(() -> open().writeInbound(Unpooled.copyInt(Limits.FRAME_BYTES_MAX + 1)))
                .hasMessageContaining("size limit");
    }

    @Example
    void halfReceivedFramesShareOneBudget() {
        EmbeddedChannel first = open();
        first.writeInbound(Unpooled.copyInt(Limits.FRAME_BYTES_MAX), Unpooled.wrappedBuffer(new byte[700_000]));

        EmbeddedChannel second = open();
        second.writeInbound(Unpooled.copyInt(1 << 20), Unpooled.wrappedBuffer(new byte[700_000]));
        assertThat(refused).hasSize(1);
        assertThat(budget.heldBytes()).isEqualTo(700_004);

        second.writeInbound(Unpooled.wrappedBuffer(new byte[(1 << 20) - 700_000]), Unpooled.copyInt(4, 7));
        assertThat(frames).containsExactly(new byte[] {0, 0, 0, 7});
        first.close();
        assertThat(budget.heldBytes()).isZero();
    }

    @Example
    void aConnectionThatNeverSpeaksIsCutOff() {
        EmbeddedChannel channel = open();

        assertThatThrownBy(() -> idle(channel)).hasMessageContaining("no whole frame");
    }

    @Example
    void restingBetweenFramesIsAllowedButNotWithinOne() {
        EmbeddedChannel channel = open();
        channel.writeInbound(Unpooled.copyInt(0));
        idle(channel);
        channel.writeInbound(Unpooled.copyInt(8), Unpooled.copyInt(1));

        assertThatThrownBy(() -> idle(channel)).hasMessageContaining("no whole frame");
    }

    private EmbeddedChannel open() {
        frames.clear();
        return new EmbeddedChannel(new FrameDecoder(
                budget,
                Duration.ofSeconds(10),
                frames::add,
                refused::add,
                (start, length) -> tails.poll(),
                () -> slowFrameCalls++));
    }

    private static void idle(EmbeddedChannel channel) {
        for (int period = 0; period < 2; period++) {
            channel.advanceTimeBy(11, TimeUnit.SECONDS);
            channel.runScheduledPendingTasks();
            channel.checkException();
        }
    }
}
