package io.stillframe.backup.schedule;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.archive.Archive;
import io.stillframe.archive.copy.Copier;
import io.stillframe.archive.copy.Copier.Delegation;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.prune.Steward;
import io.stillframe.backup.api.CopyOptions;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.tasks.Crew;
import io.stillframe.backup.tasks.Spread;
import io.stillframe.backup.tasks.Task;
import io.stillframe.backup.work.JobRate;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.Trouble;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs one schedule's {@link Copier}, a step at a time, and has all nodes do its delegations. Whatever may wait for the copy
 * runs on that collection's own threads, and nothing else waits for this. So a copy that hangs holds up no backup.
 */
final class ScheduledCopy implements AutoCloseable {
    private static final long STEP_BYTES_MAX = 16 << 20;

    /** The most that the coordinator itself copies, which takes about a third of a core. */
    private static final long OWN_BYTES_PER_SECOND = 64 << 20;

    /** For pins and backups by hand. The schedule's own are copied at once. */
    private static final Duration LOOK_EVERY = Duration.ofSeconds(20);

    private static final Duration RETRY_AFTER = Duration.ofSeconds(3);
    private static final Duration SILENCE_MAX = Duration.ofSeconds(30);

    private final Term term;
    private final DeletionPermits permits;
    private final Function<Schedule, Steward> stewards;
    private final Location source;
    private final Location copy;
    private final CopyOptions options;
    private final CompletableFuture<Archive> openSource;
    private final CompletableFuture<Archive> openCopy;
    private final CompletableFuture<Copier> copier;

    private final Map<Spread, CompletableFuture<Void>> delegations = new LinkedHashMap<>();
    /** For the next step to tell the copier, which only a worker may touch. */
    private final List<Consumer<Copier>> news = new ArrayList<>();

    private CompletableFuture<?> step = CompletableFuture.allOf();
    private long steppedAtNanos;
    private long restsUntilNanos;
    private long knownSuccess = -1;
    private boolean more;
    private boolean closed;

    /** That of the step under way, or one that the last step has wanted. */
    private @Nullable DeletionPermit permit;

    ScheduledCopy(
            Term term,
            DeletionPermits permits,
            Function<Schedule, Steward> stewards,
            Location source,
            CopyOptions options) {
        this.term = term;
        this.permits = permits;
        this.stewards = stewards;
        this.source = source;
        this.options = options;
        copy = Location.parse(requireNonNull(options.uri()), source.keyFile());
        int nodes = term.leader().nodes().size();
        openSource = term.archives().open(source);
        openCopy = term.archives().open(copy);
        copier = openSource.thenCombine(openCopy, (from, to) -> new Copier(from, to, options.retention(), nodes));
        restsUntilNanos = nanoTime();
    }

    /** Whether it serves these, and has not failed to open them. */
    boolean isFor(Location location, CopyOptions wanted) {
        return source.equals(location)
                && options.equals(wanted)
                && (!copier.isCompletedExceptionally() || nanoTime() < restsUntilNanos);
    }

    /** Starts a step if one is due, which ends with a call of one of the listeners. */
    void advance(
            Schedule schedule, long lastSuccess, Consumer<Copier.Progress> onProgress, Consumer<String> onTrouble) {
        long now = nanoTime();
        if (!step.isDone()) {
            if (now - steppedAtNanos > SILENCE_MAX.toNanos()) {
                onTrouble.accept("a step has not ended in " + SILENCE_MAX.toSeconds() + " s. Check that it answers");
            }
            return;
        }
        boolean due =
                more || !news.isEmpty() || lastSuccess != knownSuccess || now - steppedAtNanos >= LOOK_EVERY.toNanos();
        if (!due || now < restsUntilNanos) {
            return;
        }
        knownSuccess = lastSuccess;
        steppedAtNanos = now;
        step = runStep(schedule).whenComplete((progress, failure) -> {
            if (closed) {
                return;
            }
            more = failure != null || progress.more() || !progress.problems().isEmpty();
            if (failure != null) {
                restsUntilNanos = nanoTime() + RETRY_AFTER.toNanos();
                onTrouble.accept(Trouble.of(failure).reason());
                return;
            }
            restsUntilNanos = progress.problems().isEmpty() || progress.bytes() > 0
                    ? now + (long) (progress.bytes() * 1e9 / ownRate())
                    : nanoTime() + RETRY_AFTER.toNanos();
            progress.delegations().forEach(this::spread);
            onProgress.accept(progress);
        });
    }

