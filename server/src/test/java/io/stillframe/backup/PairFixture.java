package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;

import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleCalls.ScheduleInfo;
import io.stillframe.backup.api.ScheduleOptions;
import io.stillframe.backup.switchover.Switchover.Step;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import io.stillframe.sim.SimMachine;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Two clusters of one node that change roles, and any number of collections. */
abstract class PairFixture {
    static final ScheduleOptions CONTINUOUS = ScheduleOptions.DEFAULTS.with(
            Json.MAPPER.createObjectNode().put("full", "0 0 29 2 *").put("continuous", true));

    final Simulator simulator = new Simulator(Long.getLong("sim.seed", 1));
    final SimMachine desk = simulator.newMachine("desk");
    final Map<String, MemoryDestination> places = new TreeMap<>();
    final TestCluster a = form("a");
    final TestCluster b = form("b");

    TestCluster form(String name) {
        return new TestCluster(simulator, name, 1, this::place);
    }

    MemoryDestination place(String uri) {
        return places.computeIfAbsent(uri.substring(uri.lastIndexOf('/')), _ -> new MemoryDestination());
    }

    void pass(int seconds) {
        simulator.runFor(Duration.ofSeconds(seconds));
    }

    static ScheduleInfo schedule(TestCluster on, String uri, ScheduleOptions options) {
        ScheduleInfo made = on.call(new ScheduleCalls.AddSchedule(on.newRequestId(), uri, false, options));
        on.until(
                ScheduleCalls.ListSchedules::new,
                list -> list.schedules().stream().allMatch(schedule -> schedule.lastSuccess() > 0));
        return made;
    }

    static List<ScheduleInfo> schedules(TestCluster of) {
        return of.call(new ScheduleCalls.ListSchedules()).schedules();
    }

    static JobInfo follow(TestCluster standby, TestCluster source) {
        JobCalls.StartRestore restore = new JobCalls.StartRestore(
                standby.newRequestId(),
                URI,
                null,
                JobCalls.NEWEST,
                Key.EMPTY,
                source.status().clusterId());
        return standby.untilWaitingFor(standby.call(new JobCalls.StartStandby(restore)), "next backup");
    }

    static void promote(TestCluster standby, long job) {
        standby.completed(standby.call(new JobCalls.PromoteJob(job, true)));
    }

    /** Gives the former source's job. */
    long switchOver(TestCluster from, TestCluster to) {
        return new SwitchoverCommand(simulator, desk).run(from, to).standbyJob();
    }

    /** Kills the command of a switchover from the first cluster to the second as it begins that step. */
    void cutOffAt(Step last, Runnable then) {
        SimProcess command = desk.start();
        var result = SwitchoverCommand.start(command, a, b, step -> {
            if (step == last) {
                command.kill();
                then.run();
            }
        });
        simulator.await("the cut", Duration.ofMinutes(3), () -> !command.isAlive() || result.isDone());
    }
}
