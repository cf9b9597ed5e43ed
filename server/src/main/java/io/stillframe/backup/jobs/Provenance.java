package io.stillframe.backup.jobs;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.function.Predicate.not;

import io.stillframe.archive.Archive;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.backup.api.RecoveryCalls;
import io.stillframe.backup.api.RestoreMode;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.Renaming;
import io.stillframe.backup.work.Trouble;
import io.stillframe.meta.Changes;
import io.stillframe.meta.MetaTable;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FindOrigin;
import io.stillframe.protocol.Origin;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether this cluster is another's successor: which cluster it was restored from, and whether it still waits for that.
 *
 * <p>A cluster that {@code init --restore} forms is born behind a gate, a fence in its first range's first state. So
 * there is no moment at which it serves, however the command, the nodes or the restore fare. The gate belongs to no
 * job: a restore that fails or is cancelled leaves it shut, and only a complete restore of all keys lifts it. See
 * journal/disaster-recovery.md.
 */
final class Provenance {
    static final String KEY = "origin";
    static final String OPENED = "opened.1";

    private static final Logger LOG = LoggerFactory.getLogger(Provenance.class);
    private static final Duration CLAIM_TIMEOUT = Duration.ofSeconds(5);

    /** A repair has found that the gate was lifted by this time, though the metadata group had missed that. */
    record Opened(long by) {}

    /**
     * The last complete restore of all keys.
     *
     * @param liftedGate releases before 0.6.0 did not note this
     * @param successor whether an operator has since said that clients may follow. Only they know a drill from a recovery
     * @param collection the one that was restored. Releases before 0.8.0 left that to the job's row
     */
    record Row(
            String restoredFrom,
            long asOf,
            long job,
            boolean liftedGate,
            boolean successor,
            @Nullable Location collection) {
        Row declared(boolean isSuccessor, @Nullable Location claimedIn) {
            return new Row(restoredFrom, asOf, job, liftedGate, isSuccessor, claimedIn);
        }
    }

    /** The clusters that this one has taken keys over from. */
    record Former(List<String> ids) {}

    private final Term term;
    private final JobStore store;
    private final SavedSchedules schedules;
    private final MetaTable<Row> table;
    private final MetaTable<Opened> opened;
    private final MetaTable<Former> former;

    Provenance(Term term, JobStore store, SavedSchedules schedules) {
        this.term = term;
        this.store = store;
        this.schedules = schedules;
        this.table = term.leader().table("origin.1", Row.class);
        this.former = term.leader().table("former-clusters.1", Former.class);
        this.opened = term.leader().table(OPENED, Opened.class);
    }

    void serve() {
        term.leader().handle(FindOrigin.class, _ -> completedFuture(findOrigin()));
        term.leader().handle(RecoveryCalls.DeclareSuccessor.class, this::declare);
        term.leader().addWarnings(this::warnings);
    }

    /** Whether the cluster serves nothing, because it has yet to be restored. */
    boolean isGated() {
        return term.leader().founding().gated() && table.get(KEY) == null && opened.get(KEY) == null;
    }

    /** 0 behind a gate, whose restore covers all earlier time. */
    long foundedAt() {
        return term.leader().founding().gated() ? 0 : term.leader().foundedAt();
    }

    RestoringCluster restoringCluster() {
        return new RestoringCluster(term.cluster().clusterId(), table.get(KEY), formerClusters(), sightings());
    }

    private List<Sighting> sightings() {
        List<Sighting> sightings = new ArrayList<>(schedules.sightings());
        store.all().forEach(job -> Sighting.of(job, term.cluster().clusterId()).ifPresent(sightings::add));
        Row origin = table.get(KEY);
        if (origin != null && origin.collection() != null) {
            Location restored = origin.collection();
            sightings.add(new Sighting(restored.uri(), origin.restoredFrom(), origin.asOf(), restored.id()));
        }
        return sightings;
    }

    /** Earlier releases left only the origin and their jobs' rows. */
    private Set<String> formerClusters() {
        Set<String> ids = new TreeSet<>();
        Optional.ofNullable(former.get(KEY)).ifPresent(row -> ids.addAll(row.ids()));
        Optional.ofNullable(table.get(KEY)).ifPresent(row -> ids.add(row.restoredFrom()));
        store.all().forEach(job -> formerClusterOf(job).ifPresent(ids::add));
        return ids;
    }

