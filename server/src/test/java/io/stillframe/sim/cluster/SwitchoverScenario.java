package io.stillframe.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.Archive;
import io.stillframe.archive.chain.Chain;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.switchover.Switchover;
import io.stillframe.backup.switchover.Switchover.Step;
import io.stillframe.client.ClientOptions;
import io.stillframe.client.ScanPage;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.FindSuccessor;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Now;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import io.stillframe.sim.SimMachine;
import io.stillframe.sim.SimNetwork;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Two clusters switch over and back under traffic. Some party is struck as some step begins, and the operator repeats the command. */
public final class SwitchoverScenario {
    private static final int COMMANDS_MAX = 12;
    private static final Duration CALM_PAUSE_MAX = Duration.ofMillis(1500);

    private enum Weather {
        CALM,
        AMBUSHES,
        /** The usual faults of both clusters come on top. */
        STORM
    }

    private enum Blow {
        COMMAND_KILLED,
        COMMAND_FROZEN,
        COMMAND_CUT_OFF,
        LEADER_KILLED,
        LEADER_FROZEN,
        NODE_KILLED,
        NODE_FROZEN,
        CLUSTER_KILLED,
        CONNECTIONS_BROKEN,
        /** A client's writes are applied, and it hears nothing. */
        ANSWERS_HELD,
        /** They arrive late, perhaps after the way back. */
        REQUESTS_HELD
    }

    private final class Site {
        final World world;
        final List<Host> hosts;
        final Terminal terminal;
        final ReplicaCheck replicas;

        Site(World world, Call<Admin.Formed> init) {
            this.world = world;
            simulator.log(world.shape()::toString);
            hosts = world.shape().hosts().stream()
                    .map(name -> new Host(world, name))
                    .toList();
            terminal = new Terminal(world);
            replicas = new ReplicaCheck(world, terminal, hosts);
            terminal.call(init);
            Map<String, String> settings = new TreeMap<>(world.shape().settings());
            // The changes since the standby's time must be retained, and the first load must end.
            settings.putAll(Map.of("history.retention", "4h", "export.rate", "unlimited", "restore.rate", "unlimited"));
            settings.forEach((name, value) -> terminal.call(new Admin.SetSetting(name, value)));
            replicas.awaitAgreement();
        }

        Admin.Status status() {
            return terminal.call(new Admin.GetStatus());
        }

        List<ScheduleCalls.ScheduleInfo> schedules() {
            return terminal.call(new ScheduleCalls.ListSchedules()).schedules();
        }

        Host leader(int id) {
            return hosts.stream()
                    .filter(host -> host.nodeId() == id)
                    .findFirst()
                    .orElse(hosts.getFirst());
        }
    }

    private final Simulator simulator;
    private final Weather weather;
    private final SimMachine desk;
    private final Payers payers;
    private final List<Runnable> calming = new ArrayList<>();
    private Site source;
    private Site standby;

    public SwitchoverScenario(Simulator simulator) {
        this.simulator = simulator;
        weather = simulator.pick(
                List.of(Weather.CALM, Weather.AMBUSHES, Weather.AMBUSHES, Weather.AMBUSHES, Weather.STORM));
        simulator.log(weather::toString);
        desk = simulator.newMachine("desk");
        source = new Site(World.choose(simulator), new Admin.Init());
        payers = new Payers(source.world);
        startPayers("first", source);
        beginBackups();
        boolean gated = simulator.chance(0.5);
        standby = new Site(source.world.standby(), gated ? new Admin.InitForRestore() : new Admin.Init());
        JobInfo job = standby.terminal.call(
                gated
                        ? new JobCalls.RestoreCluster(1, Schedules.URI, null, JobCalls.NEWEST, null, true)
                        : new JobCalls.StartStandby(
                                new JobCalls.StartRestore(1, Schedules.URI, null, JobCalls.NEWEST, Key.EMPTY)));
        await(
                "the standby's first load",
                () -> standby.terminal.call(new JobCalls.ShowJob(job.job())).lagSeconds() != null);
        standby.terminal.shutCheck.expectShut();
    }

