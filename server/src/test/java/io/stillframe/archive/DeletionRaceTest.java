package io.stillframe.archive;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Piece;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Whichever call of one finds the other at work, no backup is ever listed that cannot be restored. */
class DeletionRaceTest {
    private static final BackupSpec NEXT = History.incremental(150, 200);

    private final History history = History.random(1, 300, 20);
    private final Random random = new Random(1);

    @Test
    void aDeletionAtAnyCallOfAnIncremental() {
        assertThat(race(this::publishNext, archive -> delete(archive, "inc-100-150")))
                .contains(List.of("full-100"), List.of("full-100", "inc-100-150", "inc-150-200"));
    }

    @Test
    void anIncrementalAtAnyCallOfADeletion() {
        assertThat(race(archive -> delete(archive, "full-100", "inc-100-150"), this::publishNext))
                .contains(List.of(), List.of("full-100", "inc-100-150", "inc-150-200"));
    }

    @Test
    void aRepeatedPublicationAtAnyCallOfThatBackupsDeletion() {
        BackupSpec full = History.full(200);
        List<Piece> pieces = new ArrayList<>();
        Consumer<Archive> publish = archive -> archive.publishInChain(full, List.of(), pieces, random);
        Consumer<Archive> backUp = archive -> {
            pieces.clear();
            pieces.addAll(history.export(archive, full.id(), history.heldBy(full)));
            publish.accept(archive);
        };

        assertThat(race(backUp, archive -> delete(archive, full.id()), publish))
                .containsExactly(List.of("full-100", "inc-100-150"));
    }

    @Test
    void twoDeletionsNeverRelyOnEachOthersBackups() {
        Consumer<Archive> prune = archive -> History.prune(archive, History.CLUSTER, 200);
        Consumer<Archive> delete = archive -> delete(archive, "full-150");

        assertThat(race(prune, delete, History.full(150), NEXT))
                .contains(List.of("full-150", "inc-150-200"), List.of("full-100", "inc-100-150", "inc-150-200"));
        assertThat(race(delete, prune, History.full(150), NEXT)).allMatch(ids -> ids.contains("inc-150-200"));
    }

    @Test
    void aPublisherThatDiedHoldsItsParentOnlyByAManifestAndCannotCompleteWithoutThatParent() {
        MemoryDestination destination = new MemoryDestination();
        Archive archive = new Archive(destination, null);
        history.backUp(archive, History.full(150));
        destination.beforeEachCall((operation, name) -> {
            if (operation == MemoryDestination.Operation.PUT_IF_ABSENT && name.startsWith(Layout.LOG)) {
                throw MemoryDestination.outage();
            }
        });
        assertThatThrownBy(() -> publishNext(archive)).isInstanceOf(ArchiveException.class);
        destination.beforeEachCall(MemoryDestination.Fault.NONE);

        // The same files are left if the log loses a complete backup's entry.
        assertThatThrownBy(() -> delete(archive, "full-150")).hasMessageContaining("backup reindex");
        byte[] onItsWay = requireNonNull(destination.files().remove(Layout.manifestOf(NEXT.id())));
        delete(archive, "full-150");
        destination.files().put(Layout.manifestOf(NEXT.id()), onItsWay);

        assertThatThrownBy(() -> publishNext(archive)).isInstanceOf(ChainBroken.class);
        archive.deletions().discard(NEXT.id());
        assertThat(destination.files().keySet()).allMatch(name -> name.startsWith(Layout.LOG));
    }

    @Test
    void aDeletionThatIsCutShortAtAnyCallCanBeRepeated() {
        AtomicInteger left = new AtomicInteger(-1);
        for (int call = 0; left.get() < 0; call++) {
            MemoryDestination destination = new MemoryDestination();
            Archive archive = new Archive(destination, null);
            history.backUp(archive, History.full(100), History.incremental(100, 150), NEXT);
            left.set(call);
            destination.beforeEachCall((_, _) -> {
                if (left.getAndDecrement() == 0
                        && !destination.withoutFaults().list(Layout.DATA).isEmpty()) {
                    Archive copy = copyOf(destination);
                    delete(copy, "full-100", "inc-100-150", NEXT.id());
                    assertThat(copy.list()).isEmpty();
                    assertThat(copy.deletions().unfinished()).isEmpty();
                }
            });

            delete(archive, "full-100", "inc-100-150", NEXT.id());
        }
    }

    @Test
    void anUnknownIdIsRefusedUnlessTheDeletionIsARepeat() {
        MemoryDestination destination = new MemoryDestination();
        Archive archive = new Archive(destination, null);
        history.backUp(archive, History.full(100));

        assertThatThrownBy(() -> delete(archive, "typo")).hasMessageContaining("no complete backup typo");
        assertThatThrownBy(() -> delete(archive, "full-100", "typo")).hasMessageContaining("no complete backup typo");
        archive.marks().mark("running");
        assertThatThrownBy(() -> delete(archive, "full-100", "running"))
                .hasMessageContaining("no complete backup running");
        assertThat(archive.list()).hasSize(1);
    }

    private Set<List<String>> race(Consumer<Archive> first, Consumer<Archive> second, BackupSpec... more) {
        return race(archive -> history.backUp(archive, more), first, second);
    }

    /** Runs the second before each call of the first in turn, and gives the different listings that result. */
    private Set<List<String>> race(Consumer<Archive> setUp, Consumer<Archive> first, Consumer<Archive> second) {
        Set<List<String>> outcomes = new HashSet<>();
        AtomicInteger left = new AtomicInteger(-1);
        for (int call = 0; left.get() < 0; call++) {
            MemoryDestination destination = new MemoryDestination();
            Archive archive = new Archive(destination, null);
            history.backUp(archive, History.full(100), History.incremental(100, 150));
            setUp.accept(archive);
            left.set(call);
            destination.beforeEachCall((_, _) -> {
                assertAllListedRestore(destination);
                if (left.getAndDecrement() == 0) {
                    tryTo(second, new Archive(destination, null));
                }
            });

            tryTo(first, archive);

            assertAllListedRestore(destination);
            outcomes.add(
                    copyOf(destination).list().stream().map(BackupSummary::id).toList());
        }
        return outcomes;
    }

    private void assertAllListedRestore(MemoryDestination destination) {
        Archive archive = copyOf(destination);
        archive.list()
                .forEach(backup ->
                        assertThat(History.restore(archive, backup.asOf())).isEqualTo(history.stateAt(backup.asOf())));
    }

    private static Archive copyOf(MemoryDestination destination) {
        MemoryDestination copy = new MemoryDestination();
        copy.files().putAll(destination.files());
        return new Archive(copy, null);
    }

    private static void tryTo(Consumer<Archive> action, Archive archive) {
        try {
            action.accept(archive);
        } catch (ArchiveException refusal) {
            assertThat(refusal.isRetryable()).isFalse();
        }
    }

    private void publishNext(Archive archive) {
        archive.publishInChain(NEXT, List.of(), history.export(archive, NEXT.id(), history.heldBy(NEXT)), random);
    }

    private static void delete(Archive archive, String... ids) {
        archive.deletions().delete(Set.of(ids), 1, Runnable::run);
    }
}
