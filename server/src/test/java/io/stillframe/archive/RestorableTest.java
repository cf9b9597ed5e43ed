package io.stillframe.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.chain.Period;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupRejected;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.Piece;
import io.stillframe.archive.format.RunningRestore;
import io.stillframe.archive.format.Window;
import io.stillframe.archive.inventory.CatalogNames;
import io.stillframe.archive.prune.Retention;
import io.stillframe.archive.verify.Verification;
import io.stillframe.protocol.Key;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is called complete can be restored, and nothing is deleted on the word of what cannot. */
class RestorableTest {
    private final MemoryDestination destination = new MemoryDestination();
    private final Archive archive = new Archive(destination, null);
    private final History history = History.random(1, 400, 20);

    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void aBackupWithAFileOfTheWrongSizeGetsNoManifest(int change) {
        List<Piece> pieces = history.export(archive, "full-100", history.stateAt(100));
        damage("full-100", content -> Arrays.copyOf(content, content.length + change));

        assertThatThrownBy(() -> archive.publish(History.full(100), pieces, new Random(1)))
                .isInstanceOf(BackupRejected.class)
                .hasMessageContaining("bytes that were written");
        assertThat(archive.list()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nothingIsPrunedInFavourOfABackupWithADamagedFile(boolean sameSize) {
        history.backUp(archive, History.full(100), History.full(200));
        damage("full-200", content -> new byte[sameSize ? content.length : 0]);

        assertThatThrownBy(() -> History.prune(archive, History.CLUSTER, 300))
                .hasMessageContaining("nothing was deleted, because backup full-200");
        assertThat(History.restore(archive, 100L)).isEqualTo(history.stateAt(100));
    }

    @Test
    void aManifestThatLooksAbsentCostsNoData() {
        history.backUp(archive, History.full(100));
        byte[] manifest = destination.files().remove("manifests/full-100.manifest");

        archive.deletions().removeLeftovers("full-100");
        archive.deletions().finishDeleting();

        destination.files().put("manifests/full-100.manifest", manifest);
        assertThat(History.restore(archive, null)).isEqualTo(history.stateAt(100));
    }

    @Test
    void periodsGapsAndDataWithoutAManifestAreNamed() {
        List<RunningRestore> restore = List.of(new RunningRestore(new Window(320, 329), Key.EMPTY));
        history.backUp(archive, History.full(100), History.incremental(100, 200), History.full(300), History.full(400));
        history.backUp(archive, new BackupSpec("inc", History.CLUSTER, Kind.INCREMENTAL, 300, 350, restore));
        history.export(archive, "running", history.stateAt(400));
        destination.files().remove("manifests/full-400.manifest");

        Verification verification = archive.verify(null, Runnable::run);

        assertThat(archive.contents().restorable())
                .containsExactly(period(100, 200), period(300, 319), period(330, 350));
        assertThat(verification.gaps()).containsExactly(period(200, 300), period(319, 330));
        assertThat(verification.withoutManifest()).containsExactly("running");
        assertThat(verification.problems()).singleElement().asString().contains("full-400.manifest is missing");
    }

    @Test
    void verifyingBesidePruningRaisesNoAlarm() {
        history.backUp(archive, History.full(100), History.incremental(100, 150), History.incremental(150, 180));
        history.backUp(archive, History.full(200), History.incremental(180, 300));
        Map<String, byte[]> whole = Map.copyOf(destination.files());
        for (int call = 0; call == 0 || destination.files().size() < whole.size(); call++) {
            destination.files().putAll(whole);
            AtomicInteger left = new AtomicInteger(call);
            destination.beforeEachCall((_, name) -> {
                if (left.getAndDecrement() == 0) {
                    History.prune(new Archive(destination, null), History.CLUSTER, 250);
                }
            });

            assertThat(archive.verify(null, Runnable::run).problems())
                    .as("pruned at call %d", call)
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDamagedManifestStopsOnlyTheRestoresThatCouldNeedIt(boolean hasLog) {
        history.backUp(
                hasLog ? archive : History.withoutLog(destination, null),
                dated("19690101", 100),
                dated("19690102", 200),
                dated("19690103", 300));

        destination.files().put("manifests/19690101-000000-a-1.manifest", new byte[0]);
        assertThat(History.restore(archive, null)).isEqualTo(history.stateAt(300));
        destination.files().put("manifests/19690103-000000-a-1.manifest", new byte[0]);

        assertThatThrownBy(() -> archive.chain(null)).hasMessageContainingAll("--as-of", "19690103");
        assertThat(History.restore(archive, 200L)).isEqualTo(history.stateAt(200));
        archive.ownership().claim(History.CLUSTER, false, new Random(1));
        archive.deletions().delete(archive.contents().damaged().keySet(), 0, Runnable::run);
        assertThat(destination.list("data")).containsExactly("19690102-000000-a-1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFullOfAnEarlierMomentDoesNotHideADamagedNewerBackup(boolean hasLog) {
        history.backUp(
                hasLog ? archive : History.withoutLog(destination, null),
                dated("19700102", 300),
                dated("19700103", 200));
        destination.files().put("manifests/19700102-000000-a-1.manifest", new byte[0]);

        assertThatThrownBy(() -> archive.chain(null)).hasMessageContainingAll("--as-of", "19700102");
        assertThat(archive.follower().latest(History.CLUSTER, 200, false).doubt())
                .isPresent();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void norDoesOneThatOvertookItsJob(boolean hasLog) {
        history.backUp(
                hasLog ? archive : History.withoutLog(destination, null),
                dated("19690102", 300),
                dated("19690103", 200));
        destination.files().put("manifests/19690102-000000-a-1.manifest", new byte[0]);

        assertThatThrownBy(() -> archive.chain(null)).hasMessageContainingAll("--as-of", "19690102");
        assertThat(archive.follower().latest(History.CLUSTER, 200, false).doubt())
                .isPresent();
        assertThat(History.restore(archive, 200L)).isEqualTo(history.stateAt(200));
    }

    @Test
    void anOldFolderThatCannotBeListedIsOnlyADoubt() {
        history.backUp(History.withoutLog(destination, null), dated("19690102", 100), dated("19690103", 200));
        destination.files().put("manifests/19690102-000000-a-1.manifest", new byte[0]);
        destination.beforeEachCall((_, name) -> {
            if (name.startsWith("data/19690102")) {
                throw MemoryDestination.outage();
            }
        });

        assertThat(archive.follower().latest(History.CLUSTER, 200, false).doubt())
                .isPresent();
        assertThatThrownBy(() -> archive.chain(null)).hasMessageContainingAll("--as-of", "19690102");
        assertThat(History.restore(archive, 200L)).isEqualTo(history.stateAt(200));
    }

    @Test
    void aSecondReaderWaitsForAListingThatIsUnderWay() throws InterruptedException {
        CatalogNames names = new CatalogNames(destination);
        Thread second = Thread.ofPlatform().unstarted(() -> names.timeOf("full-100"));
        AtomicInteger listings = new AtomicInteger();
        destination.beforeEachCall((_, _) -> {
            if (listings.incrementAndGet() == 1) {
                second.start();
                while (second.getState() == Thread.State.RUNNABLE) {
                    Thread.onSpinWait();
                }
            }
        });

        names.timeOf("full-100");
        second.join();

        assertThat(listings).hasValue(1);
    }

    @Test
    void aDamagedManifestOfAnEarlierReleaseMayBeTheNewest() {
        history.backUp(History.withoutLog(destination, null), dated("19690102", 300), dated("19690103", 200));
        destination.files().put("manifests/19690102-000000-a-1.manifest", new byte[0]);
        for (String name : List.copyOf(destination.files().keySet())) {
            destination
                    .files()
                    .put(
                            name.replace(".300.catalog", ".catalog"),
                            destination.files().remove(name));
        }

        assertThatThrownBy(() -> archive.chain(null)).hasMessageContainingAll("--as-of, such as 200", "19690102");
        assertThat(archive.follower().latest(History.CLUSTER, 200, false).doubt())
                .isPresent();
        assertThat(History.restore(archive, 200L)).isEqualTo(history.stateAt(200));
    }

    @Test
    void aDamagedManifestWithoutAFolderMayBeTheNewest() {
        history.backUp(History.withoutLog(destination, null), dated("19690102", 300), dated("19690103", 200));
        destination.files().keySet().removeIf(name -> name.contains("19690102"));
        destination.files().put("manifests/19690102-000000-a-1.manifest", new byte[0]);

        assertThatThrownBy(() -> archive.chain(null)).hasMessageContainingAll("--as-of", "19690102");
    }

    @Test
    void aBackupIsDeletedOnlyIfNoOtherNeedsIt() {
        history.backUp(archive, History.full(100), History.incremental(100, 200), History.incremental(200, 300));
        assertThatThrownBy(() -> archive.deletions().delete(Set.of("inc-100-200"), 0, Runnable::run))
                .hasMessageContaining("inc-200-300 could no longer");
        history.backUp(archive, History.full(250));
        damage("inc-100-200", _ -> new byte[0]);
        assertThatThrownBy(() -> archive.deletions().delete(Set.of("full-250"), 0, Runnable::run))
                .hasMessageContaining("inc-100-200 cannot be restored");

        archive.deletions().delete(Set.of("full-100", "inc-100-200"), 0, Runnable::run);

        assertThat(destination.list("data")).containsExactly("full-250", "inc-200-300");
        assertThat(History.restore(archive, null)).isEqualTo(history.stateAt(300));
    }

    @Test
    void aReadersHoldKeepsItsBackupsUntilItExpires() {
        history.backUp(archive, History.full(100), History.incremental(100, 200), History.full(300));
        archive.hold("standby", History.CLUSTER, 150, 1000);

        assertThat(History.prune(archive, new Retention(History.CLUSTER, 400, Set.of(), 999)))
                .isEmpty();
        assertThatThrownBy(() -> archive.deletions().delete(Set.of("inc-100-200"), 999, Runnable::run))
                .hasMessageContaining("standby");
        assertThat(History.prune(archive, new Retention(History.CLUSTER, 400, Set.of(), 1000)))
                .hasSize(2);
    }

    private void damage(String id, UnaryOperator<byte[]> change) {
        destination
                .files()
                .replaceAll(
                        (name, content) -> name.matches("data/" + id + "/.*data") ? change.apply(content) : content);
    }

    private static BackupSpec dated(String day, long asOf) {
        return new BackupSpec(day + "-000000-a-1", History.CLUSTER, Kind.FULL, 0, asOf, List.of());
    }

    private static Period period(long from, long to) {
        return new Period(from, to, History.CLUSTER);
    }
}
