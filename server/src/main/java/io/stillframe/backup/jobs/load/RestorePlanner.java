package io.stillframe.backup.jobs.load;

import io.stillframe.archive.Archive;
import io.stillframe.archive.chain.Chain;
import io.stillframe.backup.jobs.ledger.Inheritance;
import io.stillframe.backup.jobs.ledger.Ledger;
import io.stillframe.backup.jobs.ledger.ReadTimes;
import io.stillframe.backup.jobs.run.PhaseRun;
import io.stillframe.backup.jobs.run.RestoreRanges;
import io.stillframe.backup.jobs.state.Following;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.JobStore;
import io.stillframe.backup.jobs.state.Order;
import io.stillframe.backup.jobs.state.Phase;
import io.stillframe.backup.jobs.state.RestorePlan;
import io.stillframe.backup.jobs.state.SavedSchedules;
import io.stillframe.backup.jobs.state.SpanClosing;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.OpenCollection;
import io.stillframe.backup.work.Strays;
import io.stillframe.meta.Setting;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Chooses the backups that a restore reads, and divides its span. A fence stops traffic, so whatever can be refused is refused here, without one. */
final class RestorePlanner {
    private record Chosen(@Nullable String collectionId, RestoreSource source) {
        RestorePlan plan(SpanClosing closure, Following following) {
            Chain chain = source.chain();
            String cluster = chain.backups().getFirst().clusterId();
            return RestorePlan.of(
                    new RestorePlan.Source(chain.ids(), cluster, collectionId, source.mayLackKeys()),
                    chain.asOf(),
                    closure,
                    following);
        }
    }

    private final Term term;
    private final JobStore store;
    private final ReadTimes times;
    private final Ledger ledger;
    private final Inheritance inheritance;
    private final SavedSchedules schedules;
    private final RestoreHolds holds;

    RestorePlanner(
            Term term,
            JobStore store,
            ReadTimes times,
            Ledger ledger,
            Inheritance inheritance,
            SavedSchedules schedules) {
        this.term = term;
        this.store = store;
        this.times = times;
        this.ledger = ledger;
        this.inheritance = inheritance;
        this.schedules = schedules;
        this.holds = new RestoreHolds(term, store);
        holds.start();
    }

    /** Gives the job with its plan, about to fence. */
    CompletableFuture<Job> prepare(Job job, PhaseRun run) {
        run.waitFor("the collection");
        RestoreFences fences = new RestoreFences(term, times, job, run);
        Order order = job.order();
        RestoreSpace disks = RestoreSpace.of(term.leader());
        RestoreSpace space =
                order.mode().compares() ? disks.replacing(term.leader().routes(order.span())) : disks;
        RestoringCluster cluster = RestoringCluster.of(term, store, ledger, schedules);
        OpenCollection collection = new OpenCollection(term.archives(), order.collection());
        return collection
                .call(archive -> RestoreSource.choose(archive, order, cluster))
                .thenCompose(state -> (run.isStopped() ? CompletableFuture.allOf() : holds.begin(job, state.chain()))
                        .thenCompose(_ -> collection.call(archive ->
                                new Chosen(Strays.idOf(archive), RestoreSource.examine(archive, state, order, space)))))
                .whenComplete((_, _) -> collection.close())
                .thenCompose(chosen -> learnOf(job, chosen.source())
                        .thenCompose(_ -> fences.check())
                        .thenCompose(now -> inheritance
                                .begin(job, chosen.source().configuration(), run::isStopped)
                                .thenApply(_ ->
                                        chosen.plan(closure(job.order(), fences.afterBackups(now)), job.following()))))
                .thenApply(plan -> job.with(plan).in(Phase.FENCING));
    }

    /** For an online restore that takes the place of one which a repair has lost. The cluster has been born with that state already. */
    CompletableFuture<Job> resume(Job job, PhaseRun run) {
        run.waitFor("the collection");
        Order order = job.order();
        return term.archives()
                .call(order.collection(), archive -> {
                    Archive.State state = archive.states()
                            .toRestore(order.asOf(), order.collection().cluster(), order.span(), true);
                    return new Chosen(
                            Strays.idOf(archive), new RestoreSource(state.chain(), null, state.mayLackKeys()));
                })
                .thenCompose(chosen -> (run.isStopped()
                                ? CompletableFuture.allOf()
                                : holds.begin(job, chosen.source().chain()))
                        .thenApply(_ -> chosen.plan(new SpanClosing.BehindGate(), job.following())))
                .thenApply(plan ->
                        job.with(plan.withVisibleAt(ledger.forks().bornAt())).in(Phase.FENCING));
    }

    CompletableFuture<RestoreRanges.Division> divide(Job job, int nodes) {
        long bytesMax = term.leader().settings().get(Setting.RANGE_MAX_SIZE) / 2;
        return term.archives()
                .call(
                        job.order().collection(),
                        archive -> Strays.readUnlessStray(
                                archive,
                                job.expectedCollection(),
                                () -> RestoreSource.divide(archive, job, nodes, bytesMax)));
    }

    private CompletableFuture<?> learnOf(Job job, RestoreSource source) {
        String cluster = source.chain().backups().getFirst().clusterId();
        return ledger.forks().learnOf(cluster, job.order(), source.configuration());
    }

    /**
     * A backup beside a restore leaves the span out. For all keys it would hold none, and yet be the newest, which a
     * restore picks by default. Keys that are being replaced are saved as they were.
     */
    private SpanClosing closure(Order order, long checkedAt) {
        if (ledger.isGated()) {
            return new SpanClosing.BehindGate();
        }
        return order.restoresAllKeys()
                ? new SpanClosing.HoldingUpBackups(checkedAt)
                : new SpanClosing.Unfenced(checkedAt);
    }
}
