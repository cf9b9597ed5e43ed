package io.stillframe.backup.jobs.ledger;

import io.stillframe.archive.chain.Moments;
import io.stillframe.archive.format.RunningRestore;
import io.stillframe.archive.format.Window;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.JobStore;
import io.stillframe.backup.jobs.state.RestorePlan;
import io.stillframe.backup.jobs.state.SpanClosing;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.Location;
import io.stillframe.history.Branch;
import io.stillframe.history.Break;
import io.stillframe.history.Break.Cause;
import io.stillframe.history.Breaks;
import io.stillframe.meta.Changes;
import io.stillframe.meta.MetaTable;
import io.stillframe.protocol.Span;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The owner of this cluster's history: its branches, and every break in them. Nothing else reads the rows that tell of those.
 * A new way to begin a history needs only to enter its branch, through {@link Forks}. See journal/ledger-of-history.md.
 *
 * <p>A cluster that {@code init --restore} forms is born behind a gate, a fence in its first range's first state. So
 * there is no moment at which it serves, however the command, the nodes or the restore fare. The gate belongs to no
 * job: a restore that fails or is cancelled leaves it shut, and only a complete restore of all keys, or an online one, lifts it. See
 * journal/disaster-recovery.md.
 */
public final class Ledger {
    /** The table of the ranges that repairs have made. */
    public static final String REBUILDS = "rebuilds.1";

    public static final String KEY = "origin";
    public static final String OPENED = "opened.1";

    /** A repair has found that the gate was lifted by this time, though the metadata group had missed that. */
    public record Opened(long by) {}

    /**
     * The last complete restore of all keys from another cluster's backups.
     *
     * @param liftedGate releases before 0.6.0 did not note this
     * @param successor whether an operator has since said that clients may follow. Only they know a drill from a recovery
     * @param collection the one that was restored. Releases before 0.8.0 left that to the job's row
     */
    public record Source(
            String restoredFrom,
            long asOf,
            long job,
            boolean liftedGate,
            boolean successor,
            @Nullable Location collection) {}

    /** The clusters that this one has taken keys over from, as far as no branch says so. */
    record Former(List<String> ids) {}

    /**
     * A period, without its start, in which a repaired range may have lost writes. No backup that this cluster completes ends inside one.
     *
     * @param until {@link Break#UNENDED} until the range has opened
     * @param historyFrom no job may read an earlier time
     * @param crossedIn the only collections whose chains may lead across it, or null for all. Another may have had a
     *     backup inside it, which a standby has applied, and which has been deleted since
     * @param backupsAreForgotten whether those others may have backups of which no record is left. The lost nodes' time
     *     may have been ahead, so these can even be as of a time after the period
     */
    public record Loss(
            long after,
            long until,
            long historyFrom,
            @Nullable List<String> crossedIn,
            boolean backupsAreForgotten) {

        boolean endsChainsIn(Location collection) {
            return crossedIn != null && !crossedIn.contains(collection.uri());
        }
    }

    /** The part of a row of {@link #REBUILDS} that says which restores the repair found in the backups. */
    record Rebuilt(Noted supply) {}

    record Noted(List<RunningRestore> restores) {}

    private final Term term;
    private final JobStore store;
    private final Forks forks;
    private final ClusterFence clusterFence;
    private final MetaTable<Source> source;
    private final MetaTable<Opened> opened;
    private final MetaTable<Former> former;
    private final MetaTable<Loss> losses;
    private final SortedMap<Long, Map<Span, RunningRestore>> restoresByStart = new TreeMap<>();
    private boolean planning;

    public Ledger(Term term, JobStore store) {
        this.term = term;
        this.store = store;
        forks = new Forks(term);
        clusterFence = new ClusterFence(term, store, forks, this::isGated);
        source = term.leader().table("origin.1", Source.class);
        former = term.leader().table("former-clusters.1", Former.class);
        opened = term.leader().table(OPENED, Opened.class);
        losses = term.leader().table("lost-windows.1", Loss.class);
        // Jobs resume before the repairs' own part of the leader starts.
        term.leader()
                .table(REBUILDS, Rebuilt.class)
                .rows()
                .values()
                .forEach(row -> noteRestores(row.supply().restores()));
    }

    public ClusterFence clusterFence() {
        return clusterFence;
    }

    public ClusterRole role() {
        return clusterFence.role();
    }

    public Forks forks() {
        return forks;
    }

