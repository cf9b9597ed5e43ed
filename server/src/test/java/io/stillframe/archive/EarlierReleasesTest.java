package io.stillframe.archive;

import static io.stillframe.archive.History.CLUSTER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stillframe.archive.chain.Period;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.MergeId;
import io.stillframe.archive.format.RangeStarts;
import io.stillframe.archive.format.RoundId;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A state that an earlier release may have saved wrongly is neither promised nor handed out. */
class EarlierReleasesTest {
    private static final long SECOND = 1_000_000_000;
    private static final @Nullable Configuration OF_0_3 = null;
    private static final Configuration OF_0_4 = Configuration.NONE;
    private static final Configuration OF_0_5 = OF_0_4.withRanges(RangeStarts.NONE);
    private static final Configuration OF_0_7_0 = Json.MAPPER.convertValue(
            Json.MAPPER.<ObjectNode>valueToTree(OF_0_5).put("sound_past", true), Configuration.class);

    private final MemoryDestination destination = new MemoryDestination();
    private final Archive archive = new Archive(destination, null);

    @Test
    void aChainOnAFullOf04IsRefusedUntilANewerFull() {
        add(archive, 10, Kind.FULL, 0, 10, OF_0_4);
        add(archive, 20, Kind.INCREMENTAL, 10, 20, OF_0_4);
        add(archive, 25, Kind.FULL, 0, 25, OF_0_5);
        add(archive, 30, Kind.INCREMENTAL, 20, 30, OF_0_4);

        assertIncompleteAt(10);
        assertIncompleteAt(15);
        assertIncompleteAt(24);
        assertWholeAt(25);
        assertWholeAt(30);
    }

    @Test
    void ofTheIncrementalsOnAFullOf03OnlyThoseOf03AreTrusted() {
        add(archive, 10, Kind.FULL, 0, 10, OF_0_3);
        add(archive, 20, Kind.INCREMENTAL, 10, 20, OF_0_3);
        String doubtful = add(archive, 30, Kind.INCREMENTAL, 20, 30, OF_0_4);

        assertWholeAt(20);
        assertIncompleteAt(21);
        assertThat(archive.verify(null, Runnable::run).mayLackKeys()).containsExactly(doubtful);
    }

    @Test
    void aRoundIsNeverOf03() {
        add(archive, 10, Kind.FULL, 0, 10, OF_0_3);
        RoundId round = new RoundId(CLUSTER, 0, 10 * SECOND, 20 * SECOND);
        History.backUpExactly(
                archive,
                new BackupSpec(round.toString(), CLUSTER, Kind.INCREMENTAL, round.from(), round.asOf(), List.of()),
                List.of());

        assertIncompleteAt(20);
    }

    @Test
    void nothingNewIsBuiltOnAFullOf03() {
        add(archive, 10, Kind.FULL, 0, 10, OF_0_3);

        assertThat(archive.coverage().cover(CLUSTER, 0).restsOnDoubtfulFull()).isTrue();
    }

    @Test
    void aNewFullOfAnEarlierMomentDoesNotClearTheIncrementalsAfterIt() {
        add(archive, 10, Kind.FULL, 0, 10, OF_0_4);
        add(archive, 20, Kind.INCREMENTAL, 10, 20, OF_0_4);
        add(archive, 40, Kind.FULL, 0, 15, OF_0_5.withSoundPast(true));

        assertWholeAt(15);
        assertIncompleteAt(20);
    }

    @Test
    void anEncryptedPastIsUnprovenUntilItsKeyShowsItSound() {
        Archive withKey = History.withoutLog(destination, History.KEY);
        add(withKey, 20, Kind.FULL_WITH_HISTORY, 10, 20, OF_0_5.withSoundPast(true));

        assertThat(withKey.contents().restorable()).containsExactly(period(10 * SECOND, 20 * SECOND));
        assertThat(withKey.view().unproven()).isEmpty();
        assertThat(archive.contents().restorable()).containsExactly(period(20 * SECOND, 20 * SECOND));
        assertThat(archive.view().unproven()).containsExactly(period(10 * SECOND, 20 * SECOND - 1));
    }

    @Test
    void anEarlierBackupProvesThatTheClusterHadBeenRecovered() {
        add(archive, 12, Kind.FULL, 0, 12, OF_0_5);
        add(archive, 20, Kind.FULL_WITH_HISTORY, 10, 20, OF_0_5);

        assertThat(archive.view().unproven()).containsExactly(period(10 * SECOND, 12 * SECOND - 1));
        assertWholeAt(12);
        assertThatThrownBy(() -> archive.state(11 * SECOND, null, true)).hasMessageContaining("there are no keys");
    }

    @Test
    void anUnprovenMomentIsRestoredIfItHasKeys() {
        History.backUpExactly(
                archive,
                spec(20, Kind.FULL_WITH_HISTORY, 10, 20, OF_0_5),
                List.of(new Version(Key.of("restored"), 15 * SECOND, new byte[1])));

        assertThat(archive.view().unproven()).containsExactly(period(10 * SECOND, 20 * SECOND - 1));
        assertWholeAt(15);
        assertThatThrownBy(() -> archive.state(14 * SECOND, null, true)).hasMessageContaining("there are no keys");
    }

