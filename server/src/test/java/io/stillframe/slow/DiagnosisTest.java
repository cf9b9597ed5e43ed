package io.stillframe.slow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.stillframe.meta.Member;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.TryId;
import io.stillframe.protocol.Write;
import io.stillframe.trace.Stage;
import io.stillframe.trace.TestTrace;
import io.stillframe.trace.Trace;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Takes made-up requests the whole way, from their traces through two nodes' ledgers to the judge. */
class DiagnosisTest {
    private static final long MILLI = 1_000_000;
    private static final long SECOND = 1000 * MILLI;
    private static final int CORES = 4;
    private static final Key HOT = Key.of("m/hot");
    private static final Jobs FULL = new Jobs(List.of("job 7 (full)"), true);

    private final TestNode one = new TestNode(1);
    private final TestNode two = new TestNode(2);

    @Test
    void theSlowestHundredthCountsAndNotTheTypicalRequest() {
        for (int second = 0; second < 20; second++) {
            one.second(Map.of(Stage.FSYNC, 3), 2000);
        }
        one.second(Map.of(Stage.LEASE, 50), 2000);

        Diagnosis found = diagnose(21);

        assertThat(found.causes()).extracting(Diagnosis.Finding::cause).containsExactly(Cause.LEASE);
        assertThat(found.requests()).isEqualTo(42_000);
        assertThat(found.slowRequests()).isEqualTo(420);
        assertThat(found.slowMeanMillis()).isCloseTo(50, withinPercentage(1));
        assertThat(found.slowest().getFirst().stages()).containsEntry("lease", 50.0);
        assertThat(found.slowest().getFirst().time()).startsWith("1970-01-01T00:00:20");
    }

    @Test
    void aSlowSyncIsNotTheFaultOfABackupThatHardlyUsesTheDisk() {
        one.usage = usage(0.5, 1, 0).plus(disk(30, 35, 0.05));
        one.second(Map.of(Stage.FSYNC, 40), 100);

        assertFound(Cause.LOG, "node 1", 0.04);
    }

    @Test
    void itIsThatOfOneThatKeepsTheDiskBusy() {
        one.usage = usage(0.5, 1, 0).plus(disk(900, 1000, 12));
        one.second(Map.of(Stage.FSYNC, 40), 100);

        assertFound(Cause.LOG, "job 7", 0.9);
    }

    @Test
    void butNotIfTheSyncsWereAsSlowBeforeItBegan() {
        for (int second = 0; second < 10; second++) {
            one.second(Map.of(Stage.FSYNC, 40), 100);
        }
        one.usage = usage(0.5, 1, 0).plus(disk(900, 1000, 12));
        one.second(Map.of(Stage.FSYNC, 40), 100);

        assertFound(Cause.LOG, "node 1", 0);
    }

    @Test
    void aSyncThatWaitedForACoreIsChargedToWhoeverHadTheCores() {
        one.withoutCore = 0.9;
        one.usage = usage(1, 0.2, 2.8);
        one.second(Map.of(Stage.FSYNC, 40), 100);
        assertFound(Cause.CORE, "other processes", 0.05);

        one.usage = usage(1, 3, 0);
        one.second(Map.of(Stage.FSYNC, 40), 100);
        assertFound(Cause.CORE, "job 7", 0.83);
    }

    @Test
    void manyShortWaitsForCoresDoNotHideASlowSyncOrAFarFollower() {
        one.withoutCore = 0.9;
        one.longestWaitMillis = 2;
        one.second(Map.of(Stage.FSYNC, 40), 100);
        assertFound(Cause.LOG, "node 1", 0);

        two.usage = usage(0, 0, 4)
                .plus(new Usage(
                        Map.of(Usage.Figure.WITHOUT_CORE_NANOS, SECOND, Usage.Figure.LONGEST_WAIT_NANOS, 2 * MILLI)));
        one.second(Map.of(Stage.CONFIRM, 40), 100);
        two.second(Map.of(), 0);
        assertFound(Cause.PEER, "node 1 for node 2", 0);
    }

    @Test
    void aNeighbourThatDidNoHarmBeforeIsLittleExcuseForABackup() {
        one.usage = usage(0, 0, 2);
        for (int second = 0; second < 10; second++) {
            one.second(Map.of(Stage.QUEUE, 2), 100);
        }
        one.withoutCore = 1;
        one.usage = usage(0, 2, 2);
        one.second(Map.of(Stage.QUEUE, 40), 100);

        assertFound(Cause.CORE, "job 7", 0.8);
    }

