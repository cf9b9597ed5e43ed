package io.stillframe.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.destination.MemoryDestination.Operation;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.prune.Retention;
import io.stillframe.archive.verify.Verification;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A manifest that the store cannot read may be sound, so whatever needs it waits. Nothing else does. */
class UnreadableManifestTest {
    private static final BackupSpec OLD = backup(1, Kind.FULL, 0, 100);
    private static final BackupSpec FULL = backup(2, Kind.FULL, 0, 200);
    private static final BackupSpec NEWEST = backup(3, Kind.INCREMENTAL, 200, 250);

    private final MemoryDestination destination = new MemoryDestination();
    private final Archive archive = new Archive(destination, null);
    private final History history = History.random(1, 400, 20);

    @BeforeEach
    void backUp() {
        history.backUp(new Archive(destination, null), OLD, FULL, NEWEST);
    }

    @Test
    void anOldOneStopsNeitherListingsNorRestoresNorIncrementals() {
        failReadsOf(OLD, Integer.MAX_VALUE);

        assertThat(archive.contents().damaged()).containsOnlyKeys(OLD.id());
        assertThat(archive.coverage().startForSchedule(History.CLUSTER, 0, 0)).isEqualTo(NEWEST.asOf());
        BackupSpec next = backup(4, Kind.INCREMENTAL, 250, 300);
        archive.publishInChain(
                next, List.of(), history.export(archive, next.id(), history.heldBy(next)), new Random(1));
        assertThat(History.restore(archive, null)).isEqualTo(history.stateAt(300));
    }

    @Test
    void whatMayNeedItWaits() {
        failReadsOf(OLD, Integer.MAX_VALUE);
        assertWaits(() -> archive.chain(100L));

        for (BackupSpec needed : List.of(FULL, NEWEST)) {
            failReadsOf(needed, Integer.MAX_VALUE);
            assertWaits(archive::contents);
        }
    }

    @Test
    void oneFailedReadHidesNothing() {
        failReadsOf(OLD, 1);

        assertWaits(archive::list);
        assertThat(archive.list()).hasSize(3);
    }

    @Test
    void itCanBeDeletedOnceTheNextFullHasBeenReadBack() {
        failReadsOf(OLD, Integer.MAX_VALUE);
        flipABitOf(FULL);
        assertThatThrownBy(() -> delete(OLD)).hasMessageContaining(FULL.id());
        flipABitOf(FULL);

        delete(OLD);

        assertThat(destination.files().keySet()).noneMatch(name -> name.contains(OLD.id()));
        assertThat(History.restore(archive, null)).isEqualTo(history.stateAt(250));
    }

    @Test
    void itGoesOnlyWithTheBackupsThatMayNeedIt() {
        BackupSpec follower =
                new BackupSpec("19690101-120000-a", History.CLUSTER, Kind.INCREMENTAL, 100, 150, List.of());
        history.backUp(archive, follower);
        failReadsOf(OLD, Integer.MAX_VALUE);

        assertThatThrownBy(() -> delete(OLD)).hasMessageContaining(follower.id() + " could no longer be restored");
        delete(OLD, follower);

        assertThat(archive.list()).extracting(BackupSummary::id).containsExactly(FULL.id(), NEWEST.id());
    }

    @Test
    void itStaysForARestoreThatMayBeReadingIt() {
        archive.hold("reader", History.CLUSTER, 100, 1000);
        failReadsOf(OLD, Integer.MAX_VALUE);
        assertThatThrownBy(() -> delete(OLD)).hasMessageContaining("is held by a restore, reader");

        archive.hold("reader", History.CLUSTER, 200, 1000);
        delete(OLD);

        assertThat(archive.contents().damaged()).isEmpty();
    }

    @Test
    void noBackupThatItMayNeedIsDeletedWithoutIt() {
        BackupSpec later = backup(4, Kind.FULL, 0, 300);
        history.backUp(archive, later);
        failReadsOf(NEWEST, Integer.MAX_VALUE);

        assertThatThrownBy(() -> delete(FULL)).hasMessageContaining(NEWEST.id() + " could no longer be restored");
        delete(FULL, NEWEST);

        assertThat(archive.list()).extracting(BackupSummary::id).containsExactly(OLD.id(), later.id());
    }

