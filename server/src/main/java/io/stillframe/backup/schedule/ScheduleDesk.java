package io.stillframe.backup.schedule;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.archive.Archive;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.prune.Tiers;
import io.stillframe.backup.api.CopyOptions;
import io.stillframe.backup.api.Policy;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleCalls.AddSchedule;
import io.stillframe.backup.api.ScheduleCalls.AlterSchedule;
import io.stillframe.backup.api.ScheduleCalls.CreateSchedule;
import io.stillframe.backup.api.ScheduleCalls.ScheduleInfo;
import io.stillframe.backup.api.ScheduleOptions;
import io.stillframe.backup.export.DestinationCheck;
import io.stillframe.backup.jobs.ledger.OwnerWatch;
import io.stillframe.backup.jobs.save.Claim;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.schedule.Schedule.Series;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.Trouble;
import io.stillframe.environment.Feature;
import io.stillframe.meta.Changes;
import io.stillframe.meta.MetaLeader;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers operators' calls about schedules, and the one that changes a collection's key. */
final class ScheduleDesk {
    private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(10);
    private static final int SCHEDULES_MAX = 12;

    private final Term term;
    private final ScheduleStore store;
    private final ScheduleView view;
    private final Alterations alterations;
    private final Copies copies;
    private final DeletionPermits permits;
    private final BorrowedFulls borrowed;
    private final BooleanSupplier isStandby;

    ScheduleDesk(
            Term term,
            ScheduleStore store,
            ScheduleView view,
            Alterations alterations,
            Copies copies,
            DeletionPermits permits,
            BorrowedFulls borrowed,
            BooleanSupplier isStandby) {
        this.permits = permits;
        this.isStandby = isStandby;
        this.copies = copies;
        this.borrowed = borrowed;
        this.alterations = alterations;
        this.term = term;
        this.store = store;
        this.view = view;
    }

    void open() {
        MetaLeader leader = term.leader();
        leader.handle(CreateSchedule.class, call -> create(call.inNewestForm(false)));
        leader.handle(
                ScheduleCalls.CreateMergingSchedule.class,
                call -> create(call.schedule().inNewestForm(true)));
        leader.handle(AddSchedule.class, this::create);
        leader.handle(AlterSchedule.class, this::alter);
        leader.handle(ScheduleCalls.DropSchedule.class, call -> drop(call.schedule()));
        leader.handle(ScheduleCalls.PauseSchedule.class, call -> pause(find(call.schedule())));
        leader.handle(
                ScheduleCalls.ResumeSchedule.class,
                call -> resume(find(call.schedule()), call.takeOver(), call.force()));
        leader.handle(ScheduleCalls.ListSchedules.class, _ -> completedFuture(view.list()));
        leader.handle(ScheduleCalls.ChangeKey.class, this::changeKey);
    }

    private CompletableFuture<ScheduleInfo> create(AddSchedule call) {
        term.leader().requireNoSwitchover();
        Location location = Location.parse(call.uri(), call.options().keyFile());
        term.requireTime();
        requireSensible(Schedule.starting(0, 0, term.time(), location, call.options()), ScheduleOptions.DEFAULTS);
        Schedule earlier = madeEarlier(call, location);
        if (earlier != null) {
            return completedFuture(view.describe(earlier));
        }
        long askedAt = term.time();
        // Better to hear of a wrong destination, owner or key file now than in the night.
        return requireNoRival(call, location)
                .thenCompose(_ -> claim(location, call.takeOver(), call.force()))
                .thenCompose(claimed -> beginCopy(claimed, call.options()).thenApply(_ -> claimed))
                .thenCompose(claimed -> borrowed.borrow(claimed, 0, call.takeOver())
                        .thenApply(loan -> add(call, askedAt, claimed, loan)));
    }

    private ScheduleInfo add(AddSchedule call, long askedAt, Location claimed, BorrowedFulls.Outcome loan) {
        Schedule schedule = madeEarlier(call, claimed);
        if (schedule == null) {
            term.leader().requireNoSwitchover();
            Changes changes = store.noteReplaced(term.leader().changes());
            schedule = Schedule.starting(store.nextId(changes), call.requestId(), askedAt, claimed, call.options());
            borrowed.put(schedule, loan, changes).commit();
            store.doubt(schedule.id());
        }
        return view.describe(find(schedule.id()));
    }

    /** Before a take-over, which would end the copying to a place that the schedule is then refused. */
    private CompletableFuture<?> requireNoRival(AddSchedule call, Location location) {
        return call.takeOver()
                ? ask(location, archive -> location.withId(archive.ownership().collectionId()))
                        .thenAccept(found -> madeEarlier(call, found))
                : completedFuture(true);
    }

