package io.stillframe.backup.jobs.load;

import static java.util.Objects.requireNonNull;

import io.stillframe.archive.Archive;
import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.format.ReaderHolds;
import io.stillframe.backup.api.RestoreMode;
import io.stillframe.backup.jobs.state.Fork;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.JobStore;
import io.stillframe.backup.jobs.state.Phase;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.Trouble;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leaves a hold in the collection of each restore, so that its owner, which may be another cluster, prunes nothing that
 * the restore has yet to read. A restore goes on without one: in a disaster the collection may well be read-only.
 * Only an online one needs it, since that cannot start again.
 */
final class RestoreHolds {
    private static final Logger LOG = LoggerFactory.getLogger(RestoreHolds.class);
    private static final Duration TICK = Duration.ofMillis(250);
    private static final Duration RENEWAL = Duration.ofMinutes(1);

    /** Of the hold in a job's first step. No row records that one, so a later coordinator may not know to release it. */
    private static final Duration FIRST_LIFETIME = Duration.ofMinutes(10);

    private static final Duration FIRST_WAIT = Duration.ofSeconds(2);
    private static final Duration NEEDED_WAIT = Duration.ofSeconds(20);

    private record Choice(Job job, String source, long from) {}

    /** The last try to renew or release a job's hold. */
    private record Attempt(long atNanos, boolean releases, CompletableFuture<Void> done) {}

    private final Term term;
    private final JobStore store;
    private final Map<Long, Attempt> attempts = new HashMap<>();

    /** Of the jobs that have chosen their backups, and have no plan yet. */
    private final Map<Long, Choice> choices = new TreeMap<>();

    RestoreHolds(Term term, JobStore store) {
        this.term = term;
        this.store = store;
    }

    void start() {
        term.repeatWithTime(TICK, this::tick);
        term.leader().addWarnings(this::warnings);
    }

    /** Holds the chain while its job prepares. Completes once no deletion can take it, or that has failed, or takes long. */
    CompletableFuture<Void> begin(Job job, Chain chain) {
        long from = Math.min(chain.asOf(), chain.backups().getFirst().asOf());
        Choice choice = new Choice(job, chain.backups().getFirst().clusterId(), from);
        choices.put(job.id(), choice);
        Attempt last = attempts.get(job.id());
        CompletableFuture<?> earlier =
                last == null ? CompletableFuture.allOf() : last.done().handle((_, _) -> true);
        CompletableFuture<Void> written = earlier.thenCompose(_ -> {
            long now = term.time();
            return ask(job, archive -> {
                archive.holdFor(job.name(), choice.source(), from, now, FIRST_LIFETIME);
                archive.confirmHold(chain);
            });
        });
        attempts.put(job.id(), new Attempt(nowNanos(), false, written));
        if (job.order().mode() == RestoreMode.ONLINE) {
            return Futures.withTimeout(term.cluster().loop(), written.copy(), NEEDED_WAIT, "a hold")
                    .exceptionally(failure -> {
                        throw new StillframeException(
                                ErrorCode.ERR,
                                "--online needs a hold in the collection, so that nothing is pruned before it has been loaded, and none could be written: "
                                        + Trouble.of(failure).reason() + ". Mend that, or restore without --online");
                    });
        }
        return Futures.withTimeout(term.cluster().loop(), written.copy(), FIRST_WAIT, "a hold")
                .exceptionally(_ -> null);
    }

    private void keepUp(Choice choice) {
        long id = choice.job().id();
        Job job = store.find(id);
        Attempt last = requireNonNull(attempts.get(id));
        if (!last.done().isDone()) {
            return;
        }
        if (job == null || job.phase() != Phase.PREPARING) {
            choices.remove(id);
            attempts.remove(id);
            if (job == null || job.sourceCluster() == null) {
                release(choice.job());
            }
        } else if (isOld(last)) {
            holdBriefly(choice);
        }
    }

