package io.stillframe.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.chain.Period;
import io.stillframe.archive.copy.Copier;
import io.stillframe.archive.copy.CopyRetention;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.BorrowedId;
import io.stillframe.archive.format.CheckedJson;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.archive.format.ReaderHolds;
import io.stillframe.archive.inventory.Standing;
import io.stillframe.archive.inventory.View;
import io.stillframe.archive.prune.Sanction;
import io.stillframe.archive.prune.Tiers;
import io.stillframe.archive.verify.Verification;
import io.stillframe.history.Birth;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A full without data stands for another cluster's state, whatever is done to the collection afterwards. */
class BorrowedFullTest {
    private static final EncryptionKey NEXT_KEY = EncryptionKey.parse("7".repeat(64), "the next key");

    private Owners owners = new Owners(1, History.KEY);

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("borrow.seeds", 2));
    }

    @Test
    void twentySwitchesThereAndBackRestoreWithoutNamingACluster() {
        for (int i = 0; i < 20; i++) {
            owners.incremental();
            owners.failOver(i % 2 == 0 ? "b" : "a");
            owners.incremental();
            owners.incremental();
        }

        assertNewestIsExact(owners.archive);
        assertThat(owners.archive.chain(null).withLent()).hasSize(1 + 4 * 20);
        Verification verified = owners.archive.verify(null, Runnable::run);
        assertThat(verified.problems()).isEmpty();
        assertThat(verified.gaps()).isEmpty();
    }

    @Test
    void itsRowsAreStampedWithTheBirthForEveryReader() {
        long asOf = owners.owner.saved;
        String borrowed = owners.failOver("b");
        long bornAt = owners.owner.saved;
        List<Version> lent = owners.cluster("a").contentsAt(asOf);

        List<Version> dumped = History.drain(owners.archive.dump(borrowed));

        assertThat(dumped).isNotEmpty().allMatch(row -> row.timestamp() == bornAt);
        assertThat(Owners.withoutTimestamps(dumped))
                .isEqualTo(
                        lent.stream().filter(row -> row.seenAt(bornAt).isLive()).toList());
        assertThat(History.drain(owners.archive.lineage().versions(owners.archive.manifest(borrowed), Span.ALL)))
                .isEqualTo(dumped);
        List<Version> history = new ArrayList<>();
        owners.archive.forEachVersion(
                owners.archive.chain(null), dumped.getFirst().key(), history::add);
        assertThat(history.getFirst()).isEqualTo(dumped.getFirst());
        List<Version> ofLender = new ArrayList<>();
        owners.archive.forEachVersion(
                owners.archive.chain(asOf, "a"), dumped.getFirst().key(), ofLender::add);
        ofLender.removeIf(version -> version.timestamp() > bornAt);
        assertThat(history.subList(1, history.size())).isEqualTo(ofLender);
    }

    @Test
    void nothingDeletesWhatItNeedsUntilARealFullHasReplacedIt() {
        String lent = owners.incremental();
        String borrowed = owners.failOver("b");
        owners.incremental();

        assertThatThrownBy(() -> delete(lent)).hasMessageContaining(borrowed + " borrows");
        assertThat(owners.prune(Long.MAX_VALUE, Tiers.NONE)).isEmpty();
        String merged = History.merge(owners.archive, null, owners.random);
        assertThat(owners.prune(Long.MAX_VALUE, Tiers.NONE)).isEmpty();

        owners.archive.merges().proofs().record(merged);
        owners.write(60);
        String exported = owners.export();
        owners.prune(Long.MAX_VALUE, Tiers.NONE);
        assertThat(owners.archive.list()).extracting(BackupSummary::id).containsExactly(exported);
        assertThat(owners.destination.list(Layout.HOLDS)).isEmpty();
        assertNewestIsExact(owners.archive);
    }

    @Test
    void aPinOnTheSuccessorKeepsItsLenderAndATierKeepsTheFormerOwnersFull() {
        owners.incremental();
        owners.failOver("b");
        String pinned = owners.incremental();
        long pinnedAt = owners.owner.saved;
        owners.archive.deletions().pins().pin(pinned, null);
        owners.pass(86_400);
        owners.export();

        owners.prune(Long.MAX_VALUE, Tiers.NONE);
        assertThat(Owners.restore(owners.archive, pinnedAt, "b")).isEqualTo(owners.owner.contentsAt(pinnedAt));

        owners.archive.deletions().pins().unpin(pinned);
        owners.prune(Long.MAX_VALUE, new Tiers(2, 0, 0, 0));
        assertThat(owners.archive.list()).extracting(BackupSummary::clusterId).containsExactly("a", "b");
    }

    @Test
    void aCopyKeepsWritesThatTheSuccessorLacksEvenOnceTheSourceHasDeletedThem() {
        long fork = owners.owner.saved;
        String dropped = owners.incremental();
        MemoryDestination far = new MemoryDestination();
        copyTo(far, CopyRetention.ALL);
        owners.borrow(owners.bear("b", fork));
        delete(dropped);
        owners.export();
        owners.pass(600);
        owners.incremental();

        Archive copy = copyTo(far, new CopyRetention(50 * Owners.SECOND, Tiers.NONE));

        assertThat(copy.list()).extracting(BackupSummary::id).contains(dropped);
    }

    @Test
    void suchWritesStayInBothPlacesOnceTheirClusterHasComeBack() {
        long fork = owners.owner.saved;
        String dropped = owners.incremental();
        MemoryDestination far = new MemoryDestination();
        copyTo(far, CopyRetention.ALL);
        owners.borrow(owners.bear("b", fork));
        owners.pass(60);
        owners.failOver("a");
        owners.export();
        owners.pass(600);
        owners.incremental();

        Archive copy = copyTo(far, new CopyRetention(50 * Owners.SECOND, Tiers.NONE));
        assertThat(owners.prune(owners.owner.saved, Tiers.NONE)).isNotEmpty().doesNotContain(dropped);

        assertThat(copy.list()).extracting(BackupSummary::id).contains(dropped);
    }

    @Test
    void aKeysHistoryIsAlsoReadFromAnIncrementalThatLeadsIntoTheNextTenure() {
        long saved = owners.owner.saved;
        owners.pass(1);
        Version last = new Version(owners.owner.history.anyKey(), owners.owner.now(), new byte[1]);
        owners.owner.history.add(last);
        owners.bear("b", last.timestamp());
        owners.bear("a", owners.owner.saved);
        owners.owner.saved = saved;
        owners.incremental();

        List<Version> history = new ArrayList<>();
        owners.archive.forEachVersion(owners.archive.chain(last.timestamp(), "a"), last.key(), history::add);
        assertThat(history).contains(last);
    }

    @Test
    void damageInTheLenderIsTheBorrowersToo() {
        String lent = owners.archive.list().getFirst().id();
        String borrowed = owners.failOver("b");
        owners.incremental();
        long saved = owners.owner.saved;
        String exported = owners.export();
        owners.owner.saved = saved;
        owners.incremental();
        History.flipABitOf(owners.destination, lent);

        assertThatThrownBy(() -> delete(exported)).hasMessageContaining(lent + " cannot be restored");
        assertThat(owners.archive.verify(borrowed, Runnable::run).problems()).isNotEmpty();

        View view = owners.archive.view();
        assertThat(view.standingOf(owners.archive.listed(borrowed))).isEqualTo(Standing.LENDER_LOST);
        assertThat(view.restorable())
                .singleElement()
                .matches(period ->
                        period.from() == owners.archive.manifest(exported).asOf());
        assertNewestIsExact(owners.archive);
    }

    @Test
    void withoutItsLenderItRestoresNothingAndNothingBuildsOnIt() {
        String lent = owners.incremental();
        owners.failOver("b");
        owners.destination.files().remove(Layout.manifestOf(lent));

        assertThatThrownBy(() -> Owners.restore(owners.archive, null, "b"))
                .hasMessageContaining("borrows the state of cluster a");
        assertThat(owners.archive.coverage().cover("b", 0).followable()).isFalse();
        assertThat(owners.archive.verify(null, Runnable::run).problems())
                .anyMatch(problem -> problem.contains("can no longer be restored"));
    }

    @Test
    void aMomentThatTheCollectionLacksIsNotBorrowed() {
        owners.write(3);
        Birth birth = owners.bear("b", owners.owner.now());

        assertThatThrownBy(() -> owners.borrow(birth)).hasMessageContaining("cannot restore");
        assertThat(owners.archive.list()).hasSize(1);
    }

    @Test
    void aDeletionThatComesFirstRejectsIt() {
        String lent = owners.incremental();
        Birth birth = owners.bear("b", owners.owner.saved);
        Archive other = new Archive(owners.destination.withoutFaults(), History.KEY);
        owners.destination.beforeEachCall((_, name) -> {
            if (name.endsWith(".loan.hold") && other.list().size() == 2) {
                other.deletions().delete(Set.of(lent), 0, Runnable::run);
            }
        });

        assertThatThrownBy(() -> owners.borrow(birth)).hasMessageContaining("no sound backups of cluster a");
        assertThat(other.list()).hasSize(1);
    }

    @Test
    void aClusterMustBeNamedWhileTheOwnersBackupsAreOlderThanItsPredecessors() {
        owners.failOver("b");
        owners.failOver("a");
        owners.incremental();
        owners.failOver("b");
        owners.incremental();
        owners.bear("a", owners.owner.saved);

        assertThatThrownBy(() -> owners.archive.chain(null)).hasMessageContaining("--cluster");
        assertThat(owners.archive.follower().handover("b", owners.cluster("b").saved))
                .isEmpty();
    }

    /** Version 0.7.1 reads manifests up to format 3, and deletes nothing beside a hold that is above format 1. */
    @Test
    void thePreviousReleaseCanNeitherReadItNorDeleteBesideIt() {
        String borrowed = owners.failOver("b");
        MemoryDestination far = new MemoryDestination();
        copyTo(far, CopyRetention.ALL);

        for (MemoryDestination place : List.of(owners.destination, far)) {
            assertThatThrownBy(() -> CheckedJson.read(place, Layout.manifestOf(borrowed), 3, Object.class))
                    .hasMessageContaining("newer Stillframe");
            assertThatThrownBy(() -> CheckedJson.read(place, ReaderHolds.loanSignOf(borrowed), 1, Object.class))
                    .hasMessageContaining("newer Stillframe");
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyListedMomentIsExactAfterAnyOperations(long seed) {
        owners = new Owners(seed, seed % 2 == 0 ? History.KEY : null);
        Random random = owners.random;
        MemoryDestination far = new MemoryDestination();
        CopyRetention ofCopy = new CopyRetention(random.nextBoolean() ? 0 : 50 * Owners.SECOND, Tiers.NONE);
        for (int step = 0; step < 70; step++) {
            List<BackupSummary> listed = owners.archive.list();
            BackupSummary some = listed.get(random.nextInt(listed.size()));
            switch (random.nextInt(14)) {
                case 0, 1, 2 -> failOverAtSomeMoment();
                case 3 -> owners.export();
                case 4 -> mergeAndPerhapsProve();
                case 5, 6 -> owners.prune(owners.owner.now() - random.nextInt(60) * Owners.SECOND, Tiers.NONE);
                case 7 -> deleteUnlessNewest(some);
                case 8 -> pinOrChangeKey(some);
                case 9 -> copyTo(far, ofCopy);
                case 10 -> owners.archive.reindex();
                default -> owners.incremental();
            }
            assertNewestIsExact(owners.archive);
            assertAllIsExact(owners.archive);
        }
        Archive copy = copyTo(far, ofCopy);
        assertNewestIsExact(copy);
        assertThat(copy.verify(null, Runnable::run).problems()).isEmpty();
        assertThat(owners.archive.verify(null, Runnable::run).problems()).isEmpty();
    }

    private void failOverAtSomeMoment() {
        owners.incremental();
        String next = List.of("a", "b", "c").stream()
                .filter(id -> !id.equals(owners.owner.id))
                .toList()
                .get(owners.random.nextInt(2));
        assertThat(owners.borrow(owners.bear(next, owners.owner.saved - owners.random.nextInt(3) * Owners.SECOND)))
                .isTrue();
    }

    private void mergeAndPerhapsProve() {
        String merged = History.merge(owners.archive, null, owners.random);
        assertThat(BorrowedId.isBorrowed(merged)).isFalse();
        if (owners.random.nextBoolean()) {
            owners.archive.merges().proofs().record(merged);
        }
    }

    private void deleteUnlessNewest(BackupSummary backup) {
        try {
            if (!backup.clusterId().equals(owners.owner.id) || backup.asOf() < owners.owner.saved) {
                delete(backup.id());
            }
        } catch (ArchiveException refusal) {
            assertThat(refusal)
                    .hasMessageContaining("nothing was deleted")
                    .hasMessageNotContaining("cannot be restored");
        }
    }

    private void pinOrChangeKey(BackupSummary backup) {
        if (History.KEY.id().equals(owners.archive.ownership().keyId())) {
            owners.archive.ownership().changeKey(owners.owner.id, NEXT_KEY, null, owners.random);
            owners.archive = new Archive(owners.destination, NEXT_KEY);
        } else if (owners.random.nextInt(3) == 0) {
            owners.archive.deletions().pins().pin(backup.id(), null);
        }
    }

    /** It must come to rest, and not copy again what it has pruned. */
    private Archive copyTo(MemoryDestination far, CopyRetention retention) {
        Archive copy = new Archive(far, owners.archive.inventory().keys().given());
        for (int run = 0; run < 2; run++) {
            Copier copier = new Copier(owners.archive, copy, retention, 0);
            copier.begin(owners.random);
            Copier.Progress progress;
            int steps = 0;
            do {
                progress = copier.step(2_000, owners.owner.now(), null, Sanction.GIVEN);
                assertThat(progress.problems()).isEmpty();
                assertThat(run == 0 || progress.listed().isEmpty())
                        .as("%s", progress)
                        .isTrue();
                assertThat(steps++).isLessThan(1_000);
                assertThat(copy.view().warnings()).isEmpty();
            } while (progress.more());
        }
        assertAllIsExact(copy);
        return copy;
    }

    private void delete(String id) {
        owners.archive.deletions().delete(Set.of(id), owners.owner.now(), Runnable::run);
    }

    private void assertNewestIsExact(Archive archive) {
        assertThat(Owners.restore(archive, null, null)).isEqualTo(owners.owner.contentsAt(owners.owner.saved));
    }

    private void assertAllIsExact(Archive archive) {
        View view = archive.view();
        assertThat(view.warnings()).isEmpty();
        for (Period period : view.restorable()) {
            long moment = owners.random.nextLong(period.from(), period.to() + 1);
            assertThat(Owners.restore(archive, moment, period.clusterId()))
                    .isEqualTo(owners.cluster(period.clusterId()).contentsAt(moment));
        }
    }
}
