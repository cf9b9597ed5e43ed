package io.stillframe.rpc.server;

import io.stillframe.access.AuditLog;
import io.stillframe.access.Guard;
import io.stillframe.access.Pass;
import io.stillframe.environment.ClientCount;
import io.stillframe.environment.Environment;
import io.stillframe.environment.NodeMemory;
import io.stillframe.environment.OpenFiles;
import io.stillframe.environment.ServerNetwork;
import io.stillframe.net.Connection;
import io.stillframe.net.Connection.Role;
import io.stillframe.net.Network;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Directive;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FailureKind;
import io.stillframe.protocol.FindSuccessor;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.RunOnce;
import io.stillframe.protocol.RunOnce.Outcome;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.TakePermit;
import io.stillframe.rpc.Self;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import io.stillframe.trace.Trace;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's native port. Handlers may be set or replaced at any time. They run on the network's loops, so they must not
 * block, and they may answer from any thread.
 */
public final class RpcServer implements AutoCloseable {
    public static final Duration REVIEW_PERIOD = Duration.ofSeconds(1);

    final Self self;
    private final Bans bans;
    final NodeMemory memory;
    final Backlogs backlogs;
    final ClientCount clients;
    final Guard guard;
    final RequestWatcher watcher;
    final LongSupplier nanoTime;

    /** Decodes large requests, and encodes their answers. */
    final Executor largeRequests;

    /** Reads the connections that bring cargo, so that no client's request waits behind it, and those of relays. */
    final Loop cargoLoop;

    volatile Function<Key, @Nullable Route> routes = _ -> null;
    volatile Trace.Listener answers = (_, _, _, _) -> {};

    volatile IntFunction<@Nullable String> addresses = _ -> null;

    final ServerNetwork network;
    private final ClientReach clientReach = new ClientReach();
    private final Directives directives;
    private final Map<String, CallHandler> callHandlers = new ConcurrentHashMap<>();
    private volatile BiConsumer<Request, Consumer<Response>> requestHandler =
            (_, reply) -> reply.accept(new Response.Failure(ErrorCode.UNAVAILABLE, "the node is not serving data yet"));
    private volatile Supplier<CompletableFuture<Long>> present =
            () -> Futures.failed(ErrorCode.UNAVAILABLE, "the node is starting");
    private volatile @Nullable Function<byte[], Loop> peerHandler;
    private volatile Supplier<FindSuccessor.@Nullable Reply> fence = () -> null;
    private volatile @Nullable AutoCloseable listener;

    private record CallHandler(Class<?> type, Role least, Answerer answerer) {}

    private interface Answerer {
        CompletableFuture<?> answer(Pass caller, byte[] json, ByteBuffer cargo, Manner manner);
    }

    /** How a call that is allowed gets to its handler. */
    private interface Manner {
        CompletableFuture<?> run(Call<?> call, Supplier<CompletableFuture<?>> handler);
    }

    public RpcServer(Environment environment, Self self) {
        this(environment, self, Guard.withoutLog(), RequestWatcher.NONE);
    }

    public RpcServer(Environment environment, Self self, Guard guard, RequestWatcher watcher) {
        this.guard = guard;
        this.watcher = watcher;
        this.network = environment.network();
        this.self = self;
        bans = new Bans(environment::steadyNanos);
        memory = environment.memory();
        backlogs = new Backlogs(memory);
        clients = new ClientCount(ClientCount.affordable(memory, OpenFiles.NATIVE_CLIENTS));
        cargoLoop = environment.newLoop("cargo");
        nanoTime = cargoLoop::nanoTime;
        largeRequests = environment.newWorkers("large-request", 1);
        directives = new Directives(self, environment.newRandom().nextLong(), environment::steadyNanos);
    }

    public AuditLog auditLog() {
        return guard.log();
    }

    /** The handler gets only valid requests that the caller's rights allow, and answers each exactly once. */
    public RpcServer onRequest(BiConsumer<Request, Consumer<Response>> handler) {
        requestHandler = handler;
        return this;
    }

    public RpcServer afterEachAnswer(Trace.Listener listener) {
        answers = listener;
        return this;
    }

    /** Says how to find a time that clients may be shown, for those that ask it of keys that are hidden from them. */
    public RpcServer tellTimeWith(Supplier<CompletableFuture<Long>> source) {
        present = source;
        return this;
    }

    /** Says what a closed cluster tells a client. One of 0.7.1 learns the successor's addresses only from these words. */
    public RpcServer explainClosingWith(Supplier<FindSuccessor.@Nullable Reply> source) {
        fence = source;
        return this;
    }

    /** See {@link FindSuccessor.Reply#undeclaredSince}. */
    long undeclaredSince() {
        FindSuccessor.Reply notice = fence.get();
        return notice == null ? 0 : notice.undeclaredSince();
    }

    /** A client of 0.7.1 retries UNAVAILABLE until a write has expired, and then reports the expiry. With DISK_FULL it reports UNAVAILABLE at once. */
    Response explained(Request request, Response response) {
        FindSuccessor.Reply notice = FailureKind.CLUSTER_CLOSED.matches(response) ? fence.get() : null;
        return notice == null
                ? response
                : new Response.Failure(
                        request instanceof Request.Attempt ? ErrorCode.DISK_FULL : ErrorCode.UNAVAILABLE,
                        notice.explanation(FindSuccessor.Successor::addresses));
    }

    /** Says how to find a key's range, so that one range's backlog does not keep out the writes of others. */
    public RpcServer findRoutesWith(Function<Key, @Nullable Route> finder) {
        routes = finder;
        return this;
    }

