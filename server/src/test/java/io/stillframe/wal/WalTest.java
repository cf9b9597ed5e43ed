package io.stillframe.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.raft.Entry;
import io.stillframe.raft.RaftLog;
import io.stillframe.sim.FailedSync;
import io.stillframe.sim.SimFile;
import io.stillframe.sim.SimFolder;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Single promises of the log. Crashes at random moments are the business of {@code LogScenario}. */
class WalTest {
    private static final WalOptions SMALL = new WalOptions(16_384, 1024, 2048, 4096);
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final Locale ARABIC = Locale.forLanguageTag("ar-SA-u-nu-arab");

    private final Simulator simulator = new Simulator(1);
    private final SimFolder folder = new SimFolder();
    private SimProcess process;
    private Wal wal;

    @Test
    void neitherAnIdleRangeNorAStuckOnePinsOldSegments() throws IOException {
        open(folder.mount(), SMALL);
        wal.log(1).reset(7, 3, 70);
        wal.log(1).saveVote(4, 2);
        wal.witness(9, 99);
        append(2, 100);
        for (int i = 0; i < 2000; i++) {
            append(3, 100);
            wal.log(3).releaseThrough(i + 1);
        }
        assertThat(folder.files().values().stream().mapToInt(SimFile::size).sum()
                        - folder.files().get("synced-to").size())
                .isLessThan(23_400);

        reopen();
        RaftLog idle = wal.log(1);
        assertThat(List.of(idle.baseIndex(), idle.termAt(7), idle.lastTimestamp(), idle.term(), idle.savedCommit()))
                .containsExactly(7L, 3L, 70L, 4L, 7L);
        assertThat(idle.votedFor()).isEqualTo(2);
        assertThat(wal.witnessed(9)).isEqualTo(99);
        assertThat(read(2, 1).payload()).isEqualTo(payload(1, 100));
        assertThat(wal.log(3).baseIndex())
                .as("released entries are kept within the budget")
                .isBetween(1800L, 1960L);
    }

    @Test
    void theNodesNoteOutlivesItsSegmentUntilItIsReplaced() throws IOException {
        open(folder.mount(), SMALL);
        for (byte[] note : List.of(new byte[] {1, 2, 3}, new byte[0])) {
            wal.saveNote(note);
            for (int i = 0; i < 500; i++) {
                append(1, 100);
                wal.log(1).releaseThrough(wal.log(1).lastIndex());
            }
            reopen();
            assertThat(wal.note()).isEqualTo(note);
        }
    }

    @Test
    void aForgottenLogLeavesNothingBehindWheneverTheNodeRestarts() throws IOException {
        open(folder.mount(), SMALL);
        for (long range = 10; range < 200; range++) {
            for (int i = 0; i < range % 7 * 30; i++) {
                append(range, 100);
            }
            wal.log(range).reset(0, 0, 0);
            wal.forget(range);
            assertThat(wal.rangeIds()).doesNotContain(range);
            append(1, 100);
            wal.log(1).releaseThrough(wal.log(1).lastIndex());
            reopen();
            assertThat(wal.log(range).lastIndex()).isZero();
            wal.rangeIds().stream().filter(id -> id != 1).forEach(wal::forget);
        }
        reopen();
        assertThat(wal.rangeIds()).contains(1L).allMatch(id -> id == 1 || id > 180);
    }

    @Test
    void unreleasedEntriesOutliveTheBudgetWithoutBeingCopiedForever() throws IOException {
        open(folder.mount(), SMALL);
        for (int i = 0; i < 1000; i++) {
            append(1, 100);
        }
        simulator.runFor(Duration.ofMinutes(1));

        assertThat(wal.writtenBytes()).isLessThan(2 * 1000 * (100 + 42 + BatchHeader.BYTES));
        assertThat(read(1, 1).payload()).isEqualTo(payload(1, 100));
    }

