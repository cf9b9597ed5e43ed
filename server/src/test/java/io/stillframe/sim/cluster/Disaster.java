package io.stillframe.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.api.RepairCalls.RepairRanges;
import io.stillframe.backup.api.RepairCalls.RepairReport;
import io.stillframe.client.AsyncClient;
import io.stillframe.meta.Admin;
import io.stillframe.meta.NodeStatus;
import io.stillframe.runtime.Futures;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Loses hosts for good, repairs the ranges as an operator would while the other hosts crash, and replaces the lost ones. */
final class Disaster {
    private static final Duration REPAIR_PATIENCE = Duration.ofMinutes(3);

    /** For so long an operator lets the nodes try to end a probation by themselves. */
    private static final Duration PROBATION_PATIENCE = Duration.ofSeconds(45);

    final List<Host> victims = new ArrayList<>();
    final List<Integer> lost = new ArrayList<>();

    private final Simulator simulator;
    private final Terminal terminal;
    private final List<Host> hosts;
    private boolean hasSlowClocks;
    private boolean showClusterTime;
    private boolean hasSetClocks;
    private boolean hasAcceptedSlowClocks;

    Disaster(Simulator simulator, Terminal terminal, List<Host> hosts) {
        this.simulator = simulator;
        this.terminal = terminal;
        this.hosts = hosts;
    }

    /** From now on the repair may be refused for its clocks. */
    void expectSlowClocks() {
        hasSlowClocks = true;
    }

    /** The manual's first step. The faults have left them wrong, and may have taken cluster time ahead or left it behind. */
    void setClocksToClusterTime() {
        showClusterTime = true;
        long now = terminal.await("the time", AsyncClient::now);
        hosts.forEach(host -> host.machine.stepWall(Duration.ofNanos(now - host.machine.wallNanos())));
    }

    void giveUp(Host host) {
        simulator.log(() -> "LOST " + host.machine + ", node " + host.nodeId());
        host.expectRemoval();
        lost.add(host.nodeId());
    }

    void destroy(Host host) {
        host.process().cutPower();
        host.keepDown();
    }

    List<Host> survivors() {
        return hosts.stream().filter(host -> !victims.contains(host)).toList();
    }

    void maybeCrash(Host host) {
        switch (simulator.random().nextInt(3)) {
            case 0 -> host.process().kill();
            case 1 -> host.process().cutPower();
            default -> host.process().pause(simulator.between(Duration.ofMillis(50), Duration.ofSeconds(4)));
        }
    }

    RepairReport repair(RepairRanges first, boolean mayLoseMore) {
        RepairRanges request = first;
        int faultsLeft = first.destroyed() ? simulator.pick(List.of(0, 1, 3)) : 0;
        long deadline = simulator.nowNanos() + REPAIR_PATIENCE.toNanos();
        long nextHelpNanos = simulator.nowNanos() + PROBATION_PATIENCE.toNanos();
        String state = "";
        while (simulator.nowNanos() < deadline) {
            if (simulator.chance(0.3)) {
                terminal.sendTo(simulator.pick(survivors()).address, request);
            }
            CompletableFuture<RepairReport> answer = terminal.sendTo(simulator.pick(survivors()).address, request);
            simulator.await("an answer", Terminal.PATIENCE, answer::isDone);
            state = answer.isCompletedExceptionally()
                    ? Futures.messageOf(answer.exceptionNow())
                    : answer.resultNow().toString();
            simulator.log(("REPAIR " + state)::toString);
            if (answer.isCompletedExceptionally()) {
                request = Futures.isTransient(answer.exceptionNow()) ? request : heed(state, request);
            } else if (answer.resultNow().waitingFor() == null) {
                return answer.resultNow();
            } else if (answer.resultNow().waitSeconds() > 0) {
                simulator.runFor(Duration.ofSeconds(answer.resultNow().waitSeconds() - 1));
                deadline = simulator.nowNanos() + REPAIR_PATIENCE.toNanos();
            } else if (state.contains("take up the outage") && simulator.nowNanos() > nextHelpNanos) {
                if (showClusterTime) {
                    acceptUnvouchedClocks();
                } else {
                    nextHelpNanos = simulator.nowNanos() + PROBATION_PATIENCE.toNanos();
                    endProbation();
                }
            } else if (mayLoseMore && faultsLeft > 1 && state.contains("to build") && simulator.chance(0.5)) {
                faultsLeft = 0;
                loseAnother();
            } else if (faultsLeft > 0 && simulator.chance(0.4)) {
                faultsLeft--;
                simulator.count("interruptions");
                Host host = simulator.pick(survivors());
                simulator.after(
                        simulator.between(Duration.ofNanos(100_000), Duration.ofMillis(500)), () -> maybeCrash(host));
            }
            simulator.runFor(Duration.ofMillis(200));
        }
        throw new AssertionError("No progress: the repair stays at " + state);
    }

