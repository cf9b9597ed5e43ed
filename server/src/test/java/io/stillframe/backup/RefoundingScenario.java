package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static io.stillframe.backup.TestCluster.key;
import static io.stillframe.backup.api.JobCalls.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.Archive;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.Configuration;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.RecoveryCalls;
import io.stillframe.backup.api.RejoinCalls;
import io.stillframe.backup.api.RepairCalls.RepairRanges;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.switchover.Switchover;
import io.stillframe.history.Branch;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.range.state.FenceToken;
import io.stillframe.runtime.Futures;
import io.stillframe.sim.SimMachine;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * A cluster changes roles, and node 1 of its metadata group stops at some moment of that. Later the group's other voters are lost. After
 * the repair the cluster must have the role, the keys and the births that it had.
 */
public final class RefoundingScenario {
    private static final int KEYS = 40;
    private static final Duration PATIENCE = Duration.ofMinutes(5);

    enum Move {
        SWITCH_AWAY,
        FAIL_AWAY,
        REJOIN,
        CANCEL_A_REJOIN,
        FOLLOW_ON,
        SWITCH_BACK,
        PROMOTE,
        CANCEL,
        /** The loss follows within moments. */
        BEGIN_TO_ERASE,
        RESTORE,
        RESTORE_ONLINE
    }

    enum Role {
        GATED,
        SERVING,
        STANDBY,
        CLOSED,
        ERASING,
        ERASED
    }

    enum Loss {
        /** The range's nodes have seen everything. */
        TWO_VOTERS,
        ALL_VOTERS,
        /** Node 1 is all that is left, of the range too. */
        ALL_BUT_THE_STOPPED_NODE
    }

    private final Simulator simulator;
    private final SimMachine desk;
    private final MemoryDestination destination = new MemoryDestination();
    private TestCluster subject;
    private TestCluster other;
    private TestNode voter;
    private Loss loss;
    private Role role;
    private long standbyJob;
    private boolean wasSource;
    private boolean isLoading;
    private boolean isStopDue;
    private boolean hasStopped;
    private int births;

    /** As the subject has them while it serves or is closed. */
    private List<Version> keys = List.of();

    public RefoundingScenario(Simulator simulator) {
        this.simulator = simulator;
        desk = simulator.newMachine("desk");
    }

    public void run() {
        form(
                simulator.pick(List.of(Role.SERVING, Role.SERVING, Role.STANDBY, Role.STANDBY, Role.GATED)),
                simulator.chance(0.3) ? Loss.TWO_VOTERS : simulator.pick(List.of(Loss.values())));
        int moves = simulator.random().nextInt(1, 5);
        int stopAt = simulator.chance(0.5) ? moves - 1 : simulator.random().nextInt(moves);
        for (int turn = 0; turn < moves && role != Role.ERASING; turn++) {
            if (turn == stopAt) {
                isStopDue = true;
                Duration longest =
                        simulator.pick(List.of(Duration.ofMillis(100), Duration.ofSeconds(1), Duration.ofSeconds(6)));
                simulator.after(simulator.between(Duration.ofMillis(1), longest), this::stopTheVoter);
            }
            make(simulator.pick(possibleMoves()));
        }
        simulator.await("the stop", PATIENCE, () -> hasStopped);
        loseAndCheck();
    }

    /** The voter stops before the move with that index. */
    void run(Role first, Loss lost, int stopAt, Move... moves) {
        form(first, lost);
        for (int turn = 0; turn < moves.length; turn++) {
            if (turn == stopAt) {
                pass(2);
                stopTheVoter();
            }
            make(moves[turn]);
        }
        loseAndCheck();
    }

    private void form(Role first, Loss lost) {
        role = first;
        loss = lost;
        simulator.log(() -> "STEP " + first + " " + lost);
        int size = lost == Loss.ALL_BUT_THE_STOPPED_NODE ? 3 : 6;
        subject = new TestCluster(
                simulator,
                "a",
                size,
                _ -> destination,
                Duration.ZERO,
                first == Role.GATED ? new Admin.InitForRestore() : new Admin.Init());
        subject.set("placement.balance", "off");
        if (size == 6) {
            subject.until(
                    () -> {
                        Stream.of(4, 5, 6).forEach(id -> subject.call(new Admin.MoveLease(key(0), id)));
                        return new Admin.ListRanges();
                    },
                    list -> list.ranges().getFirst().replicas().equals(List.of(4, 5, 6)));
        }
        assertThat(subject.until(
                                Admin.GetStatus::new,
                                status -> status.metaVoters().size() == 3)
                        .metaVoters())
                .containsExactly(1, 2, 3);
        voter = node(1);
        other = new TestCluster(simulator, "b", 1, destination);
        TestCluster source = first == Role.SERVING ? subject : other;
        source.load(KEYS, 1000);
        PairFixture.schedule(source, URI, PairFixture.CONTINUOUS);
        if (first == Role.SERVING) {
            wasSource = true;
            PairFixture.follow(other, subject);
        } else if (first == Role.STANDBY) {
            standbyJob = PairFixture.follow(subject, other).job();
        }
    }

