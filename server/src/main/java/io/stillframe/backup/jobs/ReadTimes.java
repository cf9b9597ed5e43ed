package io.stillframe.backup.jobs;

import io.stillframe.archive.format.CheckedJson;
import io.stillframe.archive.format.RestoreNote;
import io.stillframe.archive.format.RunningRestore;
import io.stillframe.archive.format.Window;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Timestamps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which timestamps a job can read at, and which versions it must read there in view of the restores. */
public final class ReadTimes {
    /** Leaves room for the rest of a manifest, and for the 33 backups that an entry of a collection's log can repeat. */
    private static final int NOTES_BYTES_MAX = CheckedJson.BYTES_MAX / 4;

    final LostWindows windows;
    private final JobStore store;
    private final Provenance provenance;

    ReadTimes(JobStore store, Provenance provenance, LostWindows windows) {
        this.windows = windows;
        this.store = store;
        this.provenance = provenance;
    }

    /** The order's timestamp. A passing failure means that it should be asked for again later. */
    long choose(Order order, long now) {
        boolean given = order.asOf() != JobCalls.NEWEST;
        long asOf = given ? order.asOf() : now;
        requireNotFuture(asOf, now);
        windows.requireUsable(asOf, given);
        if (given) {
            provenance.requireOwn(asOf);
        }
        Job restore = restoreInTheWayAt(asOf);
        if (restore == null) {
            if (given && asOf < historyStart()) {
                throw historyStart() > provenance.foundedAt() ? beforeRestore(asOf) : beforeFounding(asOf);
            }
            return asOf;
        }
        if (!given) {
            throw waitFor(restore);
        }
        long first = Objects.requireNonNull(windowOf(restore)).first();
        if (first == 0) {
            throw beforeRestore(asOf);
        }
        throw new StillframeException(
                ErrorCode.ERR,
                "at " + Timestamps.format(asOf) + " job " + restore.id() + " was in the middle of a restore."
                        + " Choose a time before " + Timestamps.format(first) + " or after that job");
    }

    /** Like {@link #choose}, for a round of continuous backup, which has no row. It may start once this completes. */
    public CompletableFuture<Void> useForRound(long asOf) {
        List<Job> restores = restoresInTheWay();
        if (!restores.isEmpty()) {
            throw waitFor(restores.getFirst());
        }
        // A round's time lies a little in the past, so it can fall inside a restore that has just ended.
        Job ended = restoreInTheWayAt(asOf);
        if (ended != null) {
            throw waitFor(ended);
        }
        windows.requireUsable(asOf, false);
        return store.raiseRoundTime(asOf);
    }

    /** Fails for now if the order is for the newest state, and a restore that holds up backups is under way. */
    void requireNoRestoreAhead(Order order) {
        List<Job> restores = restoresInTheWay();
        if (order.asOf() == JobCalls.NEWEST && !restores.isEmpty()) {
            throw waitFor(restores.getFirst());
        }
    }

