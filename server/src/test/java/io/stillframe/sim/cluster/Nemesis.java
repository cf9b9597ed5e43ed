package io.stillframe.sim.cluster;

import io.stillframe.archive.MemoryDestination;
import io.stillframe.sim.Partitions;
import io.stillframe.sim.SimMachine;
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
        PAUSE,
        STUCK_DISK,
        STUCK_THREAD,
        GRACEFUL_RESTART,
        PARTITION,
        BROKEN_CONNECTIONS,
        SLOW_NETWORK,
        CLOCK_JUMP,
        DESTINATION_ERRORS,
        LOST_DISK,
        DISCARDED_REPLICA
    }

    private static final long USUAL_DELAY_NANOS = 1_000_000;

    private final World world;
    private final Simulator simulator;
    private final RandomGenerator random;
    private final List<Host> hosts;
    private final List<SimMachine> machines;
    private final List<Fault> faults;
    private final double ambushRate;

    /** The only host that loses data, since two could be a majority. */
    private final Host unsound;

    private double destinationErrorRate;
    private boolean diskLost;
    private boolean stopped;

    Nemesis(World world, List<Host> hosts, List<User> users) {
        this.world = world;
        this.hosts = hosts;
        simulator = world.simulator();
        random = simulator.random();
        machines = Stream.concat(
                        hosts.stream().map(host -> host.machine), users.stream().map(user -> user.machine))
                .toList();
        faults =
                Arrays.stream(Fault.values()).filter(_ -> simulator.chance(0.5)).toList();
        unsound = simulator.pick(hosts);
        ambushRate = simulator.pick(List.of(0.0, 0.1, 0.4));
        MemoryDestination.Fault outage = (_, _) -> {
            if (simulator.chance(destinationErrorRate)) {
                throw MemoryDestination.outage();
            }
        };
        world.destination().beforeEachCall(outage);
        world.destination().afterEachCall(outage);
        scheduleNext();
    }

    /** Ends all faults. Wall clocks stay wrong: nothing may depend on them. */
    void heal() {
        simulator.log(() -> "HEALED");
        stopped = true;
        destinationErrorRate = 0;
        simulator.network().heal();
        simulator.network().setDelay(USUAL_DELAY_NANOS);
        for (Host host : hosts) {
            host.disk().log.cancelPowerCut();
            host.startIfDown();
        }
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
            boolean losesData = fault == Fault.LOST_DISK || fault == Fault.DISCARDED_REPLICA;
            inject(fault, losesData ? unsound : simulator.pick(hosts));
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
            case PAUSE -> host.process().pause(lengthNanos);
            case STUCK_DISK -> host.machine.stallDisk(lengthNanos);
            case STUCK_THREAD -> host.process().stallSomeThread(lengthNanos);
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
            case CLOCK_JUMP -> {
                long nanos = simulator.between(Duration.ofMillis(50), Duration.ofHours(10));
                host.machine.setWallError(Duration.ofNanos(random.nextBoolean() ? nanos : -nanos));
            }
            case DESTINATION_ERRORS -> {
                destinationErrorRate = simulator.pick(List.of(0.1, 0.4, 1.0));
                simulator.after(lengthNanos, () -> destinationErrorRate = 0);
            }
            case LOST_DISK -> loseDisk(host, lengthNanos);
            case DISCARDED_REPLICA -> host.discardSomeReplica();
        }
    }

    private void cutPowerEverywhere() {
        if (simulator.chance(0.4)) {
            hosts.forEach(host -> host.process().cutPower());
        }
    }

    /** Swaps in an empty disk, or a copy made some time before. Only once: a second loss could take a majority. */
    private void loseDisk(Host host, long ageNanos) {
        if (diskLost) {
            return;
        }
        diskLost = true;
        boolean old = random.nextBoolean();
        SimDisk replacement = old ? host.disk().copy() : new SimDisk(world);
        simulator.after(ageNanos, () -> {
            if (!stopped) {
                simulator.log(() -> "FAULT " + host.machine + " gets an " + (old ? "old" : "empty") + " disk");
                host.replaceDisk(replacement, old);
            }
        });
    }
}
