package io.stillframe.rpc.server;

import static java.util.Objects.requireNonNull;

import io.stillframe.access.Pass;
import io.stillframe.environment.CargoBuffers;
import io.stillframe.net.Bearer;
import io.stillframe.net.Connection;
import io.stillframe.net.Connection.Role;
import io.stillframe.net.Network;
import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.Codec;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FailureKind;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.ReadChanges;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Validation;
import io.stillframe.rpc.FrameKind;
import io.stillframe.rpc.Frames;
import io.stillframe.rpc.Hello;
import io.stillframe.runtime.Futures;
import io.stillframe.trace.Trace;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's end of one connection. */
final class ServerConnection implements Network.Receiver {
    private static final Logger LOG = LoggerFactory.getLogger(ServerConnection.class);
    private static final Response NO_ROOM_TO_RECEIVE = new Response.Failure(
            ErrorCode.OVERLOADED, "too many large requests are arriving at this node; retry after a pause");

    private static final Response UNDECLARED = new Response.Failure(
            ErrorCode.UNAVAILABLE,
            "this cluster has been promoted or restored since the client knew it, and may be a drill. It serves such clients, and all"
                    + " of 0.8.0 or earlier, once `stillframe declare-successor` has been run there");

    private enum Phase {
        GREETING,
        REQUESTS,
        PEER_FRAMES,
        /** Its frames are for another node. */
        RELAYING,
        CLOSED
    }

    private final RpcServer server;
    private final Connection connection;

    private final Supplier<CompletableFuture<Long>> clock;
    private final long lostBeforeNanos;
    private final BiConsumer<Request, Consumer<Response>> ranges;
    private final Backlogs.Parts backlogs;
    private final Responder ownLoop = new Responder();
    private volatile Phase phase = Phase.GREETING;
    private volatile Pass pass;
    private boolean counted;
    private boolean isRelayed;

    /** The one undeclared opening whose history the caller may use, if it is a Java client. */
    private long opening;

    private @Nullable Hello hello;
    private @Nullable Relay relay;
    private ClientReach.@Nullable Client client;
    private int callerNode = RangeDescriptor.NO_NODE;

    ServerConnection(RpcServer server, Connection connection) {
        this.server = server;
        this.connection = connection;
        pass = server.guard.passFor(connection.peer(), connection.peerAddress());
        clock = server::present;
        lostBeforeNanos = server.self.lostNanos();
        ranges = server::serve;
        backlogs = server.backlogs.new Parts();
    }

    @Override
    public void onFrame(byte[] frame) {
        if (frame.length == 0 && phase != Phase.GREETING && phase != Phase.RELAYING) {
            connection.send(Frames.PING);
            return;
        }
        try {
            switch (phase) {
                case GREETING -> greet(Hello.read(frame));
                case REQUESTS -> onRequestOrCall(frame);
                case RELAYING -> requireNonNull(relay).pass(frame);
                case PEER_FRAMES -> {
                    if (server.bans().admitsFrameOf(callerNode)) {
                        server.receive(connection, frame);
                    }
                }
                case CLOSED -> {}
            }
        } catch (StillframeException e) {
            refuse(e.getMessage());
        }
    }

    /** A peer's frame is never refused: its sender bounds what it has on the way, and replication must go on. */
    @Override
    public boolean refuses(byte[] start) {
        try {
            switch (phase) {
                case GREETING -> throw ByteReader.malformed("the first frame is not a hello");
                case REQUESTS -> {
                    ByteReader in = new ByteReader(start);
                    FrameKind.read(in);
                    respondOrClose(in.readVarint(), NO_ROOM_TO_RECEIVE);
                }
                case RELAYING -> requireNonNull(relay).close();
                case PEER_FRAMES, CLOSED -> {}
            }
        } catch (StillframeException e) {
            refuse(e.getMessage());
        }
        return phase != Phase.PEER_FRAMES;
    }

    /** A peer's frame goes straight into its array. A node's cargo goes into memory that is used again as soon as its call has ended. */
    @Override
    public Network.@Nullable Tail tailOf(byte[] start, int frameBytes) {
        if (phase == Phase.PEER_FRAMES) {
            byte[] frame = new byte[frameBytes];
            return new Network.Tail(ByteBuffer.wrap(frame), _ -> onFrame(frame));
        }
        boolean fromNode = phase == Phase.REQUESTS && !counted && pass.role() == Role.NODE;
        int bytes = fromNode ? Frames.cargoBytes(start, frameBytes) : 0;
        if (bytes <= 0) {
            return null;
        }
        CargoBuffers buffers = server.memory.cargoBuffers();
        ByteBuffer room = buffers.take(bytes);
        return new Network.Tail(room, head -> {
            connection.preferLoop(server.cargoLoop);
            ByteReader in = new ByteReader(head);
            FrameKind.read(in);
            onCall(in, _ -> room.flip(), Backlogs.footprint(head) + bytes, () -> buffers.giveBack(room));
        });
    }

    /** The caller's pings queue behind its frame, so it would otherwise take this node for dead. */
    @Override
    public void onSlowFrame() {
        if (phase != Phase.GREETING && phase != Phase.CLOSED) {
            connection.send(Frames.PING);
        }
    }

