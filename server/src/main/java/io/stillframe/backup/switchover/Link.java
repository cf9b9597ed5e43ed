package io.stillframe.backup.switchover;

import io.stillframe.meta.Admin;
import io.stillframe.net.ClientEnvironment;
import io.stillframe.protocol.Call;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.rpc.Self;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The command's connections to one cluster. Each lane has its own, since a connection that has been idle needs several
 * round trips to get up to speed. Only the command's loop uses it.
 */
final class Link implements AutoCloseable {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(50);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

    private final ClientEnvironment environment;
    private final Loop loop;
    private final String role;
    private final Map<Integer, RpcCaller> lanes = new HashMap<>();
    private final List<String> addresses;
    private @Nullable String clusterId;
    private int failures;

    Link(ClientEnvironment environment, Loop loop, String role, List<String> given) {
        this.environment = environment;
        this.loop = loop;
        this.role = role;
        addresses = new ArrayList<>(given);
    }

    /** Adds those of the cluster's own addresses that can be reached from here. */
    CompletableFuture<?> learn(List<String> advertised) {
        return Futures.all(advertised.stream()
                .filter(address -> !addresses.contains(address))
                .map(address -> lane(0).call(address, new Admin.Describe(), PROBE_TIMEOUT)
                        .handle((_, failure) -> failure == null && addresses.add(address)))
                .toList());
    }

    <R> CompletableFuture<R> ask(Call<R> call, Duration timeout) {
        return ask(0, call, timeout);
    }

    /** Goes from node to node until one answers, or the time is up. */
    <R> CompletableFuture<R> persist(int lane, Call<R> call, Duration patience) {
        return persist(lane, call, patience, patience);
    }

    <R> CompletableFuture<R> persist(int lane, Call<R> call, Duration patience, Duration timeout) {
        return Futures.retry(loop, patience, RETRY_PAUSE, Futures::isTransient, () -> ask(lane, call, timeout));
    }

    private <R> CompletableFuture<R> ask(int lane, Call<R> call, Duration timeout) {
        List<String> order = new ArrayList<>(addresses);
        Collections.rotate(order, -(lane + failures));
        return lane(lane).askAny(order, call, timeout).exceptionallyCompose(failure -> {
            failures++;
            return Futures.failed(Futures.codeOf(failure), role + ": " + Futures.messageOf(failure));
        });
    }

    private RpcCaller lane(int number) {
        return lanes.computeIfAbsent(number, _ -> new RpcCaller(environment, loop, Self.OPERATOR, this::objectionTo));
    }

    /** A list of addresses may mix two clusters up. */
    private @Nullable String objectionTo(String address, String nodesCluster) {
        if (nodesCluster.equals(Self.NO_CLUSTER)) {
            return "it is in no cluster yet";
        }
        clusterId = Objects.requireNonNullElse(clusterId, nodesCluster);
        return clusterId.equals(nodesCluster) ? null : "it is in another cluster than the first that answered";
    }

    @Override
    public void close() {
        lanes.values().forEach(RpcCaller::close);
    }
}
