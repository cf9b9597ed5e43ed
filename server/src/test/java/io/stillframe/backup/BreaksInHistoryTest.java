package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static io.stillframe.backup.api.JobCalls.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.format.Configuration;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.environment.Release;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.ChangePage;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.ReadChanges;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BreaksInHistoryTest extends ClusterFixture {
    @ParameterizedTest
    @ValueSource(strings = {"gated", "formed later", "formed earlier"})
    void aRestoredClusterRefusesTheFormerOnesTimestamps(String kind) {
        TestCluster spare = anotherCluster("b", 1);
        long behind = now(cluster);
        cluster.load(10, 10);
        cluster.completed(cluster.startFull());
        cluster.load(20, 10);
        long ahead = now(cluster);
        TestCluster next = switch (kind) {
            case "gated" -> cluster.replace(new Admin.InitForRestore());
            case "formed later" -> cluster.replace(new Admin.Init());
            default -> spare;
        };
        pass(5);
        next.completed(next.startRestore(NEWEST, ""));

        for (long former : List.of(behind, ahead)) {
            assertRefused(ErrorCode.TOOOLD, () -> changes(next, former));
            assertRefused(ErrorCode.RESTORING, () -> next.await(() -> next.client.scan(Span.ALL, former, 100)));
        }
        long own = now(next);
        next.write(List.of(key(1)), 10);
        assertThat(changes(next, own).versions()).hasSize(1);
        assertThat(next.await(() -> next.client.scan(Span.ALL, own, 100)).rows())
                .hasSize(10);
    }

    @Test
    void aSpareThatWasRestoredInADrillRefusesTheFormerOnesTimestamps() {
        TestCluster spare = anotherCluster("b", 1);
        cluster.load(10, 10);
        cluster.completed(cluster.startFull());
        spare.completed(spare.startRestore(NEWEST, ""));
        spare.load(10, -1);
        pass(5);
        long former = now(cluster);
        pass(5);
        spare.completed(spare.startRestore(NEWEST, ""));

        assertRefused(ErrorCode.TOOOLD, () -> changes(spare, former));
        assertRefused(ErrorCode.TOOOLD, () -> spare.await(() -> spare.client.scan(Span.ALL, former, 100)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"fill", "into itself", "replace"})
    void aPrefixThatWasRestoredFromAnotherClusterRefusesItsTimestamps(String mode) {
        TestCluster next = anotherCluster("b", 1);
        cluster.load(10, 10);
        String source =
                archive.manifest(cluster.completed(cluster.startFull()).id()).clusterId();
        cluster.load(20, 10);
        long former = now(cluster);
        pass(5);
        Key prefix = Key.of("key/");
        ChangePage cameEarly = changes(next, former);
        var restore = new JobCalls.StartRestore(next.newRequestId(), TestCluster.URI, null, NEWEST, prefix, source);

        next.completed(
                switch (mode) {
                    case "into itself" -> next.call(new JobCalls.RestoreInto(restore, prefix));
                    case "replace" -> next.call(new JobCalls.ReplaceKeys(restore));
                    default -> next.call(restore);
                });

        assertRefused(ErrorCode.TOOOLD, () -> changes(next, former));
        assertRefused(ErrorCode.TOOOLD, () -> changesAfter(next, cameEarly));
        assertThatThrownBy(() -> next.await(() -> next.client.scan(Span.ofPrefix(prefix), former, 100)))
                .hasMessageContaining(Response.Failure.NO_STATE_THEN.message());
        Span others = Span.ofPrefix(Key.of("own/"));
        assertThat(next.await(() -> next.client.scan(others, former, 100)).rows())
                .isEmpty();
        assertThat(next.contents()).hasSize(10);
    }

    @Test
    void feedsAndScansGoOnOverAnotherClustersKeysUnderANewPrefix() {
        TestCluster own = anotherCluster("b", 1);
        cluster.load(10, 10);
        cluster.completed(cluster.startFull());
        own.load(3, 10);
        long before = now(own);
        ChangePage running = changes(own, before);

        own.completed(own.call(new JobCalls.RestoreInto(
                new JobCalls.StartRestore(own.newRequestId(), TestCluster.URI, null, NEWEST, Key.of("key/"), null),
                Key.of("old/"))));

        assertThat(changesAfter(own, running).versions()).hasSize(10);
        assertThat(own.await(() -> own.client.scan(Span.ALL, before, 100)).rows())
                .hasSize(3);
    }

    @Test
    void aRestoredClusterRefusesATimestampOfAFormerOneThatRanOn() {
        cluster.load(10, 10);
        cluster.completed(cluster.startFull());
        TestCluster next = anotherCluster("b", 1);
        next.completed(next.startRestore(NEWEST, ""));
        pass(5);
        ChangePage former = changes(cluster, now(cluster));
        pass(5);

        assertRefused(ErrorCode.ERR, () -> next.call(new ReadChanges(Span.ALL, 0, former.cursor(), 1, false)));
        assertRefused(ErrorCode.TOOOLD, () -> changes(next, former.resolved()));
    }

    @Test
    void noBackupHoldsATimeBeforeItsClusterWasFormed() {
        long earlier = now(cluster) - Duration.ofMinutes(10).toNanos();
        cluster.load(10, 10);
        pass(30);
        JobInfo full = cluster.completed(backUp(NEWEST, true));

        assertThat(archive.manifest(full.id()).firstRestorable()).isGreaterThan(earlier);
        assertThatThrownBy(() -> cluster.completed(backUp(earlier, false))).hasMessageContaining("yet to be formed");
    }

    @Test
    void aTimeBeforeAFoundingThatNobodyDatedIsNotRestored() {
        long earlier = now(cluster) - Duration.ofMinutes(10).toNanos();
        TestCluster undated = formUndated();
        pass(60);
        undated.load(10, 10);
        JobInfo full = undated.completed(undated.call(
                new JobCalls.CreateBackup(undated.newRequestId(), TestCluster.URI, null, false, NEWEST, true)));
        assertThat(archive.manifest(full.id()).firstRestorable()).isLessThan(earlier);
        undated.completed(undated.startFull());
        TestCluster next = anotherCluster("b", 1);

        assertThatThrownBy(() -> next.completed(next.startRestore(earlier, "")))
                .hasMessageContaining("restored or formed");
    }

    @Test
    void aFullJustAfterAnUpgradeProvesItsPastByAnEarlierJob() {
        cluster.nodes.forEach(node -> node.release = Release.V0_7_0);
        TestCluster undated = formUndated();
        pass(10);
        undated.set("history.retention", "60s");
        undated.completed(undated.startFull());
        pass(70);
        for (TestNode node : undated.nodes) {
            node.cutPower();
            node.release = Release.CURRENT;
            node.start();
            pass(5);
        }

        JobInfo full = undated.completed(undated.call(
                new JobCalls.CreateBackup(undated.newRequestId(), TestCluster.URI, null, false, NEWEST, true)));

        assertThat(Configuration.hasSoundPast(archive.manifest(full.id()), null))
                .isTrue();
    }

    @Test
    void historyShowsNothingOfACancelledRestore() {
        for (int n = 0; n < 100; n++) {
            Key key = key(n);
            Duration lifetime = n % 2 == 0 ? Duration.ofSeconds(60) : Duration.ofDays(1);
            cluster.await(() -> cluster.client.put(key, new byte[4000], lifetime));
        }
        JobInfo full = cluster.completed(cluster.startFull());
        cluster.load(100, -1);
        List<List<Version>> before = List.of(history(key(0)), history(key(1)));
        cluster.set("restore.rate", "1KiB");
        JobInfo restore = cluster.until(cluster.startRestore(NEWEST, "key/"), shown -> shown.doneBytes() > 1000);
        cluster.call(new JobCalls.PauseJob(restore.job()));
        pass(60);
        cluster.call(new JobCalls.CancelJob(restore.job()));
        cluster.ended(restore);
        JobInfo last = cluster.completed(cluster.startIncremental());

        for (int n = 0; n < 2; n++) {
            assertThat(history(key(n))).hasSize(2).isEqualTo(before.get(n));
            List<Version> saved = new ArrayList<>();
            archive.forEachVersion(archive.chain(List.of(full.id(), last.id()), last.asOf()), key(n), saved::add);
            assertThat(saved).isEqualTo(before.get(n));
        }
    }

    private TestCluster formUndated() {
        AtomicBoolean isFirstLeader = new AtomicBoolean(true);
        for (TestNode node : cluster.nodes) {
            node.replaceDisk();
            node.whenLeading(_ -> {
                if (isFirstLeader.getAndSet(false)) {
                    simulator.after(Duration.ofMillis(200).toNanos(), node::cutPower);
                    simulator.after(Duration.ofSeconds(1).toNanos(), node::start);
                }
            });
        }
        return cluster.formAgain(new Admin.Init());
    }

    private List<Version> history(Key key) {
        Request scan = Request.Scan.versionsOf(key, 0, now(cluster), 100);
        return ((Response.Rows) cluster.await(() -> cluster.client.send(scan))).versions();
    }

    private JobInfo backUp(long asOf, boolean withHistory) {
        return cluster.call(
                new JobCalls.CreateBackup(cluster.newRequestId(), TestCluster.URI, null, false, asOf, withHistory));
    }

    private static ChangePage changes(TestCluster of, long from) {
        return of.call(new ReadChanges(Span.ALL, from, null, 100, false));
    }

    private static ChangePage changesAfter(TestCluster of, ChangePage page) {
        return of.call(new ReadChanges(Span.ALL, 0, page.cursor(), 100, false));
    }

    private static long now(TestCluster of) {
        return of.await(of.client::now);
    }

    private static void assertRefused(ErrorCode code, ThrowingCallable call) {
        assertThatThrownBy(call).matches(failure -> Futures.codeOf(failure) == code);
    }
}
