package io.stillframe.rpc.server;

import io.stillframe.net.Bearer;
import io.stillframe.net.Connection;
import io.stillframe.net.Connection.Role;
import io.stillframe.net.Network;
import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.StillframeException;
import io.stillframe.rpc.FrameKind;
import io.stillframe.rpc.Frames;
import io.stillframe.rpc.Hello;
import io.stillframe.runtime.Loop;
import java.util.HashMap;
import java.util.Map;

/**
 * Joins a caller's connection to one of this node's own, to a node that the caller cannot reach. Frames pass unchanged, so
 * that node checks the caller's rights, and the caller hears that node's clock, as if they were connected directly.
 *
 * <p>A request is charged here until its answer has passed. Whatever goes wrong closes both connections, since an answer
 * of this node's own would carry the wrong clock. Any thread may use it.
 */
final class Relay implements Network.Receiver {
    private final Connection caller;
    private final Backlog.Part backlog;
    private final Connection target;
    private final Map<Long, Long> costsById = new HashMap<>();
    private Stage stage = Stage.GREETING;

    private enum Stage {
        GREETING,
        OPEN,
        /** A further ping would only queue behind the one that is on its way. */
        PINGING,
        CLOSED
    }

    Relay(Connection caller, Hello callersHello, Backlog.Part backlog, Network network, String address, Loop loop) {
        this.caller = caller;
        this.backlog = backlog;
        synchronized (this) {
            target = network.connect(address, loop, this);
        }
        target.send(callersHello.toFrame());
    }

    /** Reads who a {@link FrameKind#RELAYED} frame names. The caller's address follows. */
    static Bearer readBearer(ByteReader in) {
        return in.readBoolean() ? new Bearer.NamedUser(in.readString()) : in.readEnum(Role.values());
    }

    /** Before the target knows who the caller is, a frame would have this node's rights. */
    synchronized void pass(byte[] frame) {
        if (stage == Stage.GREETING || stage == Stage.CLOSED) {
            close();
        } else if (frame.length > 0) {
            passRequest(frame);
        } else if (stage == Stage.OPEN) {
            stage = Stage.PINGING;
            target.send(Frames.PING);
        }
    }

    private void passRequest(byte[] frame) {
        ByteReader in = new ByteReader(frame);
        FrameKind kind = FrameKind.read(in);
        long id = in.readVarint();
        long cost = Backlogs.footprint(frame);
        boolean admitted = (kind == FrameKind.REQUEST || kind == FrameKind.CALL) && backlog.tryAdmit(cost);
        if (admitted) {
            costsById.merge(id, cost, Long::sum);
        }
        if (!admitted || !target.send(frame)) {
            close();
        }
    }

    @Override
    public synchronized void onFrame(byte[] frame) {
        try {
            if (stage == Stage.GREETING) {
                introduceCaller(Hello.read(frame));
            } else if (stage != Stage.CLOSED) {
                stage = Stage.OPEN;
                release(frame);
            }
            if (stage != Stage.CLOSED && !caller.send(frame)) {
                close();
            }
        } catch (StillframeException e) {
            caller.send(Frames.refusal(e.getMessage()));
            close();
        }
    }

    /** A node of 0.7.1 takes every request for this node's own, which will do only for a caller with the same rights. */
    private void introduceCaller(Hello its) {
        Bearer bearer = caller.peer();
        boolean known = its.knowsRelays() ? target.send(introductionOf(bearer)) : bearer == Role.NODE;
        if (known) {
            stage = Stage.OPEN;
        } else {
            close();
        }
    }

    private byte[] introductionOf(Bearer bearer) {
        ByteWriter out = FrameKind.RELAYED.start(64);
        switch (bearer) {
            case Bearer.NamedUser(String name) -> out.writeBoolean(true).writeString(name);
            case Role role -> out.writeBoolean(false).writeByte(role.ordinal());
        }
        return out.writeString(caller.peerAddress()).toBytes();
    }

    private void release(byte[] answer) {
        ByteReader in = new ByteReader(answer);
        if (in.hasMore() && FrameKind.read(in) != FrameKind.REFUSAL) {
            Long cost = costsById.remove(in.readVarint());
            if (cost != null) {
                backlog.finish(cost);
            }
        }
    }

    @Override
    public void onSlowFrame() {
        caller.send(Frames.PING);
    }

    @Override
    public void onClosed(String reason) {
        close();
    }

    synchronized void close() {
        stage = Stage.CLOSED;
        costsById.values().forEach(backlog::withdraw);
        costsById.clear();
        caller.close();
        target.close();
    }
}