    @Test
    void changesMadeTogetherShareOneBatch() throws IOException {
        open(folder.mount(), SMALL);
        List<Long> positions = new ArrayList<>();
        for (int range = 1; range <= 3; range++) {
            wal.log(range).saveVote(1, 1);
            wal.sync(() -> positions.add(wal.durablePosition()));
        }
        assertThat(positions).isEmpty();
        assertThat(wal.pendingBytes()).isPositive();

        simulator.runFor(PATIENCE);
        assertThat(positions).containsExactly(3L, 3L, 3L);
        assertThat(wal.pendingBytes()).isZero();
    }

    @Test
    void realFilesKeepAnEntryMuchLargerThanASegment(@TempDir Path directory) throws IOException {
        open(LogDirectory.at(directory), WalOptions.DEFAULT);
        append(1, 10);
        append(1, 24 << 20);
        append(1, 10);
        wal.close();

        open(LogDirectory.at(directory), WalOptions.DEFAULT);
        assertThat(Arrays.equals(read(1, 2).payload(), payload(2, 24 << 20))).isTrue();
        assertThat(read(1, 3).payload()).isEqualTo(payload(3, 10));
        wal.close();
    }

    @Test
    void realFilesHaveTheirWipedEndMendedFromTheCopy(@TempDir Path directory) throws IOException {
        WalOptions options = new WalOptions(8 << 20, 1 << 20, 1 << 20, 1 << 20);
        open(LogDirectory.at(directory), options);
        wal.keepCopyOnce(() -> true);
        for (int i = 0; i < 60; i++) {
            append(1, i == 20 ? 30_000 : 3000);
        }
        long end = SegmentFile.HEADER_BYTES + wal.writtenBytes();
        wal.close();
        try (LogDirectory files = LogDirectory.at(directory)) {
            files.open(SegmentFile.name(1)).write(end - 100_000, ByteBuffer.allocate(100_000));
        }

        open(LogDirectory.at(directory), options, Wal.Past.THIS_RELEASE);

        assertThat(wal.skippedDamage()).contains("a bad sector");
        for (int index = 22; index <= 60; index++) {
            assertThat(read(1, index).payload()).isEqualTo(payload(index, 3000));
        }
        wal.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 5000})
    void aBatchThatIsLostWithAnyPartOfItsCopyIsMendedOrReported(int bytes) throws IOException {
        open(folder.mount(), SMALL);
        wal.keepCopyOnce(() -> true);
        append(1, 100);
        SimFolder before = folder.copy();
        append(1, bytes);
        process.kill();
        int size = folder.files().get("synced-to").size();

        for (int from = 0; from < size; from += CopySector.BYTES) {
            for (int length : List.of(CopySector.BYTES, size - from)) {
                SimFolder copy = folder.copy();
                copy.files().put(SegmentFile.name(1), before.copy().files().get(SegmentFile.name(1)));
                copy.files().get("synced-to").write(from, ByteBuffer.allocate(length));
                try {
                    open(copy.mount(), SMALL, Wal.Past.THIS_RELEASE);
                    assertThat(wal.log(1).lastIndex()).isEqualTo(2);
                } catch (DamagedLogException refused) {
                    assertThat(refused).hasMessageContaining("synced");
                }
            }
        }
    }

    @Test
    void aCopyThatWasLeftHalfMadeDoesNotHideTheNotes() throws IOException {
        folder.mount().open("synced-to.new").write(0, new EndCopy(SMALL, 0).content());
        open(folder.mount(), SMALL);
        SimFolder before = folder.copy();
        append(1, 100);

        before.files().put("synced-to", folder.copy().files().get("synced-to"));
        assertThatThrownBy(() -> open(before.mount(), SMALL)).hasMessageContaining("had been synced up to");
    }

    @Test
    void aMissingSegmentIsDamage() throws IOException {
        open(folder.mount(), SMALL);
        for (int i = 0; i < 60; i++) {
            append(1, 100);
        }
        for (long sequence = 1; sequence <= 2; sequence++) {
            SimFolder copy = folder.copy();
            copy.files().remove(SegmentFile.name(sequence));
            assertThatThrownBy(() -> open(copy.mount(), SMALL)).isInstanceOf(DamagedLogException.class);
        }
    }

    @Test
    void aLogThatHasLostItsNewestFilesIsDamaged() throws IOException {
        open(folder.mount(), SMALL);
        for (int i = 0; i < 60; i++) {
            append(1, 100);
            List<String> segments = segmentNames(folder);
            for (int kept = 0; kept < segments.size(); kept++) {
                SimFolder copy = folder.copy();
                segments.subList(kept, segments.size()).forEach(copy.files()::remove);
                assertThatThrownBy(() -> open(copy.mount(), SMALL)).isInstanceOf(DamagedLogException.class);

                SimFolder withGap = folder.copy();
                withGap.files().remove(segments.get(kept));
                assertThatThrownBy(() -> open(withGap.mount(), SMALL)).isInstanceOf(DamagedLogException.class);
            }
        }
    }

    /** Release 0.5.0 deletes the segment that was prepared, and knows nothing of the end mark. */
    @Test
    void aLogOpensAfterAnEarlierReleaseWasKilledAsItStarted() throws IOException {
        open(folder.mount(), SMALL);
        append(1, 400);
        simulator.runFor(Duration.ofMillis(500));
        process.kill();
        assertThat(segmentNames(folder)).hasSize(2);
        folder.files().remove(segmentNames(folder).getLast());

        assertThatThrownBy(() -> open(folder.mount(), SMALL, Wal.Past.THIS_RELEASE))
                .isInstanceOf(DamagedLogException.class);
        open(folder.mount(), SMALL, Wal.Past.ANY_RELEASE);

        assertThat(read(1, 1).payload()).isEqualTo(payload(1, 400));
    }

    @Test
    void aLogNoticesTheLossOfEachBatchOnceItIsAcknowledged() throws IOException {
        open(folder.mount(), SMALL);
        for (int i = 0; i < 30; i++) {
            SimFolder before = folder.copy();
            append(1, 100);

            before.files().put("synced-to", folder.copy().files().get("synced-to"));
            assertThatThrownBy(() -> open(before.mount(), SMALL)).hasMessageContaining("had been synced up to");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"deleted", "emptied", "wiped", "newest note wiped"})
    void aLostEndIsNoticedThoughItsNoteIsLostToo(String fate) throws IOException {
        open(folder.mount(), SMALL);
        for (int i = 0; i < 4; i++) {
            SimFolder before = folder.copy();
            append(1, 100);

            before.files().remove("synced-to");
            if (fate.endsWith("wiped")) {
                before.files().put("synced-to", folder.copy().files().get("synced-to"));
                wipeNote(before, i + 1);
            }
            if (fate.equals("wiped")) {
                wipeNote(before, i + 2);
            } else if (fate.equals("emptied")) {
                before.mount().open("synced-to").close();
            }
            assertThatThrownBy(() -> open(before.mount(), SMALL, Wal.Past.THIS_RELEASE))
                    .hasMessageContaining("synced-to is missing or unreadable");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aNoteThatIsTornAsItIsWrittenIsNoDamage(int batches) throws IOException {
        open(folder.mount(), SMALL);
        for (int i = 0; i < batches; i++) {
            append(1, 100);
        }
        process.kill();
        wipeNote(folder, batches);

        open(folder.mount(), SMALL, Wal.Past.THIS_RELEASE);

        assertThat(wal.log(1).lastIndex()).isEqualTo(batches);
    }

    @Test
    void anOperatorCanExcuseLostNotesForOneStart() throws IOException {
        open(folder.mount(), SMALL);
        SimFolder shorter = folder.copy();
        append(1, 100);
        process.kill();
        shorter.files().put("synced-to", folder.files().remove("synced-to"));
        folder.mount().open("synced-to.lost").close();
        shorter.mount().open("synced-to.lost").close();

        open(folder.mount(), SMALL, Wal.Past.THIS_RELEASE);

        assertThat(wal.log(1).lastIndex()).isEqualTo(1);
        process.kill();
        folder.files().remove("synced-to");
        assertThatThrownBy(() -> open(folder.mount(), SMALL, Wal.Past.THIS_RELEASE))
                .hasMessageContaining("synced-to is missing or unreadable");
        assertThatThrownBy(() -> open(shorter.mount(), SMALL, Wal.Past.THIS_RELEASE))
                .hasMessageContaining("had been synced up to");
    }

    @Test
    void aLogThatNeverFallsIdleNotesItsEndToo() throws IOException {
        open(folder.mount(), SMALL);
        SimFolder before = folder.copy();
        appendForEver();
        simulator.runFor(Duration.ofMillis(1500));
        process.kill();

        before.files().compute("synced-to", (name, _) -> folder.copy().files().get(name));
        assertThatThrownBy(() -> open(before.mount(), SMALL)).hasMessageContaining("had been synced up to");
    }

    private void appendForEver() {
        long index = wal.log(1).lastIndex() + 1;
        wal.log(1).append(new Entry(index, 1, index, Entry.Kind.DATA, payload(index, 1)));
        wal.sync(this::appendForEver);
    }

    private static void wipeNote(SimFolder in, int turn) throws IOException {
        LogDirectory.File file = in.mount().open("synced-to");
        file.write(turn % 2 * 4096L, ByteBuffer.allocate(4096));
        file.sync();
    }

    @Test
    void theLogIsFoundAgainUnderALocaleWithOtherDigits() throws IOException {
        Locale usual = Locale.getDefault(Locale.Category.FORMAT);
        Locale.setDefault(Locale.Category.FORMAT, ARABIC);
        try {
            open(folder.mount(), SMALL);
            append(1, 100);
            assertThat(folder.files()).containsKey("000000000001.log");
            reopen();
        } finally {
            Locale.setDefault(Locale.Category.FORMAT, usual);
        }
        assertThat(wal.log(1).lastIndex()).isEqualTo(1);
    }

    /** Each start of release 0.5.0 wrote over the first files of the log before it, and left the rest. */
    @ParameterizedTest(name = "{0} of the last log's files have the usual digits")
    @ValueSource(ints = {0, 1, 100})
    void theLastLogThatWasNamedInOtherDigitsIsRead(int usualNames, @TempDir Path directory) throws IOException {
        saveAsAnEarlierRelease(90, 0, directory);
        saveAsAnEarlierRelease(30, usualNames, directory);

        for (int entries = 30; entries < 33; entries++) {
            open(LogDirectory.at(directory), SMALL);
            assertThat(wal.log(1).lastIndex()).isEqualTo(entries);
            assertThat(read(1, 1).payload()).isEqualTo(payload(1, 100));
            append(1, 100);
            wal.close();
        }
    }

    private void saveAsAnEarlierRelease(int entries, int usualNames, Path directory) throws IOException {
        SimFolder written = new SimFolder();
        open(written.mount(), SMALL);
        for (int i = 0; i < entries; i++) {
            append(1, 100);
        }
        try (LogDirectory target = LogDirectory.at(directory)) {
            for (String name : segmentNames(written)) {
                long sequence = SegmentFile.sequenceOf(name);
                SimFile file = written.files().get(name);
                target.open(sequence <= usualNames ? name : String.format(ARABIC, "%012d.log", sequence))
                        .write(0, written.mount().open(name).read(0, file.size()));
            }
        }
    }

    private static List<String> segmentNames(SimFolder log) {
        return log.files().keySet().stream()
                .filter(name -> name.endsWith(".log"))
                .toList();
    }

    @Test
    void everyFlippedBitInAnIdleLogsLastEntryIsDamageAndNotATornWrite() throws IOException {
        open(folder.mount(), SMALL);
        append(1, 100);
        long end = SegmentFile.HEADER_BYTES + wal.writtenBytes();
        simulator.runFor(PATIENCE);

        for (int offset = 0; offset < end; offset++) {
            SimFolder copy = folder.copy();
            copy.files().firstEntry().getValue().flipBit(offset, offset % 8);
            assertThatThrownBy(() -> open(copy.mount(), SMALL)).isInstanceOf(DamagedLogException.class);
        }
    }

    @Test
    void anIdleLogWhoseEndIsWipedFromAnyByteOnIsDamagedOrWhole() throws IOException {
        open(folder.mount(), WalOptions.DEFAULT);
        append(1, 100);
        append(1, 100);
        long end = SegmentFile.HEADER_BYTES + wal.writtenBytes();
        simulator.runFor(PATIENCE);
        process.kill();

        for (int offset = SegmentFile.HEADER_BYTES; offset < end + BatchHeader.BYTES; offset++) {
            SimFolder copy = folder.copy();
            copy.files().firstEntry().getValue().write(offset, ByteBuffer.allocate(512));
            if (offset < end) {
                assertThatThrownBy(() -> open(copy.mount(), SMALL)).hasMessageContaining("had been synced up to");
            } else {
                open(copy.mount(), SMALL);
                assertThat(read(1, 2).payload()).isEqualTo(payload(2, 100));
                process.kill();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 3000, 20_000})
    void anyOneWipedSectorIsMendedButAFilesFirstAndTheLogsLast(int entryBytes) throws IOException {
        WalOptions options = new WalOptions(1 << 20, 32 << 10, 64 << 10, 1 << 20);
        open(folder.mount(), options);
        wal.keepParity();
        for (int i = 0; i < 20; i++) {
            append(1, entryBytes);
            simulator.runFor(Duration.ofMillis(600));
        }
        simulator.runFor(PATIENCE);
        process.kill();
        int mended = 0;
        int refused = 0;

        for (String name : segmentNames(folder)) {
            for (int at = 4096; at + 4096 <= folder.files().get(name).size(); at += 4096) {
                SimFolder copy = folder.copy();
                copy.files().get(name).write(at, ByteBuffer.allocate(4096));
                try {
                    open(copy.mount(), options);
                } catch (DamagedLogException _) {
                    refused++;
                    continue;
                }
                if (wal.skippedDamage() != null) {
                    assertThat(refused)
                            .as("earlier sectors that were not mended")
                            .isZero();
                    mended++;
                }
                for (int index = 1; index <= 20; index++) {
                    assertThat(read(1, index).payload()).isEqualTo(payload(index, entryBytes));
                }
                process.kill();
            }
        }

        assertThat(mended).isGreaterThan(5);
        assertThat(refused)
                .as("the sector that the last sum shares with its stretch")
                .isLessThanOrEqualTo(1);
    }

    @Test
    void aCheckpointMakesDamageHarmlessOnlyBeforeTheFirstUnreleasedEntry() throws IOException {
        open(folder.mount(), WalOptions.DEFAULT);
        wal.log(1).saveVote(4, 2);
        wal.saveNote(new byte[] {1, 2, 3});
        wal.witness(9, 99);
        append(1, 100);
        append(2, 100);
        long needed = SegmentFile.HEADER_BYTES + wal.writtenBytes();
        append(1, 100);
        wal.log(1).releaseThrough(1);
        wal.log(2).releaseThrough(1);
        wal.checkpoint();
        append(2, 100);
        long end = SegmentFile.HEADER_BYTES + wal.writtenBytes();
        long position = wal.durablePosition();
        simulator.runFor(PATIENCE);

        reopen();
        assertThat(wal.skippedDamage()).isNull();
        assertThat(read(1, 1).payload())
                .as("an entry that a follower may yet need")
                .isEqualTo(payload(1, 100));

        for (int offset = SegmentFile.HEADER_BYTES; offset < end; offset++) {
            SimFolder copy = folder.copy();
            copy.files().firstEntry().getValue().flipBit(offset, offset % 8);
            if (offset >= needed) {
                assertThatThrownBy(() -> open(copy.mount(), SMALL)).isInstanceOf(DamagedLogException.class);
                continue;
            }
            open(copy.mount(), WalOptions.DEFAULT);
            assertThat(wal.skippedDamage()).contains("000000000001.log is unreadable");
            assertThat(List.of(
                            wal.log(1).term(), (long) wal.log(1).votedFor(), wal.witnessed(9), wal.durablePosition()))
                    .containsExactly(4L, 2L, 99L, position);
            assertThat(wal.note()).containsExactly(1, 2, 3);
            assertThat(List.of(read(1, 2), read(2, 2)))
                    .allMatch(entry -> Arrays.equals(entry.payload(), payload(2, 100)));
            process.kill();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void damageInAFilesLastBatchIsHarmlessOnlyIfACheckpointCoversIt(boolean released) throws IOException {
        open(folder.mount(), SMALL);
        wal.log(1).saveVote(4, 2);
        append(1, 100);
        long batchStart = SegmentFile.HEADER_BYTES + wal.writtenBytes();
        append(2, 100);
        long batchEnd = SegmentFile.HEADER_BYTES + wal.writtenBytes();
        // A start goes on in a new file.
        reopen();
        append(1, 100);
        wal.log(1).releaseThrough(1);
        wal.log(2).releaseThrough(released ? 1 : 0);
        wal.checkpoint();
        simulator.runFor(PATIENCE);
        process.kill();

        for (int offset = (int) batchStart; offset < batchEnd; offset++) {
            SimFolder copy = folder.copy();
            copy.files().firstEntry().getValue().flipBit(offset, offset % 8);
            if (!released) {
                assertThatThrownBy(() -> open(copy.mount(), SMALL)).isInstanceOf(DamagedLogException.class);
                continue;
            }
            open(copy.mount(), SMALL);
            assertThat(wal.skippedDamage()).contains("000000000001.log is unreadable at byte " + batchStart);
            assertThat(wal.log(1).votedFor()).isEqualTo(2);
            assertThat(wal.log(2).lastIndex()).isEqualTo(1);
            assertThat(read(1, 2).payload()).isEqualTo(payload(2, 100));
            process.kill();
        }
    }

    /** No gap would show the loss of a range's last entry. */
    @Test
    void aCheckpointNeedsAnEntryThatLiesBeforeTheCarriedCopyOfAnEarlierOne() throws IOException {
        open(folder.mount(), SMALL);
        append(1, 200);
        for (int i = 0; folder.files().containsKey(SegmentFile.name(1)); i++) {
            append(i == 40 ? 1 : 2, i == 40 ? 200 : 100);
            wal.log(2).releaseThrough(wal.log(2).lastIndex());
        }
        wal.checkpoint();
        simulator.runFor(PATIENCE);
        assertThat(wal.log(1).lastIndex()).isEqualTo(2);

        folder.files().values().forEach(file -> file.flipBitOf(payload(2, 200)));

        assertThatThrownBy(this::reopen).isInstanceOf(DamagedLogException.class);
    }

    @Test
    void damageFoundWhileReadingBackHaltsTheNode() throws IOException {
        open(folder.mount(), SMALL);
        append(1, 100);
        wal.log(1).evictThrough(1);
        folder.files().firstEntry().getValue().flipBit(200, 0);

        wal.log(1).entries(1, 1, 1000, () -> {});
        assertThat(awaitHalt()).isInstanceOf(DamagedLogException.class);
    }

    @Test
    void aNewerFormatIsRefusedAndNotCalledDamage() throws IOException {
        open(folder.mount(), SMALL);
        ByteBuffer header = SegmentFile.header(1, 1).putInt(4, SegmentFile.FORMAT_VERSION + 1);
        Checksums.putTrailer(header.position(SegmentFile.HEADER_BYTES - Integer.BYTES));
        folder.files().firstEntry().getValue().write(0, header.flip());

        assertThatThrownBy(this::reopen)
                .isNotInstanceOf(DamagedLogException.class)
                .hasMessageContaining("format 2");
    }

    @Test
    void aFullDiskHaltsTheNodeAndAcknowledgesNothingMore() throws IOException {
        open(folder.mount(), SMALL);
        append(1, 10);
        folder.setFull(true);
        List<String> acknowledged = new ArrayList<>();
        wal.log(1).append(new Entry(2, 1, 2, Entry.Kind.DATA, new byte[5000]));
        wal.sync(() -> acknowledged.add("2"));

        assertThat(awaitHalt()).hasMessageContaining("No space left").hasMessageContaining("Free space");
        assertThat(acknowledged).isEmpty();
        folder.setFull(false);
        reopen();
        assertThat(wal.log(1).lastIndex()).isEqualTo(1);
    }

    @Test
    void whatIsAcknowledgedAfterAFailedSyncAndARestartSurvivesAReboot() throws IOException {
        haltOnFailedSync();

        reopen();
        append(1, 100);
        long acknowledged = wal.log(1).lastIndex();
        folder.losePower(simulator.random());
        reopen();

        assertThat(read(1, acknowledged).payload()).isEqualTo(payload(acknowledged, 100));
    }

    @Test
    void aBatchThatTheDiskWillNotKeepIsNotBuiltOn() throws IOException {
        haltOnFailedSync();
        folder.files().values().forEach(SimFile::loseRewrites);

        assertThatThrownBy(this::reopen).hasMessageContaining("did not keep the end of the log");
        reopen();
        assertThat(wal.log(1).lastIndex()).isEqualTo(1);
    }

    private void haltOnFailedSync() throws IOException {
        open(folder.mount(), SMALL);
        append(1, 300);
        // The next segment is prepared meanwhile, so the sync that fails is the batch's.
        simulator.runFor(Duration.ofMillis(500));
        folder.failSyncAfter(0, simulator.random());
        wal.log(1).append(new Entry(2, 1, 2, Entry.Kind.DATA, payload(2, 300)));
        wal.sync(() -> {});
        assertThat(FailedSync.explains(awaitHalt())).isTrue();
    }

    private void open(LogDirectory directory, WalOptions options) throws IOException {
        open(directory, options, Wal.Past.MAYBE_NEW);
    }

    private void open(LogDirectory directory, WalOptions options, Wal.Past past) throws IOException {
        process = simulator.newMachine("node").start();
        wal = Wal.open(process, process.newLoop("range"), directory, options, past);
    }

    private void reopen() throws IOException {
        process.kill();
        open(folder.mount(), SMALL);
    }

    private Throwable awaitHalt() {
        List<Throwable> causes = new ArrayList<>();
        process.onHalt(causes::add);
        simulator.await("a halt", PATIENCE, () -> !causes.isEmpty());
        return causes.getFirst();
    }

    private void append(long range, int bytes) {
        long index = wal.log(range).lastIndex() + 1;
        wal.log(range).append(new Entry(index, 1, index, Entry.Kind.DATA, payload(index, bytes)));
        boolean[] durable = {false};
        wal.sync(() -> durable[0] = true);
        simulator.await("a sync", PATIENCE, () -> durable[0]);
    }

    private Entry read(long range, long index) {
        RaftLog log = wal.log(range);
        simulator.await(
                "a load",
                PATIENCE,
                () -> !log.entries(index, index, 1, () -> {}).isEmpty());
        return log.entries(index, index, 1, () -> {}).getFirst();
    }

    private static byte[] payload(long index, int bytes) {
        byte[] payload = new byte[bytes];
        Arrays.fill(payload, (byte) index);
        return payload;
    }
}
