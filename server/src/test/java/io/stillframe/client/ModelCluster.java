package io.stillframe.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.environment.Environment;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FindLeaders;
import io.stillframe.protocol.FindNodes;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Locate;
import io.stillframe.protocol.Now;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.StepResult;
import io.stillframe.protocol.Validity;
import io.stillframe.protocol.Version;
import io.stillframe.rpc.Self;
import io.stillframe.rpc.server.RpcServer;
import io.stillframe.runtime.Futures;
import io.stillframe.sim.Proxies;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Three simulated nodes over one shared store. They keep the protocol's rules, and a test moves the ranges by hand. */
final class ModelCluster {
    static final Map<Integer, String> ADDRESSES = new TreeMap<>(Map.of(1, "n1:7000", 2, "n2:7000", 3, "n3:7000"));
    static final long TIMELINE = 1;

    /** Stands between a node and a request. It calls {@link #answer} for the usual behaviour. */
    interface Interceptor {
        void serve(int node, Request request, Consumer<Response> reply);
    }

    final List<Request> received = new ArrayList<>();
    final List<Version> history = new ArrayList<>();

    /** A node's id for each connection that it has greeted. */
    final List<Integer> greetings = new ArrayList<>();

    Interceptor interceptor = (node, request, reply) -> reply.accept(answer(node, request));
    boolean directoryUp = true;

    /** Nodes that answer, but know only their own address. */
    Set<Integer> cutOff = Set.of();

    long clockOffsetNanos = 1_000_000_000_000L;
    long directoryDelayNanos;
    int locateCalls;
    int nowCalls;
    int surveys;

    private final Map<Integer, String> addresses = new TreeMap<>(ADDRESSES);
    private final Simulator simulator;
    private final Map<Integer, SimProcess> nodes = new HashMap<>();
    private final Map<Integer, RpcServer> servers = new HashMap<>();
    private final TreeMap<Key, Route> routes = new TreeMap<>();
    private final TreeMap<Key, TreeMap<Long, Version>> data = new TreeMap<>();
    private final Map<List<Long>, Response> receipts = new HashMap<>();
    private long lastStamp;
    private long generation;

    ModelCluster(Simulator simulator) {
        this.simulator = simulator;
        place(Span.ALL, 1);
        ADDRESSES.forEach(this::start);
    }

    SimProcess node(int id) {
        return nodes.get(id);
    }

    /** Has the node admit fewer writes while it is behind, as a real one does. */
    void reviewBacklogs(int id) {
        node(id).newLoop("review").repeat(RpcServer.REVIEW_PERIOD, servers.get(id)::reviewBacklogs);
    }

    /** Restarts the node at another address. */
    void move(int id, String address) {
        nodes.get(id).kill();
        addresses.put(id, address);
        start(id, address);
    }

    /** Splits at the key, and has a node lead the right half. */
    void split(String at, int rightLeader) {
        Route old = routeOf(Key.of(at));
        place(old.range().span().withEnd(Key.of(at)), old.leader());
        place(old.range().span().withStart(Key.of(at)), rightLeader);
    }

    void lead(String key, int node) {
        Route old = routeOf(Key.of(key));
        routes.put(old.range().span().start(), new Route(old.range(), node, old.term() + 1));
    }

    /** Writes as another client would. */
    long put(String key, String value) {
        return store(Key.of(key), value.getBytes(UTF_8)).timestamp();
    }

    long count(Class<? extends Request> kind) {
        return received.stream().filter(kind::isInstance).count();
    }

    long now() {
        return Math.max(lastStamp, simulator.nowNanos() + clockOffsetNanos);
    }

    Response answer(int node, Request request) {
        Route route = routeOf(request.routingKey());
        Span span = route.range().span();
        if (route.leader() != node
                || (request instanceof Request.Get get && !get.keys().stream().allMatch(span::contains))) {
            return new Response.Redirect(route);
        }
        return switch (request) {
            case Request.Get get when get.asOf() > now() -> new Response.Failure(ErrorCode.FUTURE, "in the future");
            case Request.Get get -> get(get);
            case Request.Scan scan -> scan(scan, span);
            case Request.Attempt attempt -> attempt(attempt);
            default -> new Response.Done(now(), span);
        };
    }

    private Response get(Request.Get get) {
        List<Version> versions =
                get.keys().stream().map(key -> read(key, get.asOf())).toList();
        if (!get.wantsValidity()) {
            return new Response.Values(versions);
        }
        long from = versions.stream().mapToLong(Version::timestamp).max().orElseThrow();
        return new Response.Values(versions, new Validity(from, now(), TIMELINE));
    }

    private Response scan(Request.Scan scan, Span range) {
        List<Version> rows = data.keySet().stream()
                .filter(scan.span().intersect(range)::contains)
                .map(key -> read(key, scan.asOf()))
                .filter(Version::isLive)
                .toList();
        return rows.size() > scan.limit()
                ? new Response.Rows(
                        rows.subList(0, scan.limit()), rows.get(scan.limit()).key())
                : new Response.Rows(rows, range.endsBefore(scan.span()) ? range.end() : null);
    }