    private List<Move> possibleMoves() {
        return switch (role) {
            case GATED -> List.of(Move.RESTORE_ONLINE);
            case SERVING -> isLoading ? List.of(Move.RESTORE_ONLINE) : List.of(Move.SWITCH_AWAY, Move.FAIL_AWAY);
            case CLOSED -> List.of(Move.REJOIN, Move.CANCEL_A_REJOIN);
            case STANDBY ->
                wasSource
                        ? List.of(Move.FOLLOW_ON, Move.SWITCH_BACK, Move.PROMOTE, Move.CANCEL, Move.BEGIN_TO_ERASE)
                        : List.of(Move.FOLLOW_ON, Move.SWITCH_BACK, Move.PROMOTE);
            case ERASING -> List.of();
            case ERASED -> List.of(Move.RESTORE);
        };
    }

    private void make(Move move) {
        simulator.log(() -> "STEP " + move);
        simulator.count("steps: " + move);
        switch (move) {
            case SWITCH_AWAY -> {
                standbyJob = switchOver(subject, other);
                role = Role.STANDBY;
            }
            case FAIL_AWAY -> {
                keys = contentsOf(subject);
                PairFixture.promote(
                        other, unfinishedRestoresOf(other).getFirst().job());
                succeed(other);
                subject.until(
                        Admin.GetStatus::new, status -> status.role().name().equals("closed"));
                role = Role.CLOSED;
            }
            case REJOIN -> {
                standbyJob = rejoin(subject);
                role = Role.STANDBY;
            }
            case CANCEL_A_REJOIN -> cancelARejoin();
            case FOLLOW_ON -> Stream.of(1, 2, 3).forEach(_ -> writeAndFollow());
            case SWITCH_BACK -> {
                switchOver(other, subject);
                noteBirth();
            }
            case PROMOTE -> {
                PairFixture.promote(subject, standbyJob);
                takeThePlace();
            }
            case CANCEL -> {
                subject.ended(subject.call(new JobCalls.CancelJob(standbyJob)));
                role = Role.ERASED;
            }
            case BEGIN_TO_ERASE -> {
                simulator.await("the stop", PATIENCE, () -> hasStopped || !isStopDue);
                if (!hasStopped) {
                    stopTheVoter();
                }
                subject.call(new JobCalls.CancelJob(standbyJob));
                for (int looks = 0; !hasBegunToErase(); looks++) {
                    assertThat(looks).isLessThan(100_000);
                    simulator.runFor(Duration.ofNanos(100_000));
                }
                role = Role.ERASING;
            }
            case RESTORE -> {
                subject.completed(subject.call(new JobCalls.StartRestore(
                        subject.newRequestId(),
                        URI,
                        null,
                        NEWEST,
                        Key.EMPTY,
                        other.status().clusterId())));
                takeThePlace();
            }
            case RESTORE_ONLINE -> restoreOnline();
        }
    }

    /** The first time it only opens the keys, and the second it loads them. */
    private void restoreOnline() {
        if (isLoading) {
            subject.hurry(unfinishedRestoresOf(subject).getFirst());
            isLoading = false;
            succeed(subject);
            subject.completed(subject.startFull());
            rejoin(other);
            return;
        }
        keys = contentsOf(other);
        subject.set("restore.rate", "1KiB");
        JobInfo job = subject.call(new JobCalls.RestoreOnline(
                new JobCalls.RestoreCluster(subject.newRequestId(), URI, null, NEWEST, null, false)));
        subject.until(job, JobInfo::serving);
        isLoading = true;
        noteBirth();
    }

    private void cancelARejoin() {
        RejoinCalls.Rejoining begun = new RejoinCommand(simulator, subject::call).begin(URI, null);
        subject.call(new JobCalls.PauseJob(begun.job().job()));
        subject.ended(subject.call(new JobCalls.CancelJob(begun.job().job())));
    }

    private boolean hasBegunToErase() {
        return subject
                .await(() -> Futures.all(subject.nodes.stream()
                        .filter(node -> node.id() != 1)
                        .map(node -> node.ranges().repairs().examine(List.of(), List.of()))
                        .toList()))
                .stream()
                .flatMap(findings -> findings.fences().stream())
                .anyMatch(fence -> fence.token() == FenceToken.ofUndoing(standbyJob));
    }

