package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static io.stillframe.backup.TestCluster.key;
import static io.stillframe.backup.api.JobCalls.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.format.BackupSummary;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.Policy;
import io.stillframe.backup.api.RecoveryCalls;
import io.stillframe.backup.api.RejoinCalls;
import io.stillframe.backup.api.RepairCalls.RepairRanges;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleOptions;
import io.stillframe.meta.UserCalls;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A former source becomes its successor's standby, without a copy. */
class RejoinTest extends FailoverFixture {

    @Test
    void itSavesEveryLaterVersionReadsNoFullAndIsPromotedWithTheSuccessorsKeys() {
        List<Version> lost = writeOn(cluster);
        next.write(List.of(key(1), key(20), key(200)), 10);
        JobInfo own = takeOver(next);
        Set<String> read = new HashSet<>();
        destination.beforeEachCall((_, name) -> read.add(name));

        RejoinCalls.Rejoining begun = beginRejoin(cluster);
        assertThat(serves(cluster)).isFalse();
        assertThat(begun.dropped().older()).isNull();
        assertThat(begun.dropped().mayLackDeletes()).isFalse();
        assertThat(read(cluster, begun)).containsExactlyInAnyOrderElementsOf(lost);
        JobInfo job = confirm(cluster, begun);
        next.write(List.of(key(21)), -1);
        next.completed(next.startIncremental());

        assertThat(promote(cluster, job).asOf()).isGreaterThan(own.asOf());
        assertThat(cluster.contents()).isEqualTo(next.contents());
        assertThat(read)
                .filteredOn(name -> name.startsWith("data/"))
                .isNotEmpty()
                .noneMatch(name -> name.contains(full.id()));
    }

    @Test
    void itsPromotionSuspendsTheUsersThatTheSuccessorMayHaveRevoked() {
        cluster.call(new UserCalls.SetUser("ann", List.of(), List.of(), true));
        takeOver(next);
        promote(cluster, confirm(cluster, beginRejoin(cluster)));
        assertThat(usersWithRights(cluster)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void beyondItsRetentionItSavesEachKeysLastWriteAndComparesEveryKey(boolean forkIsDeleted) {
        cluster.set("history.retention", "5s");
        List<Version> lost = writeOn(cluster);
        next.write(List.of(key(1), key(20), key(200)), 10);
        takeOver(next);
        pass(30);
        if (forkIsDeleted) {
            next.completed(next.startFull());
            deleteTheFormerBackups();
        }
        Version recent = put(cluster, key(1));

        RejoinCalls.Rejoining begun = beginRejoin(cluster);
        assertThat(begun.dropped().older().reference().inheritedThrough() == RejoinCalls.Reference.OF_THE_FORK)
                .isNotEqualTo(forkIsDeleted);
        pass(30);
        assertThat(read(cluster, begun))
                .containsExactlyInAnyOrder(
                        lost.get(1),
                        lost.get(2),
                        new Version(key(15), begun.dropped().from(), null),
                        recent);

        promote(cluster, confirm(cluster, begun));
        assertThat(cluster.contents()).isEqualTo(next.contents());
    }

    @Test
    void nothingIsDroppedUntilTheCommandSaysSoAndAnotherCommandMayGoOn() {
        List<Version> lost = writeOn(cluster);
        List<Version> before = cluster.contents();
        takeOver(next);
        RejoinCalls.Rejoining begun = beginRejoin(cluster);
        cluster.nodes.forEach(TestNode::cutPower);
        cluster.nodes.forEach(TestNode::start);
        pass(60);

        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("repeat it"));
        assertThatThrownBy(
                        () -> cluster.call(new JobCalls.PromoteJob(begun.job().job(), true)))
                .hasMessageContaining("has yet to");
        assertThatThrownBy(() -> cluster.call(new RecoveryCalls.Reopen())).hasMessageContaining("standby");
        RejoinCalls.Rejoining again = beginRejoin(cluster);
        assertThat(again.job().job()).isEqualTo(begun.job().job());
        assertThat(read(cluster, again)).containsExactlyInAnyOrderElementsOf(lost);

        cancelAndReopen(begun.job());
        assertThat(cluster.contents()).isEqualTo(before);
        assertThatThrownBy(() -> confirm(cluster, begun)).hasMessageContaining("does not wait");
    }

    @Test
    void aCancelInTheMiddleOfTheComparisonBringsTheKeysBack() {
        cluster.set("history.retention", "5s");
        cluster.set("restore.rate", "4KiB");
        next.load(40, 5000);
        takeOver(next);
        pass(30);
        List<Version> before = cluster.contents();
        JobInfo job = confirm(cluster, beginRejoin(cluster));

        cluster.until(job, shown -> shown.progress() > 0 && shown.progress() < 1);
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("making this cluster a standby"));
        cancelAndReopen(job);
        assertThat(cluster.contents()).isEqualTo(before);
    }

