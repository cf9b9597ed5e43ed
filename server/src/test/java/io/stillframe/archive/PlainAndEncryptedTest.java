package io.stillframe.archive;

import static io.stillframe.archive.History.CLUSTER;
import static io.stillframe.archive.History.full;
import static io.stillframe.archive.History.incremental;
import static io.stillframe.archive.History.withHistory;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.chain.Cover;
import io.stillframe.archive.chain.Period;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.Piece;
import io.stillframe.archive.format.RoundId;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No key opens both plain and encrypted backups, so nothing takes the two kinds for one chain. */
class PlainAndEncryptedTest {
    private final MemoryDestination destination = new MemoryDestination();
    private final Archive plain = new Archive(destination, null);
    private final Archive encrypted = new Archive(destination, History.KEY);
    private final History history = History.random(1, 400, 20);

    @BeforeEach
    void backUpWithoutAKey() {
        history.backUp(plain, full(100), incremental(100, 200));
    }

    @Test
    void anEncryptedIncrementalCannotExtendAPlainChain() {
        BackupSpec next = incremental(200, 300);
        List<Piece> pieces = history.export(encrypted, next.id(), history.heldBy(next));

        assertThatThrownBy(() -> encrypted.publishInChain(next, List.of(), pieces, new Random(1)))
                .isInstanceOf(ChainBroken.class);
    }

    @Test
    void oneThatWasListedAllTheSameRestoresNothingAndIsNotFollowed() {
        history.backUp(encrypted, incremental(200, 300));

        assertThat(plain.contents().restorable()).containsExactly(new Period(100, 200, CLUSTER));
        assertThatThrownBy(() -> encrypted.coverage().startForSchedule(CLUSTER, 0, 0))
                .hasMessageContaining("take a full backup");
        assertThat(encrypted.coverage().cover(CLUSTER, 0)).isEqualTo(new Cover(200, false, 200, true, null));
    }

    @Test
    void anEncryptedFullOfAPlainMomentIsNoBaseForPlainIncrementals() {
        history.backUp(encrypted, withHistory(200, 300), full(150));

        assertThat(History.prune(encrypted, CLUSTER, 160)).isEmpty();

        assertThat(History.restore(plain, 180L)).isEqualTo(history.stateAt(180));
        assertThat(History.restore(plain, 150L)).isEqualTo(History.restore(encrypted, 150L));
        assertThat(encrypted.verify(null, Runnable::run).problems()).isEmpty();
        assertThat(encrypted.coverage().cover(CLUSTER, 0)).isEqualTo(new Cover(300, true, 300, true, null));
        assertThat(History.prune(encrypted, CLUSTER, 300)).containsExactly("inc-100-200", "full-150", "full-100");
    }

    @Test
    void thePlainFullStaysWhileAPlainIncrementalNeedsIt() {
        history.backUp(encrypted, withHistory(200, 300));

        assertThatThrownBy(() -> encrypted.deletions().delete(Set.of("full-100"), 0, Runnable::run))
                .hasMessageContaining("inc-100-200 could no longer be restored");
    }

    @Test
    void aPlainRoundIsNotFoldedIntoAnEncryptedIncremental() {
        history.backUp(plain, round(200, 210), round(210, 220));
        history.backUp(encrypted, full(190), incremental(190, 215));

        assertThat(History.fold(encrypted, 400)).isEmpty();

        assertThat(History.restore(plain, 220L)).isEqualTo(history.stateAt(220));
    }

    @Test
    void aLaterEncryptedFullLeavesTheTimeBeforeItToBeSaved() {
        history.backUp(encrypted, full(300));

        assertThat(encrypted.coverage().cover(CLUSTER, 150)).isEqualTo(new Cover(200, false, 300, true, null));
        assertThat(encrypted.coverage().cover(CLUSTER, 250))
                .isEqualTo(new Cover(300, true, 300, true, new Period(200, 300, CLUSTER)));
    }

    @Test
    void plainBackupsAgeOutOnceThereIsAKey() {
        history.backUp(plain, full(200));
        history.backUp(encrypted, withHistory(200, 300));

        assertThat(History.prune(encrypted, CLUSTER, 250)).containsExactly("inc-100-200", "full-100");
    }

    private static BackupSpec round(long from, long asOf) {
        return new BackupSpec(
                new RoundId(CLUSTER, 0, from, asOf).toString(), CLUSTER, Kind.INCREMENTAL, from, asOf, List.of());
    }
}
