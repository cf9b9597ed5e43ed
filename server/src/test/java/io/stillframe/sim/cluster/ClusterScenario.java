package io.stillframe.sim.cluster;

import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.sim.Simulator;
import io.stillframe.storage.Store;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Forms a cluster, and runs users, backups, restores and range changes through faults. Then heals it, and judges. */
public final class ClusterScenario {
    private static final Duration FAULTY_PERIOD = Duration.ofSeconds(20);

    private final Simulator simulator;
    private final World world;
    private final List<Host> hosts;
    private final Terminal terminal;
    private final ReplicaCheck replicas;
    private boolean healed;

    public ClusterScenario(Simulator simulator) {
        this.simulator = simulator;
        world = World.choose(simulator);
        simulator.log(world.shape()::toString);
        hosts = world.shape().hosts().stream()
                .map(name -> new Host(world, name))
                .toList();
        terminal = new Terminal(world);
        replicas = new ReplicaCheck(world, terminal, hosts);
    }

    public void run() {
        try {
            play();
        } catch (AssertionError fault) {
            hosts.forEach(Host::logState);
            simulator.runFor(Duration.ofMillis(20));
            throw fault;
        }
    }

    private void play() {
        form();
        Optional<Schedules> schedules =
                simulator.chance(0.5) ? Optional.of(new Schedules(world, terminal, hosts)) : Optional.empty();
        List<User> users = IntStream.rangeClosed(1, world.shape().users())
                .mapToObj(number -> new User(world, "user" + number))
                .toList();
        User.introduce(users);
        Nemesis nemesis = new Nemesis(world, terminal, hosts, users);
        nemesis.beforeEachClockJump(() -> schedules.ifPresent(Schedules::onClockJump));
        Reshaper reshaper = new Reshaper(world, terminal, nemesis);
        Prober prober = new Prober(world, hosts);
        Operator operator = new Operator(world, terminal, nemesis);
        WholeCheck wholeCheck = new WholeCheck(world, terminal, hosts);
        simulator.after(FAULTY_PERIOD.toNanos(), () -> {
            nemesis.heal();
            wholeCheck.begin();
            reshaper.stop();
            prober.stopReading();
            users.forEach(User::stop);
            healed = true;
        });
        while (!healed) {
            operator.doSomething();
        }
        simulator.await(
                "every request to end", Terminal.PATIENCE, () -> users.stream().allMatch(User::isIdle));
        wholeCheck.awaitEnd();
        requireService();
        schedules.ifPresent(Schedules::finish);
        operator.finish();
        restartEveryNode();
        replicas.requireNoMismatchFound();
        world.history().check(Keyspace.CLIENT_SPANS);
    }

    private void form() {
        terminal.call(new Admin.Init());
        world.shape().settings().forEach((name, value) -> terminal.call(new Admin.SetSetting(name, value)));
        replicas.awaitAgreement();
        simulator.log(() -> "FORMED");
    }

    /** Each must open whatever it has stored, and then agree with the others. */
    private void restartEveryNode() {
        for (Host host : hosts) {
            Store store = host.disk().store();
            if (host.process().isAlive() && store != null) {
                store.flush();
            }
            host.process().kill();
        }
        simulator.after(0, () -> hosts.forEach(Host::startIfDown));
        requireService();
    }

    private void requireService() {
        for (Key key : world.keys().all) {
            terminal.await("a read of " + key, client -> client.get(key));
        }
        replicas.awaitAgreement();
    }
}
