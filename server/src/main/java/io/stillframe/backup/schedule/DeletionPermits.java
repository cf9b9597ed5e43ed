package io.stillframe.backup.schedule;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.Location;
import io.stillframe.environment.Feature;
import io.stillframe.meta.MetaTable;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Grants the schedules' rights to prune, and knows when one that has ended can delete no more. See journal/one-way-to-delete.md.
 *
 * <ul>
 *   <li>A permit is in force only while its schedule's row asks for the same retention, and for a few seconds after each commit of a
 *       row of its own. So the next leader knows of it, and how long it may last. Until the upgrade is final there is no row.
 *   <li>An entry that it may have sent is shut out by taking that number in the collection's log.
 * </ul>
 */
final class DeletionPermits {
    private static final Duration LEASE = Duration.ofSeconds(4);
    private static final Duration RENEW_EVERY = Duration.ofSeconds(1);
    private static final Duration FORMER_LEASES_END = LEASE.plusMillis(200);
    private static final Duration FENCE_AGAIN_AFTER = Duration.ofSeconds(2);
    private static final Duration OPERATOR_WAIT = Duration.ofSeconds(10);

    /** A place that has not answered for so long is taken to be gone, with whatever was sent to it. */
    private static final Duration DOUBT_MAX = Duration.ofHours(1);

    record Row(long schedule, Location place) {}

    private final class Open {
        private final String key;
        private final Row row;
        private final Predicate<Schedule> isAskedBy;
        private final CompletableFuture<Void> closed = new CompletableFuture<>();

        /** Null for a former leader's. */
        private final @Nullable DeletionPermit permit;

        private boolean granted;
        private CompletableFuture<?> underWay = CompletableFuture.allOf();
        private long dueNanos = nowNanos();
        private @Nullable Long doubtedSinceNanos;

        Open(String key, Row row, @Nullable DeletionPermit permit, Predicate<Schedule> isAskedBy) {
            this.key = key;
            this.row = row;
            this.permit = permit;
            this.isAskedBy = isAskedBy;
        }

        boolean hasEnded() {
            return permit == null || permit.isWithdrawn();
        }
    }

    private final Term term;
    private final ScheduleStore store;
    private final MetaTable<Row> rows;
    private final List<Open> open = new ArrayList<>();
    private long issued;

    DeletionPermits(Term term, ScheduleStore store) {
        this.term = term;
        this.store = store;
        rows = term.leader().table("deletion-permits.1", Row.class);
        rows.rows().forEach((key, row) -> open.add(new Open(key, row, null, _ -> false)));
        open.forEach(former -> former.dueNanos += FORMER_LEASES_END.toNanos());
    }

    boolean mayPrune(Schedule schedule) {
        return !schedule.paused() && !store.isUnconfirmed(schedule.id());
    }

    /**
     * One that is not in force yet, and so costs nothing unless there is something to delete. Give it to {@link #afterUse}.
     *
     * @param ruleOf gives all of a schedule that decides what goes from that place
     */
    DeletionPermit issue(Schedule schedule, Location place, Function<Schedule, Object> ruleOf, Runnable precondition) {
        DeletionPermit permit = new DeletionPermit(term, schedule.id(), place, precondition);
        Object rule = ruleOf.apply(schedule);
        open.add(new Open(
                term.leader().term() + "-" + issued++,
                // The log needs no key, and that file may be gone by then.
                new Row(schedule.id(), place.withKeyFile(null)),
                permit,
                now -> mayPrune(now) && ruleOf.apply(now).equals(rule)));
        return permit;
    }

    /** If the worker wanted it, puts it in force and says so: the same work should then be done again. Otherwise it ends. */
    CompletableFuture<Boolean> afterUse(DeletionPermit permit) {
        Open found = open.stream()
                .filter(each -> permit.equals(each.permit))
                .findFirst()
                .orElse(null);
        if (found == null || !permit.takeWanted()) {
            permit.withdraw();
            return completedFuture(false);
        }
        return renew(found, permit).handle((_, failure) -> failure == null);
    }

    /** Call it after changing a schedule. It completes once no former version of that can delete anything, or fails and says so. */
    CompletableFuture<?> outlived(long schedule) {
        advance();
        List<Open> ended = open.stream()
                .filter(each -> each.row.schedule() == schedule && each.hasEnded())
                .toList();
        CompletableFuture<Void> closed =
                CompletableFuture.allOf(ended.stream().map(each -> each.closed).toArray(CompletableFuture<?>[]::new));
        return Futures.withTimeout(term.cluster().loop(), closed, OPERATOR_WAIT, "a deletion")
                .exceptionally(_ -> {
                    throw new StillframeException(
                            ErrorCode.UNKNOWN,
                            "the schedule has been changed, but a deletion that it had begun may still take effect, since "
                                    + ended.stream()
                                            .map(each -> each.row.place().uri())
                                            .distinct()
                                            .collect(Collectors.joining(" or "))
                                    + " does not answer. Repeat the command once it does");
                });
    }

    void advance() {
        List.copyOf(open).forEach(this::advance);
    }

    private void advance(Open each) {
        DeletionPermit permit = each.permit;
        Schedule schedule = store.find(each.row.schedule());
        if (permit != null && (schedule == null || !each.isAskedBy.test(schedule))) {
            permit.withdraw();
        }
        boolean isDue = each.underWay.isDone() && nowNanos() - each.dueNanos >= 0;
        if (permit != null && !permit.isWithdrawn()) {
            if (isDue && each.granted) {
                each.underWay = renew(each, permit);
            }
        } else if (permit != null && !permit.isInDoubt()) {
            close(each);
        } else if (each.doubtedSinceNanos == null) {
            each.doubtedSinceNanos = nowNanos();
            each.dueNanos = permit == null ? each.dueNanos : nowNanos();
        } else if (nowNanos() - each.doubtedSinceNanos > DOUBT_MAX.toNanos()) {
            close(each);
        } else if (isDue) {
            each.dueNanos = nowNanos() + FENCE_AGAIN_AFTER.toNanos();
            each.underWay = term.archives()
                    .run(each.row.place(), archive -> archive.deletions().shutOutEarlierChoices())
                    .thenRun(() -> close(each));
        }
    }

    private CompletableFuture<Void> renew(Open each, DeletionPermit permit) {
        long askedNanos = nowNanos();
        each.dueNanos = askedNanos + RENEW_EVERY.toNanos();
        each.granted = true;
        Runnable extension = () -> permit.extendTo(askedNanos + LEASE.toNanos());
        if (term.cluster().has(Feature.DELETION_PERMITS)) {
            return term.leader()
                    .changes()
                    .put(rows, each.key, each.row)
                    .commit()
                    .thenRun(extension);
        }
        if (term.leader().isLeading()) {
            extension.run();
        }
        return CompletableFuture.allOf();
    }

    private void close(Open each) {
        if (open.remove(each) && rows.get(each.key) != null && term.leader().isLeading()) {
            term.leader().changes().delete(rows, each.key).commit();
        }
        each.closed.complete(null);
    }

    private long nowNanos() {
        return term.steadyNanos().getAsLong();
    }
}