    void noteOpened() {
        if (isGated()) {
            term.leader().changes().put(opened, KEY, new Opened(term.time())).commit();
        }
    }

    /** Whether the restore began behind the gate, although a release before 0.6.0 planned it and its plan does not say so. */
    boolean isEarlierRecovery(Job job) {
        if (!term.leader().founding().gated()
                || !job.order().restoresAllKeys()
                || !(job.plan() instanceof RestorePlan plan)
                || plan.closure() instanceof Closure.BehindGate) {
            return false;
        }
        Row row = table.get(KEY);
        if (row == null) {
            return isGated();
        }
        return (row.job() == job.id() && row.liftedGate()) || allFailedBefore(job);
    }

    /** Whether the job has filled this cluster with another's keys. Nobody can tell whose an earlier timestamp is. */
    boolean beginsHistory(Job job) {
        return bringsOthersKeys(job)
                && job.order().restoresAllKeys()
                && !job.order().mode().compares();
    }

    /** Whether the job's span now holds another cluster's keys under their own names, so that readers may come with that cluster's timestamps. */
    boolean bringsOthersKeys(Job job) {
        String source = job.plan() instanceof RestorePlan && job.succeeds() ? job.sourceCluster() : null;
        return source != null && takesPlaceOf(source, job.order());
    }

    /** Whether that will be so, if the order is carried out with that cluster's backups. */
    boolean takesPlaceOf(String source, Order order) {
        Renaming renaming = Renaming.orNone(order.renaming());
        return renaming.from().equals(renaming.to())
                && order.mode() != RestoreMode.DRY_RUN
                && !source.equals(term.cluster().clusterId());
    }

    /** The other cluster whose keys the job has put in their own place, so that this one may have taken over their clients. */
    Optional<String> formerClusterOf(Job job) {
        return bringsOthersKeys(job) ? Optional.ofNullable(job.sourceCluster()) : Optional.empty();
    }

    /** Ids count from 1. A row that has expired may have been the recovery's. */
    private boolean allFailedBefore(Job job) {
        return store.all().stream()
                        .filter(other -> other.id() < job.id() && !other.succeeds())
                        .count()
                == job.id() - 1;
    }

    /** Adds to the commit that ends a restore. */
    void record(Job restore, Changes changes) {
        if (formerClusterOf(restore).isPresent()) {
            changes.put(former, KEY, new Former(List.copyOf(formerClusters())));
        }
        String source = restore.succeeds() && restore.order().restoresAllKeys() ? restore.sourceCluster() : null;
        if (source != null) {
            changes.put(
                    table, KEY, new Row(source, restore.asOf(), restore.id(), isGated(), false, collectionOf(restore)));
        }
    }

    void requireOwn(long timestamp) {
        term.cluster().tags().requireOwn(timestamp);
    }

    /** Any other job would back up nothing, or load keys that nobody could read. */
    void requireAllowed(Order order) {
        if (isGated() && !order.restoresAllKeys()) {
            throw new StillframeException(
                    ErrorCode.ERR, "this cluster takes no other job until a restore of all keys is complete");
        }
    }

