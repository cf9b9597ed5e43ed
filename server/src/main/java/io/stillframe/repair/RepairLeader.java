package io.stillframe.repair;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.backup.api.RepairCalls.RepairRanges;
import io.stillframe.backup.api.RepairCalls.RepairReport;
import io.stillframe.backup.jobs.RevivedRestores;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.schedule.SchedulesInRepair;
import io.stillframe.environment.Feature;
import io.stillframe.meta.Loss;
import io.stillframe.meta.calls.Internal;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Timestamps;
import io.stillframe.range.RepairPort.Findings;
import io.stillframe.range.RepairPort.ReplicaSeen;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.runtime.Futures;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The metadata leader's part: it plans a repair, and says how far that has come. It takes one step at a time. */
final class RepairLeader {

    /** Unless it is a dry run, the lost nodes are banned. {@code stopped} says that they can no longer answer either. */
    record AdvanceRepair(RepairRanges request, Loss loss, boolean stopped) implements Call<RepairReport> {}

    private final Term term;
    private final SchedulesInRepair schedules;
    private final Refoundings refoundings;
    private final Rebuilds rebuilds;
    private final ElectionWait elections;
    private final Forking forking;
    private final LostTime lostTime;
    private final ClusterClock clock;
    private CompletableFuture<?> lastStep = CompletableFuture.allOf();

    /** The request whose sources the unfinished rows are known to have. */
    private @Nullable RepairRanges supplied;

    /** The request whose backups a refounded metadata group has caught up with. */
    private @Nullable RepairRanges recalled;

    /** The ranges may know of a birth that a refounded metadata group has missed. */
    private long birthSeen;

    RepairLeader(Term term, SchedulesInRepair schedules, ClusterClock clock) {
        this.lostTime = new LostTime(clock);
        this.clock = clock;
        this.term = term;
        this.schedules = schedules;
        this.refoundings = new Refoundings(term, schedules);
        this.rebuilds = new Rebuilds(term, schedules, refoundings, lostTime);
        this.elections = new ElectionWait(term.cluster().loop());
        this.forking = new Forking(schedules.jobs().ledger().forks());
    }

    CompletableFuture<RepairReport> advance(AdvanceRepair call) {
        CompletableFuture<RepairReport> step =
                lastStep.handle((_, _) -> call).thenCompose(_ -> step(call.request(), call.loss(), call.stopped()));
        lastStep = step;
        return step;
    }

