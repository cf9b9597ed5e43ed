package io.stillframe.rpc;

import io.stillframe.net.Addresses;
import io.stillframe.net.Connection;
import io.stillframe.net.Network;
import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Codec;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Loop;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The calling end of one connection, for use on its loop only. Nothing is sent before the node's hello arrives, so a
 * request that meets a dead or frozen node at this stage certainly had no effect.
 */
public final class RpcConnection {
    public static final long NOT_SENT = 0;

    private static final int SILENT_TICKS = 5;
    private static final int DEAD_TICKS = 50;
    private static final int HELLO_TICKS = 100;
    private static final long REDIAL_NANOS = 500_000_000;

    public enum State {
        CONNECTING,
        READY,
        /** Open or opening, but the node has not answered for about half a second. It may yet. */
        SILENT,
        CLOSED
    }

    /** Hears the answer to one request. If the connection is lost first, that is a failure with code UNKNOWN. */
    public interface Listener {
        void onResponse(Response response);
    }

    private record CallListener(Consumer<byte[]> onReply, Listener onFailure) implements Listener {
        @Override
        public void onResponse(Response response) {
            onFailure.onResponse(response);
        }
    }

    /** {@code sentAt} is what the node's clock was reckoned to have reached when the request left. */
    private record Awaited(Listener listener, long sentAt) {}

    private final String address;
    private final Loop loop;
    private final ClusterCheck check;
    private final Connection connection;
    private final Map<Long, Awaited> outstanding = new HashMap<>();
    private final List<Runnable> waitingForChange = new ArrayList<>();
    private final Silence silence = new Silence();
    private State state = State.CONNECTING;
    private boolean greeted;
    /** The node to which the one that was dialled is yet to be asked to relay, if any. */
    private int relayTo;

    private int nodeId = RangeDescriptor.NO_NODE;
    private boolean ticking;
    private long lastId;
    private final Self self;
    private final HeardClock sharedClock;

    /** This node's readings alone. Cluster time can lose an outage in which all nodes rebooted, so others prove nothing. */
    private final HeardClock clock;

    /** How far the node was behind the shared clock at its last answer. */
    private long behindNanos;

    private final long openedAtNanos;
    private boolean retired;
    private long closedAtNanos;
    private String problem = "it does not answer";

    RpcConnection(
            Network network,
            Loop loop,
            Self self,
            ClusterCheck check,
            String address,
            HeardClock sharedClock,
            int relayTo) {
        this.relayTo = relayTo;
        this.check = check;
        this.self = self;
        this.sharedClock = sharedClock;
        clock = new HeardClock(loop);
        this.address = address;
        this.loop = loop;
        openedAtNanos = loop.nanoTime();
        connection = network.connect(address, loop, new Inbound());
        connection.send(Hello.of(self, RangeDescriptor.NO_NODE)
                .withOpening(check.opening())
                .toFrame());
        startTicking();
    }

    public State state() {
        return state;
    }

    /** Whether the node that answers here has said that it is not this one. */
    public boolean isToOtherThan(int node) {
        return nodeId != RangeDescriptor.NO_NODE && nodeId != node;
    }

    /** Whether a name leads to another node here, and has had time to be corrected. */
    boolean isMisdirected(int node) {
        return isToOtherThan(node)
                && loop.nanoTime() - openedAtNanos > REDIAL_NANOS
                && !Addresses.isNumeric(Addresses.parse(address).getHostString());
    }

    /** Closes it once its requests have been answered. */
    void retire() {
        retired = true;
        startTicking();
    }

    /** Why the connection is not ready, for an error message. */
    public String problem() {
        return "cannot reach " + address + ": " + problem;
    }

    /** A time that this node's clock will have reached once this long has passed. */
    public long nodeTimeIn(long nanos) {
        return clock.in(nanos);
    }

    /**
     * How much an answer might move {@link #nodeTimeIn} forward: after a long silence, or because the node was behind
     * when last heard, as one is that has just started.
     */
    public long clockDoubtNanos() {
        long confirmedNanos = clock.hasHeardWithin(Silence.TICK.toNanos()) ? behindNanos : 0;
        return Math.max(clock.lagNanos(), sharedClock.now() - clock.now() - confirmedNanos);
    }

    /** Runs the action once, when the state next changes. Not for a closed connection. */
    public void onNextChange(Runnable action) {
        waitingForChange.add(action);
    }

    /** Returns the request's id, or {@link #NOT_SENT} if the connection is not ready or its buffer is full. */
    public long send(Request request, Listener listener) {
        return state == State.READY ? send(Frames.request(lastId + 1, request), listener) : NOT_SENT;
    }

    /** Stops waiting for a request's answer. */
    public void forget(long id) {
        outstanding.remove(id);
    }

    long call(Call<?> call, Consumer<byte[]> onReply, Listener onFailure) {
        byte[] head = Frames.call(lastId + 1, call);
        ByteBuffer cargo = call instanceof Call.WithCargo<?> laden ? laden.cargo() : ByteBuffer.allocate(0);
        int bytes = head.length + cargo.remaining();
        if (bytes > Limits.FRAME_BYTES_MAX) {
            throw new StillframeException(ErrorCode.TOOLARGE, "a call of " + bytes + " bytes is too large");
        }
        return connection.send(head, cargo) ? await(bytes, new CallListener(onReply, onFailure)) : NOT_SENT;
    }