    /** A running restore ends by itself, so it is worth a warning only once a backup waits for it. */
    List<String> warnings() {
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

    /**
     * The restores that were under way at some time in the period. An earlier release's recovery always counts, so that new
     * manifests expose the empty backups of the time before it.
     */
    public List<RunningRestore> restoresDuring(long from, long to) {
        List<RunningRestore> restores = new ArrayList<>();
        for (Job job : store.all()) {
            Window window = windowOf(job);
            if (window != null
                    && window.first() <= to
                    && (window.last() >= from || provenance.isEarlierRecovery(job))) {
                Span span = job.holdsUpBackups() ? Span.ALL : job.order().span();
                restores.add(new RunningRestore(
                        new Window(window.first(), Math.min(window.last(), to)), span, job.replacesBesideBackups()));
            }
        }
        forgottenRestores(from, to)
                .forEach(noted -> restores.add(new RunningRestore(
                        new Window(
                                noted.window().first(), Math.min(noted.window().last(), to)),
                        noted.span(),
                        noted.replaces())));
        return restores;
    }

    /** Where a backup of the period should end instead, if its manifest would have to name too many restores. */
    public OptionalLong earlyEnd(long from, long to) {
        List<RunningRestore> restores = restoresDuring(from, to);
        restores.sort(Comparator.comparingLong(restore -> restore.window().first()));
        long bytes = 0;
        for (RunningRestore restore : restores) {
            bytes += RestoreNote.bytesAtMost(restore);
            long before = restore.window().first() - 1;
            if (bytes > NOTES_BYTES_MAX
                    && before > from
                    && !windows.hasLost(before)
                    && restoreInTheWayAt(before) == null) {
                return OptionalLong.of(before);
            }
        }
        return OptionalLong.empty();
    }

    /** The oldest history that a backup needs in order to start or end at the time. */
    public long historyFor(long timestamp) {
        return replacementsAt(timestamp).mapToLong(window -> window.first() - 1).reduce(timestamp, Math::min);
    }

    /**
     * The first time at which a backup can start or end, if the history before this one is gone.
     * The largest long while a rollback runs that began before then.
     */
    public long firstUsable(long oldestRetained) {
        long oldest = Math.max(oldestRetained, windows.historyFrom());
        long time = oldest;
        while (historyFor(time) < oldest) {
            long last = replacementsAt(time).mapToLong(Window::last).min().orElseThrow();
            if (last == Long.MAX_VALUE) {
                return last;
            }
            time = last + 1;
        }
        return time;
    }

    /** When this cluster's history starts, unless a window from time 0 says so. A restore's row is kept for as long as earlier times are retained. */
    long historyStart() {
        return store.all().stream()
                .filter(job -> provenance.beginsHistory(job)
                        && Stream.ofNullable(windowOf(job)).anyMatch(closed -> closed.first() > 0))
                .mapToLong(job -> job.restore().visibleAt().orElse(0))
                .reduce(provenance.foundedAt(), Math::max);
    }

    /** When this cluster opened with all of another's keys, if that job is on record. Otherwise 0. */
    public long recoveredAt() {
        return store.all().stream()
                .filter(provenance::beginsHistory)
                .mapToLong(job -> job.restore().visibleAt().orElse(0))
                .reduce(0, Math::max);
    }

    /** The highest timestamp that a job reads at, or has read at. A restore may neither begin nor end below it. */
    long highestInUse() {
        return store.all().stream()
                .filter(job -> !job.kind().loadsKeys() && job.plan() instanceof Plan.Settled)
                .mapToLong(Job::asOf)
                .reduce(store.roundTime(), Math::max);
    }

    boolean isGated() {
        return provenance.isGated();
    }

    private @Nullable Window windowOf(Job job) {
        Window window = job.restoreWindow();
        return window != null && provenance.isEarlierRecovery(job) ? new Window(0, window.last()) : window;
    }

    private Stream<Window> replacementsAt(long timestamp) {
        return Stream.concat(
                store.all().stream()
                        .filter(Job::replacesBesideBackups)
                        .map(Job::restoreWindow)
                        .filter(window -> window != null && window.contains(timestamp)),
                forgottenRestores(timestamp, timestamp)
                        .filter(RunningRestore::replaces)
                        .map(RunningRestore::window));
    }

    /** Those of the period that a repair has found in the backups, and that no job's row describes. */
    private Stream<RunningRestore> forgottenRestores(long from, long to) {
        return windows.notedRestores()
                .filter(noted -> noted.window().first() <= to && noted.window().last() >= from)
                .filter(this::isForgotten);
    }

    boolean isForgotten(RunningRestore noted) {
        return store.all().stream()
                .flatMap(job -> Stream.ofNullable(windowOf(job)))
                .noneMatch(window -> window.first() == noted.window().first());
    }

    private @Nullable Job restoreInTheWayAt(long asOf) {
        for (Job job : store.all()) {
            Window window = isInTheWay(job) ? windowOf(job) : null;
            if (window != null && window.contains(asOf)) {
                return job;
            }
        }
        return null;
    }

    private List<Job> restoresInTheWay() {
        return store.unfinished().stream().filter(this::isInTheWay).toList();
    }

    /** A backup beside a rollback reads the state before that, which a repair may not have brought back. */
    private boolean isInTheWay(Job job) {
        Window rollback = job.replacesBesideBackups() ? job.restoreWindow() : null;
        return job.holdsUpBackups() || (rollback != null && rollback.first() <= windows.historyFrom());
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

    private static StillframeException waitFor(Job restore) {
        return new StillframeException(
                ErrorCode.UNAVAILABLE, "the end of job " + restore.id() + ", a restore that no backup can run beside");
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