    @Override
    public void onClosed(String reason) {
        phase = Phase.CLOSED;
        if (client != null) {
            client.onClosed();
        }
        if (relay != null) {
            relay.close();
            server.clients.remove();
        }
        if (counted) {
            counted = false;
            server.clients.remove();
        }
    }

    private void greet(Hello caller) {
        if (caller.opensLink()) {
            pass.requireRole(Role.NODE, "OpenLink");
        }
        Hello own = Hello.of(server.self, RangeDescriptor.NO_NODE).withOpening(server.undeclaredSince());
        boolean isMember = caller.nodeId() != RangeDescriptor.NO_NODE
                && server.bans().verdictOn(caller.nodeId()) != Bans.Verdict.CALLER_REMOVED;
        String objection = (isMember ? own : own.withAnyFormat()).objectionTo(caller);
        if (objection != null) {
            refuse(objection);
            return;
        }
        if (isApplication(caller)) {
            counted = server.clients.tryAdd(pass.role());
            if (!counted) {
                refuse(
                        "the node has no room for more than %d clients; close some, or raise its limit on open files and its heap"
                                .formatted(server.clients.max()));
                return;
            }
        }
        hello = caller;
        opening = caller.opening() == Hello.NEW_CLIENT ? own.opening() : caller.opening();
        if (caller.application()) {
            client = server.clientReach().new Client();
            client.onHeard();
        }
        callerNode = caller.nodeId();
        phase = caller.opensLink() ? Phase.PEER_FRAMES : Phase.REQUESTS;
        connection.send(own.toFrame());
    }

    /** Nodes and operators get in however many applications there are. Without TLS, only the hello tells them apart. */
    private boolean isApplication(Hello caller) {
        return switch (pass.role()) {
            case READ, WRITE -> true;
            case ADMIN -> false;
            case NODE -> caller.application();
        };
    }

    private void refuse(String reason) {
        LOG.debug("Closing a connection: {}", reason);
        phase = Phase.CLOSED;
        connection.send(Frames.refusal(reason));
        connection.close();
    }

    /** Its second connection takes a client's place too. */
    private void startRelay(int node) {
        String address = isRelayed || node == server.self.nodeId() ? null : server.addresses.apply(node);
        if (address == null || pass.isVoid() || !server.clients.tryAdd(pass.role())) {
            refuse("the node cannot relay to node " + node);
            return;
        }
        phase = Phase.RELAYING;
        relay = new Relay(
                connection, requireNonNull(hello), backlogs.largeRequests, server.network, address, server.cargoLoop);
    }

    /** Only a node may speak for another. The caller's own frames come after this one, and cannot repeat it. */
    private void actFor(Bearer bearer, String address) {
        pass.requireRole(Role.NODE, "Relay");
        if (isRelayed) {
            throw ByteReader.malformed("a connection is relayed twice");
        }
        isRelayed = true;
        pass = server.guard.passFor(bearer, address);
        if (client != null) {
            client.onRelayed();
        }
    }

    private void onRequestOrCall(byte[] frame) {
        if (client != null) {
            client.onHeard();
        }
        ByteReader in = new ByteReader(frame);
        long cost = Backlogs.footprint(frame);
        switch (FrameKind.read(in)) {
            case REQUEST -> {
                long id = in.readVarint();
                if (isOfAnotherHistory()) {
                    respondOrClose(id, UNDECLARED);
                } else if (frame.length > Limits.ORDINARY_KEYS_MAX && Codec.isLargeRequest(in.copy())) {
                    onLargeRequest(id, in, cost);
                } else {
                    onRequest(id, Frames.readRequest(in), ownLoop);
                }
            }
            case CALL -> onCall(in, ByteReader::readRest, cost, () -> {});
            case RELAY -> startRelay(in.readInt());
            case RELAYED -> actFor(Relay.readBearer(in), in.readString());
            default -> throw ByteReader.malformed("a frame is neither a request nor a call");
        }
    }

    private boolean isOfAnotherHistory() {
        long undeclared = client == null ? 0 : server.undeclaredSince();
        return undeclared != 0 && undeclared != opening;
    }

    /** Later requests may overtake it. A write that had to follow it is refused for that, and its client retries. */
    private void onLargeRequest(long id, ByteReader in, long cost) {
        if (!admit(id, backlogs.largeRequests, cost)) {
            return;
        }
        server.largeRequests.execute(() -> {
            backlogs.largeRequests.withdraw(cost);
            try {
                onRequest(id, Frames.readRequest(in.limitLists(server.memory.requestKeysMax())), server.largeRequests);
            } catch (StillframeException e) {
                if (e.code() == ErrorCode.TOOLARGE) {
                    respondOrClose(id, new Response.Failure(e.code(), server.memory.tooLarge()));
                } else {
                    refuse(e.getMessage());
                }
            }
        });
    }