    /**
     * The handler gets only frames that a node of this cluster meant for this node. It names the loop on which the
     * link's later frames should arrive, so that they do not wait behind clients' requests.
     */
    public RpcServer onPeerFrame(Function<byte[], Loop> handler) {
        peerHandler = handler;
        return this;
    }

    /** A {@link StillframeException} from the handler, thrown or in its future, reaches the caller as it is. */
    public <R, C extends Call<R>> RpcServer onCall(
            Class<C> type, Role least, Function<C, CompletableFuture<R>> handler) {
        return onCall(type, least, Runnable::run, handler);
    }

    /**
     * The same, but the call is decoded and handled on the executor. Decoding the first call of a type takes tens of
     * milliseconds, for which a network loop would serve nobody.
     */
    public <R, C extends Call<R>> RpcServer onCall(
            Class<C> type, Role least, Executor executor, Function<C, CompletableFuture<R>> handler) {
        CallHandler added = new CallHandler(
                type,
                least,
                (caller, json, cargo, manner) -> CompletableFuture.completedFuture(json)
                        .thenComposeAsync(
                                _ -> {
                                    C call = decode(type, json, cargo);
                                    return caller.call(
                                            call,
                                            least,
                                            self.nodeId(),
                                            executor,
                                            () -> manner.run(call, () -> Futures.attempt(() -> handler.apply(call))));
                                },
                                executor));
        callHandlers.merge(type.getSimpleName(), added, (old, _) -> {
            if (old.type != type) {
                throw new IllegalArgumentException(type + " has the same name on the wire as " + old.type);
            }
            return added;
        });
        return this;
    }

    /** For one thread to call every {@link #REVIEW_PERIOD}. While the node stays behind, it then admits fewer writes. */
    public void reviewBacklogs() {
        backlogs.review();
    }

    /** Says where the nodes are to which callers may be relayed. The finder gives null for any other. */
    public void relayTo(IntFunction<@Nullable String> finder) {
        addresses = finder;
    }

    public ClientReach clientReach() {
        return clientReach;
    }

    public Bans bans() {
        return bans;
    }

    public Directives directives() {
        return directives;
    }

    public RpcServer listen(String address) {
        listener = network.listen(address, this::accept);
        return this;
    }

    /** Serves one connection, for an owner that does its own listening. */
    public Network.Receiver accept(Connection connection) {
        return new ServerConnection(this, connection);
    }

    @Override
    public void close() {
        AutoCloseable open = listener;
        try {
            if (open != null) {
                open.close();
            }
        } catch (Exception e) {
            throw new IllegalStateException("Could not stop listening", e);
        }
    }

    CompletableFuture<Long> present() {
        return present.get();
    }

    void serve(Request request, Consumer<Response> reply) {
        requestHandler.accept(request, reply);
    }

    void receive(Connection link, byte[] peerFrame) {
        Function<byte[], Loop> handler = peerHandler;
        if (handler != null) {
            link.preferLoop(handler.apply(peerFrame));
        }
    }

    CompletableFuture<?> answer(Pass caller, String name, byte[] json, ByteBuffer cargo) {
        if (name.equals(TakePermit.class.getSimpleName())) {
            return decodeAside(TakePermit.class, json).thenCompose(request -> {
                handlerFor(caller, request.kind());
                return directives.permit(request);
            });
        }
        if (name.equals(RunOnce.class.getSimpleName())) {
            caller.requireRole(Role.ADMIN, name);
            return decodeAside(RunOnce.class, json).thenCompose(attempt -> runOnce(caller, attempt));
        }
        return handlerFor(caller, name).answerer.answer(caller, json, cargo, (_, handler) -> handler.get());
    }

    /** Rights and the audit log go by the call inside. Its refusal is logged as a failure, but travels as a reply. Without the decider's word, the outcome is logged as unknown. */
    private CompletableFuture<Outcome> runOnce(Pass caller, RunOnce attempt) {
        CompletableFuture<Outcome> outcome = new CompletableFuture<>();
        Manner manner = (call, handler) -> call instanceof Directive<?> directive
                ? directives
                        .run(attempt, handler)
                        .whenComplete(Futures.into(outcome))
                        .exceptionallyCompose(failure ->
                                CompletableFuture.failedFuture(directive.inDoubt(Futures.messageOf(failure))))
                        .thenApply(Outcome::replyOrThrow)
                : Futures.failed(ErrorCode.ERR, attempt.kind() + " takes no permit");
        return handlerFor(caller, attempt.kind())
                .answerer
                .answer(caller, Json.toBytes(attempt.call()), ByteBuffer.allocate(0), manner)
                .handle((_, failure) -> outcome.isDone() ? outcome : CompletableFuture.<Outcome>failedFuture(failure))
                .thenCompose(Function.identity());
    }

    private <C> CompletableFuture<C> decodeAside(Class<C> type, byte[] json) {
        return CompletableFuture.supplyAsync(() -> Json.fromBytes(json, type), largeRequests);
    }

    private CallHandler handlerFor(Pass caller, String name) {
        CallHandler handler = callHandlers.get(name);
        if (handler == null) {
            throw new StillframeException(
                    ErrorCode.UNAVAILABLE,
                    "the node does not serve " + name + ": it is starting, or of an older version");
        }
        caller.requireRole(handler.least, name);
        return handler;
    }

    private static <C> C decode(Class<C> type, byte[] json, ByteBuffer cargo) {
        C call = Json.fromBytes(json, type);
        return call instanceof Call.WithCargo<?> laden ? type.cast(laden.withCargo(cargo)) : call;
    }
}
