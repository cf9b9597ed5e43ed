package io.stillframe.backup.jobs.ledger;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.stillframe.backup.api.RecoveryCalls;
import io.stillframe.backup.api.RestoreMode;
import io.stillframe.backup.jobs.ledger.ClusterRole.Change;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.JobStore;
import io.stillframe.backup.jobs.state.Phase;
import io.stillframe.backup.jobs.state.RestorePlan;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.restore.Fence;
import io.stillframe.backup.restore.SpanWalk;
import io.stillframe.environment.Feature;
import io.stillframe.history.RoleKind;
import io.stillframe.meta.Admin;
import io.stillframe.meta.Changes;
import io.stillframe.meta.MetaTable;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FindSuccessor;
import io.stillframe.protocol.FindSuccessor.Successor;
import io.stillframe.protocol.StillframeException;
import io.stillframe.range.RepairPort.RoleSeen;
import io.stillframe.range.state.FenceToken;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The owner of the cluster's {@linkplain #role role}, which it tells every node. Its fence shuts clients out of the whole cluster: for a
 * moment during a switchover, or for good once another cluster has taken its place. Jobs work beneath it, as they do behind the gate.
 *
 * <p>A change is committed before any range hears of it, and has a higher token than the last. So every leader finishes the
 * change that it finds, and a late request of an earlier one does nothing. See journal/switchover.md and journal/one-role.md.
 */
public final class ClusterFence {
    private static final String KEY = "fence";

    /** Clients wait for the last range, and meanwhile the nodes have little else to do. */
    public static final int RANGES_AT_ONCE = 1024;

    private static final Duration RETRY_PAUSE = Duration.ofMillis(100);
    private static final Duration REVIEW_PERIOD = Duration.ofMillis(100);

    /** @param addresses null unless the successor has every acknowledged write, so that clients may follow */
    record Closed(String successor, String why, @Nullable Successor addresses) {
        /** For a successor whose id a repair has lost. */
        static final String UNKNOWN = "unknown";

        static Closed forUnknown(String why) {
            return new Closed(UNKNOWN, why, null);
        }
    }

    /**
     * @param paused it comes before {@code closed}, which holds again afterwards
     * @param destination where a pause is meant to lead
     * @param bornAt if not 0, the change ends the restore of all keys that is beneath the fence, at this time
     * @param settled whether every range has the token
     * @param knownFrom if not 0, a repair has given the token for a change that it had missed, and that was no earlier than this
     */
    record Row(
            long token,
            boolean paused,
            @Nullable Successor destination,
            @Nullable Closed closed,
            long reopenedAt,
            long bornAt,
            boolean settled,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long knownFrom) {
        static final Row FIRST = new Row(0, false, null, null, 0, 0, true);

        Row(
                long token,
                boolean paused,
                @Nullable Successor destination,
                @Nullable Closed closed,
                long reopenedAt,
                long bornAt,
                boolean settled) {
            this(token, paused, destination, closed, reopenedAt, bornAt, settled, 0);
        }

        boolean stands() {
            return paused || closed != null;
        }

        boolean isShut() {
            return closed != null && !paused;
        }

        long changedAt() {
            return knownFrom != 0 ? knownFrom : FenceToken.timeOf(token);
        }

        Row afterSettling() {
            return new Row(token, paused, destination, closed, reopenedAt, 0, true, knownFrom);
        }
    }

    /** It holds while the fence's {@code reopenedAt} is the same. */
    record Erased(
            long reopenedAt,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean inDoubt) {}

    private final Term term;
    private final JobStore store;
    private final BooleanSupplier gated;
    private final EarlierClients earlierClients;
    private final StandbyUsers users;
    private final MetaTable<Erased> erased;
    private final MetaTable<Row> table;
    private final List<Supplier<CompletableFuture<?>>> beforeReopening = new ArrayList<>();
    private CompletableFuture<Void> settling = CompletableFuture.allOf();
    private CompletableFuture<?> telling = CompletableFuture.allOf();
    private @Nullable FenceWalk walk;
    private boolean sawRepair;

    ClusterFence(Term term, JobStore store, Forks forks, BooleanSupplier gated) {
        this.term = term;
        this.store = store;
        this.gated = gated;
        earlierClients = new EarlierClients(term, forks);
        users = new StandbyUsers(term.leader());
        table = term.leader().table("cluster-fence.1", Row.class);
        erased = term.leader().table("erased-while-closed.1", Erased.class);
    }

