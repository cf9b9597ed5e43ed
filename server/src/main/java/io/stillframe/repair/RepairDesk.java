package io.stillframe.repair;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.audit.DifferingReplicas;
import io.stillframe.backup.api.RepairCalls.RepairRanges;
import io.stillframe.backup.api.RepairCalls.RepairReport;
import io.stillframe.backup.jobs.RefoundedJobs;
import io.stillframe.backup.jobs.Signs;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.schedule.SchedulesInRepair;
import io.stillframe.backup.work.Archives;
import io.stillframe.environment.Feature;
import io.stillframe.meta.Admin;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.ClusterView;
import io.stillframe.meta.Loss;
import io.stillframe.meta.leader.Refounding;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.range.Ranges;
import io.stillframe.range.RepairPort;
import io.stillframe.range.RepairPort.FenceSeen;
import io.stillframe.range.RepairPort.Findings;
import io.stillframe.range.RepairPort.Past;
import io.stillframe.range.RepairPort.ReplicaSeen;
import io.stillframe.range.RepairPort.RoleSeen;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.range.clock.Timelines;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Takes an operator's repair as far as a metadata leader. It stores nothing, so any node can take the next step. */
public final class RepairDesk {

    static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
    private static final String OUTAGE =
            "cluster time to take up the outage. If the nodes' wall clocks are right, `stillframe clock accept` ends this wait";

    static final String CLUSTER_TIME = "cluster time to be known, and to pass the start of this command";

    /** Even destroyed nodes get this long: their promises lapse, and the tries that have their votes end. */
    private static final Duration SETTLING = Duration.ofSeconds(5);

    record RetireReplica(RangeDescriptor range, Key from) implements Call<Call.Ok> {}

    /** See {@link RepairPort#readThrough}. It needs release 0.7.1. */
    record ReadSurvivors(List<Long> rangeIds) implements Call<Reading> {}

    record Reading(boolean allSound) {}

    /** Whether the node's {@code EXEC}s from before the repair's fork can still land. It needs {@link Feature#HISTORY_LEDGER}. */
    public record AskOfWatchedWrites() implements Call<EarlierWrites> {}

    public record EarlierWrites(boolean haveEnded) {}

    /** See {@link RepairPort#refoundMeta}. */
    record RefoundMetadata(
            long formerGeneration,
            long epoch,
            ClusterView view,
            long highestRangeId,
            List<Integer> lost,
            List<FenceSeen> fences,
            long gcThreshold,
            long knownThrough,
            RoleSeen role)
            implements Call<Call.Ok> {

        /** Version 0.8.0 tells of no role. */
        RefoundMetadata {
            role = Objects.requireNonNullElse(role, RoleSeen.NOTHING);
        }
    }

    private final Cluster cluster;
    private final Ranges ranges;
    private final Archives archives;
    private final ElectionWait elections;

    private RepairDesk(Cluster cluster, Ranges ranges, Archives archives) {
        this.cluster = cluster;
        this.ranges = ranges;
        this.archives = archives;
        this.elections = new ElectionWait(cluster.loop());
    }

    /** Has this node take its part in repairs. */
    public static void serve(Cluster cluster, Ranges ranges, Archives archives) {
        RepairDesk desk = new RepairDesk(cluster, ranges, archives);
        RepairPort port = ranges.repairs();
        cluster.handle(RepairRanges.class, Role.ADMIN, desk::advance);
        cluster.handle(Diagnosis.ExamineReplicas.class, Role.NODE, call -> port.examine(call.spans(), call.rangeIds()));
        cluster.handle(Builder.BuildRanges.class, Role.NODE, new Builder(cluster, port, archives)::build);
        cluster.handle(
                ReadSurvivors.class,
                Role.NODE,
                call -> port.readThrough(call.rangeIds()).thenApply(Reading::new));
        LoneDamage.serve(cluster, port);
        cluster.handle(RefoundMetadata.class, Role.NODE, desk::refoundHere);
        cluster.handle(RetireReplica.class, Role.NODE, call -> {
            port.retire(call.range(), call.from());
            return completedFuture(new Call.Ok());
        });
    }

