package io.stillframe.node;

import static io.stillframe.node.SavedCluster.SCHEDULE_URI;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stillframe.archive.Archive;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.meta.Admin;
import io.stillframe.meta.MetaLeader;
import io.stillframe.meta.MetaTable;
import io.stillframe.protocol.Key;
import io.stillframe.storage.SavedFiles;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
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

    @Test
    void alsoIfAnEarlierCoordinatorRewroteItsJobAndTheUpgradeEndsFirst() throws IOException {
        assertMarkedAfterTheUpgrade(_ -> {});
    }

    @Test
    void alsoIfThatVersionPlannedIt() throws IOException {
        assertMarkedAfterTheUpgrade(leader -> {
            MetaTable<ObjectNode> additions = leader.table("plan-additions.1", ObjectNode.class);
            List.copyOf(additions.rows().keySet())
                    .forEach(key -> leader.changes().delete(additions, key).commit());
        });
    }

    @Test
    void aBackupKnowsItsCollectionThoughAnEarlierCoordinatorRewroteItsJob() throws IOException {
        try (SavedCluster saved = new SavedCluster(folder, 2, 2)) {
            TestCluster cluster = withoutTheThird(saved);
            JobInfo job = pausedFull(cluster);
            coordinateAsAnEarlierRelease(cluster, _ -> {});
            Map<String, byte[]> share = new TreeMap<>(saved.destination.files());
            saved.destination.files().clear();
            new Archive(saved.destination, null)
                    .ownership()
                    .claim(cluster.status().clusterId(), false, new Random(1));

            cluster.call(new JobCalls.ResumeJob(job.job()));
            cluster.runFor(Duration.ofSeconds(40));
            saved.destination.files().clear();
            saved.destination.files().putAll(share);

            assertThat(cluster.call(new JobCalls.ShowJob(job.job())).error()).isNull();
            completed(cluster, job);
        }
    }

    private void assertMarkedAfterTheUpgrade(Consumer<MetaLeader> besides) throws IOException {
        JobInfo job;
        Map<String, byte[]> share;
        try (SavedCluster saved = new SavedCluster(folder, 2, 2)) {
            TestCluster cluster = withoutTheThird(saved);
            job = pausedFull(cluster);
            coordinateAsAnEarlierRelease(cluster, besides);
            share = saved.destination.files();
        }
        try (SavedCluster saved = new SavedCluster(folder, 3)) {
            saved.destination.files().putAll(share);
            saved.cluster.runFor(Duration.ofSeconds(20));
            completed(saved.cluster, saved.cluster.call(new JobCalls.ResumeJob(job.job())));

            Archive archive = new Archive(saved.destination, null);
            assertThat(archive.list()).singleElement().matches(archive::mayLackKeys, "may lack keys");
        }
    }

    private JobInfo pausedFull(TestCluster cluster) {
        cluster.set("export.rate", "1KiB");
        JobInfo job = startFull(cluster);
        cluster.eventually(
                "a checkpoint",
                () -> cluster.call(new JobCalls.ShowJob(job.job())).doneBytes() > 0);
        cluster.call(new JobCalls.PauseJob(job.job()));
        cluster.set("export.rate", "unlimited");
        return job;
    }

    /** One term writes the newest job without the fields that such a release does not know, and the next reads it. */
    private static void coordinateAsAnEarlierRelease(TestCluster cluster, Consumer<MetaLeader> besides) {
        AtomicReference<MetaLeader> term = new AtomicReference<>();
        cluster.nodes.forEach(node -> node.node
                .cluster()
                .thenAccept(agent -> agent.loop()
                        .execute(() -> agent.whenLeading(leader -> {
                            if (term.compareAndSet(null, leader)) {
                                MetaTable<ObjectNode> jobs = leader.table("jobs.1", ObjectNode.class);
                                Map.Entry<String, ObjectNode> job = jobs.rows().lastEntry();
                                job.getValue().withObject("/plan").remove(List.of("collection_id", "may_lack_keys"));
                                leader.changes()
                                        .put(jobs, job.getKey(), job.getValue())
                                        .commit();
                                besides.accept(leader);
                            }
                        }))));
        for (int terms = 0; terms < 2; terms++) {
            cluster.nodes.getFirst().freeze(Duration.ofSeconds(10));
            cluster.runFor(Duration.ofSeconds(10));
            cluster.nodes.getLast().freeze(Duration.ofSeconds(10));
            cluster.runFor(Duration.ofSeconds(20));
        }
        assertThat(term.get().ended()).isDone();
    }

    /** After a reboot the others wait for it, until an operator tells them not to. It stays a member. */
    private static TestCluster withoutTheThird(SavedCluster saved) {
        saved.cluster.runFor(Duration.ofSeconds(5));
        saved.cluster.call(new Admin.DeclareLost(3));
        saved.cluster.runFor(Duration.ofSeconds(20));
        return saved.cluster;
    }

    private JobInfo backUp(TestCluster cluster) {
        return completed(cluster, startFull(cluster));
    }

    private JobInfo startFull(TestCluster cluster) {
        return cluster.call(new JobCalls.CreateBackup(++requests, SCHEDULE_URI, null, false, JobCalls.NEWEST, false));
    }

    private static JobInfo completed(TestCluster cluster, JobInfo job) {
        JobCalls.ShowJob show = new JobCalls.ShowJob(job.job());
        cluster.eventually("the job", () -> cluster.call(show).state() == JobState.COMPLETE);
        return cluster.call(show);
    }
}
