package io.stillframe.sim.cluster;

import io.stillframe.protocol.Direction;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.rpc.RpcConnection;
import io.stillframe.rpc.Self;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.List;

/**
 * Fails the seed if a cluster that is closed, or a standby, answers a client. The scenario says when it is one. It asks each node
 * itself, since a Java client would hold its requests back after the first refusal.
 */
final class ShutCheck {
    private static final Duration PERIOD = Duration.ofMillis(400);
    private static final Duration AGE_MAX = Duration.ofMinutes(2);

    private final World world;
    private final Simulator simulator;
    private RpcCaller caller;
    private boolean shut;
    private int changes;

    ShutCheck(World world) {
        this.world = world;
        simulator = world.simulator();
    }

    void expectShut() {
        if (caller == null) {
            SimProcess process = simulator.newMachine("intruder").start();
            Loop loop = process.newLoop("client");
            caller = new RpcCaller(process, loop, Self.OPERATOR);
            loop.repeat(PERIOD, this::probe);
        }
        shut = true;
    }

    /** Call it before any step that may open the cluster. */
    void mayOpen() {
        shut = false;
        changes++;
    }

    private void probe() {
        if (!shut) {
            return;
        }
        int askedAfter = changes;
        Key key = simulator.pick(world.keys().all);
        long ageNanos = simulator.between(Duration.ofMillis(1), AGE_MAX);
        int kind = simulator.random().nextInt(6);
        for (String address : world.shape().addresses()) {
            RpcConnection connection = caller.connection(address);
            if (connection.state() == RpcConnection.State.READY) {
                Request request = requestOf(kind, key, connection.nodeTimeIn(0), ageNanos);
                connection.send(request, response -> judge(request, response, askedAfter));
            }
        }
    }

    private Request requestOf(int kind, Key key, long now, long ageNanos) {
        // Whole microseconds have no tag, and so belong to every history.
        long past = Math.max(1, (now - ageNanos) / 1000) * 1000;
        return switch (kind) {
            case 0 -> new Request.Get(List.of(key), Request.LATEST);
            case 1 -> new Request.Get(List.of(key), past);
            case 2 -> new Request.Get(List.of(key, key.next()), past, true);
            case 3 -> Request.Scan.of(Span.ALL.withStart(key), past, 10, Direction.FORWARD);
            case 4 -> Request.Scan.versionsOf(key, 0, past, 10);
            default -> {
                Write write = new Write(List.of(), List.of(new Step.Read(key)), false);
                yield new Request.Attempt(simulator.random().nextLong(), 1, 1, Math.max(0, now), 0, new long[0], write);
            }
        };
    }

    private void judge(Request request, Response response, int askedAfter) {
        if (askedAfter != changes || response instanceof Response.Redirect) {
            return;
        }
        if (!(response instanceof Response.Failure)) {
            throw new AssertionError("A closed cluster or a standby has answered " + request + " with " + response);
        }
        simulator.count("requests that a closed cluster or a standby refused");
    }
}