    /** Plans and carries out repairs until the term ends. */
    public static void lead(Term term, SchedulesInRepair schedules, ClusterClock clock) {
        term.leader().handle(RepairLeader.AdvanceRepair.class, new RepairLeader(term, schedules, clock)::advance);
    }

    private CompletableFuture<RepairReport> advance(RepairRanges request) {
        if (request.lost().isEmpty() || (request.from() != null && request.withoutBackup())) {
            return Futures.failed(
                    ErrorCode.ERR, "name the lost nodes, and give at most one of --from and --without-backup");
        }
        return surveyOnceSettled(request)
                .thenCompose(loss -> Diagnosis.take(cluster, loss.survivors(), loss.lost())
                        .thenCompose(diagnosis -> SurvivorClocks.hear(cluster, loss.survivors())
                                .thenCompose(witnesses -> advance(request, loss, diagnosis, witnesses))));
    }

    private CompletableFuture<RepairReport> advance(
            RepairRanges request, Loss loss, Diagnosis diagnosis, SurvivorClocks witnesses) {
        boolean needed = diagnosis.hasLostMetadata() || !diagnosis.dead().isEmpty() || diagnosis.hasObstructedHeir();
        if (needed && !request.destroyed()) {
            requireThatWaitingHelps(loss, diagnosis);
        }
        if (diagnosis.hasLostMetadata()) {
            requireThatUsersCanBeSuspended(request);
        }
        if (needed || isHindered(loss, diagnosis)) {
            witnesses.requireAgreement("the clock of this command's machine", request.stoppedBy());
        }
        Duration silence = request.destroyed() ? SETTLING : Timelines.HOLDOVER;
        long waitSeconds = Math.max(
                0,
                Math.ceilDiv(
                        silence.toNanos() - loss.silentNanos(),
                        Duration.ofSeconds(1).toNanos()));
        if (!request.dryRun() && isHindered(loss, diagnosis)) {
            doWithoutLost(request, diagnosis);
            if (!diagnosis.hasMetadataLeader() && !diagnosis.hasLostMetadata()) {
                return completedFuture(waiting(request, 0, "the metadata group to do without the lost nodes"));
            }
        }
        if (request.dryRun() || !loss.banned()) {
            // Whatever can be refused is refused before the ban, which is for good.
            return preview(request, loss, diagnosis, witnesses)
                    .thenCompose(plan -> request.dryRun() || !needed || plan.waitingFor() == null
                            ? completedFuture(waiting(plan, needed ? waitSeconds : 0, plan.waitingFor()))
                            : survey(request, true)
                                    .thenApply(_ -> waiting(plan, waitSeconds, "the lost nodes to be shut out")));
        }
        if (needed && waitSeconds > 0) {
            return completedFuture(
                    waiting(request, waitSeconds, "the time after which the lost nodes could no longer answer"));
        }
        if (needed && !diagnosis.replaying().isEmpty()) {
            return completedFuture(waiting(request, 0, "nodes " + diagnosis.replaying() + " to replay their logs"));
        }
        boolean timeHasPassed = clock().mayStampWrites() && !clock().mayLag() && clock().hasPassed(request.stoppedBy());
        if (needed && !timeHasPassed) {
            return completedFuture(waiting(request, 0, clock().mayLag() ? OUTAGE : CLUSTER_TIME));
        }
        if (diagnosis.hasLostMetadata()) {
            if (elections.awaitsAny(diagnosis)) {
                return completedFuture(waiting(request, 0, ElectionWait.AWAITED));
            }
            return refound(loss, diagnosis)
                    .thenApply(_ -> waiting(request, 0, "the new metadata group to elect its leader"));
        }
        boolean proven = waitSeconds == 0 && timeHasPassed && (needed || request.destroyed());
        return cluster.callLeader(new Loss.RemoveBanned(loss.lost()))
                .thenCompose(_ ->
                        cluster.callLeader(new RepairLeader.AdvanceRepair(request.withStoppedBy(0), loss, proven)));
    }

    private ClusterClock clock() {
        return ranges.timelines().clock();
    }

