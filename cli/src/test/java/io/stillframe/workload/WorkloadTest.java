package io.stillframe.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import io.stillframe.runtime.Futures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class WorkloadTest {
    private static final int KEYS = 1003;

    @Test
    void partsTogetherLoadEveryKeyOnceAndSplitEvenly() throws InterruptedException {
        MemoryStore store = new MemoryStore();
        try (Workload workload = open(store, 2)) {
            int splits = 0;
            for (int index = 1; index <= 3; index++) {
                workload.load(new Part(index, 3), _ -> {});
                splits += workload.splitKeys(new Part(index, 3), 10).size();
            }
            assertThat(splits).isEqualTo(9);
        }
        assertThat(store.history)
                .hasSize(KEYS)
                .allSatisfy((_, versions) -> assertThat(versions).hasSize(1));
        assertThat(store.history.lastKey()).isEqualTo(Key.of("acct/0000000000000001002"));
    }

    @Test
    void recordTellsTheStateAtItsTimestampFromAnEarlierOrLaterOne(@TempDir Path dir) throws Exception {
        MemoryStore store = new MemoryStore() {
            @Override
            public synchronized CompletableFuture<Long> put(Key key, byte[] value) {
                CompletableFuture<Long> written = super.put(key, value);
                return clock == 7000 ? Futures.failed(ErrorCode.UNKNOWN, "lost reply") : written;
            }
        };
        TrafficOptions traffic = traffic();
        traffic.record = dir.resolve("record");
        try (Workload workload = open(store, 2)) {
            workload.load(Part.WHOLE, _ -> {});
            Report report = workload.run(traffic, () -> store.now().join() > 10_000, _ -> {});
            assertThat(report.wrongAnswers()).isZero();
            assertThat(report.errorsByCode()).containsOnlyKeys("UNKNOWN");

            assertThat(wrongKeys(workload, traffic.record, 5000, 5000)).isZero();
            assertThat(wrongKeys(workload, traffic.record, 7000, 7000)).isZero();
            assertThat(wrongKeys(workload, traffic.record, 7000, 6999)).isZero();
            assertThat(wrongKeys(workload, traffic.record, 5000, 4999)).isOne();
            assertThat(wrongKeys(workload, traffic.record, 5000, 5001)).isOne();
            assertThat(wrongKeys(workload, traffic.record, KEYS, KEYS + 1)).isOne();
        }
        byte[] whole = Files.readAllBytes(traffic.record);
        Files.write(traffic.record, Arrays.copyOf(whole, whole.length - 24));
        assertThatThrownBy(() -> new RecordCheck(List.of(traffic.record), 1)).hasMessageContaining("incomplete");
    }

    @Test
    void anAuditFindsHalfATransfer() throws Exception {
        MemoryStore store = new MemoryStore();
        TrafficOptions traffic = traffic();
        traffic.useLedgerMix(true);
        try (Workload workload = open(store, 2)) {
            workload.load(Part.WHOLE, _ -> {});
            workload.run(traffic, () -> store.now().join() > 10_000, _ -> {});
            Books books = workload.audit(workload.now(), _ -> {});
            assertThat(books.changed()).isPositive();
            assertThat(books.addUp()).isTrue();

            store.counters.merge(Keys.FEES, -1L, Long::sum);
            assertThat(workload.audit(workload.now(), _ -> {}).surplus()).isEqualTo(-1);
        }
    }

    @Test
    void mergedReportsTakePercentilesOverAllProcesses() {
        Report fast = reportOf(Duration.ofMillis(1), 9950);
        Report slow = reportOf(Duration.ofSeconds(1), 50);
        Report merged = Report.merge(List.of(fast, Json.fromBytes(Json.toBytes(slow), Report.class)));
        assertThat(merged.windows()).hasSize(1);
        assertThat(merged.opsPerSecond()).isEqualTo(2000);
        assertThat(merged.worstWindowWriteP99Ms()).isBetween(1.0, 1.01);
        assertThat(merged.longestStallMs()).isBetween(1000.0, 1010.0);
        assertThat(merged.kinds().get(Kind.PUT).count()).isEqualTo(10_000);
    }

    @Test
    void aConditionalUpdateCountsWholeAmongWritesAndByItsPutAmongWriteRequests() {
        Tally tally = new Tally();
        tally.record(
                Kind.CONDITIONAL,
                Duration.ofMillis(30).toNanos(),
                Duration.ofMillis(20).toNanos());
        tally.record(
                Kind.GET, Duration.ofMillis(90).toNanos(), Duration.ofMillis(90).toNanos());

        Report.Window window = tally.asWindow(5000, 5000);

        assertThat(window.writes().maxMs()).isBetween(30.0, 30.5);
        assertThat(window.writeRequests().maxMs()).isBetween(20.0, 20.5);
    }

    private static Report reportOf(Duration latency, int count) {
        Tally tally = new Tally();
        for (int i = 0; i < count; i++) {
            tally.record(Kind.PUT, latency.toNanos(), latency.toNanos());
        }
        Report.Window window = tally.asWindow(5000, 5000);
        return Report.of(List.of(window), Map.of(Kind.PUT, window.writes()), new Problems(), 0);
    }

    private static long wrongKeys(Workload workload, Path record, long expectedAt, long readAt)
            throws IOException, InterruptedException {
        RecordCheck check = new RecordCheck(List.of(record), expectedAt);
        workload.readInto(check, readAt, _ -> {});
        return check.finish().wrongAnswers();
    }

    private static TrafficOptions traffic() {
        TrafficOptions traffic = new TrafficOptions();
        traffic.warmUp = Duration.ZERO;
        traffic.window = Duration.ofMillis(100);
        traffic.duration = Duration.ofMinutes(10);
        return traffic;
    }

    private static Workload open(MemoryStore store, int threads) {
        WorkloadOptions options = new WorkloadOptions();
        options.keys = KEYS;
        options.threads = threads;
        return new Workload(options, null, (_, _, _) -> store);
    }
}