    private void takeThePlace() {
        succeed(subject);
        rejoin(other);
        noteBirth();
    }

    private void noteBirth() {
        births++;
        wasSource = true;
        role = Role.SERVING;
    }

    private void succeed(TestCluster successor) {
        successor.call(new RecoveryCalls.DeclareSuccessor(false, true, true));
        long schedule = PairFixture.schedules(successor).getFirst().schedule();
        successor.call(new ScheduleCalls.ResumeSchedule(schedule, true, true));
        awaitBackupOf(successor);
    }

    private long rejoin(TestCluster former) {
        RejoinCalls.Rejoining begun = new RejoinCommand(simulator, former::call).begin(URI, null);
        return former.until(FailoverFixture.confirm(former, begun), shown -> shown.lagSeconds() != null)
                .job();
    }

    private long switchOver(TestCluster from, TestCluster to) {
        for (int commands = 1; ; commands++) {
            SimProcess command = desk.start();
            CompletableFuture<Switchover.Result> result =
                    Switchover.run(command, command.newLoop("command"), addressesOf(from), addressesOf(to), _ -> {});
            simulator.await("the switchover", PATIENCE, result::isDone);
            command.kill();
            if (!result.isCompletedExceptionally()) {
                long job = result.resultNow().standbyJob();
                from.until(() -> new JobCalls.ShowJob(job), shown -> shown.lagSeconds() != null);
                return job;
            }
            assertThat(commands < 5 && Futures.isTransient(result.exceptionNow()))
                    .as(Futures.messageOf(result.exceptionNow()))
                    .isTrue();
        }
    }

    private static List<String> addressesOf(TestCluster cluster) {
        return cluster.nodes.stream().map(TestNode::address).toList();
    }

    private void writeAndFollow() {
        renewClientOf(other);
        other.load(KEYS, 100);
        long now = other.await(other.client::now);
        subject.until(() -> new JobCalls.ShowJob(standbyJob), job -> job.asOf() >= now);
    }

    private void awaitBackupOf(TestCluster source) {
        renewClientOf(source);
        long now = source.await(source.client::now);
        source.until(
                ScheduleCalls.ListSchedules::new,
                list -> list.schedules().getFirst().lastSuccess() >= now);
    }

    private void stopTheVoter() {
        simulator.log(() -> "STEP node 1 stops");
        voter.cutPower();
        hasStopped = true;
    }

    private void loseAndCheck() {
        if (role == Role.SERVING && !isLoading) {
            renewClientOf(subject);
            subject.load(KEYS / 2, 10);
            awaitBackupOf(subject);
            keys = contentsOf(subject);
        }
        if (role != Role.ERASING) {
            pass(1);
            assertThat(subject.status().metaVoters()).containsExactly(1, 2, 3);
        }
        List<Integer> lost = loss == Loss.ALL_VOTERS ? List.of(1, 2, 3) : List.of(2, 3);
        node(2).cutPower();
        node(3).cutPower();
        if (loss != Loss.ALL_VOTERS) {
            voter.start();
        }
        simulator.log(() -> "STEP the repair of a cluster that is " + role);
        simulator.count("repairs of clusters that are " + role);
        boolean isBlind = loss == Loss.ALL_BUT_THE_STOPPED_NODE;
        if (isBlind && (isLoading || !wasSource)) {
            // It has no backup of its own to bring its keys back.
            simulator.count("losses without a backup");
            return;
        }
        if (isBlind && role != Role.SERVING) {
            checkStaysShut(lost);
            return;
        }
        repair(lost);
        pass(15);
        switch (role) {
            case SERVING -> checkServing();
            case STANDBY -> checkStandby();
            case CLOSED -> checkClosed();
            case ERASING, ERASED -> checkCannotBeReopened();
            case GATED -> throw new AssertionError("the first move opens the gate");
        }
    }

    /** Its one stale node may have seen no more than that it served, so only the successor's claim is sure to remain. */
    private void checkStaysShut(List<Integer> lost) {
        List<Response> answers = new ArrayList<>();
        voter.process()
                .newLoop("reader")
                .repeat(
                        Duration.ofMillis(20),
                        () -> voter.ranges().serve(new Request.Get(List.of(key(0)), Request.LATEST), answers::add));
        RepairRanges request = new RepairRanges(lost, URI, null, false, false, true, false);
        try {
            subject.until(() -> request, report -> report.waitingFor() == null);
        } catch (StillframeException refusal) {
            assertThat(refusal).hasMessageContaining("job cancel");
            unfinishedRestoresOf(subject).forEach(job -> subject.call(new JobCalls.CancelJob(job.job())));
            subject.until(() -> request, report -> report.waitingFor() == null);
        }
        pass(15);
        assertServesNothing();
        assertThat(answers).isNotEmpty().noneMatch(Response.Values.class::isInstance);
    }