    private CompletableFuture<Boolean> beginCopy(Location source, ScheduleOptions options) {
        String uri = options.policy().copy().uri();
        return uri == null
                ? completedFuture(true)
                : Futures.withTimeout(
                                term.cluster().loop(), copies.begin(source, uri), CHECK_TIMEOUT, "checking " + uri)
                        .exceptionally(failure -> {
                            throw new StillframeException(
                                    ErrorCode.ERR,
                                    "cannot copy to " + uri + ": "
                                            + Trouble.of(failure).reason());
                        });
    }

    /** It visits a collection only for another key file or a copy, so the rest can be changed during an outage. */
    private CompletableFuture<ScheduleInfo> alter(AlterSchedule call) {
        term.requireTime();
        Schedule schedule = find(call.schedule());
        altered(schedule, call);
        String keyFile = schedule.options().with(call.changes()).keyFile();
        boolean keyMoves = !Objects.equals(keyFile, schedule.location().keyFile());
        return (keyMoves ? requireSameKey(schedule.location(), keyFile) : completedFuture(0))
                .thenCompose(_ -> call.changes().at("/policy/copy/uri").isTextual()
                        ? beginCopy(
                                schedule.location().withKeyFile(keyFile),
                                schedule.options().with(call.changes()))
                        : completedFuture(true))
                .thenCompose(_ -> {
                    Schedule before = find(call.schedule());
                    Schedule after = altered(before, call);
                    alterations.apply(
                            before,
                            keyMoves ? after.withLocation(after.location().withKeyFile(keyFile)) : after);
                    return CompletableFuture.allOf(
                            permits.outlived(call.schedule()),
                            call.changes().at("/policy/copy").isObject()
                                    ? copies.startOver(schedule)
                                    : completedFuture(true));
                })
                .thenApply(_ -> view.describe(find(call.schedule())));
    }

    private Schedule altered(Schedule schedule, AlterSchedule call) {
        requireOwn(schedule);
        Schedule next = schedule.with(schedule.options().with(call.changes()), term.time());
        requireSensible(next, schedule.options());
        return next;
    }

    private CompletableFuture<Integer> requireSameKey(Location location, @Nullable String keyFile) {
        Location moved = Location.parse(location.uri(), keyFile).withId(location.id());
        return ask(moved, archive -> {
                    DestinationCheck.requireCollection(archive, moved);
                    if (keyFile != null
                            && archive.ownership().keyId() != null
                            && !archive.ownership().hasGivenKey()) {
                        throw ArchiveException.refused(keyFile + " does not hold the collection's key, "
                                + archive.ownership().keyId()
                                + ". To give the collection a new one, run `backup change-key`");
                    }
                    archive.ownership().requirePresentKey();
                    return true;
                })
                .thenCompose(_ -> requireOnEveryNode(moved));
    }

