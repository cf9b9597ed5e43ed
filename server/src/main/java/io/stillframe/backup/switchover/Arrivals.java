package io.stillframe.backup.switchover;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.access.User;
import io.stillframe.archive.format.RangeStarts;
import io.stillframe.backup.api.RecoveryCalls;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleCalls.ScheduleInfo;
import io.stillframe.backup.export.DestinationCheck;
import io.stillframe.backup.jobs.JobCoordinator;
import io.stillframe.backup.jobs.Relays;
import io.stillframe.backup.jobs.ledger.ClusterFence;
import io.stillframe.backup.jobs.ledger.StandbyUsers;
import io.stillframe.backup.jobs.state.SavedSchedules;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.switchover.SwitchoverCalls.BeginPass;
import io.stillframe.backup.switchover.SwitchoverCalls.CheckCollections;
import io.stillframe.backup.switchover.SwitchoverCalls.EndRelay;
import io.stillframe.backup.switchover.SwitchoverCalls.Estate;
import io.stillframe.backup.switchover.SwitchoverCalls.HoldSwitchover;
import io.stillframe.backup.switchover.SwitchoverCalls.KeepRelayed;
import io.stillframe.backup.switchover.SwitchoverCalls.MatchRanges;
import io.stillframe.backup.switchover.SwitchoverCalls.OpenStandby;
import io.stillframe.backup.switchover.SwitchoverCalls.TakeOver;
import io.stillframe.backup.switchover.SwitchoverCalls.TakeOverSchedules;
import io.stillframe.backup.work.Location;
import io.stillframe.history.Birth;
import io.stillframe.history.Branches;
import io.stillframe.meta.Admin;
import io.stillframe.meta.Changes;
import io.stillframe.meta.MetaTable;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The standby's desk. Once it has opened, it takes the schedules over even if the command has died. */
final class Arrivals {
    /** How long it waits for a command that has fallen silent. */
    private static final Duration PATIENCE = Duration.ofSeconds(6);