    private Response attempt(Request.Attempt attempt) {
        if (attempt.issuedAt() < now() - Limits.RETRY_WINDOW_NANOS) {
            return new Response.Failure(ErrorCode.ISSUED_TOO_LONG_AGO, "too old");
        }
        if (attempt.issuedAt() > now() + Limits.CLOCK_ALLOWANCE_NANOS) {
            return new Response.Failure(ErrorCode.FUTURE, "in the future");
        }
        for (long earlier : attempt.follows()) {
            if (earlier >= attempt.settledBelow() && !receipts.containsKey(List.of(attempt.session(), earlier))) {
                return new Response.Failure(ErrorCode.OUT_OF_ORDER, "out of order");
            }
        }
        return receipts.computeIfAbsent(
                List.of(attempt.session(), attempt.sequence()),
                _ -> apply(attempt.write().steps().getFirst()));
    }

    private Response apply(Step step) {
        byte[] old = read(step.key(), Request.LATEST).value();
        byte[] value = step instanceof Step.Increment increment
                ? Long.toString(increment.delta() + (old == null ? 0 : Long.parseLong(new String(old, UTF_8))))
                        .getBytes(UTF_8)
                : ((Step.Set) step).value();
        long timestamp = store(step.key(), value).timestamp();
        return new Response.Written(timestamp, true, List.of(new StepResult(StepResult.Status.DONE, value)));
    }

    private Version store(Key key, byte[] value) {
        lastStamp = now() + 1;
        Version version = new Version(key, lastStamp, value);
        data.computeIfAbsent(key, _ -> new TreeMap<>()).put(lastStamp, version);
        history.add(version);
        return version;
    }

    private Version read(Key key, long asOf) {
        Map.Entry<Long, Version> found =
                data.getOrDefault(key, new TreeMap<>()).floorEntry(asOf == Request.LATEST ? Long.MAX_VALUE : asOf);
        return found == null ? Version.absent(key) : found.getValue();
    }

    private Route routeOf(Key key) {
        return routes.floorEntry(key).getValue();
    }

    private void place(Span span, int leader) {
        generation++;
        RangeDescriptor range =
                new RangeDescriptor(generation + 1, generation, span, List.of(1, 2, 3), List.of(), false);
        routes.put(span.start(), new Route(range, leader, 1));
    }

    private CompletableFuture<Locate.Reply> locate(Locate call) {
        if (!directoryUp) {
            return Futures.failed(ErrorCode.UNAVAILABLE, "the directory is down");
        }
        List<Route> found = Stream.iterate(
                        routes.floorEntry(call.key()), Objects::nonNull, at -> routes.higherEntry(at.getKey()))
                .map(Map.Entry::getValue)
                .limit(call.limit())
                .toList();
        locateCalls++;
        CompletableFuture<Locate.Reply> reply = new CompletableFuture<>();
        simulator.after(directoryDelayNanos, () -> reply.complete(new Locate.Reply(found, addresses)));
        return reply;
    }

    private Map<Integer, String> addressesKnownTo(int id) {
        return cutOff.contains(id) ? Map.of(id, addresses.get(id)) : addresses;
    }

    private CompletableFuture<FindLeaders.Reply> findLeaders(FindLeaders call) {
        surveys++;
        return completedFuture(new FindLeaders.Reply(
                call.keys().stream().map(key -> routeOf(key).term()).toList(),
                call.keys().stream().map(key -> routeOf(key).leader()).toList()));
    }

    private void start(int id, String address) {
        SimProcess process =
                simulator.newMachine(address.substring(0, address.indexOf(':'))).start();
        nodes.put(id, process);
        // The model issues no permits, so their issuer takes nothing from the seed that chooses the network's delays.
        Environment environment = Proxies.proxy(
                Environment.class,
                (_, method, with) ->
                        method.getName().equals("newRandom") ? new Random(id) : Proxies.forward(process, method, with));
        RpcServer server = new RpcServer(environment, new Identity(id))
                .findRoutesWith(this::routeOf)
                .onRequest((request, reply) -> {
                    received.add(request);
                    interceptor.serve(id, request, reply);
                })
                .onCall(
                        Locate.class,
                        Role.READ,
                        call -> locate(call).thenApply(reply -> new Locate.Reply(reply.routes(), addressesKnownTo(id))))
                .onCall(FindLeaders.class, Role.READ, this::findLeaders)
                .onCall(FindNodes.class, Role.READ, _ -> completedFuture(new FindNodes.Reply(addressesKnownTo(id))))
                .onCall(Now.class, Role.READ, _ -> {
                    nowCalls++;
                    return completedFuture(new Now.Reply(now()));
                })
                .listen(address);
        servers.put(id, server);
    }

    private final class Identity implements Self {
        private final int id;

        Identity(int id) {
            this.id = id;
        }

        @Override
        public String clusterId() {
            return "model";
        }

        @Override
        public int nodeId() {
            greetings.add(id);
            return id;
        }

        @Override
        public long now() {
            return ModelCluster.this.now();
        }
    }
}