    /** The report is in the metadata group, so that must keep its majority. */
    private void loseAnother() {
        List<Integer> voters = terminal.call(new Admin.GetStatus()).metaVoters();
        Host host = simulator.pick(survivors());
        if (survivors().size() > 3
                && 2
                                * voters.stream()
                                        .filter(voter -> voter != host.nodeId() && !lost.contains(voter))
                                        .count()
                        > voters.size()) {
            simulator.count("losses during a repair");
            victims.add(host);
            giveUp(host);
            destroy(host);
        }
    }

    /**
     * No time service vouches for a slow clock. The operator first takes it for right, and sets it only if that does not help.
     * Clocks that are right get no help.
     */
    private void endProbation() {
        if (!hasSlowClocks || hasSetClocks) {
            return;
        }
        if (hasAcceptedSlowClocks) {
            simulator.count("probations that ended with the clocks being set");
            setClocks();
        } else {
            simulator.count("slow clocks accepted");
            hasAcceptedSlowClocks = true;
            terminal.sendTo(simulator.pick(survivors()).address, new Admin.AcceptClocks());
        }
    }

    /** Cluster time need not be the true time, so clocks that were set to it may have no time service behind them. */
    private void acceptUnvouchedClocks() {
        if (survivors().stream().noneMatch(host -> host.machine.isSynchronised())) {
            simulator.count("clocks accepted that no time service vouches for");
            survivors().stream()
                    .filter(Host::knowsProbations)
                    .findFirst()
                    .ifPresent(host -> terminal.sendTo(host.address, new Admin.AcceptClocks()));
        }
    }

    private void setClocks() {
        hasSetClocks = true;
        survivors().forEach(host -> host.machine.setWallError(Duration.ZERO));
    }

    /** Does as a refusal says. */
    private RepairRanges heed(String refusal, RepairRanges last) {
        if (hasSlowClocks && refusal.contains("Set the clocks")) {
            simulator.count("refusals: wrong clocks");
            setClocks();
            if (refusal.contains("clock accept")) {
                terminal.sendTo(simulator.pick(survivors()).address, new Admin.AcceptClocks());
            }
            return last;
        }
        String option = Stream.of("pass --destroyed", "pass --accept-empty", "the schedules are unknown")
                .filter(refusal::contains)
                .findFirst()
                .orElseThrow(() -> new AssertionError("The repair was refused for no good reason: " + refusal));
        simulator.count("refusals: " + option);
        if (option.contains("destroyed")) {
            victims.forEach(this::destroy);
        }
        assertThat(option.contains("empty") && !last.withoutBackup())
                .as("whether the backups were overlooked")
                .isFalse();
        return new RepairRanges(
                lost,
                option.contains("schedules") ? Schedules.URI : last.from(),
                null,
                last.withoutBackup(),
                last.acceptEmpty() || option.contains("empty"),
                last.destroyed() || option.contains("destroyed"),
                false,
                last.stoppedBy(),
                false);
    }

    /** The lost nodes start on their old disks. Once they hear of their removal, their machines join with empty ones. */
    void bringBack() {
        simulator.runFor(Duration.ofMillis(simulator.random().nextInt(6000)));
        simulator.network().heal();
        victims.forEach(Host::letStart);
        terminal.call(new Admin.SetSetting("replication.dead-after", "5s"));
        awaitHealth();
        if (simulator.chance(0.3)) {
            hosts.forEach(host -> host.process().kill());
            awaitHealth();
        }
    }

    void awaitHealth() {
        long deadline = simulator.nowNanos() + Terminal.PATIENCE.toNanos();
        while (true) {
            Admin.Status status = terminal.call(new Admin.GetStatus());
            if (status.underReplicatedRanges() == 0
                    && status.nodes().stream().filter(NodeStatus::live).count() == hosts.size()) {
                return;
            }
            assertThat(simulator.nowNanos())
                    .as("No progress: the time at which it is still %s", status)
                    .isLessThan(deadline);
            simulator.runFor(Duration.ofMillis(500));
        }
    }
}