    private static final Duration OPENING_POLL = Duration.ofMillis(2);
    private static final Duration OPENING_TIME_MAX = Duration.ofSeconds(10);
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);

    /** The take-over is forced, which is right only while the switchover is fresh. */
    private static final Duration TAKE_OVER_TIME_MAX = Duration.ofMinutes(10);

    /** Without the source's last writes in a collection, a full must be exported. So a source that has crashed gets this long to return. */
    private static final Duration LAST_WRITES_WAIT = Duration.ofSeconds(30);

    /** And this long while it is seen to write there. */
    private static final Duration LAST_WRITES_WAIT_MAX = Duration.ofMinutes(5);

    private static final Duration LOOK_TIMEOUT = Duration.ofSeconds(10);

    private static final int RANGES_PER_NODE_MAX = 500;
    private static final String KEY = "last";

    /** It is committed with the promotion. {@code owed} has the collections whose schedules are still to be resumed. */
    record Arrival(String source, long asOf, long at, List<String> owed, boolean done) {}

    private final Term term;
    private final Loop loop;
    private final SavedSchedules saved;
    private final Relays relays;
    private final ClusterFence fence;
    private final StandbyUsers users;
    private final MetaTable<Arrival> table;
    private long heardNanos;
    private long nextTryNanos;
    private boolean sourceHasSaved;
    private boolean takingOver;
    private @Nullable String problem;

    Arrivals(Term term, JobCoordinator coordinator, SavedSchedules saved) {
        this.saved = saved;
        this.term = term;
        loop = term.cluster().loop();
        relays = coordinator.relays();
        fence = coordinator.ledger().clusterFence();
        users = new StandbyUsers(term.leader());
        table = term.leader().table("arrivals.1", Arrival.class);
        heardNanos = loop.nanoTime();
        nextTryNanos = heardNanos;
    }

    void open() {
        term.leader().handle(MatchRanges.class, this::matchRanges);
        term.leader().handle(CheckCollections.class, this::checkCollections);
        term.leader().handle(BeginPass.class, this::beginPass);
        term.leader().handle(HoldSwitchover.class, _ -> hold());
        term.leader().handle(KeepRelayed.class, this::keep);
        term.leader().handle(EndRelay.class, this::endRelay);
        term.leader().handle(OpenStandby.class, this::promote);
        term.leader().handle(TakeOverSchedules.class, _ -> takeOverNow());
        term.leader().addWarnings(this::warnings);
    }

    boolean holdsPause() {
        return relays.token() != 0 || relays.isOpening();
    }

    @Nullable
    Birth birth() {
        return new Branches(term.cluster().clusterId(), term.leader().settings().branches())
                .birthBy(Long.MAX_VALUE)
                .orElse(null);
    }

    /** Also once the cluster has closed for its own successor, which then owes them. */
    List<String> owed() {
        Arrival row = table.get(KEY);
        return row == null || row.done() || !isBornAfter(row.source(), row.asOf()) ? List.of() : row.owed();
    }

    void tick() {
        boolean isAlone = loop.nanoTime() - heardNanos > PATIENCE.toNanos();
        if (isAlone) {
            relays.giveUp();
        }
        forgetIfOvertaken();
        Arrival row = unfinished();
        if (row != null
                && (isAlone || sourceHasSaved)
                && !takingOver
                && !fence.isPaused()
                && loop.nanoTime() - nextTryNanos >= 0) {
            takeOver(row);
        }
    }

    /** The cluster is a standby again. Its next opening may be for a drill, and must not take anything over. */
    private void forgetIfOvertaken() {
        Arrival row = table.get(KEY);
        if (row != null && !row.done() && relays.isFollowing() && isBornAfter(row.source(), row.asOf())) {
            term.leader().changes().delete(table, KEY).commit();
        }
    }

    private CompletableFuture<Call.Ok> checkCollections(CheckCollections call) {
        return Futures.all(heirsOf(call.estate()).stream()
                        .map(collection -> DestinationCheck.requireFitToTakeOver(
                                        term.cluster(), term.leader(), collection)
                                .thenApply(_ -> true)
                                .exceptionallyCompose(failure -> Futures.failed(
                                        Futures.codeOf(failure),
                                        "it could not back up to %s: %s. Mend that, or pause that schedule on the source"
                                                .formatted(collection.uri(), Futures.messageOf(failure)))))
                        .toList())
                .thenApply(_ -> new Call.Ok());
    }

    private CompletableFuture<Call.Ok> matchRanges(MatchRanges call) {
        if (relays.standing() == null) {
            throw new StillframeException(ErrorCode.UNAVAILABLE, "the cluster is no longer a standby");
        }
        List<RangeStarts.Start> wanted = RangeStarts.unpack(call.ranges())
                .atMost(RANGES_PER_NODE_MAX * term.leader().nodes().size())
                .starts();
        List<Key> pins = wanted.stream()
                .filter(start -> start.pinned()
                        && !(startsRange(start.key())
                                && term.leader().route(start.key()).range().pinned()))
                .map(RangeStarts.Start::key)
                .toList();
        List<Key> splits = wanted.stream()
                .filter(start -> !start.pinned() && !startsRange(start.key()))
                .map(RangeStarts.Start::key)
                .toList();
        return (pins.isEmpty() ? CompletableFuture.allOf() : term.cluster().callLeader(new Admin.SpreadRanges(pins)))
                .thenCompose(_ -> term.leader().splitAndScatter(splits))
                .thenApply(_ -> new Call.Ok());
    }

    private boolean startsRange(Key key) {
        return term.leader().route(key).range().span().start().equals(key);
    }

    /** Clients may come before the keys have opened. They must find their rights here, and be told to wait. */
    private CompletableFuture<Relays.Pass> beginPass(BeginPass call) {
        heardNanos = loop.nanoTime();
        SortedMap<String, User> given = call.users();
        CompletableFuture<Relays.Pass> begun = relays.begin(call.source(), call.after());
        return given == null
                ? begun
                : begun.thenCompose(pass ->
                        users.inherit(given).thenCompose(_ -> pauseFor(pass)).thenApply(_ -> pass));
    }

    private CompletableFuture<Void> pauseFor(Relays.Pass pass) {
        if (relays.token() != pass.token()) {
            throw new StillframeException(ErrorCode.UNAVAILABLE, "the standby has given the relay up");
        }
        return fence.isPaused()
                ? fence.settled()
                : fence.pause(null, term.leader().changes());
    }

    private CompletableFuture<Call.Ok> hold() {
        heardNanos = loop.nanoTime();
        return completedFuture(new Call.Ok());
    }

    private CompletableFuture<Call.Ok> keep(KeepRelayed call) {
        heardNanos = loop.nanoTime();
        return relays.keep(call.source(), call.token(), call.asOf(), call.configuration())
                .thenApply(_ -> new Call.Ok());
    }

    private CompletableFuture<Call.Ok> endRelay(EndRelay call) {
        if (relays.token() == call.token()) {
            relays.giveUp();
        }
        return completedFuture(new Call.Ok());
    }

    /** An operator may have promoted the standby already. */
    private CompletableFuture<Birth> promote(OpenStandby call) {
        heardNanos = loop.nanoTime();
        if (isOf(table.get(KEY), call)) {
            return opened(call, loop.nanoTime());
        }
        boolean isPromoted = isBornAfter(call.source(), call.asOf());
        if (!isPromoted) {
            relays.requirePass(call.source(), call.token());
        }
        SortedMap<String, User> given = call.estate().users();
        return (isPromoted ? users.inheritLate(given) : users.inherit(given)).thenCompose(_ -> {
            if (!isOf(table.get(KEY), call)) {
                Arrival row = new Arrival(
                        call.source(),
                        call.asOf(),
                        term.time(),
                        heirsOf(call.estate()).stream().map(Location::uri).toList(),
                        false);
                Changes changes = term.leader().changes().put(table, KEY, row);
                if (isPromoted) {
                    changes.commit();
                } else {
                    relays.open(
                            call.source(),
                            call.token(),
                            call.asOf(),
                            call.estate().configuration(),
                            changes);
                }
                sourceHasSaved = false;
                problem = null;
            }
            return opened(call, loop.nanoTime());
        });
    }

    /** Where this cluster is to go on with the source's running schedules. It may have its own name for a collection. */
    private List<Location> heirsOf(Estate estate) {
        Relays.Standing standby = relays.standing();
        return estate.configuration().schedules().stream()
                .filter(schedule -> estate.running().contains(saved.uriOf(schedule)))
                .map(schedule -> saved.heirOf(schedule, standby == null ? null : standby.collection()))
                .toList();
    }

    private static boolean isOf(@Nullable Arrival row, OpenStandby call) {
        return row != null && row.source().equals(call.source()) && row.asOf() == call.asOf();
    }

    private boolean isBornAfter(String source, long asOf) {
        Birth birth = birth();
        return birth != null && birth.source().equals(source) && birth.asOf() >= asOf;
    }

    private CompletableFuture<Birth> opened(OpenStandby call, long sinceNanos) {
        if (isBornAfter(call.source(), call.asOf()) && !fence.isPaused() && !fence.isClosed()) {
            Birth birth = requireNonNull(birth());
            return fence.settled().thenApply(_ -> birth);
        }
        if (loop.nanoTime() - sinceNanos > OPENING_TIME_MAX.toNanos()
                || term.leader().ended().isDone()) {
            return Futures.failed(
                    ErrorCode.UNAVAILABLE, "the standby has yet to open; see `stillframe job list` there");
        }
        return Futures.delay(loop, OPENING_POLL).thenCompose(_ -> opened(call, sinceNanos));
    }

    private CompletableFuture<TakeOver> takeOverNow() {
        sourceHasSaved = true;
        tick();
        Arrival row = table.get(KEY);
        return completedFuture(new TakeOver(row != null && row.done(), problem));
    }

    /** Null once this cluster has been succeeded itself, or the job that opens it has ended badly. */
    private @Nullable Arrival unfinished() {
        Arrival row = table.get(KEY);
        return row != null
                        && !row.done()
                        && isBornAfter(row.source(), row.asOf())
                        && !fence.isClosed()
                        && relays.standing() == null
                ? row
                : null;
    }

    private void takeOver(Arrival row) {
        if (term.time() - row.at() > TAKE_OVER_TIME_MAX.toNanos() && !sourceHasSaved) {
            return;
        }
        boolean mayForce = sourceHasSaved || term.time() - row.at() > LAST_WRITES_WAIT_MAX.toNanos();
        takingOver = true;
        sourceHasSaved = false;
        term.cluster()
                .callLeader(new RecoveryCalls.DeclareSuccessor(false, true, true))
                .thenCompose(_ -> term.cluster().callLeader(new ScheduleCalls.ListSchedules()))
                .thenCompose(list -> Futures.all(row.owed().stream()
                        .map(owed -> resume(row, owed, list.schedules(), mayForce))
                        .toList()))
                .whenComplete((_, failure) -> {
                    takingOver = false;
                    problem = failure == null ? null : Futures.messageOf(failure);
                    nextTryNanos = loop.nanoTime() + (failure == null ? 0 : RETRY_PAUSE.toNanos());
                    if (failure == null) {
                        update(row, _ -> false, true);
                    }
                });
    }

    private CompletableFuture<Boolean> resume(
            Arrival row, String owed, List<ScheduleInfo> schedules, boolean mayForce) {
        ScheduleInfo own = schedules.stream()
                .filter(schedule -> schedule.uri().equals(owed))
                .findFirst()
                .orElse(null);
        if (own == null) {
            // An operator may have replaced it since.
            return schedules.stream().anyMatch(schedule -> !schedule.paused())
                    ? completedFuture(true)
                    : Futures.failed(
                            ErrorCode.ERR, "it has no schedule for " + owed + ". Run `schedule create --take-over`");
        }
        return (mayForce ? completedFuture(true) : hasLastWrites(own, row))
                .thenCompose(force -> force || term.time() - row.at() > LAST_WRITES_WAIT.toNanos()
                        ? term.cluster().callLeader(new ScheduleCalls.ResumeSchedule(own.schedule(), true, force))
                        : Futures.failed(ErrorCode.UNAVAILABLE, "it waits for that cluster's last backup"))
                .thenApply(_ -> update(row, other -> !other.equals(owed), false));
    }

    /** False if the collection cannot tell. */
    private CompletableFuture<Boolean> hasLastWrites(ScheduleInfo schedule, Arrival row) {
        long fork = requireNonNull(birth()).asOf();
        Location collection = Location.parse(
                schedule.uri(), requireNonNull(schedule.options()).keyFile());
        CompletableFuture<Boolean> covered =
                term.archives().call(collection, archive -> archive.coverage().covers(row.source(), fork));
        return Futures.withTimeout(loop, covered, LOOK_TIMEOUT, "reading " + schedule.uri())
                .exceptionally(_ -> false);
    }

    private boolean update(Arrival began, Predicate<String> staysOwed, boolean done) {
        Arrival row = table.get(KEY);
        boolean isSame = row != null && row.at() == began.at();
        if (row != null && isSame) {
            Arrival next = new Arrival(
                    row.source(),
                    row.asOf(),
                    row.at(),
                    row.owed().stream().filter(staysOwed).toList(),
                    done);
            term.leader().changes().put(table, KEY, next).commit();
        }
        return isSame;
    }

    private List<String> warnings() {
        Arrival row = unfinished();
        if (relays.token() != 0) {
            return List.of("a switchover is relaying the source's last writes to this standby");
        }
        return row == null || row.owed().isEmpty() || term.time() - row.at() > TAKE_OVER_TIME_MAX.toNanos()
                ? List.of()
                : List.of("the switchover from cluster %s has yet to take its schedules over: %s"
                        .formatted(
                                row.source(),
                                Objects.requireNonNullElse(problem, "it waits for that cluster's last backup")));
    }
}