    private void holdBriefly(Choice choice) {
        Job job = choice.job();
        long now = term.time();
        CompletableFuture<Void> done =
                ask(job, archive -> archive.holdFor(job.name(), choice.source(), choice.from(), now, FIRST_LIFETIME));
        attempts.put(job.id(), new Attempt(nowNanos(), false, done));
    }

    /** One call at a time for each job, so that no renewal comes after the release. */
    private void tick() {
        List.copyOf(choices.values()).forEach(this::keepUp);
        for (Job job : store.all().stream()
                .filter(each -> !choices.containsKey(each.id()))
                .toList()) {
            String source = job.sourceCluster();
            Attempt last = attempts.get(job.id());
            boolean releases = !job.phase().isSteerable();
            if (source == null || job.swept()) {
                attempts.remove(job.id());
            } else if (last == null || (last.done().isDone() && (releases != last.releases() || isOld(last)))) {
                attempts.put(job.id(), new Attempt(nowNanos(), releases, releases ? release(job) : renew(job, source)));
            } else if (job.hasEnded() && last.done().isDone() && isSettled(job, last)) {
                store.put(job.afterSweep(), term.leader().changes()).commit();
            }
        }
    }

    private CompletableFuture<Void> renew(Job job, String source) {
        long now = term.time();
        return ask(
                job, archive -> archive.holdFor(job.name(), source, heldFrom(job, archive), now, ReaderHolds.LIFETIME));
    }

    /**
     * A load needs the very chain that it chose. Holding only its time would let a full that was still running then take
     * that chain's place.
     */
    private static long heldFrom(Job job, Archive archive) {
        return job.phase() == Phase.FOLLOWING || job.chain().isEmpty()
                ? savedTime(job, archive)
                : Math.min(job.asOf(), archive.manifest(job.chain().getFirst()).asOf());
    }

    /** A hold also testifies that the collection has had its time. A time that a switchover has brought may be in no backup. */
    private static long savedTime(Job job, Archive archive) {
        long reached = job.following().savedUpTo(job.asOf());
        Fork told = job.order().fork();
        if (told == null || reached > told.bornAt()) {
            return reached;
        }
        return archive.logged().stream()
                .filter(backup -> backup.clusterId().equals(job.sourceCluster()))
                .mapToLong(backup -> Math.min(backup.asOf(), reached))
                .max()
                .orElse(0);
    }

    private CompletableFuture<Void> release(Job job) {
        return ask(job, archive -> archive.release(job.name()));
    }

    private CompletableFuture<Void> ask(Job job, Consumer<Archive> change) {
        return term.archives().run(job.order().collection(), change).whenComplete((_, failure) -> {
            if (failure != null) {
                LOG.info(
                        "Job {} could not change its hold: {}",
                        job.id(),
                        Trouble.of(failure).reason());
            }
        });
    }

    /** Whether the hold has been released, or never can be, or has expired by now. */
    private boolean isSettled(Job job, Attempt release) {
        return !release.done().isCompletedExceptionally()
                || Trouble.of(release.done().exceptionNow()).fatal()
                || term.time() - requireNonNull(job.outcome()).at() > ReaderHolds.LIFETIME.toNanos();
    }

    private List<String> warnings() {
        List<String> warnings = new ArrayList<>();
        for (Job job : store.unfinished()) {
            Attempt last = attempts.get(job.id());
            if (last != null && !last.releases() && last.done().isCompletedExceptionally()) {
                warnings.add("job %d has no hold on its collection, which may be pruned under it: %s"
                        .formatted(
                                job.id(), Trouble.of(last.done().exceptionNow()).reason()));
            }
        }
        return warnings;
    }

    private boolean isOld(Attempt attempt) {
        return nowNanos() - attempt.atNanos() >= RENEWAL.toNanos();
    }

    private long nowNanos() {
        return term.cluster().loop().nanoTime();
    }
}
