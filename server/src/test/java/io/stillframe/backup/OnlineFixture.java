package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static io.stillframe.backup.TestCluster.key;
import static io.stillframe.backup.api.JobCalls.NEWEST;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.Archive;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.DataFiles;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.PieceIndex;
import io.stillframe.archive.log.CollectionLog;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;

/** A cluster with backups, and the steps of restoring those online into another. */
abstract class OnlineFixture extends ClusterFixture {
    static final int KEYS = 240;
    static final int KEYS_PER_RANGE = 20;
    static final int VALUE_BYTES = 1000;
    static final byte[] VALUE = {'1'};

    JobInfo full;
    List<Version> saved;
    TestCluster restored;

    @BeforeEach
    void backUp() {
        cluster.splitEvery(KEYS, KEYS_PER_RANGE);
        cluster.load(KEYS, VALUE_BYTES);
        full = cluster.completed(cluster.startFull());
        cluster.write(List.of(key(7)), -1);
        cluster.write(List.of(key(8), key(KEYS - 1)), 10);
        cluster.completed(cluster.startIncremental());
        saved = cluster.contents();
    }

    JobInfo start() {
        return restored.call(new JobCalls.RestoreOnline(
                new JobCalls.RestoreCluster(restored.newRequestId(), URI, null, NEWEST, null, false)));
    }

    JobInfo serve() {
        restored = cluster.replace(new Admin.InitForRestore());
        return restored.until(start(), JobInfo::serving);
    }

    /** With its ranges made, and next to nothing loaded. */
    JobInfo servePaused() {
        restored = cluster.replace(new Admin.InitForRestore());
        restored.set("restore.rate", "1KiB");
        restored.nodes.forEach(node -> node.hang(TestNode.DESTINATION_THREADS));
        JobInfo job = restored.untilWaitingFor(start(), ": the collection");
        restored.call(new JobCalls.PauseJob(job.job()));
        pass(1);
        restored.nodes.forEach(TestNode::release);
        return job;
    }

    TestNode node(int id) {
        return restored.nodes.stream()
                .filter(node -> node.id() == id)
                .findFirst()
                .orElseThrow();
    }

    void placeTheRangeOn(Integer... ids) {
        restored.until(
                () -> {
                    Stream.of(ids).forEach(id -> restored.call(new Admin.MoveLease(key(0), id)));
                    return new Admin.ListRanges(key(0));
                },
                list -> list.ranges().getFirst().replicas().equals(List.of(ids)));
    }

    Version get(Key key) {
        return restored.await(() -> restored.client.get(key));
    }

    byte[] valueOf(Key key) {
        return saved.stream()
                .filter(row -> row.key().equals(key))
                .findFirst()
                .orElseThrow()
                .value();
    }

    String fileWith(JobInfo backup, Key key) {
        MemoryDestination files = destination.withoutFaults();
        DataFiles reader = new DataFiles(files, new Keyring(null, new CollectionLog(files)));
        Manifest manifest = new Archive(files, null).manifest(backup.id());
        return new PieceIndex(reader, manifest, new Span(key, key.next()))
                .nextSection()
                .file();
    }

    <T> void assertNotLoaded(Supplier<CompletableFuture<T>> request) {
        assertThatThrownBy(() -> restored.await(request))
                .matches(failure -> Futures.codeOf(failure) == ErrorCode.UNAVAILABLE)
                .hasMessageContaining("has yet to load");
    }
}
