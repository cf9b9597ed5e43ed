package io.stillframe.sim.cluster;

import io.stillframe.client.AsyncClient;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.List;

/**
 * Faults of many hosts at once: a zone loses power or is cut off, or all lose power and start one after another. One
 * host's wall clock comes back from that wrong, which must not show in cluster time.
 */
final class Outages {
    private static final Duration LENGTH_MAX = Duration.ofSeconds(9);
    private static final Duration TIME_ERROR_MAX = Duration.ofSeconds(2);
    private static final Duration TIME_TO_ASK = Duration.ofSeconds(5);

    private final Simulator simulator;
    private final Terminal terminal;
    private final List<Host> hosts;
    private final Host mistimed;
    private boolean othersMistimed;
    private boolean ended;

    Outages(Simulator simulator, Terminal terminal, List<Host> hosts) {
        this.simulator = simulator;
        this.terminal = terminal;
        this.hosts = hosts;
        mistimed = simulator.pick(hosts);
        scheduleNext();
    }

    void end() {
        ended = true;
        hosts.forEach(Host::letStart);
    }

    /** Once other clocks are wrong too, cluster time may follow them. */
    void onClockJump() {
        othersMistimed = true;
    }

    /** Call it once every host has been started again. Time may lag until the last one has been asked. */
    void requireRightTime() {
        if (othersMistimed) {
            return;
        }
        simulator.runFor(TIME_TO_ASK);
        Host right = hosts.stream().filter(host -> host != mistimed).findFirst().orElseThrow();
        long before = right.machine.wallNanos();
        long now = terminal.await("cluster time", AsyncClient::now);
        Duration error = Duration.ofNanos(now - Math.clamp(now, before, right.machine.wallNanos()));
        if (error.abs().compareTo(TIME_ERROR_MAX) > 0) {
            throw new AssertionError("Cluster time is off by " + error + ", with at most one wrong wall clock");
        }
        simulator.count("checks of cluster time against the wall clocks");
    }

    private void scheduleNext() {
        unlessEndedAfter(simulator.between(Duration.ofSeconds(1), Duration.ofSeconds(12)), () -> {
            long lengthNanos = simulator.between(Duration.ofMillis(500), LENGTH_MAX);
            String zone = simulator.pick(hosts).zone;
            List<Host> inside =
                    hosts.stream().filter(host -> host.zone.equals(zone)).toList();
            switch (simulator.random().nextInt(3)) {
                case 0 -> switchOff(zone, inside, lengthNanos);
                case 1 -> cutOff(zone, inside, lengthNanos);
                default -> startOneByOne(lengthNanos);
            }
            unlessEndedAfter(lengthNanos, this::scheduleNext);
        });
    }

    private void switchOff(String zone, List<Host> inside, long lengthNanos) {
        simulator.log(() -> "FAULT " + zone + " loses power");
        simulator.count("outages: a zone's power");
        inside.forEach(host -> keepOff(host, lengthNanos));
    }

    private void cutOff(String zone, List<Host> inside, long lengthNanos) {
        simulator.log(() -> "FAULT " + zone + " is cut off");
        simulator.count("outages: a zone's network");
        for (Host one : inside) {
            hosts.stream().filter(other -> !inside.contains(other)).forEach(other -> {
                simulator.network().block(one.machine, other.machine);
                simulator.network().block(other.machine, one.machine);
            });
        }
        unlessEndedAfter(lengthNanos, simulator.network()::heal);
    }

    private void startOneByOne(long lengthNanos) {
        Duration error = Duration.ofHours(simulator.pick(List.of(-8, 8)));
        simulator.log(() -> "FAULT all lose power, and the wall clock of " + mistimed.machine + " is off by " + error);
        simulator.count("outages: a staggered start");
        hosts.forEach(host -> keepOff(host, lengthNanos / 3 + simulator.random().nextLong(lengthNanos * 2 / 3)));
        mistimed.machine.setWallError(error);
    }

    private void keepOff(Host host, long nanos) {
        host.process().cutPower();
        host.keepDown();
        unlessEndedAfter(nanos, host::letStart);
    }

    private void unlessEndedAfter(long delayNanos, Runnable step) {
        simulator.after(delayNanos, () -> {
            if (!ended) {
                step.run();
            }
        });
    }
}
