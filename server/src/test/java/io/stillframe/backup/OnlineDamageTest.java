package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static io.stillframe.backup.TestCluster.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.stillframe.KnownIssue;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.client.AsyncClient;
import io.stillframe.client.ScanPage;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The known issues of an online restore whose collection is damaged or away. */
class OnlineDamageTest extends OnlineFixture {

    @Test
    void aFileThatTheStoreCannotReadKeepsOnlyItsOwnKeysClosed() {
        // One node then has all of the work.
        cluster = anotherCluster("b", 1);
        JobInfo job = servePaused();
        String file = fileWith(full, key(0));
        destination.beforeEachCall((_, name) -> {
            if (name.equals(file)) {
                throw MemoryDestination.outage();
            }
        });
        restored.set("restore.rate", "32KiB");
        restored.call(new JobCalls.ResumeJob(job.job()));
        pass(120);
        List<Key> others = saved.stream()
                .map(Version::key)
                .filter(key -> !fileWith(full, key).equals(file))
                .toList();
        assertThat(others).hasSizeGreaterThan(KEYS / 2);

        beginOutage();

        KnownIssue.expectedToFail(
                "has yet to load",
                () -> assertThatCode(() -> others.forEach(this::get)).doesNotThrowAnyException());
    }

    @Test
    void itGoesRoundADamagedManifestIfAnotherChainHasTheSameState() {
        JobInfo second = secondFull();
        JobInfo job = servePaused();
        byte[] manifest = destination.files().get(Layout.manifestOf(second.id()));
        manifest[manifest.length / 2] ^= 1;
        assertThat(archive.verify(null, Runnable::run).problems()).isNotEmpty();
        restored.nodes.forEach(TestNode::cutPower);
        restored.nodes.forEach(TestNode::start);
        restored.set("restore.rate", "unlimited");
        restored.call(new JobCalls.ResumeJob(job.job()));
        pass(60);

        KnownIssue.expectedToFail(
                "has yet to load",
                () -> assertThatCode(() -> assertThat(restored.contents()).isEqualTo(saved))
                        .doesNotThrowAnyException());
    }

    @Test
    void aScanGoesRoundADamagedIndexAsAGetDoes() {
        // The index is read only if the file is larger than a piece.
        cluster.write(IntStream.range(100, 120).mapToObj(TestCluster::key).toList(), 50_000);
        cluster.completed(cluster.startIncremental());
        saved = cluster.contents();
        JobInfo second = secondFull();
        servePaused();
        byte[] file = destination.files().get(fileWith(second, key(100)));
        file[file.length - 60] ^= 1;
        assertThat(get(key(115)).value()).isEqualTo(valueOf(key(115)));
        AsyncClient client = restored.newClient(options -> options.withTimeout(Duration.ofSeconds(1)));

        List<Version> rows = new ArrayList<>();
        Key next = key(100);
        for (int pages = 0; pages < 10 && next != null; pages++) {
            Span rest = new Span(next, key(110));
            ScanPage page = restored.await(() -> client.scan(rest, 10).exceptionally(_ -> null));
            if (page == null) {
                break;
            }
            rows.addAll(page.rows());
            next = page.resume();
        }

        String reason = "rows that the scan gave";
        KnownIssue.expectedToFail(
                reason, () -> assertThat(rows.size()).as(reason).isEqualTo(10));
    }

    @Test
    void manyWritesOfUnloadedKeysAreRefusedForCertainWhileTheCollectionIsAway() {
        servePaused();
        get(key(1));
        beginOutage();

        // Whether a retry is in flight at its timeout is a matter of chance.
        KnownIssue.expectedToFail("UNKNOWN", () -> {
            for (int wave = 0; wave < 10; wave++) {
                simulator.network().setDelay(Duration.ofMillis(20 + 5 * wave).toNanos());
                assertThat(outcomesOfWritesAfter(key(30 + 20 * wave))).doesNotContain(ErrorCode.UNKNOWN);
            }
        });
    }

    private List<ErrorCode> outcomesOfWritesAfter(Key key) {
        List<CompletableFuture<Long>> writes = new ArrayList<>();
        for (int number = 0; number < 3000; number++) {
            writes.add(restored.client.put(Key.of(key + "/" + number), VALUE));
            simulator.runFor(Duration.ofMillis(1));
        }
        pass(30);
        return writes.stream()
                .map(write -> Futures.codeOf(write.exceptionNow()))
                .distinct()
                .toList();
    }

    /** Of the moment at which the first chain ends. */
    private JobInfo secondFull() {
        return cluster.completed(cluster.call(new JobCalls.CreateBackup(
                cluster.newRequestId(), URI, null, false, archive.chain(null).asOf(), false)));
    }
}
