package io.stillframe.archive;

import static io.stillframe.archive.History.CLUSTER;
import static io.stillframe.archive.History.full;
import static io.stillframe.archive.History.incremental;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.chain.Period;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.inventory.Inventory;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A manifest that goes bad is noticed, however many backups have come since. */
class OldManifestTest {
    private static final int MANY = Inventory.CHECKED_MAX + 10;

    private final MemoryDestination destination = new MemoryDestination();
    private final Archive archive = open();
    private final History history = History.random(1, 20, 20);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noBackupBuildsOnIt(boolean missing) {
        history.backUp(archive, full(1), incremental(1, 2));
        long end = extend(2);
        spoil("inc-1-2", missing);

        assertThatThrownBy(() -> open().coverage().parentForIncremental(CLUSTER))
                .hasMessageContaining("follows a gap");
        assertThat(open().coverage().cover(CLUSTER, end).followable()).isFalse();
        assertThat(archive.coverage().covers(CLUSTER, end)).isFalse();
        assertThat(open().contents().restorable()).containsExactly(new Period(1, 1, CLUSTER));
        BackupSpec next = incremental(end, end + 1);
        assertThatThrownBy(() -> open().publishInChain(
                                next, List.of(), history.export(archive, next.id(), List.of()), new Random(1)))
                .isInstanceOf(ChainBroken.class);
    }

    @Test
    void theWayRoundItIsCheckedToo() {
        history.backUp(archive, full(1), incremental(1, 2), incremental(2, 3), incremental(1, 3));
        long end = extend(3);

        spoil("inc-1-3", true);
        assertThat(open().coverage().cover(CLUSTER, end).followable()).isTrue();
        spoil("inc-2-3", true);
        assertThat(open().coverage().cover(CLUSTER, end).followable()).isFalse();
    }

    @Test
    void noRoundIsFoldedIntoAChainThatItHasBroken() {
        String round = new RoundId(CLUSTER, 0, 2, 3).toString();
        history.backUp(archive, full(1), incremental(1, 2), incremental(2, 4), full(5));
        history.backUp(archive, new BackupSpec(round, CLUSTER, Kind.INCREMENTAL, 2, 3, List.of()));
        long end = extend(5);
        spoil("inc-1-2", false);

        assertThat(History.fold(archive, end)).isEmpty();
    }

    @Test
    void theOnlyWayRoundItCannotBeDeleted() {
        history.backUp(archive, full(1), incremental(1, 3), incremental(1, 4), incremental(3, 6), full(9));
        extend(9);
        spoil("inc-1-4", false);

        assertThatThrownBy(() -> open().deletions().delete(Set.of("inc-1-3"), 1, Runnable::run))
                .hasMessageContaining("inc-3-6 could no longer be restored");
        assertThat(History.restore(open(), 6L)).isEqualTo(history.stateAt(6));
    }

    @Test
    void aBrokenChainStaysUnlistedAfterTheFullThatMendsIt() {
        history.backUp(archive, full(1), incremental(1, 2));
        long end = extend(2);
        spoil("inc-1-2", true);

        open().coverage().scrub(CLUSTER, 100);
        history.backUp(archive, full(end + 1));

        assertThat(open().contents().restorable())
                .containsExactly(new Period(1, 1, CLUSTER), new Period(end + 1, end + 1, CLUSTER));
    }

    @Test
    void aScrubFindsItInBoundedStepsAndForgetsItOnceItIsMended() {
        int count = 3 * ManifestScrub.STEP;
        for (int asOf = 1; asOf <= count; asOf++) {
            history.backUp(archive, full(asOf));
        }
        byte[] sound = destination.files().get(Layout.manifestOf("full-300"));
        spoil("full-300", false);
        List<String> read = new ArrayList<>();
        destination.beforeEachCall((_, name) -> read.add(name));

        ManifestScrub first = open().coverage().scrub(CLUSTER, count);
        assertThat(first.damage()).isEmpty();
        assertThat(read).hasSizeLessThan(ManifestScrub.STEP + 10);
        ManifestScrub second = open().coverage().scrub(CLUSTER, first.reached());
        assertThat(second.damage()).singleElement().asString().contains("full-300");
        assertThat(open().coverage().scrub(CLUSTER, second.reached()).damage()).isEqualTo(second.damage());
        assertThat(open().contents().damaged()).containsOnlyKeys("full-300");

        destination.files().put(Layout.manifestOf("full-300"), sound);
        assertThat(open().contents().damaged()).isEmpty();
        assertThat(open().coverage().scrub(CLUSTER, 0).damage()).isEmpty();
        read.clear();
        open().contents();
        assertThat(read).doesNotContain(Layout.manifestOf("full-300"));
    }

    @Test
    void anIncrementalDoesNotReadTheManifestsOfRoundsThatHavePiledUp() {
        history.backUp(archive, full(1));
        for (long from = 1; from <= 100; from++) {
            String round = new RoundId(CLUSTER, 0, from, from + 1).toString();
            history.backUp(archive, new BackupSpec(round, CLUSTER, Kind.INCREMENTAL, from, from + 1, List.of()));
        }
        history.backUp(archive, incremental(1, 101));
        List<String> read = new CopyOnWriteArrayList<>();
        destination.beforeEachCall((_, name) -> read.add(name));

        open().coverage().parentForIncremental(CLUSTER);

        long manifests = read.stream()
                .filter(name -> name.endsWith(Layout.MANIFEST_SUFFIX))
                .count();
        assertThat(manifests).isLessThan(10);
    }

    @Test
    void suchRoundsAreCheckedOnceWhatReplacedThemIsDamaged() {
        String round = new RoundId(CLUSTER, 0, 1, 2).toString();
        history.backUp(
                archive,
                full(1),
                new BackupSpec(round, CLUSTER, Kind.INCREMENTAL, 1, 2, List.of()),
                incremental(1, 2),
                full(9));
        spoil(round, false);
        spoil("inc-1-2", false);

        assertThat(open().contents().damaged()).containsOnlyKeys(round, "inc-1-2");
    }

    private long extend(long from) {
        for (long start = from; start < from + MANY; start++) {
            history.backUp(archive, incremental(start, start + 1));
        }
        return from + MANY;
    }

    private void spoil(String id, boolean missing) {
        destination.files().compute(Layout.manifestOf(id), (_, _) -> missing ? null : new byte[] {1});
    }

    private Archive open() {
        return new Archive(destination, null);
    }
}