    /** Whether a range that still has a majority may be waiting for a lost node, to vouch for a disk or to confirm a replica. */
    private static boolean isHindered(Loss loss, Diagnosis diagnosis) {
        return loss.awaited() || !diagnosis.uncompared().isEmpty() || !diagnosis.hasMetadataLeader();
    }

    /** As {@code node lost} and {@code range trust --uncompared} do. The next step sees whether it has helped. */
    private void doWithoutLost(RepairRanges request, Diagnosis diagnosis) {
        request.lost().forEach(node -> cluster.call(cluster.nodeId(), new Admin.DeclareLost(node), CALL_TIMEOUT));
        diagnosis
                .uncompared()
                .forEach(node -> cluster.call(node, new DifferingReplicas.TrustUncompared(node), CALL_TIMEOUT));
    }

    /** Cut off from most of a timeline, nodes lose track of time and stop, unless they can start a timeline of their own. */
    private static void requireThatWaitingHelps(Loss loss, Diagnosis diagnosis) {
        String majority = diagnosis.hasLostMetadata()
                ? "the metadata group"
                : loss.mayKeepTime()
                        ? "the nodes that keep cluster time"
                        : diagnosis.dead().equals(List.of(Span.ALL)) ? "every range" : null;
        if (majority != null) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "the lost nodes may be half or more of " + majority
                            + ", so no wait can show that they have stopped. Make sure that they never run again, and then pass --destroyed");
        }
    }

    private static void requireThatUsersCanBeSuspended(RepairRanges request) {
        if (request.byNamedUser()) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "the metadata group must be rebuilt, which suspends every named user, you too. Run the repair with the admin role's certificate");
        }
    }

    /** Just after the loss, dead ranges still have their leases, and would pass for healthy. */
    private CompletableFuture<Loss> surveyOnceSettled(RepairRanges request) {
        return survey(request, false)
                .thenCompose(loss -> loss.silentNanos() >= SETTLING.toNanos()
                        ? completedFuture(loss)
                        : Futures.delay(cluster.loop(), SETTLING.minusNanos(loss.silentNanos()))
                                .thenCompose(_ -> survey(request, false)));
    }

    private CompletableFuture<Loss> survey(RepairRanges request, boolean ban) {
        return cluster.call(cluster.nodeId(), new Loss.SurveyLoss(request.lost(), ban), CALL_TIMEOUT);
    }

    private CompletableFuture<RepairReport> preview(
            RepairRanges request, Loss loss, Diagnosis diagnosis, SurvivorClocks witnesses) {
        RepairRanges dryRun = request.withDryRun(true);
        if (diagnosis.hasMetadataLeader()) {
            return cluster.callLeader(new RepairLeader.AdvanceRepair(dryRun, loss, false));
        }
        Optional<ReplicaSeen> survivor = metadataSurvivor(diagnosis);
        boolean usesSchedules = request.from() == null && !request.withoutBackup();
        if (survivor.isEmpty() && usesSchedules) {
            return Futures.failed(
                    ErrorCode.ERR,
                    "no replica of the metadata group is left, so the schedules are unknown. Name the cluster's collection with --from, or repair --without-backup");
        }
        RepairPlanner planner = new RepairPlanner(diagnosis, List.of());
        // Only the rebuilt group can tell that no restore is left to fill a survivor, so this plan counts on one.
        Past presumed = new Past(List.of(), List.of(), 0, true, 0, true, 0);
        long bornAt = diagnosis.highest(Findings::bornAt);
        return Supply.find(archives, cluster.clusterId(), dryRun, List.of(), planner.seals(), 0, bornAt, 0)
                .thenApply(supply -> {
                    witnesses.requireAgreement(SurvivorClocks.BACKUP, supply.through());
                    List<String> notes = new ArrayList<>(supply.notes());
                    if (diagnosis.hasLostMetadata()) {
                        notes.add(
                                survivor.map(replica ->
                                                "The metadata group is rebuilt from node " + replica.node() + ".")
                                        .orElse(
                                                "The metadata group starts again, without jobs and schedules. Create the schedules again."));
                        notes.add(
                                "Its last changes may be lost, so any named users are suspended until you set their rights again. With TLS, run the repair with the admin role's certificate, not a user's.");
                    }
                    if (usesSchedules) {
                        notes.add(
                                "The schedules' backups are found once the metadata group has a leader, and may bring back more than this plan shows. A survivor that is behind them may be left with a gap in its history. Give --from to see that.");
                    } else {
                        planner.requireSources(supply, presumed);
                    }
                    List<Rebuild> rows = planner.preview(loss, supply, presumed);
                    notes.addAll(Rebuild.gapsIn(rows));
                    return new RepairReport(
                            request.lost(),
                            Rebuild.report(rows),
                            List.of(),
                            List.of(),
                            notes,
                            0,
                            "the repair to begin");
                });
    }

    private static Optional<ReplicaSeen> metadataSurvivor(Diagnosis diagnosis) {
        return diagnosis.ofMetadata().stream().filter(ReplicaSeen::sound).findFirst();
    }

    /**
     * No log can say which node does it. But the group has come to rest, so every caller picks the same. The epoch is also
     * above the time, in case no node remembers the last one.
     */
    private CompletableFuture<?> refound(Loss loss, Diagnosis diagnosis) {
        List<ReplicaSeen> all = diagnosis.ofMetadata();
        int node = metadataSurvivor(diagnosis)
                .map(ReplicaSeen::node)
                .orElse(loss.survivors().getFirst());
        long highest = all.stream()
                .flatMapToLong(
                        replica -> LongStream.of(replica.range().generation(), replica.lastTerm(), replica.lastIndex()))
                .max()
                .orElse(0);
        RefoundMetadata order = new RefoundMetadata(
                all.stream()
                        .filter(replica -> replica.node() == node)
                        .mapToLong(replica -> replica.range().generation())
                        .findFirst()
                        .orElse(0),
                Math.max(
                        highest + RepairPlanner.GENERATION_LEAP,
                        Duration.ofNanos(clock().stamp()).toMillis()),
                loss.view(),
                diagnosis.highest(Findings::highestRangeId),
                loss.lost(),
                diagnosis.fences(),
                diagnosis.highest(Findings::gcThreshold),
                metadataSurvivor(diagnosis).map(ReplicaSeen::sealedAt).orElse(0L),
                diagnosis.role());
        return cluster.call(node, order, CALL_TIMEOUT);
    }

    private CompletableFuture<Call.Ok> refoundHere(RefoundMetadata order) {
        long now = clock().present();
        if (now == ClusterClock.UNKNOWN) {
            return Futures.failed(
                    ErrorCode.UNAVAILABLE, "node " + cluster.nodeId() + " does not know cluster time yet");
        }
        RangeDescriptor group = new RangeDescriptor(
                RangeDescriptor.META_ID, order.epoch(), Span.ALL, List.of(cluster.nodeId()), List.of(), false);
        return ranges.repairs()
                .refoundMeta(group, order.formerGeneration(), order.epoch(), rows -> {
                    Map<String, byte[]> amended = Refounding.amendments(
                            rows, group, order.view(), order.highestRangeId(), order.gcThreshold());
                    amended.putAll(SchedulesInRepair.amendments(rows));
                    RefoundedJobs jobs = new RefoundedJobs(rows, order.fences(), Refounding.ID_MARGIN, now);
                    amended.putAll(jobs.amendments());
                    Signs signs = Signs.of(now, order.role(), order.fences(), jobs.forgotten());
                    amended.putAll(Refoundings.note(now, order.lost(), jobs.forgotten(), order.knownThrough(), signs));
                    return amended;
                })
                .thenApply(_ -> new Call.Ok());
    }

    private static RepairReport waiting(RepairReport plan, long seconds, @Nullable String what) {
        return new RepairReport(
                plan.lost(), plan.spans(), plan.transactions(), plan.restores(), plan.notes(), seconds, what);
    }

    private static RepairReport waiting(RepairRanges request, long seconds, String what) {
        return new RepairReport(request.lost(), List.of(), List.of(), List.of(), List.of(), seconds, what);
    }
}
