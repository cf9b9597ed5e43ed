package io.stillframe.backup.jobs.load;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.RestoreMode;
import io.stillframe.backup.jobs.ledger.ReadTimes;
import io.stillframe.backup.jobs.run.PhaseRun;
import io.stillframe.backup.jobs.state.Baseline;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.restore.Fence;
import io.stillframe.backup.restore.SpanWalk;
import io.stillframe.backup.work.Extent;
import io.stillframe.backup.work.Work;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.range.state.FenceToken;
import io.stillframe.runtime.Futures;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** The steps that one run of a restore takes in every range of its span. */
record RestoreFences(Term term, ReadTimes times, Job job, PhaseRun run) {
    private static final String TOO_SLOW = "the check that no key is in use took too long";

    /** The fence behind which the job loads at present. */
    Fence current() {
        return withToken(FenceToken.ofRound(job.id(), job.following().rounds()));
    }

    Fence undoing() {
        return withToken(FenceToken.ofUndoing(job.id()));
    }

    Fence gate() {
        return withToken(FenceToken.GATE);
    }

    Fence unloaded() {
        return withToken(FenceToken.UNLOADED);
    }

    Fence succession() {
        return withToken(FenceToken.SUCCESSION);
    }

    CompletableFuture<Void> raise(Fence fence) {
        return walk(fence::raise);
    }

    CompletableFuture<Void> lift(Fence fence) {
        run.waitFor("its fence to be lifted");
        return walk(span -> fence.lift(span, job.restore().visibleAt().orElseThrow()));
    }

    /**
     * Gives a time after every write so far. Unless the job is to replace them, it fails if the span has live keys at
     * that time. It passes every deleted key, and so may take minutes.
     */
    CompletableFuture<Long> check() {
        run.waitFor("the check that no key is in use");
        if (job.order().mode().compares()) {
            return term.nowIn(job.order().span());
        }
        Fence fence = current();
        return term.nowIn(job.order().span())
                .thenCompose(now -> walk(span -> fence.requireEmpty(span, now, this::inUse))
                        .exceptionallyCompose(RestoreFences::retryIfTooOld)
                        .thenApply(_ -> now));
    }

    private String inUse(Key key) {
        return job.kind() == JobKind.IMPORT
                ? "there are live keys between the file's least and greatest, such as '" + key
                        + "'. Delete them, or divide the file into parts that have none in between"
                : "the keys to restore are in use, such as '" + key
                        + "'. Restore into an empty cluster or an unused prefix, or roll a prefix back with --replace";
    }

    /** Call it once the fence stands, and commit it in the same turn of the loop. */
    CompletableFuture<Baseline> baseline() {
        return check().thenCompose(at -> isPristine(at).thenApply(pristine -> {
            long later = afterBackups(job.restore().closure().notBeforeCheck(at));
            if (job.order().mode() == RestoreMode.REPLACE
                    && later < term.leader().gcThreshold()) {
                throw new StillframeException(ErrorCode.UNAVAILABLE, TOO_SLOW);
            }
            boolean kept = job.order().mode() != RestoreMode.FOLLOW;
            return new Baseline(later, pristine, kept);
        }));
    }

    /**
     * The time, or that of a backup which has chosen a later one without knowing of the restore. Checking again instead
     * would never end beside continuous backup, whose rounds overtake any check of over three seconds.
     */
    long afterBackups(long timestamp) {
        return Math.max(timestamp, times.highestInUse());
    }

    /** Has every later write of the job stamped above its baseline, and so above the backups that know nothing of it. */
    CompletableFuture<Void> seal() {
        Fence fence = current();
        Baseline baseline = job.restore().baseline();
        // A coordinator of version 0.3.0 keeps no baseline, and has sealed the span itself.
        long least = baseline == null ? 0 : baseline.at();
        return term.nowIn(job.order().span())
                .thenCompose(now -> walk(span -> fence.seal(span, Math.max(now, least))))
                .exceptionallyCompose(RestoreFences::retryIfTooOld);
    }

    private CompletableFuture<Boolean> isPristine(long asOf) {
        return !job.order().mode().compares() ? hasHistory(asOf).thenApply(found -> !found) : completedFuture(false);
    }

    /** Whether any version up to this time is retained, a delete included. */
    private CompletableFuture<Boolean> hasHistory(long asOf) {
        Fence fence = current();
        AtomicBoolean found = new AtomicBoolean();
        return walk(span -> fence.scanHistory(span, asOf).thenApply(page -> {
                    found.compareAndSet(false, !page.versions().isEmpty());
                    return found.get() ? Optional.empty() : Optional.ofNullable(page.resume());
                }))
                .exceptionallyCompose(RestoreFences::retryIfTooOld)
                .thenApply(_ -> found.get());
    }

    CompletableFuture<Void> walk(SpanWalk.Step step) {
        Span span = job.order().span();
        return SpanWalk.over(term.cluster().loop(), span, term.leader().routes(span), step, run::isStopped);
    }

    /** Has the nodes go through the whole span. Nothing is checkpointed, so a new run starts it again. */
    CompletableFuture<Boolean> dispatch(Work work) {
        return run.dispatch(work, List.of(Extent.of(job.order().span())), _ -> {});
    }

    private Fence withToken(long token) {
        return new Fence(term.sender(), token);
    }

    /** The check protects no history, so an outage can outlast its timestamp. It is then made again, at a new one. */
    private static CompletableFuture<Void> retryIfTooOld(Throwable failure) {
        return Futures.codeOf(failure) == ErrorCode.TOOOLD
                ? Futures.failed(ErrorCode.UNAVAILABLE, TOO_SLOW)
                : CompletableFuture.failedFuture(failure);
    }
}
