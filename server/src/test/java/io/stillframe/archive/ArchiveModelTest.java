package io.stillframe.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.Fingerprint;
import io.stillframe.archive.format.VersionSource;
import io.stillframe.archive.read.RestoreSlice;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Random histories and collections, compared with what the history itself says. */
class ArchiveModelTest {
    private static final int WRITES = 300;

    @Property(tries = 150)
    void aBackupHoldsExactlyWhatWasExported(@ForAll long seed, @ForAll boolean encrypted) {
        History history = History.random(seed, WRITES, 5_000);
        Archive archive = new Archive(new MemoryDestination(), encrypted ? History.KEY : null);
        for (BackupSpec spec : randomBackups(new Random(seed))) {
            history.backUp(archive, spec);
            assertThat(History.drain(archive.dump(spec.id()))).isEqualTo(history.heldBy(spec));
            assertThat(archive.manifest(spec.id()).versions())
                    .isEqualTo(history.heldBy(spec).size());
        }
        assertThat(archive.verify(null, Runnable::run).problems())
                .allMatch(problem -> problem.contains("unbroken run"));
    }

    @Property(tries = 150)
    void everyCoveredTimeRestoresExactlyAndEveryOtherIsRefused(@ForAll long seed) {
        History history = History.random(seed, WRITES, 20);
        Archive archive = new Archive(new MemoryDestination(), null);
        List<BackupSpec> backups = randomBackups(new Random(seed));
        backups.forEach(spec -> history.backUp(archive, spec));
        Set<Long> covered = covered(backups);
        for (long time = 5; time <= WRITES; time += 5) {
            long asOf = time;
            if (covered.contains(asOf)) {
                assertThat(History.restore(archive, asOf)).isEqualTo(history.stateAt(asOf));
            } else {
                assertThatThrownBy(() -> archive.chain(asOf)).hasMessageContaining("cannot restore");
            }
        }
    }

    @Property(tries = 200)
    void offeredKeysAreTheLiveOnesHoweverOftenTheTakerStops(@ForAll long seed) {
        History history = History.random(seed, WRITES, 8_000);
        Archive archive = new Archive(new MemoryDestination(), null);
        history.backUp(archive, History.full(280), History.incremental(280, 300));
        Random random = new Random(seed);
        long asOf = random.nextInt(280, 290);
        Span span = random.nextBoolean() ? Span.ALL : new Span(Key.of("key1"), Key.of("key" + random.nextInt(2, 10)));

        List<Version> taken = new ArrayList<>();
        for (VersionSource keys = archive.liveKeys(archive.chain(asOf), span); keys.hasNext(); ) {
            keys.offerTo(version -> random.nextInt(8) > 0 && taken.add(version.toVersion()));
        }

        assertThat(taken)
                .isEqualTo(history.stateAt(asOf).stream()
                        .filter(version -> span.contains(version.key()))
                        .toList());
    }

    @Property(tries = 200)
    void slicesTileTheSpanKeepGroupsWholeAndResumeFromAnyKey(@ForAll long seed) {
        History history = History.random(seed, WRITES, 8_000);
        Archive archive = new Archive(new MemoryDestination(), null);
        history.backUp(archive, History.full(100), History.incremental(80, 200), History.incremental(200, 300));
        Chain chain = archive.chain(archive.chain(250L).ids(), 250);
        Random random = new Random(seed);
        Span span =
                random.nextBoolean() ? Span.ALL : Span.ofPrefix(history.anyKey().group());

        List<Version> restored = new ArrayList<>();
        Key reached = span.start();
        for (RestoreSlice slice : archive.slices(chain, span, 1 + random.nextInt(200_000))) {
            assertThat(slice.span().start()).isEqualTo(reached).isEqualTo(reached.group());
            Span rest = slice.span();
            for (Iterator<Version> keys = archive.liveKeys(chain, rest); keys.hasNext(); ) {
                restored.add(keys.next());
                if (random.nextInt(5) == 0) {
                    keys = archive.liveKeys(
                            chain, rest.withStart(restored.getLast().key().next()));
                }
            }
            reached = slice.span().end();
        }

        assertThat(reached).isEqualTo(span.end());
        assertThat(restored)
                .isEqualTo(history.stateAt(250).stream()
                        .filter(version -> span.contains(version.key()))
                        .toList());
    }