    @Test
    void theRolesCanBeSwappedAgainAndAgain() {
        TestCluster former = cluster;
        TestCluster successor = next;
        for (int turn = 0; turn < 4; turn++) {
            Version lost = put(former, key(turn));
            put(successor, key(100 + turn));
            successor.call(new RecoveryCalls.DeclareSuccessor(false));
            takeOver(successor);
            List<Version> wanted = successor.contents();
            RejoinCalls.Rejoining begun = beginRejoin(former);
            assertThat(read(former, begun)).containsExactly(lost);
            promote(former, confirm(former, begun));
            pass(15);
            assertThat(former.contents()).isEqualTo(wanted);
            successor = former;
            former = successor == cluster ? next : cluster;
        }
    }

    @Test
    void itFollowsASuccessorsSuccessor() {
        List<Version> lost = writeOn(cluster);
        put(next, key(100));
        takeOver(next);
        TestCluster third = anotherCluster("c", 1);
        promote(
                third,
                third.call(new JobCalls.StartStandby(new JobCalls.StartRestore(
                        1, URI, null, NEWEST, Key.EMPTY, next.status().clusterId()))));
        put(third, key(101));
        takeOver(third);

        RejoinCalls.Rejoining begun = beginRejoin(cluster);
        assertThat(read(cluster, begun)).containsExactlyInAnyOrderElementsOf(lost);
        promote(cluster, confirm(cluster, begun));
        assertThat(cluster.contents()).isEqualTo(third.contents());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theRowsOfARestoreThatRanAtTheForkAreDroppedToo(boolean forkIsDeleted) {
        cluster.set("restore.rate", "4KiB");
        cluster.load(40, 5000);
        cluster.completed(cluster.startIncremental());
        JobInfo into = cluster.call(new JobCalls.RestoreInto(
                new JobCalls.StartRestore(99, URI, null, NEWEST, Key.of("key/")), Key.of("old/")));
        cluster.until(into, shown -> shown.versions() > 0);
        cluster.completed(cluster.startIncremental());
        TestCluster third = anotherCluster("c", 1);
        promote(third, third.startStandby());
        cluster.hurry(into);
        put(third, key(1));
        takeOver(third);
        if (forkIsDeleted) {
            third.completed(third.startFull());
            deleteTheFormerBackups();
        }

        RejoinCalls.Rejoining begun = beginRejoin(cluster);
        assertThat(read(cluster, begun))
                .hasSize(40)
                .allMatch(row -> row.key().toString().startsWith("old/"));
        promote(cluster, confirm(cluster, begun));
        assertThat(cluster.contents()).isEqualTo(third.contents()).hasSize(40);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itSavesTheOldDeleteOfAKeyThatTheSuccessorHasWrittenOrSaysThatItMayNot(boolean forkIsDeleted) {
        cluster.set("history.retention", "5s");
        writeOn(cluster);
        put(next, key(15));
        takeOver(next);
        pass(30);
        next.completed(next.startFull());
        if (forkIsDeleted) {
            deleteTheFormerBackups();
        }

        RejoinCalls.Rejoining begun = beginRejoin(cluster);

        boolean isSaved = read(cluster, begun)
                .contains(new Version(key(15), begun.dropped().from(), null));
        assertThat(begun.dropped().mayLackDeletes()).isEqualTo(forkIsDeleted).isNotEqualTo(isSaved);
    }

    /** The keys close a little before the period that backups are told of. */
    @Test
    void itForksJustAsARestoreClosesItsKeys() {
        Key restored = Key.of("old/00000");
        JobInfo into = cluster.call(new JobCalls.RestoreInto(
                new JobCalls.StartRestore(99, URI, null, NEWEST, Key.of("key/")), Key.of("old/")));
        cluster.completed(into);
        long fork = firstUnreadable(restored, into.startedAt());
        cluster.completed(
                cluster.call(new JobCalls.CreateBackup(cluster.newRequestId(), URI, null, true, fork, false)));
        TestCluster third = anotherCluster("c", 1);
        promote(third, third.startStandby());
        takeOver(third);
        Version lost = put(cluster, key(1));

        RejoinCalls.Rejoining begun = beginRejoin(cluster);
        assertThat(begun.dropped().forkedAt()).isEqualTo(fork);
        assertThat(read(cluster, begun)).contains(lost).hasSize(41);
        promote(cluster, confirm(cluster, begun));
        assertThat(cluster.contents()).isEqualTo(third.contents()).hasSize(40);
    }

    @Test
    void afterARepairItsOwnHistoryShowsTheDeletesOfKeysThatTheSuccessorHasWritten() {
        pass(5);
        List<Version> lost = writeOn(cluster);
        put(next, key(15));
        takeOver(next);
        pass(5);
        List<TestNode> gone = cluster.nodes.subList(0, 2);
        List<Integer> ids = gone.stream().map(TestNode::id).toList();
        gone.forEach(TestNode::cutPower);
        cluster.until(
                () -> new RepairRanges(ids, null, null, false, false, true, false),
                report -> report.waitingFor() == null);

        RejoinCalls.Rejoining begun = beginRejoin(cluster);
        assertThat(begun.dropped().older().reference().inOwnHistory()).isTrue();
        assertThat(begun.dropped().mayLackDeletes()).isFalse();
        assertThat(read(cluster, begun))
                .containsExactlyInAnyOrder(
                        lost.get(1),
                        lost.get(2),
                        new Version(key(15), begun.dropped().from(), null));
        promote(cluster, confirm(cluster, begun));
        assertThat(cluster.contents()).isEqualTo(next.contents());
    }

    @Test
    void theWrongClusterRefusesAndServesOn() {
        assertRefuses(cluster, "no other cluster has taken the collection over");
        assertRefuses(next, "do not show that it took this one's place");
        takeOver(next);
        assertRefuses(next, "no other cluster has taken the collection over");
        assertRefuses(anotherCluster("c", 1), "do not show that it took this one's place");

        JobInfo job = confirm(cluster, beginRejoin(cluster));
        assertThatThrownBy(() -> beginRejoin(cluster)).hasMessageContaining("is a standby already");
        promote(cluster, job);
        assertRefuses(cluster, "has been promoted or restored since");
    }

    @Test
    void itsScheduleWaitsQuietlyAndThenGoesOnAsTheSuccessorHadAlteredIt() {
        cluster.call(continuous(false, Duration.ofHours(1)));
        pass(10);
        Duration longer = Duration.ofDays(30);
        next.call(continuous(true, longer));
        put(next, key(100));
        cluster.set("history.retention", "30s");
        Set<String> read = new HashSet<>();
        destination.beforeEachCall((_, name) -> read.add(name));
        JobInfo job = confirm(cluster, beginRejoin(cluster));
        pass(120);

        assertThat(read).noneMatch(name -> name.startsWith("data/" + full.id()) && name.endsWith(".data"));
        assertThat(cluster.status().warnings()).isEmpty();
        assertThat(cluster.status().gcThreshold()).isGreaterThan(job.startedAt());
        assertThat(cluster.status().backupLagSeconds()).isNull();
        promote(cluster, job);
        assertThat(cluster.contents()).isEqualTo(next.contents());
        List<ScheduleCalls.ScheduleInfo> schedules =
                cluster.call(new ScheduleCalls.ListSchedules()).schedules();
        assertThat(schedules).hasSize(1);
        ScheduleCalls.ScheduleInfo schedule = schedules.getFirst();
        assertThat(schedule.paused()).isTrue();
        assertThat(schedule.keepSeconds()).isEqualTo(longer.toSeconds());

        cluster.call(new ScheduleCalls.ResumeSchedule(schedule.schedule(), true, true));
        Version saved = put(cluster, key(101));
        pass(10);
        assertThat(archive.scan(archive.chain(null), Span.ALL))
                .toIterable()
                .hasSize(42)
                .contains(saved);
    }

    private static ScheduleCalls.AddSchedule continuous(boolean takeOver, Duration keep) {
        ScheduleOptions options = new ScheduleOptions(
                null, "0 0 29 2 *", "0 * * * *", true, false, keep.toNanos(), Pace.USUAL, false, Policy.NONE);
        return new ScheduleCalls.AddSchedule(1, URI, takeOver, options, takeOver);
    }

    /** To the millisecond. */
    private long firstUnreadable(Key key, long from) {
        for (long time = from; ; time += 1_000_000) {
            long asOf = time;
            try {
                cluster.await(() -> cluster.client.getAsOf(key, asOf));
            } catch (StillframeException refusal) {
                assertThat(refusal.code()).isEqualTo(ErrorCode.RESTORING);
                return asOf;
            }
        }
    }

    private void deleteTheFormerBackups() {
        simulator.await(
                "the restores that have ended to release their holds",
                Duration.ofSeconds(5),
                () -> destination.files().keySet().stream().noneMatch(name -> name.startsWith("holds/")));
        String former = cluster.status().clusterId();
        Set<String> ids = archive.list().stream()
                .filter(backup -> backup.clusterId().equals(former))
                .map(BackupSummary::id)
                .collect(Collectors.toSet());
        archive.deletions().delete(ids, Long.MAX_VALUE, Runnable::run);
    }

    private void assertRefuses(TestCluster some, String reason) {
        assertThat(beginRejoin(some).job().error()).contains(reason);
        assertThat(serves(some)).isTrue();
    }

    private void cancelAndReopen(JobInfo job) {
        cluster.call(new JobCalls.CancelJob(job.job()));
        assertThat(cluster.ended(job).state()).isEqualTo(JobState.CANCELLED);
        assertThat(serves(cluster)).isFalse();
        cluster.call(new RecoveryCalls.Reopen());
    }

    /** Two changes of a key, a new key and a delete. */
    private List<Version> writeOn(TestCluster former) {
        return List.of(
                put(former, key(1)),
                put(former, key(1)),
                put(former, key(100)),
                new Version(key(15), former.await(() -> former.client.delete(key(15))), null));
    }

    private Version put(TestCluster some, Key key) {
        byte[] value = {(byte) simulator.random().nextInt()};
        return new Version(key, some.await(() -> some.client.put(key, value)), value);
    }
}
