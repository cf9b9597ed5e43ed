package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static io.stillframe.backup.TestCluster.key;
import static io.stillframe.backup.api.JobCalls.NEWEST;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stillframe.access.User;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.backup.ConfigurationModel.Rights;
import io.stillframe.backup.ConfigurationModel.Timetable;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.RecoveryCalls;
import io.stillframe.backup.api.RejoinCalls;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleCalls.ScheduleInfo;
import io.stillframe.backup.api.ScheduleOptions;
import io.stillframe.backup.switchover.Switchover;
import io.stillframe.backup.switchover.Switchover.Step;
import io.stillframe.client.AsyncClient;
import io.stillframe.meta.Admin;
import io.stillframe.meta.UserCalls;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import io.stillframe.sim.SimMachine;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Two or three clusters change roles in every way, while an operator changes their configuration, and metadata leaders are killed.
 * After each step every cluster must agree with its {@link ConfigurationModel}, and only the source may serve.
 */
public final class InheritanceScenario {
    private static final Duration PATIENCE = Duration.ofMinutes(5);
    private static final int COMMANDS_MAX = 5;
    private static final Key KEY = key(0);
    private static final List<String> OTHER_URIS = List.of("/second", "/third");
    private static final List<Duration> KEEPS =
            List.of(Duration.ofDays(400), Duration.ofDays(500), Duration.ofDays(600));
    private static final Map<String, List<String>> SETTINGS = new TreeMap<>(Map.of(
            "history.retention", List.of("5h", "9h", "20h"),
            "history.max-hold", List.of("60h", "96h"),
            "export.rate", List.of("50MiB", "100MiB"),
            "restore.rate", List.of("60MiB", "120MiB")));

    private enum Move {
        SET_ON_SOURCE,
        SET_ON_STANDBY,
        CHANGE_SCHEDULE,
        CHANGE_USER,
        USER_ON_STANDBY,
        RESTORE_A_PREFIX,
        SWITCH_OVER,
        SWITCH_OVER_WITHOUT_BACKUPS,
        CUT_OFF_AND_REPEAT,
        CUT_OFF_AND_GIVE_UP,
        FAIL_OVER,
        DRILL,
        CANCEL_AND_FOLLOW,
        FORM_ANEW
    }

    private static final class Site {
        final TestCluster cluster;
        final ConfigurationModel model = new ConfigurationModel();
        final String id;

        /** Unlike the cluster's own, it follows no successor. */
        AsyncClient client;

        long job;

        Site(TestCluster cluster) {
            this.cluster = cluster;
            id = cluster.status().clusterId();
            client = newClient();
        }

        AsyncClient newClient() {
            return cluster.newClient(options -> options.withCluster(id));
        }
    }

    private final Simulator simulator;
    private final SimMachine desk;
    private final Map<String, MemoryDestination> places = new TreeMap<>();
    private final List<Site> standbys = new ArrayList<>();
    private final List<String> names = new ArrayList<>(List.of("ann", "bob", "cat"));
    private Site source;
    private byte writes;
    private int killsDue;

    public InheritanceScenario(Simulator simulator) {
        this.simulator = simulator;
        desk = simulator.newMachine("desk");
        source = form("a");
    }

    public void run() {
        write();
        addSchedule(URI);
        Stream.of("b", "c").limit(simulator.random().nextInt(1, 3)).forEach(name -> standbys.add(form(name)));
        standbys.forEach(this::follow);
        for (int steps = simulator.random().nextInt(10, 25); steps > 0; steps--) {
            Move move = simulator.pick(List.of(Move.values())
                    .subList(0, simulator.chance(0.3) ? Move.SWITCH_OVER.ordinal() : Move.values().length));
            simulator.log(() -> "STEP " + move);
            simulator.count("steps: " + move);
            make(move, simulator.pick(standbys));
            simulator.await("the kills", PATIENCE, () -> killsDue == 0);
            check(source, true, move);
            standbys.forEach(standby -> check(standby, false, move));
        }
        catchUp();
    }

