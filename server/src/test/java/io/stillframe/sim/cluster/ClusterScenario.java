package io.stillframe.sim.cluster;

import io.stillframe.meta.Admin;
import io.stillframe.sim.Simulator;
import io.stillframe.storage.Store;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Forms a cluster, and runs users, backups, restores and range changes through faults. Then heals it, and judges. */
public final class ClusterScenario {
    private final Simulator simulator;
    private final boolean zoned;
    private final Duration faultyPeriod;
    private final World world;
    private final List<Host> hosts;
    private final Terminal terminal;
    private final ReplicaCheck replicas;
    private boolean healed;

    /** With {@code zoned}, the hosts are spread over zones, and suffer {@link Outages} too. */
    public ClusterScenario(Simulator simulator, boolean zoned, Extra... certain) {
        this(simulator, zoned, Extra.choose(simulator, List.of(certain)), Duration.ofSeconds(20));
    }

    /** One whose seed draws any features together. Its faults last longer, since the operator has more to do. */
    public static ClusterScenario free(Simulator simulator) {
        return new ClusterScenario(simulator, false, Extra.chooseFreely(simulator), Duration.ofSeconds(35));
    }

    private ClusterScenario(Simulator simulator, boolean zoned, Set<Extra> extras, Duration faultyPeriod) {
        this.faultyPeriod = faultyPeriod;
        this.simulator = simulator;
        this.zoned = zoned;
        world = World.choose(simulator, extras);
        simulator.log(world.shape()::toString);
        List<String> names = world.shape().hosts();
        int zones = zoned ? simulator.pick(List.of(2, 3, 3, 3, 4)) : 0;
        hosts = IntStream.range(0, names.size())
                .mapToObj(i -> new Host(world, names.get(i), zoned ? "zone" + i % zones : ""))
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
        if (world.shape().retention().toSeconds() < 5 && simulator.chance(0.2)) {
            new DeletionPlot(world, terminal, hosts).play();
        }
        Optional<Schedules> schedules = world.shape().has(Extra.SCHEDULE) || simulator.chance(0.5)
                ? Optional.of(new Schedules(world, terminal, hosts))
                : Optional.empty();
        List<Application> users = Application.startAll(world);
        Nemesis nemesis = new Nemesis(world, terminal, hosts, users);
        Optional<Upgrade> upgrade = world.shape().has(Extra.UPGRADE)
                ? Optional.of(new Upgrade(world, hosts, terminal, faultyPeriod))
                : Optional.empty();
        Optional<Outages> outages = zoned ? Optional.of(new Outages(simulator, terminal, hosts)) : Optional.empty();
        nemesis.beforeEachClockJump(() -> {
            schedules.ifPresent(Schedules::onClockJump);
            outages.ifPresent(Outages::onClockJump);
        });
        Reshaper reshaper = new Reshaper(world, terminal, nemesis);
        Misreader misreader = new Misreader(world, terminal, nemesis.unsound());
        List<FeedConsumer> consumers = FeedConsumer.startAll(world);
        Prober prober = new Prober(world, hosts);
        if (world.shape().has(Extra.FALSE_ALARMS)) {
            new FalseAlarms(simulator, hosts, () -> healed);
        }
        Operator operator = new Operator(world, terminal, nemesis);
        WholeCheck wholeCheck = new WholeCheck(world, terminal, hosts);
        List<Activity> activities = new ArrayList<>();
        simulator.after(faultyPeriod.toNanos(), () -> {
            outages.ifPresent(Outages::end);
            nemesis.heal();
            activities.forEach(Activity::heal);
            wholeCheck.begin();
            reshaper.stop();
            misreader.stop(hosts);
            prober.stopReading();
            users.forEach(Application::stop);
            healed = true;
        });
        // A start may wait for the network, so the healing is due before any.
        for (Extra extra : world.shape().extras()) {
            extra.start(new Activity.Stage(world, terminal, hosts, nemesis.unsound(), operator))
                    .ifPresent(activity -> {
                        activities.add(activity);
                        if (healed) {
                            activity.heal();
                        }
                    });
        }
        while (!healed) {
            operator.doSomething(
                    activities.stream().flatMap(each -> each.chores().stream()).toList());
        }
        simulator.await(
                "every request to end", Terminal.PATIENCE, () -> users.stream().allMatch(Application::isIdle));
        wholeCheck.awaitEnd();
        requireService();
        activities.forEach(Activity::settle);
        if (upgrade.isPresent()) {
            upgrade.get().finish();
            requireService();
        }
        outages.ifPresent(Outages::requireRightTime);
        schedules.ifPresent(Schedules::finish);
        activities.forEach(Activity::finish);
        operator.finish();
        consumers.forEach(consumer -> consumer.finish(terminal, consumers));
        misreader.requireEqualHashes(hosts);
        Bank.requireNothingUnfinished(world, hosts);
        restartEveryNode();
        if (zoned) {
            new ShortAbsences(world, terminal, hosts).play();
            requireService();
        }
        misreader.requireNoOtherMismatchFound();
        world.history().check(Keyspace.CLIENT_SPANS);
        Bank.requireBalanced(world);
        activities.forEach(Activity::afterwards);
    }

    private void form() {
        terminal.call(new Admin.Init());
        world.shape().settings().forEach((name, value) -> terminal.call(new Admin.SetSetting(name, value)));
        replicas.awaitAgreement();
        Bank.spread(world, terminal);
        Tenant.spread(world, terminal);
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
        replicas.awaitReads();
        replicas.awaitAgreement();
    }
}
