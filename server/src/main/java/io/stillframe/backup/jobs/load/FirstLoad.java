package io.stillframe.backup.jobs.load;

import static java.util.Objects.requireNonNull;

import io.stillframe.archive.Archive;
import io.stillframe.archive.destination.Layout;
import io.stillframe.backup.jobs.run.Defects;
import io.stillframe.backup.jobs.run.PhaseRun;
import io.stillframe.backup.jobs.state.Following;
import io.stillframe.backup.jobs.state.Following.Promotion;
import io.stillframe.backup.jobs.state.Following.Round;
import io.stillframe.backup.jobs.state.Following.Way;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.Phase;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.restore.Fence;
import io.stillframe.backup.work.Trouble;
import io.stillframe.backup.work.Work;
import io.stillframe.environment.Feature;
import io.stillframe.protocol.Request;
import io.stillframe.runtime.Futures;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills a standby. If a backup turns out to be damaged, it takes the newest state that does without that one, and compares
 * every key with it. The keys have no exact state until that is done, so the job stays in its phase, from which it cannot open.
 */
record FirstLoad(Term term, FencedLoad load, FillProcedure fills) {
    private static final Logger LOG = LoggerFactory.getLogger(FirstLoad.class);

    CompletableFuture<Job> step(Job job, PhaseRun run) {
        CompletableFuture<Job> loaded = job.following().round() == null
                ? fills.fill(job, run).thenApply(_ -> job)
                : compare(job, run).thenApply(_ -> job.with(job.restore().caughtUpTo(job.asOf())));
        return loaded.thenApply(exact -> exact.in(Phase.FOLLOWING))
                .exceptionallyCompose(failure -> goRound(job, failure));
    }

    /** The round's token shuts out the late rows of the try before. */
    private CompletableFuture<Boolean> compare(Job job, PhaseRun run) {
        RestoreFences fences = load.fences(job, run);
        Fence fence = fences.current();
        return fences.walk(span -> fence.raiseAbove(span, job.restore().baselineAt()))
                .thenCompose(_ -> fences.dispatch(new Work.Replace(
                        fence.token(), job.expectedCollection(), job.chain(), job.asOf(), Request.LATEST, false)));
    }

    private CompletableFuture<Job> goRound(Job job, Throwable failure) {
        Optional<Following> warier = damagedIn(job, failure).flatMap(job.following()::suspecting);
        // Whoever has promoted it at once has agreed to the time that it showed, and to no earlier one.
        if (warier.isEmpty()
                || job.following().promotion().compareTo(Promotion.AT_ONCE) >= 0
                || !term.cluster().has(Feature.FIRST_LOAD_ROUNDS)) {
            return CompletableFuture.failedFuture(failure);
        }
        String source = requireNonNull(job.sourceCluster());
        Set<String> suspects = Set.copyOf(warier.get().suspects());
        return term.archives()
                .call(
                        job.expectedCollection(),
                        archive -> archive.states().toFollow(source, job.order().acceptsIncomplete(), suspects))
                .thenApply(state -> startingAgain(job, state, warier.get(), failure))
                .exceptionallyCompose(refusal ->
                        CompletableFuture.failedFuture(Trouble.of(refusal).fatal() ? failure : refusal));
    }

    private static Job startingAgain(Job job, Archive.State state, Following following, Throwable failure) {
        LOG.warn("Job {} loads its keys from other backups: {}", job.id(), Futures.messageOf(failure));
        Round round =
                new Round(Way.COMPARISON, state.chain().ids(), state.chain().asOf(), false);
        return job.with(job.restore()
                .loading(round.chain(), round.asOf(), state.mayLackKeys())
                .with(following.beginning(round)));
    }

    /** The nodes report only the file's name. */
    private static Optional<String> damagedIn(Job job, Throwable failure) {
        return Defects.isDefect(failure) || !Trouble.of(failure).fatal()
                ? Optional.empty()
                : job.chain().stream()
                        .filter(id -> Trouble.of(failure).reason().contains(Layout.folderOf(id) + "/"))
                        .findFirst();
    }
}
