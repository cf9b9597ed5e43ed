package io.stillframe.node;

import static io.stillframe.node.SavedCluster.SCHEDULE_URI;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.storage.SavedFiles;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster of version 0.4.0 whose third node has not been upgraded yet. */
class BackupsInAnUpgradeTest {
    @TempDir
    private Path folder;

    private long requests = 1000;

    @BeforeEach
    void unpack() throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/resources/data-format-3.zip"))) {
            SavedFiles.copy(zip.getPath("/"), folder);
        }
    }

    @Test
    void encryptionStartsOnlyOnceEveryNodeIsUpgraded() throws IOException {
        String key = Files.writeString(folder.resolve("key"), "a".repeat(64)).toString();
        ScheduleCalls.ChangeKey firstKey = new ScheduleCalls.ChangeKey(SCHEDULE_URI, null, key);
        try (SavedCluster saved = new SavedCluster(folder, 2, 2)) {
            TestCluster cluster = withoutTheThird(saved);
            backUp(cluster);

            assertThatThrownBy(() -> cluster.call(firstKey)).hasMessageContaining("every node runs version 0.6.0");
        }
        try (SavedCluster saved = new SavedCluster(folder, 3)) {
            saved.cluster.runFor(Duration.ofSeconds(20));
            assertThat(backUp(saved.cluster).mayLackKeys()).isFalse();

            saved.cluster.call(firstKey);
        }
    }

    @Test
    void aFullCountsAsOneOfThatVersion() throws IOException {
        try (SavedCluster saved = new SavedCluster(folder, 2, 2)) {
            TestCluster cluster = withoutTheThird(saved);
            cluster.put("p/key", "value");
            assertThat(backUp(cluster).mayLackKeys()).isTrue();

            JobInfo restore = cluster.call(new JobCalls.ReplaceKeys(
                    new JobCalls.StartRestore(++requests, SCHEDULE_URI, null, JobCalls.NEWEST, Key.of("p/"))));

            assertThat(completed(cluster, restore).mayLackKeys()).isTrue();
        }
    }

    /** After a reboot the others wait for it, until an operator tells them not to. It stays a member. */
    private static TestCluster withoutTheThird(SavedCluster saved) {
        saved.cluster.runFor(Duration.ofSeconds(5));
        saved.cluster.call(new Admin.DeclareLost(3));
        saved.cluster.runFor(Duration.ofSeconds(20));
        return saved.cluster;
    }

    private JobInfo backUp(TestCluster cluster) {
        return completed(
                cluster,
                cluster.call(new JobCalls.CreateBackup(++requests, SCHEDULE_URI, null, false, JobCalls.NEWEST, false)));
    }

    private static JobInfo completed(TestCluster cluster, JobInfo job) {
        JobCalls.ShowJob show = new JobCalls.ShowJob(job.job());
        cluster.eventually("the job", () -> cluster.call(show).state() == JobState.COMPLETE);
        return cluster.call(show);
    }
}
