package io.stillframe.backup.jobs.load;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.archive.Archive;
import io.stillframe.archive.KeyChange;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.inventory.Handover;
import io.stillframe.backup.jobs.ledger.Inheritance;
import io.stillframe.backup.jobs.ledger.ReadTimes;
import io.stillframe.backup.jobs.run.Defects;
import io.stillframe.backup.jobs.run.PhaseRun;
import io.stillframe.backup.jobs.state.Following;
import io.stillframe.backup.jobs.state.Following.Promotion;
import io.stillframe.backup.jobs.state.Following.Round;
import io.stillframe.backup.jobs.state.Following.Way;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.RestorePlan;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.restore.Fence;
import io.stillframe.backup.restore.HangWatch;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.OpenCollection;
import io.stillframe.backup.work.Trouble;
import io.stillframe.backup.work.Work;
import io.stillframe.environment.Feature;
import io.stillframe.history.Birth;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Timestamps;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Invariants;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a restored span up to date with its collection, behind its fence, until it is promoted.
 *
 * <p>It goes in rounds. Each takes the whole span from one backup's time to a later one's, and writes only the newest
 * version of each key that changed, so it costs less than the source's own writes did and its order does not matter.
 * The span is exact between rounds and at no other time. A round is therefore committed before its first write, and is
 * finished, widened or undone before the keys open. Each round raises the fence with a new token, so that a load which
 * a frozen node sends late cannot put an older value over a newer one.
 *
 * <p>Nothing fails a standby, since that would erase it. It goes as far as sound backups lead, and then waits and says why.
 * It goes on from a later full backup, be it a successor's, by comparing every key.
 * It also compares if its source has lost writes that it may hold.
 * It takes up a changed key from the path that its source uses. The designs that lost are in journal/standby.md.
 */
public final class Standby {
    private static final Duration POLL_PAUSE = Duration.ofSeconds(1);
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration STUCK_CHECK_PAUSE = Duration.ofSeconds(5);
    private static final int STUCK_CHECKS = 3;
    private static final Duration SLOW_ROUND = Duration.ofSeconds(30);

    private static final Duration LAG_WORTH_WAITING = Duration.ofSeconds(3);

    /** For so long after a look has found nothing, the next ones only ask for the log's next entry. */
    private static final Duration GLANCES_FOR = Duration.ofSeconds(10);

    /** A reading of the collection, and the end of its log just before. */
    private record Look(Optional<NextRound> found, long logNumber, long atNanos) {}

    private final Term term;
    private final ReadTimes times;
    private final Inheritance inheritance;
    private final Map<Long, OpenCollection> collections = new TreeMap<>();

    /** The time of each job's last round of expiry. A later term only repeats that. */
    private final Map<Long, Long> expiredBy = new TreeMap<>();

    Standby(Term term, ReadTimes times, Inheritance inheritance) {
        this.term = term;
        this.times = times;
        this.inheritance = inheritance;
        term.leader().ended().thenRun(() -> collections.values().forEach(OpenCollection::close));
    }

    /** Closes the job's collection, if it is open. The next look opens it again, with its key file as it is then. */
    void close(Job job) {
        OpenCollection open = collections.remove(job.id());
        if (open != null) {
            open.close();
        }
    }

    /** Gives the job's next row, which has an outcome if the keys are to open. */
    CompletableFuture<Job> step(Job job, PhaseRun run) {
        Following following = job.following();
        Round round = following.round();
        if (following.promotion().compareTo(Promotion.AT_ONCE) >= 0 && !following.isAdrift()) {
            return openAtOnce(job, run, round);
        }
        if (round != null && round.way() == Way.RELAY) {
            run.waitFor("a switchover to relay its source's last writes");
            return following.promotion() == Promotion.NONE
                    ? new CompletableFuture<>()
                    : completedFuture(job.with(following.beginning(reversalOf(job))));
        }
        CompletableFuture<Job> next =
                round == null || round.way() == Way.UNPLANNED ? awaitRound(job, run) : apply(job, run, round);
        return next.exceptionallyCompose(failure -> Defects.isDefect(failure)
                ? CompletableFuture.failedFuture(failure)
                : Futures.delay(term.cluster().loop(), POLL_PAUSE).thenCompose(_ -> afterFailure(job, failure)));
    }

