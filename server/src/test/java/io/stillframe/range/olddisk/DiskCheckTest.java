package io.stillframe.range.olddisk;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.runtime.Loop;
import io.stillframe.sim.SimFolder;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import io.stillframe.wal.Wal;
import io.stillframe.wal.WalOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A good disk is never taken for an old one, and an old one does not hide by growing. */
class DiskCheckTest {
    private static final int PEER = 2;
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private final Simulator simulator = new Simulator(1);
    private final SimFolder folder = new SimFolder();
    private final List<String> accusations = new ArrayList<>();
    private SimProcess process;
    private Wal wal;
    private DiskCheck check;

    @Test
    void aPeerThatAnsweredEachDoubtAccusesNobody() throws IOException {
        startInDoubt();
        check.onAnswer(PEER, 1, 0);
        long witnessed = runOnAndStop();

        startInDoubt();
        check.onAnswer(PEER, 1, witnessed);
        witnessed = runOnAndStop();

        startInDoubt();
        check.onAnswer(PEER, 1, witnessed);

        assertThat(accusations).isEmpty();
    }

    @Test
    void aPeerThatTheDiskHasForgottenIsJudgedByWhereTheLogEndedThen() throws IOException {
        startInDoubt();
        wal.log(1).saveVote(1, 1);
        wal.log(1).saveVote(2, 1);
        wal.sync(() -> {});
        simulator.await("a sync", PATIENCE, () -> wal.durablePosition() == 3);
        process.kill();

        startInDoubt();
        check.onAnswer(PEER, 1, 2);

        assertThat(accusations).hasSize(1);
    }

    @Test
    void hearingFromAPeerBeforeOrDuringADoubtIsNoAnswer() throws IOException {
        openLog();
        wal.witness(PEER, 7);
        long endOfLog = growLogAndStop();
        startInDoubt();
        growLogAndStop();
        startInDoubt();
        check.onPosition(PEER, 1, 9);
        growLogAndStop();

        startInDoubt();
        check.onAnswer(PEER, 1, endOfLog + 1);

        assertThat(accusations).hasSize(1);
    }

    @Test
    void restartsKeepTheSettledRangesAndARebootDoesNot() throws IOException {
        startInDoubt();
        settle(1, 50_000);
        growLogAndStop();
        start(DiskAge.CURRENT);
        settle(50_000, 50_010);
        growLogAndStop();

        start(DiskAge.CURRENT);
        assertThat(check.startedInDoubt).isTrue();
        assertThat(check.settledBefore).hasSize(50_010);
        growLogAndStop();

        startInDoubt();
        assertThat(check.settledBefore).isEmpty();
        settle(7, 7);
        growLogAndStop();
        start(DiskAge.CURRENT);
        assertThat(check.settledBefore).containsExactly(7L);
    }

    @ParameterizedTest
    @EnumSource(names = {"UNKNOWN", "COPIED"})
    void aDoubtThatOutlastsRestartsStaysOfItsKind(DiskAge age) throws IOException {
        startInDoubt();
        growLogAndStop();
        start(age);
        assertThat(check.maySettleInPart()).isEqualTo(age == DiskAge.UNKNOWN);
        settle(1, 1);
        growLogAndStop();
        start(DiskAge.CURRENT);
        growLogAndStop();

        openLog();
        assertThat(Doubts.assumedAge(wal, DiskAge.CURRENT)).isEqualTo(age);
    }

    @Test
    void onceAllHaveSettledTheLogStopsRewritingTheirList() throws IOException {
        startInDoubt();
        settle(1, 50_000);
        awaitSync();
        check.doubts.noteAllSettled();
        assertThat(bytesOfACheckpoint()).isLessThan(10_000);
        growLogAndStop();

        start(DiskAge.CURRENT);
        assertThat(check.startedInDoubt).isFalse();
        assertThat(bytesOfACheckpoint()).isLessThan(10_000);
    }

    private void settle(long firstRange, long lastRange) {
        check.noteSettled(LongStream.rangeClosed(firstRange, lastRange).boxed().toList(), () -> {});
    }

    private long bytesOfACheckpoint() {
        long before = wal.writtenBytes();
        wal.log(1).saveVote(wal.log(1).term() + 1, 1);
        wal.checkpoint();
        awaitSync();
        return wal.writtenBytes() - before;
    }

    private void awaitSync() {
        CompletableFuture<Boolean> synced = new CompletableFuture<>();
        wal.sync(() -> synced.complete(true));
        simulator.await("a sync", PATIENCE, synced::isDone);
    }

    private void openLog() throws IOException {
        process = simulator.newMachine("node").start();
        Loop loop = process.newLoop("range");
        wal = Wal.open(process, loop, folder.mount(), WalOptions.DEFAULT);
    }

    private void startInDoubt() throws IOException {
        start(DiskAge.UNKNOWN);
    }

    private void start(DiskAge found) throws IOException {
        openLog();
        check = new DiskCheck(wal, found, accusations::add);
        check.begin();
    }

    /** Returns the last position that the peer was told. */
    private long runOnAndStop() {
        simulator.await("the peer's word", PATIENCE, () -> check.isVouchedBy(PEER));
        return growLogAndStop();
    }

    private long growLogAndStop() {
        wal.log(1).saveVote(wal.log(1).term() + 1, 1);
        CompletableFuture<Long> position = new CompletableFuture<>();
        wal.sync(() -> position.complete(wal.durablePosition()));
        simulator.await("a sync", PATIENCE, position::isDone);
        process.kill();
        return position.resultNow();
    }
}