    @Test
    void aNodeThatItsOwnRequestsFillDoesNotBlameASmallBackup() {
        one.withoutCore = 1;
        one.usage = usage(3.7, 0.3, 0);
        one.second(Map.of(Stage.QUEUE, 40), 100);

        assertFound(Cause.CORE, "other requests", 0.08);
    }

    @Test
    void nodesThatShareCoresDoNotTakeEachOthersBackupsForStrangers() {
        two.hardware = one.hardware;
        one.withoutCore = 1;
        one.usage = usage(0, 0, 4);
        two.usage = usage(0, 4, 0);
        one.second(Map.of(Stage.QUEUE, 40), 100);
        two.second(Map.of(), 0);

        assertFound(Cause.CORE, "job 7", 1);
    }

    @Test
    void aWaitForAFollowerGoesToWhatStarvedIt() {
        one.second(Map.of(Stage.CONFIRM, 40), 100);
        two.second(Map.of(), 0);
        assertFound(Cause.PEER, "node 1 for node 2", 0);

        two.usage = usage(0, 4, 0)
                .plus(new Usage(Map.of(
                        Usage.Figure.WITHOUT_CORE_NANOS, 800 * MILLI, Usage.Figure.LONGEST_WAIT_NANOS, 50 * MILLI)));
        one.second(Map.of(Stage.CONFIRM, 40), 100);
        two.second(Map.of(), 0);
        assertFound(Cause.CORE, "node 2", 0.8);
    }

    @Test
    void aPauseOfTheMachineIsNobodysFault() {
        one.paused = 1;
        one.usage = usage(0.1, 1, 0);
        one.second(Map.of(Stage.MAJORITY, 200), 4);

        assertFound(Cause.CORE, "paused", 0);
    }

    @Test
    void aTransactionsWaitGoesToTheKeyThatItsPrepareWaitedFor() {
        one.second(Map.of(Stage.PREPARE, 40), 100);
        two.request = new Request.Prepare(new TryId(1, 1), Key.of("a"), put(HOT), true, 0);
        two.second(Map.of(Stage.KEY, 38), 100);

        Diagnosis found = assertFound(Cause.KEY, "key 'm/hot' on node 2", 0);

        assertThat(found.requests()).isEqualTo(100);
    }

    @Test
    void aReaderIsShownNoKeyThatItMayNotRead() {
        one.second(Map.of(Stage.KEY, 40), 100);
        Diagnosis found = overTheWire(diagnose(1));

        assertThat(new String(Json.toBytes(found.showingOnly(HOT::equals)), StandardCharsets.UTF_8))
                .contains("m/hot", "bS9ob3Q=");
        assertThat(new String(Json.toBytes(found.showingOnly(_ -> false)), StandardCharsets.UTF_8))
                .doesNotContain("m/hot", "bS9ob3Q=");
    }

    @Test
    void aDayIsKeptInFewSlots() {
        History history = new History();
        long seconds = 2 * History.LENGTH.toSeconds();
        for (long second = 0; second < seconds; second++) {
            history.add(new Slot(second * SECOND, (second + 1) * SECOND, Usage.NONE));
        }

        List<Slot> all = history.after(0);
        assertThat(all).hasSizeLessThan(440).isSortedAccordingTo(Comparator.comparingLong(slot -> slot.startNanos));
        assertThat(all.getFirst().startNanos).isLessThan((seconds - History.LENGTH.toSeconds()) * SECOND);
        assertThat(history.after((seconds - 60) * SECOND)).hasSize(60);
    }

    @Test
    void aHotKeyStandsOutAndKeysDrawnByChanceDoNot() {
        for (int i = 0; i < 100_000; i++) {
            one.recorder.countKeys(List.of(i % 2 == 0 ? HOT : Key.of("cold" + i)));
        }
        one.second(Map.of(), 0);

        assertThat(one.ledger.keys.rates()).singleElement().satisfies(busiest -> {
            assertThat(busiest.key()).isEqualTo(HOT);
            assertThat(busiest.requestsPerSecond()).isCloseTo(50_000, withinPercentage(40));
        });
    }

    @Test
    void aFastRequestAllocatesNothing() {
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        Trace trace = new TestTrace(() -> 0);
        Response answer = new Response.Values(List.of());
        one.recorder.onAnswered(one.request, false, answer, trace);

        long before = threads.getCurrentThreadAllocatedBytes();
        for (int i = 0; i < 10_000; i++) {
            trace.begin(Stage.ALL.get(i % Stage.ALL.size()));
            one.recorder.onAnswered(one.request, false, answer, trace);
        }

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(10_000);
    }

