package io.stillframe.sim;

import static java.util.Objects.requireNonNull;

import io.stillframe.net.Connection;
import io.stillframe.net.Connection.Role;
import io.stillframe.net.Network;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One end of a connection. */
final class SimConnection implements Connection {
    /** Few, so that a partition fills the buffer and senders meet a refusal. */
    private static final int BUFFERED_FRAMES_MAX = 256;

    private final Simulator simulator;
    private final SimProcess process;
    private final Loop loop;
    private final Queue<Frame> outgoing = new ArrayDeque<>();
    private Network.@Nullable Receiver receiver;
    private @Nullable SimConnection peer;
    private boolean closed;
    private boolean inFlight;
    private long resentPackets;

    private record Frame(byte[] bytes, @Nullable Trail trail) {}

    SimConnection(Simulator simulator, SimProcess process, Loop loop) {
        this.simulator = simulator;
        this.process = process;
        this.loop = loop;
    }

    @Override
    public boolean send(byte[] frame) {
        if (closed || !process.isAlive() || outgoing.size() >= BUFFERED_FRAMES_MAX) {
            return false;
        }
        simulator.traceFrame(frame);
        simulator.network().onSent(this, frame);
        outgoing.add(
                new Frame(frame, simulator.followsTrails() ? Trail.after(Trail.Step.FRAME, "from " + host()) : null));
        resume();
        return true;
    }

    @Override
    public long resentPackets() {
        return resentPackets;
    }

    @Override
    public Role peer() {
        return Role.NODE;
    }

    /** Frames that were already sent arrive first. */
    @Override
    public void close() {
        markClosed("closed");
        resume();
    }

    SimProcess process() {
        return process;
    }

    Loop loop() {
        return loop;
    }

    String host() {
        return process.machine().name();
    }

    void setReceiver(Network.Receiver receiver) {
        this.receiver = receiver;
    }

    void accept(SimConnection caller, Function<Connection, Network.Receiver> acceptor) {
        loop.execute(() -> receiver = acceptor.apply(this));
        peer = caller;
        caller.peer = this;
        caller.resume();
    }

    void reset() {
        end("connection reset");
        if (peer != null) {
            peer.end("connection reset");
        }
    }

    void end(String reason) {
        outgoing.clear();
        markClosed(reason);
        simulator.network().forget(this);
    }

    /** Moves on whatever waits to be sent. */
    void resume() {
        if (!inFlight && peer != null && (closed || !outgoing.isEmpty())) {
            inFlight = true;
            int frames = outgoing.size();
            long nanos = simulator.network().delayNanos(host(), peer.host());
            for (int i = 0; i < frames; i++) {
                if (simulator.network().losesPacket(host(), peer.host())) {
                    resentPackets++;
                    nanos = Math.max(nanos, simulator.between(Duration.ofMillis(5), Duration.ofMillis(210)));
                }
            }
            simulator.after(nanos, () -> arrive(frames));
        }
    }

    private void arrive(int frames) {
        SimConnection target = requireNonNull(peer);
        inFlight = false;
        if (simulator.network().isBlocked(host(), target.host())) {
            return;
        }
        for (int i = 0; i < frames && !outgoing.isEmpty(); i++) {
            if (simulator
                    .network()
                    .isTooLarge(host(), target.host(), outgoing.element().bytes())) {
                return;
            }
            target.deliver(outgoing.remove());
        }
        if (closed && outgoing.isEmpty()) {
            reset();
        } else {
            resume();
        }
    }

    private void deliver(Frame frame) {
        if (closed) {
            return;
        }
        Runnable receipt = () -> requireNonNull(receiver).onFrame(frame.bytes());
        loop.execute(frame.trail() == null ? receipt : () -> Trail.within(frame.trail(), receipt));
    }

    private void markClosed(String reason) {
        if (!closed) {
            closed = true;
            loop.execute(() -> requireNonNull(receiver).onClosed(reason));
        }
    }
}
