package io.stillframe.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.Piece;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.format.RoundReplaced;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Wherever a publisher or a deleter pauses for the other, no backup stays listed without its files. */
class LatePublisherTest {
    private final History history = History.random(1, 300, 20);

    @Test
    void aRoundThatIsFoldedWhileItsCoordinatorIsFrozen() {
        String id = new RoundId(History.CLUSTER, 0, 100, 150).toString();
        BackupSpec round = new BackupSpec(id, History.CLUSTER, Kind.INCREMENTAL, 100, 150, List.of());

        race(round, publishing(round), (archive, _) -> {
            history.backUp(archive, History.incremental(100, 200));
            assertThat(History.fold(archive, 200)).containsExactly(id);
        });
    }

    @Test
    void dataThatIsDeletedWhileItsJobCompletes() {
        for (BackupSpec spec : List.of(History.full(150), History.incremental(100, 150))) {
            BiConsumer<Archive, List<Piece>> delete =
                    (archive, _) -> archive.deletions().deleteUnfinished(spec.id());
            race(spec, publishing(spec), delete);
            race(spec, delete, publishing(spec));
        }
    }

    @Test
    void aBackupThatItsNextCoordinatorCompletesAndThatIsThenDeleted() {
        String round = new RoundId(History.CLUSTER, 0, 100, 150).toString();
        for (BackupSpec spec : List.of(
                History.full(150),
                History.incremental(100, 150),
                new BackupSpec(round, History.CLUSTER, Kind.INCREMENTAL, 100, 150, List.of()))) {
            race(spec, publishing(spec), (archive, pieces) -> {
                archive.publishInChain(spec, List.of(), pieces, new Random(2));
                archive.deletions().removeLeftovers(spec.id());
                archive.deletions().delete(Set.of(spec.id()), 1, Runnable::run);
            });
        }
    }

    @Test
    void aDeletedBackupWithoutDataIsNotPublishedAgainByAFrozenCoordinator() {
        BackupSpec spec = History.incremental(100, 150);
        AtomicInteger left = new AtomicInteger(-1);
        for (int call = 0; left.get() < 0; call++) {
            MemoryDestination destination = new MemoryDestination();
            Archive next = new Archive(destination.withoutFaults(), null);
            history.backUp(next, History.full(100));
            next.marks().mark(spec.id());
            List<Piece> pieces = history.export(next, spec.id(), List.of());
            left.set(call);
            destination.beforeEachCall((_, _) -> {
                if (left.getAndDecrement() == 0) {
                    next.publishInChain(spec, List.of(), pieces, new Random(2));
                    next.deletions().delete(Set.of(spec.id()), 1, Runnable::run);
                }
            });

            tryTo(() -> publishing(spec).accept(new Archive(destination, null), pieces));

            Archive reader = new Archive(destination.withoutFaults(), null);
            long newest = left.get() < 0 ? 100 : 150;
            assertThat(reader.chain(null).asOf()).as("frozen at call %d", call).isEqualTo(newest);
            reader.reindex();
            assertThat(reader.list().getLast().asOf())
                    .as("frozen at call %d", call)
                    .isEqualTo(newest);
        }
    }

    @Test
    void noUploadThatArrivesAgainAfterTheDeletionBringsABackupBack() {
        MemoryDestination destination = new MemoryDestination();
        Archive archive = new Archive(destination, null);
        BackupSpec spec = History.incremental(100, 150);
        history.backUp(archive, History.full(100), spec);
        Map<String, byte[]> uploads = Map.copyOf(destination.files());
        archive.deletions().delete(Set.of(spec.id()), 1, Runnable::run);

        uploads.forEach((name, content) -> {
            MemoryDestination later = new MemoryDestination();
            later.files().putAll(destination.files());
            later.files().putIfAbsent(name, content);
            Archive reader = new Archive(later, null);
            assertThat(reader.chain(null).asOf()).as(name).isEqualTo(100);
            reader.reindex();
            assertThat(reader.list()).as(name).hasSize(1);
            assertThat(reader.contents().damaged()).as(name).isEmpty();
        });
    }

    @Test
    void aBackupLeavesNoFileOutsideTheLogWhenItIsDeleted() {
        MemoryDestination destination = new MemoryDestination();
        Archive archive = new Archive(destination, null);
        BackupSpec spec = History.full(100);
        publishing(spec).accept(archive, history.export(archive, spec.id(), history.heldBy(spec)));

        archive.deletions().delete(Set.of(spec.id()), 1, Runnable::run);

        assertThat(destination.files().keySet()).allMatch(name -> name.startsWith(Layout.LOG));
    }

    @Test
    void aBackupThatIsDiscardedWhileItsJobCompletes() {
        BackupSpec spec = History.full(150);
        BiConsumer<Archive, List<Piece>> discard =
                (archive, _) -> archive.deletions().discard(spec.id());
        race(spec, publishing(spec), discard);
        race(spec, discard, publishing(spec));
    }

    @Test
    void aBackupThatWasDeletedBeforeItsExportIsListedIfItCompletes() {
        Archive archive = new Archive(new MemoryDestination(), null);
        archive.ownership().claim(History.CLUSTER, false, new Random(1));
        BackupSpec spec = History.full(100);
        archive.marks().mark(spec.id());
        archive.deletions().deleteUnfinished(spec.id());
        archive.marks().mark(spec.id());

        publishing(spec).accept(archive, history.export(archive, spec.id(), history.heldBy(spec)));

        assertThat(History.restore(archive, null)).isEqualTo(history.stateAt(100));
    }

    private static BiConsumer<Archive, List<Piece>> publishing(BackupSpec spec) {
        return (archive, pieces) -> archive.publishInChain(spec, List.of(), pieces, new Random(1));
    }

    private void race(
            BackupSpec spec, BiConsumer<Archive, List<Piece>> first, BiConsumer<Archive, List<Piece>> second) {
        IntStream.concat(IntStream.rangeClosed(1, 16), IntStream.of(Integer.MAX_VALUE))
                .forEach(calls -> race(spec, first, second, calls));
    }

    /** Runs the second before each call of the first in turn. The first then dies after so many more calls. */
    private void race(
            BackupSpec spec,
            BiConsumer<Archive, List<Piece>> first,
            BiConsumer<Archive, List<Piece>> second,
            int callsToLive) {
        AtomicInteger left = new AtomicInteger(-1);
        for (int call = 0; left.get() < 0; call++) {
            MemoryDestination destination = new MemoryDestination();
            Archive other = new Archive(destination.withoutFaults(), null);
            history.backUp(other, History.full(100));
            List<Piece> pieces = history.export(other, spec.id(), history.heldBy(spec));
            left.set(call);
            destination.beforeEachCall((_, _) -> {
                if (left.getAndDecrement() == 0) {
                    tryTo(() -> second.accept(other, pieces));
                }
                if (left.get() < -callsToLive) {
                    throw ArchiveException.refused("its process has died");
                }
            });

            tryTo(() -> first.accept(new Archive(destination, null), pieces));

            Archive reader = new Archive(destination.withoutFaults(), null);
            assertThat(reader.contents().damaged()).isEmpty();
            reader.list()
                    .forEach(backup ->
                            assertThat(History.drain(reader.dump(backup.id()))).isNotEmpty());
        }
    }

    private static void tryTo(Runnable action) {
        try {
            action.run();
        } catch (RoundReplaced folded) {
            // Its manifest was stored in time to go with its files.
        } catch (ArchiveException refusal) {
            assertThat(refusal.isRetryable()).as(refusal.toString()).isFalse();
        }
    }
}
