package io.stillframe.archive;

import static io.stillframe.archive.History.CLUSTER;
import static io.stillframe.archive.History.full;
import static io.stillframe.archive.History.incremental;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.destination.MemoryDestination.Operation;
import io.stillframe.archive.destination.SetupException;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.inventory.DamageNotes;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log that is behind, unreadable or on a full disk has a way out, and no way out loses a backup. */
class CollectionRepairTest {
    private static final EncryptionKey OTHER_KEY = EncryptionKey.parse("2".repeat(64), "another key");

    private final MemoryDestination destination = new MemoryDestination();
    private final Archive archive = new Archive(destination, History.KEY);
    private final History history = History.random(1, 300, 20);
    private final Random random = new Random(1);

    @BeforeEach
    void claim() {
        archive.ownership().claim(CLUSTER, false, random);
    }

    @Test
    void aBackupThatACopiedLogLacksIsNotDeletedAsDataWithoutAManifest() {
        history.backUp(archive, full(100));
        List<String> copiedFirst = filesIn(Layout.LOG);
        history.backUp(archive, incremental(100, 200));
        filesIn(Layout.LOG).stream().filter(name -> !copiedFirst.contains(name)).forEach(destination.files()::remove);

        assertThatThrownBy(() -> archive.deletions().deleteUnfinished("inc-100-200"))
                .hasMessageContaining("reindex");
        archive.reindex();

        assertThat(History.restore(archive, null)).isEqualTo(history.stateAt(200));
    }

    @Test
    void theNewestStateIsFoundBeyondTheEndOfTheLog() {
        loseTheEntriesOfTwoIncrementals();

        assertThat(History.restore(archive, null)).isEqualTo(history.stateAt(300));
        assertThat(archive.state(250L, null, false).chain().asOf()).isEqualTo(250);
        assertThat(archive.follower().latest(CLUSTER, 100, false).asOf()).isEqualTo(300);
        assertThat(archive.follower()
                        .following(new Follower.Search(CLUSTER, 100, false, false, Set.of()), 9, 101)
                        .asOf())
                .isEqualTo(300);
        assertThat(archive.lineage().reachingBackTo(CLUSTER, 0).asOf()).isEqualTo(300);
        assertThat(archive.beyondTheLog()).containsExactly("inc-100-200", "inc-200-300");
        assertThat(archive.coverage().parentForIncremental(CLUSTER).id()).isEqualTo("full-100");
    }

    @ParameterizedTest
    @ValueSource(strings = {"inc-100-200", "inc-200-300"})
    void noOlderStateStandsInForOneBeyondTheLogThatCannotBeRead(String id) {
        loseTheEntriesOfTwoIncrementals();
        destination.files().get(Layout.manifestOf(id))[40] ^= 1;

        assertThatThrownBy(() -> archive.state(null, null, false)).hasMessageContaining(id);
    }

    @Test
    void aManifestThatCameAfterItsFilesWereErasedIsPassedOver() {
        loseTheEntriesOfTwoIncrementals();
        filesIn(Layout.folderOf("inc-200-300")).forEach(destination.files()::remove);

        assertThat(History.restore(archive, null)).isEqualTo(history.stateAt(200));
    }

    @Test
    void aSuccessorsBackupDoesNotHideThoseBeyondTheLog() {
        loseTheEntriesOfTwoIncrementals();
        archive.ownership().claim("cluster-b", true, random);
        history.backUp(archive, new BackupSpec("successors", "cluster-b", Kind.FULL, 0, 400, List.of()));

        assertThat(archive.state(null, CLUSTER, false).chain().asOf()).isEqualTo(300);
        assertThat(archive.state(250L, CLUSTER, false).chain().asOf()).isEqualTo(250);
    }