    private void make(Move move, Site standby) {
        switch (move) {
            case SET_ON_SOURCE -> set(source);
            case SET_ON_STANDBY -> set(standby);
            case CHANGE_SCHEDULE -> changeSchedule();
            case CHANGE_USER -> changeUser();
            case USER_ON_STANDBY -> setUser(standby, simulator.pick(names));
            case RESTORE_A_PREFIX -> restorePrefix();
            case SWITCH_OVER -> {
                catchUp();
                maybeKillLeader(simulator.chance(0.5) ? source : standby, Duration.ofMillis(600));
                switchOver(standby);
            }
            case SWITCH_OVER_WITHOUT_BACKUPS -> {
                catchUp();
                setPaused(URI, true);
                simulator.runFor(Duration.ofSeconds(4));
                write();
                switchOver(standby);
                setPaused(URI, false);
            }
            case CUT_OFF_AND_REPEAT -> {
                cutOff(standby, simulator.pick(List.of(Step.values())));
                simulator.runFor(Duration.ofNanos(simulator.between(Duration.ofMillis(1), Duration.ofSeconds(15))));
                switchOver(standby);
            }
            case CUT_OFF_AND_GIVE_UP -> giveUp(standby);
            case FAIL_OVER -> failOver(standby);
            case DRILL -> {
                catchUp();
                promote(standby, true);
                check(standby, true, move);
                standby.cluster.await(() -> standby.client.delete(KEY));
                standby.model.standDown();
                follow(standby);
            }
            case CANCEL_AND_FOLLOW -> {
                standby.cluster.ended(standby.cluster.call(new JobCalls.CancelJob(standby.job)));
                follow(standby);
            }
            case FORM_ANEW -> {
                Site fresh = new Site(standby.cluster.replace(new Admin.InitForRestore()));
                standbys.set(standbys.indexOf(standby), fresh);
                follow(fresh);
            }
        }
    }

    private Site form(String name) {
        return new Site(new TestCluster(
                simulator,
                name,
                simulator.pick(List.of(1, 1, 3)),
                uri -> places.computeIfAbsent(nameOf(uri), _ -> new MemoryDestination())));
    }

    private static String nameOf(String uri) {
        return uri.substring(uri.lastIndexOf('/'));
    }

    private void set(Site site) {
        String name = simulator.pick(List.copyOf(SETTINGS.keySet()));
        String value = simulator.pick(SETTINGS.get(name));
        site.cluster.set(name, value);
        site.model.set(name, value);
    }

    private void changeUser() {
        String name = simulator.pick(names);
        if (source.model.users.containsKey(name) && simulator.chance(0.4)) {
            source.cluster.call(new UserCalls.RevokeUser(name));
            source.model.set(name, Rights.REVOKED);
            names.set(names.indexOf(name), name + "2");
        } else {
            setUser(source, name);
        }
    }

    private void setUser(Site site, String name) {
        boolean admin = simulator.chance(0.5);
        site.cluster.call(new UserCalls.SetUser(name, List.of(), List.of(KEY), admin));
        site.model.set(name, admin ? Rights.ADMIN : Rights.WRITER);
    }

    private void changeSchedule() {
        String uri = simulator.chance(0.4) ? URI : simulator.pick(OTHER_URIS);
        Timetable present = source.model.schedules.get(uri);
        if (present == null) {
            addSchedule(uri);
        } else if (simulator.chance(0.5)) {
            Duration keep = simulator.pick(KEEPS);
            source.cluster.call(new ScheduleCalls.AlterSchedule(idOf(uri), keeping(keep)));
            source.model.schedules.put(uri, new Timetable(keep, present.paused()));
        } else if (!uri.equals(URI) && simulator.chance(0.4)) {
            setPaused(uri, !present.paused());
        } else {
            source.cluster.call(new ScheduleCalls.DropSchedule(idOf(uri)));
            source.model.schedules.remove(uri);
            if (uri.equals(URI)) {
                addSchedule(uri);
            }
        }
    }

    private void addSchedule(String uri) {
        Duration keep = simulator.pick(KEEPS);
        ScheduleOptions options = ScheduleOptions.DEFAULTS.with(
                keeping(keep).put("full", "0 0 1 7 *").put("continuous", uri.equals(URI)));
        source.cluster.call(new ScheduleCalls.AddSchedule(source.cluster.newRequestId(), uri, true, options, true));
        source.model.schedules.put(uri, new Timetable(keep, false));
    }

    private static ObjectNode keeping(Duration keep) {
        return Json.MAPPER.createObjectNode().put("keep_nanos", keep.toNanos());
    }

    private void setPaused(String uri, boolean paused) {
        long id = idOf(uri);
        source.cluster.call(
                paused ? new ScheduleCalls.PauseSchedule(id) : new ScheduleCalls.ResumeSchedule(id, true, true));
        source.model.schedules.compute(uri, (_, schedule) -> new Timetable(schedule.keep(), paused));
    }

