package io.stillframe.sim.cluster;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Two clusters, each with faults of its own, fail over to each other again and again. See {@link Failback}. */
public final class RejoinScenario {
    private static final Duration FAULTY_PERIOD = Duration.ofSeconds(60);

    private final Simulator simulator;
    private final List<ReplicaCheck> replicas = new ArrayList<>();
    private final List<Runnable> faults = new ArrayList<>();
    private boolean healed;

    public RejoinScenario(Simulator simulator) {
        this.simulator = simulator;
    }

    public void run() {
        World world = World.choose(simulator, Set.of(Extra.STANDBY));
        Failback.Site former = form(world);
        Failback.Site successor = form(world.standby());
        if (simulator.chance(0.6)) {
            former.terminal()
                    .call(new ScheduleCalls.CreateSchedule(
                            1, Schedules.URI, null, "*/30 * * * * *", null, 0, false, true, Pace.USUAL, false));
        }
        Failback.write(former);
        Failback.backUp(former, false);
        JobInfo standby = successor
                .terminal()
                .call(new JobCalls.StartStandby(
                        new JobCalls.StartRestore(1, Schedules.URI, null, JobCalls.NEWEST, Key.EMPTY)));
        successor.terminal().call(new JobCalls.PromoteJob(standby.job(), false));
        long forkedAt = Failback.await(
                        successor, standby, shown -> shown.state().isFinal())
                .asOf();
        faults.forEach(Runnable::run);
        do {
            forkedAt = new Failback(former, successor, forkedAt, () -> healed).play();
            Failback.Site promoted = former;
            former = successor;
            successor = promoted;
        } while (!healed);
        replicas.forEach(ReplicaCheck::awaitAgreement);
        replicas.forEach(ReplicaCheck::requireNoMismatchFound);
    }

    private Failback.Site form(World world) {
        simulator.log(world.shape()::toString);
        List<Host> hosts = world.shape().hosts().stream()
                .map(name -> new Host(world, name))
                .toList();
        Terminal terminal = new Terminal(world);
        terminal.call(new Admin.Init());
        world.shape().settings().forEach((name, value) -> terminal.call(new Admin.SetSetting(name, value)));
        replicas.add(new ReplicaCheck(world, terminal, hosts));
        replicas.getLast().awaitAgreement();
        faults.add(() -> {
            Nemesis nemesis = new Nemesis(world, terminal, hosts, List.of());
            Reshaper reshaper = new Reshaper(world, terminal, nemesis);
            simulator.after(FAULTY_PERIOD.toNanos(), () -> {
                nemesis.heal();
                reshaper.stop();
                healed = true;
            });
        });
        return new Failback.Site(world, terminal);
    }
}
