package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static io.stillframe.backup.TestCluster.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.Archive;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleOptions;
import io.stillframe.backup.switchover.Switchover.Step;
import io.stillframe.protocol.FindOrigin;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Timestamps;
import io.stillframe.protocol.Version;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The backups go on after a switchover, whatever becomes of its command, and so do the other standbys. */
@Execution(ExecutionMode.CONCURRENT)
class SwitchoverEndTest extends PairFixture {
    private static final ScheduleOptions RARE = ScheduleOptions.DEFAULTS.with(
            Json.MAPPER.createObjectNode().put("full", "0 0 29 2 *").put("incremental", "0 0 28 2 *"));

    @BeforeEach
    void load() {
        a.load(20, 2_000);
        a.completed(a.startFull());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 15})
    void theSourceSavesItsLastWritesByItself(int secondsDown) {
        schedule(a, URI, RARE);
        follow(b, a);
        a.write(List.of(key(1)), 7);
        long moment = a.await(a.client::now);

        cutOffAt(
                Step.SAVING,
                () -> a.nodes.stream()
                        .filter(_ -> secondsDown > 0)
                        .forEach(node -> node.process().kill()));
        pass(secondsDown);
        a.nodes.stream().filter(_ -> secondsDown > 0).forEach(TestNode::start);
        pass(20);

        assertThat(new Archive(place(URI), null).chain(moment).asOf()).isEqualTo(moment);
        assertThat(schedules(b)).singleElement().matches(schedule -> !schedule.paused());
        assertThat(b.status().warnings()).noneMatch(warning -> warning.contains("gap"));
    }

    @Test
    void ifItIsLostTheSuccessorGoesOnAndNamesTheGap() {
        schedule(a, URI, RARE);
        follow(b, a);
        a.write(List.of(key(1)), 7);
        long saved = schedules(a).getFirst().lastSuccess();

        cutOffAt(Step.SAVING, () -> a.nodes.forEach(TestNode::cutPower));
        pass(60);

        assertThat(schedules(b).getFirst().lastSuccess()).isGreaterThan(saved);
        assertThat(b.status().warnings())
                .anyMatch(warning -> warning.contains("no moment between " + Timestamps.toInstant(saved)));
    }

    @Test
    void aStandbyThatIsBehindTheForkFollowsTheSuccessorAndCanTakeItsPlace() {
        TestCluster c = form("c");
        JobInfo job = leaveBehind(c);

        long later = b.await(() -> b.client.put(key(100), new byte[1]));
        c.until(job, shown -> shown.asOf() > later);
        List<Version> expected = b.contents();
        switchOver(b, c);

        assertThat(c.contents()).isEqualTo(expected);
    }

    @Test
    void promotedOnTheWayItHasItsFirstSourcesKeys() {
        TestCluster c = form("c");
        List<Version> first = a.contents();
        JobInfo job = leaveBehind(c);
        c.set("restore.rate", "1KiB");
        c.untilWaitingFor(job, "restore.rate");

        c.call(new JobCalls.PromoteJob(job.job(), true));
        c.set("restore.rate", "unlimited");
        c.completed(job);

        assertThat(c.contents()).isEqualTo(first);
        assertThat(c.call(new FindOrigin()).restoredFrom()).isEqualTo(a.status().clusterId());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStandbyThatCouldNotBackUpIsRefusedBeforeAnyoneIsPaused(boolean isUnmounted) {
        schedule(a, URI, CONTINUOUS);
        long second = schedule(a, "/second", CONTINUOUS).schedule();
        follow(b, a);
        MemoryDestination away = isUnmounted ? new MemoryDestination() : broken();
        b.nodes.forEach(node -> node.destinations = uri -> uri.endsWith("/second") ? away : place(uri));

        assertThatThrownBy(() -> switchOver(a, b))
                .hasMessageContainingAll("could not back up to", "/second", "switched nothing over");

        a.call(new ScheduleCalls.PauseSchedule(second));
        switchOver(a, b);
    }

    @Test
    void aRepeatAtOnceWaitsForThePauseThatADeadCommandHasLeft() {
        schedule(a, URI, CONTINUOUS);
        follow(b, a);
        cutOffAt(Step.RELAYING_THE_REST, () -> {});

        switchOver(a, b);

        assertThat(b.contents()).hasSize(20);
    }

    @Test
    void aTakeOverThatNeverEndedIsNotRevivedByADrill() {
        schedule(a, URI, CONTINUOUS);
        schedule(a, "/second", CONTINUOUS);
        follow(b, a);
        cutOffAt(
                Step.SAVING,
                () -> b.nodes.forEach(
                        node -> node.destinations = uri -> uri.endsWith("/second") ? broken() : place(uri)));
        assertThatThrownBy(() -> switchOver(a, b)).hasMessageContaining("takes no backups yet");
        long job = switchOver(b, a);
        b.nodes.forEach(node -> node.destinations = this::place);
        pass(10);

        promote(b, job);
        pass(60);

        assertThat(schedules(b)).allMatch(ScheduleCalls.ScheduleInfo::paused);
        assertThat(schedules(a)).hasSize(2).noneMatch(ScheduleCalls.ScheduleInfo::paused);
    }

    private static MemoryDestination broken() {
        MemoryDestination away = new MemoryDestination();
        away.beforeEachCall((_, _) -> {
            throw MemoryDestination.outage();
        });
        return away;
    }

    /** The first cluster's last writes never reach the collection. */
    private JobInfo leaveBehind(TestCluster third) {
        schedule(a, URI, CONTINUOUS);
        follow(b, a);
        JobInfo job = follow(third, a);
        a.call(new ScheduleCalls.PauseSchedule(1));
        pass(5);
        a.load(20, 2_000);
        a.write(List.of(key(2)), -1);
        switchOver(a, b);
        b.call(new ScheduleCalls.ResumeSchedule(1, true, true));
        return job;
    }
}
