package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static io.stillframe.backup.TestCluster.key;
import static io.stillframe.backup.api.JobCalls.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.RecoveryCalls;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleOptions;
import io.stillframe.backup.restore.PieceLoader;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.Work;
import io.stillframe.client.AsyncClient;
import io.stillframe.environment.Release;
import io.stillframe.meta.Admin;
import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.Direction;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FindOrigin;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.range.SealedData;
import io.stillframe.range.state.FenceToken;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** {@code init --restore --online}. */
@Execution(ExecutionMode.CONCURRENT)
class OnlineRestoreTest extends OnlineFixture {

    @Test
    void itServesBeforeItHasReadTheCatalogOfTheFull() {
        destination.beforeEachCall((_, name) -> {
            if (name.contains(full.id() + "/")) {
                throw MemoryDestination.outage();
            }
        });
        JobInfo job = serve();

        assertThat(job.elapsedSeconds()).isLessThan(2);
        assertThat(restored.status().warnings()).anyMatch(warning -> warning.contains("has restored 0% of the keys"));
        endOutage();
        assertThat(restored.completed(job).versions()).isEqualTo(saved.size());
        assertThat(restored.contents()).isEqualTo(saved);
    }

    @Test
    void whatClientsChangeIsNotOverwrittenByTheLoadAndCannotBeCancelled() {
        JobInfo job = servePaused();
        Write acrossRanges = new Write(List.of(), List.of(Step.delete(key(30)), Step.put(key(150), VALUE)), false);

        assertThat(get(key(7)).isLive()).isFalse();
        assertThat(get(key(9)).value()).isEqualTo(valueOf(key(9)));
        assertThat(restored.await(() -> restored.client.write(putIfAbsent(key(70))))
                        .applied())
                .isFalse();
        assertThat(restored.await(() -> restored.client.write(acrossRanges)).applied())
                .isTrue();
        assertThat(restored.await(() -> restored.client.scan(Span.ALL, Request.LATEST, 1, Direction.REVERSE))
                        .rows())
                .extracting(Version::key)
                .containsExactly(key(KEYS - 1));
        assertThatThrownBy(() -> restored.call(new JobCalls.CancelJob(job.job())))
                .hasMessageContaining("cannot be cancelled");
        restored.nodes.forEach(TestNode::cutPower);
        restored.nodes.forEach(TestNode::start);
        assertThat(get(key(100)).value()).isEqualTo(valueOf(key(100)));

        restored.call(new JobCalls.ResumeJob(job.job()));
        restored.hurry(job);
        assertThat(restored.contents())
                .isEqualTo(saved.stream()
                        .filter(row -> !row.key().equals(key(30)))
                        .map(row -> row.key().equals(key(150)) ? new Version(row.key(), 0, VALUE) : row)
                        .toList());
    }

    @Test
    void aScanGoesOnFromTheLoadedKeysOfARangeToItsOthers() {
        servePaused();
        // The first range then has two pieces, and the read loads only one.
        restored.call(new Admin.MergeRanges(key(KEYS_PER_RANGE)));
        get(key(1));

        assertThat(restored.contents()).isEqualTo(saved);
    }

    @Test
    void whileTheCollectionIsAwayLoadedKeysServeAndOthersAreRefusedForCertain() {
        servePaused();
        get(key(1));
        beginOutage();
        AsyncClient client = restored.newClient(options -> options.withTimeout(Duration.ofSeconds(3)));

        assertThat(restored.await(() -> client.put(key(1), VALUE))).isPositive();
        assertNotLoaded(() -> client.get(key(100)));
        assertNotLoaded(() -> client.put(key(100), VALUE));
        assertNotLoaded(() -> client.scan(Span.ALL.withStart(key(100)), 1));
        assertNotLoaded(() ->
                client.write(new Write(List.of(), List.of(Step.delete(key(1)), Step.delete(key(100))), false)));
        assertThat(get(key(1)).value()).isEqualTo(VALUE);
        assertThat(restored.status().warnings()).anyMatch(warning -> warning.contains("could not load keys"));
    }

    @Test
    void soIsAWriteWhoseFirstAttemptWentUnanswered() {
        servePaused();
        get(key(1));
        restored.nodes.forEach(node -> node.hang("piece"));
        CompletableFuture<Long> write = restored.client.put(key(100), VALUE);
        simulator.runFor(Duration.ofMillis(100));
        simulator.network().breakConnections(1);

        assertNotLoaded(() -> write);
    }

