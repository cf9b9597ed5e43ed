package io.stillframe.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.DataFileWriter;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.Piece;
import io.stillframe.archive.format.Positions;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.format.RunningRestore;
import io.stillframe.archive.format.Window;
import io.stillframe.archive.prune.Evidence;
import io.stillframe.mvcc.Cursor;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A round goes only when wider backups that can be restored cover it, and its readers go on without it. */
class FoldedRoundsTest {
    private final MemoryDestination destination = new MemoryDestination();
    private final Archive archive = new Archive(destination, null);
    private final History history = History.random(1, 400, 20);

    @BeforeEach
    void takeRounds() {
        history.backUp(archive, History.full(100), round(0, 100, 150), round(0, 150, 200), round(0, 200, 250));
    }

    @Test
    void onlyRoundsThatAreWhollyCoveredGoAlsoThoseThatNeverEnded() {
        history.export(archive, round(0, 100, 120).id(), history.stateAt(50));
        history.backUp(archive, History.incremental(100, 170), round(1, 170, 220));

        assertThat(History.fold(archive, 219))
                .containsExactly(round(0, 100, 120).id(), round(0, 100, 150).id());
        assertThat(History.fold(archive, 220))
                .containsExactly(round(0, 150, 200).id());

        for (long moment = 100; moment <= 250; moment += 10) {
            assertThat(History.restore(archive, moment)).isEqualTo(history.stateAt(moment));
        }
    }

    @Test
    void aHeldRoundStaysIfOnlyALaterKeyOpensItsReplacement() {
        MemoryDestination place = new MemoryDestination();
        Archive reader = new Archive(place, History.KEY);
        reader.ownership().claim(History.CLUSTER, false, new Random(1));
        history.backUp(reader, History.full(100), round(0, 100, 150));
        List<String> chain = reader.chain(150L).ids();
        reader.hold("restore", History.CLUSTER, 100, 1000);
        EncryptionKey next = EncryptionKey.parse("f0".repeat(32), "the next key");
        reader.ownership().changeKey(History.CLUSTER, next, null, new Random(1));
        Archive owner = new Archive(place, next);
        history.backUp(owner, History.incremental(100, 200));

        assertThat(History.fold(owner, 200)).isEmpty();
        assertThat(History.drain(reader.liveKeys(reader.chain(chain, 150), Span.ALL)))
                .isEqualTo(history.stateAt(150));

        reader.release("restore");
        assertThat(History.fold(owner, 200)).containsExactly(round(0, 100, 150).id());
    }

    @Test
    void aReaderWhoseRoundWasFoldedTakesTheReplacementThatItsKeyOpens() {
        MemoryDestination place = new MemoryDestination();
        Archive reader = new Archive(place, History.KEY);
        reader.ownership().claim(History.CLUSTER, false, new Random(1));
        history.backUp(reader, History.full(100), round(0, 100, 150));
        List<String> chain = reader.chain(150L).ids();
        reader.hold("restore", History.CLUSTER, 100, 1000);
        history.backUp(reader, round(1, 100, 170));
        assertThat(History.fold(reader, 170)).hasSize(1);
        EncryptionKey next = EncryptionKey.parse("f0".repeat(32), "the next key");
        reader.ownership().changeKey(History.CLUSTER, next, null, new Random(1));

        history.backUp(new Archive(place, next), History.incremental(100, 200));

        assertThat(History.drain(reader.liveKeys(reader.chain(chain, 150), Span.ALL)))
                .isEqualTo(history.stateAt(150));
    }

    @Test
    void aReadingOfAllKeysGoesOnWhereverAFoldMeetsIt() {
        Chain chain = archive.chain(250L);
        history.backUp(archive, History.incremental(100, 250));
        Map<String, byte[]> unfolded = Map.copyOf(destination.files());
        AtomicInteger left = new AtomicInteger(-1);
        for (int call = 0; left.get() < 0; call++) {
            destination.files().putAll(unfolded);
            left.set(call);
            destination.beforeEachCall((_, _) -> {
                if (left.getAndDecrement() == 0) {
                    History.fold(new Archive(destination.withoutFaults(), null), 250);
                }
            });
            List<Version> read = new ArrayList<>();

            new Archive(destination, null).forEachLiveKey(chain, Runnable::run, read::add);

            assertThat(read).as("folded at call %d", call).isEqualTo(history.stateAt(250));
        }
    }

    @Test
    void anIncrementalThatIsNotedAsDamagedKeepsOnlyItsOwnRounds() {
        history.backUp(archive, History.incremental(100, 200), History.incremental(200, 250));
        History.flipABitOf(destination, "inc-100-200");
        archive.verify(null, Runnable::run);
        Evidence fromBeforeTheDamage = new Evidence(List.of("inc-100-200", "inc-200-250"));

        assertThat(archive.deletions().deleteFoldedRounds(History.CLUSTER, 250, fromBeforeTheDamage))
                .containsExactly(round(0, 200, 250).id());
    }

    @Test
    void aDamagedReplacementReplacesNothing() {
        history.backUp(archive, History.incremental(100, 250));
        destination.files().keySet().removeIf(name -> name.matches("data/inc-100-250/.*data"));

        assertThatThrownBy(() -> History.fold(archive, 250))
                .hasMessageContaining("nothing was deleted, because backup inc-100-250");
        assertThat(archive.list()).hasSize(5);
    }

