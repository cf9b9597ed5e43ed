package io.stillframe.archive;

import static io.stillframe.archive.History.CLUSTER;
import static io.stillframe.archive.History.full;
import static io.stillframe.archive.History.incremental;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.CheckedJson;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.ReaderHolds;
import io.stillframe.archive.format.RoundId;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PinsTest {
    private static final String PINNED = round(210, 220).id();

    private final History history = History.random(1, 500, 20);
    private MemoryDestination destination = newCollection();
    private final Archive archive = new Archive(destination, null);

    enum Deleter {
        PRUNING(archive -> History.prune(archive, CLUSTER, 500)),
        FOLDING(archive -> History.fold(archive, 500)),
        OPERATOR(archive -> delete(archive, PINNED)),
        OPERATOR_OF_ITS_CHAIN(archive ->
                delete(archive, "full-100", "inc-100-200", round(200, 210).id(), PINNED, "inc-200-300"));

        @SuppressWarnings("ImmutableEnumChecker")
        private final Consumer<Archive> action;

        Deleter(Consumer<Archive> action) {
            this.action = action;
        }

        void attempt(Archive archive) {
            try {
                action.accept(archive);
            } catch (ArchiveException refusal) {
                assertThat(refusal).hasMessageContaining("is pinned");
            }
        }
    }

    @Test
    void aPinnedIncrementalWhoseStartIsGoneKeepsEveryMomentThatItHad() {
        Archive other = new Archive(new MemoryDestination(), null);
        other.ownership().claim(CLUSTER, false, new Random(1));
        history.backUp(other, History.full(150), History.full(250), History.incremental(100, 300), History.full(500));
        other.deletions().pins().pin("inc-100-300", null);

        History.prune(other, CLUSTER, 500);

        assertThat(History.restore(other, 200L)).isEqualTo(history.stateAt(200));
        assertThatThrownBy(() -> delete(other, "full-150")).hasMessageContaining("is pinned");
    }

    @Test
    void pruningLeavesAPinnedBackupAndItsChainUntilItIsUnpinned() {
        archive.deletions().pins().pin("inc-200-300", "audit");

        History.prune(archive, CLUSTER, 500);
        assertThat(ids(archive)).containsExactly("full-100", "inc-100-200", "inc-200-300", "full-500");
        assertThat(History.restore(archive, 250L)).isEqualTo(history.stateAt(250));

        assertThat(archive.deletions().pins().unpin("inc-200-300")).isTrue();
        assertThat(archive.deletions().pins().unpin("inc-200-300")).isFalse();
        History.prune(archive, CLUSTER, 500);
        assertThat(ids(archive)).containsExactly("full-500");
    }

    @Test
    void anOperatorCannotCutOffPartOfAPinnedWindow() {
        History.fold(archive, 500);
        history.backUp(archive, full(250));
        archive.deletions().pins().pin("inc-200-300", "audit");

        assertThatThrownBy(() -> delete(archive, "full-100", "inc-100-200"))
                .hasMessageContaining("needs what would go (audit)");
        History.prune(archive, CLUSTER, 500);
        assertThat(History.restore(archive, 201L)).isEqualTo(history.stateAt(201));
    }

    @Test
    void theWayRoundAPinsFullStaysUntilThatFullIsKnownToBeSound() {
        history.backUp(archive, full(200));
        History.flipABitOf(destination, "full-200");
        archive.deletions().pins().pin("inc-200-300", null);

        assertThatThrownBy(() -> History.prune(archive, CLUSTER, 500)).hasMessageContaining("full-200");
        archive.verify(null, Runnable::run);
        History.prune(archive, CLUSTER, 500);

        assertThat(ids(archive)).contains("full-100", "inc-100-200").doesNotContain("full-400");
    }

    /** The whole of one runs before each call of the other in turn. */
    @ParameterizedTest
    @EnumSource
    void aPinThatSucceedsHoldsAtEveryPointOfADeletion(Deleter deleter) {
        Set<Boolean> outcomes = new HashSet<>();
        for (boolean pinInterrupts : List.of(true, false)) {
            for (int step = 0; ; step++) {
                destination = newCollection();
                Archive interrupted = new Archive(destination, null);
                Archive other = new Archive(destination.withoutFaults(), null);
                AtomicBoolean pinned = new AtomicBoolean();
                Consumer<Archive> pin = each -> pinned.set(tryToPin(each));
                AtomicInteger callsLeft = new AtomicInteger(step);
                destination.beforeEachCall((_, _) -> {
                    if (callsLeft.getAndDecrement() == 0) {
                        (pinInterrupts ? pin : (Consumer<Archive>) deleter::attempt).accept(other);
                    }
                });
                (pinInterrupts ? (Consumer<Archive>) deleter::attempt : pin).accept(interrupted);
                if (callsLeft.get() >= 0) {
                    break;
                }

                outcomes.add(pinned.get());
                assertThat(ids(other).contains(PINNED)).as("step %d", step).isEqualTo(pinned.get());
                assertThat(other.deletions().pins().ids()).hasSize(pinned.get() ? 1 : 0);
                if (pinned.get()) {
                    assertThat(History.restore(other, 215L)).isEqualTo(history.stateAt(215));
                }
            }
        }
        assertThat(outcomes).containsExactlyInAnyOrder(true, false);
    }

    @ParameterizedTest
    @EnumSource
    void aPinOutlastsTheLossOfTheLogOrOfItsOwnFile(Deleter deleter) {
        for (String lost : List.of(Layout.LOG, Layout.HOLDS)) {
            destination = newCollection();
            new Archive(destination, null).deletions().pins().pin(PINNED, null);
            destination.files().keySet().removeIf(name -> name.startsWith(lost + "/"));

            Archive later = new Archive(destination, null);
            deleter.attempt(later);

            assertThat(ids(later)).contains(PINNED);
            assertThat(History.restore(later, 215L)).isEqualTo(history.stateAt(215));
        }
    }

    /** Version 0.7.1 reads each such file with format 1 before it prunes, folds or deletes. */
    @Test
    void aPinIsAHoldThatThePreviousReleaseRefusesAndThisOneSkips() {
        archive.deletions().pins().pin(PINNED, null);

        assertThat(destination.list(Layout.HOLDS)).singleElement().asString().endsWith(".hold");
        assertThatThrownBy(() -> CheckedJson.read(
                        destination,
                        Layout.HOLDS + "/" + destination.list(Layout.HOLDS).getFirst(),
                        1,
                        ReaderHolds.Hold.class))
                .hasMessageContaining("newer Stillframe");
        assertThat(archive.deletions().holds(0)).isEmpty();
    }

    @Test
    void aMistypedIdIsRefusedAndLeavesNothing() {
        for (String id : List.of("full-101", "../x", "")) {
            assertThatThrownBy(() -> archive.deletions().pins().pin(id, null))
                    .hasMessageContaining("no complete backup");
            assertThatThrownBy(() -> archive.deletions().pins().unpin(id)).hasMessageContaining("no complete backup");
        }
        assertThat(destination.list(Layout.HOLDS)).isEmpty();
    }

    private MemoryDestination newCollection() {
        MemoryDestination made = new MemoryDestination();
        Archive writer = new Archive(made, null);
        writer.ownership().claim(CLUSTER, false, new Random(1));
        history.backUp(
                writer,
                full(100),
                incremental(100, 200),
                round(200, 210),
                round(210, 220),
                incremental(200, 300),
                full(400),
                full(500));
        return made;
    }

    private static boolean tryToPin(Archive archive) {
        try {
            archive.deletions().pins().pin(PINNED, "race");
            return true;
        } catch (ArchiveException refusal) {
            return false;
        }
    }

    private static BackupSpec round(long from, long asOf) {
        return new BackupSpec(
                new RoundId(CLUSTER, 0, from, asOf).toString(), CLUSTER, Kind.INCREMENTAL, from, asOf, List.of());
    }

    private static void delete(Archive archive, String... ids) {
        archive.deletions().delete(Set.of(ids), 0, Runnable::run);
    }

    private static List<String> ids(Archive archive) {
        return archive.list().stream().map(BackupSummary::id).toList();
    }
}
