package io.stillframe.rpc;

import io.stillframe.net.Connection;
import io.stillframe.net.Connection.Role;
import io.stillframe.net.Network;
import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.Codec;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Validation;
import io.stillframe.runtime.ByteBudget;
import io.stillframe.runtime.Futures;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's end of one connection. */
final class ServerConnection implements Network.Receiver {
    private static final Logger LOG = LoggerFactory.getLogger(ServerConnection.class);
    private static final long BYTES_IN_FLIGHT_MAX = 64 << 20;

    /** Roughly what a request costs in memory beyond its own bytes. */
    private static final int BYTES_PER_REQUEST = 512;

    private static final Response OVERLOADED =
            new Response.Failure(ErrorCode.OVERLOADED, "the node has too much in progress; retry after a pause");

    private enum Phase {
        GREETING,
        REQUESTS,
        PEER_FRAMES,
        CLOSED
    }

    private final RpcServer server;
    private final Connection connection;
    private final ByteBudget budget = new ByteBudget(BYTES_IN_FLIGHT_MAX);
    private volatile Phase phase = Phase.GREETING;

    ServerConnection(RpcServer server, Connection connection) {
        this.server = server;
        this.connection = connection;
    }

    @Override
    public void onFrame(byte[] frame) {
        if (frame.length == 0 && phase != Phase.GREETING) {
            connection.send(Frames.PING);
            return;
        }
        try {
            switch (phase) {
                case GREETING -> greet(Hello.read(frame));
                case REQUESTS -> onRequestOrCall(frame);
                case PEER_FRAMES -> server.receive(connection, frame);
                case CLOSED -> {}
            }
        } catch (StillframeException e) {
            refuse(e.getMessage());
        }
    }

    @Override
    public void onClosed(String reason) {
        phase = Phase.CLOSED;
    }

    private void greet(Hello caller) {
        if (caller.opensLink()) {
            RpcServer.requireRole(connection.peerRole(), Role.NODE);
        }
        Hello own = Hello.of(server.self, RangeDescriptor.NO_NODE);
        String objection = own.objectionTo(caller);
        if (objection != null) {
            refuse(objection);
            return;
        }
        phase = caller.opensLink() ? Phase.PEER_FRAMES : Phase.REQUESTS;
        connection.send(own.toFrame());
    }

    private void refuse(String reason) {
        LOG.debug("Closing a connection: {}", reason);
        phase = Phase.CLOSED;
        connection.send(Frames.refusal(reason));
        connection.close();
    }

    private void onRequestOrCall(byte[] frame) {
        ByteReader in = new ByteReader(frame);
        int cost = frame.length + BYTES_PER_REQUEST;
        switch (FrameKind.read(in)) {
            case REQUEST -> {
                long id = in.readVarint();
                if (frame.length > Limits.ORDINARY_KEYS_MAX && Codec.isLargeRequest(in.copy())) {
                    onLargeRequest(id, in, cost);
                } else {
                    onRequest(id, Codec.readRequest(in), cost, Runnable::run);
                }
            }
            case CALL -> onCall(in.readVarint(), in.readString(), in.readBytes(), in.readRest(), cost);
            default -> throw ByteReader.malformed("a frame is neither a request nor a call");
        }
    }

    /** Later requests may overtake it. A write that had to follow it is refused for that, and its client retries. */
    private void onLargeRequest(long id, ByteReader in, int cost) {
        if (!admit(server.requestBudget, cost)) {
            respondOrClose(id, OVERLOADED);
            return;
        }
        server.largeRequests.execute(() -> {
            release(server.requestBudget, cost);
            try {
                onRequest(id, Codec.readRequest(in), cost, server.largeRequests);
            } catch (StillframeException e) {
                refuse(e.getMessage());
            }
        });
    }

    private void onRequest(long id, Request request, int frameCost, Executor responder) {
        int cost;
        try {
            RpcServer.requireRole(connection.peerRole(), leastRole(request));
            // Tiny keys take many times more memory than they do in the frame.
            cost = Math.max(frameCost, Validation.check(request));
        } catch (StillframeException e) {
            respondOrClose(id, new Response.Failure(e.code(), e.getMessage()));
            return;
        }
        if (!admit(server.requestBudget, cost)) {
            respondOrClose(id, OVERLOADED);
            return;
        }
        server.serve(
                request,
                response -> responder.execute(() -> {
                    release(server.requestBudget, cost);
                    respond(id, response);
                }));
    }

    private void onCall(long id, String name, byte[] json, ByteBuffer cargo, int cost) {
        ByteBudget shared = cargo.hasRemaining() ? server.cargoBudget : server.callBudget;
        if (!admit(shared, cost)) {
            respondOrClose(id, OVERLOADED);
            return;
        }
        Futures.attempt(() -> server.answer(connection.peerRole(), name, json, cargo)
                        .thenApply(reply -> Frames.reply(id, server.self.now(), reply)))
                .whenComplete((frame, failure) -> {
                    release(shared, cost);
                    if (failure != null) {
                        fail(id, name, Futures.unwrap(failure));
                    } else if (!connection.send(frame)) {
                        respondOrClose(id, undelivered(frame, true));
                    }
                });
    }

    private void fail(long id, String name, Throwable failure) {
        if (!(failure instanceof StillframeException)) {
            LOG.error("The handler of {} failed", name, failure);
        }
        respondOrClose(id, new Response.Failure(Futures.codeOf(failure), Futures.messageOf(failure)));
    }

    private void respond(long id, Response response) {
        byte[] frame = Frames.response(id, server.self.now(), response);
        if (!connection.send(frame)) {
            boolean read = response instanceof Response.Values || response instanceof Response.Rows;
            respondOrClose(id, undelivered(frame, !read));
        }
    }

    /** A caller that cannot be told anything must at least learn that its requests are lost. */
    private void respondOrClose(long id, Response small) {
        if (!connection.send(Frames.response(id, server.self.now(), small))) {
            connection.close();
        }
    }

    private static Response undelivered(byte[] frame, boolean mayHaveWritten) {
        boolean tooLarge = frame.length > Limits.FRAME_BYTES_MAX;
        String reason = tooLarge
                ? "the reply of " + frame.length + " bytes is too large; ask for less at once"
                : "the caller is not reading its replies fast enough";
        ErrorCode refusal = tooLarge ? ErrorCode.TOOLARGE : ErrorCode.OVERLOADED;
        return new Response.Failure(mayHaveWritten ? ErrorCode.UNKNOWN : refusal, reason);
    }

    private boolean admit(ByteBudget shared, int cost) {
        if (!budget.tryTake(cost)) {
            return false;
        }
        if (!shared.tryTake(cost)) {
            budget.release(cost);
            return false;
        }
        return true;
    }

    private void release(ByteBudget shared, int cost) {
        budget.release(cost);
        shared.release(cost);
    }

    private static Role leastRole(Request request) {
        return switch (request) {
            case Request.Get _, Request.Time _ -> Role.READ;
            case Request.Attempt _ -> Role.WRITE;
            case Request.Scan scan -> scan.restoreJob() == Request.NO_JOB ? Role.READ : Role.NODE;
            case Request.Fence _, Request.Load _, Request.Unfence _ -> Role.NODE;
        };
    }
}