    /** After which it goes on following. */
    public static Round reversalOf(Job job) {
        return new Round(Way.REVERSAL, List.of(), job.asOf(), false);
    }

    /** A backup that is refused may be one that a later key opens, which this cluster may have been given already. */
    private CompletableFuture<Job> afterFailure(Job job, Throwable failure) {
        Trouble trouble = Trouble.of(failure);
        Job stopped = job.with(job.following().blaming(job.asOf()).stoppedBy(trouble.reason(), false));
        if (!trouble.fatal()) {
            return completedFuture(stopped);
        }
        OpenCollection fresh = new OpenCollection(term.archives(), job.order().collection());
        CompletableFuture<Optional<KeyChange>> asked = fresh.call(archive -> usefulKeyChange(archive, job));
        asked.whenComplete((_, _) -> fresh.close());
        return unlessStalled(fresh, asked)
                .thenApply(change ->
                        change.map(found -> afterKeyChange(job, found)).orElse(stopped))
                .exceptionally(_ -> stopped);
    }

    /** Runs on a worker. A first key closes the plain backups, so it is of use only once there is an encrypted one. */
    private Optional<KeyChange> usefulKeyChange(Archive archive, Job job) {
        return archive.ownership()
                .keyChange(term.archives()::readKey)
                .filter(_ -> job.order().collection().keyFile() != null
                        || archive.list().stream().anyMatch(BackupSummary::encrypted));
    }

    private Job afterKeyChange(Job job, KeyChange change) {
        Following following = job.following();
        if (!change.atHand()) {
            return job.with(
                    following.stoppedBy(change.remedy(job.order().collection().keyFile()), true));
        }
        close(job);
        String keyFile = requireNonNull(change.keyFile());
        return job.withKeyFile(keyFile).with(following.stoppedBy("it is changing to the key in " + keyFile, false));
    }

    /** What an operator should know of a job that follows. */
    Optional<String> warning(Job job) {
        Following following = job.following();
        String standby = "the standby, job %d, stays at %s: ".formatted(job.id(), Timestamps.toInstant(job.asOf()));
        if (job.paused() || following.problem() != null) {
            return Optional.of(standby + (job.paused() ? "it is paused" : following.problem()));
        }
        if (job.asOf() - term.time() > LAG_WORTH_WAITING.toNanos()) {
            return Optional.of(
                    "the standby, job %d, has a source whose time is %d s or more ahead of this cluster's. After a promotion its keys would live longer by as much, so set the clocks that are wrong%s"
                            .formatted(
                                    job.id(),
                                    TimeUnit.NANOSECONDS.toSeconds(job.asOf() - term.time()),
                                    term.cluster().has(Feature.EXPIRY_ROUNDS)
                                            ? ""
                                            : ". Until `stillframe upgrade finalize`, a promotion also waits that long"));
        }
        long roundNanos =
                following.round() == null ? 0 : term.time() - job.restore().baselineAt();
        return roundNanos > SLOW_ROUND.toNanos()
                ? Optional.of(standby + "it has been applying changes for " + TimeUnit.NANOSECONDS.toSeconds(roundNanos)
                        + " s")
                : Optional.empty();
    }

    private CompletableFuture<Job> openAtOnce(Job job, PhaseRun run, @Nullable Round round) {
        if (round == null) {
            return open(job, run);
        }
        if (round.way() == Way.REVERSAL || round.way() == Way.EXPIRY) {
            return apply(job, run, round);
        }
        Round reversal = new Round(Way.REVERSAL, List.of(), job.asOf(), true);
        return completedFuture(job.with(job.following().beginning(reversal)));
    }

