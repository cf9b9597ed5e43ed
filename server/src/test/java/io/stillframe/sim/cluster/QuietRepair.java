package io.stillframe.sim.cluster;

import io.stillframe.backup.api.RepairCalls;
import io.stillframe.backup.api.RepairCalls.RepairReport;
import io.stillframe.client.AsyncClient;
import io.stillframe.meta.Admin;
import io.stillframe.range.Ranges;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.List;

/**
 * Loses most replicas of a range once they all agree, and repairs it. So no write may be lost, and every checker still holds,
 * while schedules, feeds, a standby and an upgrade go on through the repair.
 */
record QuietRepair(World world, Terminal terminal, List<Host> hosts, Host unsound) implements Activity {
    private static final long METADATA_RANGE = 1;

    QuietRepair(Stage stage) {
        this(stage.world(), stage.terminal(), stage.hosts(), stage.unsound());
    }

    @Override
    public void settle() {
        Simulator simulator = world.simulator();
        Bank.requireNothingUnfinished(world, hosts);
        Disaster disaster = new Disaster(simulator, terminal, hosts);
        disaster.setClocksToClusterTime();
        awaitMetadata();
        // The unsound host goes first, since it could be left alone with a replica that differs.
        disaster.victims.add(unsound);
        List<Integer> holders =
                simulator.pick(terminal.call(new Admin.ListRanges()).ranges()).replicas();
        simulator.await("every node", Terminal.PATIENCE, () -> hosts.stream().allMatch(host -> host.nodeId() != 0));
        hosts.stream()
                .filter(host -> host != unsound && holders.contains(host.nodeId()))
                .limit(world.shape().replicas() / 2)
                .forEach(disaster.victims::add);
        world.history().beginRepair();
        disaster.victims.forEach(disaster::giveUp);
        disaster.victims.forEach(disaster::destroy);
        RepairReport report = disaster.repair(
                new RepairCalls.RepairRanges(disaster.lost, null, null, false, false, true, false, 0, false), false);
        report.spans().forEach(span -> simulator.count("spans repaired from: " + span.source()));
        disaster.bringBack();
        new ReplicaCheck(world, terminal, hosts).awaitAgreement();
        world.history().endRepair(terminal.await("the time", AsyncClient::now));
    }

    /** A survivor that had missed a job's cancellation would take that job up again. */
    private void awaitMetadata() {
        Simulator simulator = world.simulator();
        long deadlineNanos = simulator.nowNanos() + Terminal.PATIENCE.toNanos();
        long due = hosts.stream().mapToLong(this::metadataIndexOf).max().orElseThrow();
        while (!haveVotersReached(due)) {
            if (simulator.nowNanos() > deadlineNanos) {
                throw new AssertionError("No progress: a voter of the metadata group stays behind");
            }
            simulator.runFor(Duration.ofMillis(200));
        }
    }

    private boolean haveVotersReached(long index) {
        List<Integer> voters = terminal.call(new Admin.GetStatus()).metaVoters();
        return hosts.stream()
                .filter(host -> host.nodeId() == 0 || voters.contains(host.nodeId()))
                .allMatch(host -> metadataIndexOf(host) >= index);
    }

    private long metadataIndexOf(Host host) {
        Ranges ranges = host.ranges();
        if (ranges == null) {
            return 0;
        }
        var replicas = ranges.replicas();
        if (!world.simulator().runUntil(replicas::isDone, Duration.ofSeconds(1))
                || replicas.isCompletedExceptionally()) {
            return 0;
        }
        return replicas.resultNow().stream()
                .filter(replica -> replica.route().range().id() == METADATA_RANGE)
                .mapToLong(replica -> replica.appliedIndex())
                .sum();
    }
}
