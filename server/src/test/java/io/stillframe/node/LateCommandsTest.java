package io.stillframe.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleCalls.ScheduleInfo;
import io.stillframe.meta.Admin;
import io.stillframe.meta.UserCalls;
import io.stillframe.meta.calls.Internal;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.range.RangeChange;
import io.stillframe.rpc.CallAttempts;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.rpc.Self;
import io.stillframe.runtime.Futures;
import io.stillframe.sim.SimProcess;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A fault strikes the node that an operator's command is sent to. {@link CommandScenario} tries many more. */
class LateCommandsTest {
    private static final Duration PAUSE = Duration.ofSeconds(15);
    private static final String RETENTION = "history.retention";
    private static final Admin.SetSetting SHORTEN = new Admin.SetSetting(RETENTION, "10s");
    private static final Admin.SetSetting LENGTHEN = new Admin.SetSetting(RETENTION, "5h");
    private static final ScheduleCalls.CreateSchedule CREATE =
            new ScheduleCalls.CreateSchedule(1, "/backups", null, "@daily", null, 0);

    private final TestCluster cluster = new TestCluster();
    private final SimProcess terminal = cluster.simulator.newMachine("terminal").start();
    private final RpcCaller caller = new RpcCaller(terminal, terminal.newLoop("command"), Self.OPERATOR);
    private TestNode leader;
    private TestNode follower;

    @Test
    void anOldSettingDoesNotComeBack() {
        form();
        undoDuringAPause(SHORTEN, LENGTHEN);
        assertThat(retention()).isEqualTo("5h");
    }

    @Test
    void aUsersOldRightsDoNotComeBack() {
        form();
        undoDuringAPause(
                new UserCalls.SetUser("ann", List.of(), List.of(), true),
                new UserCalls.SetUser("ann", List.of(), List.of(), false));
        assertThat(cluster.call(new UserCalls.ListUsers()).users().get("ann").admin())
                .isFalse();
    }

    @Test
    void aDroppedScheduleDoesNotComeBack() {
        form();
        undoDuringAPause(CREATE, new ScheduleCalls.DropSchedule(1));
        assertThat(schedules()).isEmpty();
    }

    @Test
    void aResumedScheduleIsNotPausedAgain() {
        form();
        long id = cluster.call(CREATE).schedule();
        undoDuringAPause(new ScheduleCalls.PauseSchedule(id), new ScheduleCalls.ResumeSchedule(id, false));
        assertThat(schedules()).singleElement().matches(schedule -> !schedule.paused());
    }

    @Test
    void theStepThatAFormerLeaderSentToARangeDoesNothingIfItComesLate() {
        form();
        cluster.set("placement.balance", "off");
        Key key = Key.of("k");
        cluster.place(key, List.of(follower.id()));
        Admin.SplitRanges split = new Admin.SplitRanges(List.of(key));
        whenSent(new Internal.ChangeRange(0, new RangeChange.Split(key, 0, true)), 0, () -> {
            cluster.simulator.network().block(leader.machine, follower.machine);
            leader.freeze(Duration.ofHours(1));
        });
        CallAttempts.once(split, wayTo(leader));
        cluster.runFor(PAUSE);
        Admin.ListRanges list = new Admin.ListRanges(Key.EMPTY);
        assertThat(cluster.result(cluster.send(follower, list)).ranges()).hasSize(1);

        cluster.simulator.network().heal();
        cluster.runFor(PAUSE);

        var ranges = cluster.result(cluster.send(follower, list)).ranges();
        assertThat(ranges).hasSize(1);
    }

    @Test
    void aJobThatMayHaveStartedIsNotReportedAsRefused() {
        form();
        JobCalls.StartFingerprint start = new JobCalls.StartFingerprint(1, JobCalls.NEWEST);
        CallAttempts<?> attempts = new CallAttempts<>(start);
        whenSent(start, 1, () -> {
            follower.freeze(PAUSE);
            cluster.simulator.after(Duration.ofSeconds(1).toNanos(), follower::kill);
        });
        failedAttempt(attempts, follower);
        Throwable last = failedAttempt(attempts, follower);

        assertThat(cluster.call(new JobCalls.ListJobs()).jobs()).hasSize(1);
        assertThat(Futures.codeOf(last)).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(attempts.giveUp(last)).hasMessageContaining("the job may or may not have started");
    }

    @Test
    void aNodeThatLosesItsLeaderDoesNotDenyWhatItHasPassedOn() {
        form();
        whenSent(
                SHORTEN,
                1,
                () -> cluster.nodes.stream()
                        .filter(node -> node != follower)
                        .forEach(node -> node.freeze(Duration.ofMinutes(1))));

        Throwable failure = failedAttempt(new CallAttempts<>(SHORTEN), follower);

        assertThat(failure).hasMessageContaining("has no leader");
        assertThat(Futures.codeOf(failure)).isEqualTo(ErrorCode.UNKNOWN);
    }

    private void form() {
        List.of("", "", "").forEach(cluster::add);
        cluster.nodes.forEach(TestNode::start);
        cluster.runFor(Duration.ofSeconds(1));
        cluster.call(new Admin.Init());
        cluster.awaitAllOn(1, 2, 3);
        leader = cluster.withId(cluster.status().metaLeader());
        follower = cluster.nodes.stream()
                .filter(node -> node != leader)
                .findFirst()
                .orElseThrow();
    }

    private void undoDuringAPause(Call<?> command, Call<?> undoing) {
        CallAttempts<?> attempts = new CallAttempts<>(command);
        whenSent(command, 0, () -> follower.freeze(PAUSE));
        assertThat(attempts.isWorthRepeating(failedAttempt(attempts, follower))).isTrue();
        cluster.result(attempts.attempt(wayTo(leader)));
        cluster.result(CallAttempts.once(undoing, wayTo(leader)));
        cluster.runFor(PAUSE);
    }

    /** Strikes as the call itself is sent: by the operator on hop 0, and to the leader on hop 1. */
    private void whenSent(Call<?> call, int hop, Runnable fault) {
        int[] hops = {0};
        cluster.simulator.network().watchFrames((_, frame) -> {
            String text = new String(frame, ISO_8859_1);
            if (text.contains(call.getClass().getSimpleName()) && !text.contains("TakePermit") && hops[0]++ == hop) {
                cluster.simulator.after(0, fault);
            }
        });
    }

    private Throwable failedAttempt(CallAttempts<?> attempts, TestNode node) {
        Throwable failure = catchThrowable(() -> cluster.result(attempts.attempt(wayTo(node))));
        assertThat(failure).isNotNull();
        return failure;
    }

    private CallAttempts.Way wayTo(TestNode node) {
        return caller.wayTo(List.of(node.address), Duration.ofMinutes(1));
    }

    private String retention() {
        return cluster.call(new Admin.ListSettings()).settings().stream()
                .filter(setting -> setting.name().equals(RETENTION))
                .findFirst()
                .orElseThrow()
                .value();
    }

    private List<ScheduleInfo> schedules() {
        return cluster.call(new ScheduleCalls.ListSchedules()).schedules();
    }
}
