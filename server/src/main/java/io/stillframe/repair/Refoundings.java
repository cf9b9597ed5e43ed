package io.stillframe.repair;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.stillframe.audit.SpanSet;
import io.stillframe.backup.api.RepairCalls.CutRestore;
import io.stillframe.backup.api.RepairCalls.RepairRanges;
import io.stillframe.backup.jobs.Reconciler;
import io.stillframe.backup.jobs.Signs;
import io.stillframe.backup.jobs.ledger.ClusterFence;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.restore.Fence;
import io.stillframe.backup.restore.SpanWalk;
import io.stillframe.backup.schedule.SchedulesInRepair;
import io.stillframe.backup.work.Location;
import io.stillframe.meta.Changes;
import io.stillframe.meta.MetaTable;
import io.stillframe.meta.Protection;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Timestamps;
import io.stillframe.range.RepairPort.FenceSeen;
import io.stillframe.range.state.FenceToken;
import io.stillframe.runtime.Futures;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes up for what the metadata group forgot each time that it was refounded. */
final class Refoundings {

    private static final String TABLE = Reconciler.REFOUNDINGS;

    /**
     * One refounding.
     *
     * @param forgotten the fences of restores that the group has lost track of
     * @param mustEndChains whether it has yet to keep every later backup from following an earlier one
     * @param knownThrough the group had every change up to this time; 0 if that is not known
     * @param signs until the {@link Reconciler} has taken them in, as the first term begins
     */
    record Row(
            long at,
            List<Integer> lost,
            List<FenceSeen> forgotten,
            boolean mustEndChains,
            long knownThrough,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Signs signs) {
        Row done() {
            return new Row(at, lost, forgotten, false, knownThrough, null);
        }
    }

    private final Term term;
    private final SchedulesInRepair schedules;
    private final MetaTable<Row> table;

    Refoundings(Term term, SchedulesInRepair schedules) {
        this.term = term;
        this.schedules = schedules;
        table = term.leader().table(TABLE, Row.class);
        rows().filter(Row::mustEndChains).toList().forEach(this::endChains);
        rows().filter(row -> row.signs() != null)
                .toList()
                .forEach(row -> term.leader()
                        .changes()
                        .put(table, Long.toString(row.at()), row.done())
                        .commit());
        term.leader().addWarnings(this::unconfirmed);
    }

    /** What nobody can know after the loss of these nodes, if the group was refounded for it. */
    List<String> notes(List<Integer> lost) {
        return rowsWith(lost).min(Comparator.comparingLong(Row::at)).stream()
                .map(row -> "The metadata group was rebuilt, and what it decided"
                        + (row.knownThrough() == 0 ? "" : " after " + Timestamps.format(row.knownThrough()))
                        + " is unknown. Check the users, settings, schedules and jobs. A restore or an import of that"
                        + " time may be cut although it is not listed, if no remaining replica saw it.")
                .flatMap(note ->
                        Stream.of(List.of(note), paused(), unconfirmed()).flatMap(List::stream))
                .toList();
    }

    private List<String> paused() {
        return schedules.jobs().pausedRestoresBefore(latest()).stream()
                .map(job -> "Job " + job
                        + " is paused, since it may have been cancelled. Run `job resume` or `job cancel`.")
                .toList();
    }

    private List<String> unconfirmed() {
        List<String> notes = new ArrayList<>();
        long users = term.leader().settings().users().values().stream()
                .filter(user -> user.suspended() != null)
                .count();
        if (users > 0) {
            notes.add("`range repair` or a failover has suspended " + users
                    + " named users, whose rights may have been withdrawn."
                    + " See `user list`, and run `user set` or `user revoke` for each.");
        }
        if (term.leader().protections().stream().map(Protection::owner).anyMatch(Protection.OF_REPAIR::equals)) {
            notes.add("`range repair` may have lost a change of history.retention, so all history is kept while the"
                    + " disks have room. Confirm the value with `config set history.retention`.");
        }
        if (!schedules.unconfirmed().isEmpty()) {
            notes.add("`range repair` may have lost changes to schedules " + schedules.unconfirmed()
                    + ", so they prune no backups. Run `schedule resume` or `schedule drop` for each.");
        }
        return notes;
    }

    /** The row that the group is refounded with. */
    static Map<String, byte[]> note(
            long now, List<Integer> lost, List<FenceSeen> forgotten, long knownThrough, Signs signs) {
        return Map.of(
                TABLE + "/" + now,
                Json.toBytes(new Row(now, lost, forgotten, !forgotten.isEmpty(), knownThrough, signs)));
    }

    /** Takes in the births that the cluster's own backups remember. Call it before the repair's fork. */
    CompletableFuture<?> recall(Supply supply) {
        Location collection = supply.collection();
        return collection == null ? CompletableFuture.allOf() : reconciler().recall(collection);
    }

    /** The last step of a repair. It needs every range to serve, and is safe to repeat. */
    CompletableFuture<?> conclude(RepairRanges request, Diagnosis diagnosis) {
        List<Integer> lost = request.lost();
        review(lost, diagnosis.fences());
        if (!followedLossOf(lost)) {
            return liftFences(lost, List.of());
        }
        Signs signs = Signs.of(
                term.time(),
                diagnosis.role(),
                diagnosis.fences(),
                forgottenWith(lost).toList());
        Location named = request.from() == null ? null : Location.parse(request.from(), request.keyFile());
        ClusterFence fence = schedules.jobs().ledger().clusterFence();
        // A cluster that must stay shut is closed before any other fence is lifted.
        return reconciler()
                .conclude(signs, diagnosis.fences(), named)
                .thenCompose(outlived -> fence.settled().thenCompose(_ -> liftFences(lost, outlived)));
    }

