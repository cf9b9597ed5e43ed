package io.stillframe.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Fingerprint;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.Piece;
import io.stillframe.archive.format.Positions;
import io.stillframe.archive.format.RunningRestore;
import io.stillframe.archive.format.Window;
import io.stillframe.archive.read.RestoreSlice;
import io.stillframe.mvcc.Cursor;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CollectionRulesTest {
    private final MemoryDestination destination = new MemoryDestination();
    private final Archive archive = new Archive(destination, null);
    private final History history = History.random(1, 400, 20);
    private final Random random = new Random(1);

    @Test
    void piecesThatLeaveAGapOrOverlapAreNeverPublished() {
        Cursor middle = new Cursor(Key.of("m"), 7);
        Piece left = new Piece(Positions.EDGE, middle, null);
        Piece right = new Piece(middle, Positions.EDGE, null);
        Map<List<Piece>, String> cases = Map.of(
                List.of(), "missing",
                List.of(left), "missing at key 'm'",
                List.of(right), "missing",
                List.of(left, new Piece(new Cursor(Key.of("m"), 8), Positions.EDGE, null)), "missing",
                List.of(left, new Piece(Cursor.at(Key.of("m")), Positions.EDGE, null)), "overlap",
                List.of(left, right, left, right), "overlap",
                List.of(left, new Piece(middle, Cursor.at(Key.of("a")), null)), "ends before it starts");

        cases.forEach((pieces, problem) -> assertThatThrownBy(() -> archive.publish(History.full(1), pieces, random))
                .hasMessageContaining(problem));

        assertThat(destination.files()).isEmpty();
    }

    @Test
    void aDeposedCoordinatorCannotChangeACompleteBackup() {
        history.backUp(archive, History.full(100));
        Manifest first = archive.manifest("full-100");

        assertThat(History.backUpExactly(archive, History.full(100), List.of())).isEqualTo(first);
        assertThat(History.restore(archive, null)).isEqualTo(history.stateAt(100));
    }

    @Test
    void anEmptyClusterBacksUpWithoutDataFiles() {
        assertThat(History.backUpExactly(archive, History.full(5), List.of()).files())
                .isZero();
        assertThat(History.restore(archive, null)).isEmpty();
        assertThat(archive.slices(archive.chain(null), Span.ALL, 1)).containsExactly(new RestoreSlice(Span.ALL, 0));
    }

    @Test
    void theLargestKeyAndValueSurvive() {
        byte[] key = new byte[Limits.KEY_BYTES_MAX];
        Arrays.fill(key, (byte) 0xff);
        byte[] value = new byte[Limits.VALUE_BYTES_MAX];
        random.nextBytes(value);
        History large = new History(3);
        large.add(new Version(Key.of(key), 1, value));
        large.add(new Version(Key.of(key), 2, new byte[0]));
        Archive encrypted = new Archive(destination, History.KEY);

        large.backUp(encrypted, History.withHistory(1, 2));

        assertThat(History.restore(encrypted, 1L)).isEqualTo(large.stateAt(1));
        assertThat(History.restore(encrypted, 2L)).isEqualTo(large.stateAt(2));
    }

    @Test
    void aGapIsRefusedWithWhatIsCoveredAndNoOlderStateTakesItsPlace() {
        history.backUp(archive, History.full(100), History.incremental(100, 200), History.incremental(201, 300));

        assertThatThrownBy(() -> archive.chain(null))
                .hasMessageMatching(".*cannot restore 300 .*covers 100 .* to 200 .*");
        assertThatThrownBy(() -> archive.coverage().parentForIncremental(History.CLUSTER))
                .hasMessageContaining("gap");
        assertThat(archive.verify("inc-201-300", Runnable::run).problems())
                .singleElement()
                .asString()
                .contains("inc-201-300");
        assertThat(archive.verify("inc-100-200", Runnable::run).backups()).containsExactly("full-100", "inc-100-200");
    }

    @Test
    void anEmptyCollectionAdvisesAFullOnlyForAnIncremental() {
        assertThatThrownBy(() -> archive.coverage().parentForIncremental(History.CLUSTER))
                .hasMessageContaining("take a full");
        assertThatThrownBy(() -> archive.chain(null)).hasMessageEndingWith("no complete backup. Check its location");
    }

    @Test
    void backupsOfTwoClustersNeverCombine() {
        history.backUp(archive, History.full(100));
        assertThatThrownBy(() -> archive.coverage().parentForIncremental("b")).hasMessageContaining("another cluster");

        history.backUp(archive, new BackupSpec("b1", "b", Kind.INCREMENTAL, 100, 200, List.of()));
        assertThatThrownBy(() -> archive.chain(200L)).hasMessageContaining("same cluster's");

        history.backUp(archive, new BackupSpec("b2", "b", Kind.FULL_WITH_HISTORY, 50, 300, List.of()));
        assertThatThrownBy(() -> archive.chain(100L)).hasMessageContaining("several clusters");
        assertThatThrownBy(() -> archive.chain(null)).hasMessageContainingAll("several clusters", "--cluster");
        assertThat(archive.chain(null, "b").ids()).containsExactly("b2");
        assertThat(archive.chain(100L, History.CLUSTER).ids()).containsExactly("full-100");
        assertThatThrownBy(() -> archive.chain(null, "c")).hasMessageContaining("no backup of cluster c");
        assertThat(History.prune(archive, "b", 1000)).containsExactly("b1");
    }

    @Test
    void aTimeDuringARestoreIsRefusedAndNeverReplacesAnOlderBackup() {
        List<RunningRestore> restoring = List.of(new RunningRestore(new Window(150, 200), Key.EMPTY));
        history.backUp(
                archive,
                History.full(100),
                new BackupSpec("inc", History.CLUSTER, Kind.INCREMENTAL, 100, 200, restoring),
                new BackupSpec("caught", History.CLUSTER, Kind.FULL, 0, 200, restoring));

        assertThatThrownBy(() -> archive.chain(150L)).hasMessageContaining("part of a restore");
        assertThatThrownBy(() -> archive.chain(null)).hasMessageContaining("before 150");
        assertThat(History.prune(archive, History.CLUSTER, 1000)).isEmpty();
        assertThat(History.restore(archive, 149L)).isEqualTo(history.stateAt(149));
    }

    @Test
    void pruningDeletesWhatAFullBackupBeforeTheCutoffReplaces() {
        history.backUp(archive, History.full(100), History.incremental(100, 180), History.incremental(180, 220));
        history.backUp(archive, History.full(200), History.full(300));

        assertThat(History.prune(archive, History.CLUSTER, 199)).isEmpty();
        assertThat(History.prune(archive, History.CLUSTER, 210)).containsExactly("inc-100-180", "full-100");
    }

    @Test
    void nothingIsPrunedInFavourOfABackupThatLostAFile() {
        history.backUp(archive, History.full(100), History.full(200));
        destination.files().keySet().removeIf(name -> name.matches("data/full-200/.*data"));

        assertThatThrownBy(() -> History.prune(archive, History.CLUSTER, 300))
                .hasMessageContaining("nothing was deleted, because backup full-200");
        assertThat(archive.list()).hasSize(2);
    }

    @Test
    void leftoversGoWhileCompleteBackupsAndRunningJobsKeepTheirFiles() {
        history.backUp(archive, History.full(100));
        history.export(archive, "running", history.stateAt(50));
        Set<String> needed = Set.copyOf(destination.files().keySet());
        archive.marks().mark("full-100");
        history.export(archive, "full-100", history.stateAt(100));
        history.export(archive, "failed", history.stateAt(50));
        destination.files().put("manifests/failed.manifest.0123.tmp", new byte[3]);

        assertThat(archive.list()).extracting(BackupSummary::id).containsExactly("full-100");
        assertThat(archive.deletions().unfinished()).containsExactly("failed", "running");
        archive.deletions().discard("failed");
        archive.deletions().removeLeftovers("full-100");

        assertThat(destination.files().keySet())
                .containsAll(needed)
                .allMatch(name -> needed.contains(name) || name.startsWith("log/"));
    }

    @Test
    void aMarkProvesTheSameDestinationAndKey() {
        archive.marks().mark("job");

        assertThat(new Archive(destination, null).marks().isMarked("job")).isTrue();
        assertThat(new Archive(new MemoryDestination(), null).marks().isMarked("job"))
                .isFalse();
        assertThatThrownBy(() -> new Archive(destination, History.KEY).marks().isMarked("job"))
                .hasMessageContaining("same key");
    }

    @Test
    void anEmptyCollectionOrABadIdIsRefused() {
        assertThatThrownBy(() -> archive.verify(null, Runnable::run)).hasMessageContaining("no complete backup");
        assertThatThrownBy(() -> archive.dump("absent")).hasMessageContaining("no complete backup absent");
        assertThatThrownBy(() -> archive.deletions().removeLeftovers("..")).hasMessageContaining("not a backup id");
    }

    @Test
    void aFingerprintTellsWhereTheKeyEnds() {
        assertThat(new Fingerprint.Builder()
                        .add(new Version(Key.of("ab"), 1, "c".getBytes(UTF_8)))
                        .build())
                .isNotEqualTo(new Fingerprint.Builder()
                        .add(new Version(Key.of("a"), 1, "bc".getBytes(UTF_8)))
                        .build());
    }

    @Test
    void whatNodesExchangeSurvivesJson() {
        history.backUp(archive, History.full(100));
        List<Object> messages = new ArrayList<>(history.export(archive, "job", history.stateAt(100)));
        messages.addAll(archive.slices(archive.chain(null), Span.ALL, 100));
        messages.add(archive.fingerprint(archive.chain(null), Span.ALL, Runnable::run));
        messages.add(new BackupSpec(
                "id", "c", Kind.FULL_WITH_HISTORY, 1, 9, List.of(new RunningRestore(new Window(2, 3), Key.of("a")))));

        for (Object message : messages) {
            assertThat((Object) Json.fromBytes(Json.toBytes(message), message.getClass()))
                    .isEqualTo(message);
        }
    }
}