    /** A failure to connect is remembered for a tick, so that a dead node is not dialled in a tight loop. */
    boolean isWorthReplacing() {
        return state == State.CLOSED && (greeted || loop.nanoTime() - closedAtNanos >= Silence.TICK.toNanos());
    }

    void close(String reason) {
        if (state == State.CLOSED) {
            return;
        }
        problem = reason;
        closedAtNanos = loop.nanoTime();
        connection.close();
        Map<Long, Awaited> lostInOrder = new TreeMap<>(outstanding);
        outstanding.clear();
        changeTo(State.CLOSED);
        Response lost = new Response.Failure(ErrorCode.UNKNOWN, "lost the connection to " + address + ": " + reason);
        lostInOrder.values().forEach(awaited -> awaited.listener.onResponse(lost));
    }

    private long send(byte[] frame, Listener listener) {
        return connection.send(frame) ? await(frame.length, listener) : NOT_SENT;
    }

    private long await(int sentBytes, Listener listener) {
        outstanding.put(++lastId, new Awaited(listener, clock.now()));
        silence.onSent(sentBytes);
        startTicking();
        return lastId;
    }

    private void changeTo(State next) {
        state = next;
        List<Runnable> actions = List.copyOf(waitingForChange);
        waitingForChange.clear();
        actions.forEach(Runnable::run);
    }

    private void startTicking() {
        if (!ticking) {
            ticking = true;
            loop.schedule(Silence.TICK, this::tick);
        }
    }

    private void tick() {
        ticking = false;
        if (retired && outstanding.isEmpty()) {
            close("another connection has taken its place");
        }
        if (state == State.CLOSED || (state == State.READY && outstanding.isEmpty())) {
            silence.onHeard();
            return;
        }
        startTicking();
        if (silence.tick() && greeted) {
            connection.send(Frames.PING);
        }
        if (silence.isHopeless(greeted ? DEAD_TICKS : HELLO_TICKS)) {
            close("it does not answer");
        } else if (state != State.SILENT && silence.lasted(SILENT_TICKS)) {
            changeTo(State.SILENT);
        }
    }

    private void receive(byte[] frame) {
        if (!greeted) {
            receiveHello(Hello.read(frame));
        } else if (frame.length > 0) {
            receiveAnswer(new ByteReader(frame));
        }
    }

    private void receiveHello(Hello node) {
        String objection = check.objectionTo(address, node.clusterId());
        if (objection != null) {
            close(objection);
            return;
        }
        check.onMet(node.opening());
        if (relayTo != RangeDescriptor.NO_NODE) {
            askToRelay(node);
            return;
        }
        hear(node.clock());
        nodeId = node.nodeId();
        greeted = true;
    }

    /** The relay's own clock is not heard, since a write's expiry rests on that of the node which gets it. */
    private void askToRelay(Hello relay) {
        if (relay.knowsRelays()) {
            connection.send(FrameKind.RELAY.start(8).writeVarint(relayTo).toBytes());
            relayTo = RangeDescriptor.NO_NODE;
        } else {
            close("it does not relay");
        }
    }

    private void hear(long reading) {
        clock.hear(reading);
        sharedClock.hear(reading);
        self.onTimeHeard(reading);
    }

    /** Returns who waits for the answer. A reading below what was reckoned before asking shows that the clock went back. */
    private @Nullable Listener takeAnswer(long id, long reading) {
        Awaited awaited = outstanding.remove(id);
        if (awaited != null && reading < awaited.sentAt) {
            clock.startOver(reading);
        }
        hear(reading);
        behindNanos = sharedClock.now() - clock.now();
        return awaited == null ? null : awaited.listener;
    }

    private void receiveAnswer(ByteReader in) {
        switch (FrameKind.read(in)) {
            case RESPONSE -> {
                long id = in.readVarint();
                long reading = in.readLong();
                Response response = Codec.readResponse(in);
                Listener listener = takeAnswer(id, reading);
                if (listener != null) {
                    listener.onResponse(response);
                }
            }
            case REPLY -> {
                long id = in.readVarint();
                long reading = in.readLong();
                byte[] json = in.readBytes();
                if (takeAnswer(id, reading) instanceof CallListener call) {
                    call.onReply.accept(json);
                }
            }
            case REFUSAL -> throw Frames.readRefusal(in);
            default -> throw ByteReader.malformed("a frame is not an answer");
        }
    }

    private final class Inbound implements Network.Receiver {
        @Override
        public void onFrame(byte[] frame) {
            if (state == State.CLOSED) {
                return;
            }
            silence.onHeard();
            try {
                receive(frame);
            } catch (StillframeException e) {
                close(e.getMessage());
            }
            if (greeted && (state == State.CONNECTING || state == State.SILENT)) {
                changeTo(State.READY);
            }
        }

        @Override
        public void onSlowFrame() {
            silence.onHeard();
        }

        @Override
        public void onClosed(String reason) {
            close(reason);
        }
    }
}