    /** Version 0.4.0 read only every other section of a backup of this size. */
    @Test
    void oneFlippedBitInALargeReplacementIsFound() {
        Random random = new Random(1);
        BackupSpec wider = History.incremental(100, 250);
        List<Piece> pieces = new ArrayList<>();
        for (int number = 0; number < 70; number++) {
            byte[] value = new byte[1 << 20];
            random.nextBytes(value);
            Cursor start = pieces.isEmpty() ? Positions.EDGE : pieces.getLast().end();
            DataFileWriter file = archive.newFile(wider.id(), random);
            file.add(new Version(Key.of("k%02d".formatted(number)), 200, value));
            file.endPiece(start, number == 69 ? Positions.EDGE : Cursor.at(Key.of("k%02d".formatted(number + 1))));
            pieces.addAll(file.upload());
        }
        archive.publish(wider, pieces, random);
        destination.files().get(pieces.get(33).section().file())[1_000] ^= 1;

        assertThatThrownBy(() -> History.fold(archive, 250)).hasMessageContaining("fails its checksum");
        assertThat(archive.list()).hasSize(5);
    }

    @Test
    void plainRoundsFromBeforeTheKeyDoNotStopEncryptedOnesFromGoing() {
        history.backUp(archive, round(1, 100, 250));
        Archive encrypted = new Archive(destination, History.KEY);
        history.backUp(encrypted, History.full(300), round(0, 300, 350), History.incremental(300, 400));

        assertThat(History.fold(encrypted, 400))
                .containsExactly(round(0, 300, 350).id());
    }

    @Test
    void aReaderThatLosesARoundOpensItsChainAgain() {
        Chain chosen = archive.chain(180L);
        history.backUp(archive, History.incremental(100, 250));
        History.fold(archive, 250);

        assertThatThrownBy(() -> History.drain(archive.liveKeys(chosen, Span.ALL)))
                .isInstanceOfSatisfying(
                        ArchiveException.class, e -> assertThat(e.isRetryable()).isTrue());
        assertThat(History.drain(archive.liveKeys(archive.chain(chosen.ids(), 180), Span.ALL)))
                .isEqualTo(history.stateAt(180));
    }

    @Test
    void aHeldChainOpensAgainOnceThePartOfItsRoundBeforeItsFullIsPruned() {
        history.backUp(archive, History.full(180));
        List<String> chain = archive.chain(240L).ids();
        archive.hold("restore", History.CLUSTER, 180, 1000);
        history.backUp(archive, History.incremental(100, 170), History.incremental(170, 250));
        assertThat(History.fold(archive, 250)).contains(round(0, 150, 200).id());
        assertThat(History.prune(archive, History.CLUSTER, 250))
                .contains(History.incremental(100, 170).id());

        assertThat(History.drain(archive.liveKeys(archive.chain(chain, 240), Span.ALL)))
                .isEqualTo(history.stateAt(240));
    }

    @Test
    void aFollowerThatLosesItsRoundsGetsTheSameChanges() {
        List<String> ids = List.of(round(0, 150, 200).id());
        List<Version> changes =
                History.drain(archive.follower().changes(archive.follower().incrementals(ids), 150, Span.ALL));
        history.backUp(archive, History.incremental(100, 170), History.incremental(170, 250));
        History.fold(archive, 250);

        assertThat(History.drain(archive.follower().changes(archive.follower().incrementals(ids), 150, Span.ALL)))
                .isNotEmpty()
                .isEqualTo(changes);
    }

    @Test
    void aFollowerStopsAtItsLastIncrementalThoughAWiderOneReplacesARoundBeforeIt() {
        history.backUp(archive, History.incremental(200, 230));
        List<String> ids =
                List.of(round(0, 150, 200).id(), History.incremental(200, 230).id());
        List<Version> changes =
                History.drain(archive.follower().changes(archive.follower().incrementals(ids), 150, Span.ALL));
        history.backUp(archive, History.incremental(100, 300));
        History.fold(archive, 300);

        assertThat(History.drain(archive.follower().changes(archive.follower().incrementals(ids), 150, Span.ALL)))
                .isEqualTo(changes);
    }

    @Test
    void aFollowerThatLeavesAReplacementKeepsAKeyThatOnlyChangesAfterItsRound() {
        List<RunningRestore> replacement = List.of(new RunningRestore(new Window(260, 280), Key.of("t"), true));
        Version replaced = new Version(Key.of("t/replaced"), 265, new byte[1]);
        Version later = new Version(Key.of("t/untouched"), 350, new byte[1]);
        String lost = round(0, 270, 300).id();
        History.backUpExactly(
                archive,
                new BackupSpec("wider", History.CLUSTER, Kind.INCREMENTAL, 250, 400, replacement),
                List.of(replaced, later));

        assertThat(History.drain(
                        archive.follower().changes(archive.follower().incrementals(List.of(lost)), 270, Span.ALL)))
                .containsExactly(replaced);
    }

    @Test
    void aRoundThatLostAFileIsDamagedAndOneThatIsFoldedDuringVerificationIsNot() {
        String lost = round(0, 200, 250).id();
        destination.files().keySet().removeIf(name -> name.startsWith("data/" + lost) && name.endsWith(".data"));
        history.backUp(archive, History.incremental(100, 200));
        destination.beforeEachCall((_, name) -> {
            if (name.endsWith(".data")) {
                destination.beforeEachCall(MemoryDestination.Fault.NONE);
                History.fold(archive, 250);
            }
        });

        assertThat(archive.verify(null, Runnable::run).problems())
                .isNotEmpty()
                .allMatch(problem -> problem.contains(lost));
    }

    private static BackupSpec round(int level, long from, long asOf) {
        String id = new RoundId(History.CLUSTER, level, from, asOf).toString();
        return new BackupSpec(id, History.CLUSTER, Kind.INCREMENTAL, from, asOf, List.of());
    }
}