    @Test
    void soIsAReaderOfSealedDataSuchAsTheAudit() {
        servePaused();
        long now = restored.await(() -> restored.client.put(key(1), VALUE));
        SealedData sealed = restored.nodes.getFirst().ranges().sealedData();
        restored.await(() -> sealed.awaitSealed(key(100), now));

        assertThatThrownBy(() ->
                        sealed.read(Cursor.at(key(100)), key(101), Selection.stateAt(now), new PageLimits(1 << 20, 10)))
                .hasMessageContaining("has yet to load");
    }

    @Test
    void aFullAndAFingerprintWaitForTheLoadAndRoundsDoNot() {
        JobInfo job = servePaused();
        long written = restored.await(() -> restored.client.put(key(1), VALUE));
        JobInfo fingerprint = restored.call(new JobCalls.StartFingerprint(restored.newRequestId(), NEWEST));
        ScheduleOptions continuous = ScheduleOptions.DEFAULTS.with(
                Json.MAPPER.createObjectNode().put("full", "0 0 29 2 *").put("continuous", true));
        assertThat(restored.call(new ScheduleCalls.AddSchedule(1, URI, true, continuous))
                        .borrowed())
                .isNotNull();
        restored.call(new RecoveryCalls.DeclareSuccessor(false));
        pass(15);

        Chain newest = archive.chain(null);
        assertThat(newest.asOf()).isGreaterThan(written);
        assertThat(newest.backups().getFirst().borrows()).isTrue();
        assertThat(restored.status().warnings()).noneMatch(warning -> warning.contains("is not being backed up"));
        assertThat(restored.show(fingerprint).waitingFor()).contains("to load the rest");
        restored.call(new JobCalls.ResumeJob(job.job()));
        restored.hurry(job);
        assertThat(restored.completed(fingerprint).fingerprint())
                .isEqualTo(archive.fingerprint(newest, Span.ALL, Runnable::run).hex());
        assertThat(restored.call(new FindOrigin()).origin()).isNotNull();
    }

    @Test
    void keysInADamagedFileStayClosedAndAreNamedUntilItIsBack() {
        JobInfo job = servePaused();
        String file = fileWith(full, key(100));
        byte[] content = destination.files().remove(file);
        restored.set("restore.rate", "unlimited");
        restored.call(new JobCalls.ResumeJob(job.job()));
        pass(30);

        assertThat(restored.show(job).state()).isEqualTo(JobState.RUNNING);
        assertThat(restored.status().warnings())
                .anyMatch(warning -> warning.contains("stay closed") && warning.contains(file));
        beginOutage();
        assertNotLoaded(() -> restored.client.get(key(100)));
        List<Version> others = saved.stream()
                .filter(row -> !fileWith(full, row.key()).equals(file))
                .toList();
        assertThat(others)
                .isNotEmpty()
                .allMatch(row -> Arrays.equals(get(row.key()).value(), row.value()));

        endOutage();
        destination.files().put(file, content);
        assertThat(restored.completed(job).versions()).isEqualTo(saved.size());
        assertThat(restored.contents()).isEqualTo(saved);
    }

    @Test
    void itGoesRoundADamagedFileIfAnotherChainHasTheSameState() {
        JobInfo second = cluster.completed(cluster.call(new JobCalls.CreateBackup(
                cluster.newRequestId(), URI, null, false, archive.chain(null).asOf(), false)));
        JobInfo job = servePaused();
        destination.files().keySet().removeIf(name -> name.contains(second.id() + "/") && name.endsWith(".data"));

        assertThat(get(key(100)).value()).isEqualTo(valueOf(key(100)));
        restored.call(new JobCalls.ResumeJob(job.job()));
        restored.hurry(job);
        assertThat(restored.contents()).isEqualTo(saved);
    }

    @Test
    void andRoundADamagedCatalogFromWhichItWouldPlanItsRanges() {
        JobInfo second = cluster.completed(cluster.call(new JobCalls.CreateBackup(
                cluster.newRequestId(), URI, null, false, archive.chain(null).asOf(), false)));
        String catalog = archive.manifest(second.id()).catalog().file();
        destination.beforeEachCall((_, name) -> {
            if (name.equals(catalog)) {
                throw MemoryDestination.outage();
            }
        });
        JobInfo job = serve();
        Arrays.fill(destination.files().get(catalog), (byte) 0);
        endOutage();

        assertThat(restored.completed(job).versions()).isEqualTo(saved.size());
        assertThat(restored.contents()).isEqualTo(saved);
    }