    private CompletableFuture<RepairReport> step(RepairRanges request, Loss loss, boolean stopped) {
        if (!request.dryRun()) {
            if (!term.clockIsSet().getAsBoolean()) {
                return completedFuture(report(request, RepairDesk.CLUSTER_TIME));
            }
            if (loss.settingsVersion() < term.leader().settings().version()) {
                return completedFuture(report(request, "every node to have the users and settings"));
            }
            rebuilds.giveUpOn(loss.lost());
        }
        if (!rebuilds.unfinished().isEmpty()) {
            return (request.dryRun() ? CompletableFuture.allOf() : resupply(request))
                    .thenApply(_ -> report(request, rebuilds.waitingFor()));
        }
        return Diagnosis.take(term.cluster(), loss.survivors(), loss.lost()).thenCompose(diagnosis -> {
            lostTime.observe(loss, diagnosis);
            birthSeen = Math.max(birthSeen, diagnosis.highest(Findings::bornAt));
            List<Span> dead = diagnosis.dead();
            if (diagnosis.unserved().isEmpty()) {
                return concludeUnlessDamaged(request, loss, diagnosis);
            }
            if (dead.isEmpty()) {
                return completedFuture(awaitService(request, diagnosis));
            }

            Optional<ReplicaSeen> restless = diagnosis.ofKeys().stream()
                    .filter(replica -> diagnosis.lives(replica)
                            && dead.stream().anyMatch(replica.range().span()::overlaps))
                    .findFirst();
            if (restless.isPresent() && !request.dryRun()) {
                return completedFuture(report(
                        request,
                        "node %d to catch up with range %d"
                                .formatted(
                                        restless.get().node(),
                                        restless.get().range().id())));
            }
            if (stopped && !request.dryRun() && elections.awaitsAny(diagnosis)) {
                return completedFuture(report(request, ElectionWait.AWAITED));
            }
            RepairPlanner planner = new RepairPlanner(
                    diagnosis,
                    dead.stream()
                            .flatMap(span -> term.leader().routes(span).stream())
                            .map(Route::range)
                            .toList());
            if (!stopped) {
                return preview(request.withDryRun(true), loss, planner, dead);
            }
            if (refoundings.followedLossOf(request.lost()) && !request.equals(recalled)) {
                return supply(request.withDryRun(true), List.of())
                        .thenCompose(refoundings::recall)
                        .thenApply(_ -> {
                            recalled = request;
                            return report(request, "the metadata group to catch up with the backups");
                        });
            }
            Optional<CompletableFuture<?>> fork = forking.advance(loss.lost(), diagnosis, clock.stamp());
            if (fork.isPresent()) {
                return fork.get().thenApply(_ -> report(request, "every node to learn of the repair"));
            }
            boolean hasBackups = !Supply.asked(request, schedules.collections()).isEmpty();
            return areSound(planner.worthReading(hasBackups && loss.survivors().size() == 1))
                    .thenCompose(sound -> sound
                            ? beginOnceWatchesHaveEnded(request, loss, planner, dead)
                            : completedFuture(report(request, "the survivors to be checked for damage")));
        });
    }

    /** An {@code EXEC} that was sent before the fork is retried until its timeout, and could find its watched version back. */
    private CompletableFuture<RepairReport> beginOnceWatchesHaveEnded(
            RepairRanges request, Loss loss, RepairPlanner planner, List<Span> dead) {
        List<Integer> asked = term.cluster().has(Feature.HISTORY_LEDGER) ? loss.survivors() : List.of();
        return Futures.all(asked.stream()
                        .map(node ->
                                term.cluster().call(node, new RepairDesk.AskOfWatchedWrites(), RepairDesk.CALL_TIMEOUT))
                        .toList())
                .thenCompose(answers -> answers.stream().allMatch(RepairDesk.EarlierWrites::haveEnded)
                        ? begin(request, loss, planner, dead)
                        : completedFuture(report(request, "the EXECs from before the repair to end")));
    }

    private CompletableFuture<Boolean> areSound(List<ReplicaSeen> survivors) {
        Map<Integer, List<Long>> byNode = survivors.stream()
                .collect(Collectors.groupingBy(
                        ReplicaSeen::node,
                        TreeMap::new,
                        Collectors.mapping(survivor -> survivor.range().id(), Collectors.toList())));
        return Futures.all(byNode.entrySet().stream()
                        .map(node -> term.cluster()
                                .call(
                                        node.getKey(),
                                        new RepairDesk.ReadSurvivors(node.getValue()),
                                        RepairDesk.CALL_TIMEOUT))
                        .toList())
                .thenApply(readings -> readings.stream().allMatch(RepairDesk.Reading::allSound));
    }

    private void requireKnownGate(Supply supply) {
        schedules.jobs().requireKnownGate(supply.through());
    }

    private void noteOwnBackups(Supply supply) {
        if (supply.through() > 0) {
            schedules.jobs().noteRestored();
        }
    }