    private void repair(List<Integer> lost) {
        boolean usesBackups = wasSource;
        RepairRanges request = new RepairRanges(
                lost, usesBackups && !isLoading ? URI : null, null, !usesBackups || isLoading, false, true, false);
        try {
            subject.until(() -> request, report -> report.waitingFor() == null);
        } catch (StillframeException refusal) {
            assertThat(isLoading).as(refusal.getMessage()).isTrue();
            assertThat(refusal).hasMessageContaining("has lost an online restore");
            RepairRanges named = new RepairRanges(lost, URI, null, false, false, true, false);
            subject.until(() -> named, report -> report.waitingFor() == null);
        }
    }

    private void checkServing() {
        assertThat(roleName()).isEqualTo("serving");
        subject.set("restore.rate", "unlimited");
        if (isLoading) {
            for (JobInfo job : unfinishedRestoresOf(subject)) {
                subject.completed(subject.call(new JobCalls.ResumeJob(job.job())));
            }
        }
        assertThat(unfinishedRestoresOf(subject)).isEmpty();
        assertThat(contentsOf(subject)).isEqualTo(keys);
        subject.completed(subject.call(new JobCalls.CreateBackup(
                subject.newRequestId(), URI, null, false, NEWEST, false, true, null, false, true)));
        String id = subject.status().clusterId();
        Archive archive = new Archive(destination.withoutFaults(), null);
        Configuration saved = archive.configurationOf(archive.lineage().reachingBackTo(id, Long.MAX_VALUE));
        assertThat(saved.branches())
                .filteredOn(branch -> branch.cluster().equals(id) && branch.cause() == Branch.Cause.RESTORE)
                .hasSize(births);
        if (births > 0) {
            assertThat(subject.call(new RecoveryCalls.DeclareSuccessor(false, true, true))
                            .restoredFrom())
                    .isEqualTo(other.status().clusterId());
        }
    }

    /** Without its job it cannot go on, and stays shut. */
    private void checkStandby() {
        assertServesNothing();
        if (unfinishedRestoresOf(subject).isEmpty()) {
            simulator.count("standbys whose jobs were lost");
            assertThat(roleName()).isEqualTo(wasSource ? "erased" : "closed");
            if (wasSource) {
                checkCannotBeReopened();
            }
            return;
        }
        simulator.count("standbys that went on");
        JobInfo job = subject.call(new JobCalls.ShowJob(standbyJob));
        if (job.lagSeconds() == null) {
            subject.until(subject.call(new JobCalls.ResumeJob(standbyJob)), shown -> shown.lagSeconds() != null);
        }
        PairFixture.promote(subject, standbyJob);
        assertThat(contentsOf(subject)).isEqualTo(contentsOf(other));
    }

    private void checkClosed() {
        assertServesNothing();
        unfinishedRestoresOf(subject).forEach(job -> subject.ended(subject.call(new JobCalls.CancelJob(job.job()))));
        assertThat(roleName()).isEqualTo("closed");
        subject.call(new RecoveryCalls.Reopen());
        assertThat(contentsOf(subject)).isEqualTo(keys);
    }

    private void checkCannotBeReopened() {
        assertServesNothing();
        assertThatThrownBy(() -> subject.call(new RecoveryCalls.Reopen())).hasMessageContaining("erased");
        assertThat(roleName()).isEqualTo("erased");
    }

    private void assertServesNothing() {
        renewClientOf(subject);
        assertThat(FailoverFixture.serves(subject))
                .as("serves as %s", roleName())
                .isFalse();
    }

    private String roleName() {
        return subject.status().role().name();
    }

    private static List<JobInfo> unfinishedRestoresOf(TestCluster cluster) {
        return cluster.call(new JobCalls.ListJobs()).jobs().stream()
                .filter(job -> job.kind() == JobKind.RESTORE && !job.state().isFinal())
                .toList();
    }

    private static List<Version> contentsOf(TestCluster cluster) {
        renewClientOf(cluster);
        return cluster.contents();
    }

    /** The new one follows no successor. */
    private static void renewClientOf(TestCluster cluster) {
        String id = cluster.status().clusterId();
        cluster.client = cluster.newClient(options -> options.withCluster(id));
    }

    private TestNode node(int id) {
        return subject.nodes.stream()
                .filter(node -> node.id() == id)
                .findFirst()
                .orElseThrow();
    }

    private void pass(int seconds) {
        simulator.runFor(Duration.ofSeconds(seconds));
    }
}