    @Property(tries = 200)
    void pruningKeepsEveryRestorePointFromTheCutoffOnAndTheNewest(@ForAll long seed) {
        History history = History.random(seed, WRITES, 20);
        MemoryDestination destination = new MemoryDestination();
        Archive archive = new Archive(destination, null);
        Random random = new Random(seed);
        List<BackupSpec> backups = randomBackups(random);
        backups.forEach(spec -> history.backUp(archive, spec));
        long keepFrom = random.nextInt(2 * WRITES);

        List<String> pruned = History.prune(archive, History.CLUSTER, keepFrom);

        NavigableSet<Long> covered = covered(backups);
        for (long asOf : covered.tailSet(Math.min(keepFrom, covered.last()))) {
            assertThat(History.restore(archive, asOf)).isEqualTo(history.stateAt(asOf));
        }
        assertThat(archive.list()).hasSize(backups.size() - pruned.size());
        assertThat(destination.list("data")).noneMatch(pruned::contains);
    }

    @Property(tries = 50)
    void aCollectionHasTheFingerprintOfItsStateInAnyOrderAndParts(@ForAll long seed) {
        History history = History.random(seed, WRITES, 50);
        Archive archive = new Archive(new MemoryDestination(), null);
        history.backUp(archive, History.full(100), History.incremental(100, 300));
        List<Version> state = new ArrayList<>(history.stateAt(222));
        Collections.shuffle(state, new Random(seed));
        List<Fingerprint.Builder> parts = List.of(new Fingerprint.Builder(), new Fingerprint.Builder());
        state.forEach(version ->
                parts.get((int) version.timestamp() % 2).add(new Version(version.key(), 1, version.value())));

        Fingerprint fingerprint = archive.fingerprint(archive.chain(222L), Span.ALL, Runnable::run);

        assertThat(fingerprint).isEqualTo(parts.get(0).build().plus(parts.get(1).build()));
        assertThat(fingerprint.keys()).isEqualTo(state.size());
    }

    /** At multiples of ten, so that backups often just touch, and sometimes overlap or leave a gap. */
    private static List<BackupSpec> randomBackups(Random random) {
        List<BackupSpec> backups = new ArrayList<>(List.of(History.full(10L * random.nextInt(1, 10))));
        for (int i = 0; i < 12; i++) {
            long asOf = 10L * random.nextInt(2, WRITES / 10 + 1);
            long from = Math.max(10, asOf - 10L * random.nextInt(1, 9));
            backups.add(
                    switch (random.nextInt(8)) {
                        case 0 -> History.full(asOf);
                        case 1 -> History.withHistory(from, asOf);
                        default -> History.incremental(from, asOf);
                    });
        }
        return backups.stream().distinct().toList();
    }

    /** A time is covered if a full backup holds it, or if the one before is and an incremental holds the step. */
    private static NavigableSet<Long> covered(List<BackupSpec> backups) {
        TreeSet<Long> covered = new TreeSet<>();
        for (long time = 1; time <= WRITES; time++) {
            for (BackupSpec spec : backups) {
                boolean holds = switch (spec.kind()) {
                    case FULL -> time == spec.asOf();
                    case FULL_WITH_HISTORY -> spec.from() <= time && time <= spec.asOf();
                    case INCREMENTAL -> spec.from() < time && time <= spec.asOf() && covered.contains(time - 1);
                };
                if (holds) {
                    covered.add(time);
                }
            }
        }
        return covered;
    }
}
