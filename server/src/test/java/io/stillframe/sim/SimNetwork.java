package io.stillframe.sim;

import io.stillframe.environment.ServerNetwork;
import io.stillframe.net.Connection;
import io.stillframe.net.Network;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Invariants;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The links between machines. As with TCP, a blocked link holds frames back, and loses them only with a connection. */
public final class SimNetwork {
    private static final long CONNECT_TIMEOUT_NANOS = 2_000_000_000L;
    private static final long DEAD_PEER_NOTICED_NANOS_MAX = 5_000_000_000L;

    private final Simulator simulator;
    private final Map<String, Listener> listeners = new HashMap<>();
    private final Set<Link> blocked = new HashSet<>();
    private final Set<SimConnection> open = new LinkedHashSet<>();
    private final Map<Link, Long> extraDelayNanos = new HashMap<>();
    private final Map<Link, Double> lossShares = new HashMap<>();
    private final Set<String> deaf = new LinkedHashSet<>();
    private final Map<String, Integer> frameBytesMax = new HashMap<>();
    private final Map<Link, Integer> linkFrameBytesMax = new HashMap<>();
    private final Map<String, Function<SimMachine, List<SimMachine>>> names = new HashMap<>();
    private BiConsumer<Connection, byte[]> frameWatcher = (_, _) -> {};
    private long delayNanosMax = 1_000_000;

    private record Link(String from, String to) {}

    private record Listener(SimProcess process, List<Loop> loops, Function<Connection, Network.Receiver> acceptor) {}

    SimNetwork(Simulator simulator) {
        this.simulator = simulator;
    }

    /** Frames usually take up to this long, and now and then thirty times as long. */
    public void setDelay(long nanosMax) {
        delayNanosMax = nanosMax;
    }

    /** Adds this to every frame's time in one direction. */
    public void setExtraDelay(SimMachine from, SimMachine to, long nanos) {
        extraDelayNanos.put(new Link(from.name(), to.name()), nanos);
    }

    /** A lost packet holds up its connection until TCP sends it again. */
    public void setLoss(SimMachine from, SimMachine to, double share) {
        lossShares.put(new Link(from.name(), to.name()), share);
    }

    boolean losesPacket(String from, String to) {
        return !lossShares.isEmpty() && simulator.chance(lossShares.getOrDefault(new Link(from, to), 0.0));
    }

    public void clearExtraDelays() {
        extraDelayNanos.clear();
    }

    /** Makes a name stand for machines, perhaps for other ones at each lookup and on each machine that asks. */
    public void publish(String name, Function<SimMachine, List<SimMachine>> answer) {
        names.put(name, answer);
    }

    /** Shows every frame that is sent from now on. */
    public void watchFrames(BiConsumer<Connection, byte[]> watcher) {
        frameWatcher = watcher;
    }

    void onSent(Connection connection, byte[] frame) {
        frameWatcher.accept(connection, frame);
    }

    /** Blocks one direction. */
    public void block(SimMachine from, SimMachine to) {
        blocked.add(new Link(from.name(), to.name()));
    }

    /** The same for a while, unless it is blocked already. */
    public void blockFor(SimMachine from, SimMachine to, long nanos) {
        Link link = new Link(from.name(), to.name());
        if (blocked.add(link)) {
            simulator.after(nanos, () -> {
                blocked.remove(link);
                List.copyOf(open).forEach(SimConnection::resume);
            });
        }
    }

    /** As with a wrong MTU, a larger frame from the machine never arrives, and holds up the rest of its connection. */
    public void limitFramesFrom(SimMachine machine, int bytesMax) {
        frameBytesMax.put(machine.name(), bytesMax);
    }

    /** The same, on one direction of one link. */
    public void limitFrames(SimMachine from, SimMachine to, int bytesMax) {
        linkFrameBytesMax.put(new Link(from.name(), to.name()), bytesMax);
    }

    boolean isTooLarge(String from, String to, byte[] frame) {
        return exceeds(frame, frameBytesMax, from) || exceeds(frame, linkFrameBytesMax, new Link(from, to));
    }

    private static <K> boolean exceeds(byte[] frame, Map<K, Integer> limits, K key) {
        return !limits.isEmpty() && frame.length > limits.getOrDefault(key, Integer.MAX_VALUE);
    }

    /** Keeps everybody from calling the machine, while its own calls go out and are answered. */
    public void refuseCallsTo(SimMachine machine) {
        deaf.add(machine.name());
        breakConnections(1);
    }

    public void heal() {
        deaf.clear();
        lossShares.clear();
        blocked.clear();
        frameBytesMax.clear();
        linkFrameBytesMax.clear();
        List.copyOf(open).forEach(SimConnection::resume);
    }

