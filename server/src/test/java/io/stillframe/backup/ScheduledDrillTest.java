package io.stillframe.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stillframe.archive.Archive;
import io.stillframe.backup.api.DrillReport;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleCalls.Drilling;
import io.stillframe.backup.api.ScheduleOptions;
import io.stillframe.backup.drill.Trial;
import io.stillframe.backup.drill.Trials;
import io.stillframe.backup.tasks.Task;
import io.stillframe.environment.NodeMemory.Share;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A schedule's drills, with a worker. Options are JSON, with ' for ". */
class ScheduledDrillTest extends ClusterFixture {
    private static final String YEARLY = "'full': '0 0 29 2 *'";
    private static final String EVERY_10_S = "'*/10 * * * * *'";

    private Archive outside;

    @BeforeEach
    void load() {
        outside = new Archive(destination.withoutFaults(), null);
        cluster.load(200, 2000);
    }

    @Test
    void anOmissionIsNamedUntilANewFullMendsIt() {
        create(YEARLY + ", 'incremental': " + EVERY_10_S + ", 'policy': {'drill': '0 * * * * *'}");
        new SimWorker(simulator, outside);
        assertThat(nextReport().provedShare()).isEqualTo(1);

        omit(Key.of("a"));
        assertThat(nextReport().error()).contains("they lack key 'a'");
        TestNode coordinator = cluster.coordinator();
        coordinator.cutPower();
        coordinator.start();
        cluster.until(
                Admin.GetStatus::new,
                status -> status.warnings().stream().anyMatch(warning -> warning.contains("failed its drill")));

        alter("'full': '30 * * * * *'");
        pass(60);
        assertThat(nextReport().error()).isNull();
        assertThat(cluster.status().warnings()).noneMatch(warning -> warning.contains("drill"));
    }

    @Test
    void samplesFindAnOmissionAndThenStayOnIt() {
        create(YEARLY + ", 'incremental': " + EVERY_10_S + ", 'policy': {'drill': " + EVERY_10_S
                + ", 'drill_sample_bytes': 100000}");
        SimWorker worker = new SimWorker(simulator, outside);
        assertThat(nextReport().provedShare()).isStrictlyBetween(0.0, 1.0);

        omit(Key.of("a"));
        for (int drills = 0; nextReport().passed(); drills++) {
            assertThat(drills).isLessThan(50);
        }
        for (int drills = 0; drills < 5; drills++) {
            assertThat(nextReport().error()).contains("they lack key 'a'");
        }
        List<Trial> trials = worker.done.stream()
                .filter(Task.Restore.class::isInstance)
                .map(task -> ((Task.Restore) task).trial())
                .toList();
        assertThat(trials.stream().map(Trial::spans).distinct()).hasSizeGreaterThan(1);
    }

    @Test
    void aDrillThatCannotRunIsOverdueUntilItIsRemoved() {
        create(YEARLY + ", 'policy': {'drill': " + EVERY_10_S + "}");
        pass(11 * 60);

        assertThat(drilling().dueSeconds()).isGreaterThan(600);
        assertThat(cluster.status().warnings())
                .anyMatch(warning -> warning.contains("overdue drill") && warning.endsWith("the first backup"));
        alter("'policy': {'drill': null}");
        assertThat(drilling()).isNull();
        assertThat(cluster.status().warnings()).noneMatch(warning -> warning.contains("drill"));
    }

    @Test
    void aShortOutageFailsNoDrill() {
        create(YEARLY + ", 'continuous': true, 'policy': {'drill': '0 * * * * *'}");
        new SimWorker(simulator, outside);
        long due = drilling().next();
        simulator.runFor(
                Duration.ofNanos(due - cluster.await(cluster.client::now)).minusSeconds(2));

        beginOutage();
        pass(6);
        assertThat(drilling().running()).isTrue();
        endOutage();

        assertThat(nextReport().error()).isNull();
    }

    @Test
    void aRestoreThatNobodyWaitsForStopsAtOnce() {
        List<EndlessTrial> trials = new ArrayList<>();
        create(YEARLY + ", 'continuous': true, 'policy': {'drill': '0 * * * * *'}");
        new SimWorker(simulator, outside, _ -> {
                    trials.add(new EndlessTrial());
                    return trials.getLast();
                })
                .slowDown(Duration.ofMillis(200));
        cluster.until(Admin.GetStatus::new, _ -> !trials.isEmpty());

        cluster.coordinator().cutPower();
        pass(20);

        assertThat(trials).map(trial -> trial.abandoned).containsExactly(true, false);
    }