    /** Completes once the step that is under way has ended. */
    CompletableFuture<?> stepEnded() {
        return step.handle((_, _) -> true);
    }

    /** No deletion begins after this. */
    @Override
    public void close() {
        closed = true;
        if (permit != null) {
            permit.withdraw();
        }
        List.copyOf(delegations.values()).forEach(delegation -> delegation.cancel(false));
        step.whenComplete((_, _) -> {
            term.archives().close(source, openSource);
            term.archives().close(copy, openCopy);
        });
    }

    private CompletableFuture<Copier.Progress> runStep(Schedule schedule) {
        List<Consumer<Copier>> told = List.copyOf(news);
        news.clear();
        AtomicBoolean heard = new AtomicBoolean();
        long now = term.time();
        Steward steward = stewards.apply(schedule);
        DeletionPermit used = permitFor(schedule);
        permit = used;
        CompletableFuture<Copier.Progress> done =
                copier.thenCompose(ready -> term.archives().blocking(copy).call(() -> {
                    heard.set(true);
                    told.forEach(item -> item.accept(ready));
                    return ready.step(Math.min(ownRate(), STEP_BYTES_MAX), now, steward, used);
                }));
        return done.handle((_, _) -> news.addAll(heard.get() ? List.of() : told))
                .thenCompose(_ -> used == null ? completedFuture(false) : permits.afterUse(used))
                .thenCompose(inForce -> {
                    if (inForce) {
                        news.add(Copier::pruneSoon);
                    }
                    return done;
                });
    }

    private @Nullable DeletionPermit permitFor(Schedule schedule) {
        if (!options.retention().keep().prunes() || !permits.mayPrune(schedule)) {
            return null;
        }
        String clusterId = term.cluster().clusterId();
        return permit != null && !permit.isWithdrawn()
                ? permit
                : permits.issue(schedule, copy, now -> now.policy().copy(), () -> requireOwner(clusterId));
    }

    /** Runs on a worker. A cluster that has been replaced must not apply a retention that may be out of date. */
    private void requireOwner(String clusterId) {
        if (openSource.resultNow().ownership().successorOf(clusterId).isPresent()) {
            throw ArchiveException.refused("another cluster has taken the schedule's collection over");
        }
    }

    private void spread(Delegation delegation) {
        String from = delegation.onlyReadBack() ? null : source.uri();
        Spread spread = new Spread(
                new Crew(term, copy),
                delegation.spans().stream()
                        .map(span -> new Task.Copy(from, delegation.id(), span))
                        .toList(),
                new JobRate(0, options.bytesPerSecondMax()),
                (_, _) -> {});
        CompletableFuture<Void> done = spread.start();
        delegations.put(spread, done);
        done.whenComplete((_, failure) -> {
            delegations.remove(spread);
            ArchiveException why = failure == null ? null : asFailureOfCollection(Trouble.of(failure));
            long at = term.time();
            news.add(ready -> ready.onDelegationEnded(delegation, why, at));
        });
    }

    private static ArchiveException asFailureOfCollection(Trouble trouble) {
        return new ArchiveException(trouble.reason(), !trouble.fatal(), null);
    }

    private long ownRate() {
        long asked = options.bytesPerSecondMax();
        return asked == 0 ? OWN_BYTES_PER_SECOND : Math.min(asked, OWN_BYTES_PER_SECOND);
    }

    private long nanoTime() {
        return term.cluster().loop().nanoTime();
    }
}