    /** Resets each open connection with this probability. Frames on their way are lost. */
    public void breakConnections(double probability) {
        for (SimConnection connection : List.copyOf(open)) {
            if (simulator.chance(probability)) {
                connection.reset();
            }
        }
    }

    ServerNetwork attach(SimProcess process) {
        process.whenEnded(powerLost -> detach(process, powerLost));
        return new ServerNetwork() {
            @Override
            public Connection connect(String address, Loop loop, Receiver receiver) {
                SimConnection connection = newConnection(process, loop);
                connection.setReceiver(receiver);
                simulator.after(delayNanos(), () -> reachAny(connection, address));
                return connection;
            }

            @Override
            public CompletableFuture<List<String>> addressesOf(String address, Loop loop) {
                if (!names.containsKey(hostOf(address))) {
                    return ServerNetwork.super.addressesOf(address, loop);
                }
                List<String> found = lookUp(process, address);
                return Futures.delay(loop, Duration.ofNanos(delayNanos()))
                        .thenCompose(_ -> found.isEmpty()
                                ? Futures.failed(ErrorCode.UNAVAILABLE, "unknown host " + hostOf(address))
                                : CompletableFuture.completedFuture(found));
            }

            @Override
            public AutoCloseable listen(String address, Function<Connection, Receiver> acceptor) {
                List<Loop> loops = List.of(process.newLoop("network-1"), process.newLoop("network-2"));
                Listener listener = new Listener(process, loops, acceptor);
                Invariants.check(listeners.putIfAbsent(address, listener) == null, "an address has one listener");
                return () -> stopListening(address, listener);
            }
        };
    }

    long delayNanos(String from, String to) {
        return delayNanos() + (extraDelayNanos.isEmpty() ? 0 : extraDelayNanos.getOrDefault(new Link(from, to), 0L));
    }

    long delayNanos() {
        if (simulator.followsTrails()) {
            return 1_000_000;
        }
        return simulator.random().nextLong(simulator.chance(0.005) ? 30 * delayNanosMax : delayNanosMax);
    }

    public boolean isBlocked(String from, String to) {
        return !blocked.isEmpty() && blocked.contains(new Link(from, to));
    }

    void forget(SimConnection connection) {
        open.remove(connection);
    }

    private SimConnection newConnection(SimProcess process, Loop loop) {
        SimConnection connection = new SimConnection(simulator, process, loop);
        open.add(connection);
        return connection;
    }

    private static String hostOf(String address) {
        return address.substring(0, address.lastIndexOf(':'));
    }

    private List<String> lookUp(SimProcess asker, String address) {
        String port = address.substring(address.lastIndexOf(':'));
        return names.get(hostOf(address)).apply(asker.machine()).stream()
                .map(machine -> machine.name() + port)
                .sorted()
                .toList();
    }

    private void reachAny(SimConnection caller, String address) {
        if (!names.containsKey(hostOf(address))) {
            reach(caller, address);
            return;
        }
        List<String> all = lookUp(caller.process(), address);
        List<String> accepting = all.stream()
                .filter(each -> listeners.containsKey(each) && !isCutOff(caller, hostOf(each)))
                .toList();
        if (all.isEmpty()) {
            caller.end("unknown host");
        } else {
            reach(caller, simulator.pick(accepting.isEmpty() ? all : accepting));
        }
    }

    private boolean isCutOff(SimConnection caller, String host) {
        return deaf.contains(host) || isBlocked(caller.host(), host) || isBlocked(host, caller.host());
    }

    private void reach(SimConnection caller, String address) {
        Listener listener = listeners.get(address);
        if (isCutOff(caller, hostOf(address))) {
            simulator.after(CONNECT_TIMEOUT_NANOS, () -> caller.end("connecting timed out"));
        } else if (listener == null) {
            caller.end("connection refused");
        } else if (caller.process().isAlive()) {
            SimConnection accepted = newConnection(listener.process(), simulator.pick(listener.loops()));
            accepted.accept(caller, listener.acceptor());
        }
    }

    private void stopListening(String address, Listener listener) {
        listeners.remove(address, listener);
        for (SimConnection connection : List.copyOf(open)) {
            if (listener.loops().contains(connection.loop())) {
                connection.close();
            }
        }
    }

    private void detach(SimProcess process, boolean powerLost) {
        listeners.values().removeIf(listener -> listener.process() == process);
        for (SimConnection connection : new ArrayList<>(open)) {
            if (connection.process() != process) {
                continue;
            }
            if (powerLost) {
                simulator.after(simulator.random().nextLong(DEAD_PEER_NOTICED_NANOS_MAX), connection::reset);
            } else {
                connection.close();
            }
        }
    }
}
