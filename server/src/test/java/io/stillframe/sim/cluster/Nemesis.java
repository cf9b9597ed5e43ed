package io.stillframe.sim.cluster;

import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.meta.Admin;
import io.stillframe.sim.Partitions;
import io.stillframe.sim.SimMachine;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Injects faults. Each seed uses only some kinds, since a mix of all would hide the bugs that need calm elsewhere. */
final class Nemesis {
    private enum Fault {
        KILL,
        POWER_CUT,
        POWER_CUT_DURING_WRITE,
        POWER_CUT_EVERYWHERE,
        FAILED_SYNC,
        PAUSE,
        SUSPENSION,
        STUCK_DISK,
        STUCK_THREAD,
        SLOW_WRITER,
        GRACEFUL_RESTART,
        PARTITION,
        BROKEN_CONNECTIONS,
        SLOW_NETWORK,
        FAR_NODES,
        CLOCK_STEPS,
        CLOCK_JUMP,
        DESTINATION_ERRORS,
        LOST_DISK,
        DISCARDED_REPLICA,
        DAMAGED_SEGMENT,
        DRAIN
    }

    private static final long USUAL_DELAY_NANOS = 1_000_000;
    private static final long FAR_DELAY_NANOS_MAX = 100_000_000;
    private static final long WRITER_BURST_NANOS = 10_000_000;
    private static final long CLOCK_STEP_GAP_NANOS = 200_000_000;
    private static final Duration CLOCK_STEP = Duration.ofMillis(100);

    private final World world;
    private final Simulator simulator;

    private final Terminal terminal;
    private final RandomGenerator random;
    private final List<Host> hosts;
    private final List<SimMachine> machines;
    private final List<Fault> faults;
    private final double ambushRate;
    private final Losses losses;

    private double destinationErrorRate;
    private Runnable clockListener = () -> {};
    private boolean stopped;

    Nemesis(World world, Terminal terminal, List<Host> hosts, List<? extends Application> users) {
        this.world = world;
        this.hosts = hosts;
        simulator = world.simulator();
        random = simulator.random();
        machines = Stream.concat(
                        hosts.stream().map(host -> host.machine), users.stream().map(Application::machine))
                .toList();
        faults =
                Arrays.stream(Fault.values()).filter(_ -> simulator.chance(0.5)).toList();
        this.terminal = terminal;
        losses = new Losses(world, terminal, hosts);
        ambushRate = simulator.pick(List.of(0.0, 0.1, 0.4));
        MemoryDestination.Fault outage = (_, _) -> {
            if (simulator.chance(destinationErrorRate)) {
                throw MemoryDestination.outage();
            }
        };
        for (MemoryDestination destination : List.of(world.destination(), world.scheduleDestination())) {
            destination.beforeEachCall(outage);
            destination.afterEachCall(outage);
        }
        if (simulator.chance(0.25)) {
            new RebootPlot(world, hosts, losses, () -> stopped).begin();
            // Other faults could undo its partitions, so it often has the first seconds to itself.
            simulator.after(
                    Duration.ofSeconds(simulator.pick(List.of(0, 8, 14))).toNanos(), this::scheduleNext);
        } else {
            scheduleNext();
        }
    }

    /** The only host that loses data. */
    Host unsound() {
        return losses.unsound;
    }

    /** Ends all faults. Wall clocks stay wrong: nothing may depend on them. */
    void heal() {
        simulator.log(() -> "HEALED");
        stopped = true;
        losses.stop();
        destinationErrorRate = 0;
        simulator.network().heal();
        simulator.network().clearExtraDelays();
        simulator.network().setDelay(USUAL_DELAY_NANOS);
        for (Host host : hosts) {
            host.disk().log.cancelPowerCut();
            host.disk().log.cancelSyncFailure();
            host.startIfDown();
        }
    }

    void beforeEachClockJump(Runnable listener) {
        clockListener = listener;
    }

    /** Something delicate is about to begin, and to take about this long. A fault at a random time would miss it. */
    void maybeAmbush(Duration window) {
        if (simulator.chance(ambushRate)) {
            simulator.after(simulator.random().nextLong(window.toNanos()), this::strike);
        }
    }

    private void scheduleNext() {
        if (!stopped) {
            simulator.after(random.nextLong(world.shape().faultGapMax().toNanos()), () -> {
                strike();
                scheduleNext();
            });
        }
    }

    private void strike() {
        if (!stopped && !faults.isEmpty()) {
            Fault fault = simulator.pick(faults);
            boolean losesData =
                    fault == Fault.LOST_DISK || fault == Fault.DISCARDED_REPLICA || fault == Fault.DAMAGED_SEGMENT;
            inject(fault, losesData ? losses.unsound : simulator.pick(hosts));
        }
    }

