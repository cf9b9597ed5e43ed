package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.Archive;
import io.stillframe.archive.History;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.destination.MemoryDestination.Operation;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.verify.Verification;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleCalls.ScheduleInfo;
import io.stillframe.environment.Release;
import io.stillframe.meta.Admin;
import io.stillframe.meta.UpgradeCalls;
import io.stillframe.protocol.Json;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A continuous schedule of a cluster that gets no writes. */
class IdleScheduleTest extends ClusterFixture {
    @BeforeEach
    void fallIdle() {
        cluster.load(40, 400);
        cluster.splitEvery(40, 10);
        cluster.call(
                new ScheduleCalls.CreateSchedule(1, URI, null, "0 0 29 2 *", null, 0, false, true, Pace.USUAL, false));
        pass(25);
    }

    @Test
    void mergingAddsFewRequests() {
        cluster.set("replication.check-rate", "16MiB");
        cluster.call(new ScheduleCalls.AlterSchedule(
                1, Json.MAPPER.createObjectNode().put("merge", true)));
        pass(30);
        AtomicInteger calls = countRequests();

        for (int minute = 0; minute < 12; minute++) {
            pass(60);
            assertThat(calls.getAndSet(0)).isLessThanOrEqualTo(60);
        }

        assertThat(schedule().merge().unprovedSeconds()).isGreaterThan(12 * 60);
        cluster.write(List.of(TestCluster.key(3)), 10);
        pass(40);
        assertThat(schedule().merge().unprovedSeconds()).isLessThan(40);
    }

    @Test
    void aStandbyAddsFewRequests() {
        TestCluster standby = anotherCluster("b", 1);
        standby.untilWaitingFor(standby.startStandby(), "next backup");
        pass(30);
        AtomicInteger calls = countRequests();

        pass(120);

        assertThat(calls).hasValueLessThan(2 * (50 + 210));
    }

    @Test
    void itMakesFewRequestsAndKeepsItsPromise() {
        Archive reader = new Archive(destination.withoutFaults(), null);
        AtomicInteger calls = countRequests();
        pass(5);
        String pinned = reader.list().getLast().id();
        reader.deletions().pins().pin(pinned, null);

        for (int seconds = 0; seconds < 12 * 60; seconds += 5) {
            pass(5);
            long recent =
                    cluster.await(cluster.client::now) - Duration.ofSeconds(10).toNanos();
            assertThat(reader.contents().restorable()).singleElement().matches(period -> period.to() >= recent);
            assertThat(reader.chain(recent).ids()).hasSizeLessThan(4);
            assertThat(schedule().warnings()).isEmpty();
        }

        assertThat(calls).hasValueLessThan(12 * 50);
        assertThat(reader.list())
                .hasSizeLessThan(50)
                .anyMatch(backup -> backup.id().equals(pinned));
        Verification verified = reader.verify(null, Runnable::run);
        assertThat(verified.problems()).isEmpty();
        assertThat(verified.withoutManifest()).isEmpty();
    }

    @Test
    void aFormerOwnerAddsNothingEvenAfterItsLastLook() {
        AtomicInteger takenAt = new AtomicInteger();
        Archive other = new Archive(destination.withoutFaults(), null);
        destination.beforeEachCall((_, name) -> {
            if (name.endsWith(".manifest") && takenAt.get() == 0) {
                other.ownership().claim("another", true, new Random(1));
                takenAt.set(other.list().size());
            }
        });

        pass(50);

        assertThat(other.list()).hasSize(takenAt.get());
        assertThat(other.beyondTheLog()).isEmpty();
        assertThat(schedule().warnings()).anyMatch(warning -> warning.contains("another"));
    }

