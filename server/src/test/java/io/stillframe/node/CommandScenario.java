package io.stillframe.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleCalls.ScheduleInfo;
import io.stillframe.meta.Admin;
import io.stillframe.meta.NodeStatus;
import io.stillframe.meta.UserCalls;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.rpc.CallAttempts;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.rpc.Self;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/**
 * An operator gives commands one after another, and a fault strikes just as each is on its way. They are judged like
 * writes: a confirmed one took effect once, a refused one never, and one whose outcome is unknown at most once, and not
 * after the next confirmed one on its subject.
 */
public final class CommandScenario {
    private static final int COMMANDS = 24;
    private static final Duration PAUSE_MAX = Duration.ofSeconds(20);

    private enum Fault {
        NONE,
        PAUSED_RECEIVER,
        SUSPENDED_RECEIVER,
        PAUSED_LEADER,
        PAUSED_FOLLOWERS,
        KILLED_RECEIVER,
        KILLED_LEADER,
        BROKEN_CONNECTIONS
    }

    private record Command(Call<?> call, LongUnaryOperator effect) {}

    /** Something that commands change. Its state is a number, and {@code possible} holds those that the answers allow. */
    private record Subject(String name, LongSupplier state, LongFunction<Command> next, Set<Long> possible) {
        Subject(String name, LongSupplier state, LongFunction<Command> next) {
            this(name, state, next, new TreeSet<>(List.of(state.getAsLong())));
        }

        long check() {
            long found = state.getAsLong();
            assertThat(found).as("%s, by the answers to its commands,", name).isIn(possible);
            return found;
        }
    }

    private final Simulator simulator;
    private final TestCluster cluster;
    private final Loop loop;
    private final RpcCaller caller;
    private TestNode receiver;
    private long serial = 100;

    public CommandScenario(Simulator simulator) {
        this.simulator = simulator;
        cluster = new TestCluster(simulator);
        SimProcess process = simulator.newMachine("terminal").start();
        loop = process.newLoop("command");
        caller = new RpcCaller(process, loop, Self.OPERATOR);
    }

    public void run() {
        IntStream.range(0, simulator.pick(List.of(4, 4, 5)))
                .forEach(_ -> cluster.add("").start());
        cluster.runFor(Duration.ofSeconds(1));
        cluster.call(new Admin.Init());
        cluster.awaitServing();
        cluster.eventually("three voters", () -> cluster.status().metaVoters().size() == 3);
        List<Subject> subjects = List.of(setting(), user(), schedule(), drain(), jobs());
        Subject subject = simulator.pick(subjects);
        for (int i = 0; i < COMMANDS; i++) {
            subject = simulator.chance(0.3) ? simulator.pick(subjects) : subject;
            give(subject, subject.next().apply(subject.check()));
            if (simulator.chance(0.3)) {
                watch(subjects);
            }
        }
        watch(subjects);
    }

    private void watch(List<Subject> subjects) {
        cluster.runFor(PAUSE_MAX);
        subjects.forEach(Subject::check);
    }

    private Subject setting() {
        String name = "history.retention";
        cluster.set(name, serial + "s");
        return new Subject(
                "the setting",
                () -> ask(new Admin.ListSettings()).settings().stream()
                        .filter(setting -> setting.name().equals(name))
                        .mapToLong(setting -> Long.parseLong(setting.value().replace("s", "")))
                        .sum(),
                _ -> setsTo(++serial, new Admin.SetSetting(name, serial + "s")));
    }

    private Subject user() {
        LongFunction<Call<?>> grant =
                prefix -> new UserCalls.SetUser("risk", List.of(Key.of(Long.toString(prefix))), List.of(), false);
        cluster.call(grant.apply(serial));
        return new Subject(
                "the user's prefix",
                () -> Long.parseLong(ask(new UserCalls.ListUsers())
                        .users()
                        .get("risk")
                        .read()
                        .getFirst()
                        .toString()),
                _ -> setsTo(++serial, grant.apply(serial)));
    }

    /** 0 is no schedule, 1 one that runs, and 2 one that is paused. */
    private Subject schedule() {
        LongSupplier state = () -> schedules().stream()
                .mapToLong(schedule -> schedule.paused() ? 2 : 1)
                .sum();
        return new Subject("the schedule", state, _ -> {
            List<ScheduleInfo> all = schedules();
            if (all.isEmpty()) {
                return setsTo(
                        1,
                        new ScheduleCalls.CreateSchedule(
                                ++serial, "/backups", null, "0 0 29 2 *", null, 0, false, false, null, false));
            }
            long id = all.getFirst().schedule();
            if (simulator.chance(0.4)) {
                return setsTo(0, new ScheduleCalls.DropSchedule(id));
            }
            return all.getFirst().paused()
                    ? setsTo(1, new ScheduleCalls.ResumeSchedule(id, false))
                    : setsTo(2, new ScheduleCalls.PauseSchedule(id));
        });
    }

