package io.stillframe.backup.jobs.ledger;

import io.stillframe.archive.format.CheckedJson;
import io.stillframe.archive.format.RestoreNote;
import io.stillframe.archive.format.RunningRestore;
import io.stillframe.archive.format.Window;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.JobStore;
import io.stillframe.backup.jobs.state.Order;
import io.stillframe.backup.jobs.state.Phase;
import io.stillframe.backup.jobs.state.Plan;
import io.stillframe.backup.jobs.state.Portion;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.history.Break;
import io.stillframe.history.Breaks;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Timestamps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Gives each job its timestamp, and the versions that it must read there, as the {@link Ledger} allows. It keeps no record of its own. */
public final class ReadTimes {
    /** Leaves room for the rest of a manifest, and for the 33 backups that an entry of a collection's log can repeat. */
    private static final int NOTES_BYTES_MAX = CheckedJson.BYTES_MAX / 4;

    private final Term term;
    private final JobStore store;
    private final Ledger ledger;

    public ReadTimes(Term term, JobStore store, Ledger ledger) {
        this.term = term;
        this.store = store;
        this.ledger = ledger;
    }

    /** The order's timestamp. A passing failure means that it should be asked for again later. */
    public long choose(Order order, long now) {
        requireLoadedFor(order);
        Breaks breaks = ledger.breaks();
        if (order.asOf() == JobCalls.NEWEST) {
            requireWholeSoon(now, breaks);
            return now;
        }
        requireNotFuture(order.asOf(), now);
        requireWhole(order.asOf(), breaks);
        term.cluster().tags().requireOwn(order.asOf());
        return order.asOf();
    }

    /** Like {@link #choose}, for a round of continuous backup, which has no row. It may start once this completes. */
    public CompletableFuture<Void> useForRound(long asOf) {
        requireNoRestoreInTheWay();
        // A round's time lies a little in the past, so it can fall inside a restore that has just ended.
        requireWholeSoon(asOf, ledger.breaks());
        return store.raiseRoundTime(asOf);
    }

    /** Fails for now if the order is for the newest state, and a restore that holds up backups is under way. */
    public void requireNoRestoreAhead(Order order) {
        requireLoadedFor(order);
        if (order.asOf() == JobCalls.NEWEST) {
            requireNoRestoreInTheWay();
        }
    }

    /** A running restore ends by itself, so it is worth a warning only once a backup waits for it. */
    public List<String> warnings() {
        boolean backupWaits =
                store.unfinished().stream().anyMatch(job -> job.kind().isBackup() && job.phase() == Phase.PREPARING);
        return restoresInTheWay().stream()
                .filter(restore -> restore.paused() || backupWaits)
                .map(restore -> "no backup can start until job %d, a %s restore, is complete or cancelled"
                        .formatted(restore.id(), restore.state()))
                .toList();
    }

    /** Once a job has chosen its time, this no longer changes. */
    public List<Portion> portions(Selection wanted) {
        return Portion.of(wanted, restoresDuring(wanted.from(), wanted.to()));
    }

    /** The restores that a manifest of the period must tell of. */
    public List<RunningRestore> restoresDuring(long from, long to) {
        return ledger.breaks()
                .loadsDuring(from, to)
                .map(load -> new RunningRestore(
                        new Window(load.since(), Math.min(Ledger.windowOf(load).last(), to)),
                        load.span(),
                        load.cause() == Break.Cause.ROLLBACK))
                .toList();
    }

    /** Where a backup of the period should end instead, if its manifest would have to name too many restores. */
    public OptionalLong earlyEnd(long from, long to) {
        List<RunningRestore> restores = new ArrayList<>(restoresDuring(from, to));
        restores.sort(Comparator.comparingLong(restore -> restore.window().first()));
        long bytes = 0;
        for (RunningRestore restore : restores) {
            bytes += RestoreNote.bytesAtMost(restore);
            long before = restore.window().first() - 1;
            if (bytes > NOTES_BYTES_MAX && before > from && mayEndAt(before)) {
                return OptionalLong.of(before);
            }
        }
        return OptionalLong.empty();
    }