    public void run() {
        for (Site site : List.of(source, standby)) {
            payers.add(
                    "tied-" + site.world.shape().hostPrefix(),
                    ClientOptions.of(site.world.shape().addresses())
                            .withCluster(site.status().clusterId()),
                    Duration.ofMillis(300));
            Nemesis nemesis = new Nemesis(site.world, site.terminal, site.hosts, List.of());
            if (weather != Weather.STORM) {
                nemesis.heal();
            }
            Reshaper reshaper = new Reshaper(site.world, site.terminal, nemesis);
            calming.add(nemesis::heal);
            calming.add(reshaper::stop);
        }
        simulator.after(Duration.ofSeconds(40).toNanos(), () -> calming.forEach(Runnable::run));
        int switches = simulator.random().nextInt(2, 5);
        while (switches-- > 0 && switchOver()) {
            simulator.runFor(Duration.ofNanos(simulator.between(Duration.ofMillis(10), Duration.ofSeconds(10))));
        }
        calming.forEach(Runnable::run);
        payers.stop();
        if (weather == Weather.CALM) {
            // Some shapes have room for only a request or two, which any backlog overloads.
            boolean cramped = Stream.of(source, standby)
                    .anyMatch(site -> site.world.shape().requestBytes() < 1 << 20);
            assertThat(payers.failures)
                    .as("the requests that failed")
                    .allMatch(failure -> cramped && failure.startsWith("OVERLOADED"));
        }
        outlastProbation();
        ScanPage all = source.terminal.scanUnlessClosed().orElseThrow();
        payers.check(all);
        long now = source.terminal.call(new Now()).timestamp();
        await(
                "the standby to follow its source's backups",
                () -> standby.terminal.call(new JobCalls.ListJobs()).jobs().stream()
                        .anyMatch(job -> job.lagSeconds() != null && job.asOf() >= now));
        checkNewestBackup(all);
        for (Site site : List.of(source, standby)) {
            site.replicas.requireNoMismatchFound();
        }
    }

    /** After a power cut with wrong clocks, keys that may have expired are refused for up to ten minutes. */
    private void outlastProbation() {
        long deadline = simulator.nowNanos() + Duration.ofMinutes(11).toNanos();
        while (simulator.nowNanos() < deadline
                && Stream.of(source, standby)
                        .flatMap(site -> site.hosts.stream())
                        .flatMap(host -> Stream.ofNullable(host.ranges()))
                        .anyMatch(ranges -> ranges.timelines().clock().mayLag())) {
            simulator.runFor(Duration.ofSeconds(5));
        }
    }

    /** The collection is one history, so its newest state needs no cluster's name. */
    private void checkNewestBackup(ScanPage live) {
        Archive archive = Backups.openCopyOf(source.world.scheduleDestination());
        Chain chain = archive.chain(null);
        List<Version> saved = new ArrayList<>();
        archive.scan(chain, Span.ALL).forEachRemaining(saved::add);
        Function<List<Version>, List<Version>> contents = rows -> rows.stream()
                .filter(row -> !Version.hasExpired(row.expires(), chain.asOf()))
                .map(row -> new Version(row.key(), 0, row.value(), row.expires()))
                .toList();
        assertThat(contents.apply(saved)).as("the newest backup").isEqualTo(contents.apply(live.rows()));
    }

    private void startPayers(String name, Site site) {
        ClientOptions options = ClientOptions.of(site.world.shape().addresses());
        payers.add(name + "-busy", options, Duration.ofMillis(simulator.pick(List.of(60, 200))));
        payers.add(name + "-idle", options, Duration.ofMillis(simulator.pick(List.of(300, 8000))));
    }

    private void beginBackups() {
        boolean continuous = simulator.chance(0.7);
        source.terminal.call(new ScheduleCalls.CreateSchedule(
                1,
                Schedules.URI,
                null,
                "@daily",
                continuous ? null : "*/20 * * * * *",
                0,
                false,
                continuous,
                Pace.USUAL,
                false));
        await("the first full", () -> source.schedules().getFirst().lastSuccess() > 0);
    }

    /** Returns false if the faults have set the clusters' times too far apart. */
    private boolean switchOver() {
        for (int commands = 0; commands < COMMANDS_MAX; commands++) {
            SimProcess process = desk.start();
            CompletableFuture<Switchover.Result> result = Switchover.run(
                    process,
                    process.newLoop("command"),
                    source.world.shape().addresses(),
                    standby.world.shape().addresses(),
                    weather == Weather.CALM || commands > 2 ? this::note : ambush(process));
            simulator.await("the command", Duration.ofMinutes(5), () -> result.isDone() || !process.isAlive());
            process.kill();
            if (result.state() == Future.State.SUCCESS) {
                onSwitched(result.resultNow());
                return true;
            }
            if (result.isDone()) {
                Throwable failure = result.exceptionNow();
                simulator.log(() -> "SWITCHOVER failed: " + Futures.messageOf(failure));
                if (weather == Weather.STORM && Futures.messageOf(failure).contains("Set the clocks")) {
                    simulator.count("refusals for the clocks");
                    return false;
                }
                boolean excused =
                        weather == Weather.STORM || (weather == Weather.AMBUSHES && Futures.isTransient(failure));
                if (!excused || !(Futures.unwrap(failure) instanceof StillframeException)) {
                    throw new AssertionError("The switchover failed: " + Futures.messageOf(failure), failure);
                }
                simulator.count("commands that failed");
                simulator.runFor(Duration.ofSeconds(3));
            } else if (simulator.chance(0.5)) {
                leaveCutOff();
            }
        }
        throw new AssertionError("No progress: the switchover does not end");
    }