    /** As they are now. A restore's row is kept for as long as its period is retained. */
    public Breaks breaks() {
        List<Break> loads = loadsOfJobs();
        List<Break> all = new ArrayList<>(loads);
        restoresByStart.values().stream()
                .flatMap(bySpan -> bySpan.values().stream())
                .filter(noted -> isForgotten(noted, loads))
                .forEach(noted -> all.add(breakOf(
                        noted.span(), noted.window(), noted.replaces() ? Cause.ROLLBACK : Cause.UNKNOWN_LOAD, 0)));
        for (Loss loss : losses()) {
            if (loss.after() < loss.until()) {
                all.add(breakOf(Span.ALL, new Window(loss.after() + 1, loss.until()), Cause.LOSS, 0));
            }
            if (loss.historyFrom() > 0) {
                all.add(new Break(Span.ALL, 0, loss.historyFrom(), Cause.LOSS));
            }
        }
        births().forEach(time -> all.add(new Break(Span.ALL, 0, time, Cause.BIRTH)));
        // Behind a gate, the restore covers all earlier time.
        if (!term.leader().founding().gated()) {
            all.add(new Break(Span.ALL, 0, term.leader().foundedAt(), Cause.FOUNDING));
        }
        return new Breaks(all);
    }

    /** Manifests give a period by its last moment. */
    static Window windowOf(Break period) {
        return new Window(period.since(), period.until() == Break.UNENDED ? Long.MAX_VALUE : period.until() - 1);
    }

    private static Break breakOf(Span span, Window window, Cause cause, long job) {
        return new Break(
                span, window.first(), window.last() == Long.MAX_VALUE ? Break.UNENDED : window.last() + 1, cause, job);
    }

    private List<Break> loadsOfJobs() {
        List<Break> loads = new ArrayList<>();
        for (Job job : store.all()) {
            Window window = job.restoreWindow();
            if (window != null && isEarlierRecovery(job)) {
                loads.add(breakOf(Span.ALL, new Window(0, window.last()), Cause.UNNOTED_BIRTH, job.id()));
            } else if (window != null) {
                Span span = job.holdsUpBackups() ? Span.ALL : job.order().span();
                loads.add(breakOf(span, window, job.replacesBesideBackups() ? Cause.ROLLBACK : Cause.LOAD, job.id()));
            }
        }
        return loads;
    }

    /** Those of the retained history. One from before the upgrade to 0.8.0 was final has only its job's row. */
    private Stream<Long> births() {
        return Stream.concat(
                forks.own()
                        .filter(branch -> branch.cause() == Branch.Cause.RESTORE)
                        .map(Branch::openedAt)
                        .filter(time -> time > term.leader().gcThreshold()),
                store.all().stream()
                        .filter(job ->
                                forks.formerClusterOf(job).isPresent() && Forks.causeOf(job) == Branch.Cause.RESTORE)
                        .map(job -> job.restore().visibleAt().orElse(0)));
    }

    /** Whether the restore began behind the gate, although a release before 0.6.0 planned it and its plan does not say so. */
    private boolean isEarlierRecovery(Job job) {
        if (!term.leader().founding().gated()
                || !job.order().restoresAllKeys()
                || !(job.plan() instanceof RestorePlan plan)
                || plan.closure() instanceof SpanClosing.BehindGate) {
            return false;
        }
        Source row = source();
        if (row == null) {
            return isGated();
        }
        return (row.job() == job.id() && row.liftedGate()) || allFailedBefore(job);
    }

    /** Ids count from 1. A row that has expired may have been the recovery's. */
    private boolean allFailedBefore(Job job) {
        return store.all().stream()
                        .filter(other -> other.id() < job.id() && !other.succeeds())
                        .count()
                == job.id() - 1;
    }

    /** Whether the cluster serves nothing, because it has yet to be restored. */
    public boolean isGated() {
        return term.leader().founding().gated() && source() == null && opened.get(KEY) == null;
    }

    public void noteOpened() {
        if (isGated()) {
            term.leader().changes().put(opened, KEY, new Opened(term.time())).commit();
        }
    }

    public @Nullable Source source() {
        return source.get(KEY);
    }

    /** A time by which this cluster had seen the other's backup with that time, if it has all its keys from that one. */
    OptionalLong firstSaw(String cluster, long asOf) {
        Source row = source();
        Job restore =
                row != null && row.restoredFrom().equals(cluster) && row.asOf() == asOf ? store.find(row.job()) : null;
        return restore != null && restore.plan() instanceof RestorePlan plan && plan.baseline() != null
                ? OptionalLong.of(plan.baselineAt())
                : OptionalLong.empty();
    }

