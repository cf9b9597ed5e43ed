package io.stillframe.sim.cluster;

import io.stillframe.client.ClientOptions;
import io.stillframe.environment.Feature;
import io.stillframe.environment.NodeMemory;
import io.stillframe.environment.Release;
import io.stillframe.gateway.SimGateway;
import io.stillframe.meta.Cluster;
import io.stillframe.node.Node;
import io.stillframe.node.NodeConfig;
import io.stillframe.node.NodeDisk;
import io.stillframe.node.UserNetwork;
import io.stillframe.protocol.Route;
import io.stillframe.range.Ranges;
import io.stillframe.rpc.Hello;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.FailedSync;
import io.stillframe.sim.SimDisk;
import io.stillframe.sim.SimMachine;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import io.stillframe.sim.release.PreviousRelease;
import io.stillframe.sim.release.Wiretap;
import io.stillframe.storage.Store;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A machine that runs a node, and starts it again whenever it ends. */
final class Host implements NodeConfig.Listener {
    /** Mostly brief, and now and then long enough for the node's replicas to be rebuilt elsewhere. */
    private static final Duration DOWNTIME_MAX = Duration.ofSeconds(9);

    final SimMachine machine;
    final String address;
    final String zone;

    private final World world;
    private final Simulator simulator;
    private final PreviousRelease previous;
    private SimDisk disk;
    private SimProcess process;
    private Node node;
    private Loop probeLoop;
    private CompletableFuture<Cluster> cluster;
    private int installedRelease;
    private int startedRelease;
    private boolean diskIsOld;
    private boolean diskReplacedFencedOne;
    private boolean startedBehindFence;
    private boolean mayBeRemoved;
    private boolean keptDown;
    private long endedNanos;

    Host(World world, String name) {
        this(world, name, "");
    }

    Host(World world, String name, String zone) {
        previous = PreviousRelease.of(world.simulator().seed);
        installedRelease = world.shape().has(Extra.UPGRADE) ? previous.release : Release.CURRENT;
        this.world = world;
        this.zone = zone;
        simulator = world.simulator();
        machine = simulator.newMachine(name);
        address = Shape.address(name);
        disk = world.newDisk();
        start();
    }

    SimProcess process() {
        return process;
    }

    SimDisk disk() {
        return disk;
    }

    /** 0 until the node has read its identity, or joined. */
    int nodeId() {
        return node.nodeId();
    }

    /** If the node is told that it has been removed, the machine joins again with an empty disk. */
    void expectRemoval() {
        mayBeRemoved = true;
    }

    void replaceDisk(SimDisk replacement, boolean old) {
        process.cutPower();
        diskReplacedFencedOne = old && hasSavedFence();
        disk = replacement;
        diskIsOld = old;
        if (!old) {
            // Its node may have been the last of the previous release, and then no other of that release can join.
            installedRelease = Release.CURRENT;
        }
    }

    /** The snapshot takes the disk's place, and the machine stays up. */
    void rollBackWithoutReboot(SimDisk snapshot) {
        process.kill();
        snapshot.keepMemoOf(disk);
        diskReplacedFencedOne = hasSavedFence();
        disk = snapshot;
        diskIsOld = true;
    }

    void stopGracefully() {
        SimProcess stopping = process;
        node.handOver().whenComplete((_, _) -> simulator.after(0, stopping::kill));
    }

    /** Installs this release, and restarts on it unless it runs that already. */
    void upgrade() {
        installedRelease = Release.CURRENT;
        if (startedRelease != Release.CURRENT) {
            restartFor("nodes upgraded");
        }
    }

    /** Installs the previous release, and restarts on it if that opens the directory. */
    void goBack() {
        if (startedRelease == Release.CURRENT && process.isAlive() && nodeId() != 0 && !diskIsOld && !isFenced()) {
            installedRelease = previous.release;
            restartFor("nodes taken back to the previous release");
        }
    }

    private void restartFor(String event) {
        if (process.isAlive()) {
            simulator.log(() -> machine + " is among the " + event);
            simulator.count(event);
            if (simulator.chance(0.7)) {
                stopGracefully();
            } else {
                process.kill();
            }
        }
    }

    private boolean isFenced() {
        byte[] identity = disk.read(NodeDisk.Item.IDENTITY);
        return identity != null && !previous.opens(identity);
    }

    private boolean hasSavedFence() {
        byte[] identity = disk.read(NodeDisk.Item.IDENTITY);
        return identity != null && previous.isShutOutForGood(identity);
    }

    /** The upgrade cannot wait for an old disk that turns up after its node has saved the fence. */
    boolean holdsUpgradeBack() {
        return startedRelease != Release.CURRENT && !mayBeRemoved && !startedBehindFence;
    }

    boolean knowsProbations() {
        return !holdsUpgradeBack() || previous.release >= Feature.OUTAGE_PROBATION.release();
    }

