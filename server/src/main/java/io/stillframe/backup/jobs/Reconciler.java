package io.stillframe.backup.jobs;

import io.stillframe.archive.Archive;
import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.format.Configuration;
import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.RestoreMode;
import io.stillframe.backup.jobs.Signs.Mark;
import io.stillframe.backup.jobs.ledger.ClusterRole;
import io.stillframe.backup.jobs.ledger.FenceNews;
import io.stillframe.backup.jobs.ledger.Forks;
import io.stillframe.backup.jobs.ledger.Ledger;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.JobStore;
import io.stillframe.backup.jobs.state.Order;
import io.stillframe.backup.jobs.state.Phase;
import io.stillframe.backup.jobs.state.RestorePlan;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.Trouble;
import io.stillframe.environment.Feature;
import io.stillframe.history.Birth;
import io.stillframe.history.Branch;
import io.stillframe.history.RoleKind;
import io.stillframe.meta.Lookout;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FindSuccessor;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.range.RepairPort.FenceSeen;
import io.stillframe.range.RepairPort.RoleSeen;
import io.stillframe.range.state.FenceToken;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings the role and the births of a refounded metadata group up to what the nodes, the ranges and the backups show. Each of those
 * may be behind too, so the latest wins: a birth has its time, and so has every token of the cluster's fence. Where they leave a doubt,
 * the cluster is closed.
 *
 * <p>The same steps run as the group's first term begins, before any job; again with the backups' ledger, before any range is rebuilt;
 * and once all ranges serve, when their logs have been applied. See {@code journal/reconciling-a-refounded-group.md}.
 */
public final class Reconciler {
    /** The table with a row for each time that the group was refounded. */
    public static final String REFOUNDINGS = "refoundings.1";

    private static final Duration COLLECTION_PATIENCE = Duration.ofSeconds(3);

    /** The part of such a row that matters here. The repairs' own part of the leader drops it, in a later commit than this class makes. */
    record Refounded(@Nullable Signs signs) {}

    private record Saved(List<Branch> branches, @Nullable ClaimLook claim) {}

    private final Term term;
    private final JobCoordinator coordinator;
    private final JobStore store;
    private final Ledger ledger;
    private final Forks forks;

    Reconciler(Term term, JobCoordinator coordinator, JobStore store) {
        this.term = term;
        this.coordinator = coordinator;
        this.store = store;
        this.ledger = coordinator.ledger();
        this.forks = ledger.forks();
    }

    void start() {
        term.leader().table(REFOUNDINGS, Refounded.class).rows().values().stream()
                .flatMap(row -> Stream.ofNullable(row.signs()))
                .forEach(signs -> reconcile(signs, true, null));
    }

    /**
     * Takes in the ledger of the cluster's own newest backup, and any successor's claim in that collection. It completes once every live
     * node has been told of the births.
     */
    public CompletableFuture<?> recall(Location collection) {
        String own = term.cluster().clusterId();
        return term.archives()
                .call(
                        collection,
                        archive -> new Saved(
                                branchesIn(archive, own),
                                ClaimLook.at(archive, own, new Lookout.Place(collection.uri(), null))))
                .thenCompose(saved -> forks.recall(saved.branches()).thenCompose(_ -> {
                    reconcile(new Signs(term.time(), RoleSeen.NOTHING, List.of()), false, collection);
                    Optional.ofNullable(saved.claim()).ifPresent(this::heed);
                    return term.leader().changes().commit();
                }));
    }

    private static List<Branch> branchesIn(Archive archive, String cluster) {
        Chain chain = archive.lineage().reachingBackTo(cluster, Long.MAX_VALUE);
        Configuration saved = chain == null ? null : archive.configurationOf(chain);
        return saved == null ? List.of() : saved.branches();
    }

    /** It does not wait for the closing, which ends only once the lost ranges are back. They are born behind it. */
    private void heed(ClaimLook claim) {
        long since = Math.max(forks.bornAt(), ledger.clusterFence().reopenedAt());
        String successor = claim.successor(term.cluster().clusterId(), new Lookout(forks.bornAt(), since, List.of()));
        if (successor != null
                && ledger.role() instanceof ClusterRole.Serving
                && term.cluster().has(Feature.SWITCHOVER)) {
            ledger.clusterFence().close(successor, claim.reason());
        }
    }