    private List<ScheduleInfo> schedules() {
        return ask(new ScheduleCalls.ListSchedules()).schedules();
    }

    private Subject drain() {
        return new Subject(
                "the number of drained nodes",
                () -> ask(new Admin.ListNodes()).nodes().stream()
                        .filter(node -> node.state() != NodeStatus.State.ACTIVE)
                        .count(),
                drained -> setsTo(1 - drained, new Admin.DrainNode(4, drained == 1)));
    }

    private Subject jobs() {
        return new Subject(
                "the number of jobs",
                () -> ask(new JobCalls.ListJobs()).jobs().stream()
                        .filter(job -> job.kind() == JobKind.FINGERPRINT)
                        .count(),
                _ -> new Command(new JobCalls.StartFingerprint(++serial, JobCalls.NEWEST), count -> count + 1));
    }

    private static Command setsTo(long state, Call<?> call) {
        return new Command(call, _ -> state);
    }

    private void give(Subject subject, Command command) {
        ambush(command.call().getClass().getSimpleName());
        CallAttempts<?> attempts = new CallAttempts<>(command.call());
        // Like the Java client, or like the command line.
        Duration patience = Duration.ofSeconds(simulator.pick(List.of(0, 30, 30)));
        CompletableFuture<?> answer = Futures.retry(
                loop, patience, Duration.ofMillis(200), attempts::isWorthRepeating, () -> attempts.attempt(anyWay()));
        simulator.await(command.call().toString(), Duration.ofMinutes(3), answer::isDone);
        simulator.network().watchFrames((_, _) -> {});
        ErrorCode failure =
                answer.isCompletedExceptionally() ? Futures.codeOf(attempts.giveUp(answer.exceptionNow())) : null;
        simulator.log(() -> "ADMIN " + command.call() + ": " + (failure == null ? "done" : failure));
        simulator.count("commands: " + (failure == null ? "done" : failure));
        List<Long> after =
                subject.possible().stream().map(command.effect()::applyAsLong).toList();
        if (failure == null) {
            subject.possible().clear();
        }
        if (failure == null || failure == ErrorCode.UNKNOWN) {
            subject.possible().addAll(after);
        }
    }

    /** Strikes once, at or just after the call is sent, by the operator or to the leader. */
    private void ambush(String kind) {
        int leader = ask(new Admin.GetStatus()).metaLeader();
        int[] framesLeft = {simulator.random().nextInt(2)};
        simulator.network().watchFrames((_, frame) -> {
            String text = new String(frame, ISO_8859_1);
            if (text.contains(kind) && !text.contains("TakePermit") && framesLeft[0]-- == 0) {
                long delayNanos =
                        simulator.chance(0.4) ? 0 : simulator.between(Duration.ofMillis(1), Duration.ofMillis(30));
                simulator.after(delayNanos, () -> strike(simulator.pick(List.of(Fault.values())), leader));
            }
        });
    }

    private void strike(Fault fault, int leader) {
        Duration length = Duration.ofNanos(simulator.between(Duration.ofSeconds(4), PAUSE_MAX));
        simulator.count("faults: " + fault);
        simulator.log(() -> "FAULT " + fault + " for " + length + ", with " + receiver.address + " called");
        List<TestNode> leading =
                cluster.nodes.stream().filter(node -> node.id() == leader).toList();
        switch (fault) {
            case NONE -> {}
            case PAUSED_RECEIVER -> receiver.freeze(length);
            case SUSPENDED_RECEIVER -> receiver.suspend(length);
            case PAUSED_LEADER -> leading.forEach(node -> node.freeze(length));
            case PAUSED_FOLLOWERS ->
                cluster.nodes.stream().filter(node -> !leading.contains(node)).forEach(node -> node.freeze(length));
            case KILLED_RECEIVER -> kill(receiver, length);
            case KILLED_LEADER -> leading.forEach(node -> kill(node, length));
            case BROKEN_CONNECTIONS -> simulator.network().breakConnections(1);
        }
    }

    private void kill(TestNode node, Duration downtime) {
        if (node.isUp()) {
            node.kill();
            simulator.after(downtime.toNanos(), node::start);
        }
    }

    private <R> R ask(Call<R> call) {
        return cluster.result(Futures.retry(
                loop,
                Duration.ofMinutes(2),
                Duration.ofMillis(50),
                Futures::isTransient,
                () -> caller.askAny(List.of(simulator.pick(cluster.nodes).address), call, Duration.ofSeconds(1))));
    }

    private CallAttempts.Way anyWay() {
        receiver = simulator.pick(cluster.nodes);
        return caller.wayTo(List.of(receiver.address), Duration.ofMinutes(1));
    }
}