    private CompletableFuture<RepairReport> preview(
            RepairRanges request, Loss loss, RepairPlanner planner, List<Span> dead) {
        return supply(request, planner.seals()).thenApply(supply -> {
            requireKnownGate(supply);
            if (!revivedBeside(supply).areAnyIn(dead)) {
                schedules.jobs().requireNoRestoreOf(dead);
            }
            planner.requireSources(supply, rebuilds.pastOf(dead));
            List<Rebuild> rows = planner.preview(loss, supply, rebuilds.pastOf(dead)).stream()
                    .map(row -> row.namingRestores(schedules.jobs()))
                    .toList();
            List<String> notes = new ArrayList<>(supply.notes());
            notes.addAll(Rebuild.gapsIn(rows));
            rows.stream()
                    .flatMap(row -> schedules.jobs().spoiltBy(row.outcome().exactThrough(), row.historyFrom()).stream())
                    .map(Job::id)
                    .distinct()
                    .forEach(job ->
                            notes.add("Job " + job + " reads a state that cannot be brought back, and will fail."));
            return new RepairReport(
                    request.lost(),
                    Rebuild.report(rows),
                    List.of(),
                    Rebuild.restoresIn(rows, refoundings.cutWith(request.lost(), rows)),
                    notes,
                    0,
                    "the repair to begin");
        });
    }

    private CompletableFuture<RepairReport> begin(
            RepairRanges request, Loss loss, RepairPlanner planner, List<Span> dead) {
        schedules.setPlanning(true);
        return Futures.attempt(() -> supply(request, planner.seals()))
                .thenCompose(supply -> {
                    requireKnownGate(supply);
                    planner.requireSources(supply, rebuilds.pastOf(dead));
                    noteOwnBackups(supply);
                    revivedBeside(supply).endIn(dead);
                    schedules.jobs().requireNoRestoreOf(dead);
                    return takeIds(planner.rangeCount())
                            .thenApply(ids -> planner.plan(ids, loss, supply, rebuilds.pastOf(dead), request.lost()));
                })
                .thenApply(rows -> {
                    schedules.jobs().restartUndoingIn(dead);
                    rebuilds.save(rows);
                    elections.onPlanned();
                    forking.onPlanned();
                    supplied = request;
                    return report(request, rebuilds.waitingFor());
                })
                .whenComplete((_, _) -> schedules.setPlanning(false));
    }

    private RevivedRestores revivedBeside(Supply supply) {
        return new RevivedRestores(schedules.jobs().coordinator(), supply.restores(), supply.through());
    }

    private CompletableFuture<List<Long>> takeIds(int count) {
        return Futures.all(Stream.generate(() ->
                        term.cluster().callLeader(new Internal.TakeRangeId()).thenApply(Internal.RangeId::id))
                .limit(count)
                .toList());
    }

    /** An operator whose first choice of sources has failed repeats the command with another. */
    private CompletableFuture<Void> resupply(RepairRanges request) {
        if (request.equals(supplied)) {
            Optional<String> refusal = rebuilds.refusal();
            supplied = refusal.isPresent() ? null : supplied;
            return refusal.isPresent()
                    ? Futures.failed(ErrorCode.ERR, "the repair cannot go on: " + refusal.get())
                    : CompletableFuture.allOf();
        }
        return supply(request, List.of()).thenAccept(supply -> {
            noteOwnBackups(supply);
            rebuilds.save(
                    rebuilds.unfinished().stream().map(row -> row.with(supply)).toList());
            supplied = request;
        });
    }

    private CompletableFuture<Supply> supply(RepairRanges request, List<Long> seals) {
        String clusterId = term.cluster().clusterId();
        long bornAt = rebuilds.unfinished().stream()
                .mapToLong(row -> row.supply().bornAt())
                .reduce(Math.max(birthSeen, schedules.jobs().ledger().forks().bornAt()), Math::max);
        return Supply.find(
                        term.archives(),
                        clusterId,
                        request,
                        schedules.collections(),
                        seals,
                        term.leader().gcThreshold(),
                        bornAt,
                        term.time())
                .thenApply(supply -> {
                    if (term.clockIsSet().getAsBoolean()) {
                        SurvivorClocks.requireNotBehind(term.time(), SurvivorClocks.BACKUP, supply.through());
                    }
                    return supply;
                });
    }