    private long idOf(String uri) {
        return PairFixture.schedules(source.cluster).stream()
                .filter(schedule -> nameOf(schedule.uri()).equals(uri))
                .findFirst()
                .orElseThrow()
                .schedule();
    }

    private void restorePrefix() {
        catchUp();
        JobCalls.StartRestore restore =
                new JobCalls.StartRestore(source.cluster.newRequestId(), URI, null, NEWEST, Key.of("key/"), source.id);
        source.cluster.completed(source.cluster.call(
                simulator.chance(0.5) ? new JobCalls.DryRunReplace(restore) : new JobCalls.ReplaceKeys(restore)));
    }

    private void follow(Site standby) {
        awaitBackup();
        JobInfo job = standby.cluster.call(new JobCalls.StartStandby(
                new JobCalls.StartRestore(standby.cluster.newRequestId(), URI, null, NEWEST, Key.EMPTY, source.id)));
        standby.job = job.job();
        assertThat(standby.cluster
                        .until(
                                job,
                                shown -> shown.lagSeconds() != null
                                        || shown.state().isFinal())
                        .error())
                .isNull();
    }

    private void switchOver(Site to) {
        for (int commands = 1; ; commands++) {
            CompletableFuture<Switchover.Result> result = runCommand(to, desk.start(), _ -> {});
            if (result.state() == Future.State.SUCCESS) {
                source.job = result.resultNow().standbyJob();
                break;
            }
            if (commands == COMMANDS_MAX || !Futures.isTransient(result.exceptionNow())) {
                throw new AssertionError("The switchover failed: " + Futures.messageOf(result.exceptionNow()));
            }
        }
        to.model.openBySwitchoverFrom(source.model);
        swap(to);
    }

    private void swap(Site successor) {
        source.model.standDown();
        standbys.set(standbys.indexOf(successor), source);
        source = successor;
    }

    private CompletableFuture<Switchover.Result> runCommand(Site to, SimProcess command, Consumer<Step> onStep) {
        CompletableFuture<Switchover.Result> result =
                Switchover.run(command, command.newLoop("command"), addressesOf(source), addressesOf(to), onStep);
        simulator.await("the command", PATIENCE, () -> result.isDone() || !command.isAlive());
        command.kill();
        return result;
    }

    private static List<String> addressesOf(Site site) {
        return site.cluster.nodes.stream().map(TestNode::address).toList();
    }

    private void cutOff(Site to, Step last) {
        catchUp();
        SimProcess command = desk.start();
        CompletableFuture<Switchover.Result> result = runCommand(to, command, step -> {
            if (step == last) {
                command.kill();
            }
        });
        assertThat(result).as("the command that was to be cut off").isNotDone();
    }

    private void giveUp(Site standby) {
        boolean hasMoved = simulator.chance(0.5);
        cutOff(standby, hasMoved ? Step.OPENING : Step.RELAYING_THE_REST);
        standby.model.relayUsersOf(source.model);
        assertThatThrownBy(() -> set(source)).hasMessageContaining("being switched over");
        simulator.runFor(Duration.ofSeconds(8));
        if (hasMoved) {
            source.cluster.call(new RecoveryCalls.Reopen());
            source.model.reopen();
        }
    }

    private void promote(Site standby, boolean atOnce) {
        maybeKillLeader(standby, Duration.ofMillis(100));
        standby.cluster.completed(standby.cluster.call(new JobCalls.PromoteJob(standby.job, atOnce)));
        // Until it is declared the successor, a former source turns its earlier clients away.
        simulator.runFor(Duration.ofSeconds(1));
        standby.client = standby.newClient();
        standby.model.openByPromotionFrom(source.model);
    }

    private void failOver(Site successor) {
        Site former = source;
        catchUp();
        // Beside a source that runs on, another standby can get ahead of the successor, and must then be formed anew.
        boolean stops = standbys.size() > 1 || simulator.chance(0.5);
        if (stops) {
            former.cluster.nodes.forEach(node -> node.process().kill());
        }
        promote(successor, !stops);
        check(successor, true, Move.FAIL_OVER);
        List<String> running = former.model.schedules.keySet().stream()
                .filter(uri -> !former.model.schedules.get(uri).paused())
                .toList();
        swap(successor);
        successor.cluster.call(new RecoveryCalls.DeclareSuccessor(false, true, true));
        running.forEach(uri -> setPaused(uri, false));
        awaitBackup();
        if (stops) {
            former.cluster.nodes.forEach(TestNode::start);
        }
        maybeKillLeader(former, Duration.ofMillis(600));
        RejoinCalls.Rejoining begun = new RejoinCommand(simulator, former.cluster::call).begin(URI, null);
        JobInfo job =
                former.cluster.call(new RejoinCalls.ConfirmSaved(begun.job().job()));
        former.job =
                former.cluster.until(job, shown -> shown.lagSeconds() != null).job();
    }