    private Reconciler reconciler() {
        return schedules.jobs().coordinator().reconciler();
    }

    /** Adds the restores whose ends were only in survivors' logs when the group was refounded. */
    private void review(List<Integer> lost, List<FenceSeen> fences) {
        long now = term.time();
        List<FenceSeen> forgotten = new ArrayList<>();
        schedules.jobs().giveUpUndoing(fences, now, left -> {
            forgotten.addAll(left);
            List<FenceSeen> gates = fences.stream()
                    .filter(fence -> fence.token() == FenceToken.GATE)
                    .toList();
            if (schedules.jobs().isGated() && !gates.stream().allMatch(FenceSeen::stands)) {
                forgotten.addAll(gates);
                schedules.jobs().noteRestored();
            }
            endChains(new Row(now, lost, List.copyOf(forgotten), true, 0, null));
        });
    }

    /** A backup may have left out a forgotten restore's rows, and no incremental would know to take them in. */
    private void endChains(Row row) {
        long at = row.at();
        Changes changes = term.leader().changes().put(table, Long.toString(at), row.done());
        schedules.jobs().noteWindow("refounded-" + at, at, at, at, null, false, changes);
        schedules.unchainBefore(at, changes);
        changes.commit();
    }

    boolean followedLossOf(List<Integer> lost) {
        return rowsWith(lost).findAny().isPresent();
    }

    /** The time of the last one, or 0. The group may not know of every repair before that. */
    long latest() {
        return rows().mapToLong(Row::at).max().orElse(0);
    }

    /** Opens the keys of the forgotten restores as they are. */
    private CompletableFuture<?> liftFences(List<Integer> lost, List<FenceSeen> others) {
        List<FenceSeen> standing = Stream.concat(forgottenWith(lost), others.stream())
                .filter(FenceSeen::stands)
                .toList();
        return standing.isEmpty()
                ? CompletableFuture.allOf()
                : term.cluster()
                        .now()
                        .thenCompose(now -> Futures.all(
                                standing.stream().map(seen -> lift(seen, now)).toList()));
    }

    /** A token that a replica had not yet seen replaced is refused. The newer one is lifted in its own turn. */
    private CompletableFuture<Void> lift(FenceSeen seen, long now) {
        Fence fence = new Fence(term.sender(), seen.token());
        return SpanWalk.over(
                        term.cluster().loop(),
                        seen.span(),
                        term.leader().routes(seen.span()),
                        span -> fence.lift(span, now),
                        () -> false)
                .exceptionallyCompose(failure -> Futures.codeOf(failure) == ErrorCode.RESTORING
                        ? CompletableFuture.allOf()
                        : CompletableFuture.failedFuture(failure));
    }

    /** The forgotten restores that no range has seen end, or that completed inside the window of some of the new ranges. */
    List<CutRestore> cutWith(List<Integer> lost, List<Rebuild> rebuilds) {
        List<CutRestore> cut = new ArrayList<>();
        forgottenWith(lost)
                .collect(Collectors.groupingBy(
                        fence -> FenceToken.jobOf(fence.token()), TreeMap::new, Collectors.toList()))
                .forEach((job, fences) -> {
                    if (fences.stream().allMatch(FenceSeen::stands)) {
                        unionOf(fences).forEach(span -> cut.add(new CutRestore(job, span.start(), span.end())));
                    } else if (!isOnRecord(job)) {
                        rebuilds.stream()
                                .filter(row -> row.restores().stream().noneMatch(named -> named.job() == job))
                                .filter(row ->
                                        completedAfter(fences, row.outcome().exactThrough()))
                                // Which keys it had in the lost ranges is unknown, so it may have had any.
                                .flatMap(row -> row.spans().stream())
                                .forEach(span -> cut.add(new CutRestore(job, span.start(), span.end())));
                    }
                });
        return cut;
    }

    private boolean isOnRecord(long job) {
        return schedules.jobs().coordinator().all().stream().anyMatch(known -> known.id() == job);
    }

    private static boolean completedAfter(List<FenceSeen> fences, long time) {
        return fences.stream().noneMatch(fence -> fence.token() == FenceToken.GATE || FenceToken.undoes(fence.token()))
                && fences.stream().anyMatch(fence -> fence.liftedAt() > time);
    }

    private static List<Span> unionOf(List<FenceSeen> fences) {
        SpanSet open = new SpanSet(List.of(Span.ALL));
        fences.forEach(fence -> open.remove(fence.span()));
        SpanSet fenced = new SpanSet(List.of(Span.ALL));
        open.spans().forEach(fenced::remove);
        return fenced.spans();
    }

    private Stream<FenceSeen> forgottenWith(List<Integer> lost) {
        return rowsWith(lost).flatMap(row -> row.forgotten().stream());
    }

    private Stream<Row> rowsWith(List<Integer> lost) {
        return rows().filter(row -> !Collections.disjoint(row.lost(), lost));
    }

    private Stream<Row> rows() {
        return table.rows().values().stream();
    }
}