    /** A node on such a disk must be kept away by the hello of whoever has something new to send. */
    private boolean mustUnderstand(Hello caller) {
        return holdsUpgradeBack() || (startedBehindFence && !mayBeRemoved && previous.talksTo(caller));
    }

    boolean isGateOpen() {
        return process.isAlive()
                && cluster.isDone()
                && Stream.of(Feature.values())
                        .anyMatch(feature -> feature.release() > previous.release
                                && cluster.resultNow().has(feature));
    }

    /** Does what the comparison of replicas does to one that differs. */
    void discardSomeReplica() {
        Ranges ranges = ranges();
        Route route = ranges == null ? null : ranges.route(simulator.pick(world.keys().all));
        if (route != null) {
            ranges.discardData(route.range().id());
        }
    }

    /** Flips a bit in one of the store's segments. */
    void damageSegment() {
        Store store = disk.store();
        if (process.isAlive() && store != null) {
            store.flush();
        }
        if (disk.damageSegment(simulator.random())) {
            simulator.count("segments damaged");
        }
    }

    boolean hasEndedWithin(Duration period) {
        return simulator.nowNanos() - endedNanos < period.toNanos();
    }

    void keepDown() {
        keptDown = true;
        process.kill();
    }

    void letStart() {
        keptDown = false;
        startIfDown();
    }

    void startIfDown() {
        if (!process.isAlive() && !keptDown) {
            start();
        }
    }

    /** Null while the node is down or starting. */
    @Nullable
    Ranges ranges() {
        return process.isAlive() ? node.ranges() : null;
    }

    void onNetworkThread(Runnable task) {
        probeLoop.execute(task);
    }

    /** Logs the node's own account of itself, once the simulation has run on a little. */
    void logState() {
        simulator.log(() -> machine + " " + node.describe());
        Ranges ranges = node.ranges();
        if (ranges != null) {
            ranges.replicas()
                    .thenAccept(all -> all.forEach(replica -> simulator.log(() -> machine + " has " + replica)));
        }
    }

    @Override
    public void onUnusableDisk(String evidence) {
        simulator.log(() -> machine + " sets its data aside: " + evidence);
        if (diskIsOld) {
            simulator.count("old disks noticed");
            simulator.after(0, () -> replaceDisk(disk.withoutData(), false));
        } else {
            simulator.fail(machine + " gave up a sound disk: " + evidence, new IllegalStateException());
        }
    }

    @Override
    public void onRemoved() {
        if (mayBeRemoved) {
            simulator.count("nodes that heard of their removal");
            // A real node goes on answering while it closes.
            SimProcess closing = process;
            simulator.after(simulator.between(Duration.ofMillis(1), Duration.ofSeconds(1)), () -> {
                if (process == closing) {
                    replaceDisk(world.newDisk(), false);
                }
            });
        } else {
            onCannotRun("it has been removed");
        }
    }

    @Override
    public void onCannotRun(String reason) {
        if (FailedSync.explains(reason)) {
            simulator.after(0, process::kill);
        } else {
            simulator.fail(machine + " cannot run: " + reason, new IllegalStateException());
        }
    }

    private void onHalt(Throwable cause) {
        if (!FailedSync.explains(cause)) {
            throw new AssertionError(machine + " halted: " + cause, cause);
        }
        simulator.count("halts after a failed sync");
    }

    private void start() {
        simulator.log(() -> machine + " starts");
        process = machine.start();
        if (world.shape().has(Extra.NAMED_USER)) {
            process.wrapNetwork(network -> new UserNetwork(network, NamedUser.NAME, false));
        }
        startedRelease = isFenced() ? Release.CURRENT : installedRelease;
        startedBehindFence = startedRelease != Release.CURRENT && diskReplacedFencedOne;
        if (startedBehindFence) {
            simulator.count("starts of the previous release on a disk from before the fence");
        }
        if (startedRelease != Release.CURRENT) {
            process.wrapNetwork(network -> new Wiretap(network, previous, address, this::mustUnderstand));
        }
        process.memory()
                .budget(NodeMemory.Share.REQUESTS)
                .setLimitBytes(world.shape().requestBytes());
        probeLoop = process.newLoop("network-1");
        process.whenEnded(this::onEnded);
        process.onHalt(this::onHalt);
        node = Node.start(new NodeConfig(
                process,
                disk,
                address,
                address,
                world.shape().addresses(),
                zone,
                List.of(),
                world::destinationAt,
                this,
                world.shape().nodes() == 1,
                startedRelease));
        cluster = node.cluster();
        if (world.shape().has(Extra.REDIS)) {
            SimGateway.start(process, Shape.redisAddress(machine.name()), ClientOptions.of(address), node, node);
        }
    }

    private void onEnded(boolean powerLost) {
        simulator.log(() -> "FAULT " + machine + (powerLost ? " loses power" : " is killed"));
        endedNanos = simulator.nowNanos();
        disk.onProcessEnded(powerLost, simulator.random());
        simulator.after(simulator.between(Duration.ofMillis(20), DOWNTIME_MAX), this::startIfDown);
    }
}
