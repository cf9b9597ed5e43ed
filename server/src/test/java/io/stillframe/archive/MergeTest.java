package io.stillframe.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.destination.SetupException;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.MergeId;
import io.stillframe.archive.format.RangeStarts;
import io.stillframe.archive.format.ReaderHolds;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.format.RunningRestore;
import io.stillframe.archive.format.Window;
import io.stillframe.archive.prune.Retention;
import io.stillframe.archive.prune.Tiers;
import io.stillframe.archive.verify.Proof;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MergeTest {
    private static final long DAY = Duration.ofDays(1).toNanos();
    private static final EncryptionKey NEXT_KEY = EncryptionKey.parse("ab".repeat(32), "the next key");
    static final RangeStarts RANGES = new RangeStarts(List.of(new RangeStarts.Start(Key.of("key2"), true)));

    private final MemoryDestination destination = new MemoryDestination();
    private final Archive archive = new Archive(destination.withoutFaults(), History.KEY);
    private final Archive merger = new Archive(destination, History.KEY);
    private final History history = History.random(3, 600, 300);
    private final Random random = new Random(1);

    @BeforeEach
    void takeAFullAndTwoIncrementals() {
        archive.ownership().claim(History.CLUSTER, false, random);
        history.backUp(archive, full(100), History.incremental(100, 200), History.incremental(200, 300));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMergedFullHoldsWhatAnExportedOneWould(boolean encrypted) {
        for (int seed = 0; seed < 20; seed++) {
            Archive own = new Archive(new MemoryDestination(), encrypted ? History.KEY : null);
            History writes = History.random(seed, 400, 300);
            writes.backUp(own, full(100), History.incremental(50, 220), History.incremental(220, 400));

            for (long asOf : List.of(101L + seed, 220L, 400L)) {
                assertThat(History.drain(own.dump(merge(own, asOf)))).isEqualTo(writes.stateAt(asOf));
            }
            assertThat(History.restore(own, 333L)).isEqualTo(writes.stateAt(333));
            assertThat(own.verify(null, Runnable::run).problems()).isEmpty();
        }
    }

    @Test
    void aLargeSliceIsWrittenAsSeveralFilesOfBoundedSize() {
        List<Version> large = IntStream.range(0, 20)
                .mapToObj(number -> {
                    byte[] value = new byte[1 << 20];
                    random.nextBytes(value);
                    return new Version(Key.of("large%02d".formatted(number)), 301 + number, value);
                })
                .toList();
        History.backUpExactly(archive, History.incremental(300, 400), large);

        String id = merge(merger, 400L);

        assertThat(History.drain(archive.dump(id)))
                .containsAll(large)
                .hasSize(large.size() + history.stateAt(300).size());
        assertThat(filesOf(id)).allMatch(name -> destination.files().get(name).length < 10 << 20);
    }

    @Test
    void itKeepsTheRangesAndTheSoundPastOfItsBase() {
        merge(merger, null);

        assertThat(archive.chain(300L).backups()).hasSize(1);
        assertThat(archive.rangesOf(archive.chain(300L))).isEqualTo(RANGES);
        assertThat(merged()).singleElement().matches(full -> full.soundPast() && !full.mayLackKeys());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMergeDuringARestoreChangesNoMoment(boolean replaces) {
        Key prefix = Key.of(replaces ? "key" : "new");
        Key loaded = Key.of(replaces ? "key1" : "new1");
        History.backUpExactly(
                archive,
                new BackupSpec(
                        "beside",
                        History.CLUSTER,
                        Kind.INCREMENTAL,
                        300,
                        400,
                        List.of(new RunningRestore(new Window(310, 380), prefix, replaces))),
                List.of(new Version(loaded, 320, new byte[1])));
        Supplier<List<List<Version>>> moments = () -> Stream.of(350L, 360L, 400L)
                .map(asOf -> History.restore(archive, asOf))
                .toList();
        List<List<Version>> before = moments.get();

        String id = merge(merger, 350L);

        assertThat(moments.get()).isEqualTo(before);
        assertThat(History.drain(archive.dump(id))).isEqualTo(history.stateAt(300));
        assertThat(archive.manifest(id).leavesOutRestore()).isTrue();
    }

    @Test
    void thePartThatEndsLastCompletesItEvenIfThereIsTooLittleToShare() {
        List<Integer> order =
                new ArrayList<>(IntStream.rangeClosed(1, 30).boxed().toList());
        Collections.shuffle(order, random);
        Set<String> ids = new HashSet<>();
        for (int part : order) {
            assertThat(merged()).isEmpty();
            ids.add(merge(merger, 250L, new MergeRun.Part(part, 30)));
        }

        assertThat(ids).containsExactly(merge(merger, 250L));
        assertMergedOnce(250);
    }

    @Test
    void aMergeThatIsKilledAtAnyWriteGoesOnWithoutRepeatingASlice() {
        Map<String, byte[]> start = Map.copyOf(destination.files());
        for (int writes = 0; ; writes++) {
            reset(start);
            AtomicInteger left = new AtomicInteger(writes);
            AtomicInteger dataFiles = new AtomicInteger();
            destination.afterEachCall((operation, name) -> dataFiles.addAndGet(
                    operation == MemoryDestination.Operation.PUT && name.endsWith(".data") ? 1 : 0));
            destination.beforeEachCall((operation, _) -> {
                if (left.addAndGet(isWrite(operation) ? -1 : 0) < 0) {
                    throw MemoryDestination.outage();
                }
            });
            attemptMerge(250L);
            destination.beforeEachCall(MemoryDestination.Fault.NONE);

            String id = merge(merger, 250L);

            assertMergedOnce(250);
            assertThat(dataFiles.get() - archive.manifest(id).files()).isBetween(0L, 1L);
            if (left.get() >= 0) {
                assertThat(archive.manifest(id).files()).isGreaterThan(2);
                return;
            }
        }
    }

    @Test
    void withoutATimeItGoesOnWithTheMergeThatWasInterrupted() {
        String id = begin(merger, null, 1).id();
        history.backUp(archive, History.incremental(300, 400));

        assertThat(merge(merger, null)).isEqualTo(id);
        assertThat(archive.manifest(merge(merger, null)).asOf()).isEqualTo(400);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withoutATimeItTakesNoOlderMomentThanOneThatTheLogLacks(boolean listedMomentHasAFull) {
        if (listedMomentHasAFull) {
            merge(merger, null);
        }
        Set<String> copiedFirst = Set.copyOf(destination.files().keySet());
        history.backUp(archive, History.incremental(300, 400));
        destination.files().keySet().removeIf(name -> name.startsWith(Layout.LOG) && !copiedFirst.contains(name));
        Archive copy = new Archive(destination, History.KEY);

        assertThatThrownBy(() -> merge(copy, null))
                .hasMessageContainingAll("inc-300-400", "backup reindex")
                .matches(failure -> ((ArchiveException) failure).isRetryable());

        copy.reindex();
        assertThat(copy.manifest(merge(copy, null)).asOf()).isEqualTo(400);
    }

    @Test
    void aPartThatFailsLeavesTheOtherPartsTheirInputs() {
        Merge merge = begin(merger, 250L, 2).merge();
        Map<String, byte[]> whole = Map.copyOf(destination.files());
        filesOf("full-100").forEach(destination.files()::remove);
        assertThatThrownBy(() -> run(merger, merge, new MergeRun.Part(1, 2))).hasMessageContaining("full-100");
        whole.forEach((name, content) -> {
            if (Layout.belongsTo("full-100", name)) {
                destination.files().put(name, content);
            }
        });
        history.backUp(archive, full(400));

        assertThat(History.prune(archive, History.CLUSTER, 400)).isEmpty();

        run(merger, merge, new MergeRun.Part(2, 2));
        merge(merger, 250L, new MergeRun.Part(1, 2));
        assertMergedOnce(250);
    }

    @Test
    void aCompleteMergeThatMayNotClearUpIsNotTakenForInterrupted() {
        destination.beforeEachCall((operation, _) -> {
            if (operation == MemoryDestination.Operation.DELETE) {
                throw new SetupException("access denied", null);
            }
        });
        merge(merger, null);
        history.backUp(archive, History.incremental(300, 400));

        assertThat(History.drain(archive.dump(merge(merger, null)))).isEqualTo(history.stateAt(400));
        assertThat(new ReaderHolds(destination).live(0)).isEmpty();
    }

    @Test
    void aMergeThatFailsOnDamageStopsNeitherPruningNorLaterMerges() {
        History.flipABitOf(destination, "full-100");
        assertThatThrownBy(() -> merge(merger, null)).hasMessageContaining("full-100");
        assertThat(new ReaderHolds(destination).live(0)).isEmpty();
        history.backUp(archive, full(400), History.incremental(400, 500));

        assertThat(History.prune(archive, History.CLUSTER, 400)).contains("full-100");
        merge(merger, null);
        assertMergedOnce(500);
    }

    @Test
    void anInterruptedMergeGivesWayToAFullThatWasExportedSince() {
        begin(merger, null, 1);
        history.backUp(archive, full(400), History.incremental(400, 500));

        assertThat(archive.manifest(merge(merger, null)).asOf()).isEqualTo(500);
    }

    @Test
    void aFormerOwnerGetsNeitherTheNewOwnersMergeNorItsFull() {
        archive.ownership().claim("cluster-b", true, random);
        history.backUp(
                archive,
                new BackupSpec(
                        "heirs",
                        "cluster-b",
                        Kind.FULL_WITH_HISTORY,
                        200,
                        400,
                        List.of(),
                        full(400).configuration()));

        for (long asOf : List.of(250L, 400L)) {
            assertThatThrownBy(() -> merger.merges().beginFor(History.CLUSTER, asOf, 1, 0, random))
                    .hasMessageContaining("another cluster");
            // What a worker of version 0.7.0 would answer.
            String id = begin(merger, asOf, 1).id();
            merger.merges().requireOf("cluster-b", id, asOf);
            assertThatThrownBy(() -> merger.merges().requireOf(History.CLUSTER, id, asOf))
                    .hasMessageContaining("another cluster");
        }
    }

    @Test
    void aDamagedPlanIsMadeAnew() {
        begin(merger, 250L, 1);
        destination
                .files()
                .forEach((name, content) -> content[content.length / 2] ^= (byte) (name.endsWith(".plan") ? 1 : 0));

        assertThat(History.drain(archive.dump(merge(merger, 250L)))).isEqualTo(history.stateAt(250));
    }

    @Test
    void anotherMergerMayOvertakeItAnywhere() {
        atEveryCall(() -> merge(archive, 250L), () -> assertMergedOnce(250));
    }

    @Test
    void itOutlastsTheFoldingOfItsRounds() {
        for (long from = 300; from < 400; from += 50) {
            history.backUp(
                    archive,
                    new BackupSpec(
                            new RoundId(History.CLUSTER, 0, from, from + 50).toString(),
                            History.CLUSTER,
                            Kind.INCREMENTAL,
                            from,
                            from + 50,
                            List.of()));
        }
        Merge merge = begin(merger, 380L, 1).merge();
        merge.slice(0, 0, random).advance(Long.MAX_VALUE);
        history.backUp(archive, History.incremental(300, 450));
        assertThat(History.fold(archive, 450)).hasSize(2);

        run(merger, merge, MergeRun.Part.WHOLE);

        assertMergedOnce(380);
    }

    @Test
    void nothingIsListedAfterATakeOverOrANewerExportedFull() {
        for (Runnable change : List.<Runnable>of(
                () -> archive.ownership().claim("cluster-b", true, random), () -> history.backUp(archive, full(240)))) {
            List<BackupSummary> before = new ArrayList<>();
            atEveryCall(
                    () -> {
                        change.run();
                        before.clear();
                        before.addAll(merged());
                    },
                    () -> {
                        assertThat(merged())
                                .filteredOn(full -> MergeId.isMergedFrom(full.id(), "full-100"))
                                .isEqualTo(before);
                        archive.merges().sweep(0);
                        assertSoundAndTidy();
                    });
        }
    }

    @Test
    void deletingItsFilesOrChangingTheKeyMeanwhileLeavesOnlyExactBackups() {
        atEveryCall(() -> archive.merges().sweep(2 * DAY), () -> {
            merge(archive, 250L);
            assertMergedOnce(250);
        });
        atEveryCall(() -> archive.ownership().changeKey(History.CLUSTER, NEXT_KEY, null, random), () -> {
            Archive next = new Archive(destination, NEXT_KEY);
            assertThat(History.drain(next.dump(merge(next, 250L)))).isEqualTo(history.stateAt(250));
            assertThat(next.deletions().unfinished()).isEmpty();
            assertThatThrownBy(() -> merge(merger, 260L)).hasMessageContaining("--key-file");
        });
    }

    @Test
    void anUnfinishedMergeKeepsItsInputsForADay() {
        String id = merge(merger, 250L, new MergeRun.Part(1, 2));
        history.backUp(archive, full(400));

        assertThat(History.prune(archive, History.CLUSTER, 400)).isEmpty();
        assertThatThrownBy(() -> archive.deletions().delete(Set.of("inc-200-300"), 0, Runnable::run))
                .hasMessageContaining("--without-manifest --id " + id);
        archive.merges().sweep(300 + DAY - 1);
        assertThat(archive.deletions().unfinished()).containsExactly(id);

        archive.merges().sweep(300 + DAY);
        assertSoundAndTidy();
    }

    @Test
    void deletingAnUnfinishedMergeFreesItsInputs() {
        archive.deletions().deleteUnfinished(merge(merger, 250L, new MergeRun.Part(1, 2)));

        archive.deletions().delete(Set.of("inc-200-300"), 0, Runnable::run);
        assertSoundAndTidy();
    }

    @Test
    void nothingIsPrunedOnTheWordOfAMergeUntilItIsProved() {
        String id = merge(merger, 250L);
        assertThat(History.prune(archive, History.CLUSTER, 300)).isEmpty();

        archive.merges().proofs().record(id);
        archive.deletions().removeLeftovers(id);

        assertThat(History.prune(archive, History.CLUSTER, 300)).containsExactly("inc-100-200", "full-100");
    }

    @Test
    void aProofThatWasMadeWithoutTheKeyCountsForNothing() {
        String id = merge(merger, 250L);

        new Archive(destination, null).merges().proofs().record(id);

        assertThat(History.prune(archive, History.CLUSTER, 300)).isEmpty();
    }

    @Test
    void unprovedMergesThatNoKeptMomentStartsFromGoButTheOneBeingProvedStays() {
        List<String> ids = Stream.of(120L, 150L, 180L, 250L)
                .map(asOf -> merge(merger, asOf))
                .toList();

        assertThat(History.prune(
                        archive, new Retention(History.CLUSTER, 200, Set.of(), 0, ids.getFirst(), Tiers.NONE, _ -> 0)))
                .containsExactly(ids.get(1));
        assertThat(History.restore(archive, 160L)).isEqualTo(history.stateAt(160));
    }

    @ParameterizedTest
    @ValueSource(strings = {"full-100", "inc-100-200"})
    void anUnprovedMergeStaysWhileTheWayRoundItIsDamaged(String damaged) {
        String older = merge(merger, 150L);
        merge(merger, 250L);
        History.flipABitOf(destination, damaged);

        assertThatThrownBy(() -> History.prune(archive, History.CLUSTER, 300))
                .hasMessageContaining("nothing was deleted, because backup " + damaged);

        assertThat(History.drain(archive.dump(older))).isEqualTo(history.stateAt(150));
    }

    @Test
    void verifyCountsNoMergeAsProvedByItsInputs() {
        merge(merger, 250L);
        history.backUp(archive, full(280));

        assertThat(archive.verify(null, Runnable::run).proofs())
                .extracting(Proof::backup)
                .containsExactly("full-280");
    }

    @Test
    void aMergeThatDiffersFromItsInputsFailsVerifyAndCannotReplaceThem() {
        String id = MergeId.create("full-100", 250, random);
        History.backUpExactly(
                archive,
                new BackupSpec(id, History.CLUSTER, Kind.FULL, 0, 250, List.of()),
                history.stateAt(250).stream().skip(1).toList());
        Set<String> inputs = Set.of("full-100", "inc-100-200");

        assertThat(archive.verify(null, Runnable::run).problems())
                .singleElement()
                .asString()
                .contains(id);
        assertThatThrownBy(() -> archive.deletions().delete(inputs, 0, Runnable::run))
                .hasMessageContaining("nothing was deleted");

        archive.deletions().delete(Set.of(id), 0, Runnable::run);
        merge(merger, 250L);
        archive.deletions().delete(inputs, 0, Runnable::run);
        assertThat(History.restore(archive, 300L)).isEqualTo(history.stateAt(300));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aProvedMergeReplacesNothingIfItOrAnEarlierOneLostAVersion(boolean mergedAgain) {
        String wrong = plantMergeThatLacksAVersion("full-100", 250);
        String proved = mergedAgain ? merge(merger, 251L) : wrong;
        archive.merges().proofs().record(proved);
        assertThat(History.restore(archive, 251L)).hasSize(history.stateAt(251).size() - 1);

        assertThatThrownBy(() -> History.prune(archive, History.CLUSTER, 300))
                .hasMessageContainingAll("nothing was deleted", proved, "differs");
        assertThatThrownBy(() -> archive.deletions().delete(Set.of("full-100", "inc-100-200"), 0, Runnable::run))
                .hasMessageContainingAll("nothing was deleted", "differs");
    }

    @Test
    void aMergeReplacesDamagedInputsButIsComparedWithTheSoundOnes() {
        String sound = merge(merger, 150L);
        String wrong = plantMergeThatLacksAVersion(sound, 250);
        Stream.of(sound, wrong).forEach(archive.merges().proofs()::record);
        filesOf("full-100").forEach(destination.files()::remove);

        assertThatThrownBy(() -> History.prune(archive, History.CLUSTER, 300))
                .hasMessageContainingAll(wrong, "differs");
        assertThat(History.prune(archive, History.CLUSTER, 200)).containsExactly("full-100");
    }

    @Test
    void inputsThatNeedALaterKeyAreNotTakenForDamaged() {
        plantMergeThatLacksAVersion("full-100", 250);
        archive.ownership().changeKey(History.CLUSTER, NEXT_KEY, null, random);
        history.backUp(new Archive(destination, NEXT_KEY), History.incremental(200, 310));
        Archive withFormerKey = new Archive(destination, History.KEY);

        assertThatThrownBy(() -> withFormerKey.deletions().delete(Set.of("full-100", "inc-100-200"), 0, Runnable::run))
                .hasMessageContainingAll("could not be checked", "--key-file");
    }

    @Test
    void aMergeThatWentRoundLostWritesIsComparedWithTheSameWayRound() {
        List<Version> withLostWrite = List.of(new Version(Key.of("lost"), 205, new byte[1]));
        History.backUpExactly(archive, History.incremental(100, 210), withLostWrite);
        archive.noteLostWrites(Set.of("inc-100-210"));
        archive.merges().proofs().record(merge(merger, 250L));

        assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
        assertThat(History.prune(archive, History.CLUSTER, 300)).contains("full-100");
    }

    @Test
    void fullsThatAnEarlierReleaseMergedFromLostWritesAreRefusedLikeTheirInputs() {
        merge(merger, 250L);
        archive.merges().proofs().record(merge(merger, 260L));

        archive.noteLostWrites(Set.of("inc-100-200"));
        merge(merger, 200L);

        assertThat(archive.state(200L, null, false).chain().asOf()).isEqualTo(200);
        for (long asOf : new long[] {210, 250, 260, 300}) {
            assertThatThrownBy(() -> archive.state(asOf, null, false)).hasMessageContaining("never had that state");
        }
        assertThatThrownBy(() -> merge(merger, 300L)).hasMessageContaining("never had that state");
        assertThatThrownBy(() -> History.prune(archive, History.CLUSTER, 300))
                .hasMessageContaining("nothing was deleted");
    }

    @Test
    void inputsThatTheStoreCannotReadForNowAreNotTakenForDamaged() {
        archive.merges().proofs().record(merge(merger, 250L));
        destination.beforeEachCall((operation, name) -> {
            if (operation == MemoryDestination.Operation.READ && Layout.belongsTo("full-100", name)) {
                throw MemoryDestination.outage();
            }
        });

        assertThatThrownBy(() -> History.prune(merger, History.CLUSTER, 300)).isInstanceOf(ArchiveException.class);
        assertThat(History.restore(archive, 100L)).isEqualTo(history.stateAt(100));
    }

    @Test
    void anArchivedInputIsNotReportedAsDamageOfTheMerge() {
        String merged = merge(merger, 250L);
        destination.beforeEachCall((operation, name) -> {
            if (operation == MemoryDestination.Operation.READ && Layout.belongsTo("full-100", name)) {
                throw new SetupException(name + " is archived", null);
            }
        });

        assertThatThrownBy(() -> merger.deletions().delete(Set.of("full-100", "inc-100-200"), 0, Runnable::run))
                .hasMessageContainingAll(
                        "nothing was deleted", merged + " could not be checked", "full-100", "archived");
    }

    @Test
    void aCollectionThatAnEarlierReleaseMayStillPruneIsRefused() {
        MemoryDestination old = new MemoryDestination();
        history.backUp(History.withoutLog(old, null), full(100), History.incremental(100, 200));
        Set<String> before = Set.copyOf(old.files().keySet());

        assertThatThrownBy(() -> merge(new Archive(old, null), null)).hasMessageContaining("earlier release");
        assertThat(old.files().keySet()).isEqualTo(before);
    }

    @Test
    void aMergeOfAnEarlyMomentCastsNoDoubtOnThePlainBackupsBeforeTheKey() {
        MemoryDestination mixed = new MemoryDestination();
        history.backUp(new Archive(mixed, null), full(100), History.incremental(100, 200));
        Archive encrypted = new Archive(mixed, History.KEY);
        history.backUp(
                encrypted,
                new BackupSpec(
                        "history",
                        History.CLUSTER,
                        Kind.FULL_WITH_HISTORY,
                        120,
                        300,
                        List.of(),
                        full(300).configuration()));

        merge(encrypted, 150L);

        assertThat(encrypted.verify(null, Runnable::run).problems()).isEmpty();
    }

    @Test
    void aBaseThatMayLackKeysIsRefused() {
        history.backUp(
                archive, new BackupSpec("doubtful", History.CLUSTER, Kind.FULL, 0, 210, List.of(), Configuration.NONE));

        assertThatThrownBy(() -> merge(merger, 250L)).hasMessageContaining("may lack keys");
    }

    /** The version is still live a moment later, and the last incremental does not bring it back. */
    private String plantMergeThatLacksAVersion(String base, long asOf) {
        String id = MergeId.create(base, asOf, random);
        List<Version> state = new ArrayList<>(history.stateAt(asOf));
        state.remove(state.stream()
                .filter(version -> version.timestamp() <= 200)
                .filter(history.stateAt(asOf + 1)::contains)
                .findFirst()
                .orElseThrow());
        History.backUpExactly(
                archive,
                new BackupSpec(
                        id,
                        History.CLUSTER,
                        Kind.FULL,
                        0,
                        asOf,
                        List.of(),
                        full(asOf).configuration()),
                state);
        return id;
    }

    /** Merges again and again, with the change at each of the merger's calls in turn. The merge may fail. */
    private void atEveryCall(Runnable change, Runnable check) {
        Map<String, byte[]> start = Map.copyOf(destination.files());
        for (int calls = 0; ; calls++) {
            AtomicInteger left = new AtomicInteger(calls);
            destination.beforeEachCall((_, _) -> {
                if (left.getAndDecrement() == 0) {
                    change.run();
                }
            });
            attemptMerge(250L);
            destination.beforeEachCall(MemoryDestination.Fault.NONE);
            boolean changed = left.get() < 0;
            if (changed) {
                check.run();
            }
            reset(start);
            if (!changed) {
                return;
            }
        }
    }

    private void reset(Map<String, byte[]> files) {
        destination.files().clear();
        destination.files().putAll(files);
    }

    private void attemptMerge(long asOf) {
        try {
            merge(new Archive(destination, History.KEY), asOf);
        } catch (ArchiveException _) {
            // The caller judges what it left.
        }
    }

    private void assertMergedOnce(long asOf) {
        assertThat(merged()).extracting(BackupSummary::asOf).containsExactly(asOf);
        assertSoundAndTidy();
    }

    private void assertSoundAndTidy() {
        for (BackupSummary full : merged()) {
            assertThat(History.drain(archive.dump(full.id()))).isEqualTo(history.stateAt(full.asOf()));
            assertThat(filesOf(full.id()))
                    .hasSize((int) archive.manifest(full.id()).files() + 1);
        }
        assertThat(archive.deletions().unfinished()).isEmpty();
        assertThat(destination.files().keySet())
                .noneMatch(name -> name.startsWith("merges/") || name.startsWith("holds/"));
    }

    private List<String> filesOf(String id) {
        return destination.files().keySet().stream()
                .filter(name -> Layout.belongsTo(id, name))
                .toList();
    }

    private List<BackupSummary> merged() {
        return archive.list().stream()
                .filter(backup -> MergeId.isMerged(backup.id()))
                .toList();
    }

    private String merge(Archive with, Long asOf) {
        return merge(with, asOf, MergeRun.Part.WHOLE);
    }

    private String merge(Archive with, Long asOf, MergeRun.Part part) {
        MergedFulls.Start start = begin(with, asOf, part.count());
        if (start.merge() != null) {
            run(with, start.merge(), part);
        }
        return start.id();
    }

    private MergedFulls.Start begin(Archive with, Long asOf, int parts) {
        return with.merges().begin(asOf, parts, 0, random, _ -> 1);
    }

    private void run(Archive with, Merge merge, MergeRun.Part part) {
        new MergeRun(with.merges(), merge, () -> 0).run(part, Runnable::run, 0, random, _ -> {});
    }

    private static boolean isWrite(MemoryDestination.Operation operation) {
        return operation != MemoryDestination.Operation.READ && operation != MemoryDestination.Operation.LIST;
    }

    static BackupSpec full(long asOf) {
        return new BackupSpec(
                "full-" + asOf,
                History.CLUSTER,
                Kind.FULL,
                0,
                asOf,
                List.of(),
                Configuration.NONE.withRanges(RANGES).withSoundPast(true));
    }
}
