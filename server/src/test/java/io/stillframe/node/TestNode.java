package io.stillframe.node;

import io.stillframe.access.Guard;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.environment.Environment;
import io.stillframe.environment.Knob;
import io.stillframe.environment.NodeMemory;
import io.stillframe.environment.Release;
import io.stillframe.environment.ServerNetwork;
import io.stillframe.rpc.server.RequestWatcher;
import io.stillframe.sim.SimDisk;
import io.stillframe.sim.SimMachine;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import io.stillframe.wal.WalOptions;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One simulated machine, and what its supervisor would do. */
final class TestNode implements NodeConfig.Listener {
    final String address;
    String advertised;
    final SimMachine machine;
    SimDisk disk = emptyDisk();
    List<Integer> lostNodes = List.of();
    boolean singleNode;
    int release = Release.CURRENT;
    /** Wraps the node's network, from its next start on. */
    @Nullable
    UnaryOperator<ServerNetwork> network;

    /** Times for knobs, by their names, from its next start on. */
    Map<String, Duration> knobs = Map.of();

    /** Gets the node's memory before each start. */
    Consumer<NodeMemory> limitMemory = _ -> {};

    Function<String, Destination> destinations;
    List<String> join;
    Node node;
    Guard guard;
    String stopReason;

    /** How long a removed node goes on answering while it closes. */
    Duration closingTime = Duration.ZERO;

    private final Simulator simulator;
    private final String zone;
    SimProcess process;

    TestNode(Simulator simulator, int number, String zone, List<String> join, MemoryDestination destination) {
        destinations = _ -> destination;
        this.simulator = simulator;
        this.zone = zone;
        this.join = join;
        machine = simulator.newMachine("n" + number);
        address = addressOf(number);
        advertised = address;
    }

    static String addressOf(int number) {
        return "n" + number + ":7400";
    }

    static SimDisk emptyDisk() {
        return new SimDisk(new WalOptions(8 << 20, 16 << 10, 256 << 10, 1 << 20));
    }

    int id() {
        return node.nodeId();
    }

    boolean isUp() {
        return process != null && process.isAlive();
    }

    boolean isServing() {
        return isUp() && node.describe().serving();
    }

    /** What {@code /readyz} says. */
    boolean isReady() {
        return isServing() && node.describe().awaitedNodes().isEmpty() && node.catchingUp() == null;
    }

    void start() {
        startOn(disk);
    }

    void startOn(NodeDisk mounted) {
        process = machine.start();
        limitMemory.accept(process.memory());
        guard = Guard.withoutLog();
        NodeConfig config = new NodeConfig(
                withKnobs(network == null ? process : withNetwork(process, network.apply(process.network()))),
                mounted,
                address,
                advertised,
                join,
                zone,
                lostNodes,
                destinations,
                this,
                singleNode,
                release);
        node = Node.start(config, guard, new Node.Watcher(_ -> {}, RequestWatcher.NONE));
    }

    private Environment withKnobs(Environment environment) {
        return knobs.isEmpty()
                ? environment
                : (Environment) Proxy.newProxyInstance(
                        Environment.class.getClassLoader(),
                        new Class<?>[] {Environment.class},
                        (_, method, arguments) -> method.getName().equals("valueOf")
                                        && knobs.containsKey(((Knob) arguments[0]).name())
                                ? knobs.get(((Knob) arguments[0]).name()).toNanos()
                                : method.invoke(environment, arguments));
    }

    static Environment withNetwork(Environment environment, ServerNetwork network) {
        return (Environment) Proxy.newProxyInstance(
                Environment.class.getClassLoader(),
                new Class<?>[] {Environment.class},
                (_, method, arguments) ->
                        method.getName().equals("network") ? network : method.invoke(environment, arguments));
    }

    void onHalt(Consumer<Throwable> handler) {
        process.onHalt(handler);
    }

    void kill() {
        process.kill();
    }

    void stall(String thread, Duration duration) {
        process.stall(thread, duration.toNanos());
    }

    void cutPower() {
        process.cutPower();
        disk.onProcessEnded(true, simulator.random());
    }

    void suspend(Duration duration) {
        process.suspend(duration.toNanos());
    }

    void freezeUnseen(Duration duration) {
        process.pauseUnseen(duration.toNanos());
    }

    void freeze(Duration duration) {
        process.pause(duration.toNanos());
    }

    @Override
    public void onUnusableDisk(String evidence) {
        Node failed = node;
        simulator.after(0, () -> {
            if (node == failed) {
                kill();
                disk = disk.withoutData();
                start();
            }
        });
    }

    @Override
    public void onRemoved() {
        stopReason = "removed";
        simulator.after(closingTime.toNanos(), process::kill);
    }

    @Override
    public void onCannotRun(String reason) {
        stopReason = reason;
        simulator.after(0, this::kill);
    }
}
