package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static io.stillframe.backup.api.JobCalls.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.History;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.KeyChanges;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import io.stillframe.sim.SimDisk;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplaceTest extends ClusterFixture {
    private static final int KEYS = 300;
    private static final String TENANT = "key/001";
    private static final Span TENANTS_KEYS = Span.ofPrefix(Key.of(TENANT));

    private JobInfo full;
    private List<Version> beforeReplace;

    /** After the backup, the tenant's keys are overwritten, deleted and added to, but for ten. */
    @BeforeEach
    void makeAMistake() {
        cluster.splitEvery(KEYS, 40);
        cluster.load(KEYS, 400);
        full = cluster.completed(cluster.startFull());
        cluster.load(170, 300);
        cluster.write(IntStream.range(170, 190).mapToObj(TestCluster::key).toList(), -1);
        cluster.write(List.of(Key.of(TENANT), Key.of(TENANT + "50x"), Key.of(TENANT + "zz"), key(200)), 10);
        beforeReplace = cluster.contents();
    }

    @Test
    void oneTenantGoesBackAllAtOnceWhileTheOthersAreServed() {
        Version untouched = cluster.await(() -> cluster.client.get(key(195)));
        JobInfo job = startSlowly();
        assertThatThrownBy(() -> cluster.await(() -> cluster.client.get(key(100))))
                .matches(failure -> Futures.codeOf(failure) == ErrorCode.RESTORING);
        cluster.write(List.of(key(99), key(200)), 10);

        assertThat(cluster.hurry(job).versions()).isEqualTo(100);
        assertThat(cluster.contents()).isEqualTo(rolledBack());
        assertThat(cluster.await(() -> cluster.client.get(key(195)))).isEqualTo(untouched);
        assertThat(cluster.status().protections())
                .noneMatch(held -> held.owner().equals("job " + job.job()));
    }

    @Test
    void aCancelledOneLeavesTheOldKeysEvenAfterTheRetentionAndAPowerCut() {
        cluster.set("history.retention", "2s");
        JobInfo job = startSlowly();
        cluster.call(new JobCalls.PauseJob(job.job()));
        pass(30);
        cluster.call(new JobCalls.CancelJob(job.job()));
        cluster.nodes.forEach(TestNode::cutPower);
        cluster.nodes.forEach(TestNode::start);

        assertThat(cluster.ended(job).state()).isEqualTo(JobState.CANCELLED);
        assertThat(cluster.contents()).isEqualTo(beforeReplace);
    }

    @Test
    void aFailedOneLeavesTheOldKeys() {
        JobInfo job = startSlowly();
        cluster.call(new JobCalls.PauseJob(job.job()));
        destination.files().keySet().removeIf(name -> name.endsWith(".data"));
        cluster.call(new JobCalls.ResumeJob(job.job()));

        assertThat(cluster.ended(job).error()).contains("is missing");
        assertThat(cluster.contents()).isEqualTo(beforeReplace);
    }

    @Test
    void oneThatHoldsHistoryForTooLongPutsTheOldKeysBack() {
        JobInfo job = startSlowly();
        cluster.set("history.max-hold", "1s");

        assertThat(cluster.ended(job).error()).contains("history.max-hold");
        assertThat(cluster.contents()).isEqualTo(beforeReplace);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backupsGoOnAndHoldTheTenantFromBeforeOrAfterAndNeverInBetween(boolean withFull) {
        JobInfo job = startSlowly();
        cluster.call(new JobCalls.PauseJob(job.job()));
        cluster.write(List.of(key(1)), -1);
        cluster.completed(cluster.startIncremental());
        JobInfo during = cluster.completed(withFull ? cluster.startFull() : cluster.startIncremental());
        cluster.write(List.of(key(2)), -1);
        long later = cluster.await(cluster.client::now);
        cluster.call(new JobCalls.ResumeJob(job.job()));
        cluster.hurry(job);
        JobInfo after = cluster.completed(cluster.startIncremental());

        assertThat(restored("b", during.asOf())).isEqualTo(cluster.acknowledged.contentsAt(during.asOf()));
        assertThat(restored("c", later)).isEqualTo(cluster.acknowledged.contentsAt(later));
        assertThat(restored("d", after.asOf())).isEqualTo(rolledBack());
        assertThat(archive.contents().restorable()).hasSize(withFull ? 2 : 1);
        assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
    }

    @Test
    void aScheduleKeepsTheHistoryThatItsNextIncrementalReachesBackFor() {
        cluster.set("history.retention", "2s");
        cluster.call(new ScheduleCalls.CreateSchedule(1, TestCluster.URI, null, "0 0 29 2 *", "0 * * * * *", 0));
        JobInfo job = startSlowly();
        cluster.call(new JobCalls.PauseJob(job.job()));
        pass(130);
        cluster.call(new JobCalls.ResumeJob(job.job()));
        cluster.hurry(job);
        pass(70);

        assertThat(cluster.status().warnings()).isEmpty();
        assertThat(restored("b", NEWEST)).isEqualTo(rolledBack());
    }

    @Test
    void aFullWithHistoryStartsAfterAReplacementWhoseStartHasBeenCollected() {
        cluster.set("history.retention", "20s");
        JobInfo job = startSlowly();
        cluster.call(new JobCalls.PauseJob(job.job()));
        pass(60);
        cluster.call(new JobCalls.ResumeJob(job.job()));
        cluster.hurry(job);
        // A full disk ends the hold for change feeds.
        cluster.nodes.getFirst().disk.use = SimDisk.FULL;
        pass(3);
        cluster.nodes.getFirst().disk.use = SimDisk.ROOMY;
        pass(2);

        JobInfo backup = cluster.completed(cluster.call(
                new JobCalls.CreateBackup(cluster.newRequestId(), TestCluster.URI, null, false, NEWEST, true)));

        assertThat(restored("b", backup.from())).isEqualTo(rolledBack());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStandbyKeepsUpThroughItAndNeverOpensWithHalfOfIt(boolean promotedDuring) {
        cluster.call(new ScheduleCalls.CreateSchedule(
                1, TestCluster.URI, null, "0 0 29 2 *", "0 * * * * *", 0, false, true, Pace.USUAL, false));
        TestCluster standby = anotherCluster("b", 1);
        JobInfo following = standby.startStandby();
        JobInfo job = startSlowly();
        cluster.call(new JobCalls.PauseJob(job.job()));
        cluster.write(List.of(key(1)), -1);
        pass(100);
        assertThat(standby.show(following).lagSeconds()).isLessThan(10);
        if (!promotedDuring) {
            cluster.call(new JobCalls.ResumeJob(job.job()));
            cluster.hurry(job);
            pass(10);
        }

        standby.completed(standby.call(new JobCalls.PromoteJob(following.job(), false)));

        assertThat(standby.contents())
                .isEqualTo(promotedDuring ? cluster.acknowledged.contentsAt(Long.MAX_VALUE) : rolledBack());
    }

    @Test
    void theReceiptCountsEachChangeOnceThoughPowerCutsRepeatWork() {
        JobInfo job = startSlowly();
        for (int cut = 0; cut < 3; cut++) {
            pass(1);
            cluster.nodes.forEach(TestNode::cutPower);
            cluster.nodes.forEach(TestNode::start);
            long saved = cluster.show(job).doneBytes();
            cluster.until(job, shown -> shown.doneBytes() > saved);
        }

        assertThat(cluster.completed(job).changes()).isEqualTo(new KeyChanges(20, 70, 3));
        assertThat(cluster.contents()).isEqualTo(rolledBack());
    }

    @Test
    void aDryRunCountsTheChangesOfOneMomentWhileTheKeysAreServedAndBackedUp() {
        cluster.set("history.retention", "2s");
        JobInfo job = startDryRun();
        cluster.call(new JobCalls.PauseJob(job.job()));
        cluster.write(List.of(key(100), key(195), key(199)), 10);
        pass(30);
        assertExact(cluster.completed(cluster.startFull()));
        cluster.call(new JobCalls.ResumeJob(job.job()));

        JobInfo ended = cluster.hurry(job);

        assertThat(ended.changes()).isEqualTo(new KeyChanges(20, 70, 3));
        assertThat(ended.dryRun()).isTrue();
        assertThat(cluster.contents()).isEqualTo(cluster.acknowledged.contentsAt(Long.MAX_VALUE));
    }

    @Test
    void aKeyThatHasExpiredSinceTheBackupCountsAsAbsentFromIt() {
        for (String key : List.of("s/gone", "s/renewed")) {
            cluster.await(() -> cluster.client.put(Key.of(key), new byte[1], Duration.ofSeconds(30)));
        }
        long asOf = cluster.completed(cluster.startFull()).asOf();
        cluster.await(() -> cluster.client.put(Key.of("s/renewed"), new byte[1]));
        pass(31);
        JobCalls.StartRestore restore =
                new JobCalls.StartRestore(cluster.newRequestId(), TestCluster.URI, null, asOf, Key.of("s/"));

        JobInfo dryRun = cluster.completed(cluster.call(new JobCalls.DryRunReplace(restore)));
        JobInfo rollback = cluster.completed(cluster.startReplace(asOf, "s/"));

        assertThat(List.of(dryRun.changes(), rollback.changes())).containsOnly(new KeyChanges(0, 0, 1));
        assertThat(cluster.await(() -> cluster.client.get(Key.of("s/renewed"))).isLive())
                .isFalse();
    }

    @Test
    void keysThatExpireWhileItRunsAreInNoLaterBackupOrFingerprint() {
        Key brief = Key.of(TENANT + "brief");
        cluster.await(() -> cluster.client.put(brief, new byte[1], Duration.ofSeconds(60)));
        cluster.call(new JobCalls.PauseJob(startSlowly().job()));
        long before = cluster.completed(cluster.startIncremental()).asOf();
        pass(61);
        long after = cluster.completed(cluster.startIncremental()).asOf();
        JobInfo later = cluster.completed(cluster.startFull());
        JobInfo hashed =
                cluster.completed(cluster.call(new JobCalls.StartFingerprint(cluster.newRequestId(), later.asOf())));

        assertThat(History.restore(archive, before)).extracting(Version::key).contains(brief);
        assertThat(History.restore(archive, after)).extracting(Version::key).doesNotContain(brief);
        assertThat(archive.dump(later.id()))
                .toIterable()
                .containsExactlyElementsOf(History.restore(archive, after))
                .hasSize(Math.toIntExact(later.versions()));
        assertThat(hashed.fingerprint())
                .isEqualTo(archive.fingerprint(archive.chain(after), Span.ALL, Runnable::run)
                        .hex());
        assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
    }

    @Test
    void aCancelledDryRunHasWrittenNothingAndHoldsNothing() {
        JobInfo job = startDryRun();

        cluster.call(new JobCalls.CancelJob(job.job()));

        assertThat(cluster.ended(job).changes()).isNull();
        assertThat(cluster.status().protections())
                .noneMatch(held -> held.owner().equals("job " + job.job()));
        assertExact(cluster.completed(cluster.startIncremental()));
    }

    @Test
    void aMissingOrMistypedPrefixDeletesNothing() {
        assertThatThrownBy(() -> cluster.startReplace(full.asOf(), "")).hasMessageContaining("needs a --prefix");
        assertThatThrownBy(() -> cluster.startReplace(full.asOf(), TENANT + "z"))
                .hasMessageContaining("no key starts with");
        assertThat(cluster.contents()).isEqualTo(beforeReplace);
    }

    private List<Version> restored(String name, long asOf) {
        TestCluster target = anotherCluster(name, 1);
        target.completed(target.startRestore(asOf, ""));
        return target.contents();
    }

    private JobInfo startDryRun() {
        cluster.set("restore.rate", "1KiB");
        JobCalls.StartRestore restore =
                new JobCalls.StartRestore(cluster.newRequestId(), TestCluster.URI, null, full.asOf(), Key.of(TENANT));
        return cluster.until(cluster.call(new JobCalls.DryRunReplace(restore)), shown -> shown.doneBytes() > 0);
    }

    private JobInfo startSlowly() {
        cluster.set("restore.rate", "1KiB");
        return cluster.until(cluster.startReplace(full.asOf(), TENANT), shown -> shown.doneBytes() > 0);
    }

    private List<Version> rolledBack() {
        return Stream.concat(
                        cluster.acknowledged.contentsAt(full.asOf()).stream()
                                .filter(row -> TENANTS_KEYS.contains(row.key())),
                        cluster.acknowledged.contentsAt(Long.MAX_VALUE).stream()
                                .filter(row -> !TENANTS_KEYS.contains(row.key())))
                .sorted(Comparator.comparing(Version::key))
                .toList();
    }
}