    private void requireSensible(Schedule schedule, ScheduleOptions before) {
        ScheduleOptions options = schedule.options();
        requireSensibleCopy(schedule);
        ScheduledDrills.requireSensible(term, options.policy(), before.policy());
        if (!options.policy().equals(Policy.NONE) && !term.cluster().has(Feature.SCHEDULE_POLICY)) {
            throw Feature.SCHEDULE_POLICY.refusal();
        }
        if (options.merge() && !options.savesChanges()) {
            throw new StillframeException(ErrorCode.ERR, ScheduleOptions.NOTHING_TO_MERGE);
        }
        Tiers tiers = options.policy().tiers();
        tiers.requireSensible();
        if (options.keepNanos() == 0
                && !tiers.isEmpty()
                && !tiers.equals(before.policy().tiers())) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "without --keep every backup stays, so keeping " + tiers + " would change nothing."
                            + " Add --keep, the age up to which all backups stay, such as --keep 35d");
        }
        requireSensibleKeep("--keep", options.keepNanos(), schedule.full(), schedule.incremental());
    }

    private void requireSensibleCopy(Schedule schedule) {
        CopyOptions copy = schedule.policy().copy();
        if (copy.equals(CopyOptions.NONE)) {
            return;
        }
        if (!term.cluster().has(Feature.SCHEDULED_COPIES)) {
            throw Feature.SCHEDULED_COPIES.refusal();
        }
        if (copy.uri() == null || copy.bytesPerSecondMax() < 0) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    copy.uri() == null ? "the options of a copy need --copy-to" : "--copy-rate cannot be negative");
        }
        copy.retention().requireSensible("--copy-keep");
        requireSensibleKeep("--copy-keep", copy.retention().keepNanos(), schedule.full(), schedule.incremental());
    }

    /** So short a time is surely a mistake, such as 6m for six months, and would delete all older backups. */
    private static void requireSensibleKeep(String option, long keepNanos, Series full, @Nullable Series incremental) {
        if (keepNanos < 0) {
            throw new StillframeException(ErrorCode.ERR, "the time to keep backups for cannot be negative");
        }
        long gapNanos = Math.min(
                full.shortestGapNanos(), incremental == null ? Long.MAX_VALUE : incremental.shortestGapNanos());
        if (keepNanos > 0 && keepNanos < gapNanos) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    option + " is " + TimeUnit.NANOSECONDS.toSeconds(keepNanos) + " s, which is less than the "
                            + TimeUnit.NANOSECONDS.toSeconds(gapNanos) + " s between two backups."
                            + " Give at least that. Note that 'm' means minutes: six months is 183d");
        }
    }

    /** The schedule that an earlier attempt at this call made. Refuses if there is no room for a new one. */
    private @Nullable Schedule madeEarlier(AddSchedule call, Location location) {
        Schedule other = store.writingTo(location).orElse(null);
        if (other != null && other.requestId() != call.requestId()) {
            throw alreadyScheduled(other);
        }
        if (other == null && store.all().size() >= SCHEDULES_MAX) {
            throw new StillframeException(ErrorCode.ERR, "there are " + SCHEDULES_MAX + " schedules. Drop one first");
        }
        return other;
    }

    /** Dropping one twice succeeds, since the first answer may have been lost. */
    private CompletableFuture<Call.Ok> drop(long id) {
        if (id < 1 || id > store.lastId()) {
            throw noSuchSchedule(id);
        }
        Schedule schedule = store.find(id);
        if (schedule != null) {
            requireOwn(schedule);
        }
        if (schedule != null && schedule.continuous()) {
            new DroppedRounds(
                            term,
                            store,
                            schedule.location(),
                            store.reachOf(schedule).saved())
                    .discardSoon();
        }
        store.delete(id);
        return permits.outlived(id).thenApply(_ -> new Call.Ok());
    }

    private CompletableFuture<ScheduleInfo> pause(Schedule schedule) {
        term.leader().requireNoSwitchover();
        store.save(schedule.withPaused(true));
        return permits.outlived(schedule.id()).thenApply(_ -> view.describe(find(schedule.id())));
    }

    /** A run that fell due during the pause is made at once. */
    private CompletableFuture<ScheduleInfo> resume(Schedule schedule, boolean takeOver, boolean force) {
        if (takeOver) {
            OwnerWatch.requireServing(term);
        }
        requireOwn(schedule);
        // It may have come with the backups of a cluster whose upgrade was final.
        if (!schedule.policy().equals(Policy.NONE) && !term.cluster().has(Feature.SCHEDULE_POLICY)) {
            throw Feature.SCHEDULE_POLICY.refusal();
        }
        return followKeyChange(schedule)
                .thenCompose(location -> claim(location, takeOver, force))
                .thenCompose(claimed -> {
                    for (Schedule other : store.all()) {
                        if (other.id() != schedule.id() && other.location().isSameCollection(claimed)) {
                            throw alreadyScheduled(other);
                        }
                    }
                    return borrowed.borrow(claimed, schedule.lastSuccess(), takeOver)
                            .thenApply(loan -> {
                                term.leader().requireNoSwitchover();
                                Changes changes = store.noteReplaced(store.confirm(
                                        schedule.id(), term.leader().changes()));
                                borrowed.put(
                                                find(schedule.id())
                                                        .withPaused(false)
                                                        .withLocation(claimed),
                                                loan,
                                                changes)
                                        .commit();
                                store.doubt(schedule.id());
                                return view.describe(find(schedule.id()));
                            });
                });
    }

    /** An inherited schedule may be from before its collection's last change of key. */
    private CompletableFuture<Location> followKeyChange(Schedule schedule) {
        return ask(schedule.location(), archive -> archive.ownership().keyChange(term.archives()::readKey))
                .thenApply(found -> {
                    found.ifPresent(change -> {
                        if (!change.atHand()) {
                            throw new StillframeException(
                                    ErrorCode.ERR,
                                    change.remedy(schedule.location().keyFile()));
                        }
                        useKey(find(schedule.id()), requireNonNull(change.keyFile()));
                    });
                    return find(schedule.id()).location();
                });
    }

    private CompletableFuture<Call.Ok> changeKey(ScheduleCalls.ChangeKey call) {
        term.leader().requireNoSwitchover();
        Location old = Location.parse(call.uri(), call.keyFile());
        Location next = Location.parse(call.uri(), call.newKeyFile());
        SplittableRandom random = new SplittableRandom(term.random().nextLong());
        String clusterId = term.cluster().clusterId();
        return requireOnEveryNode(next)
                .thenCompose(_ -> change(
                        old,
                        archive -> archive.ownership()
                                .changeKey(
                                        clusterId,
                                        term.archives().readKey(call.newKeyFile()),
                                        call.newKeyFile(),
                                        random)))
                .thenCompose(id -> passKeyOn(next.withId(id))
                        .exceptionallyCompose(failure -> Futures.failed(
                                ErrorCode.UNKNOWN,
                                "the key has changed, but its schedule may not have it: "
                                        + Futures.messageOf(failure))))
                // The key may have changed even if no answer came.
                .whenComplete((_, _) -> store.all().forEach(schedule -> store.doubt(schedule.id())))
                .thenApply(_ -> new Call.Ok());
    }

    /** A node without the new key would hold up the next backup. */
    private CompletableFuture<Integer> requireOnEveryNode(Location location) {
        String probe = "key-check-%016x".formatted(term.random().nextLong());
        return ask(location, archive -> {
                    archive.requireExists();
                    archive.marks().mark(probe);
                    return probe;
                })
                .thenCompose(_ -> DestinationCheck.askAll(term.cluster(), term.leader(), location, probe)
                        .whenComplete((_, failure) -> {
                            if (failure != null) {
                                term.archives()
                                        .run(
                                                location,
                                                archive -> archive.deletions().discard(probe));
                            }
                        }))
                .thenCompose(_ -> ask(location, archive -> archive.deletions().discard(probe))
                        // The mark does no harm, and the store's key may have no right to delete it.
                        .exceptionally(_ -> 0));
    }

    /** The command may have named a copy, so the schedule takes the key only if its own collection has it. */
    private CompletableFuture<?> passKeyOn(Location changed) {
        Schedule schedule = store.writingTo(changed).orElse(null);
        if (schedule == null) {
            return completedFuture(true);
        }
        String keyFile = requireNonNull(changed.keyFile());
        return ask(
                        schedule.location().withKeyFile(keyFile),
                        archive -> archive.ownership().hasGivenKey())
                .thenAccept(has -> {
                    if (has) {
                        useKey(find(schedule.id()), keyFile);
                    }
                });
    }

    private void useKey(Schedule schedule, String keyFile) {
        store.move(schedule, schedule.location().withKeyFile(keyFile));
    }

    private CompletableFuture<Location> claim(Location location, boolean takeOver, boolean force) {
        Claim claim = new Claim(term, takeOver);
        Function<Archive, Location> work = archive -> location.withId(claim.makeOn(archive));
        if (!takeOver) {
            return ask(location, work);
        }
        OwnerWatch.requireServing(term);
        return force
                ? change(location, work)
                : borrowed.watchOver(location).requireQuiet().thenCompose(_ -> change(location, work));
    }

    /** The operator is waiting, so an outage is a refusal too. */
    private <T> CompletableFuture<T> ask(Location location, Function<Archive, T> work) {
        return visit(location, work, ErrorCode.ERR);
    }

    /** A request that got no answer may still have changed the collection. */
    private <T> CompletableFuture<T> change(Location location, Function<Archive, T> work) {
        return visit(location, work, ErrorCode.UNKNOWN);
    }

    private <T> CompletableFuture<T> visit(Location location, Function<Archive, T> work, ErrorCode onOutage) {
        return term.archives()
                .callWithin(CHECK_TIMEOUT, "checking " + location.uri(), location, work)
                .exceptionally(failure -> {
                    Trouble trouble = Trouble.of(failure);
                    throw new StillframeException(trouble.fatal() ? ErrorCode.ERR : onOutage, trouble.reason());
                });
    }

    /** Refuses a change that would be lost. */
    private void requireOwn(Schedule schedule) {
        term.leader().requireNoSwitchover();
        if (schedule.isInherited() && isStandby.getAsBoolean()) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "this cluster is a standby, and its source's schedules will replace " + schedule
                            + ". Change it on the source");
        }
    }

    private Schedule find(long id) {
        Schedule schedule = store.find(id);
        if (schedule == null) {
            throw noSuchSchedule(id);
        }
        return schedule;
    }

    private static StillframeException noSuchSchedule(long id) {
        return new StillframeException(ErrorCode.ERR, "there is no schedule " + id + "; `schedule list` shows them");
    }

    private static StillframeException alreadyScheduled(Schedule other) {
        return new StillframeException(
                ErrorCode.ERR,
                other
                        + " already backs up to that collection, or to a copy of it. Change it with `schedule alter`, or drop it first");
    }
}