    /** Call it once, as the term begins. */
    public void start(Ledger ledger) {
        if (!row().settled() && settling.isDone()) {
            settling = settle(row(), CompletableFuture.allOf());
        }
        term.leader().handle(RecoveryCalls.Reopen.class, _ -> reopen());
        term.leader().addWarnings(this::warnings);
        term.leader().reportRole(this::describe);
        term.repeatWithTime(REVIEW_PERIOD, () -> renewAfterRepair(ledger.isRepairing()));
        term.leader().repeat(REVIEW_PERIOD, this::tellOfChanges);
    }

    public ClusterRole role() {
        Row row = row();
        Job job = store.unfinished().stream()
                .filter(Job::closesAllKeys)
                .findFirst()
                .orElse(null);
        // A job that is still making its checks may yet be refused, and has closed nothing.
        if (job != null && (job.phase() != Phase.PREPARING || row.closed() != null || gated.getAsBoolean())) {
            return roleUnder(job, row);
        }
        if (row.closed() != null) {
            Erased erasure = erasure();
            String successor = row.closed().successor();
            return erasure != null
                    ? new ClusterRole.Erased(erasure.inDoubt())
                    : new ClusterRole.Closed(
                            successor.equals(Closed.UNKNOWN) ? null : successor,
                            row.closed().why());
        }
        if (gated.getAsBoolean()) {
            return new ClusterRole.Gated();
        }
        return row.paused() ? new ClusterRole.Paused() : new ClusterRole.Serving();
    }

    private static ClusterRole roleUnder(Job job, Row row) {
        if ((job.succeeds() || job.isIrrevocable()) && !row.stands()) {
            return new ClusterRole.Opening(job.id());
        }
        if (job.order().mode() == RestoreMode.REJOIN) {
            return new ClusterRole.Rejoining(job.id());
        }
        return job.order().mode().follows()
                ? new ClusterRole.Standby(job.id(), job.phase() == Phase.FOLLOWING ? job.asOf() : 0)
                : new ClusterRole.Restoring(job.id());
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
        return erasure() != null;
    }

    private @Nullable Erased erasure() {
        Erased row = erased.get(KEY);
        return isClosed() && row != null && row.reopenedAt() == reopenedAt() ? row : null;
    }

    /** Brings the rows of a refounded metadata group up to the news. Safe to repeat. */
    public void catchUp(FenceNews news) {
        if (!term.cluster().has(Feature.SWITCHOVER)) {
            return;
        }
        Row next = news.amend(row());
        FindSuccessor.Reply notice = news.notice();
        boolean wasErased = RoleKind.of(notice) == RoleKind.ERASED;
        Changes changes = term.leader().changes();
        Erased known = erased.get(KEY);
        if ((wasErased || news.doubtsKeys(next)) && (known == null || known.reopenedAt() != next.reopenedAt())) {
            changes.put(erased, KEY, new Erased(next.reopenedAt(), !wasErased));
        }
        if (notice != null) {
            earlierClients.recall(notice.undeclaredSince(), changes);
        }
        if (next.equals(row())) {
            changes.commit();
        } else {
            moveTo(next, changes);
        }
    }

    /** For a rejoin that has been undone. The later token shows a repair that the keys are whole. */
    public CompletableFuture<?> noteKeysAreBack() {
        return row().isShut() && !isErased()
                ? change(false, null, row().closed(), term.leader().changes())
                : CompletableFuture.allOf();
    }

    /** Adds to the commit that ends a restore. */
    void noteEnd(Job restore, Changes changes) {
        if (isErasedBy(restore)) {
            changes.put(erased, KEY, new Erased(reopenedAt(), false));
        }
    }

    /** Call it before a job that was given up lifts its own fence. Clients that are on their way must not find an empty cluster. */
    public CompletableFuture<?> closeIfErased(Job restore) {
        if (!isErasedBy(restore) || isClosed()) {
            return isErasedBy(restore) ? settling.copy() : CompletableFuture.allOf();
        }
        String source = Objects.requireNonNull(restore.sourceCluster());
        role().require(Change.CLOSE);
        Closed closed = new Closed(source, "the switchover from cluster " + source + " has been given up", null);
        return change(false, null, closed, term.leader().changes());
    }