    /** Keys that are served are given up only for a collection that the operator has named. */
    private CompletableFuture<RepairReport> concludeUnlessDamaged(
            RepairRanges request, Loss loss, Diagnosis diagnosis) {
        if (request.from() == null) {
            return conclude(request, diagnosis);
        }
        return LoneDamage.find(term.cluster(), loss.survivors())
                .thenCompose(spans -> spans.isEmpty()
                        ? conclude(request, diagnosis)
                        : supply(request, List.of()).thenCompose(supply -> giveUp(request, loss, spans, supply)));
    }

    private CompletableFuture<RepairReport> giveUp(RepairRanges request, Loss loss, List<Span> spans, Supply supply) {
        if (supply.collection() == null) {
            throw Builder.noSource(spans);
        }
        List<String> notes = new ArrayList<>(supply.notes());
        spans.forEach(span -> notes.add("The only replica of the keys " + span
                + " is damaged. They will come from the backups, and lose their writes after "
                + Timestamps.format(supply.through()) + "."));
        RepairReport plan = new RepairReport(
                request.lost(), List.of(), List.of(), List.of(), notes, 0, "the damaged keys to be split off");
        return request.dryRun()
                ? completedFuture(plan)
                : LoneDamage.giveUp(term.cluster(), loss.survivors(), spans).thenApply(_ -> plan);
    }

    private CompletableFuture<RepairReport> conclude(RepairRanges request, Diagnosis diagnosis) {
        if (request.dryRun()) {
            return completedFuture(report(request, null));
        }
        return refoundings.conclude(request, diagnosis).thenApply(_ -> report(request, null));
    }

    /** Dead replicas that are left would keep the new ranges from being copied to their nodes. */
    private RepairReport awaitService(RepairRanges request, Diagnosis diagnosis) {
        List<RangeDescriptor> made =
                rebuilds.all().stream().flatMap(row -> row.ranges().stream()).toList();
        for (ReplicaSeen replica : diagnosis.ofKeys()) {
            RangeDescriptor old = replica.range();
            if (!request.dryRun() && !diagnosis.lives(replica)) {
                made.stream()
                        .filter(range -> range.generation() > old.generation()
                                && range.span().overlaps(old.span()))
                        .map(range -> range.span().start())
                        .min(Comparator.naturalOrder())
                        .ifPresent(from -> term.cluster()
                                .call(
                                        replica.node(),
                                        new RepairDesk.RetireReplica(old, from),
                                        RepairDesk.CALL_TIMEOUT));
            }
        }
        return report(request, "the ranges to be copied and to serve");
    }

    private RepairReport report(RepairRanges request, @Nullable String waitingFor) {
        List<Rebuild> rows = rebuilds.all().stream()
                .filter(row -> !Collections.disjoint(row.lost(), request.lost()))
                .toList();
        return new RepairReport(
                request.lost(),
                Rebuild.report(rows),
                waitingFor == null ? CutTransactions.in(rows) : List.of(),
                Rebuild.restoresIn(rows, refoundings.cutWith(request.lost(), rows)),
                unknowns(request.lost(), rows),
                0,
                waitingFor);
    }

    /** Says what the report cannot list. */
    private List<String> unknowns(List<Integer> lost, List<Rebuild> rows) {
        List<String> notes = new ArrayList<>();
        if (!rows.isEmpty()) {
            notes.add(
                    "A transaction that finished inside a window may have lost only its part in that span. No survivor knows of that part, so it is not listed.");
        }
        rows.stream()
                .flatMap(row -> row.unexamined().stream())
                .distinct()
                .forEach(
                        span -> notes.add(
                                "The keys " + span
                                        + " had no leader when the repair began. Their unfinished transactions may be cut in half, and are not listed."));
        if (rows.stream().anyMatch(Rebuild::isOpenEnded)) {
            notes.add(
                    "The lost nodes may have kept a time of their own, so the end of the windows is unknown."
                            + " Count every later write from before the repair as inside. Resume feeds by cursor, or scan again.");
        }
        notes.addAll(Rebuild.gapsIn(rows));
        notes.addAll(refoundings.notes(lost));
        return notes;
    }
}
