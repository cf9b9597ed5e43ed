package io.stillframe.archive;

import static io.stillframe.archive.History.full;
import static io.stillframe.archive.History.incremental;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.stillframe.archive.chain.Period;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.RangeStarts;
import io.stillframe.archive.format.Window;
import io.stillframe.archive.inventory.Inventory;
import io.stillframe.archive.inventory.Standing;
import io.stillframe.archive.inventory.View;
import io.stillframe.protocol.Span;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamageNotesTest {
    private final MemoryDestination destination = new MemoryDestination();
    private final Archive archive = new Archive(destination, History.KEY);
    private final Archive withoutKey = new Archive(destination, null);
    private final History history = History.random(1, 300, 20);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatVerifyFoundDamagedIsNotOfferedUntilItIsMended(boolean inManifest) {
        history.backUp(archive, full(100), incremental(100, 150), full(200));
        LongStream.range(200, 200 + Inventory.CHECKED_MAX)
                .forEach(from -> history.backUp(archive, incremental(from, from + 1)));
        Runnable flip = inManifest
                ? () -> destination.files().get(Layout.manifestOf("full-100"))[40] ^= 1
                : () -> History.flipABitOf(destination, "full-100");

        flip.run();
        archive.verify(null, Runnable::run);

        assertThat(startsOfPeriods()).containsExactly(200L);
        assertThat(withoutKey.view().damaged()).containsOnlyKeys("full-100");

        flip.run();
        archive.verify("full-100", Runnable::run);

        assertThat(startsOfPeriods()).containsExactly(100L, 200L);
        assertThat(destination.list(Layout.DAMAGE)).isEmpty();
    }

    @Test
    void aMissingKeyIsNoDamageAndClearsNone() {
        history.backUp(archive, full(100), full(200));
        History.flipABitOf(destination, "full-100");
        archive.verify(null, Runnable::run);

        assertThat(withoutKey.verify(null, Runnable::run).problems()).isNotEmpty();

        assertThat(startsOfPeriods()).containsExactly(200L);
    }

    @Test
    void aMomentThatIsStillOfferedIsRestoredRoundTheDamage() {
        history.backUp(archive, full(100), full(200), incremental(100, 300));
        History.flipABitOf(destination, "full-200");
        archive.verify(null, Runnable::run);

        assertThat(withoutKey.view().restorable()).extracting(Period::to).containsExactly(300L);
        assertThat(archive.state(null, null, false).chain().ids()).containsExactly("full-100", "inc-100-300");
    }

    @Test
    void noOlderStateStandsInForOneThatIsNotedAsDamaged() {
        history.backUp(archive, full(100), full(200));
        History.flipABitOf(destination, "full-200");
        archive.verify(null, Runnable::run);

        assertThatThrownBy(() -> archive.state(null, null, false))
                .hasMessageContainingAll("needs a damaged backup", "such as 100 ", "full-200");
        assertThat(archive.state(null, null, true).chain().ids()).containsExactly("full-200");
    }

    @Test
    void aNoteThatIsOutOfDateStopsNoRestore() {
        history.backUp(archive, full(100), full(200));
        History.flipABitOf(destination, "full-200");
        archive.verify(null, Runnable::run);
        History.flipABitOf(destination, "full-200");

        assertThat(archive.state(null, null, false).chain().ids()).containsExactly("full-200");
    }

    @Test
    void aRestoreFindsAMissingFileThatNobodyHasNotedAndAStandbyStartsBeforeIt() {
        history.backUp(archive, full(100), incremental(100, 150), incremental(150, 200), incremental(200, 250));
        destination.files().keySet().removeIf(name -> name.contains("inc-150-200/") && name.endsWith(".data"));

        assertThatThrownBy(() -> archive.states().toRestore(null, null, Span.ALL, false))
                .hasMessageContainingAll("such as 150 ", "is missing");
        assertThatThrownBy(() -> archive.states().toRestore(170L, null, Span.ALL, false))
                .hasMessageContaining("such as 150 ");
        assertThat(archive.states().toFollow(null, false).chain().asOf()).isEqualTo(150);
    }

    @Test
    void theTimeThatIsNamedForADamagedManifestWorks() {
        history.backUp(archive, full(100), incremental(100, 150), incremental(150, 200));
        History.flipABitOf(destination, "inc-100-150");
        archive.verify(null, Runnable::run);
        destination.files().get(Layout.manifestOf("inc-150-200"))[40] ^= 1;

        assertThatThrownBy(() -> archive.state(null, null, false)).hasMessageContaining("such as 100 ");
        assertThat(archive.states().toFollow(null, false).chain().asOf()).isEqualTo(100);
    }

    @Test
    void aKeyIsOfferedExactlyTheMomentsThatItOpens() {
        Archive later = new Archive(destination, EncryptionKey.parse("2".repeat(64), "the next key"));
        history.backUp(archive, full(100), incremental(100, 150));
        history.backUp(later, incremental(120, 200), full(250));

        View view = archive.view();

        assertThat(view.restorable()).containsExactly(new Period(100, 150, History.CLUSTER));
        assertThat(view.warnings()).singleElement().asString().contains("does not open");
        assertThat(view.backups())
                .extracting(view::standingOf)
                .containsExactly(Standing.SOUND, Standing.SOUND, Standing.OTHER_KEY, Standing.OTHER_KEY);
        assertThat(History.drain(
                        archive.liveKeys(archive.state(140L, null, false).chain(), Span.ALL)))
                .isEqualTo(history.stateAt(140));
        assertThat(startsOfPeriods()).containsExactly(100L, 250L);
    }

    @Test
    void anIncrementalByHandNeedsAChainWithoutNotedDamage() {
        history.backUp(archive, full(100), full(200), incremental(200, 250));
        History.flipABitOf(destination, "full-200");
        archive.verify(null, Runnable::run);

        assertThatThrownBy(() -> archive.coverage().parentForIncremental(History.CLUSTER))
                .hasMessageContaining("Take a full backup");

        history.backUp(archive, incremental(100, 210));
        assertThat(archive.coverage().parentForIncremental(History.CLUSTER).id())
                .isEqualTo("inc-200-250");
    }

    @Test
    void exactlyTheMomentsThatLostWritesSpareAreOffered() {
        history.backUp(
                archive, full(100), incremental(100, 120), incremental(120, 140), incremental(120, 220), full(200));
        archive.noteLostWrites(Set.of("inc-100-120", "inc-120-140"));

        List<Period> offered = withoutKey.view().restorable();

        assertThat(offered).hasSize(2);
        LongStream.range(90, 230)
                .forEach(asOf -> assertThat(
                                offered.stream().anyMatch(period -> period.from() <= asOf && asOf <= period.to()))
                        .as("%d is offered", asOf)
                        .isEqualTo(catchThrowable(() -> archive.state(asOf, null, false)) == null));
        assertThat(archive.verify(null, Runnable::run).gaps()).containsExactly(new Period(120, 200, History.CLUSTER));
    }

    @Test
    void norAreThoseInsideARepairsWindowThatOnlyALaterBackupHas() {
        Configuration repaired = Configuration.NONE.withLost(List.of(new Window(110, 150)));
        history.backUp(
                archive,
                new BackupSpec(
                        "full",
                        History.CLUSTER,
                        Kind.FULL,
                        0,
                        100,
                        List.of(),
                        Configuration.NONE.withRanges(RangeStarts.NONE)),
                incremental(100, 120),
                new BackupSpec("later", History.CLUSTER, Kind.INCREMENTAL, 105, 200, List.of(), repaired));

        List<Period> offered = archive.view().restorable();

        assertThat(offered).hasSize(2);
        assertThat(archive.verify(null, Runnable::run).gaps())
                .containsExactly(
                        new Period(offered.getFirst().to(), offered.getLast().from(), History.CLUSTER));
        LongStream.range(90, 210)
                .forEach(asOf -> assertThat(
                                offered.stream().anyMatch(period -> period.from() <= asOf && asOf <= period.to()))
                        .as("%d is offered", asOf)
                        .isEqualTo(catchThrowable(() -> archive.state(asOf, null, false)) == null));
    }

    private List<Long> startsOfPeriods() {
        return withoutKey.view().restorable().stream().map(Period::from).toList();
    }
}
