package io.stillframe.backup;

import io.stillframe.archive.Destination;
import io.stillframe.meta.DiskUse;
import io.stillframe.net.Network;
import io.stillframe.node.Node;
import io.stillframe.node.NodeConfig;
import io.stillframe.node.NodeDisk;
import io.stillframe.range.RequestLimits;
import io.stillframe.runtime.Environment;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.SimFolder;
import io.stillframe.sim.SimMachine;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import io.stillframe.storage.MemoryDisk;
import io.stillframe.storage.Store;
import io.stillframe.wal.Wal;
import io.stillframe.wal.WalOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** A whole node in the simulator, whose worker threads a test can hang. */
final class TestNode implements NodeDisk, NodeConfig.Listener, Environment {
    static final String PAGE_THREADS = "export";
    static final String DESTINATION_THREADS = "backup-transfer";

    DiskUse diskUse = new DiskUse(1L << 40, 1L << 39);
    Function<String, Destination> destinations;

    private final Simulator simulator;
    private final SimMachine machine;
    private final String address;
    private final List<String> join;
    private final SimFolder log = new SimFolder();
    private final MemoryDisk data = new MemoryDisk();
    private final Map<Item, byte[]> items = new EnumMap<>(Item.class);
    private final Set<String> hungThreads = new HashSet<>();
    private final List<Runnable> hungTasks = new ArrayList<>();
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
        node = Node.start(new NodeConfig(
                this, this, address, address, join, "", uri -> destinations.apply(uri), RequestLimits.DEFAULT, this));
    }

    void cutPower() {
        process.cutPower();
        data.crash(simulator.random());
        log.losePower(simulator.random());
    }

    int id() {
        return node.nodeId();
    }

    SimProcess process() {
        return process;
    }

    /** Tasks given to these threads from now on do not return until {@link #release()}. */
    void hang(String threads) {
        hungThreads.add(threads);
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
    public long wallNanos() {
        return process.wallNanos();
    }

    @Override
    public Network network() {
        return process.network();
    }

    @Override
    public void halt(Throwable cause) {
        process.halt(cause);
    }

    @Override
    public byte[] read(Item item) {
        return items.get(item);
    }

    @Override
    public void write(Item item, byte[] content) {
        items.put(item, content);
    }

    @Override
    public boolean isCopy() {
        return false;
    }

    @Override
    public void claim() {}

    @Override
    public Store openStore(Environment environment, Loop timers) {
        return data.open(environment, timers);
    }

    @Override
    public Wal openLog(Environment environment, Loop rangeLoop) throws IOException {
        return Wal.open(environment, rangeLoop, log.mount(), new WalOptions(1 << 20, 16 << 10, 64 << 10, 1 << 20));
    }

    @Override
    public DiskUse use() {
        return diskUse;
    }

    @Override
    public void onUnusableDisk(String evidence) {
        halt(new IllegalStateException(evidence));
    }

    @Override
    public void onCannotRun(String reason) {
        halt(new IllegalStateException(reason));
    }
}