    /** Behind the gate a cluster stays shut anyway. A job that is refused before its first round leaves the keys as they were. */
    private boolean isErasedBy(Job restore) {
        boolean isAwaited = earlierClients.mayBeSentHere()
                && restore.order().restoresAllKeys()
                && restore.order().mode() == RestoreMode.FOLLOW
                && restore.plan() instanceof RestorePlan
                && restore.following().rounds() > 0
                && !gated.getAsBoolean();
        return (restore.order().hasRejoined() || isAwaited) && !restore.succeeds() && !restore.isOutcomeUnknown();
    }

    /** Call it before a restore opens any key, so that the nodes know which clients to serve. */
    public CompletableFuture<?> beforeOpening(Job restore) {
        if (!restore.order().restoresAllKeys()) {
            return CompletableFuture.allOf();
        }
        return commitAndTell(
                earlierClients.noteOpening(restore, isClosed(), term.leader().changes()));
    }

    /** Commits the changes that declare this cluster the successor. */
    public CompletableFuture<?> admitEarlierClients(Changes changes) {
        return commitAndTell(earlierClients.noteDeclared(changes));
    }

    /** A switchover's clients are waiting, and as a rule it has nothing to tell. */
    private CompletableFuture<?> commitAndTell(Changes changes) {
        changes.commit();
        FindSuccessor.Reply told = term.leader().settings().fence();
        boolean matters = earlierClients.undeclaredSince() != 0 || (told != null && told.undeclaredSince() != 0);
        return matters && !isForgotten() ? tell() : CompletableFuture.allOf();
    }

    /** Every change raises it. */
    public long token() {
        return row().token();
    }

    /** The token of the fence that a repair's ranges must be born behind, or 0 if they may serve. */
    public long tokenForNewRanges() {
        return row().stands() ? token() : 0;
    }