    @Test
    void aRestoreOnANodeDoesNotBeginAgainWhenAWorkerAppears() {
        create(YEARLY + ", 'continuous': true, 'policy': {'drill': '0 * * * * *'}");
        pass(5);
        // A simulated node can start no process. One refuses the restore, and on the others it hangs at its start.
        TestNode coordinator = cluster.coordinator();
        coordinator.memory().budget(Share.RESTORES).take(1L << 30);
        List<TestNode> others =
                cluster.nodes.stream().filter(node -> node != coordinator).toList();
        cluster.until(
                JobCalls.ListJobs::new,
                list -> list.jobs().stream()
                        .anyMatch(job -> job.kind() == JobKind.FINGERPRINT && job.state() == JobState.COMPLETE));
        others.forEach(node -> node.hang(TestNode.DESTINATION_THREADS));
        pass(15);

        SimWorker worker = new SimWorker(simulator, outside);
        pass(25);

        assertThat(worker.done).noneMatch(Task.Restore.class::isInstance);
        assertThat(nextReport().error()).as("once the node has been given up").isNull();
    }

    @Test
    void aDrillThatStartsLateStillFindsItsMoment() {
        create("'full': '*/20 * * * * *', 'keep_nanos': 30000000000, 'policy': {'drill': '5 * * * * *'}");
        AtomicBoolean started = new AtomicBoolean();
        new SimWorker(simulator, outside, trial -> new LateTrial(started, new SimTrial(outside, trial)))
                .slowDown(Duration.ofMillis(200));
        cluster.until(Admin.GetStatus::new, _ -> drilling().running());
        pass(100);
        started.set(true);

        DrillReport report = nextReport();

        assertThat(report.error()).isNull();
        pass(25);
        assertThat(outside.list()).noneMatch(backup -> backup.asOf() <= report.asOf());
    }

    @Test
    void badOptionsAreRefused() {
        assertThatThrownBy(() -> create(YEARLY + ", 'policy': {'drill': 'often'}"))
                .hasMessageContaining("cron");
        assertThatThrownBy(() -> create(YEARLY + ", 'policy': {'drill_sample_bytes': 1}"))
                .hasMessageContaining("needs --drill");
    }

    private record LateTrial(AtomicBoolean started, SimTrial trial) implements Trials.Running {
        @Override
        public Trial.@Nullable Result poll() {
            return started.get() ? trial.poll() : null;
        }

        @Override
        public double progress() {
            return 0;
        }

        @Override
        public void abandon() {}

        @Override
        public void close() {}
    }

    private static final class EndlessTrial implements Trials.Running {
        boolean abandoned;

        @Override
        public Trial.@Nullable Result poll() {
            return null;
        }

        @Override
        public double progress() {
            return 0;
        }

        @Override
        public void abandon() {
            abandoned = true;
        }

        @Override
        public void close() {}
    }

    private void omit(Key key) {
        String clusterId = cluster.status().clusterId();
        long missed = cluster.await(() -> cluster.client.put(key, new byte[1]));
        cluster.until(Admin.GetStatus::new, _ -> Omissions.tryPlant(outside, clusterId, missed));
    }

    private DrillReport nextReport() {
        long since = cluster.await(cluster.client::now);
        for (int seconds = 0; drilling().endedAt() <= since; seconds++) {
            assertThat(seconds).isLessThan(180);
            simulator.runFor(Duration.ofSeconds(1));
        }
        return drilling().last();
    }

    private Drilling drilling() {
        return cluster.call(new ScheduleCalls.ListSchedules())
                .schedules()
                .getFirst()
                .drill();
    }

    private void create(String options) {
        cluster.call(new ScheduleCalls.AddSchedule(
                99, TestCluster.URI, false, ScheduleOptions.DEFAULTS.with(parse(options))));
    }

    private void alter(String changes) {
        cluster.call(new ScheduleCalls.AlterSchedule(1, parse(changes)));
    }

    private static ObjectNode parse(String fields) {
        return Json.fromBytes(("{" + fields.replace('\'', '"') + "}").getBytes(UTF_8), ObjectNode.class);
    }
}
