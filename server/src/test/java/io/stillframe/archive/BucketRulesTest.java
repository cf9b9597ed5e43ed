package io.stillframe.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MockS3;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.RoundId;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a bucket forbids neither stops a collection's backups nor hides any. */
class BucketRulesTest {
    private static final BackupSpec ROUND = new BackupSpec(
            new RoundId(History.CLUSTER, 0, 100, 150).toString(),
            History.CLUSTER,
            Kind.INCREMENTAL,
            100,
            150,
            List.of());

    private final History history = History.random(1, 400, 20);
    private MockS3 store;
    private Archive archive;

    @BeforeEach
    void start() throws IOException {
        store = new MockS3();
        archive = new Archive(store.open(), null);
        archive.ownership().claim(History.CLUSTER, false, new Random(1));
        history.backUp(
                archive, History.full(50), History.full(100), ROUND, History.incremental(100, 170), History.full(200));
    }

    @AfterEach
    void stop() {
        archive.close();
        store.close();
    }

    @Test
    void aKeyThatMayNotDeleteAddsBackupsAndHidesNone() {
        store.rule = MockS3::refuseDeletes;
        BackupSpec next = History.incremental(200, 250);
        archive.publishInChain(
                next, List.of(), history.export(archive, next.id(), history.heldBy(next)), new Random(1));
        assertThat(archive.ownership().isReadOnlyFor(History.CLUSTER, 1)).isFalse();
        Set<String> files = Set.copyOf(store.objects.keySet());

        for (Runnable deletion : List.<Runnable>of(
                () -> archive.deletions().delete(Set.of("full-50"), 0, Runnable::run),
                () -> History.prune(archive, History.CLUSTER, 300),
                () -> History.fold(archive, 300))) {
            assertThatThrownBy(deletion::run).hasMessageContaining("s3:DeleteObject");
        }

        assertThat(store.objects.keySet()).isEqualTo(files);
        assertThat(History.restore(archive, null)).isEqualTo(history.stateAt(250));
    }

    @Test
    void aLockKeepsABackupAndItsChainButNoRoundThatIsFolded() {
        store.rule = request -> {
            if (request.is("HEAD")) {
                return request.with("x-amz-version-id", "v1").answer(200, "");
            }
            if (request.query().containsKey("retention") && !request.key().contains("full-")) {
                return request.answer(
                        200, "<Retention><RetainUntilDate>2099-01-01T00:00:00Z</RetainUntilDate></Retention>");
            }
            return (request.query().containsKey("retention") || request.query().containsKey("legal-hold"))
                    && request.refuse(404, "NoSuchObjectLockConfiguration");
        };

        assertThat(History.fold(archive, 300)).containsExactly(ROUND.id());
        assertThatThrownBy(() -> archive.deletions().delete(Set.of("full-100", "inc-100-170"), 0, Runnable::run))
                .hasMessageContaining("inc-100-170 is locked");
        assertThat(History.prune(archive, History.CLUSTER, 300)).containsExactly("full-50");
        assertThat(History.restore(archive, 120L)).isEqualTo(history.stateAt(120));

        store.rule = _ -> false;
        History.prune(archive, History.CLUSTER, 300);
        assertThat(archive.list()).extracting(BackupSummary::id).containsExactly("full-200");
    }

    @Test
    void aLegalHoldOnOneFullLetsLaterBackupsBePruned() {
        putUnderLegalHold("full-50");

        History.prune(archive, History.CLUSTER, 300);

        List<String> left = archive.list().stream().map(BackupSummary::id).toList();
        assertThat(left).containsExactly("full-50", "full-200");
    }

    @Test
    void aLegalHoldOnAnIncrementalKeepsOnlyWhatItBuildsOn() {
        History.random(1, 600, 20)
                .backUp(
                        archive,
                        History.incremental(200, 250),
                        History.incremental(250, 300),
                        History.incremental(300, 350),
                        History.full(400),
                        History.full(500));
        putUnderLegalHold("inc-250-300");

        History.prune(archive, History.CLUSTER, 600);

        assertThat(archive.list())
                .extracting(BackupSummary::id)
                .containsExactly("full-200", "inc-200-250", "inc-250-300", "full-500");
    }