    /** Left alone, the source either serves again, or says what to do. */
    private void leaveCutOff() {
        simulator.runFor(Duration.ofSeconds(10));
        if (source.terminal.call(new FindSuccessor()).closedBecause() == null) {
            source.terminal.await("a read of the source", client -> client.get(Key.of("any")));
            simulator.count("sources that went on by themselves");
        } else {
            List<String> warnings = source.status().warnings();
            boolean follows = source.terminal.call(new JobCalls.ListJobs()).jobs().stream()
                    .anyMatch(
                            job -> job.kind() == JobKind.RESTORE && !job.state().isFinal());
            assertThat(follows || warnings.stream().anyMatch(warning -> warning.contains("stillframe switchover --to")))
                    .as("whether %s names the step", warnings)
                    .isTrue();
            simulator.count("sources that stayed closed");
        }
    }

    private void onSwitched(Switchover.Result result) {
        simulator.log(() -> "SWITCHOVER " + result);
        simulator.count("switchovers");
        payers.onSwitched(result.asOf());
        if (weather == Weather.CALM && simulator.counts().get("knobs turned") == null) {
            assertThat(result.pauseSeconds()).isLessThan(CALM_PAUSE_MAX.toMillis() / 1e3);
        }
        Site former = source;
        source = standby;
        standby = former;
        assertThat(source.schedules()).singleElement().matches(schedule -> !schedule.paused(), "is running");
        simulator.count(
                source.schedules().getFirst().borrowed() == null ? "take-overs without a loan" : "borrowed fulls");
        assertThat(standby.schedules()).singleElement().matches(ScheduleCalls.ScheduleInfo::paused, "is paused");
    }

    private void note(Step step) {
        simulator.log(() -> "SWITCHOVER " + step);
        if (step == Step.OPENING) {
            source.terminal.shutCheck.expectShut();
            standby.terminal.shutCheck.mayOpen();
        }
    }

    private Consumer<Step> ambush(SimProcess command) {
        Step at = simulator.chance(0.5)
                ? simulator.pick(List.of(Step.values()))
                : simulator.pick(List.of(Step.PAUSING, Step.RELAYING_THE_REST, Step.COMMITTING, Step.OPENING));
        Blow blow = simulator.chance(0.25) ? Blow.COMMAND_KILLED : simulator.pick(List.of(Blow.values()));
        Site site = simulator.chance(0.5) || blow.compareTo(Blow.ANSWERS_HELD) >= 0 ? source : standby;
        String role = site == source ? "source" : "standby";
        Host leader = site.leader(site.status().metaLeader());
        AtomicBoolean struck = new AtomicBoolean();
        return step -> {
            note(step);
            if (step == at && !struck.getAndSet(true)) {
                simulator.count("blows at " + at);
                simulator.count("blows: " + blow);
                simulator.after(simulator.between(Duration.ofNanos(10_000), Duration.ofMillis(60)), () -> {
                    simulator.log(() -> "FAULT " + blow + " at the " + role);
                    strike(blow, command, site, leader);
                });
            }
        };
    }

    private void strike(Blow blow, SimProcess command, Site site, Host leader) {
        long nanos = simulator.between(Duration.ofMillis(300), Duration.ofSeconds(12));
        Host any = simulator.pick(site.hosts);
        SimNetwork network = simulator.network();
        switch (blow) {
            case COMMAND_KILLED -> command.kill();
            case COMMAND_FROZEN -> command.pause(nanos);
            case COMMAND_CUT_OFF -> site.hosts.forEach(host -> network.block(desk, host.machine));
            case LEADER_KILLED -> leader.process().kill();
            case LEADER_FROZEN -> leader.process().pause(nanos);
            case NODE_KILLED -> any.process().cutPower();
            case NODE_FROZEN -> any.process().pause(nanos);
            case CLUSTER_KILLED -> site.hosts.forEach(host -> host.process().kill());
            case CONNECTIONS_BROKEN -> network.breakConnections(1);
            case ANSWERS_HELD ->
                site.hosts.forEach(host -> payers.machines.forEach(payer -> network.block(host.machine, payer)));
            case REQUESTS_HELD -> payers.machines.forEach(payer -> network.block(payer, any.machine));
        }
        simulator.after(nanos, network::heal);
    }

    private void await(String what, BooleanSupplier condition) {
        long deadline = simulator.nowNanos() + Terminal.PATIENCE.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(simulator.nowNanos())
                    .as("No progress: the wait for %s", what)
                    .isLessThan(deadline);
            simulator.runFor(Duration.ofMillis(300));
        }
    }
}