    /**
     * For signs that were taken while every range served. Gives the standing fences that no job will lift, since a birth has ended it.
     *
     * @param named the collection that the operator has given
     */
    public CompletableFuture<List<FenceSeen>> conclude(Signs signs, List<FenceSeen> fences, @Nullable Location named) {
        reconcile(signs, false, null);
        Birth birth = forks.birth().orElse(null);
        if (birth == null) {
            return CompletableFuture.completedFuture(List.of());
        }
        Job bearer = store.find(forks.jobOfBirth());
        boolean wasOnline = bearer == null
                ? signs.of(forks.jobOfBirth()).isEmpty()
                : bearer.order().mode() == RestoreMode.ONLINE;
        Location collection = named == null && bearer != null ? bearer.order().collection() : named;
        boolean hasOpened = !wasOnline && (bearer == null || bearer.hasEnded());
        List<FenceSeen> outlived = fences.stream()
                .filter(fence -> fence.stands() && (fence.token() == FenceToken.GATE ? hasOpened : isOver(fence)))
                .toList();
        return (wasOnline
                        ? matchOnlineRestore(signs.ranges().awaitsRows(), birth, collection)
                        : CompletableFuture.allOf())
                .thenApply(_ -> outlived);
    }

    private boolean isOver(FenceSeen fence) {
        Job job = store.find(FenceToken.jobOf(fence.token()));
        return job != null && job.hasEnded() && job.order().restoresAllKeys() && job.id() <= forks.jobOfBirth();
    }

    private void reconcile(Signs signs, boolean isFirst, @Nullable Location collection) {
        long bornAt = store.unfinished().stream().mapToLong(Reconciler::opensAt).reduce(forks.bornAt(), Math::max);
        // The group begins with the newest settings that any node had. They are outdated if they lack the last birth.
        FindSuccessor.Reply notice =
                isFirst && bornAt == forks.bornAt() ? term.leader().settings().fence() : null;
        RoleSeen ranges = signs.ranges();
        boolean hasClosedSince = (notice != null && notice.closedBecause() != null)
                || (ranges.stands()
                        && ranges.token() > ledger.clusterFence().token()
                        && FenceToken.timeOf(ranges.token()) > bornAt);
        for (Job job : store.unfinished()) {
            if (job.order().restoresAllKeys() && job.startedAt() < bornAt) {
                catchUpWithBirth(job, bornAt, hasClosedSince, signs.at());
            } else {
                catchUpWithRounds(job, signs);
            }
        }
        Optional<Job> restore = store.unfinished().stream()
                .filter(job -> job.closesAllKeys() && !job.isOutcomeUnknown())
                .findFirst();
        boolean isOpening = restore.filter(job -> opensAt(job) != 0).isPresent();
        if (!isOpening) {
            Job bearer = store.find(forks.jobOfBirth());
            ledger.recallSource(bearer == null ? collection : bearer.order().collection());
        }
        Lookout lookout = term.leader().settings().lookout();
        List<Mark> unfinished = signs.unfinishedAfter(forks.jobOfBirth());
        boolean hasLostRestore = restore.isEmpty()
                && !ledger.isGated()
                && (RoleKind.of(notice) == RoleKind.STANDBY
                        || RoleKind.of(notice) == RoleKind.REJOINING
                        || unfinished.stream().anyMatch(Mark::atAnEnd));
        ledger.clusterFence()
                .catchUp(new FenceNews(
                        signs.at(),
                        ranges,
                        notice,
                        isOpening ? 0 : bornAt,
                        isFirst && lookout != null && lookout.sourceSince() > lookout.bornAt()
                                ? lookout.sourceSince()
                                : 0,
                        isFirst && restore.isEmpty(),
                        hasLostRestore,
                        unfinished.stream()
                                .filter(Mark::undoes)
                                .mapToLong(mark -> mark.stands() ? Long.MAX_VALUE : mark.liftedAt())
                                .reduce(0, Math::max)));
    }

    /** The time at which it opens all keys, once nothing can prevent that; or 0. */
    private static long opensAt(Job job) {
        return job.order().restoresAllKeys() && (job.succeeds() || job.isIrrevocable())
                ? job.restore().visibleAt().orElse(0)
                : 0;
    }

