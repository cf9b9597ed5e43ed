package io.stillframe.backup.admission;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.backup.work.JobRate;
import io.stillframe.governor.ByteRate;
import io.stillframe.governor.Governor;
import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Pack;
import io.stillframe.mvcc.Page;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.range.SealedData;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionTest {
    private static final int MIB = 1 << 20;
    private static final byte[] VALUE = new byte[1000];
    private static final long MILLISECOND = 1_000_000;

    private final Simulator simulator = new Simulator(1);
    private final SimProcess node = simulator.newMachine("node").start();
    private final Loop loop = node.newLoop("control");
    private final Endless data = new Endless();
    private final Map<Long, Integer> pagesByJob = new HashMap<>();
    private final Governor governor = new Governor(loop);
    private final Admission admission =
            new Admission(loop, node.newWorkers("export", 8), data, governor, fixed(ByteRate.UNLIMITED));
    private int confirmedPages;

    /** A range in which every page scans its limit, and a little more, and returns a share of that. */
    private static final class Endless implements SealedData {
        @Override
        public boolean mayBeDiscarded(Span span, long asOf) {
            return false;
        }

        @Override
        public Closures closuresAt(Key key) {
            return new Closures(Span.ALL, Long.MAX_VALUE, List.of());
        }

        int savedPercent = 100;
        int rangeBytes = Integer.MAX_VALUE;
        long scannedBytes;
        int lastLimit;

        @Override
        public Page read(Cursor cursor, Key end, Selection selection, PageLimits limits) {
            lastLimit = Math.min(rangeBytes, limits.scannedBytes());
            int versions = (lastLimit + 100) / 100 * savedPercent / VALUE.length;
            List<Pack> packs = Collections.nCopies(versions, Pack.of(new Version(Key.EMPTY, 1, VALUE)));
            if (limits.drain() != null) {
                packs.forEach(limits.drain());
                packs = List.of();
            }
            scannedBytes += lastLimit + 100;
            return new Page(packs, cursor, lastLimit + 100);
        }

        @Override
        public CompletableFuture<Span> awaitSealed(Key key, Span wanted, long timestamp) {
            return CompletableFuture.completedFuture(Span.ALL);
        }

        @Override
        public Key middleKey(Span span) {
            return null;
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {16 << 10, 1 << 20, 200 << 20})
    void everySecondsScannedBytesStayWithinTenPercentOfTheRate(long rate) {
        configure(fixed(rate));
        export(1, 4);
        export(2, 4);
        simulator.runFor(ofMillis(100));

        for (int second = 0; second < 10; second++) {
            assertThat(scannedInASecond()).isBetween(rate * 9 / 10, rate * 11 / 10);
        }
    }

    @Test
    void aJobThatWaitsForItsRateFillsOneFileAtATime() {
        configure(fixed(MIB));
        List<Integer> files = new ArrayList<>();
        loop.execute(() -> IntStream.range(0, 4).forEach(file -> fill(file, 0, files)));
        simulator.runFor(ofSeconds(2));

        assertThat(files).hasSize(4 * 5).isSorted();
    }

    private void fill(int file, int pages, List<Integer> order) {
        if (pages < 5) {
            (pages == 0
                            ? admission.submit(1, MIB, AdmissionTest::read)
                            : admission.submitFurther(1, MIB, AdmissionTest::read))
                    .thenRun(() -> {
                        order.add(file);
                        fill(file, pages + 1, order);
                    });
        }
    }

    @Test
    void noMorePagesRunThanThereAreSlots() {
        node.machine().stallDisk(ofSeconds(10).toNanos());
        export(1, 300);
        simulator.runFor(ofSeconds(1));

        assertThat(admission.running()).isEqualTo(4);
        assertThat(admission.waiting(1)).isEqualTo(296);
    }

    @Test
    void secondReadingsShareTheSlots() {
        node.machine().stallDisk(ofSeconds(10).toNanos());
        export(1, 3);
        confirm(10);
        simulator.runFor(ofSeconds(1));

        assertThat(admission.running()).isEqualTo(4);
    }

    @Test
    void secondReadingsTakeTurnsWithTheNodesOwnPages() {
        configure(new ExportLimits(1, ByteRate.UNLIMITED, ByteRate.UNLIMITED, MIB, false));
        confirm(50);
        export(1, 4);
        simulator.runFor(ofSeconds(1));

        assertThat(pagesByJob.get(1L)).isBetween(confirmedPages - 2, confirmedPages + 2);
    }

    @Test
    void secondReadingsWaitForNeitherTheRateNorMemory() {
        configure(fixed(1));
        export(1, 4);
        simulator.runFor(ofSeconds(1));
        admission.watchMemory(() -> true);
        confirm(1);
        simulator.runFor(ofSeconds(1));

        assertThat(confirmedPages).isGreaterThan(10);
    }

    @Test
    void aJobWithOnePageQueuedGetsAsManyTurnsAsAJobWithHundreds() {
        configure(fixed(MIB));
        export(1, 300);
        export(2, 1);
        simulator.runFor(ofSeconds(10));

        assertThat(pagesByJob.get(2L)).isGreaterThan(pagesByJob.get(1L) * 9 / 10);
    }

    @Test
    void aNewRateAndPageSizeReachPagesThatAreAlreadyWaiting() {
        configure(fixed(1));
        export(1, 4);
        simulator.runFor(ofSeconds(5));
        long before = data.scannedBytes;

        configure(new ExportLimits(4, ByteRate.UNLIMITED, ByteRate.UNLIMITED, 4096, false));
        simulator.runFor(ofMillis(100));

        assertThat(data.scannedBytes).isGreaterThan(before + 10 * 4096);
        assertThat(data.lastLimit).isEqualTo(4096);
    }

    @Test
    void askingForAPermitWhileReadingStopsTheNode() {
        List<Throwable> halts = new ArrayList<>();
        node.onHalt(halts::add);
        loop.execute(() -> admission.submit(1, _ -> admission.submit(1, AdmissionTest::read)));
        simulator.runFor(ofSeconds(1));

        assertThat(halts).singleElement().asString().contains("holding no snapshot and no range");
    }

    @Test
    void askingForAPermitOnAnotherEventLoopStopsTheNode() {
        List<Throwable> halts = new ArrayList<>();
        node.onHalt(halts::add);
        var _ = CompletableFuture.runAsync(() -> admission.submit(1, AdmissionTest::read), node.newLoop("range"));
        simulator.runFor(ofSeconds(1));

        assertThat(halts).singleElement().asString().contains("holding no snapshot and no range");
    }

    @Test
    void aTakersFailureFailsItsPageButNeverReachesTheStore() {
        Permit permit = new Permit(data, MIB);
        Consumer<Pack> taker = _ -> {
            throw new IllegalStateException("no compressor");
        };

        assertThatThrownBy(() -> permit.read(Cursor.at(Key.EMPTY), Key.EMPTY, Selection.stateAt(1), taker))
                .hasMessage("no compressor");
        assertThat(data.scannedBytes).isPositive();
    }

    @Test
    void aPermitCannotBeKeptForLater() {
        List<Permit> kept = new ArrayList<>();
        loop.execute(() -> admission.submit(1, kept::add));
        simulator.runFor(ofSeconds(1));

        assertThatIllegalStateException().isThrownBy(() -> read(kept.getFirst()));
    }

    @Test
    void theAdaptiveThrottleUsesTheCeilingWhileWritesAreUndisturbed() {
        startAdaptiveExport(_ -> 2 * MILLISECOND);

        assertThat(scannedInASecond()).isGreaterThan(190L * MIB);
    }

    @Test
    void theAdaptiveThrottleStaysNearTheRateThatWritesCanBear() {
        startAdaptiveExport(rate -> rate > 80 * MIB ? 20 * MILLISECOND : 2 * MILLISECOND);

        assertThat(scannedInASecond()).isBetween(45L * MIB, 85L * MIB);
    }

    @Test
    void theAdaptiveThrottleNeverStarvesABackup() {
        startAdaptiveExport(rate -> rate > 0 ? simulator.nowNanos() / 10 : MILLISECOND);

        assertThat(scannedInASecond()).isBetween(Floor.PROMISED_BYTES_PER_SECOND, 36_000_000L);
    }

    @Test
    void theAdaptiveThrottleStaysAtItsFloorWhileWritesAreSlowEvenIfTheyUsuallyAre() {
        startAdaptiveExport(_ -> 20 * MILLISECOND);

        assertThat(scannedInASecond()).isBetween(Floor.PROMISED_BYTES_PER_SECOND, 38_000_000L);
    }

    @Test
    void theFloorMakesUpForLostTimeGentlyAndThenSettles() {
        startAdaptiveExport(_ -> 20 * MILLISECOND);
        long before = data.scannedBytes;
        node.machine().stallDisk(ofSeconds(4).toNanos());

        for (int second = 0; second < 20; second++) {
            assertThat(scannedInASecond()).isLessThan(2 * Floor.PROMISED_BYTES_PER_SECOND);
        }
        assertThat((data.scannedBytes - before) / 20).isBetween(35_000_000L, 36_500_000L);
        assertThat(scannedInASecond()).isLessThan(38_000_000L);
    }

    @Test
    void aShortJobKeepsTheFloorEvenWithASecondLostAtItsEnds() {
        configure(new ExportLimits(4, 200 * MIB, ByteRate.UNLIMITED, MIB, true));
        loop.repeat(ofMillis(2), () -> governor.recordWrite(20 * MILLISECOND));
        simulator.runFor(ofSeconds(5));
        export(1, 4);
        simulator.runFor(ofSeconds(5));

        assertThat(data.scannedBytes / 6).isBetween(Floor.PROMISED_BYTES_PER_SECOND, 36_000_000L);
    }

    @Test
    void whatTheCeilingHeldBackIsNotMadeUp() {
        startAdaptiveExport(_ -> 20 * MILLISECOND);
        configure(new ExportLimits(4, MIB, ByteRate.UNLIMITED, MIB, true));
        simulator.runFor(ofSeconds(20));
        configure(new ExportLimits(4, 200 * MIB, ByteRate.UNLIMITED, MIB, true));
        simulator.runFor(ofSeconds(1));

        assertThat(scannedInASecond()).isLessThan(38_000_000L);
    }

    @ParameterizedTest
    @CsvSource({"25, 4", "0, 6"})
    void theFloorCountsBytesSavedUpToALimit(int savedPercent, int timesTheFloor) {
        data.savedPercent = savedPercent;
        startAdaptiveExport(rate -> rate > 0 ? simulator.nowNanos() / 10 : MILLISECOND);

        assertThat(scannedInASecond() / timesTheFloor).isBetween(Floor.PROMISED_BYTES_PER_SECOND, 36_000_000L);
    }

    @Test
    void aJobsOwnRateHoldsOnlyThatJob() {
        configure(fixed(20 * MIB));
        loop.execute(() -> admission.setRate(1, new JobRate(0, MIB)));
        export(1, 4);
        simulator.runFor(ofSeconds(1));
        assertThat(scannedInASecond()).isBetween(MIB * 9L / 10, MIB * 11L / 10);

        export(2, 4);
        simulator.runFor(ofSeconds(1));
        assertThat(scannedInASecond()).isBetween(18L * MIB, 22L * MIB);
    }

    @ParameterizedTest
    @ValueSource(longs = {5_000_000, 90_000_000})
    void besideSlowWritesAJobWithADeadlineGetsWhatItNeedsAndNoMore(long least) {
        loop.execute(() -> admission.setRate(1, new JobRate(least, 0)));
        startAdaptiveExport(_ -> 20 * MILLISECOND);

        assertThat(scannedInASecond()).isBetween(least * 9 / 10, least * 11 / 10);
    }

    @Test
    void theAdaptiveThrottleAlsoSlowsAnExportOfTinyRanges() {
        data.rangeBytes = 400;
        startAdaptiveExport(_ -> 20 * MILLISECOND);

        assertThat(scannedInASecond() / 500).as("ranges a second").isBetween(200L, 350L);
    }

    @Test
    void jobsWithoutADeadlineShareOneFloor() {
        startAdaptiveExport(_ -> 20 * MILLISECOND);
        export(2, 4);
        simulator.runFor(ofSeconds(1));

        assertThat(scannedInASecond()).isBetween(Floor.PROMISED_BYTES_PER_SECOND, 38_000_000L);
    }

    /** Runs writes, whose latency depends on the export rate, for a while without an export and then with one. */
    private void startAdaptiveExport(LongUnaryOperator latencyAtRate) {
        configure(new ExportLimits(4, 200 * MIB, ByteRate.UNLIMITED, MIB, true));
        loop.repeat(
                ofMillis(2),
                () -> governor.recordWrite(
                        latencyAtRate.applyAsLong(data.scannedBytes == 0 ? 0 : admission.bytesPerSecond())));
        simulator.runFor(ofSeconds(5));
        export(1, 4);
        simulator.runFor(ofSeconds(10));
    }

    private long scannedInASecond() {
        long before = data.scannedBytes;
        simulator.runFor(ofSeconds(1));
        return data.scannedBytes - before;
    }

    private void configure(ExportLimits limits) {
        loop.execute(() -> admission.configure(limits));
    }

    private void export(long job, int lanes) {
        for (int i = 0; i < lanes; i++) {
            loop.execute(() -> readForever(job));
        }
    }

    private void confirm(int atOnce) {
        for (int i = 0; i < atOnce; i++) {
            loop.execute(this::confirmForever);
        }
    }

    private void confirmForever() {
        admission.submitPaid(data, AdmissionTest::read).thenRun(() -> {
            confirmedPages++;
            confirmForever();
        });
    }

    private void readForever(long job) {
        admission.submit(job, AdmissionTest::read).thenRun(() -> {
            pagesByJob.merge(job, 1, Integer::sum);
            readForever(job);
        });
    }

    private static Page read(Permit permit) {
        return permit.read(Cursor.at(Key.EMPTY), Key.EMPTY, Selection.stateAt(1), _ -> {});
    }

    private static ExportLimits fixed(long bytesPerSecond) {
        return new ExportLimits(4, bytesPerSecond, ByteRate.UNLIMITED, MIB, false);
    }
}
