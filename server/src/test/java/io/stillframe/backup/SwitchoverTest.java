package io.stillframe.backup;

import static io.stillframe.backup.FailoverFixture.usersWithRights;
import static io.stillframe.backup.SwitchoverCommand.start;
import static io.stillframe.backup.TestCluster.URI;
import static io.stillframe.backup.TestCluster.key;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.format.BackupSummary;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.RecoveryCalls;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.switchover.Switchover;
import io.stillframe.backup.switchover.Switchover.Step;
import io.stillframe.client.AsyncClient;
import io.stillframe.meta.Admin;
import io.stillframe.meta.UserCalls;
import io.stillframe.net.Network;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.runtime.Futures;
import io.stillframe.sim.SimMachine;
import io.stillframe.sim.SimProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SwitchoverTest extends ClusterFixture {
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    private final TestCluster standby = anotherCluster("b", 3);
    private final SimMachine desk = simulator.newMachine("desk");

    @Test
    void usersSchedulesAndBackupsGoThereAndBack() {
        follow(true);
        cluster.call(new UserCalls.SetUser("ann", List.of(), List.of(Key.of("key/")), false));
        cluster.write(List.of(key(1)), 30);

        Switchover.Result there = switchOver(cluster, standby);
        assertThat(there.pauseSeconds()).isLessThan(0.5);
        assertThat(switchOver(cluster, standby)).as("a repeat").isEqualTo(there);
        assertThat(standby.call(new UserCalls.ListUsers()).users()).containsOnlyKeys("ann");
        assertThat(schedule(standby).borrowed()).isNotNull();
        standby.call(new ScheduleCalls.AlterSchedule(
                schedule(standby).schedule(), Json.MAPPER.createObjectNode().put("full", "@weekly")));
        cluster.write(List.of(key(2), key(500)), 31);
        assertThat(standby.contents()).isEqualTo(cluster.acknowledged.contentsAt(Long.MAX_VALUE));

        switchOver(standby, cluster);
        cluster.write(List.of(key(3)), 32);
        pass(8);
        assertThat(schedule(cluster).full()).isEqualTo("@weekly");
        List<Version> saved = new ArrayList<>();
        archive.scan(archive.chain(null), Span.ALL).forEachRemaining(saved::add);
        assertThat(Acknowledged.withoutTimestamps(saved))
                .isEqualTo(cluster.contents())
                .isEqualTo(cluster.acknowledged.contentsAt(Long.MAX_VALUE));
        assertThat(cluster.status().warnings()).isEmpty();
        assertThat(standby.status().warnings()).isEmpty();
    }

    @Test
    void thereAndBackWithoutABackupTheCollectionHasLostNothing() {
        follow(true);
        cluster.call(new ScheduleCalls.PauseSchedule(schedule(cluster).schedule()));
        switchOver(cluster, standby);
        pass(5);
        switchOver(standby, cluster);
        pass(65);

        assertThat(archive.deletions().holds(0)).isNotEmpty();
        assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aFullThatEndsAfterTheLastWriteDoesNotPassForItsBackup(int secondsLater) {
        follow(true);
        cluster.call(new ScheduleCalls.AlterSchedule(
                schedule(cluster).schedule(), Json.MAPPER.createObjectNode().put("full", "* * * * * *")));
        pass(3 + secondsLater);
        cluster.write(List.of(key(1)), 30);

        switchOver(cluster, standby);
        assertThat(archive.list()).anyMatch(BackupSummary::borrows);
    }

    @Test
    void norDoesOneThatFallsDueWhileTheSwitchoverIsCutOff() {
        follow(false);
        cluster.call(new ScheduleCalls.CreateSchedule(
                1, URI, null, "* * * * * *", null, 0, false, false, Pace.USUAL, false));
        pass(5);
        cluster.write(List.of(key(1)), 30);
        cutOffAt(Step.SAVING);
        pass(3);

        switchOver(cluster, standby);
        assertThat(archive.list()).anyMatch(BackupSummary::borrows);
    }

    @Test
    void whoeverCannotFollowIsToldWhereToGo() {
        follow(true);
        String id = cluster.status().clusterId();
        AsyncClient tied = cluster.newClient(options -> options.withCluster(id));
        AsyncClient consumer = cluster.newClient(options -> options);
        String gateway = cluster.nodes.getFirst().startGateway();
        long before = cluster.await(cluster.client::now);
        String cursor = cluster.await(() -> consumer.changes(Span.ALL, before, 10, Duration.ZERO))
                .cursor();

        switchOver(cluster, standby);

        assertRefused(() -> tied.put(key(0), new byte[1]), ErrorCode.UNAVAILABLE, "b1:7000,b2:7000,b3:7000");
        assertRefused(
                () -> tied.send(new Request.Get(List.of(key(0)), Request.LATEST)), ErrorCode.UNAVAILABLE, "b1:7000");
        assertThat(askRedis(gateway, "SET a b"))
                .startsWith("-UNAVAILABLE")
                .contains("b1:7001")
                .doesNotContain(":7000");
        assertRefused(
                () -> consumer.changes(Span.ALL, cursor, 10, Duration.ZERO), ErrorCode.TOOOLD, "the feed has ended");
        assertThat(cluster.await(() -> consumer.get(key(0))).isLive()).isTrue();
        assertRefused(
                () -> consumer.changes(Span.ALL, cursor, 10, Duration.ZERO), ErrorCode.ERR, "from another cluster");
        assertThatThrownBy(() -> cluster.await(() -> consumer.scan(Span.ALL, before, 10)))
                .hasMessageContaining("another cluster");

        switchOver(standby, cluster);
        assertRefused(() -> tied.changes(Span.ALL, cursor, 10, Duration.ZERO), ErrorCode.TOOOLD, "Scan the keys");
    }

    @Test
    void noOldVersionOutlivesAChangeThatWasUndoneElsewhere() {
        follow(false);
        Version old = cluster.await(() -> cluster.client.get(key(0)));
        switchOver(cluster, standby);
        assertThat(cluster.await(() -> cluster.client.putIfVersion(key(0), new byte[1], old.timestamp())))
                .isEmpty();
        cluster.await(() -> cluster.client.put(key(0), new byte[1]));
        cluster.await(() -> cluster.client.put(key(0), old.value()));

        switchOver(standby, cluster);
        assertThat(cluster.await(() -> cluster.client.putIfVersion(key(0), new byte[1], old.timestamp())))
                .isEmpty();
    }

    @Test
    void anAttemptThatWasTurnedAwayCannotLandAfterTheWayBack() {
        follow(true);
        AsyncClient raw = cluster.newClient(options -> options);
        switchOver(cluster, standby);
        long now = cluster.await(raw::now);
        List<Request> late = List.of(attempt(1, now, key(1000)), attempt(2, now, key(1001), Key.of("elsewhere")));
        late.forEach(attempt -> assertRefused(() -> raw.send(attempt), ErrorCode.UNAVAILABLE, "closed"));

        switchOver(standby, cluster);
        late.forEach(attempt -> assertRefused(() -> raw.send(attempt), ErrorCode.UNAVAILABLE, "closed"));
    }

    @Test
    void aRetryAtTheClosedSourceLearnsThatItsWriteWasApplied() {
        follow(true);
        AsyncClient raw = cluster.newClient(options -> options);
        long now = cluster.await(raw::now);
        Request.Attempt plain = attempt(1, now, key(1000));
        Write watching = plain.write().withConditions(List.of(new Condition.UnchangedSince(key(1000), now)));
        List<Request> attempts = List.of(
                new Request.Attempt(3, 1, 1, now, 0, new long[0], watching),
                plain,
                attempt(2, now, key(1001), Key.of("elsewhere")));
        List<Response> answers = attempts.stream()
                .map(attempt -> cluster.await(() -> raw.send(attempt)))
                .toList();

        switchOver(cluster, standby);
        assertThat(attempts.stream().map(attempt -> cluster.await(() -> raw.send(attempt))))
                .isEqualTo(answers);
    }

    @Test
    void aSourceWhoseStandbyIsLostAfterTheCommitStaysClosedUntilItIsReopened() {
        follow(true);
        SimProcess command = desk.start();
        start(command, cluster, standby, step -> {
            if (step == Step.OPENING) {
                command.kill();
                standby.nodes.forEach(TestNode::cutPower);
            }
        });
        pass(30);
        assertThat(cluster.status().warnings())
                .anyMatch(warning -> warning.contains("stillframe switchover --to b1:7000"))
                .anyMatch(warning -> warning.contains("stillframe reopen"));
        assertThatThrownBy(() -> cluster.startRestore(JobCalls.NEWEST, "other")).hasMessageContaining("closed");

        cluster.call(new RecoveryCalls.Reopen());
        cluster.write(List.of(key(0)), 7);
        assertThat(cluster.status().warnings()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClientThatHasLeftForAStandbyThatNeverOpensComesBack(boolean standbyIsLost) {
        follow(true);
        AsyncClient client = cluster.newClient(options -> options);
        SimProcess command = desk.start();
        start(command, cluster, standby, step -> {
            if (step == Step.OPENING) {
                command.kill();
                standby.nodes.stream().filter(_ -> standbyIsLost).forEach(TestNode::cutPower);
            }
        });
        pass(10);
        assertThatThrownBy(() -> cluster.await(() -> client.increment(key(1000), 1)))
                .matches(failure -> Futures.codeOf(failure) != ErrorCode.UNKNOWN);

        cluster.call(new RecoveryCalls.Reopen());
        pass(5);
        cluster.await(() -> client.increment(key(1000), 1));
        assertThat(cluster.await(() -> cluster.client.get(key(1000))).value()).isEqualTo("1".getBytes(UTF_8));
    }

    @Test
    void aClientThatTheSuccessorHasServedStaysThereWhenTheFormerSourceIsPromotedForADrill() {
        follow(true);
        AsyncClient client = cluster.newClient(options -> options);
        long job = switchOver(cluster, standby).standbyJob();
        cluster.await(() -> client.put(key(1000), new byte[1]));

        standby.nodes.forEach(TestNode::cutPower);
        cluster.call(new JobCalls.PromoteJob(job, true));
        pass(15);
        AsyncClient ofDrill = cluster.newClient(options -> options);
        assertThat(cluster.await(() -> ofDrill.get(key(0))).isLive()).isTrue();
        assertRefused(() -> client.get(key(0)), ErrorCode.UNAVAILABLE, "");
    }

    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "20, false", "20, true"})
    void aStandbyThatIsPromotedByHandAfterTheCommitHasEveryWrite(int secondsLater, boolean atOnce) {
        long job = follow(false).job();
        cluster.write(List.of(key(1), key(500)), 30);
        cutOffAt(Step.OPENING);
        cluster.nodes.forEach(TestNode::cutPower);
        pass(secondsLater);

        standby.completed(standby.call(new JobCalls.PromoteJob(job, atOnce)));
        assertThat(standby.contents()).isEqualTo(cluster.acknowledged.contentsAt(Long.MAX_VALUE));
    }

    @Test
    void aStandbyThatHasKeptAPassFollowsOnAndDoubtsItsUsers() {
        long job = follow(true).job();
        setUser(cluster, "ann");
        cluster.write(List.of(key(1), key(500)), 30);
        cutOffAt(Step.OPENING);
        pass(10);
        cluster.call(new RecoveryCalls.Reopen());
        assertThat(usersWithRights(cluster)).isEmpty();
        cluster.call(new UserCalls.RevokeUser("ann"));
        cluster.write(List.of(key(1), key(501)), 31);
        pass(15);

        standby.completed(standby.call(new JobCalls.PromoteJob(job, false)));
        assertThat(standby.contents()).isEqualTo(cluster.acknowledged.contentsAt(Long.MAX_VALUE));
        assertThat(usersWithRights(standby)).isEmpty();
    }

    @Test
    void aSwitchoverThatIsRepeatedAfterAPromotionBringsTheUsersAndUndoesNoChange() {
        long job = follow(true).job();
        List.of("ann", "bob").forEach(name -> setUser(cluster, name));
        cutOffAt(Step.OPENING);
        standby.completed(standby.call(new JobCalls.PromoteJob(job, false)));
        standby.call(new UserCalls.SetUser("bob", List.of(Key.of("less/")), List.of(), false));

        switchOver(cluster, standby);
        assertThat(usersWithRights(standby)).containsExactly("ann", "bob");
        assertThat(standby.call(new UserCalls.ListUsers()).users().get("bob").write())
                .isEmpty();
    }

    @Test
    void aFormerSourceThatIsPromotedGivesNoWithdrawnRightsBack() {
        follow(true);
        List.of("ann", "bob").forEach(name -> setUser(cluster, name));
        switchOver(cluster, standby);
        switchOver(standby, cluster);
        assertThat(usersWithRights(cluster)).containsExactly("ann", "bob");
        long job = switchOver(cluster, standby).standbyJob();
        standby.call(new UserCalls.RevokeUser("ann"));
        standby.nodes.forEach(TestNode::cutPower);
        setUser(cluster, "bob");

        cluster.completed(cluster.call(new JobCalls.PromoteJob(job, true)));
        assertThat(usersWithRights(cluster)).containsExactly("bob");
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("suspended 1 named user"));
    }

    @Test
    void aFormerSourceTakesNeitherBackupsNorTheCollection() {
        follow(true);
        switchOver(cluster, standby);

        long schedule = schedule(cluster).schedule();
        assertThatThrownBy(() -> cluster.call(new ScheduleCalls.ResumeSchedule(schedule, true, true)))
                .hasMessageContaining("is closed");
        assertThatThrownBy(() -> FailoverFixture.takeOver(cluster)).hasMessageContaining("is closed");
        assertThatThrownBy(cluster::startFull).hasMessageContaining("is a standby");
    }

    @Test
    void aFormerSourceWhoseKeysACancelHasErasedOpensOnlyByARestore() {
        follow(true);
        long job = switchOver(cluster, standby).standbyJob();
        cluster.ended(cluster.call(new JobCalls.CancelJob(job)));

        assertThatThrownBy(() -> cluster.call(new RecoveryCalls.Reopen())).hasMessageContaining("erased");
        assertThatThrownBy(cluster::startFull).hasMessageContaining("restore");
        assertThat(cluster.status().warnings())
                .anyMatch(warning -> warning.contains("erased"))
                .noneMatch(warning -> warning.contains("reopen"));

        standby.await(() -> standby.client.put(key(1000), new byte[1]));
        var expected = standby.contents();
        JobCalls.StartRestore again = new JobCalls.StartRestore(
                cluster.newRequestId(),
                URI,
                null,
                JobCalls.NEWEST,
                Key.EMPTY,
                standby.status().clusterId());
        cluster.untilWaitingFor(cluster.call(new JobCalls.StartStandby(again)), "next backup");
        switchOver(standby, cluster);
        assertThat(cluster.contents()).isEqualTo(expected);
        cluster.completed(cluster.startFull());
    }

    @Test
    void aFormerSourceThatWasLoadedAnewDoesNotComeBackWithItsOldRetention() {
        follow(true);
        cluster.call(keepFor(Duration.ofHours(1)));
        long job = switchOver(cluster, standby).standbyJob();
        standby.call(keepFor(Duration.ofDays(30)));
        cluster.ended(cluster.call(new JobCalls.CancelJob(job)));
        JobCalls.StartRestore again = new JobCalls.StartRestore(
                cluster.newRequestId(),
                URI,
                null,
                JobCalls.NEWEST,
                Key.EMPTY,
                standby.status().clusterId());
        cluster.untilWaitingFor(cluster.call(new JobCalls.StartStandby(again)), "next backup");

        switchOver(standby, cluster);
        assertThat(schedule(cluster).keepSeconds())
                .isEqualTo(Duration.ofDays(30).toSeconds());
    }

    @Test
    void aKeysHistoryInTheBackupsGoesThereAndBack() {
        follow(true);
        cluster.write(List.of(key(1)), 5);
        switchOver(cluster, standby);
        cluster.write(List.of(key(1)), 6);
        cluster.write(List.of(key(1)), -1);
        switchOver(standby, cluster);

        List<Version> history = new ArrayList<>();
        archive.forEachVersion(archive.chain(null), key(1), history::add);
        assertThat(history)
                .containsAll(cluster.acknowledged.changes(0, Long.MAX_VALUE).stream()
                        .filter(version -> version.key().equals(key(1)))
                        .toList());
    }

    @Test
    void aSettingThatAStandbyHasOnlyInheritedFollowsItsSourceAgain() {
        cluster.set("history.retention", "5h");
        follow(true);
        switchOver(cluster, standby);
        switchOver(standby, cluster);
        cluster.set("history.retention", "9h");

        switchOver(cluster, standby);
        assertThat(standby.call(new Admin.ListSettings())).isEqualTo(cluster.call(new Admin.ListSettings()));
    }

    @Test
    void whatIsNoPairOfSourceAndStandbyIsRefused() {
        assertThatThrownBy(() -> switchOver(cluster, standby)).hasMessageContaining("is not a standby");
        assertThatThrownBy(() -> switchOver(cluster, cluster)).hasMessageContaining("names the source itself");
        JobInfo job = follow(false);
        assertThatThrownBy(() -> switchOver(standby, cluster)).hasMessageContaining("is itself a standby");
        assertThatThrownBy(() -> switchOver(anotherCluster("c", 1), standby))
                .hasMessageContaining("the standby follows cluster");
        standby.call(new JobCalls.PauseJob(job.job()));
        assertThatThrownBy(() -> switchOver(cluster, standby)).hasMessageContaining("job resume");
        cluster.write(List.of(key(0)), 7);
    }

    private JobInfo follow(boolean scheduled) {
        cluster.load(60, 20);
        cluster.splitEvery(60, 20);
        if (scheduled) {
            cluster.call(
                    new ScheduleCalls.CreateSchedule(1, URI, null, "@daily", null, 0, false, true, Pace.USUAL, false));
            cluster.until(
                    ScheduleCalls.ListSchedules::new,
                    list -> list.schedules().getFirst().lastSuccess() > 0);
        } else {
            cluster.completed(cluster.startFull());
        }
        return standby.untilWaitingFor(standby.startStandby(), "next backup");
    }

    private void cutOffAt(Step last) {
        SimProcess command = desk.start();
        start(command, cluster, standby, step -> {
            if (step == last) {
                command.kill();
            }
        });
        simulator.await("the cut", PATIENCE, () -> !command.isAlive());
    }

    private static ScheduleCalls.AlterSchedule keepFor(Duration age) {
        return new ScheduleCalls.AlterSchedule(1, Json.MAPPER.createObjectNode().put("keep_nanos", age.toNanos()));
    }

    private static void setUser(TestCluster of, String name) {
        of.call(new UserCalls.SetUser(name, List.of(), List.of(Key.of("key/")), false));
    }

    private Switchover.Result switchOver(TestCluster from, TestCluster to) {
        return new SwitchoverCommand(simulator, desk).run(from, to);
    }

    private static ScheduleCalls.ScheduleInfo schedule(TestCluster of) {
        AsyncClient fresh = of.newClient(options -> options);
        return of.await(() -> fresh.call(new ScheduleCalls.ListSchedules(), PATIENCE))
                .schedules()
                .getFirst();
    }

    private static Request.Attempt attempt(long session, long now, Key... keys) {
        Write write = new Write(
                List.of(),
                Stream.of(keys)
                        .map(key -> io.stillframe.protocol.Step.put(key, new byte[1]))
                        .toList(),
                false);
        return new Request.Attempt(session, 1, 1, now, 0, new long[0], write);
    }

    private <T> void assertRefused(Supplier<CompletableFuture<T>> request, ErrorCode code, String words) {
        assertThatThrownBy(() -> cluster.await(request))
                .hasMessageContaining(words)
                .matches(failure -> Futures.codeOf(failure) == code, "has the code " + code);
    }

    private String askRedis(String gateway, String command) {
        SimProcess program = simulator.newMachine("program").start();
        StringBuilder reply = new StringBuilder();
        Network.Receiver receiver = new Network.Receiver() {
            @Override
            public void onFrame(byte[] frame) {
                reply.append(new String(frame, UTF_8));
            }

            @Override
            public void onClosed(String reason) {}
        };
        program.network().connect(gateway, program.newLoop("link"), receiver).send((command + "\r\n").getBytes(UTF_8));
        simulator.await("the reply", Duration.ofSeconds(1), () -> !reply.isEmpty());
        return reply.toString();
    }
}
