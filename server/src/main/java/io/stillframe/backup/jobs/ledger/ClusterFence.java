package io.stillframe.backup.jobs.ledger;

import io.stillframe.backup.api.RecoveryCalls;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.JobStore;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.restore.Fence;
import io.stillframe.backup.restore.SpanWalk;
import io.stillframe.environment.Feature;
import io.stillframe.meta.Changes;
import io.stillframe.meta.MetaTable;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FindSuccessor;
import io.stillframe.protocol.FindSuccessor.Successor;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.range.state.FenceToken;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shuts clients out of the whole cluster: for a moment during a switchover, or for good once another cluster has taken its
 * place. Jobs work beneath it, as they do behind the gate.
 *
 * <p>A change is committed before any range hears of it, and has a higher token than the last. So every leader finishes the
 * change that it finds, and a late request of an earlier one does nothing. See journal/switchover.md.
 */
public final class ClusterFence {
    public static final String ERASED =
            "this cluster is closed, and its keys were erased when its standby job was cancelled."
                    + " Run `stillframe restore URI`, with --follow to make it a standby again";

    private static final String KEY = "fence";

    /** Clients wait for the last range, and meanwhile the nodes have little else to do. */
    public static final int RANGES_AT_ONCE = 1024;

    private static final Duration RETRY_PAUSE = Duration.ofMillis(100);
    private static final Duration REPAIR_CHECK_PERIOD = Duration.ofMillis(100);

    /** @param addresses null unless the successor has every acknowledged write, so that clients may follow */
    record Closed(String successor, String why, @Nullable Successor addresses) {}

    /**
     * @param paused it comes before {@code closed}, which holds again afterwards
     * @param destination where a pause is meant to lead
     * @param bornAt if not 0, the change ends the restore of all keys that is beneath the fence, at this time
     * @param settled whether every range has the token
     */
    record Row(
            long token,
            boolean paused,
            @Nullable Successor destination,
            @Nullable Closed closed,
            long reopenedAt,
            long bornAt,
            boolean settled) {
        static final Row FIRST = new Row(0, false, null, null, 0, 0, true);

        boolean stands() {
            return paused || closed != null;
        }

        FindSuccessor.@Nullable Reply notice() {
            if (paused) {
                return new FindSuccessor.Reply(null, destination);
            }
            return closed == null ? null : new FindSuccessor.Reply(closed.why(), closed.addresses());
        }
    }

    /** It holds while the fence's {@code reopenedAt} is the same. */
    record Erased(long reopenedAt) {}

    private final Term term;
    private final StandbyUsers users;
    private final MetaTable<Erased> erased;
    private final MetaTable<Row> table;
    private final List<Supplier<CompletableFuture<?>>> beforeReopening = new ArrayList<>();
    private CompletableFuture<Void> settling = CompletableFuture.allOf();
    private boolean sawRepair;

    ClusterFence(Term term) {
        this.term = term;
        users = new StandbyUsers(term.leader());
        table = term.leader().table("cluster-fence.1", Row.class);
        erased = term.leader().table("erased-while-closed.1", Erased.class);
    }

    /** Call it once, as the term begins. */
    public void start(JobStore store, Ledger ledger) {
        if (!row().settled()) {
            settling = settle(row(), CompletableFuture.allOf());
        }
        term.leader().handle(RecoveryCalls.Reopen.class, _ -> reopen(store));
        term.leader().addWarnings(() -> warnings(store));
        term.repeatWithTime(REPAIR_CHECK_PERIOD, () -> renewAfterRepair(ledger.isRepairing()));
    }

    public boolean isClosed() {
        return row().closed() != null;
    }

    public boolean isPaused() {
        return row().paused();
    }

    /** Whether a switchover has paused or closed the cluster. */
    public boolean isOfSwitchover() {
        Closed closed = row().closed();
        return isPaused() || (closed != null && closed.addresses() != null);
    }

    /** The id of the cluster that has taken this one's place, or null. */
    public @Nullable String closedFor() {
        Closed closed = row().closed();
        return closed == null ? null : closed.successor();
    }

    /** When it last opened after it had been closed, or 0. */
    public long reopenedAt() {
        return row().reopenedAt();
    }