    /** The job that an earlier {@code init --restore} with this order started, unless that came to nothing. */
    Optional<Job> earlierRestore(Order order) {
        if (!term.leader().founding().gated()) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "the cluster was already formed, without --restore, and may have served clients. Stop its nodes and"
                            + " start them with empty directories, or use `stillframe restore`");
        }
        Optional<Job> earlier = store.all().stream()
                .filter(job -> job.order().restoresAllKeys() && (!job.hasEnded() || job.succeeds()))
                .findFirst()
                .filter(job ->
                        job.order().collection().uri().equals(order.collection().uri()))
                .filter(job -> job.order().asOf() == order.asOf() || job.order().requestId() == order.requestId())
                .filter(job -> job.order().mode() == order.mode())
                .filter(job -> readsBackupsOf(job, order.collection().cluster()));
        if (earlier.isEmpty() && !isGated()) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "the cluster was already formed and restored; `stillframe job list` shows from what");
        }
        return earlier;
    }

    private static boolean readsBackupsOf(Job restore, @Nullable String asked) {
        String source = restore.sourceCluster();
        return asked == null
                || (source == null
                        ? asked.equals(restore.order().collection().cluster())
                        : asked.strip().equals(source));
    }

    private FindOrigin.Reply findOrigin() {
        Row row = table.get(KEY);
        return row == null
                ? new FindOrigin.Reply(null, null)
                : new FindOrigin.Reply(row.successor() ? originOf(row) : null, row.restoredFrom());
    }

    /** A word given in advance would still stand when the standby is promoted for a drill. */
    private CompletableFuture<Origin> declare(RecoveryCalls.DeclareSuccessor call) {
        Row row = table.get(KEY);
        if (row == null) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "no restore of all keys is complete on this cluster, so it is the successor of none. Check --addr, wait for the restore, or promote the standby");
        }
        return claim(row, call).thenApply(rival -> {
            if (rival.isPresent() && !call.undo()) {
                throw new StillframeException(
                        ErrorCode.ERR,
                        "cluster " + rival.get()
                                + " has been declared the successor already. Run `stillframe declare-successor --undo` there or, if it is gone, add --take-over");
            }
            if (!row.equals(table.get(KEY))) {
                throw new StillframeException(ErrorCode.ERR, "another restore has ended meanwhile. Repeat the command");
            }
            term.leader()
                    .changes()
                    .put(table, KEY, row.declared(!call.undo(), collectionOf(row)))
                    .commit();
            return originOf(row);
        });
    }

    /**
     * Tells the collection that was restored, and gives any other cluster that has the claim there. The disaster may have
     * taken the collection too, but only the operator can tell that from an outage which hides a rival.
     */
    private CompletableFuture<Optional<String>> claim(Row row, RecoveryCalls.DeclareSuccessor call) {
        Location collection = collectionOf(row);
        String own = term.cluster().clusterId();
        CompletableFuture<Optional<String>> claimed = collection == null
                ? Futures.failed(ErrorCode.ERR, "the collection that was restored is no longer on record")
                : term.archives().call(collection, archive -> {
                    requireRestored(archive, collection, row.restoredFrom());
                    return archive.successorClaims(row.restoredFrom())
                            .change(present -> call.undo()
                                    ? present.filter(not(own::equals))
                                    : present.filter(_ -> !call.takeOver()).or(() -> Optional.of(own)));
                });
        return Futures.withTimeout(term.cluster().loop(), claimed, CLAIM_TIMEOUT, "the claim")
                .thenApply(successor -> successor.filter(not(own::equals)))
                .exceptionally(failure -> {
                    if (!call.undo() && !call.takeOver()) {
                        throw new StillframeException(
                                ErrorCode.ERR,
                                "no claim could be made in the collection, so another cluster may be the successor already: %s. Repeat the command once the collection can be written or, if you know that there is no other, add --take-over"
                                        .formatted(Trouble.of(failure).reason()));
                    }
                    LOG.warn("The collection could not be told about the succession: {}", Futures.messageOf(failure));
                    return Optional.empty();
                });
    }

    /** A share that is not mounted looks empty, and would take a claim that no rival sees. */
    private static void requireRestored(Archive archive, Location collection, String formerCluster) {
        String expected = collection.id();
        boolean isThere = expected == null
                ? archive.contents().newestAsOf(formerCluster) > 0
                : expected.equals(archive.ownership().collectionId());
        if (!isThere) {
            throw ArchiveException.refused("the collection that was restored is not at " + collection.uri() + " now");
        }
    }

    private @Nullable Location collectionOf(Row row) {
        Job restore = store.find(row.job());
        return row.collection() != null || restore == null ? row.collection() : collectionOf(restore);
    }

    private static Location collectionOf(Job restore) {
        return RestoreProcedure.expectedAt(restore).withKeyFile(null);
    }

    private Origin originOf(Row row) {
        return new Origin(term.cluster().clusterId(), row.restoredFrom(), row.asOf());
    }

    private List<String> warnings() {
        boolean restoring =
                store.unfinished().stream().anyMatch(job -> job.order().restoresAllKeys());
        return isGated() && !restoring
                ? List.of("the cluster serves nothing until it has been restored, and no restore is running."
                        + " Run `stillframe init --restore URI` again")
                : List.of();
    }
}
