package io.stillframe.backup.jobs.ledger;

import io.stillframe.archive.format.Configuration;
import io.stillframe.backup.api.RestoreMode;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.Order;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.Renaming;
import io.stillframe.environment.Feature;
import io.stillframe.history.Birth;
import io.stillframe.history.Branch;
import io.stillframe.history.Branch.Cause;
import io.stillframe.history.Branches;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Enters the forks of this cluster's history among its {@link Branches}. Every step is safe to repeat, and does nothing before the upgrade is final. */
public record Forks(Term term) {
    private static final String OF_JOB = "job-";

    /** What a backup saves. */
    List<Branch> saved() {
        return isOn() ? branches().all() : List.of();
    }

    Stream<Branch> own() {
        return branches().own();
    }

    /** When it last opened with all of another cluster's keys, or 0. */
    public long bornAt() {
        return own().filter(branch -> branch.cause() == Cause.RESTORE)
                .mapToLong(Branch::openedAt)
                .max()
                .orElse(0);
    }

    public Optional<Birth> birth() {
        return branches().birthBy(Long.MAX_VALUE);
    }

    /** The job that gave the last birth, or 0. */
    public long jobOfBirth() {
        String start = idOf(OF_JOB);
        return own().filter(branch -> branch.cause() == Cause.RESTORE)
                .mapToLong(branch -> Long.parseLong(branch.id().substring(start.length())))
                .reduce(0, Math::max);
    }

    /** Takes in the ledger of one of this cluster's own backups, which a refounded metadata group may be behind. */
    public CompletableFuture<?> recall(List<Branch> saved) {
        String own = term.cluster().clusterId();
        return isOn() && !branches().recalling(saved).equals(branches())
                ? term.leader()
                        .changeSettings(
                                settings -> settings.with(new Branches(own, settings.branches()).recalling(saved)))
                : CompletableFuture.allOf();
    }

    /** The other clusters that this one's branches have forked from. */
    Set<String> parents() {
        return branches().sources();
    }

    /** The other cluster whose keys the job has put in their own place, so that readers may come with that cluster's timestamps. */
    public Optional<String> formerClusterOf(Job job) {
        return Optional.ofNullable(job.succeeds() || job.isIrrevocable() ? job.sourceCluster() : null)
                .filter(source -> takesPlaceOf(source, job.order()));
    }

    static Cause causeOf(Job restore) {
        return restore.order().restoresAllKeys() && !restore.order().mode().compares()
                ? Cause.RESTORE
                : Cause.PARTIAL_RESTORE;
    }

    /** Takes in the branches of a cluster whose backups the order is about to restore. */
    public CompletableFuture<?> learnOf(String source, Order order, @Nullable Configuration saved) {
        List<Branch> news = branches().newsOf(source, saved == null ? List.of() : saved.branches());
        return isOn() && takesPlaceOf(source, order) && !news.isEmpty()
                ? term.leader().noteBranches(news)
                : CompletableFuture.allOf();
    }

    /** Takes in the first branch of a cluster that had been declared the successor in this one's place, and may run on. */
    public CompletableFuture<?> learnOfRival(String rival) {
        return isOn() ? term.leader().noteBranches(branches().newsOfRival(rival)) : CompletableFuture.allOf();
    }

    /** Call it before the job's keys open. */
    public CompletableFuture<?> forkFor(Job restore, Configuration saved) {
        String source = formerClusterOf(restore).orElse(null);
        if (!isOn() || source == null) {
            return CompletableFuture.allOf();
        }
        List<Branch> news = new ArrayList<>(branches().newsOf(source, saved.branches()));
        Branches known = branches().with(news);
        String id = idOf(OF_JOB + restore.id());
        Cause cause = causeOf(restore);
        Branch fork = known.find(id)
                .orElseGet(() -> known.forkFrom(
                        source,
                        restore.asOf(),
                        cause,
                        id,
                        restore.restore().visibleAt().orElseThrow()));
        // Prefixes may be restored from one source again and again, which would crowd all else out of the ledger.
        boolean repeats = cause == Cause.PARTIAL_RESTORE
                && fork.tag() == known.current().tag()
                && known.sources().contains(source);
        if (!repeats) {
            news.add(fork);
        }
        return term.leader().noteBranches(news);
    }

    /**
     * The next step of a repair's fork, if one is left. Every remaining node must have the settings before each, and after
     * the last. So they all stamp with the new tag by the time from which the lost nodes' is refused.
     *
     * @param begunAt names the fork
     * @param now at or after every stamp so far
     */
    public Optional<CompletableFuture<?>> advanceForRepair(long begunAt, long now) {
        if (!isOn()) {
            return Optional.empty();
        }
        String id = idOf("repair-" + begunAt);
        List<Branch> news = branches().find(id).isEmpty()
                ? List.of(branches().forkForRepair(id))
                : branches().unopened().stream()
                        .map(branch -> branch.openedAt(now))
                        .toList();
        return news.isEmpty() ? Optional.empty() : Optional.of(term.leader().noteBranches(news));
    }

    private boolean takesPlaceOf(String source, Order order) {
        Renaming renaming = Renaming.orNone(order.renaming());
        return renaming.from().equals(renaming.to())
                && order.mode() != RestoreMode.DRY_RUN
                && !source.equals(term.cluster().clusterId());
    }

    private String idOf(String event) {
        return term.cluster().clusterId() + "/" + event;
    }

    private Branches branches() {
        return new Branches(term.cluster().clusterId(), term.leader().settings().branches());
    }

    private boolean isOn() {
        return term.cluster().has(Feature.HISTORY_LEDGER);
    }
}
