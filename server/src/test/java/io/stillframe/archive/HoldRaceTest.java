package io.stillframe.archive;

import static io.stillframe.archive.History.CLUSTER;
import static io.stillframe.archive.History.full;
import static io.stillframe.archive.History.incremental;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.KnownIssue;
import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.destination.SetupException;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.Kind;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A hold and a deletion never both succeed. */
class HoldRaceTest {
    private final History history = History.random(1, 300, 20);

    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true", "false,false"})
    void aHoldThatIsConfirmedAtAnyPointOfADeletionKeepsItsChain(boolean pruning, boolean readerMayWriteTheLog) {
        Set<Boolean> outcomes = new HashSet<>();
        for (int step = 0, left = -1; left < 0; step++) {
            MemoryDestination files = new MemoryDestination();
            Archive deleter = new Archive(files, null);
            deleter.ownership().claim(CLUSTER, false, new Random(1));
            history.backUp(deleter, full(100), incremental(100, 200), full(300));
            MemoryDestination ofReader = files.withoutFaults();
            ofReader.beforeEachCall((operation, name) -> {
                if (!readerMayWriteTheLog && operation == MemoryDestination.Operation.PUT_IF_ABSENT) {
                    throw new SetupException("access denied", null);
                }
            });
            Archive reader = new Archive(ofReader, null);
            Chain chain = reader.chain(150L);
            AtomicBoolean held = new AtomicBoolean();
            AtomicInteger callsLeft = new AtomicInteger(step);
            files.beforeEachCall((_, _) -> {
                if (callsLeft.getAndDecrement() == 0) {
                    held.set(tryHolding(reader, chain));
                    outcomes.add(held.get());
                }
            });

            try {
                if (pruning) {
                    History.prune(deleter, CLUSTER, 300);
                } else {
                    deleter.deletions().delete(Set.of("full-100", "inc-100-200"), 0, Runnable::run);
                }
            } catch (ArchiveException refusal) {
                assertThat(refusal).hasMessageContaining("is held");
            }

            left = callsLeft.getAndSet(-1);
            if (held.get()) {
                assertThat(History.restore(reader, 150L)).as("step %d", step).isEqualTo(history.stateAt(150));
            }
            assertThat(files.files().keySet()).noneMatch(name -> name.endsWith(".chosen"));
        }
        assertThat(outcomes).containsOnly(true, false);
    }

    @Test
    void soDoesOneJustBeforeTheUnlistingOnAStoreThatHasNoRoomForTheNotice() {
        MemoryDestination files = new MemoryDestination();
        Archive deleter = new Archive(files, null);
        deleter.ownership().claim(CLUSTER, false, new Random(1));
        history.backUp(deleter, full(100), incremental(100, 200), full(300));
        Archive reader = new Archive(files.withoutFaults(), null);
        Chain chain = reader.chain(150L);
        AtomicBoolean unlistsNext = new AtomicBoolean();
        AtomicBoolean held = new AtomicBoolean();
        files.beforeEachCall((operation, name) -> {
            if (operation != MemoryDestination.Operation.PUT_IF_ABSENT) {
                return;
            }
            if (name.endsWith(".chosen")) {
                unlistsNext.set(true);
                throw new ArchiveException("no space left on device", true, null);
            }
            if (name.startsWith(Layout.LOG + "/") && unlistsNext.getAndSet(false)) {
                held.set(tryHolding(reader, chain));
            }
        });

        List<String> deleted = History.prune(deleter, CLUSTER, 300);

        KnownIssue.expectedToFail(
                "the held backups",
                () -> assertThat(held.get() ? chain.ids() : List.<String>of())
                        .as("the held backups")
                        .noneMatch(deleted::contains));
    }

    @Test
    void aHoldOnABorrowedFullKeepsWhatEveryLenderHasLent() {
        Owners owners = new Owners(1, null);
        Archive archive = owners.archive;
        owners.incremental();
        long between = owners.owner.saved;
        String newer = owners.export();
        owners.owner.saved = between;
        owners.incremental();
        owners.failOver("b");
        owners.incremental();
        owners.failOver("c");
        owners.incremental();
        Chain chain = archive.chain(owners.owner.saved, "c");
        assertThat(chain.ids()).contains(newer);

        archive.hold("reader", "c", chain.backups().getFirst().asOf(), Long.MAX_VALUE);

        assertThatThrownBy(() -> archive.deletions().delete(Set.of(newer), 0, Runnable::run))
                .hasMessageContaining("is held");
        archive.release("reader");
        archive.deletions().delete(Set.of(newer), 0, Runnable::run);
    }

    @Test
    void aHoldKeepsItsFullBesideAnotherOfTheSameMoment() {
        Archive archive = new Archive(new MemoryDestination(), null);
        archive.ownership().claim(CLUSTER, false, new Random(1));
        history.backUp(archive, full(50), full(100));
        Chain chain = archive.chain(100L);
        archive.hold("reader", CLUSTER, 100, Long.MAX_VALUE);
        history.backUp(archive, new BackupSpec("later-100", CLUSTER, Kind.FULL, 0, 100, List.of()), full(300));

        assertThat(History.prune(archive, CLUSTER, 300)).contains("full-50").doesNotContainAnyElementsOf(chain.ids());
    }

    private static boolean tryHolding(Archive reader, Chain chain) {
        reader.hold("reader", CLUSTER, 100, Long.MAX_VALUE);
        try {
            reader.confirmHold(chain);
            return true;
        } catch (ArchiveException refusal) {
            assertThat(refusal).hasMessageContaining("deleted");
            return false;
        }
    }
}
