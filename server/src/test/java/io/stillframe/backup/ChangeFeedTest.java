package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static io.stillframe.backup.api.JobCalls.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.client.AsyncClient;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.ChangePage;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.ReadChanges;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.sim.history.FeedRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeFeedTest extends ClusterFixture {
    @ParameterizedTest
    @ValueSource(ints = {1, 7, 1000})
    void everyVersionAndDeleteComesOnceOnAnyNodeWhileRangesSplitAndMerge(int limit) {
        cluster.load(10, 5);
        Consumer consumer = new Consumer(Span.ALL, limit);
        cluster.load(40, 5);
        cluster.write(Collections.nCopies(20, key(3)), 5);
        cluster.write(keys(0, 10), -1);
        assertThat(consumer.next().versions()).hasSize(Math.min(limit, 70));
        cluster.splitEvery(40, 4);
        consumer.next();
        cluster.call(new Admin.MergeRanges(key(8)));
        cluster.load(5, 0);
        consumer.catchUp();

        assertThat(consumer.given).hasSize(75).filteredOn(Version::isLive).hasSize(65);
    }

    @Test
    void aFeedHasOnlyItsSpanAndTakesValuesLargerThanAPage() {
        cluster.splitEvery(6, 2);
        Consumer consumer = new Consumer(new Span(key(1), key(4)), 1000);
        keys(0, 5).forEach(key -> cluster.write(List.of(key), Limits.VALUE_BYTES_MAX));
        consumer.catchUp();

        assertThat(consumer.given).map(Version::key).isEqualTo(keys(1, 4));
    }

    @Test
    void aWaitEndsWithTheFirstChangeOrWithALaterResolvedTime() {
        long start = cluster.await(cluster.client::now);
        ChangePage idle = cluster.await(() -> cluster.client.changes(Span.ALL, start, 10, Duration.ofSeconds(3)));
        assertThat(idle.versions()).isEmpty();
        assertThat(Duration.ofNanos(idle.resolved() - start).toMillis()).isBetween(2900L, 3200L);

        CompletableFuture<ChangePage> waiting = cluster.client.changes(Span.ALL, idle.cursor(), 10, Duration.ofDays(1));
        pass(30);
        assertThat(waiting).isNotDone();
        assertThat(cluster.status().nodes()).allMatch(node -> node.exports().scannedBytes() == 0);
        cluster.load(1, 5);
        pass(1);
        assertThat(waiting.resultNow().versions()).map(Version::key).containsExactly(key(0));
    }

    @Test
    void closingAClientEndsItsWait() {
        AsyncClient client = cluster.newClient(options -> options);
        long start = cluster.await(client::now);
        CompletableFuture<ChangePage> waiting = client.changes(Span.ALL, start, 10, Duration.ofDays(1));
        pass(1);
        client.close();

        assertThat(waiting).isCompletedExceptionally();
    }

    @Test
    void aCursorOrStartOlderThanTheHistoryIsRefused() {
        cluster.set("history.retention", "2s");
        Consumer consumer = new Consumer(Span.ALL, 1);
        Consumer unstarted = new Consumer(Span.ALL, 1);
        cluster.write(Collections.nCopies(3, key(0)), 5);
        consumer.next();
        pass(10);

        assertRefused(ErrorCode.TOOOLD, "starts at", consumer::next);
        assertRefused(ErrorCode.TOOOLD, "starts at", unstarted::next);
    }

    @Test
    void aStartInTheFutureAndACursorThatIsDamagedOrAnothersAreRefused() {
        ChangePage page = new Consumer(Span.ALL, 1).next();
        String cursor = page.cursor();
        TestCluster other = anotherCluster("b", 3);

        for (String damaged : List.of("", "?", cursor.substring(1), cursor.replaceFirst("(.{20}).{4}", "$1----"))) {
            assertRefused(ErrorCode.ERR, "not a cursor", () -> cluster.call(at(Span.ALL, damaged)));
        }
        assertRefused(ErrorCode.ERR, "other keys", () -> cluster.call(at(Span.ofPrefix(key(1)), cursor)));
        assertRefused(ErrorCode.ERR, "another cluster", () -> other.call(at(Span.ALL, cursor)));
        long tomorrow = page.resolved() + Duration.ofDays(1).toNanos();
        assertRefused(
                ErrorCode.FUTURE, "future", () -> cluster.call(new ReadChanges(Span.ALL, tomorrow, null, 1, false)));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void aWriteLiesAboveTheResolvedTimeOfAFeedThatStartedALittleAhead(int waitMillis) {
        long from = cluster.await(cluster.client::now) + Duration.ofMillis(450).toNanos();
        ChangePage first =
                cluster.await(() -> cluster.client.changes(Span.ALL, from, 10, Duration.ofMillis(waitMillis)));
        cluster.load(1, 5);
        ChangePage next =
                cluster.await(() -> cluster.client.changes(Span.ALL, first.cursor(), 10, Duration.ofSeconds(2)));

        assertThat(first.resolved()).isGreaterThanOrEqualTo(from);
        assertThat(next.versions()).singleElement().matches(version -> version.timestamp() > first.resolved());
    }

    @Test
    void restoredKeysComeOnceTheirJobHasEndedAndOtherKeysMeanwhile() {
        backUpAndDeleteAPrefix();
        Consumer consumer = new Consumer(Span.ALL, 30);
        JobInfo restore = untilLoading(cluster.startRestore(NEWEST, "key/001"));
        long resolvedBefore = consumer.record.resolved();
        cluster.write(List.of(key(99), key(200)), 10);
        ChangePage meanwhile = consumer.catchUp();

        assertThat(consumer.given).map(Version::key).containsExactly(key(99), key(200));
        assertThat(meanwhile.awaitsRestore()).isTrue();
        assertThat(meanwhile.resolved()).isEqualTo(resolvedBefore);

        cluster.hurry(restore);
        assertThat(consumer.catchUp().awaitsRestore()).isFalse();
        assertThat(consumer.given.stream().skip(2).map(Version::key)).isEqualTo(keys(100, 200));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCancelledRestoreShowsNothing(boolean replaces) {
        backUpAndDeleteAPrefix();
        Consumer consumer = new Consumer(Span.ALL, 30);
        JobInfo restore = untilLoading(
                replaces ? cluster.startReplace(NEWEST, "key/001") : cluster.startRestore(NEWEST, "key/001"));
        consumer.catchUp();
        cluster.call(new JobCalls.CancelJob(restore.job()));
        cluster.ended(restore);
        cluster.write(List.of(key(100)), 10);

        assertThat(consumer.catchUp().awaitsRestore()).isFalse();
        assertThat(consumer.given).map(Version::key).containsExactly(key(100));
    }

    @Test
    void aFeedFromTheMiddleOfARestoreIsToldToScanOnceTheKeysOpen() {
        backUpAndDeleteAPrefix(4000);
        JobInfo restore = untilLoading(cluster.startReplace(NEWEST, "key/001"));
        cluster.call(new JobCalls.PauseJob(restore.job()));
        Consumer consumer = new Consumer(Span.ALL, 30);
        Consumer ofOtherKeys = new Consumer(Span.ofPrefix(Key.of("key/002")), 30);
        pass(1);
        assertThat(consumer.catchUp().awaitsRestore())
                .as("beside %s", cluster.show(restore))
                .isTrue();
        cluster.call(new JobCalls.ResumeJob(restore.job()));
        cluster.hurry(restore);

        assertRefused(ErrorCode.TOOOLD, "in the middle of loading", consumer::catchUp);
        assertThat(ofOtherKeys.catchUp().awaitsRestore()).isFalse();
    }

    @Test
    void resolvedNeverLiesInTheMiddleOfARestore() {
        assertResolvedSkipsARestore();
    }

    private void assertResolvedSkipsARestore() {
        backUpAndDeleteAPrefix(4000);
        Consumer consumer = new Consumer(Span.ALL, 30);
        long before = consumer.catchUp().resolved();
        JobInfo restore = untilLoading(cluster.startReplace(NEWEST, "key/001"));
        assertThat(consumer.catchUp().awaitsRestore()).isTrue();
        cluster.write(keys(200, 300), 10);
        cluster.hurry(restore);
        long after = cluster.await(cluster.client::now);

        for (ChangePage page = consumer.next(); page.resolved() < after; page = consumer.next()) {
            assertThat(page.resolved()).as("resolved beside a restore").isEqualTo(before);
        }
        assertThat(consumer.given).hasSize(200);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 1000})
    void aCancelledRollbackChangesNoVersionAndShowsNothing(int limit) {
        backUpAndDeleteAPrefix(4000);
        cluster.write(keys(101, 200), 10);
        List<Version> before = liveVersions();
        Consumer consumer = new Consumer(Span.ALL, limit);
        JobInfo rollback = cluster.until(cluster.startReplace(NEWEST, "key/001"), shown -> shown.doneBytes() > 2000);
        cluster.call(new JobCalls.CancelJob(rollback.job()));
        cluster.ended(rollback);
        consumer.catchUp();

        assertThat(liveVersions()).isEqualTo(before);
        assertThat(consumer.given).isEmpty();
    }

    @Test
    void aFeedKeepsUpBesideABackupThatIsHeldBack() {
        cluster.load(2000, 1000);
        cluster.splitEvery(2000, 20);
        cluster.set("export.rate", "32KiB");
        JobInfo full = cluster.until(cluster.startFull(), shown -> shown.doneBytes() > 0);
        Consumer consumer = new Consumer(Span.ALL, 1000);
        cluster.write(IntStream.range(0, 100).mapToObj(n -> key(20 * n)).toList(), 10);
        long startNanos = simulator.nowNanos();
        consumer.catchUp();

        assertThat(Duration.ofNanos(simulator.nowNanos() - startNanos)).isLessThan(Duration.ofSeconds(2));
        assertThat(consumer.given).hasSize(100);
        assertExact(cluster.hurry(full));
    }

    @Test
    void aFeedThatKeepsAskingOutlastsARestoreThatIsLongerThanTheRetention() {
        backUpAndDeleteAPrefix();
        cluster.set("history.retention", "5s");
        Consumer consumer = new Consumer(Span.ALL, 30);
        JobInfo restore = cluster.startRestore(NEWEST, "key/001");

        Throwable failure = catchThrowable(() -> {
            while (!cluster.show(restore).state().isFinal()) {
                consumer.catchUp();
                pass(1);
            }
            consumer.catchUp();
        });

        assertThat(failure).isNull();
        assertThat(consumer.given).hasSize(100);
        pass(10);
        assertThat(cluster.status().protections()).isEmpty();
    }

    @Test
    void aFeedTakesTurnsWithABackupWhosePagesTakeSeconds() {
        keys(0, 24).forEach(key -> cluster.write(List.of(key), 1 << 20));
        cluster.set("export.from", "leaders");
        cluster.set("export.rate", "512KiB");
        JobInfo full = cluster.startFull();
        pass(5);
        long start = cluster.await(cluster.client::now);
        cluster.write(List.of(key(100)), 10);

        CompletableFuture<ChangePage> page =
                cluster.client.changes(Span.ofPrefix(key(100)), start, 10, Duration.ofDays(1));
        pass(20);
        boolean cameBesideTheBackup = page.isDone();
        cluster.hurry(full);

        assertThat(cluster.await(() -> page).versions()).hasSize(1);
        String reason = "the change came beside the backup";
        assertThat(cameBesideTheBackup).as(reason).isTrue();
    }

    @Test
    void aBackupTakesTurnsWithFeedsWhosePagesTakeSeconds() {
        long start = cluster.await(cluster.client::now);
        keys(0, 4).forEach(key -> cluster.write(List.of(key), 1 << 20));
        cluster.set("export.from", "leaders");
        cluster.set("export.rate", "512KiB");
        JobInfo full = cluster.startFull();

        for (int call = 0; call < 400; call++) {
            cluster.client.call(
                    cluster.nodes.getFirst().address(),
                    new ReadChanges(Span.ALL, start, null, 1, false),
                    Duration.ofSeconds(10));
            simulator.runFor(Duration.ofMillis(100));
        }

        assertThat(cluster.show(full).state()).isEqualTo(JobState.COMPLETE);
    }

    @Test
    void otherKeysChangesKeepComingBesideManyRestores() {
        cluster.load(800, 400);
        cluster.completed(cluster.startFull());
        cluster.write(keys(0, 800), -1);
        cluster.set("restore.rate", "1KiB");
        Consumer consumer = new Consumer(Span.ALL, 1000);
        for (int tens = 1; tens < 64; tens += 2) {
            cluster.startRestore(NEWEST, "key/%04d".formatted(tens));
        }
        pass(3);

        cluster.write(List.of(key(0), key(900)), 10);
        for (int page = 0; page < 10; page++) {
            consumer.next();
        }

        List<Key> given = consumer.given.stream().map(Version::key).toList();
        assertThat(given).contains(key(0));
        assertThat(given).contains(key(900));
    }

    private List<Version> liveVersions() {
        return cluster.await(() -> cluster.client.scan(Span.ofPrefix(Key.of("key/001")), 1000))
                .rows();
    }

    private void backUpAndDeleteAPrefix() {
        backUpAndDeleteAPrefix(400);
    }

    private void backUpAndDeleteAPrefix(int valueBytes) {
        cluster.load(300, valueBytes);
        cluster.completed(cluster.startFull());
        cluster.write(keys(100, 200), -1);
        cluster.set("restore.rate", "1KiB");
    }

    private JobInfo untilLoading(JobInfo restore) {
        return cluster.until(restore, shown -> shown.doneBytes() > 0);
    }

    private static ReadChanges at(Span span, String cursor) {
        return new ReadChanges(span, 0, cursor, 1, false);
    }

    private static List<Key> keys(int from, int to) {
        return IntStream.range(from, to).mapToObj(TestCluster::key).toList();
    }

    private static void assertRefused(ErrorCode code, String reason, Runnable call) {
        assertThatExceptionOfType(StillframeException.class)
                .isThrownBy(call::run)
                .withMessageContaining(reason)
                .matches(refusal -> refusal.code() == code);
    }

    /** Asks each node in turn. Its record refuses a version that is repeated, out of order or already resolved. */
    private final class Consumer {
        final List<Version> given = new ArrayList<>();
        final FeedRecord record;

        private ReadChanges call;
        private int pages;

        Consumer(Span span, int limit) {
            call = new ReadChanges(span, cluster.await(cluster.client::now), null, limit, false);
            record = new FeedRecord(span, call.from());
        }

        ChangePage next() {
            String address = cluster.nodes.get(pages++ % cluster.nodes.size()).address();
            ChangePage page = cluster.await(() -> cluster.client.call(address, call, Duration.ofSeconds(10)));
            assertThat(page.versions()).hasSizeLessThanOrEqualTo(call.limit());
            assertThat(pages).isLessThan(1000);
            record.add(page);
            given.addAll(page.versions());
            call = new ReadChanges(call.span(), 0, page.cursor(), call.limit(), false);
            return page;
        }

        ChangePage catchUp() {
            long now = cluster.await(cluster.client::now);
            ChangePage page = next();
            while (page.resolved() < now && !page.awaitsRestore()) {
                page = next();
            }
            return page;
        }
    }
}