    /** Whether it is closed and has no keys, so that only a restore may open it. */
    public boolean isErased() {
        return isClosed() && new Erased(reopenedAt()).equals(erased.get(KEY));
    }

    void noteErased(Changes changes) {
        changes.put(erased, KEY, new Erased(reopenedAt()));
    }

    /** Every change raises it. */
    public long token() {
        return row().token();
    }

    /** The token of the fence that a repair's ranges must be born behind, or 0 if they may serve. */
    public long tokenForNewRanges() {
        if (isForgotten()) {
            return FenceToken.ofCluster(token(), term.time(), true);
        }
        return row().stands() ? token() : 0;
    }

    /** Whether a repair has lost the row that closed the cluster. The nodes' settings outlast the metadata group. */
    private boolean isForgotten() {
        return !row().stands()
                && row().settled()
                && isOfClosed(term.leader().settings().fence());
    }

    /** The step runs before an operator opens the cluster again, and may refuse that. */
    public void onReopen(Supplier<CompletableFuture<?>> step) {
        beforeReopening.add(step);
    }

    /** Gives a time after the last write. If it is closed already, the earlier reason stays. */
    public CompletableFuture<Long> close(String successorCluster, String why) {
        CompletableFuture<?> doubted = users.doubt();
        CompletableFuture<Void> closed = isClosed()
                ? settling.copy()
                : change(
                        false,
                        null,
                        new Closed(successorCluster, why, null),
                        term.leader().changes());
        return closed.thenCompose(_ -> doubted).thenCompose(_ -> term.cluster().now());
    }

    /** Closes it in one commit with the changes, and sends clients to a successor that has all their writes. */
    public CompletableFuture<Void> redirect(Successor successor, Changes changes) {
        String why = "it has been switched over to cluster " + successor.clusterId();
        return change(false, null, new Closed(successor.clusterId(), why, successor), changes);
    }

    /** Has clients wait. Completes once no write can land. */
    public CompletableFuture<Void> pause(@Nullable Successor destination, Changes changes) {
        return change(true, destination, row().closed(), changes);
    }

    /** Ends a pause. A cluster that was closed stays so. */
    public CompletableFuture<Void> resume(Changes changes) {
        return change(false, null, row().closed(), changes);
    }

    /** Safe to repeat, and free if it has never stood. */
    public CompletableFuture<Void> open() {
        return row().stands() ? change(false, null, null, term.leader().changes()) : settling.copy();
    }

    /** The same while it stands over a complete restore from another cluster. One entry in each range then lifts all fences. */
    public CompletableFuture<Void> openBornAt(long visibleAt) {
        return change(false, null, null, visibleAt, term.leader().changes());
    }

    /** Completes once every range has the last change. Fails if another overtakes it. */
    public CompletableFuture<Void> settled() {
        return settling.copy();
    }

    private CompletableFuture<Void> change(
            boolean paused, @Nullable Successor destination, @Nullable Closed closed, Changes changes) {
        return change(paused, destination, closed, 0, changes);
    }

    private CompletableFuture<Void> change(
            boolean paused, @Nullable Successor destination, @Nullable Closed closed, long bornAt, Changes changes) {
        if (!term.cluster().has(Feature.SWITCHOVER)) {
            throw Feature.SWITCHOVER.refusal();
        }
        term.requireTime();
        Row last = row();
        Row next = new Row(
                FenceToken.ofCluster(last.token(), term.time(), closed != null && !paused),
                paused,
                destination,
                closed,
                last.closed() != null && closed == null ? term.time() : last.reopenedAt(),
                bornAt,
                false);
        CompletableFuture<Void> overtaken = settling;
        settling = settle(next, changes.put(table, KEY, next).commit());
        CompletableFuture<Void> result = settling.copy();
        overtaken.completeExceptionally(new StillframeException(
                ErrorCode.UNAVAILABLE, "the cluster has been paused, closed or opened meanwhile"));
        return result;
    }