    @Test
    void aHeldIncrementalKeepsALaterOneThatHasReplacedTheRoundsBeforeIt() {
        history.backUp(archive, History.incremental(150, 160));
        assertThat(History.fold(archive, 300)).containsExactly(ROUND.id());
        putUnderLegalHold("inc-150-160");

        assertThat(History.prune(archive, History.CLUSTER, 300)).containsExactly("full-50");

        assertThat(History.restore(archive, 160L)).isEqualTo(history.stateAt(160));
    }

    @Test
    void aHeldIncrementalIsNotLeftToADamagedFull() {
        history.backUp(archive, History.incremental(170, 250), History.full(300));
        store.objects.forEach((name, content) -> {
            if (name.contains("full-200/") && name.endsWith(".data")) {
                content[content.length / 2] ^= 1;
            }
        });
        putUnderLegalHold("inc-170-250");
        List<BackupSummary> before = archive.list();

        assertThatThrownBy(() -> History.prune(archive, History.CLUSTER, 400))
                .hasMessageContainingAll("full-200", "damaged");

        assertThat(archive.list()).isEqualTo(before);
    }

    private void putUnderLegalHold(String id) {
        store.rule = request -> {
            if (request.is("HEAD")) {
                return request.with("x-amz-version-id", "v1").answer(200, "");
            }
            if (request.query().containsKey("legal-hold") && request.key().contains(id)) {
                return request.answer(200, "<LegalHold><Status>ON</Status></LegalHold>");
            }
            return (request.query().containsKey("retention") || request.query().containsKey("legal-hold"))
                    && request.refuse(404, "NoSuchObjectLockConfiguration");
        };
    }

    @Test
    void aLockedBackupKeepsItsOtherFilesOnceItsManifestHasBeenHidden() {
        store.rule = request -> {
            if (request.is("HEAD")) {
                return store.objects.containsKey(request.key())
                        && request.with("x-amz-version-id", "v1").answer(200, "");
            }
            if (request.query().containsKey("retention") && request.key().contains("full-50")) {
                return request.answer(
                        200, "<Retention><RetainUntilDate>2099-01-01T00:00:00Z</RetainUntilDate></Retention>");
            }
            return (request.query().containsKey("retention") || request.query().containsKey("legal-hold"))
                    && request.refuse(404, "NoSuchObjectLockConfiguration");
        };
        store.objects.remove("prod/" + Layout.manifestOf("full-50"));
        List<String> files = store.objects.keySet().stream()
                .filter(key -> key.contains("full-50"))
                .toList();

        assertThatThrownBy(() -> archive.deletions().delete(Set.of("full-50"), 0, Runnable::run))
                .hasMessageContaining("full-50 is locked");
        History.prune(archive, History.CLUSTER, 300);

        assertThat(files).isNotEmpty().isSubsetOf(store.objects.keySet());
        store.rule = _ -> false;
        archive.deletions().delete(Set.of("full-50"), 0, Runnable::run);
        assertThat(store.objects.keySet()).doesNotContainAnyElementsOf(files);
    }

    @Test
    void foldersThatAreStillListedAfterTheirDeletionAreNoData() {
        store.rule = request -> {
            request.keysInBody().stream()
                    .filter(key -> key.matches("prod/data/.*/.*"))
                    .forEach(key -> store.objects.put(key.replaceFirst("[^/]*$", ""), new byte[0]));
            return false;
        };
        assertThat(History.fold(archive, 300)).containsExactly(ROUND.id());
        assertThat(History.fold(archive, 300)).isEmpty();
        History.prune(archive, History.CLUSTER, 300);
        archive.marks().mark("running");

        assertThat(archive.deletions().unfinished()).containsExactly("running");
    }

    @Test
    void withoutKeepOnlyTheNewestChainMustStayOutOfTheArchiveTier() {
        store.rule = request -> request.query().containsKey("lifecycle") && request.answer(200, """
                <LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/>
                <Transition><Days>9</Days><StorageClass>GLACIER</StorageClass></Transition></Rule></LifecycleConfiguration>""");
        long now = Duration.ofDays(9).toNanos() + 150;

        assertThat(archive.deletions().whyFilesMayBeLost(archive.contents(), 0, now))
                .isNull();
        assertThat(archive.deletions().whyFilesMayBeLost(archive.contents(), 1, now))
                .contains("GLACIER");
    }
}
