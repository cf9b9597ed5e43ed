package io.stillframe.rpc;

import io.stillframe.net.ClientEnvironment;
import io.stillframe.net.Network;
import io.stillframe.net.Seeds;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Makes control calls over connections that it opens when first needed, one to an address. Any thread may call, and
 * futures complete on the loop. Besides a handler's own refusal, a call fails with UNAVAILABLE if it was never sent and
 * with UNKNOWN if it was sent but not answered. It is never sent twice.
 */
public final class RpcCaller implements AutoCloseable {
    private static final String CLOSED = "the caller is closed";

    private final Network network;
    private final Loop loop;
    private final Self self;
    private final ClusterCheck check;
    private final HeardClock clock;
    private final Map<String, RpcConnection> connections = new LinkedHashMap<>();
    private final Detours detours;
    private boolean closed;

    public RpcCaller(ClientEnvironment environment, Loop loop, Self self) {
        this(environment, loop, self, ClusterCheck.ANY);
    }

    /** A node that fails the check counts as one that cannot be reached. */
    public RpcCaller(ClientEnvironment environment, Loop loop, Self self, ClusterCheck check) {
        this(environment.network(), loop, self, check, new HeardClock(loop));
    }

    private RpcCaller(Network network, Loop loop, Self self, ClusterCheck check, HeardClock clock) {
        this.check = check;
        this.network = network;
        this.loop = loop;
        this.self = self;
        this.clock = clock;
        detours = new Detours(
                loop,
                this::direct,
                (address, node) -> new RpcConnection(network, loop, self, check, address, clock, node));
    }

    /** A caller with connections of its own, which shares what this one has heard of the cluster's time. */
    public RpcCaller withCheck(ClusterCheck other) {
        return new RpcCaller(network, loop, self, other, clock);
    }

    /** A time that the cluster has reached, and no earlier than any node's answer so far. Only for use on the loop. */
    public long clusterTime() {
        return clock.now();
    }

    public <R> CompletableFuture<R> call(String address, Call<R> call, Duration timeout) {
        return callAny(List.of(address), call, timeout);
    }

    /** The same, for a call that is meant for one node. Another may still answer it. */
    public <R> CompletableFuture<R> call(int node, String address, Call<R> call, Duration timeout) {
        PendingCall<R> pending = new PendingCall<>(this, loop, List.of(address), call);
        loop.execute(() -> {
            connection(node, address);
            pending.start(timeout);
        });
        return pending.result;
    }

    /** Calls the first of the nodes that can be reached. A slow one gets a short head start over the next. */
    public <R> CompletableFuture<R> callAny(List<String> addresses, Call<R> call, Duration timeout) {
        PendingCall<R> pending = new PendingCall<>(this, loop, List.copyOf(addresses), call);
        loop.execute(() -> pending.start(timeout));
        return pending.result;
    }

    /** Like {@link #callAny}, for a call that another node can answer as well: it ends once its node falls silent. */
    public <R> CompletableFuture<R> askAny(List<String> addresses, Call<R> call, Duration timeout) {
        PendingCall<R> pending = new PendingCall<>(this, loop, List.copyOf(addresses), call);
        loop.execute(() -> {
            pending.start(timeout);
            pending.endOnSilence();
        });
        return pending.result;
    }

    /** The way of {@link #callAny}, for a {@link CallAttempts}. */
    public CallAttempts.Way wayTo(List<String> addresses, Duration timeout) {
        return new CallAttempts.Way() {
            @Override
            public <T> CompletableFuture<T> send(Call<T> call) {
                return callAny(addresses, call, timeout);
            }
        };
    }

    /** The addresses that a client was given, for use on this caller's loop. */
    public Seeds seeds(List<String> addresses) {
        return new Seeds(network, loop, addresses);
    }

    /**
     * The connection to a node's address. If a stale record led it to the node that now has that IP address, it would
     * never fail, so it is opened anew now and then. Only for use on the loop.
     */
    public RpcConnection connection(int node, String address) {
        RpcConnection connection = connection(address);
        if (closed || !connection.isMisdirected(node)) {
            return connection;
        }
        connection.retire();
        connections.remove(address);
        return connection(address);
    }

    /**
     * Takes note that the node at {@code witness} is in touch with another node. If that has long been out of this caller's
     * reach, its connection goes through the witness for as long as that lasts. Only for use on the loop.
     */
    public void noteReached(int node, String address, String witness) {
        if (!closed) {
            detours.consider(node, address, witness);
        }
    }

    /** The connection to an address, in whatever state. Only for use on the loop. */
    public RpcConnection connection(String address) {
        RpcConnection direct = direct(address);
        return direct.state() == RpcConnection.State.READY ? direct : detours.orElse(address, direct);
    }

    private RpcConnection direct(String address) {
        RpcConnection connection = connections.get(address);
        if (connection == null || (connection.isWorthReplacing() && !closed)) {
            if (connection == null) {
                // Nodes that keep moving would leave ever more addresses behind.
                connections.values().removeIf(RpcConnection::isWorthReplacing);
            }
            connection = new RpcConnection(network, loop, self, check, address, clock, RangeDescriptor.NO_NODE);
            connections.put(address, connection);
            if (closed) {
                connection.close(CLOSED);
            }
        }
        return connection;
    }

    @Override
    public void close() {
        loop.execute(() -> {
            closed = true;
            detours.close(CLOSED);
            List.copyOf(connections.values()).forEach(connection -> connection.close(CLOSED));
        });
    }
}