    private Diagnosis assertFound(Cause cause, String detail, double backupShare) {
        Diagnosis found = diagnose(1);
        assertThat(found.causes().getFirst().cause()).isEqualTo(cause);
        assertThat(found.causes().getFirst().detail()).contains(detail);
        assertThat(found.backupShare()).isCloseTo(backupShare, within(0.02));
        return found;
    }

    private Diagnosis diagnose(int seconds) {
        long[] counts = new long[Grades.COUNT];
        for (TestNode node : List.of(one, two)) {
            List<Long> own = node.ledger.counts(node.nowNanos, seconds * SECOND).byGrade();
            Arrays.setAll(counts, grade -> counts[grade] + own.get(grade));
        }
        SlowCalls.ListWaits call = overTheWire(new SlowCalls.ListWaits(seconds * SECOND, Grades.Cut.among(counts)));
        return new CauseFinder(
                        Stream.of(one, two)
                                .collect(Collectors.toMap(
                                        TestNode::nodeId,
                                        node -> overTheWire(node.ledger.waits(node.nowNanos, call, node.hardware)))),
                        FULL)
                .diagnose(counts, List.of());
    }

    @SuppressWarnings("unchecked")
    private static <T> T overTheWire(T value) {
        return (T) Json.fromBytes(Json.toBytes(value), value.getClass());
    }

    private static Write put(Key key) {
        return new Write(List.of(), List.of(Step.put(key, new byte[1])), false);
    }

    /** In cores. */
    private static Usage usage(double serving, double backups, double others) {
        return new Usage(Map.of(
                Usage.Figure.NANOS, SECOND,
                Usage.Figure.CORE_NANOS, CORES * SECOND,
                Usage.Figure.BUSY_NANOS, (long) ((serving + backups + others) * SECOND),
                Usage.Figure.SERVING_NANOS, (long) (serving * SECOND),
                Usage.Figure.BACKUP_NANOS, (long) (backups * SECOND)));
    }

    private static Usage disk(long backupMebibytes, long allMebibytes, double inFlight) {
        return new Usage(Map.of(
                Usage.Figure.BACKUP_BYTES, backupMebibytes << 20,
                Usage.Figure.DISK_BYTES, allMebibytes << 20,
                Usage.Figure.DISK_QUEUE_NANOS, (long) (inFlight * SECOND)));
    }

    private static final class TestNode implements Watch.Host {
        final int id;
        final SlowRecords ledger = new SlowRecords(this);
        final Recorder recorder = new Recorder(() -> 0);
        Probe.Hardware hardware;
        Request request = new Request.Attempt(1, 1, 0, 0, 0, new long[0], put(HOT));
        Usage usage = usage(1, 0, 0);
        double withoutCore;
        long longestWaitMillis = 30;
        double paused;
        long nowNanos;

        TestNode(int id) {
            this.id = id;
            hardware = new Probe.Hardware("cores " + id, "disk " + id);
        }

        /** A second passes, with so many requests that each spend these milliseconds. */
        void second(Map<Stage, Integer> stages, int requests) {
            long startNanos = nowNanos;
            for (int i = 0; i < requests; i++) {
                nowNanos = startNanos + MILLI;
                Trace trace = new TestTrace(() -> nowNanos);
                stages.forEach((stage, millis) -> {
                    trace.begin(stage);
                    nowNanos += millis * MILLI;
                });
                trace.end();
                recorder.onAnswered(request, false, new Response.Values(List.of()), trace);
            }
            nowNanos = startNanos + SECOND;
            ledger.timeline.add(new Timeline.Tick(
                    startNanos,
                    nowNanos,
                    0,
                    (long) (paused * SECOND),
                    (long) (withoutCore * SECOND),
                    longestWaitMillis * MILLI));
            ledger.addSecond(
                    new Slot(startNanos, nowNanos, usage), Instant.EPOCH.plusNanos(nowNanos), recorder.harvest());
        }

        @Override
        public int nodeId() {
            return id;
        }

        @Override
        public CompletableFuture<List<Member>> members() {
            throw new UnsupportedOperationException();
        }

        @Override
        public List<Integer> followersOf(Key key) {
            return List.of(3 - id);
        }
    }
}
