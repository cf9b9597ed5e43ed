package io.stillframe.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.MixedCollections;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby goes on through its source's change of key if it can, and otherwise says what it needs. */
class StandbyKeyTest extends ClusterFixture {
    @TempDir
    Path folder;

    private Path next;
    private TestCluster standby;
    private JobInfo job;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itTakesUpTheNewKeyAndItsScheduleWritesWithThat(boolean encryptedBefore) throws IOException {
        String old = encryptedBefore ? keyFile("old", "a").toString() : null;
        follow(old, old);

        changeKey(old);
        cluster.write(List.of(TestCluster.key(1)), -1);
        pass(20);

        assertThat(standby.show(job).lagSeconds()).isLessThan(10);
        assertThat(standby.status().warnings()).isEmpty();
        Files.deleteIfExists(folder.resolve("old"));
        promoteAndResume(false);
        assertThat(standby.contents()).isEqualTo(cluster.acknowledged.contentsAt(Long.MAX_VALUE));
    }

    @ParameterizedTest
    @ValueSource(strings = {"next", "own"})
    void withoutTheKeyItSaysWhichAndWhereAndGoesOnOnceItIsThere(String place) throws IOException {
        String old = keyFile("old", "a").toString();
        follow(old, keyFile("own", "a").toString());
        standby.call(new JobCalls.PauseJob(job.job()));
        changeKey(old);
        String keyId = EncryptionKey.read(next).id();
        loseSourceAndItsKeyFiles();

        standby.call(new JobCalls.ResumeJob(job.job()));
        standby.until(job, JobInfo::needsKey);

        assertThat(standby.status().warnings()).singleElement().asString().contains(keyId, next.toString(), "own");
        keyFile(place, "b");
        standby.until(job, shown -> !shown.needsKey());
        promoteAndResume(false);
        assertThat(standby.contents()).isEqualTo(cluster.acknowledged.contentsAt(Long.MAX_VALUE));
    }

    @Test
    void withoutTheNewKeyItStillAppliesAllThatItsOwnOpens() throws IOException {
        String old = keyFile("old", "a").toString();
        follow(old, keyFile("own", "a").toString());
        standby.call(new JobCalls.PauseJob(job.job()));
        cluster.load(30, 10);
        long written = cluster.await(cluster.client::now);
        pass(10);
        changeKey(old);
        loseSourceAndItsKeyFiles();

        standby.call(new JobCalls.ResumeJob(job.job()));

        assertThat(standby.until(job, JobInfo::needsKey).asOf()).isGreaterThan(written);
    }

    @Test
    void aDamagedPlainRoundDoesNotKeepItFromTheFirstEncryptedFull() throws IOException {
        follow(null, null);
        standby.call(new JobCalls.PauseJob(job.job()));
        Set<String> applied = Set.copyOf(destination.files().keySet());
        cluster.load(30, 10);
        pass(10);
        changeKey(null);
        archive.list().stream()
                .filter(backup -> backup.keyId() == null)
                .forEach(plain -> destination
                        .files()
                        .keySet()
                        .removeIf(name ->
                                name.contains(plain.id()) && name.endsWith(".data") && !applied.contains(name)));

        standby.call(new JobCalls.ResumeJob(job.job()));

        promoteAndResume(false);
        assertThat(standby.contents()).isEqualTo(cluster.acknowledged.contentsAt(Long.MAX_VALUE));
    }

    @Test
    void itTakesUpAFirstKeyHoweverLongAllManifestsTakeToRead() throws IOException {
        List<String> older = new ArrayList<>();
        for (int i = 0; i < 4; i++) {
            older.add(cluster.completed(cluster.startFull()).id() + ".manifest");
        }
        follow(null, null);
        standby.call(new JobCalls.PauseJob(job.job()));
        changeKey(null);
        cluster.nodes.forEach(TestNode::cutPower);

        passWithSlowReadsOf(older, () -> standby.call(new JobCalls.PromoteJob(job.job(), false)));

        assertThat(standby.show(job).state()).isEqualTo(JobState.COMPLETE);
        assertThat(standby.contents()).isEqualTo(cluster.acknowledged.contentsAt(Long.MAX_VALUE));
    }

    @Test
    void oneThatIsPromotedBeforeItSawTheChangeStillResumesWithTheNewKey() throws IOException {
        String old = keyFile("old", "a").toString();
        follow(old, old);
        standby.call(new JobCalls.PauseJob(job.job()));
        changeKey(old);

        promoteAndResume(true);
    }

    @Test
    void roundsCarrySettingsThatChangedSinceTheLastIncremental() {
        follow(null, null);

        cluster.set("history.max-hold", "7h");
        pass(10);
        standby.completed(standby.call(new JobCalls.PromoteJob(job.job(), false)));

        assertThat(standby.call(new Admin.ListSettings()).toString()).contains("7h");
    }

    private void follow(@Nullable String sourceKey, @Nullable String standbyKey) {
        cluster.load(50, 100);
        cluster.call(new ScheduleCalls.CreateSchedule(
                1, TestCluster.URI, sourceKey, "0 0 29 2 *", null, 0, false, true, Pace.USUAL, false));
        pass(10);
        standby = anotherCluster("b", 3);
        job = standby.call(new JobCalls.StartStandby(
                new JobCalls.StartRestore(1, TestCluster.URI, standbyKey, JobCalls.NEWEST, Key.EMPTY)));
        pass(10);
    }

    private void changeKey(@Nullable String old) throws IOException {
        next = keyFile("next", "b");
        if (old == null) {
            MixedCollections.giveFirstKey(destination.withoutFaults(), next.toString());
        } else {
            cluster.call(new ScheduleCalls.ChangeKey(TestCluster.URI, old, next.toString()));
        }
        cluster.load(20, 30);
        pass(10);
    }

    /** Both clusters share this machine's files, which the standby would not have elsewhere. */
    private void loseSourceAndItsKeyFiles() throws IOException {
        cluster.nodes.forEach(TestNode::cutPower);
        Files.delete(next);
        Files.delete(folder.resolve("old"));
    }

    private void promoteAndResume(boolean atOnce) {
        standby.completed(standby.call(new JobCalls.PromoteJob(job.job(), atOnce)));
        standby.call(new ScheduleCalls.ResumeSchedule(1, true, true));
        standby.until(
                ScheduleCalls.ListSchedules::new,
                list -> list.schedules().getFirst().lastSuccess() > 0);
    }

    private Path keyFile(String name, String digit) throws IOException {
        return Files.writeString(folder.resolve(name), digit.repeat(64));
    }
}