    @Test
    void aFullOf070DoesNotProveThatItsClusterHadBeenFormed() {
        History.backUpExactly(
                archive,
                spec(20, Kind.FULL_WITH_HISTORY, 10, 20, OF_0_7_0),
                List.of(new Version(Key.of("first"), 15 * SECOND, new byte[1])));
        assertThat(archive.list()).allMatch(BackupSummary::soundPast);

        assertThatThrownBy(() -> archive.state(14 * SECOND, null, true)).hasMessageContaining("there are no keys");
        assertWholeAt(15);
        assertThat(archive.view().unproven()).containsExactly(period(10 * SECOND, 20 * SECOND - 1));

        add(archive, 30, Kind.FULL, 0, 12, OF_0_5.withSoundPast(true));
        assertWholeAt(14);
        assertThat(archive.view().unproven()).containsExactly(period(10 * SECOND, 12 * SECOND - 1));
    }

    @Test
    void norDoesAFullThat070MergedOfSuchAMoment() {
        addMerged(add(archive, 20, Kind.FULL_WITH_HISTORY, 10, 20, OF_0_7_0), 14, OF_0_7_0);

        assertThatThrownBy(() -> archive.state(14 * SECOND, null, true)).hasMessageContaining("there are no keys");
        assertThatThrownBy(() -> archive.state(15 * SECOND, null, true)).hasMessageContaining("there are no keys");
        assertThat(archive.view().restorable()).containsExactly(period(20 * SECOND, 20 * SECOND));
    }

    @Test
    void alsoOnceItsBaseIsDeleted() {
        String base = add(archive, 20, Kind.FULL_WITH_HISTORY, 10, 20, OF_0_7_0);
        addMerged(base, 14, OF_0_7_0);
        add(archive, 30, Kind.FULL, 0, 30, OF_0_7_0);
        delete(base);

        assertThatThrownBy(() -> archive.state(14 * SECOND, null, true)).hasMessageContaining("there are no keys");
    }

    @Test
    void anEmptyFullThat070MergedIsRestoredOnlyWhileItsInputsShowThatItsClusterExisted() {
        String base = add(archive, 10, Kind.FULL, 0, 10, OF_0_7_0);
        String incremental = add(archive, 20, Kind.INCREMENTAL, 10, 20, OF_0_4);
        addMerged(base, 20, OF_0_7_0);
        assertWholeAt(20);

        add(archive, 30, Kind.FULL, 0, 30, OF_0_7_0);
        delete(base, incremental);

        assertThatThrownBy(() -> archive.state(20 * SECOND, null, true)).hasMessageContaining("there are no keys");
        assertThat(archive.view().unproven()).containsExactly(period(20 * SECOND, 20 * SECOND));
    }

    @Test
    void aFullThatThisReleaseMergedKeepsTheProofThatItWasMadeOn() {
        String proof = add(archive, 8, Kind.FULL, 0, 8, OF_0_7_0);
        addMerged(add(archive, 20, Kind.FULL_WITH_HISTORY, 10, 20, OF_0_7_0), 14, OF_0_5.withSoundPast(true));
        delete(proof);

        assertWholeAt(14);
        assertThat(archive.view().unproven()).containsExactly(period(10 * SECOND, 14 * SECOND - 1));
    }

    @Test
    void aListingWithoutTheKeyPromisesNoMomentThatARestoreRefuses() {
        Archive withKey = new Archive(destination, History.KEY);
        add(withKey, 20, Kind.FULL_WITH_HISTORY, 10, 20, OF_0_7_0);
        assertThat(archive.list()).allMatch(BackupSummary::soundPast);

        assertThatThrownBy(() -> withKey.state(14 * SECOND, null, true)).hasMessageContaining("there are no keys");
        assertThat(archive.view().restorable()).containsExactly(period(20 * SECOND, 20 * SECOND));

        add(withKey, 30, Kind.FULL_WITH_HISTORY, 10, 30, OF_0_5.withSoundPast(true));
        assertThat(archive.view().unproven()).isEmpty();
    }

    private void addMerged(String base, int asOf, Configuration configuration) {
        String id = MergeId.create(base, asOf * SECOND, new Random(1));
        History.backUpExactly(
                archive, new BackupSpec(id, CLUSTER, Kind.FULL, 0, asOf * SECOND, List.of(), configuration), List.of());
    }

    private void delete(String... ids) {
        archive.deletions().delete(Set.of(ids), Long.MAX_VALUE, Runnable::run);
        assertThat(archive.list()).extracting(BackupSummary::id).doesNotContain(ids);
    }

    private void assertWholeAt(int second) {
        assertThat(archive.state(second * SECOND, null, false).mayLackKeys()).isFalse();
    }

    private void assertIncompleteAt(int second) {
        assertThatThrownBy(() -> archive.state(second * SECOND, null, false))
                .hasMessageContainingAll("may lack keys", "--accept-incomplete");
        assertThat(archive.state(second * SECOND, null, true).mayLackKeys()).isTrue();
    }

    /** An empty backup. The times are in seconds. */
    private static String add(
            Archive archive, int started, Kind kind, int from, int asOf, @Nullable Configuration configuration) {
        return History.backUpExactly(archive, spec(started, kind, from, asOf, configuration), List.of())
                .id();
    }

    private static BackupSpec spec(int started, Kind kind, int from, int asOf, @Nullable Configuration configuration) {
        String id = "19700101-0000%02d-a".formatted(started);
        return new BackupSpec(id, CLUSTER, kind, from * SECOND, asOf * SECOND, List.of(), configuration);
    }

    private static Period period(long from, long to) {
        return new Period(from, to, CLUSTER);
    }
}
