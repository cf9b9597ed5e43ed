package io.stillframe.rpc.server;

import io.stillframe.net.Connection;
import io.stillframe.net.Network;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.StillframeException;
import io.stillframe.rpc.Frames;
import io.stillframe.rpc.Hello;
import io.stillframe.rpc.Silence;
import io.stillframe.runtime.Loop;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One connection of {@link PeerLinks}. While in use it is pinged, and given up when silent: after a partition a new
 * connection works at once, whereas TCP may wait many seconds before it next tries the old one.
 */
final class PeerLink {
    private static final Logger LOG = LoggerFactory.getLogger(PeerLink.class);
    private static final int DEAD_TICKS = 20;
    private static final int HELLO_TICKS = 100;
    private static final int IDLE_TICKS = 600;
    private static final int REFUSED_TICKS = 10;
    /** A closed port refuses within a round trip. */
    private static final int REFUSAL_TICKS = 5;

    private static final int PACKET_BYTES = 1400;

    private final String address;
    private final Consumer<Boolean> onGreeting;
    private final Consumer<PeerLink> onLost;
    private final Connection connection;
    private final AtomicInteger bytesSinceTick = new AtomicInteger();
    private final AtomicInteger uncountedPackets = new AtomicInteger();
    private volatile boolean warnedOfSize;
    private volatile boolean abandoned;

    // The rest belongs to the loop.
    private final Silence silence = new Silence();
    private boolean greeted;
    private boolean unconfirmed;
    private boolean closed;
    private int ticks;
    private int idleTicks;
    private int ticksBeforeRetry;
    private long countedResent;

    /** {@code onGreeting} hears whether the peer has accepted the link, and {@code onLost} if it ends other than by {@link #close}. */
    PeerLink(
            Network network,
            Loop loop,
            String address,
            Hello hello,
            Consumer<Boolean> onGreeting,
            Consumer<PeerLink> onLost) {
        this.onLost = onLost;
        this.address = address;
        this.onGreeting = onGreeting;
        connection = network.connect(address, loop, new Inbound());
        connection.send(hello.toFrame());
    }

    void send(byte[] frame) {
        if (connection.send(frame)) {
            bytesSinceTick.addAndGet(frame.length);
            uncountedPackets.addAndGet(1 + frame.length / PACKET_BYTES);
        } else if (frame.length > Limits.FRAME_BYTES_MAX && !warnedOfSize) {
            // Any other frame that is lost gets through when it is sent again.
            warnedOfSize = true;
            LOG.error(
                    "A message of {} bytes for {} is too large to send, so its range may be stuck",
                    frame.length,
                    address);
        }
    }

    /** Returns false once the link has ended and a new one may be opened. */
    boolean tick() {
        if (closed) {
            return ticksBeforeRetry-- > 0;
        }
        ticks = Math.min(ticks + 1, REFUSAL_TICKS);
        int bytes = bytesSinceTick.getAndSet(0);
        silence.onSent(bytes);
        idleTicks = bytes == 0 ? idleTicks + 1 : 0;
        unconfirmed |= bytes > 0;
        if (unconfirmed && silence.tick()) {
            connection.send(Frames.PING);
        }
        if (silence.isHopeless(greeted ? DEAD_TICKS : HELLO_TICKS) || idleTicks >= IDLE_TICKS) {
            close();
            return false;
        }
        return true;
    }

    /** Tells about how many packets have been sent since the last call, and how many of them again. */
    void countPackets(int node, PeerLinks.PacketCounter counter) {
        long resent = Math.max(countedResent, connection.resentPackets());
        counter.add(node, uncountedPackets.getAndSet(0), resent - countedResent);
        countedResent = resent;
    }

    /** Whether the peer greeted, and then stopped answering. */
    boolean hasStalled() {
        return greeted && silence.isHopeless(DEAD_TICKS);
    }

    /** Whether the peer greeted, and the link has seen a tick. */
    boolean wasEstablished() {
        return greeted && ticks > 0;
    }

    /** Whether a link that is lost met a closed port, or a proxy in front of one. */
    boolean wasRefused() {
        return !greeted && ticks < REFUSAL_TICKS;
    }

    void close() {
        abandoned = true;
        connection.close();
    }

    private final class Inbound implements Network.Receiver {
        @Override
        public void onFrame(byte[] frame) {
            silence.onHeard();
            unconfirmed = false;
            try {
                if (frame.length > 0) {
                    Hello.read(frame);
                    greeted = true;
                    onGreeting.accept(true);
                }
            } catch (StillframeException e) {
                onGreeting.accept(false);
                giveUp(e.getMessage());
            }
        }

        private void giveUp(@Nullable String reason) {
            LOG.warn("No link to {}: {}", address, reason);
            ticksBeforeRetry = REFUSED_TICKS;
            close();
        }

        @Override
        public void onClosed(String reason) {
            LOG.debug("The link to {} closed: {}", address, reason);
            closed = true;
            if (!abandoned) {
                onLost.accept(PeerLink.this);
            }
        }
    }
}