    private CompletableFuture<Job> apply(Job job, PhaseRun run, Round round) {
        run.waitFor("its keys to reach " + Timestamps.toInstant(round.asOf()));
        RestoreFences fences = new RestoreFences(term, times, job, run);
        Fence fence = fences.current();
        RestorePlan plan = job.restore();
        Location location = job.order().collection();
        Work work = switch (round.way()) {
            case CHANGES -> new Work.Update(fence.token(), location, round.chain(), plan.asOf());
            case COMPARISON ->
                new Work.Replace(fence.token(), location, round.chain(), round.asOf(), Request.LATEST, false);
            case REVERSAL -> new Work.Revert(fence.token(), plan.baselineAt());
            case EXPIRY -> new Work.Expire(fence.token(), round.asOf());
            case RELAY, UNPLANNED -> throw Invariants.broken("only a planned round is applied");
        };
        return fences.walk(span -> fence.raiseAbove(span, plan.baselineAt()))
                .thenCompose(_ ->
                        round.chain().isEmpty() ? fences.dispatch(work) : unlessStuck(job, run, fences.dispatch(work)))
                .thenCompose(_ -> {
                    if (round.way() == Way.EXPIRY) {
                        expiredBy.put(job.id(), round.asOf());
                        Job rid = job.with(plan.caughtUpTo(plan.asOf()));
                        return completedFuture(round.last() ? rid.with(run.success()) : rid);
                    }
                    String successor = round.way() == Way.COMPARISON ? round.successor() : null;
                    Job reached = job.with(
                            successor == null ? plan.caughtUpTo(round.asOf()) : plan.handedTo(successor, round.asOf()));
                    return round.last() ? open(reached, run) : completedFuture(reached);
                });
    }

    /**
     * An expiry makes no version, so the span still has keys that had expired at the source. They are gone once this cluster's
     * time has passed the source's. If that is far off, a last round deletes them.
     */
    private CompletableFuture<Job> open(Job exact, PhaseRun run) {
        long behindNanos = exact.asOf() - term.time();
        if (behindNanos < 0) {
            return completedFuture(exact.with(run.success()));
        }
        if (behindNanos > LAG_WORTH_WAITING.toNanos() && term.cluster().has(Feature.EXPIRY_ROUNDS)) {
            return beginExpiry(exact, exact.asOf(), true);
        }
        run.waitFor("cluster time to reach " + Timestamps.toInstant(exact.asOf()));
        return Futures.delay(term.cluster().loop(), Duration.ofNanos(Math.min(behindNanos + 1, POLL_TIMEOUT.toNanos())))
                .thenCompose(_ -> run.isStopped() ? completedFuture(exact) : open(exact, run));
    }

    /** A successor whose time was behind the fork lacks the keys that had expired by then, and its backups never say so. */
    private boolean keepsExpiredKeys(Job job, Birth birth) {
        return birth.asOf() > Math.max(birth.at(), term.time())
                && !Objects.equals(expiredBy.get(job.id()), birth.asOf());
    }

    private CompletableFuture<Job> beginExpiry(Job exact, long by, boolean last) {
        Job next = exact.with(exact.following().beginning(new Round(Way.EXPIRY, List.of(), by, last)));
        return term.nowIn(exact.order().span())
                .thenApply(now -> next.with(next.restore().withBaselineAt(now)));
    }

    /**
     * Nodes wait for ever for a file that the store refuses or fails to serve, as they do for an outage. If the rest of the
     * collection can be read meanwhile, the round fails instead, so that the sound backups before that file are applied.
     */
    private CompletableFuture<Boolean> unlessStuck(Job job, PhaseRun run, CompletableFuture<Boolean> work) {
        CompletableFuture<Boolean> result = work.copy();
        watch(job, run, result, 0);
        return result;
    }

