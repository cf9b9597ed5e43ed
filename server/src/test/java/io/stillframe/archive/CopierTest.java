package io.stillframe.archive;

import static io.stillframe.archive.History.CLUSTER;
import static io.stillframe.archive.History.incremental;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.chain.Period;
import io.stillframe.archive.copy.Copier;
import io.stillframe.archive.copy.CopyRetention;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.destination.MemoryDestination.Operation;
import io.stillframe.archive.destination.UnansweredDelete;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.inventory.Scope;
import io.stillframe.archive.inventory.View;
import io.stillframe.archive.log.CollectionLog;
import io.stillframe.archive.log.Entry;
import io.stillframe.archive.prune.Sanction;
import io.stillframe.archive.prune.Tiers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopierTest {
    private static final EncryptionKey NEW_KEY = EncryptionKey.parse("fedcba9876543210".repeat(4), "the new key");
    private static final CopyRetention LAST_150 = new CopyRetention(150, Tiers.NONE);

    private static final class Killed extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final History history = History.random(1, 700, 20);
    private final Random random = new Random(1);
    private @Nullable EncryptionKey key = History.KEY;
    private MemoryDestination from = newSource();
    private MemoryDestination to = new MemoryDestination();
    private long now = Duration.ofHours(1).toNanos();

    @Test
    void aCopyRestoresEveryMomentOnceItsSourceIsGone() {
        assertThat(copy().asOf()).isEqualTo(420);
        assertThat(copy().bytes()).isZero();

        from.files().clear();
        assertThatThrownBy(this::copy).hasMessageContaining("vanished");

        assertThat(restorableInCopy()).containsExactly(new Period(100, 420, CLUSTER));
        assertThat(inCopy().verify(null, Runnable::run).problems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itGoesOnWhileTheStoreFailsDeletesOrTheReadingOfItsRules(boolean deletes) {
        to.onEachProbe((operation, _) -> {
            if (deletes == (operation == Operation.DELETE)) {
                throw MemoryDestination.outage();
            }
        });

        assertThat(copy().asOf()).isEqualTo(420);
        assertThat(restorableInCopy()).containsExactly(new Period(100, 420, CLUSTER));
    }

    /** The second run also enters a new key, pins, folds and prunes. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void killedAtAnyCallItListsOnlyWhatRestoresAndGoesOn(boolean secondRun) {
        if (secondRun) {
            copy();
            source().ownership().changeKey(CLUSTER, NEW_KEY, null, random);
            key = NEW_KEY;
            history.backUp(source(), incremental(400, 500), full(500), incremental(500, 700));
            source().deletions().pins().pin("full-100", "audit");
        }
        MemoryDestination before = to;
        int step = 0;
        for (boolean killed = true; killed; step++) {
            to = new MemoryDestination();
            to.files().putAll(before.files());
            AtomicInteger callsLeft = new AtomicInteger(step);
            MemoryDestination.Fault kill = (operation, _) -> {
                // Only a change of the copy makes a new state to check.
                boolean changes = operation != Operation.READ && operation != Operation.LIST;
                if (callsLeft.get() < 0 || (changes && callsLeft.getAndDecrement() == 0)) {
                    throw new Killed();
                }
            };
            to.beforeEachCall(kill);
            try {
                copy(secondRun ? LAST_150 : CopyRetention.ALL);
                killed = false;
            } catch (Killed _) {
                to = to.withoutFaults();
            }
            to.beforeEachCall((_, _) -> {});
            restorableInCopy();

            assertThat(copy(secondRun ? LAST_150 : CopyRetention.ALL).problems())
                    .isEmpty();
            assertThat(restorableInCopy())
                    .as("step %d", step)
                    .isEqualTo(
                            secondRun
                                    ? List.of(new Period(100, 100, CLUSTER), new Period(500, 700, CLUSTER))
                                    : List.of(new Period(100, 420, CLUSTER)));
            assertThat(inCopy().deletions().unfinished()).isEmpty();
        }
        assertThat(step).isGreaterThan(20);
    }

    @Test
    void anOutageAtAnyCallOfEitherStoreOnlyCostsTime() {
        for (int step = 0, left = -1; left < 0; step++) {
            to = new MemoryDestination();
            Copier copier = begin(CopyRetention.ALL);
            AtomicInteger callsLeft = new AtomicInteger(step);
            MemoryDestination.Fault outage = (_, _) -> {
                if (callsLeft.getAndDecrement() == 0) {
                    throw MemoryDestination.outage();
                }
            };
            from.afterEachCall(outage);
            to.afterEachCall(outage);
            try {
                catchUp(copier);
            } catch (ArchiveException failure) {
                assertThat(failure.isRetryable()).isTrue();
            }
            left = callsLeft.getAndSet(-1);
            now += Duration.ofMinutes(1).toNanos();

            assertThat(catchUp(copier).problems()).isEmpty();
            assertThat(inCopy().view().restorable()).containsExactly(new Period(100, 420, CLUSTER));
        }
    }

    @Test
    void theSourceMayFoldAndPruneAtAnyCall() {
        MemoryDestination before = from;
        MemoryDestination after = new MemoryDestination();
        after.files().putAll(before.files());
        from = after;
        history.backUp(source(), incremental(400, 500));
        History.fold(source(), 500);
        History.prune(source(), CLUSTER, 400);
        for (int step = 0, left = -1; left < 0; step++) {
            to = new MemoryDestination();
            MemoryDestination changing = new MemoryDestination();
            changing.files().putAll(before.files());
            from = changing;
            AtomicInteger callsLeft = new AtomicInteger(step);
            changing.beforeEachCall((_, _) -> {
                if (callsLeft.getAndDecrement() == 0) {
                    changing.files().clear();
                    changing.files().putAll(after.files());
                }
            });
            assertThat(copy().problems()).as("step %d", step).isEmpty();
            left = callsLeft.getAndSet(-1);
            copy();

            assertThat(restorableInCopy().getLast().to()).isEqualTo(left < 0 ? 500 : 420);
        }
    }

    @Test
    void damageIsNeverCopiedAndHoldsUpOnlyWhatNeedsIt() {
        History.flipABitOf(from, "inc-100-200");

        assertThat(copy().problems()).singleElement().asString().contains("inc-100-200", "damaged");
        assertThat(restorableInCopy()).containsExactly(new Period(100, 100, CLUSTER), new Period(400, 420, CLUSTER));

        History.flipABitOf(from, "inc-100-200");
        assertThat(copy().problems()).isEmpty();
        assertThat(restorableInCopy()).containsExactly(new Period(100, 420, CLUSTER));
    }

    @Test
    void aFileThatIsSpoiltOnItsWayIsSentAgain() {
        AtomicInteger spoilt = new AtomicInteger();
        to.afterEachCall((_, name) -> {
            byte[] content = to.files().get(name);
            if (content != null && name.startsWith("data/full-400/") && spoilt.getAndIncrement() == 0) {
                content[content.length / 2] ^= 1;
            }
        });

        assertThat(copy().problems()).isEmpty();
        assertThat(inCopy().verify(null, Runnable::run).problems()).isEmpty();
    }

    @Test
    void whatVerifyFindsDamagedInTheCopyIsMended() {
        copy();
        History.flipABitOf(to, "inc-100-200");
        to.files().remove(Layout.manifestOf("full-400"));
        assertThat(inCopy().verify(null, Runnable::run).problems()).isNotEmpty();

        assertThat(copy().problems()).isEmpty();

        assertThat(restorableInCopy()).containsExactly(new Period(100, 420, CLUSTER));
        assertThat(inCopy().verify(null, Runnable::run).problems()).isEmpty();
    }

    @Test
    void aLargeFullDoesNotHoldUpTheRounds() {
        Copier copier = begin(CopyRetention.ALL);
        catchUp(copier);
        history.backUp(source(), full(430));
        assertThat(step(copier, 1).listed()).isEmpty();
        history.backUp(source(), round(420, 425));

        List<String> listed = new ArrayList<>();
        while (listed.size() < 2) {
            listed.addAll(step(copier, 1).listed());
        }

        assertThat(listed).containsExactly(round(420, 425).id(), "full-430");
    }

    @Test
    void itDeletesOnlyByItsOwnRetentionAndNeverFetchesThatAgain() {
        copy();
        source().deletions().pins().pin("inc-100-200", "audit");
        history.backUp(source(), incremental(400, 700));
        copy(LAST_150);

        assertThat(ids(inCopy())).containsExactly("full-100", "inc-100-200", "full-400", "inc-400-700");
        assertThat(inCopy().deletions().pins().reasonFor("inc-100-200")).isEqualTo("audit");
        assertThat(copy(LAST_150).bytes()).isZero();

        source().deletions().pins().unpin("inc-100-200");
        History.prune(source(), CLUSTER, 700);
        copy(LAST_150);
        assertThat(ids(inCopy())).contains("full-100", "inc-100-200");
    }

    @Test
    void aSlowDeleteNeverHitsABackupThatIsFetchedAgain() {
        history.backUp(source(), incremental(400, 700));
        copy();
        MemoryDestination before = to;
        for (int step = 0, left = -1; left < 0; step++) {
            MemoryDestination slow = new MemoryDestination();
            slow.files().putAll(before.files());
            to = slow;
            Copier pruner = begin(LAST_150);
            to = slow.withoutFaults();
            AtomicInteger callsLeft = new AtomicInteger(step);
            slow.beforeEachCall((operation, _) -> {
                if (operation != Operation.READ && callsLeft.getAndDecrement() == 0) {
                    copy();
                }
            });

            catchUp(pruner);

            left = callsLeft.getAndSet(-1);
            restorableInCopy();
            assertThat(copy().problems()).isEmpty();
            assertThat(restorableInCopy()).as("step %d", step).containsExactly(new Period(100, 700, CLUSTER));
        }
    }

    @Test
    void aBackupWhoseDeleteGotNoAnswerComesBackOnlyOnAnOperatorsWord() {
        history.backUp(source(), incremental(400, 700));
        copy();
        to.beforeEachCall((operation, name) -> {
            if (operation == Operation.DELETE && name.startsWith("data/inc-200-400/")) {
                throw new UnansweredDelete(MemoryDestination.outage());
            }
        });
        copy(LAST_150);
        to = to.withoutFaults();

        assertThat(copy().problems()).anyMatch(why -> why.contains("inc-200-400") && why.contains("holds/0.erasing"));
        assertThat(ids(inCopy())).doesNotContain("inc-200-400");

        to.files().keySet().removeIf(name -> name.endsWith(".erasing"));
        assertThat(copy().problems()).isEmpty();
        assertThat(restorableInCopy()).containsExactly(new Period(100, 700, CLUSTER));
    }

    @Test
    void aLongPauseBetweenBackupsThatSaveNoOutagesAgesNothing() {
        history.backUp(source(), full(440), full(460), full(480), full(690), full(700));

        copy(new CopyRetention(35, Tiers.NONE));

        assertThat(ids(inCopy())).containsExactly("full-440", "full-460", "full-480", "full-690", "full-700");
    }

    @Test
    void aBackupThatAlwaysFailsHoldsUpNoOther() {
        copy();
        history.backUp(source(), incremental(420, 500), full(450));
        from.beforeEachCall((_, name) -> {
            if (name.startsWith("data/inc-420-500/") && name.endsWith(".data")) {
                throw MemoryDestination.outage();
            }
        });
        Copier copier = begin(CopyRetention.ALL);

        for (int steps = 0; steps < 5; steps++) {
            step(copier, 1 << 20);
            now += Duration.ofSeconds(3).toNanos();
        }

        assertThat(ids(inCopy())).contains("full-450").doesNotContain("inc-420-500");
    }

    @Test
    void aCopyThatMayNotDeleteUnlistsItsReplacedRounds() {
        to.forbidDeletes();
        source().deletions().pins().pin(round(410, 420).id(), null);
        Copier copier = begin(CopyRetention.ALL);
        for (long asOf = 421; asOf <= 620; asOf++) {
            history.backUp(source(), round(asOf - 1, asOf));
            catchUp(copier);
        }
        history.backUp(source(), incremental(400, 500), incremental(500, 610));
        catchUp(copier);

        now += Duration.ofMinutes(1).toNanos();

        assertThat(catchUp(copier).problems()).isEmpty();
        assertThat(ids(inCopy()).stream().filter(RoundId::isRound))
                .hasSize(11)
                .contains(round(410, 420).id());
        assertThat(restorableInCopy()).containsExactly(new Period(100, 620, CLUSTER));
        assertThat(inCopy().deletions().unfinished()).isEmpty();
        assertThat(copy().bytes()).isZero();
    }

    @Test
    void onceItMayDeleteItTakesTheUnlistedRoundsSomeAtATime() {
        to.forbidDeletes();
        for (long asOf = 421; asOf <= 700; asOf++) {
            history.backUp(source(), round(asOf - 1, asOf));
        }
        copy();
        history.backUp(source(), incremental(400, 700));
        copy();
        copy();
        to = to.withoutFaults();
        Copier copier = begin(CopyRetention.ALL);

        catchUp(copier);
        assertThat(to.list(Layout.DATA)).filteredOn(RoundId::isRound).hasSize(82);
        now += Duration.ofMinutes(1).toNanos();
        catchUp(copier);

        assertThat(to.list(Layout.DATA)).noneMatch(RoundId::isRound);
        assertThat(restorableInCopy()).containsExactly(new Period(100, 700, CLUSTER));
    }

    /** As version 0.8.0 left it. The old rounds are only in the log. */
    @Test
    void aLogFullOfReplacedRoundsIsShortened() {
        long first = Duration.ofDays(400).toNanos();
        long later = first + 40_000;
        now = Duration.ofDays(500).toNanos();
        history.backUp(source(), full(later));
        copy();
        CollectionLog log = inCopy().inventory().log();
        Entry entry = inCopy().inventory().head().entry();
        List<BackupSummary> kept = new ArrayList<>(inCopy().list());
        List<BackupSummary> all = new ArrayList<>(kept);
        for (long asOf = first + 1; asOf <= first + 30_000; asOf++) {
            all.add(summaryOf(round(asOf - 1, asOf)));
            if (asOf % 2 == 0) {
                kept.add(summaryOf(incremental(asOf - 2, asOf)));
                all.add(kept.getLast());
            }
        }
        all.sort(BackupSummary.OLDEST_FIRST);
        kept.sort(BackupSummary.OLDEST_FIRST);
        log.begin(
                Entry.index(
                        entry.number() + 1,
                        entry.identity(),
                        entry.identityNumber(),
                        all,
                        List.of(),
                        List.of(),
                        List.of()),
                Layout.LOG);
        to.forbidDeletes();

        copy();

        assertThat(inCopy().inventory().snapshot(Scope.ALL).backups())
                .hasSize(kept.size())
                .isEqualTo(kept);

        Copier copier = begin(CopyRetention.ALL);
        catchUp(copier);
        history.backUp(source(), round(later, later + 1));
        List<String> touched = new ArrayList<>();
        to.beforeEachCall((_, name) -> touched.add(name));
        assertThat(catchUp(copier).asOf()).isEqualTo(later + 1);
        assertThat(touched)
                .as("what a new round costs")
                .noneMatch(name -> name.startsWith(Layout.CHECKPOINTS) || name.equals(Layout.DATA));
    }

    @Test
    void aClustersOwnPruningLeavesItsCopyAlone() {
        copy();

        assertThat(History.prune(inCopy(), CLUSTER, 420)).isEmpty();
        assertThatThrownBy(() -> inCopy().ownership().claim(CLUSTER, false, random))
                .hasMessageContaining("is a copy");
    }

    @Test
    void proofsAndNotesOfLostWritesTravel() {
        String merged = History.merge(source(), 300L, random);
        copy();
        assertThat(inCopy().merges().proofs().isTrusted(merged)).isFalse();

        source().merges().proofs().record(merged);
        source().noteLostWrites(Set.of(round(400, 410).id()));
        copy();

        assertThat(inCopy().merges().proofs().isTrusted(merged)).isTrue();
        assertThat(restorableInCopy()).containsExactly(new Period(100, 410, CLUSTER));
    }

    @Test
    void itFollowsTheSourcesKeysAndOwner() {
        EncryptionKey middle = EncryptionKey.parse("00ff".repeat(16), "the middle key");
        source().ownership().changeKey(CLUSTER, middle, null, random);
        key = middle;
        history.backUp(source(), incremental(420, 500));
        source().ownership().changeKey(CLUSTER, NEW_KEY, null, random);
        key = NEW_KEY;
        history.backUp(source(), incremental(500, 600));

        key = middle;
        assertThat(copy().problems()).singleElement().asString().contains("inc-500-600", NEW_KEY.id());
        assertThat(History.restore(inCopy(), 450L)).isEqualTo(history.stateAt(450));

        key = NEW_KEY;
        source().ownership().claim("successor", true, random);
        assertThat(copy().asOf()).isEqualTo(600);
        assertThat(inCopy().ownership().successorOf(CLUSTER)).contains("successor");
        assertThat(inCopy().ownership().successorOf("successor")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {CLUSTER, "successor"})
    void nothingIsAddedOrDeletedOnceAClusterHasTakenTheCopyOver(String cluster) {
        copy();
        history.backUp(source(), incremental(420, 700));
        MemoryDestination before = to;
        for (int step = 0, left = -1; left < 0; step++) {
            to = new MemoryDestination();
            to.files().putAll(before.files());
            Archive taker = new Archive(to.withoutFaults(), key);
            List<String> taken = new ArrayList<>();
            AtomicInteger callsLeft = new AtomicInteger(step);
            to.beforeEachCall((_, _) -> {
                if (callsLeft.getAndDecrement() == 0) {
                    taker.ownership().claim(cluster, true, random);
                    taken.addAll(ids(taker));
                }
            });
            try {
                copy(LAST_150);
            } catch (ArchiveException refusal) {
                assertThat(refusal).hasMessageContaining("taken it over");
            }
            left = callsLeft.getAndSet(-1);
            if (left < 0) {
                assertThatThrownBy(this::copy).hasMessageContaining("taken it over");
                assertThat(ids(taker)).as("step %d", step).isEqualTo(taken);
            }
        }
    }

    @Test
    void theWrongPlaceOrKeyIsRefusedAndNothingChanges() {
        copy();
        MemoryDestination original = from;
        MemoryDestination second = to;
        MemoryDestination other = new MemoryDestination();
        new Archive(other, key).ownership().claim(CLUSTER, false, new Random(2));

        assertRefused(original, other, "another collection");
        assertRefused(original, original, "source itself");
        assertRefused(second, second, "source itself");
        assertRefused(second, original, "is no copy");
        for (EncryptionKey wrong : new EncryptionKey[] {null, NEW_KEY}) {
            key = wrong;
            assertRefused(original, new MemoryDestination(), "is encrypted with key");
        }
    }

    @Test
    void aCopyCanBeCopied() {
        key = null;
        from = newSource();
        copy();
        from = to;
        to = new MemoryDestination();
        copy();

        assertThat(restorableInCopy()).containsExactly(new Period(100, 420, CLUSTER));
    }

    @Test
    void aFollowerNeverStartsAVanishedCopyAgain() {
        Copier copier = begin(CopyRetention.ALL);
        catchUp(copier);
        to.files().clear();
        history.backUp(source(), full(500));

        assertThatThrownBy(() -> catchUp(copier)).hasMessageContaining("vanished");
        assertThat(to.files()).isEmpty();
    }

    private void assertRefused(MemoryDestination source, MemoryDestination copy, String why) {
        from = source;
        to = copy;
        Set<String> names = Set.copyOf(copy.files().keySet());
        assertThatThrownBy(this::copy).hasMessageContaining(why);
        assertThat(copy.files().keySet()).isEqualTo(names);
    }

    /** Also checks that each listed backup has a chain, and that its first, middle and last moments restore. */
    private List<Period> restorableInCopy() {
        Archive archive = inCopy();
        View view = archive.view();
        assertThat(view.damaged()).isEmpty();
        List<Period> periods = view.backups().isEmpty() ? List.of() : view.restorable();
        for (BackupSummary backup : view.backups()) {
            assertThat(view.dependable().reaches(backup)).as(backup.id()).isTrue();
            LongStream.of(backup.firstRestorable() + 1, (backup.firstRestorable() + backup.asOf()) / 2, backup.asOf())
                    .filter(time -> periods.stream().anyMatch(period -> period.from() <= time && time <= period.to()))
                    .forEach(time -> assertThat(History.restore(archive, time)).isEqualTo(history.stateAt(time)));
        }
        return periods;
    }

    private Copier.Progress copy() {
        return copy(CopyRetention.ALL);
    }

    private Copier.Progress copy(CopyRetention retention) {
        return catchUp(begin(retention));
    }

    private Copier begin(CopyRetention retention) {
        Copier copier = new Copier(source(), inCopy(), retention, 0);
        copier.begin(random);
        return copier;
    }

    private Copier.Progress catchUp(Copier copier) {
        long bytes = 0;
        for (int steps = 0; steps < 1_000; steps++) {
            Copier.Progress last = step(copier, 2_000);
            bytes += last.bytes();
            if (!last.more()) {
                return new Copier.Progress(
                        last.asOf(), last.lacking(), List.of(), bytes, false, last.problems(), null, List.of());
            }
        }
        throw new AssertionError("it never ends");
    }

    private Copier.Progress step(Copier copier, long bytes) {
        return copier.step(bytes, now, null, Sanction.GIVEN);
    }

    private MemoryDestination newSource() {
        MemoryDestination made = new MemoryDestination();
        Archive writer = new Archive(made, key);
        writer.ownership().claim(CLUSTER, false, new Random(1));
        history.backUp(
                writer,
                full(100),
                incremental(100, 200),
                incremental(200, 400),
                full(400),
                round(400, 410),
                round(410, 420));
        return made;
    }

    private Archive source() {
        return new Archive(from, key);
    }

    private Archive inCopy() {
        return new Archive(to, key);
    }

    private static BackupSpec full(long asOf) {
        Configuration saved = Configuration.NONE.withRanges(MergeTest.RANGES).withSoundPast(true);
        return new BackupSpec("full-" + asOf, CLUSTER, Kind.FULL, 0, asOf, List.of(), saved);
    }

    private static BackupSpec round(long from, long asOf) {
        return new BackupSpec(
                new RoundId(CLUSTER, 0, from, asOf).toString(), CLUSTER, Kind.INCREMENTAL, from, asOf, List.of());
    }

    private static BackupSummary summaryOf(BackupSpec spec) {
        return new BackupSummary(
                spec.id(),
                CLUSTER,
                spec.kind(),
                spec.from(),
                spec.asOf(),
                List.of(),
                0,
                0,
                History.KEY.id(),
                false,
                false,
                false);
    }

    private static List<String> ids(Archive archive) {
        return archive.list().stream().map(BackupSummary::id).toList();
    }
}