    private void maybeKillLeader(Site site, Duration within) {
        if (simulator.chance(0.4)) {
            TestNode leader = site.cluster.coordinator();
            killsDue++;
            simulator.after(simulator.between(Duration.ofMillis(1), within), () -> {
                simulator.log(() -> "FAULT " + leader.address() + " is killed");
                simulator.count("leaders killed");
                leader.process().kill();
                leader.start();
                killsDue--;
            });
        }
    }

    private long write() {
        byte[] value = {++writes};
        return source.cluster.await(() -> source.client.put(KEY, value));
    }

    /** Gives a time after every change so far, which the collection has. */
    private long awaitBackup() {
        simulator.runFor(Duration.ofSeconds(1));
        long written = write();
        source.cluster.until(
                ScheduleCalls.ListSchedules::new,
                list -> list.schedules().stream()
                        .anyMatch(schedule -> nameOf(schedule.uri()).equals(URI) && schedule.lastSuccess() >= written));
        return written;
    }

    /** By then a standby has no admin but its source's, and those that were set there. */
    private void catchUp() {
        long written = awaitBackup();
        for (Site standby : standbys) {
            try {
                standby.cluster.until(() -> new JobCalls.ShowJob(standby.job), job -> job.asOf() >= written);
            } catch (AssertionError stuck) {
                throw new AssertionError(
                        "No progress: " + standby.cluster.status().warnings(), stuck);
            }
            usersOf(standby).forEach((name, user) -> {
                Rights ofSource = source.model.users.get(name);
                assertThat(user.admin() && (ofSource == Rights.REVOKED || (user.doubted() && ofSource != Rights.ADMIN)))
                        .as("whether %s, who is %s on the source, can steer its standby", name, ofSource)
                        .isFalse();
            });
        }
    }

    private static Map<String, User> usersOf(Site site) {
        return site.cluster.call(new UserCalls.ListUsers()).users();
    }

    private void check(Site site, boolean isOpen, Move move) {
        String what = "after " + move + ", %s of " + (isOpen ? "the open cluster" : "a standby");
        for (Admin.SettingInfo setting :
                site.cluster.call(new Admin.ListSettings()).settings()) {
            if (SETTINGS.containsKey(setting.name())) {
                assertThat(setting.value())
                        .as(what, "the setting " + setting.name())
                        .isEqualTo(site.model.settings.getOrDefault(setting.name(), setting.defaultValue()));
            }
        }
        assertThat(PairFixture.schedules(site.cluster).stream()
                        .collect(toMap(schedule -> nameOf(schedule.uri()), InheritanceScenario::timetableOf)))
                .as(what, "the schedules")
                .isEqualTo(site.model.schedules);
        if (isOpen) {
            Map<String, Rights> users = new TreeMap<>();
            usersOf(site).forEach((name, user) -> users.put(name, rightsOf(user)));
            assertThat(users).as(what, "the users").isEqualTo(site.model.users);
            assertThat(site.cluster.await(() -> site.client.get(KEY)).value())
                    .as(what, "the key")
                    .containsExactly(writes);
        } else {
            assertThatThrownBy(() -> site.cluster.await(() -> site.client.get(KEY)), what, "a read")
                    .isInstanceOfSatisfying(
                            StillframeException.class,
                            refusal -> assertThat(refusal.code()).isIn(ErrorCode.UNAVAILABLE, ErrorCode.RESTORING));
        }
    }

    private static Timetable timetableOf(ScheduleInfo schedule) {
        return new Timetable(Duration.ofSeconds(schedule.keepSeconds()), schedule.paused());
    }

    private static Rights rightsOf(User user) {
        if (user.isShutOut()) {
            return user.revoked() ? Rights.REVOKED : Rights.SUSPENDED;
        }
        return user.admin() ? Rights.ADMIN : Rights.WRITER;
    }
}
