package io.stillframe.backup;

import io.stillframe.archive.destination.Destination;
import io.stillframe.client.ClientOptions;
import io.stillframe.environment.Environment;
import io.stillframe.environment.NodeMemory;
import io.stillframe.environment.NodeMemory.Share;
import io.stillframe.environment.Release;
import io.stillframe.environment.ServerNetwork;
import io.stillframe.gateway.SimGateway;
import io.stillframe.governor.Governor;
import io.stillframe.meta.MetaLeader;
import io.stillframe.node.Node;
import io.stillframe.node.NodeConfig;
import io.stillframe.range.Ranges;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.SimDisk;
import io.stillframe.sim.SimMachine;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import io.stillframe.wal.WalOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** A whole node in the simulator, whose worker threads a test can hang. */
final class TestNode implements NodeConfig.Listener, Environment {
    static final String PAGE_THREADS = "export";
    static final String DESTINATION_THREADS = "backup-transfer";

    SimDisk disk = emptyDisk();
    long heapBytes = 1 << 30;
    int release = Release.CURRENT;
    Function<String, Destination> destinations;

    private final Simulator simulator;
    private final SimMachine machine;
    private final String address;
    private final List<String> join;
    private final Set<String> hungThreads = new HashSet<>();
    private final List<Runnable> hungTasks = new ArrayList<>();
    private Duration auditTime = Duration.ZERO;
    private Duration uploadTime = Duration.ZERO;
    private SimProcess process;
    private Node node;

    TestNode(Simulator simulator, String address, List<String> join, Function<String, Destination> destinations) {
        this.simulator = simulator;
        this.machine = simulator.newMachine(address.substring(0, address.indexOf(':')));
        this.address = address;
        this.join = join;
        this.destinations = destinations;
        start();
    }

    void start() {
        process = machine.start();
        process.setHeapBytes(heapBytes);
        node = Node.start(new NodeConfig(
                this,
                disk,
                address,
                address,
                join,
                "",
                List.of(),
                uri -> destinations.apply(uri),
                this,
                false,
                release));
    }

    void cutPower() {
        process.cutPower();
        disk.onProcessEnded(true, simulator.random());
    }

    /** The machine loses power, and comes back with an empty disk. */
    void replaceDisk() {
        cutPower();
        disk = emptyDisk();
        start();
    }

    private static SimDisk emptyDisk() {
        return new SimDisk(new WalOptions(1 << 20, 16 << 10, 64 << 10, 1 << 20));
    }

    /** Returns its address. */
    String startGateway() {
        String redis = machine.name() + ":7401";
        SimGateway.start(process, redis, ClientOptions.of(address), node, node);
        return redis;
    }

    Ranges ranges() {
        return node.ranges();
    }

    void whenLeading(Consumer<MetaLeader> service) {
        node.cluster().thenAccept(cluster -> cluster.loop().execute(() -> cluster.whenLeading(service)));
    }

    String address() {
        return address;
    }

    int id() {
        return node.nodeId();
    }

    void setWallError(Duration error) {
        machine.setWallError(error);
    }

    SimProcess process() {
        return process;
    }

    /** Tasks given to these threads from now on do not return until {@link #release()}. */
    void hang(String threads) {
        hungThreads.add(threads);
    }

    /** The tasks that hang stay so, and later ones run. */
    void hangNoMore() {
        hungThreads.clear();
    }

    /** From now on, each call for a destination takes this long if it starts while an export holds a file. */
    void slowDownUploads(Duration time) {
        uploadTime = time;
    }

    /** From now on, each page that it hashes takes this long. */
    void slowDownAudit(Duration time) {
        auditTime = time;
    }

    /** From now on its governor sees a steady stream of writes that take far too long. */
    void reportSlowWrites() {
        Governor governor = node.governor().resultNow();
        process.newLoop("slow-writes")
                .repeat(
                        Duration.ofMillis(10),
                        () -> governor.recordWrite(Duration.ofMillis(40).toNanos()));
    }

    void release() {
        hungThreads.clear();
        hungTasks.forEach(Runnable::run);
        hungTasks.clear();
    }

    @Override
    public Executor newWorkers(String name, int threads) {
        Executor workers = process.newWorkers(name, threads);
        return task -> {
            if (hungThreads.contains(name)) {
                hungTasks.add(() -> workers.execute(task));
            } else if (auditTime.isPositive() && name.equals("audit")) {
                simulator.after(auditTime.toNanos(), () -> workers.execute(task));
            } else if (uploadTime.isPositive()
                    && name.equals(DESTINATION_THREADS)
                    && memory().budget(Share.UPLOADS).heldBytes() > 0) {
                simulator.after(uploadTime.toNanos(), () -> workers.execute(task));
            } else {
                workers.execute(task);
            }
        };
    }

    @Override
    public Loop newLoop(String name) {
        return process.newLoop(name);
    }

    @Override
    public RandomGenerator newRandom() {
        return process.newRandom();
    }

    @Override
    public long steadyNanos() {
        return process.steadyNanos();
    }

    @Override
    public String boot() {
        return process.boot();
    }

    @Override
    public boolean isWallClockSynchronised() {
        return process.isWallClockSynchronised();
    }

    @Override
    public long wallNanos() {
        return process.wallNanos();
    }

    @Override
    public ServerNetwork network() {
        return process.network();
    }

    @Override
    public NodeMemory memory() {
        return process.memory();
    }

    @Override
    public void halt(Throwable cause) {
        process.halt(cause);
    }

    @Override
    public void onUnusableDisk(String evidence) {
        halt(new IllegalStateException(evidence));
    }

    @Override
    public void onRemoved() {
        onCannotRun("removed");
    }

    @Override
    public void onCannotRun(String reason) {
        halt(new IllegalStateException(reason));
    }

    void pause(Duration time) {
        process.pause(time.toNanos());
    }
}