    /** Whether a repair by version 0.8.0 has lost the row that closed the cluster, so that only the nodes remember. */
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
        role().require(Change.CLOSE);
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
        role().require(Change.HAND_OVER);
        String why = "it has been switched over to cluster " + successor.clusterId();
        return change(false, null, new Closed(successor.clusterId(), why, successor), changes);
    }

    /** Has clients wait. Completes once no write can land. */
    public CompletableFuture<Void> pause(@Nullable Successor destination, Changes changes) {
        role().require(Change.PAUSE);
        if (role() instanceof ClusterRole.Standby) {
            earlierClients.noteSentHere(changes);
        }
        return change(true, destination, row().closed(), changes);
    }

    /** Ends a pause. A cluster that was closed stays so. */
    public CompletableFuture<Void> resume(Changes changes) {
        return change(false, null, row().closed(), changes);
    }

    /** Safe to repeat, and free if it has never stood. */
    public CompletableFuture<Void> open() {
        role().require(Change.OPEN);
        return row().stands() ? change(false, null, null, term.leader().changes()) : settling.copy();
    }

    /** The same while it stands over a complete restore from another cluster. One entry in each range then lifts all fences. */
    public CompletableFuture<Void> openBornAt(long visibleAt) {
        role().require(Change.OPEN);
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
        return moveTo(next, changes);
    }

    private CompletableFuture<Void> moveTo(Row next, Changes changes) {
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
        FindSuccessor.Reply notice = notice();
        CompletableFuture<?> told = term.leader().noteFence(notice);
        // Nodes shut their doors, and explain a closed cluster's refusals, by what they have been told.
        boolean tellsFirst = isOfClosed(before) != isOfClosed(notice);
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

    /** What every node knows of the role. Null while there is nothing to tell. */
    private FindSuccessor.@Nullable Reply notice() {
        Row row = row();
        Closed closed = row.paused() ? null : row.closed();
        RoleKind kind = role().kind();
        long undeclaredSince = earlierClients.undeclaredSince();
        boolean isNamed = (kind != RoleKind.SERVING || undeclaredSince != 0)
                && term.cluster().has(Feature.CLUSTER_ROLES);
        if (!row.stands() && !isNamed) {
            return null;
        }
        return new FindSuccessor.Reply(
                closed == null ? null : closed.why(),
                closed == null ? row.destination() : closed.addresses(),
                isNamed ? kind.toString() : null,
                undeclaredSince);
    }

    /** Jobs change the role too. A repair that has lost the row must not make the nodes forget as well. */
    private void tellOfChanges() {
        if (telling.isDone()
                && !isForgotten()
                && !Objects.equals(notice(), term.leader().settings().fence())) {
            telling = tell();
        }
    }

    /** The nodes hear of nothing that is not committed. */
    private CompletableFuture<Void> tell() {
        CompletableFuture<Void> committed = term.leader().changes().commit();
        FindSuccessor.Reply notice = notice();
        return committed.thenCompose(_ -> Objects.equals(notice, notice())
                ? term.leader().noteFence(notice).thenAccept(_ -> {})
                : tell());
    }

    private static boolean isOfClosed(FindSuccessor.@Nullable Reply notice) {
        return notice != null && notice.closedBecause() != null;
    }

    private CompletableFuture<Void> walk(Row row, CompletableFuture<Void> settled) {
        Fence fence = new Fence(term.sender(), row.token());
        SpanWalk.Step step = row.stands() ? fence::raise : span -> fence.lift(span, row.bornAt());
        FenceWalk begun = new FenceWalk(term.cluster().loop(), term.leader(), step, settled::isDone);
        walk = settled.isDone() ? walk : begun;
        return begun.run();
    }

    private void noteSettled(Row row) {
        term.leader().changes().put(table, KEY, row.afterSettling()).commit();
    }

    /** A repaired range may have a fence that has been lifted since. One that stands, it is born with. */
    private void renewAfterRepair(boolean repairing) {
        FindSuccessor.Reply notice = term.leader().settings().fence();
        if (isForgotten()) {
            catchUp(new FenceNews(term.time(), RoleSeen.NOTHING, notice, 0, 0, false, false, 0));
        } else if (sawRepair && !repairing && row().token() != 0 && !row().stands()) {
            change(false, null, null, term.leader().changes());
        }
        sawRepair = repairing;
    }

    /** It lifts the fence even if the row says that none stands, since a repair may have lost the row. */
    private CompletableFuture<RecoveryCalls.Reopened> reopen() {
        role().require(Change.REOPEN);
        String successor = closedFor();
        Closed closed = row().closed();
        return CompletableFuture.allOf(
                        beforeReopening.stream().map(Supplier::get).toArray(CompletableFuture[]::new))
                // The successor may have served and revoked anyone, even if this cluster never saw it open.
                .thenCompose(_ -> closed != null ? users.doubt() : CompletableFuture.allOf())
                .thenCompose(_ -> users.suspendDoubted())
                .thenCompose(_ -> {
                    role().require(Change.REOPEN);
                    // Until then it cannot have closed, and there are only claims to dismiss.
                    return term.cluster().has(Feature.SWITCHOVER)
                            ? change(
                                    false,
                                    null,
                                    null,
                                    earlierClients.noteDeclared(term.leader().changes()))
                            : CompletableFuture.allOf();
                })
                .thenApply(_ -> new RecoveryCalls.Reopened(term.cluster().clusterId(), successor));
    }

    private Admin.RoleInfo describe() {
        ClusterRole role = role();
        Double lagSeconds = role instanceof ClusterRole.Standby(long _, long asOf) && asOf != 0
                ? TimeUnit.NANOSECONDS.toMillis(Math.max(0, term.time() - asOf)) / 1e3
                : null;
        boolean isPlain = role.kind().takesClients() || role.needsOperator();
        return new Admin.RoleInfo(
                role.kind().toString(),
                isPlain ? null : "The cluster" + role.explanation().substring("it".length()) + ".",
                lagSeconds);
    }

    private List<String> warnings() {
        List<String> warnings = new ArrayList<>();
        ClusterRole role = role();
        if (role.needsOperator()) {
            warnings.add("the cluster" + role.explanation().substring("it".length()));
        }
        if (!row().settled() && !isPaused() && walk != null && walk.isHeldUp()) {
            warnings.add("the cluster has yet to %s %d of its ranges, which do not answer"
                    .formatted(isClosed() ? "close" : "open", walk.rangesLeft()));
        }
        if (earlierClients.undeclaredSince() != 0 && role.kind().takesClients()) {
            warnings.add(
                    "Java clients that knew this cluster before it was promoted or restored, and all of 0.8.0 or earlier, are refused. Unless this is a drill, run `stillframe declare-successor`, or `stillframe reopen` if it was restored from its own backups");
        }
        return warnings;
    }

    private Row row() {
        return Objects.requireNonNullElse(table.get(KEY), Row.FIRST);
    }
}