    public Changes noteDeclared(Source row, boolean successor, @Nullable Location claimedIn, Changes changes) {
        return changes.put(
                source,
                KEY,
                new Source(row.restoredFrom(), row.asOf(), row.job(), row.liftedGate(), successor, claimedIn));
    }

    /** Another cluster has taken this one's place, so no client may be led here any more. */
    public void noteSucceeded() {
        Source row = source();
        if (row != null && row.successor()) {
            noteDeclared(row, false, row.collection(), term.leader().changes()).commit();
        }
    }

    /** The clusters that this one has taken keys over from. Earlier releases left only the source and their jobs' rows. */
    public Set<String> formerClusters() {
        Set<String> ids = new TreeSet<>(forks.parents());
        Optional.ofNullable(former.get(KEY)).ifPresent(row -> ids.addAll(row.ids()));
        Optional.ofNullable(source()).ifPresent(row -> ids.add(row.restoredFrom()));
        store.all().forEach(job -> forks.formerClusterOf(job).ifPresent(ids::add));
        return ids;
    }

    /** Adds to the commit that ends a restore. */
    public void noteEnd(Job restore, Changes changes) {
        clusterFence.noteEnd(restore, changes);
        if (restore.succeeds() && !restore.isIrrevocable()) {
            noteSource(restore, changes);
        }
    }

    /** For a restore whose keys are open. */
    public void noteSource(Job restore, Changes changes) {
        if (forks.formerClusterOf(restore)
                .filter(id -> !forks.parents().contains(id))
                .isPresent()) {
            changes.put(former, KEY, new Former(List.copyOf(formerClusters())));
        }
        String cluster = restore.order().restoresAllKeys() ? restore.sourceCluster() : null;
        if (cluster != null && (isGated() || !cluster.equals(term.cluster().clusterId()))) {
            changes.put(
                    source,
                    KEY,
                    new Source(
                            cluster,
                            restore.asOf(),
                            restore.id(),
                            isGated(),
                            false,
                            restore.expectedCollection().withKeyFile(null)));
        }
    }

    /** Makes the source that of the last birth, if a repair has lost its row. Whether it was declared the successor is lost too. */
    public void recallSource(@Nullable Location collection) {
        Source row = source();
        long job = forks.jobOfBirth();
        forks.birth()
                .filter(_ -> row == null || row.job() < job)
                .map(birth -> new Source(
                        birth.source(),
                        birth.asOf(),
                        job,
                        isGated(),
                        false,
                        collection == null ? null : collection.withKeyFile(null)))
                .ifPresent(
                        found -> term.leader().changes().put(source, KEY, found).commit());
    }

    Collection<Loss> losses() {
        return losses.rows().values();
    }

    /** Those of finished repairs, for a manifest. There may be one for each range, so they are joined. */
    List<Window> endedWindows() {
        return Moments.of(breaks().windows()
                        .filter(window -> window.until() != Break.UNENDED)
                        .map(Ledger::windowOf))
                .windows();
    }

    public Changes noteLoss(String key, Loss loss, Changes changes) {
        return changes.put(losses, key, loss);
    }

    public Changes forgetLoss(String key, Changes changes) {
        return changes.delete(losses, key);
    }

    /** Whether a repair is under way, beside which no backup may begin. */
    public boolean isRepairing() {
        return planning || losses().stream().anyMatch(loss -> loss.until() == Break.UNENDED);
    }

    public void setPlanning(boolean underWay) {
        planning = underWay;
    }

    /** Takes in the restores of the backups that a repair uses. No job may be left to tell later backups of them. */
    public void noteRestores(List<RunningRestore> noted) {
        for (RunningRestore restore : noted) {
            restoresByStart
                    .computeIfAbsent(restore.window().first(), _ -> new LinkedHashMap<>())
                    .merge(
                            restore.span(),
                            restore,
                            (one, other) -> one.window().last() < other.window().last() ? other : one);
        }
    }

    /** Whether no job's row describes it. */
    public boolean isForgotten(RunningRestore noted) {
        return isForgotten(noted, loadsOfJobs());
    }

    private static boolean isForgotten(RunningRestore noted, List<Break> loadsOfJobs) {
        return loadsOfJobs.stream()
                .noneMatch(load -> load.since() == noted.window().first());
    }
}
