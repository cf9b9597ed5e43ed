package io.stillframe.archive;

import static io.stillframe.archive.History.CLUSTER;
import static io.stillframe.archive.History.full;
import static io.stillframe.archive.History.incremental;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.RangeStarts;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing goes in favour of a backup that is in doubt, or on the word of a former owner. */
class SafeDeletionTest {
    private final MemoryDestination destination = new MemoryDestination();
    private final Archive archive = new Archive(destination, null);
    private final History history = History.random(1, 400, 20);

    @ParameterizedTest
    @ValueSource(strings = {"full-100,inc-100-200", "full-100,inc-100-200,inc-200-300", "inc-100-200"})
    void theOlderWayToALaterFullGoesOnlyOnceThatIsReadBack(String ids) {
        history.backUp(archive, full(100), incremental(100, 200), incremental(200, 300), full(250));
        flipABitOf("full-250");

        assertThatThrownBy(() -> archive.deletions().delete(Set.of(ids.split(",")), 0, Runnable::run))
                .hasMessageContaining("nothing was deleted, because backup full-250");

        archive.deletions().delete(Set.of("full-250"), 0, Runnable::run);
        assertThat(History.restore(archive, null)).isEqualTo(history.stateAt(300));
    }

    @ParameterizedTest
    @ValueSource(strings = {"inc-100-150", "full-180"})
    void aBackupThatAWiderIncrementalCoversGoesOnlyOnceThatIsReadBack(String id) {
        history.backUp(archive, full(100), incremental(100, 150), full(180), incremental(100, 200));
        flipABitOf("inc-100-200");

        assertThatThrownBy(() -> archive.deletions().delete(Set.of(id), 0, Runnable::run))
                .hasMessageContaining("nothing was deleted, because backup inc-100-200");

        flipABitOf("inc-100-200");
        archive.deletions().delete(Set.of(id), 0, Runnable::run);
        assertThat(archive.list()).hasSize(3);
    }

    @Test
    void aFormerOwnerPrunesNothing() {
        archive.ownership().claim(CLUSTER, false, new Random(1));
        history.backUp(archive, full(100), full(200));
        archive.ownership().claim("b", true, new Random(1));

        assertThat(History.prune(archive, CLUSTER, 300)).isEmpty();
    }

    @Test
    void aFullThatMayLackKeysReplacesNothing() {
        history.backUp(archive, full(100), fullWith(200, Configuration.NONE));
        assertThat(archive.coverage().cover(CLUSTER, 0).restsOnDoubtfulFull()).isTrue();
        assertThat(History.prune(archive, CLUSTER, 400)).isEmpty();

        history.backUp(archive, fullWith(300, Configuration.NONE.withRanges(RangeStarts.NONE)));

        assertThat(archive.coverage().cover(CLUSTER, 0).restsOnDoubtfulFull()).isFalse();
        assertThat(History.prune(archive, CLUSTER, 400)).containsExactly("full-200", "full-100");
    }

    @Test
    void nothingIsDeletedByNameInFavourOfAFullThatMayLackKeysAlone() {
        history.backUp(archive, full(100), fullWith(200, Configuration.NONE));
        assertThatThrownBy(() -> archive.deletions().delete(Set.of("full-100"), 1, Runnable::run))
                .hasMessageContaining("full-200")
                .hasMessageContaining("may lack keys");
        history.backUp(archive, full(300));
        flipABitOf("full-300");
        assertThatThrownBy(() -> archive.deletions().delete(Set.of("full-100"), 1, Runnable::run))
                .hasMessageContaining("full-300");
        flipABitOf("full-300");

        archive.deletions().delete(Set.of("full-100"), 1, Runnable::run);

        assertThat(archive.list()).hasSize(2);
    }

    @Test
    void noIncrementalIsMovedOntoAFullThatMayLackKeys() {
        history.backUp(archive, fullWith(100, Configuration.NONE), full(200), incremental(100, 250), full(300));

        assertThatThrownBy(() -> archive.deletions().delete(Set.of("full-200"), 1, Runnable::run))
                .hasMessageContaining("full-100")
                .hasMessageContaining("may lack keys");
    }

    @Test
    void verifyNamesAFullThatMayLackKeysUnlessItIsProved() {
        history.backUp(
                archive, fullWith(100, Configuration.NONE), incremental(100, 250), fullWith(200, Configuration.NONE));

        assertThat(archive.verify(null, Runnable::run).mayLackKeys()).containsExactly("full-100");
    }

    @Test
    void aFullOfThatVersionIsRestoredOnlyIfThatIsAccepted() {
        List<Version> half = history.stateAt(100).subList(0, 10);
        History.backUpExactly(archive, fullWith(100, Configuration.NONE), half);

        assertThatThrownBy(() -> archive.state(null, null, false))
                .hasMessageContainingAll("full-100 may lack keys", "--accept-incomplete");

        Archive.State accepted = archive.state(null, null, true);
        assertThat(accepted.mayLackKeys()).isTrue();
        assertThat(History.drain(archive.liveKeys(accepted.chain(), Span.ALL))).isEqualTo(half);
    }

    @Test
    void aManifestThatWasReadBeforeIsStillSeenToBeDamaged() {
        history.backUp(archive, full(100), incremental(100, 200));
        assertThat(archive.coverage().covers(CLUSTER, 200)).isTrue();

        destination.files().get(Layout.manifestOf("full-100"))[40] ^= 1;

        assertThat(archive.coverage().covers(CLUSTER, 200)).isFalse();
    }

    private void flipABitOf(String id) {
        History.flipABitOf(destination, id);
    }

    private static BackupSpec fullWith(long asOf, Configuration configuration) {
        return new BackupSpec("full-" + asOf, CLUSTER, Kind.FULL, 0, asOf, List.of(), configuration);
    }
}