    private void watch(Job job, PhaseRun run, CompletableFuture<Boolean> work, int strikes) {
        term.cluster().loop().schedule(STUCK_CHECK_PAUSE, () -> {
            if (work.isDone() || run.isStopped() || term.leader().ended().isDone()) {
                return;
            }
            String reason = run.outage().reason();
            if (reason == null || !run.outage().hasLasted(STUCK_CHECK_PAUSE)) {
                watch(job, run, work, 0);
            } else if (strikes >= STUCK_CHECKS) {
                work.completeExceptionally(new StillframeException(ErrorCode.UNAVAILABLE, reason));
            } else {
                term.archives()
                        .run(job.order().collection(), Archive::requireExists)
                        .whenComplete((_, failure) -> watch(job, run, work, failure == null ? strikes + 1 : 0));
            }
        });
    }

    private CompletableFuture<Job> awaitRound(Job job, PhaseRun run) {
        run.waitFor("the collection's next backup");
        CompletableFuture<Job> next = new CompletableFuture<>();
        poll(job, run, next, null);
        return next;
    }

    private void poll(Job job, PhaseRun run, CompletableFuture<Job> next, @Nullable Look last) {
        if (run.isStopped() || term.leader().ended().isDone()) {
            return;
        }
        Following following = job.following();
        boolean promoted = following.promotion() != Promotion.NONE;
        Loop loop = term.cluster().loop();
        OpenCollection collection = collections.computeIfAbsent(
                job.id(), _ -> new OpenCollection(term.archives(), job.order().collection()));
        long now = term.time();
        long nowNanos = loop.nanoTime();
        boolean mayLeap = term.cluster().has(Feature.SUCCESSORS_FULLS);
        CompletableFuture<Look> asked = collection.call(archive -> {
            if (last != null
                    && last.logNumber() > 0
                    && nowNanos - last.atNanos() < GLANCES_FOR.toNanos()
                    && !archive.follower().logGoesOnAfter(last.logNumber())) {
                return last;
            }
            long logNumber = archive.follower().logNumber();
            return new Look(
                    NextRound.find(archive, job.restore(), job.order().acceptsIncomplete(), mayLeap, now),
                    logNumber,
                    nowNanos);
        });
        unlessStalled(collection, asked).whenComplete((look, failure) -> {
            if (failure != null) {
                // A reading that has only stalled leaves its manifests to the next one.
                if (asked.isDone()) {
                    close(job);
                }
                next.completeExceptionally(failure);
            } else if (look.found().isPresent()) {
                Futures.attempt(() -> begin(job, run, look.found().get())).whenComplete(Futures.into(next));
            } else if (promoted || following.problem() != null) {
                Job caughtUp = job.with(following.caughtUp());
                (promoted ? open(caughtUp, run) : completedFuture(caughtUp)).whenComplete(Futures.into(next));
            } else {
                loop.schedule(POLL_PAUSE, () -> poll(job, run, next, look));
            }
        });
    }

    /** All the manifests may take any time to read. */
    private <T> CompletableFuture<T> unlessStalled(OpenCollection collection, CompletableFuture<T> reading) {
        return new HangWatch(term.cluster().loop(), collection::bytesRead, POLL_TIMEOUT)
                .watch(reading, "reading the collection");
    }

    private CompletableFuture<Job> begin(Job job, PhaseRun run, NextRound found) {
        Following following = job.following();
        Handover handover = found.handover();
        if (handover != null && keepsExpiredKeys(job, handover.birth())) {
            if (!term.cluster().has(Feature.EXPIRY_ROUNDS)) {
                throw Feature.EXPIRY_ROUNDS.refusal();
            }
            return beginExpiry(job, handover.birth().asOf(), false);
        }
        Job next = handover == null
                ? job.with(following.beginning(found.round()))
                : job.with(job.restore()
                        .handedTo(handover.successor(), found.round().asOf()));
        if (!run.isStopped() && job.order().restoresAllKeys() && found.round().way() != Way.REVERSAL) {
            inheritance.follow(job, found.configuration());
        }
        return following.round() != null
                ? completedFuture(next)
                : term.cluster().now().thenApply(now -> next.with(next.restore().withBaselineAt(now)));
    }
}
