package io.stillframe.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.KnownIssue;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.destination.MemoryDestination.Operation;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.Kind;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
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
        assertThat(archive.parentForSchedule(History.CLUSTER, 0).id()).isEqualTo(NEWEST.id());
        BackupSpec next = backup(4, Kind.INCREMENTAL, 250, 300);
        archive.publishInChain(
                next, List.of(), history.export(archive, next.id(), history.heldBy(next)), new Random(1));
        assertThat(History.restore(archive, null)).isEqualTo(history.stateAt(300));
    }

    @Test
    void whatMayNeedItWaits() {
        failReadsOf(OLD, Integer.MAX_VALUE);
        assertWaits(() -> archive.chain(100L));
        assertWaits(() -> History.prune(archive, History.CLUSTER, 250));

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
    void itCanBeDeleted() {
        failReadsOf(OLD, Integer.MAX_VALUE);

        KnownIssue.expectedToFail(
                "the destination is unavailable",
                () -> assertThatCode(() -> archive.delete(Set.of(OLD.id()), 300, Runnable::run))
                        .doesNotThrowAnyException());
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
        return new BackupSpec("2030010" + day + "-000000-a", History.CLUSTER, kind, from, asOf, List.of());
    }
}