    private CompletableFuture<Void> settle(Row row, CompletableFuture<Void> committed) {
        CompletableFuture<Void> settled = new CompletableFuture<>();
        committed.thenRun(() -> trySettling(row, settled));
        term.leader()
                .ended()
                .applyToEither(
                        settled,
                        _ -> settled.completeExceptionally(
                                new StillframeException(ErrorCode.NOT_HERE, "the metadata leader changed")));
        return settled;
    }

    private void trySettling(Row row, CompletableFuture<Void> settled) {
        if (settled.isDone()) {
            return;
        }
        FindSuccessor.Reply before = term.leader().settings().fence();
        CompletableFuture<?> told = term.leader().noteFence(row.notice());
        // Nodes explain a closed cluster's refusals, and refuse its feeds, by what they have been told.
        boolean tellsFirst = isOfClosed(before) != isOfClosed(row.notice());
        (tellsFirst ? told : CompletableFuture.allOf())
                .thenCompose(_ -> walk(row, settled))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        term.cluster().loop().schedule(RETRY_PAUSE, () -> trySettling(row, settled));
                    } else if (!settled.isDone()) {
                        noteSettled(row);
                        settled.complete(null);
                    }
                });
    }

    private static boolean isOfClosed(FindSuccessor.@Nullable Reply notice) {
        return notice != null && notice.closedBecause() != null;
    }

    private CompletableFuture<Void> walk(Row row, CompletableFuture<Void> settled) {
        Fence fence = new Fence(term.sender(), row.token());
        SpanWalk.Step step = row.stands() ? fence::raise : span -> fence.lift(span, row.bornAt());
        return SpanWalk.over(
                term.cluster().loop(), Span.ALL, term.leader().routes(Span.ALL), step, settled::isDone, RANGES_AT_ONCE);
    }

    private void noteSettled(Row row) {
        term.leader()
                .changes()
                .put(
                        table,
                        KEY,
                        new Row(row.token(), row.paused(), row.destination(), row.closed(), row.reopenedAt(), 0, true))
                .commit();
    }

    /** A repaired range may lack the last change. A row from before the cluster closed must not open it. */
    private void renewAfterRepair(boolean repairing) {
        Row row = row();
        if (sawRepair && !repairing && row.token() != 0 && !isForgotten()) {
            change(row.paused(), row.destination(), row.closed(), term.leader().changes());
        }
        sawRepair = repairing;
    }

    /** It lifts the fence even if the row says that none stands, since a repair may have lost the row. */
    private CompletableFuture<RecoveryCalls.Reopened> reopen(JobStore store) {
        requireOwnKeys(store);
        String successor = closedFor();
        Closed closed = row().closed();
        return CompletableFuture.allOf(
                        beforeReopening.stream().map(Supplier::get).toArray(CompletableFuture[]::new))
                // The successor may have served and revoked anyone, even if this cluster never saw it open.
                .thenCompose(_ -> closed != null ? users.doubt() : CompletableFuture.allOf())
                .thenCompose(_ -> users.suspendDoubted())
                .thenCompose(_ -> {
                    requireOwnKeys(store);
                    return change(false, null, null, term.leader().changes());
                })
                .thenApply(_ -> new RecoveryCalls.Reopened(term.cluster().clusterId(), successor));
    }

    private void requireOwnKeys(JobStore store) {
        standbyIn(store).ifPresent(job -> {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "this cluster is a standby. To open it, run `stillframe switchover` on its source or, if that is lost, `stillframe job promote %d`"
                            .formatted(job.id()));
        });
        if (isErased()) {
            throw new StillframeException(ErrorCode.ERR, ERASED);
        }
    }

    private static Optional<Job> standbyIn(JobStore store) {
        return store.unfinished().stream().filter(Job::closesAllKeys).findFirst();
    }

    private List<String> warnings(JobStore store) {
        Closed closed = row().closed();
        if (closed == null || standbyIn(store).isPresent()) {
            return List.of();
        }
        return isErased()
                ? List.of(ERASED)
                : List.of(
                        "the cluster serves no keys: %s. To serve them here again, make sure that cluster %s does not, and run `stillframe reopen`"
                                .formatted(closed.why(), closed.successor()));
    }

    private Row row() {
        return Objects.requireNonNullElse(table.get(KEY), Row.FIRST);
    }
}