    /** Whether a backup that nobody asked for that moment can end at it. */
    public boolean mayEndAt(long moment) {
        return !ledger.breaks().hasLost(moment)
                && ledger.breaks().loadInTheWayAt(moment).isEmpty();
    }

    /** See {@link Breaks#historyFor}. */
    public long historyFor(long timestamp) {
        return ledger.breaks().historyFor(timestamp);
    }

    /** The highest timestamp that a job reads at, or has read at. A restore may neither begin nor end below it. */
    public long highestInUse() {
        return store.all().stream()
                .filter(job -> !job.kind().loadsKeys() && job.plan() instanceof Plan.Settled)
                .mapToLong(Job::asOf)
                .reduce(store.roundTime(), Math::max);
    }

    /** For a time that the cluster chose. It will do better later. */
    private void requireWholeSoon(long asOf, Breaks breaks) {
        if (ledger.isRepairing() || breaks.hasLost(asOf)) {
            throw new StillframeException(ErrorCode.UNAVAILABLE, "the end of `range repair`");
        }
        breaks.loadInTheWayAt(asOf).ifPresent(load -> {
            throw waitFor(load.job());
        });
    }

    /** For a time that an operator gave. */
    private static void requireWhole(long asOf, Breaks breaks) {
        if (breaks.hasLost(asOf)) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "`range repair` could not bring back the state of " + Timestamps.format(asOf)
                            + ". Choose a time after the repair");
        }
        breaks.loadInTheWayAt(asOf).ifPresent(load -> {
            throw load.since() == 0
                    ? beforeRestore(asOf)
                    : new StillframeException(
                            ErrorCode.ERR,
                            "at " + Timestamps.format(asOf) + " job " + load.job() + " was in the middle of a restore."
                                    + " Choose a time before " + Timestamps.format(load.since())
                                    + " or after that job");
        });
        if (asOf < breaks.start()) {
            throw breaks.start() > breaks.foundedAt() ? beforeRestore(asOf) : beforeFounding(asOf);
        }
    }

    /** Beside an online restore only changes can be read, since its rows are no change. */
    private void requireLoadedFor(Order order) {
        for (Job job : store.unfinished()) {
            if (order.kind() != JobKind.INCREMENTAL && job.isIrrevocable() && job.phase() != Phase.FINISHING) {
                throw new StillframeException(
                        ErrorCode.UNAVAILABLE, "job " + job.id() + " to load the rest of the keys");
            }
        }
    }

    private void requireNoRestoreInTheWay() {
        restoresInTheWay().stream().findFirst().ifPresent(restore -> {
            throw waitFor(restore.id());
        });
    }

    private List<Job> restoresInTheWay() {
        Set<Long> ids = ledger.breaks().loadsInTheWay().map(Break::job).collect(Collectors.toSet());
        return store.unfinished().stream()
                .filter(job -> ids.contains(job.id()) && !job.isServing())
                .toList();
    }

    private static StillframeException beforeFounding(long asOf) {
        return new StillframeException(
                ErrorCode.TOOOLD,
                Timestamps.format(asOf)
                        + " is older than the retained history: this cluster had yet to be formed. Choose a later time");
    }

    private static StillframeException beforeRestore(long asOf) {
        return new StillframeException(
                ErrorCode.ERR,
                "at " + Timestamps.format(asOf) + " this cluster had yet to be restored, and held no keys."
                        + " Choose a time after its restore, or use the backups that it was restored from");
    }

    private static StillframeException waitFor(long job) {
        return new StillframeException(
                ErrorCode.UNAVAILABLE, "the end of job " + job + ", a restore that no backup can run beside");
    }

    private static void requireNotFuture(long asOf, long now) {
        if (asOf > now) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    Timestamps.format(asOf) + " is in the future: the cluster's time is " + Timestamps.format(now)
                            + ". Choose an earlier time, or leave it out");
        }
    }
}