    /** The job that is opening the keys may finish that, unless it would lift a later closing. Any other is long over. */
    private void catchUpWithBirth(Job job, long bornAt, boolean hasClosedSince, long now) {
        if (opensAt(job) == bornAt) {
            if (hasClosedSince && job.closesAllKeys()) {
                coordinator.save(job.in(job.isIrrevocable() ? Phase.WORKING : Phase.ENDED));
            }
        } else if (job.id() == forks.jobOfBirth() && job.plan() instanceof RestorePlan plan) {
            Birth birth = forks.birth().orElse(new Birth(String.valueOf(job.sourceCluster()), plan.asOf(), bornAt));
            RestorePlan reached = birth.source().equals(job.sourceCluster())
                    ? plan.caughtUpTo(birth.asOf())
                    : plan.handedTo(birth.source(), birth.asOf());
            coordinator.save(job.with(reached.withVisibleAt(birth.at()))
                    .with(RefoundedJobs.completedAt(birth.at()))
                    .in(Phase.ENDED));
        } else {
            coordinator.save(
                    RefoundedJobs.lostTrackOf(job, Math.min(bornAt, now)).in(Phase.ENDED));
        }
    }

    /** A standby whose ranges have begun later rounds has keys of unknown times, and no moment to go back to. */
    private void catchUpWithRounds(Job job, Signs signs) {
        int seen = signs.of(job.id()).stream()
                .filter(mark -> mark.stands() && !mark.undoes())
                .mapToInt(mark -> FenceToken.roundOf(mark.token()))
                .reduce(0, Math::max);
        if (job.phase().isSteerable()
                && job.plan() instanceof RestorePlan plan
                && seen > plan.following().rounds()) {
            Order order = plan.rejoin() == null
                    ? job.order()
                    : job.order().following(plan.rejoin().fork());
            coordinator.save(job.with(order)
                    .with(plan.rejoining(null)
                            .withBaselineAt(signs.at())
                            .with(plan.following().adriftAfter(seen)))
                    .in(Phase.FOLLOWING)
                    .withPaused(job.paused()));
        }
    }

    /** The ranges say whether keys have yet to be loaded, and not the job's row. */
    private CompletableFuture<?> matchOnlineRestore(boolean awaitsRows, Birth birth, @Nullable Location collection) {
        Job running = store.unfinished().stream()
                .filter(job -> job.order().restoresAllKeys())
                .findFirst()
                .orElse(null);
        if (running != null && running.isServing() && running.phase() == Phase.WORKING && !awaitsRows) {
            return endUnlessItCanCount(running, birth);
        }
        if (running == null && awaitsRows) {
            if (collection == null) {
                throw new StillframeException(
                        ErrorCode.ERR,
                        "the metadata group has lost an online restore that has yet to load some keys. Repeat the repair with --from, and name the collection with the backups of cluster "
                                + birth.source());
            }
            Order order = new Order(
                    term.random().nextLong(),
                    JobKind.RESTORE,
                    collection.withCluster(birth.source()),
                    birth.asOf(),
                    false,
                    Span.ALL,
                    Order.BY_OPERATOR,
                    RestoreMode.ONLINE,
                    true,
                    null,
                    null);
            coordinator.create(order, term.leader().changes());
        }
        return CompletableFuture.allOf();
    }

    /**
     * A job with nothing left to load only counts the rows in its backups. It is spared that if they are gone, or if a full of this
     * cluster's own shows that it had ended.
     */
    private CompletableFuture<?> endUnlessItCanCount(Job online, Birth birth) {
        String own = term.cluster().clusterId();
        CompletableFuture<Boolean> hadEnded = term.archives()
                .call(online.order().collection(), archive -> {
                    archive.chain(online.chain(), online.asOf());
                    return archive.list().stream()
                            .anyMatch(backup -> backup.clusterId().equals(own)
                                    && backup.startsChain()
                                    && backup.asOf() > birth.at());
                });
        return Futures.withTimeout(term.cluster().loop(), hadEnded, COLLECTION_PATIENCE, "reading the collection")
                .exceptionally(failure -> Trouble.of(failure).fatal())
                .thenAccept(isOver -> {
                    if (isOver && online.equals(store.find(online.id()))) {
                        coordinator.save(online.with(RefoundedJobs.completedAt(term.time()))
                                .in(Phase.FINISHING));
                    }
                });
    }
}