    @Test
    void statusSaysThatTheNewWritesHaveNoBackupWhileTheLoadRuns() {
        servePaused();

        assertThat(restored.status().warnings()).anyMatch(warning -> warning.contains("is not being backed up"));
    }

    @Test
    void alsoAfterATakeOverThatCameTooLateToBorrowAFull() {
        servePaused();
        restored.set("history.retention", "5s");
        pass(30);
        ScheduleOptions continuous = ScheduleOptions.DEFAULTS.with(
                Json.MAPPER.createObjectNode().put("full", "0 0 29 2 *").put("continuous", true));

        assertThat(restored.call(new ScheduleCalls.AddSchedule(1, URI, true, continuous))
                        .borrowed())
                .isNull();
        assertThat(restored.status().warnings()).anyMatch(warning -> warning.contains("is not being backed up"));
    }

    @Test
    void aLateCallOfARestoreThatWasGivenUpBringsNoKeysOfItsTime() {
        servePaused();
        Work.Load earlier =
                new Work.Load(FenceToken.UNLOADED, Location.parse(URI, null), List.of(full.id()), full.asOf(), null);
        for (TestNode node : restored.nodes) {
            restored.await(() ->
                    restored.client.call(node.address(), new PieceLoader.OpenBackups(earlier), Duration.ofSeconds(5)));
        }

        assertThat(get(key(KEYS - 1)).value()).isEqualTo(valueOf(key(KEYS - 1)));
    }

    @Test
    void theRangeThatIsWantedLoadsFirst() {
        restored = cluster.replace(new Admin.InitForRestore());
        restored.set("restore.rate", "2KiB");
        // Nothing comes on demand, so only the job can load the key.
        JobInfo job = restored.until(start(), JobInfo::serving);
        restored.nodes.forEach(node -> node.hang("piece"));
        AsyncClient patient = restored.newClient(options -> options.withTimeout(Duration.ofMinutes(2)));

        restored.await(() -> Futures.all(
                IntStream.range(0, 50).mapToObj(_ -> patient.get(key(KEYS - 1))).toList()));

        assertThat(restored.show(job).progress()).isLessThan(0.5);
    }

    @Test
    void theSourcesThrottleComesBackOnlyAfterTheLoad() {
        cluster.set("restore.rate", "1KiB");
        cluster.set("export.slots", "7");
        cluster.completed(cluster.startIncremental());
        JobInfo job = serve();

        assertThat(restored.completed(job).elapsedSeconds()).isLessThan(10);
        assertThat(restored.call(new Admin.ListSettings()).settings())
                .extracting(setting -> setting.name() + "=" + setting.value())
                .contains("restore.rate=1KiB", "export.slots=7");
    }

    @Test
    void aCollectionThatTakesNoHoldIsRefusedWhileTheGateIsShut() {
        destination.beforeEachCall((operation, _) -> {
            if (operation == MemoryDestination.Operation.PUT) {
                throw ArchiveException.refused("access denied");
            }
        });
        restored = cluster.replace(new Admin.InitForRestore());

        assertThatThrownBy(this::start).hasMessageContainingAll("needs a hold", "access denied", "without --online");
        assertThatThrownBy(() -> get(key(1))).matches(failure -> Futures.codeOf(failure) == ErrorCode.RESTORING);
        restored.completed(restored.call(new JobCalls.RestoreCluster(7, URI, null, NEWEST, null, false)));
        assertThat(restored.contents()).isEqualTo(saved);
    }

    @Test
    void aClusterThatCouldStillGoBackToThePreviousReleaseRefusesIt() {
        cluster.nodes.forEach(node -> node.release = Release.V0_7_1);
        restored = cluster.replace(new Admin.InitForRestore());
        for (TestNode node : restored.nodes) {
            node.cutPower();
            node.release = Release.CURRENT;
            node.start();
            pass(5);
        }

        assertThatThrownBy(this::start).hasMessageContaining("upgrade finalize");
    }

    private static Write putIfAbsent(Key key) {
        return new Write(List.of(new Condition.HasVersion(key, 0)), List.of(Step.put(key, VALUE)), false);
    }
}