    private void onRequest(long id, Request request, Executor responder) {
        if (request instanceof Request.Attempt attempt
                && attempt.isOutdatedBy(server.self.lostNanos() - lostBeforeNanos)) {
            // It may be dated by a reading from before the clock went back. A new connection has none.
            phase = Phase.CLOSED;
            connection.close();
            return;
        }
        int size;
        try {
            size = check(request);
        } catch (StillframeException e) {
            respondOrClose(id, new Response.Failure(e.code(), e.getMessage()));
            return;
        }
        Backlog.Part backlog = backlogs.of(request, size);
        long cost = Backlogs.footprint(request, size);
        Runnable finish = admitCaller(id) ? findRoomOrReserve(id, request, backlog, cost) : null;
        if (finish != null) {
            pass.serve(request, clock, ranges, new Reply(id, request, responder, finish));
        }
    }

    /** One object is a request's reply, its trace, and the task that sends its answer. */
    private final class Reply extends Trace implements Runnable {
        private final long id;
        private final Request request;
        private final Executor responder;
        private final Runnable finish;
        private @Nullable Response response;

        Reply(long id, Request request, Executor responder, Runnable finish) {
            super(server.nanoTime);
            this.id = id;
            this.request = request;
            this.responder = responder;
            this.finish = finish;
        }

        @Override
        protected void onAnswer(Response answer) {
            response = answer;
            responder.execute(this);
        }

        @Override
        public void run() {
            Response answer = requireNonNull(response);
            finish.run();
            respond(id, request, answer);
            end();
            server.answers.onAnswered(request, callerNode != RangeDescriptor.NO_NODE, answer, this);
        }
    }

    /** Returns the request's size. */
    private int check(Request request) {
        pass.admit(request);
        int size = Validation.check(request);
        if (size > server.memory.requestBytesMax() || Validation.keyCount(request) > server.memory.requestKeysMax()) {
            throw new StillframeException(ErrorCode.TOOLARGE, server.memory.tooLarge());
        }
        return size;
    }

    private void onCall(ByteReader in, Function<ByteReader, ByteBuffer> readCargo, long cost, Runnable onEnd) {
        long id = in.readVarint();
        String name = in.readString();
        byte[] json = in.readBytes();
        ByteBuffer cargo = readCargo.apply(in);
        if (name.equals(ReadChanges.class.getSimpleName()) && isOfAnotherHistory()) {
            respondOrClose(id, UNDECLARED);
            onEnd.run();
            return;
        }
        Backlog.Part backlog = cargo.hasRemaining() ? backlogs.cargo : backlogs.calls;
        if (!admit(id, backlog, cost)) {
            onEnd.run();
            return;
        }
        Futures.attempt(() -> server.answer(pass, name, json, cargo)
                        .thenApply(reply -> Frames.reply(id, server.self.now(), reply)))
                .whenComplete((frame, failure) -> {
                    backlog.finish(cost);
                    onEnd.run();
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
        respondOrClose(id, Bans.passedOn(failure));
    }

    private void respond(long id, Request request, Response response) {
        byte[] frame = Frames.response(id, server.self.now(), server.explained(request, response));
        if (connection.send(frame)) {
            countFailure(response);
        } else {
            respondOrClose(id, undelivered(frame, !isRead(response)));
        }
    }

    private static boolean isRead(Response response) {
        return response instanceof Response.Values || response instanceof Response.Rows;
    }

    private void countFailure(Response response) {
        if (response instanceof Response.Failure failure) {
            server.watcher.onFailure(failure.code());
        }
    }

    /** A caller that cannot be told anything must at least learn that its requests are lost. */
    private void respondOrClose(long id, Response small) {
        countFailure(small);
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

    private boolean admit(long id, Backlog.Part backlog, long cost) {
        return admitCaller(id) && findRoom(id, backlog, cost);
    }

    private boolean admitCaller(long id) {
        String refusal = switch (server.bans().verdictOn(callerNode)) {
            case ADMITTED -> null;
            case CALLER_REMOVED -> FailureKind.CALLER_REMOVED.failure().message();
            case SELF_REMOVED -> "node " + server.self.nodeId() + " has been removed, and is stopping";
        };
        if (refusal != null) {
            respondOrClose(id, new Response.Failure(ErrorCode.UNAVAILABLE, refusal));
        }
        return refusal == null;
    }

    /** Returns what gives the room back, or null once it has refused the request. */
    private @Nullable Runnable findRoomOrReserve(long id, Request request, Backlog.Part backlog, long cost) {
        Backlog.Part room = backlogs.tryAdmit(request, backlog, cost);
        if (room != null) {
            return () -> room.finish(cost);
        }
        RangeReserve reserve = server.backlogs.reserve;
        Route route = backlog == backlogs.smallWrites ? server.routes.apply(request.routingKey()) : null;
        if (route != null && reserve.tryAdmit(route.range().id(), cost)) {
            return () -> reserve.finish(route.range().id(), cost);
        }
        respondOrClose(id, backlog.refusal());
        return null;
    }

    private boolean findRoom(long id, Backlog.Part backlog, long cost) {
        boolean admitted = backlog.tryAdmit(cost);
        if (!admitted) {
            respondOrClose(id, backlog.refusal());
        }
        return admitted;
    }
}