    @Test
    void aWriteIsSavedAsSoonAsEver() {
        for (int pause = 20; pause < 70; pause += 7) {
            cluster.write(List.of(TestCluster.key(pause % 40)), 10);
            long written = cluster.await(cluster.client::now);
            pass(4);
            assertThat(Acknowledged.withoutTimestamps(History.restore(archive, written)))
                    .isEqualTo(cluster.acknowledged.contentsAt(written));
            pass(pause);
        }
    }

    @Test
    void aRestoreOutlastsTheRoundThatItChose() {
        pass(150);
        TestCluster target = anotherCluster("b", 1);
        target.set("restore.rate", "1KiB");
        JobInfo restore = target.untilWaitingFor(target.startRestore(JobCalls.NEWEST, ""), "restore.rate");
        String chosen = archive.chain(restore.asOf()).ids().getLast();

        target.call(new JobCalls.PauseJob(restore.job()));
        pass(400);
        assertThat(archive.list()).noneMatch(backup -> backup.id().equals(chosen));
        target.call(new JobCalls.ResumeJob(restore.job()));

        target.hurry(restore);
        assertThat(target.contents()).isEqualTo(cluster.contents());
    }

    /** The previous release looks for a deleted round's replacement only among higher levels. */
    @Test
    void noRoundReplacesOneOfItsOwnLevelUntilTheUpgradeIsFinal() {
        MemoryDestination other = new MemoryDestination();
        for (TestNode node : cluster.nodes) {
            node.release = Release.V0_7_1;
            node.destinations = _ -> other;
        }
        cluster = cluster.replace(new Admin.Init());
        for (TestNode node : cluster.nodes) {
            node.cutPower();
            node.release = Release.CURRENT;
            node.start();
            pass(5);
        }
        cluster.call(
                new ScheduleCalls.CreateSchedule(1, URI, null, "0 0 29 2 *", null, 0, false, true, Pace.USUAL, false));
        Archive reader = new Archive(other, null);

        pass(60);
        assertThat(startsOfRounds(reader)).hasSizeGreaterThan(5).doesNotHaveDuplicates();

        cluster.call(new UpgradeCalls.FinalizeUpgrade());
        pass(40);
        assertThat(startsOfRounds(reader)).matches(starts -> Set.copyOf(starts).size() < starts.size());
    }

    @Test
    void aStandbyFollowsEmptyRoundsAlsoAfterAPause() {
        TestCluster standby = anotherCluster("b", 1);
        JobInfo job = standby.untilWaitingFor(standby.startStandby(), "next backup");
        pass(30);
        standby.call(new JobCalls.PauseJob(job.job()));
        pass(400);
        standby.call(new JobCalls.ResumeJob(job.job()));
        pass(10);
        assertThat(standby.show(job).lagSeconds()).isLessThan(12);

        cluster.write(List.of(TestCluster.key(3)), 10);
        pass(5);
        standby.completed(standby.call(new JobCalls.PromoteJob(job.job(), false)));
        assertThat(standby.contents()).isEqualTo(cluster.contents());
    }

    @Test
    void anOutageShowsAllTheSame() {
        beginOutage();
        pass(100);

        assertThat(schedule().warnings()).anyMatch(warning -> warning.contains("unavailable"));
    }

    private AtomicInteger countRequests() {
        AtomicInteger calls = new AtomicInteger();
        AtomicReference<String> last = new AtomicReference<>("");
        destination.beforeEachCall((operation, name) -> {
            // A bucket deletes many files in one request.
            String batch = operation == Operation.DELETE ? name.substring(0, name.indexOf('/')) : "";
            if (!batch.equals(last.getAndSet(batch)) || batch.isEmpty()) {
                calls.incrementAndGet();
            }
        });
        return calls;
    }

    private static List<String> startsOfRounds(Archive reader) {
        return reader.list().stream()
                .map(backup -> RoundId.levelOf(backup.id()) + " " + backup.from())
                .toList();
    }

    private ScheduleInfo schedule() {
        return cluster.call(new ScheduleCalls.ListSchedules()).schedules().getFirst();
    }
}