    private void inject(Fault fault, Host host) {
        long lengthNanos = simulator.between(Duration.ofMillis(200), Duration.ofSeconds(6));
        simulator.count("faults: " + fault);
        simulator.log(() -> "FAULT %s at %s, for %.1f s if it lasts".formatted(fault, host.machine, lengthNanos / 1e9));
        switch (fault) {
            case KILL -> host.process().kill();
            case POWER_CUT -> host.process().cutPower();
            case POWER_CUT_DURING_WRITE -> host.disk().log.cutPowerAfter(random.nextInt(20));
            case POWER_CUT_EVERYWHERE -> cutPowerEverywhere();
            case FAILED_SYNC -> host.disk().log.failSyncAfter(random.nextInt(20), random);
            case PAUSE -> host.process().pause(lengthNanos);
            case SUSPENSION -> host.process().suspend(lengthNanos);
            case STUCK_DISK -> host.machine.stallDisk(lengthNanos);
            case STUCK_THREAD -> host.process().stallSomeThread(lengthNanos);
            case SLOW_WRITER -> slowWriter(host, lengthNanos);
            case GRACEFUL_RESTART -> host.stopGracefully();
            case PARTITION -> {
                Partitions.impose(simulator, machines, host.machine);
                simulator.after(lengthNanos, simulator.network()::heal);
            }
            case BROKEN_CONNECTIONS -> simulator.network().breakConnections(random.nextDouble());
            case SLOW_NETWORK -> {
                simulator.network().setDelay(simulator.between(Duration.ofMillis(5), Duration.ofMillis(100)));
                simulator.after(lengthNanos, () -> simulator.network().setDelay(USUAL_DELAY_NANOS));
            }
            case FAR_NODES -> moveAway(host, lengthNanos);
            case CLOCK_STEPS -> stepWallClocks(lengthNanos);
            case CLOCK_JUMP -> {
                clockListener.run();
                long nanos = simulator.between(Duration.ofMillis(50), Duration.ofHours(10));
                host.machine.setWallError(Duration.ofNanos(random.nextBoolean() ? nanos : -nanos));
            }
            case DESTINATION_ERRORS -> {
                destinationErrorRate = simulator.pick(List.of(0.1, 0.4, 1.0));
                simulator.after(lengthNanos, () -> destinationErrorRate = 0);
            }
            case LOST_DISK -> losses.loseDisk(lengthNanos);
            case DISCARDED_REPLICA -> host.discardSomeReplica();
            case DAMAGED_SEGMENT -> host.damageSegment();
            case DRAIN -> drain(host.nodeId(), lengthNanos);
        }
    }

    /** The node applies entries late, in bursts, but keeps its leases. So its followers' stores run ahead of its own. */
    private void slowWriter(Host host, long lengthNanos) {
        SimProcess process = host.process();
        long stallNanos = simulator.between(Duration.ofMillis(20), Duration.ofMillis(400));
        for (long at = 0; at < lengthNanos; at += stallNanos + WRITER_BURST_NANOS) {
            simulator.after(at, () -> {
                if (!stopped) {
                    process.stall("writer", stallNanos);
                }
            });
        }
    }

    /** One or two nodes are far from the others, by unequal ways there and back, but still near the users. */
    private void moveAway(Host host, long lengthNanos) {
        List<Host> far = List.of(host, simulator.chance(0.7) ? simulator.pick(hosts) : host);
        for (Host near : hosts) {
            for (Host away : far.contains(near) ? List.<Host>of() : far) {
                simulator.network().setExtraDelay(away.machine, near.machine, random.nextLong(FAR_DELAY_NANOS_MAX));
                simulator.network().setExtraDelay(near.machine, away.machine, random.nextLong(FAR_DELAY_NANOS_MAX));
            }
        }
        simulator.after(lengthNanos, simulator.network()::clearExtraDelays);
    }

    /** All wall clocks step ahead again and again, each at its own moment, as a time service might make them. */
    private void stepWallClocks(long lengthNanos) {
        clockListener.run();
        for (long at = 0; at < lengthNanos; at += CLOCK_STEP_GAP_NANOS) {
            for (Host host : hosts) {
                simulator.after(at + random.nextLong(CLOCK_STEP_GAP_NANOS), () -> host.machine.stepWall(CLOCK_STEP));
            }
        }
    }

    /** A drain that is not called off must end, after healing, with a node that holds nothing. */
    private void drain(int node, long lengthNanos) {
        terminal.send(new Admin.DrainNode(node, false)).thenRun(() -> simulator.count("drains begun"));
        if (simulator.chance(0.7)) {
            simulator.after(lengthNanos, () -> terminal.send(new Admin.DrainNode(node, true)));
        }
    }

    private void cutPowerEverywhere() {
        if (simulator.chance(0.4)) {
            hosts.forEach(host -> host.process().cutPower());
        }
    }
}
