package io.stillframe.rpc;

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

/**
 * The calling end of one connection, for use on its loop only. Nothing is sent before the node's hello arrives, so a
 * request that meets a dead or frozen node at this stage certainly had no effect.
 */
public final class RpcConnection {
    public static final long NOT_SENT = 0;

    private static final int SILENT_TICKS = 5;
    private static final int DEAD_TICKS = 50;
    private static final int HELLO_TICKS = 100;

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

    private final String address;
    private final Loop loop;
    private final ClusterCheck check;
    private final Connection connection;
    private final Map<Long, Listener> outstanding = new HashMap<>();
    private final List<Runnable> waitingForChange = new ArrayList<>();
    private final Silence silence = new Silence();
    private State state = State.CONNECTING;
    private boolean greeted;
    private int nodeId = RangeDescriptor.NO_NODE;
    private boolean ticking;
    private long lastId;
    private final HeardClock sharedClock;
    private final long estimateAtConnect;

    /** The shared clock, or one of its own for as long as this node is behind that. */
    private HeardClock clock;

    private long closedAtNanos;
    private String problem = "it does not answer";

    RpcConnection(Network network, Loop loop, Self self, ClusterCheck check, String address, HeardClock sharedClock) {
        this.check = check;
        this.sharedClock = sharedClock;
        clock = sharedClock;
        estimateAtConnect = sharedClock.now();
        this.address = address;
        this.loop = loop;
        connection = network.connect(address, loop, new Inbound());
        connection.send(Hello.of(self, RangeDescriptor.NO_NODE).toFrame());
        startTicking();
    }

    public State state() {
        return state;
    }

    /** Whether the node that answers here has said that it is not this one. */
    public boolean isToOtherThan(int node) {
        return nodeId != RangeDescriptor.NO_NODE && nodeId != node;
    }

    /** Why the connection is not ready, for an error message. */
    public String problem() {
        return "cannot reach " + address + ": " + problem;
    }

    /**
     * A time that the cluster will have reached once this long has passed. It goes by the highest clock heard from any
     * node, unless this one is known to be behind that.
     */
    public long clusterTimeIn(long nanos) {
        return Math.max(0, clock.in(nanos));
    }

    /**
     * How far {@link #clusterTimeIn} may lag because this node was behind when last heard, as one is that has just
     * started, and may have caught up since.
     */
    public long clockDoubtNanos() {
        return clock == sharedClock || clock.hasHeardWithin(Silence.TICK.toNanos())
                ? 0
                : sharedClock.now() - clock.now();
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
        Map<Long, Listener> lostInOrder = new TreeMap<>(outstanding);
        outstanding.clear();
        changeTo(State.CLOSED);
        Response lost = new Response.Failure(ErrorCode.UNKNOWN, "lost the connection to " + address + ": " + reason);
        lostInOrder.values().forEach(listener -> listener.onResponse(lost));
    }

    private long send(byte[] frame, Listener listener) {
        return connection.send(frame) ? await(frame.length, listener) : NOT_SENT;
    }

    private long await(int sentBytes, Listener listener) {
        outstanding.put(++lastId, listener);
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
        if (node.clock() < estimateAtConnect) {
            // Cluster time can lose an outage in which all nodes rebooted, while the estimate runs on.
            clock = new HeardClock(loop);
        }
        hear(node.clock());
        nodeId = node.nodeId();
        greeted = true;
    }

    private void hear(long reading) {
        if (reading >= sharedClock.now()) {
            clock = sharedClock;
        }
        clock.hear(reading);
        sharedClock.hear(reading);
    }

    private void receiveAnswer(ByteReader in) {
        switch (FrameKind.read(in)) {
            case RESPONSE -> {
                long id = in.readVarint();
                long reading = in.readLong();
                Response response = Codec.readResponse(in);
                if (response instanceof Response.Failure failure && failure.code() == ErrorCode.FUTURE) {
                    // The estimate may have run ahead of this node, so go by what it says.
                    clock = new HeardClock(loop);
                }
                hear(reading);
                Listener listener = outstanding.remove(id);
                if (listener != null) {
                    listener.onResponse(response);
                }
            }
            case REPLY -> {
                long id = in.readVarint();
                hear(in.readLong());
                byte[] json = in.readBytes();
                if (outstanding.remove(id) instanceof CallListener call) {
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
            if (state == State.CONNECTING || state == State.SILENT) {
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