    @Test
    void verifyNamesItAndChecksTheOthers() {
        failReadsOf(OLD, Integer.MAX_VALUE);

        Verification result = archive.verify(null, Runnable::run);

        assertThat(result.backups()).containsExactly(FULL.id(), NEWEST.id());
        assertThat(result.problems()).singleElement().asString().contains(OLD.id());
        assertThat(archive.verify(NEWEST.id(), Runnable::run).problems()).isEmpty();
    }

    @Test
    void pruningGoesOnBesideItUnlessARestoreUsesIt() {
        history.backUp(archive, backup(4, Kind.FULL, 0, 300));
        failReadsOf(OLD, Integer.MAX_VALUE);

        assertThat(History.prune(archive, new Retention(History.CLUSTER, 350, Set.of(OLD.id()), 0)))
                .isEmpty();
        assertThat(History.prune(archive, History.CLUSTER, 350)).containsExactly(NEWEST.id(), FULL.id());

        failReadsOf(OLD, 0);
        assertThat(History.restore(archive, 100L)).isEqualTo(history.stateAt(100));
    }

    @Test
    void foldingGoesOnBesideIt() {
        String round = new RoundId(History.CLUSTER, 0, 200, 220).toString();
        history.backUp(archive, new BackupSpec(round, History.CLUSTER, Kind.INCREMENTAL, 200, 220, List.of()));
        failReadsOf(OLD, Integer.MAX_VALUE);

        assertThat(History.fold(archive, 300)).containsExactly(round);
    }

    @Test
    void aRestoreGoesOnBesideItAfterAFold() {
        String round = new RoundId(History.CLUSTER, 0, 200, 220).toString();
        failReadsOf(OLD, Integer.MAX_VALUE);

        Chain reopened = archive.chain(List.of(FULL.id(), round), 220);

        assertThat(reopened.ids()).containsExactly(FULL.id(), NEWEST.id());
    }

    @Test
    void aRestoreWaitsIfItMayHaveReplacedARound() {
        String round = new RoundId(History.CLUSTER, 0, 200, 220).toString();
        history.backUp(archive, backup(4, Kind.FULL, 0, 300));
        failReadsOf(NEWEST, Integer.MAX_VALUE);

        assertWaits(() -> archive.chain(List.of(FULL.id(), round), 220));
    }

    @Test
    void aFullOfAnEarlierMomentDoesNotStandInForItWithARestore() {
        BackupSpec needed = new BackupSpec("19700102-000000-a", History.CLUSTER, Kind.FULL, 0, 300, List.of());
        history.backUp(
                archive, needed, new BackupSpec("19700103-000000-a", History.CLUSTER, Kind.FULL, 0, 260, List.of()));
        archive.hold("reader", History.CLUSTER, 300, 1000);
        failReadsOf(needed, Integer.MAX_VALUE);

        assertThatThrownBy(() -> delete(needed)).hasMessageContaining("is held by a restore, reader");
    }

    private void delete(BackupSpec... backups) {
        Set<String> ids = Stream.of(backups).map(BackupSpec::id).collect(Collectors.toSet());
        new Archive(destination, null).deletions().delete(ids, 300, Runnable::run);
    }

    private void flipABitOf(BackupSpec backup) {
        destination.files().forEach((name, content) -> {
            if (name.startsWith(Layout.folderOf(backup.id())) && name.endsWith(".data")) {
                content[content.length / 2] ^= 1;
            }
        });
    }

    private void failReadsOf(BackupSpec backup, int times) {
        AtomicInteger left = new AtomicInteger(times);
        destination.beforeEachCall((operation, name) -> {
            if (operation == Operation.READ
                    && name.equals(Layout.manifestOf(backup.id()))
                    && left.getAndDecrement() > 0) {
                throw MemoryDestination.outage();
            }
        });
    }

    private static void assertWaits(ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        ArchiveException.class,
                        failure -> assertThat(failure.isRetryable()).isTrue());
    }

    private static BackupSpec backup(int day, Kind kind, long from, long asOf) {
        return new BackupSpec("1969010" + day + "-000000-a", History.CLUSTER, kind, from, asOf, List.of());
    }
}
