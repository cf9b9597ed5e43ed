package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static io.stillframe.backup.TestCluster.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.RepairCalls;
import io.stillframe.backup.api.RepairCalls.RepairRanges;
import io.stillframe.backup.api.RepairCalls.RepairReport;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleOptions;
import io.stillframe.client.AsyncClient;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.sim.SimMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two nodes are lost while an online restore loads. Node 3 survives. */
@Execution(ExecutionMode.CONCURRENT)
class OnlineRestoreInRepairTest extends OnlineFixture {
    private List<Integer> lost = List.of(1, 2);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSurvivorThatLacksKeysKeepsItsWritesAndGetsTheRest(boolean hasOwnBackup) {
        JobInfo job = servePaused();
        // The last range then has two pieces, and the writes load only one.
        restored.call(new Admin.MergeRanges(key(KEYS - KEYS_PER_RANGE)));
        if (hasOwnBackup) {
            takeOver(false);
        }
        long written = changeTheLastKeys();
        pass(3);
        loseTwoNodes();

        RepairCalls.RepairedSpan planned = restored.until(
                        () -> request(hasOwnBackup).withDryRun(true),
                        plan -> !plan.spans().isEmpty())
                .spans()
                .getLast();
        assertThat(List.of(planned, repair(hasOwnBackup).spans().getLast()))
                .allMatch(span -> span.source() == RepairCalls.Source.SURVIVOR && span.exactThrough() >= written);
        assertThat(get(key(KEYS - 39)).value()).isEqualTo(valueOf(key(KEYS - 39)));
        assertThat(restored.show(job).state()).isEqualTo(JobState.PAUSED);
        assertThatTheJobLoadsTheRest(job, changed());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theJobLoadsAgainWhatOnlyTheLostNodesHadLoaded(boolean hadEnded) {
        JobInfo job = servePaused();
        changeTheLastKeys();
        pass(3);
        cutOffTheSurvivor();
        String file = fileWith(full, key(100));
        byte[] content =
                hadEnded ? destination.files().get(file) : destination.files().remove(file);
        restored.set("restore.rate", "unlimited");
        restored.call(new JobCalls.ResumeJob(job.job()));
        restored.until(job, shown -> hadEnded ? shown.state().isFinal() : shown.progress() > 0.5);
        pass(20);
        loseTwoNodes();
        destination.files().put(file, content);

        repair(false);

        assertThatTheJobLoadsTheRest(job, changed());
    }

    @Test
    void aWriteThatTheSurvivorHasOnlyLoggedStandsBesideRowsThatItHasOnlyLogged() {
        JobInfo job = servePaused();
        restored.call(new Admin.MergeRanges(key(KEYS - KEYS_PER_RANGE)));
        restored.call(new Admin.MoveLease(key(KEYS - 1), 1));
        takeOver(false);
        pass(3);
        restored.await(() -> restored.client.delete(key(KEYS - 2)));
        // It has its route and its connection before the links slow down.
        AsyncClient brief = restored.newClient(options -> options.withTimeout(Duration.ofSeconds(1)));
        restored.await(() -> brief.get(key(KEYS - 2)));
        pass(1);
        long logged = lastIndexOnTheSurvivor();
        // The leader hears too late that these are logged.
        Stream.of(2, 3).forEach(id -> simulator.network().setExtraDelay(machine(id), machine(1), 100_000_000));
        restored.client.get(key(KEYS - 39));
        simulator.runFor(Duration.ofMillis(20));
        brief.put(key(KEYS - 1), VALUE);
        for (int millis = 0; lastIndexOnTheSurvivor() < logged + 2; millis++) {
            assertThat(millis).isLessThan(1000);
            simulator.runFor(Duration.ofMillis(1));
        }
        simulator.runFor(Duration.ofMillis(20));
        loseTwoNodes();

        repair(true);

        assertThatTheJobLoadsTheRest(job, changed());
    }

    @Test
    void aSurvivorThatMissedTheOpeningDoesNotPassForEmpty() {
        restored = anotherCluster("b", 5).replace(new Admin.InitForRestore());
        lost = List.of(4, 5);
        restored.set("placement.balance", "off");
        placeTheRangeOn(3, 4, 5);
        restored.set("restore.rate", "1KiB");
        pass(5);
        cutOffTheSurvivor();
        JobInfo job = restored.until(start(), JobInfo::serving);
        loseTwoNodes();

        repair(false);

        assertThatTheJobLoadsTheRest(job, saved);
    }

    @Test
    void aSurvivorThatIsBehindGetsItsKeysFromTheClustersOwnBackups() {
        JobInfo job = servePaused();
        changeTheLastKeys();
        takeOver(true);
        pass(15);
        loseTwoNodes();

        RepairReport plan = restored.until(
                () -> request(true).withDryRun(true), shown -> !shown.spans().isEmpty());
        assertThat(sourcesIn(repair(true)))
                .isEqualTo(sourcesIn(plan))
                .contains(RepairCalls.Source.BOTH)
                .doesNotContain(RepairCalls.Source.BACKUP);
        assertThat(restored.contents()).isEqualTo(changed());
        assertThatTheJobLoadsTheRest(job, changed());
    }

    @Test
    void keysWithoutASurvivorAreLoadedAgain() {
        JobInfo job = servePaused();
        get(key(1));
        pass(3);
        long first = restored.call(new Admin.ListRanges()).ranges().getFirst().id();
        loseTwoNodes();
        node(3).ranges().discardData(first);
        pass(1);

        RepairReport report = restored.until(
                () -> new RepairRanges(lost, null, null, true, true, true, false), shown -> shown.waitingFor() == null);

        assertThatTheJobLoadsTheRest(job, saved);
        assertThat(sourcesIn(report).getFirst()).isEqualTo(RepairCalls.Source.BACKUP);
    }

    @Test
    void keysThatAnEndedJobCanNoLongerLoadComeFromTheClustersOwnFull() {
        JobInfo job = servePaused();
        changeTheLastKeys();
        pass(3);
        cutOffTheSurvivor();
        restored.set("restore.rate", "unlimited");
        restored.call(new JobCalls.ResumeJob(job.job()));
        restored.completed(job);
        restored.completed(restored.call(new JobCalls.CreateBackup(
                restored.newRequestId(), URI, null, false, JobCalls.NEWEST, true, true, null, false, true)));
        loseTwoNodes();

        repair(true);

        beginOutage();
        assertThat(restored.contents()).isEqualTo(changed());
    }

    private long lastIndexOnTheSurvivor() {
        List<Span> last = List.of(Span.ALL.withStart(key(KEYS - 1)));
        return restored.await(() -> node(3).ranges().repairs().examine(last, List.of())).remnants().stream()
                .filter(replica -> replica.range().holdsKeys())
                .findFirst()
                .orElseThrow()
                .lastIndex();
    }

    private static List<RepairCalls.Source> sourcesIn(RepairReport report) {
        return report.spans().stream().map(RepairCalls.RepairedSpan::source).toList();
    }

    private void takeOver(boolean continuous) {
        ScheduleOptions options = ScheduleOptions.DEFAULTS.with(
                Json.MAPPER.createObjectNode().put("full", "0 0 29 2 *").put("continuous", continuous));
        restored.call(new ScheduleCalls.AddSchedule(1, URI, true, options));
    }

    private long changeTheLastKeys() {
        restored.await(() -> restored.client.delete(key(KEYS - 2)));
        return restored.await(() -> restored.client.put(key(KEYS - 1), VALUE));
    }

    private List<Version> changed() {
        List<Version> rows = new ArrayList<>(saved.subList(0, saved.size() - 2));
        rows.add(new Version(key(KEYS - 1), 0, VALUE));
        return rows;
    }

    private SimMachine machine(int id) {
        return node(id).process().machine();
    }

    private void cutOffTheSurvivor() {
        for (TestNode other : restored.nodes) {
            if (other.id() != 3) {
                simulator.network().block(other.process().machine(), machine(3));
                simulator.network().block(machine(3), other.process().machine());
            }
        }
        pass(5);
    }

    private void loseTwoNodes() {
        lost.forEach(id -> node(id).cutPower());
        simulator.network().heal();
        pass(3);
    }

    private RepairRanges request(boolean withBackups) {
        return new RepairRanges(lost, withBackups ? URI : null, null, !withBackups, false, true, false);
    }

    private RepairReport repair(boolean withBackups) {
        return restored.until(() -> request(withBackups), report -> report.waitingFor() == null);
    }

    /** Without the collection, no key could come on demand. */
    private void assertThatTheJobLoadsTheRest(JobInfo job, List<Version> wanted) {
        restored.set("restore.rate", "unlimited");
        if (restored.show(job).state() == JobState.PAUSED) {
            restored.call(new JobCalls.ResumeJob(job.job()));
        }
        assertThat(restored.completed(job).versions()).isEqualTo(saved.size());
        beginOutage();
        assertThat(restored.contents()).isEqualTo(wanted);
    }
}