    @Test
    void whatABackupBeyondTheLogFollowsIsNotDeleted() {
        loseTheEntriesOfTwoIncrementals();

        assertThatThrownBy(() -> archive.deletions().delete(Set.of("full-100"), 0, Runnable::run))
                .hasMessageContaining("inc-100-200 could no longer be restored");
        assertThat(History.restore(archive, null)).isEqualTo(history.stateAt(300));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void verifyingFindsDamageBeyondTheLog(boolean inManifest) {
        loseTheEntriesOfTwoIncrementals();
        assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();

        if (inManifest) {
            destination.files().get(Layout.manifestOf("inc-200-300"))[40] ^= 1;
        } else {
            History.flipABitOf(destination, "inc-200-300");
        }

        assertThat(archive.verify(null, Runnable::run).problems()).anyMatch(problem -> problem.contains("inc-200-300"));
    }

    @Test
    void verifyingOneBackupKeepsTheNoteOfDamageBeyondTheLog() {
        loseTheEntriesOfTwoIncrementals();
        History.flipABitOf(destination, "inc-200-300");
        archive.verify(null, Runnable::run);

        assertThat(archive.verify("full-100", Runnable::run).problems()).isEmpty();

        assertThat(destination.list(Layout.DAMAGE)).containsExactly("inc-200-300" + DamageNotes.OF_DATA);
    }

    private void loseTheEntriesOfTwoIncrementals() {
        history.backUp(archive, full(100));
        List<String> kept = filesIn(Layout.LOG);
        history.backUp(archive, incremental(100, 200), incremental(200, 300));
        filesIn(Layout.LOG).stream().filter(name -> !kept.contains(name)).forEach(destination.files()::remove);
    }

    @Test
    void aFirstBackupThatFilledTheDiskIsDiscarded() {
        history.export(archive, "too-large", history.heldBy(full(300)));
        leaveRoomFor(0);

        archive.deletions().discard("too-large");

        assertThat(filesIn(Layout.DATA)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aFullDiskIsClearedByDeletingAlsoIfTheLogHasOneEntry(int room) {
        addFulls(3);
        archive.reindex();
        leaveRoomFor(room);

        archive.deletions().delete(Set.of("full-1"), 1, Runnable::run);

        assertThat(ids(archive)).containsExactly("full-2", "full-3");
        assertThat(archive.deletions().unfinished()).isEmpty();
    }

    @Test
    void aFullDiskIsClearedByDeletingAlsoIfThatTakesALargerEntryThanTheLogHas() {
        deleteAllButOneOnFullDisk(1024);

        assertThat(ids(archive)).hasSize(1);
        assertThat(archive.deletions().unfinished()).isEmpty();
    }

    @Test
    void alsoIfTheEntryForOneBackupTakesOneMoreBlock() {
        deleteAllButOneOnFullDisk(1);

        assertThat(ids(archive)).hasSize(1);
        assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
    }

    @Test
    void aFileThatMayNotBeDeletedKeepsNoOtherBackupsFiles() {
        addFulls(4);
        destination.beforeEachCall((operation, name) -> {
            if (operation == Operation.DELETE && Layout.belongsTo("full-3", name)) {
                throw new SetupException("permission denied", null);
            }
        });

        assertThatThrownBy(() -> History.prune(archive, CLUSTER, 10)).hasMessageContaining("permission denied");

        assertThat(archive.deletions().unfinished()).containsExactly("full-3");
        destination.beforeEachCall(MemoryDestination.Fault.NONE);
        archive.deletions().finishDeleting();
        assertThat(archive.deletions().unfinished()).isEmpty();
    }

    private void deleteAllButOneOnFullDisk(int blockBytes) {
        addFulls(100);
        archive.reindex();
        long room = blocksInUse(blockBytes);
        destination.afterEachCall((operation, name) -> {
            if (operation == Operation.PUT_IF_ABSENT && blocksInUse(blockBytes) > room) {
                destination.files().remove(name);
                throw new ArchiveException("no space left on device", true, null);
            }
        });
        Set<String> old = Set.copyOf(ids(archive).subList(0, 99));

        archive.deletions().delete(old, 1, Runnable::run);
    }

    @Test
    void theOnlySoundCopyOfAnEntryIsNotGivenUpForRoom() {
        addFulls(3);
        archive.reindex();
        destination.files().put(filesIn(Layout.LOG).getFirst(), new byte[1]);
        leaveRoomFor(0);

        assertThatThrownBy(() -> archive.deletions().delete(Set.of("full-1"), 1, Runnable::run))
                .hasMessageContaining("no space");

        assertThat(archive.contents().damagedLog()).isNull();
    }

    @Test
    void anEntryWhoseAnswerWasLostStillGetsItsCopy() {
        addFulls(1);
        MemoryDestination firstTry = new MemoryDestination();
        firstTry.files().putAll(destination.files());
        new Archive(firstTry, History.KEY).ownership().claim("successor", true, random);
        // An object store's client repeats the request, and is then told that the name is taken.
        destination.beforeEachCall((operation, name) -> {
            if (operation == Operation.PUT_IF_ABSENT && name.startsWith(Layout.LOG) && !name.endsWith(".copy")) {
                destination.files().put(name, firstTry.files().get(name));
            }
        });

        archive.ownership().claim("successor", true, random);

        assertThat(destination.files().keySet()).isEqualTo(firstTry.files().keySet());
    }

    @Test
    void aCheckpointInAnArchiveTierStopsNoRestoreAndNoBackup() {
        addFulls(40);
        failReadsOf(filesIn(Layout.CHECKPOINTS)::contains, new SetupException("it is in Glacier", null));
        Archive later = new Archive(destination, History.KEY);

        assertThat(History.restore(later, null)).isEqualTo(history.stateAt(40));
        assertThat(later.contents().damagedLog()).contains("Glacier");
        history.backUp(later, incremental(40, 100));

        assertThat(later.contents().warnings()).isEmpty();
        assertThat(ids(later)).hasSize(41);
    }

    @Test
    void aWriterThatMayReadNoCheckpointSaysSoAndLeavesTheLogAlone() {
        addFulls(40);
        List<String> log = filesIn(Layout.LOG);
        failReadsOf(name -> name.startsWith(Layout.CHECKPOINTS), new SetupException("access denied", null));

        assertThatThrownBy(() -> history.backUp(new Archive(destination, History.KEY), incremental(40, 100)))
                .isInstanceOf(SetupException.class);

        assertThat(filesIn(Layout.LOG)).isEqualTo(log);
    }

    @Test
    void reindexReplacesACheckpointOnBadSectors() {
        addFulls(40);
        failReadsOf(filesIn(Layout.CHECKPOINTS)::contains, new ArchiveException("Input/output error", true, null));

        new Archive(destination, History.KEY).reindex();

        assertThat(ids(new Archive(destination, History.KEY))).hasSize(40);
    }

    @Test
    void reindexRefusesAKeyThatIsNotTheCollections() {
        addFulls(1);
        Map<String, byte[]> before = Map.copyOf(destination.files());

        assertThatThrownBy(new Archive(destination, OTHER_KEY)::reindex).hasMessageContaining(History.KEY.id());

        assertThat(destination.files()).isEqualTo(before);
    }

    private void leaveRoomFor(int files) {
        int room = destination.files().size() + files;
        destination.beforeEachCall((operation, _) -> {
            if (operation == Operation.PUT_IF_ABSENT && destination.files().size() >= room) {
                throw new ArchiveException("no space left on device", true, null);
            }
        });
    }

    private long blocksInUse(int blockBytes) {
        return destination.files().values().stream()
                .mapToLong(content -> Math.ceilDiv(content.length, blockBytes))
                .sum();
    }

    private void failReadsOf(Predicate<String> names, ArchiveException failure) {
        destination.beforeEachCall((operation, name) -> {
            if (operation == Operation.READ && names.test(name)) {
                throw failure;
            }
        });
    }

    private void addFulls(int count) {
        for (int asOf = 1; asOf <= count; asOf++) {
            history.backUp(archive, full(asOf));
        }
    }

    private List<String> filesIn(String folder) {
        return destination.list(folder).stream()
                .map(name -> folder + "/" + name)
                .toList();
    }

    private static List<String> ids(Archive archive) {
        return archive.list().stream().map(BackupSummary::id).toList();
    }
}
