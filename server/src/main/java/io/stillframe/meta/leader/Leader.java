package io.stillframe.meta.leader;

import com.fasterxml.jackson.databind.node.POJONode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.stillframe.environment.Feature;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.Founding;
import io.stillframe.meta.MetaTable;
import io.stillframe.meta.NodeStatus;
import io.stillframe.meta.Setting;
import io.stillframe.meta.Settings;
import io.stillframe.meta.calls.Handlers;
import io.stillframe.meta.calls.Internal;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Locate;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.UnsettledPeriod;
import io.stillframe.range.MetaLease;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The metadata service for one term, on the control loop. It loads the rows, decides in memory, and answers once its
 * commits are durable. Calls that it does not know go to the {@link JobLeader}, which may use the methods that are
 * marked for any thread.
 */
public final class Leader {
    static final String SETTINGS = "meta.settings";
    static final String CURRENT = "current";
    private static final Duration PUBLISH_PERIOD = Duration.ofMillis(250);

    /** The nodes as they were a moment ago. Nobody changes it. */
    record Nodes(List<NodeStatus> all, BitSet live) {}

    private final MetaLease lease;
    private final Founding founding;

    /** Whether the cluster was formed in this term. */
    final boolean isFirst;

    private final Loop loop;
    private final CompletableFuture<Void> ended;
    private final Handlers handlers = new Handlers();
    private final List<Supplier<List<String>>> warningSources = new ArrayList<>();
    private final Loop jobsLoop;
    private final JobLeader jobs;
    private volatile Settings settings;
    private volatile Nodes publishedNodes;
    private final MetaTable<Settings> settingsTable;
    final Rows rows;
    final JobReports jobReports;
    final Members members;
    final Fitness fitness;
    final Upgrade upgrade;
    final DirectoryStore catalog;
    final NodeCommands nodeCommands;
    final RangeCommands rangeCommands;
    final UnsettledTime unsettled;

    public Leader(
            Cluster cluster,
            JobHost jobCluster,
            MetaLease lease,
            DirectoryStore catalog,
            Founding founding,
            LongSupplier clock) {
        this.lease = lease;
        this.founding = founding;
        loop = cluster.loop();
        ended = Futures.on(loop, lease.ended());
        this.catalog = catalog;
        rows = catalog.rows;
        settingsTable = rows.table(SETTINGS, Settings.class);
        settings = settingsTable.rows().getOrDefault(CURRENT, Settings.DEFAULTS);
        members = new Members(rows, loop);
        upgrade = new Upgrade(rows, members, founding, cluster);
        isFirst = rows.isNew();
        if (isFirst) {
            Rows.Batch first = rows.firstChanges();
            members.found(founding, first);
            first.commit();
        }
        fitness = new Fitness(cluster, catalog.survey, members, clock);
        repeat(Fitness.REVIEW_PERIOD, fitness::review);
        repeat(Fitness.REVIEW_PERIOD, () -> members.noteDeaths(settings.get(Setting.DEAD_AFTER)));
        AskedReplicas asked = new AskedReplicas(loop, catalog.directory());
        Operations operations =
                new Operations(cluster, catalog, members, fitness, asked, () -> !ended.isDone(), this::isLeading);
        Placer placer = new Placer(loop, catalog, members, fitness, operations, this::settings, this::isLeading);
        nodeCommands = new NodeCommands(catalog.directory(), members, fitness, asked, this::settings);
        rangeCommands = new RangeCommands(loop, catalog.directory(), members, operations, placer);
        repeat(Placer.IDLE_PAUSE, placer::tick);
        repeat(Fitness.REVIEW_PERIOD, () -> growRanges(cluster));
        publishedNodes = new Nodes(nodes(), members.live());
        repeat(PUBLISH_PERIOD, () -> publishedNodes = new Nodes(nodes(), members.live()));
        jobsLoop = jobCluster.loop();
        jobs = new JobLeader(jobCluster, this, lease);
        jobReports = new JobReports(loop, jobs.durableGcThreshold(), () -> onJobsLoop(jobs::report));
        unsettled = new UnsettledTime(cluster, rows, members, jobs::durableGcThreshold);
        repeat(UnsettledTime.REVIEW_PERIOD, unsettled::review);
        addWarnings(unsettled::warnings);
    }

    /** Takes in this node's own doubt about cluster time, before any backup can be published without it. */
    public void noteUnsettled(@Nullable UnsettledPeriod seen) {
        unsettled.note(seen);
    }

    /** The cluster's step of {@code Release}. */
    public int release() {
        return upgrade.reached();
    }

    /** Calls for the jobs queue up behind this. */
    public void startJobs(LongSupplier clock) {
        jobsLoop.execute(() -> jobs.start(clock));
    }

    /**
     * Fails with NOT_HERE if the term is over before the answer is durable, or followers do not confirm it, so that the
     * caller asks the next leader.
     */
    public <R> CompletableFuture<R> answer(Call<R> call) {
        // A route is only a hint, and a request may be waiting for it, so it waits for no commit and no follower.
        return call instanceof Locate && isLeading() ? handlers.answer(call) : onceConfirmed(decide(call));
    }

    public CompletableFuture<Internal.LeaderAnswer> answerWrapped(Internal.AskLeader request) {
        return wrap(
                handlers.has(request.kind())
                        ? answer(handlers.unwrap(request))
                        : onceConfirmed(decideForJobs(request)));
    }

    /** For the work within a call, whose own answer is confirmed. */
    CompletableFuture<Internal.LeaderAnswer> carryOut(Internal.AskLeader request) {
        return wrap(handlers.has(request.kind()) ? decide(handlers.unwrap(request)) : decideForJobs(request));
    }

    <R> CompletableFuture<R> decide(Call<R> call) {
        return whileLeading(() ->
                handlers.has(call) ? rows.onceSettled(handlers.answer(call)) : onJobsLoop(() -> jobs.answer(call)));
    }

    private CompletableFuture<?> decideForJobs(Internal.AskLeader request) {
        return whileLeading(() -> onJobsLoop(() -> jobs.answer(jobs.unwrap(request))));
    }

    /** After a pause that its clock has missed, a former leader still seems to hold the lease. Refusals wait too. */
    private <R> CompletableFuture<R> onceConfirmed(CompletableFuture<R> answer) {
        return Futures.on(loop, lease.confirm()).thenCompose(upheld -> upheld ? answer : notLeading());
    }

    private static <R> CompletableFuture<R> notLeading() {
        return Futures.failed(ErrorCode.NOT_HERE, "this node no longer leads the metadata group");
    }

    private static CompletableFuture<Internal.LeaderAnswer> wrap(CompletableFuture<?> answer) {
        return answer.handle((reply, failure) -> failure == null
                ? new Internal.LeaderAnswer(new POJONode(reply), null)
                : new Internal.LeaderAnswer(new TextNode(Futures.messageOf(failure)), Futures.codeOf(failure)));
    }

    private <R> CompletableFuture<R> whileLeading(Supplier<CompletableFuture<R>> answering) {
        if (!isLeading()) {
            return notLeading();
        }
        return answering
                .get()
                .exceptionallyCompose(failure -> isLeading()
                        ? CompletableFuture.failedFuture(asRefusal(failure))
                        : Futures.failed(ErrorCode.NOT_HERE, "the metadata leader changed"));
    }

    /** The term may have ended by the time that the other loop gets to it. */
    private <R> CompletableFuture<R> onJobsLoop(Supplier<CompletableFuture<R>> action) {
        return CompletableFuture.supplyAsync(() -> whileLeading(action), jobsLoop)
                .thenCompose(Function.identity());
    }

    /** NOT_HERE from this method must mean only that the term is over. */
    private static Throwable asRefusal(Throwable failure) {
        return Futures.codeOf(failure) == ErrorCode.NOT_HERE
                ? new StillframeException(ErrorCode.UNAVAILABLE, Futures.messageOf(failure))
                : failure;
    }

    private void growRanges(Cluster cluster) {
        Settings grown = RangeSizes.grownFor(catalog.directory().bytes(), settings);
        if (grown.version() != settings.version() && cluster.has(Feature.GROWING_RANGES)) {
            change(grown);
        }
    }

    public CompletableFuture<Void> change(Settings next) {
        settings = next;
        return rows.changes().put(settingsTable, CURRENT, next).commit();
    }

    void requireNoSwitchover() {
        jobs.requireNoSwitchover();
    }

    /** An operator's word on the retention also ends the hold of a repair. */
    CompletableFuture<?> set(String name, String value) {
        CompletableFuture<Void> changed = change(settings.with(name, value));
        return jobs.doubtsRetention && name.equals(Setting.HISTORY_RETENTION.name())
                ? changed.thenCompose(_ -> Futures.on(loop, onJobsLoop(jobs::confirmRetention)))
                : changed;
    }

    /** Like a job's own commits, this does not fail while the lease has lapsed and the term goes on. */
    <R> CompletableFuture<R> answerJob(Call<R> call) {
        return handlers.answer(call);
    }

    public List<String> warnings() {
        return warningSources.stream().flatMap(source -> source.get().stream()).toList();
    }

    /** What the nodes themselves warn of. */
    public List<String> reportedWarnings() {
        return nodeCommands.reportedWarnings();
    }

    public void addWarnings(Supplier<List<String>> source) {
        warningSources.add(source);
    }

    public CompletableFuture<Void> ended() {
        return ended;
    }

    public void repeat(Duration period, Runnable task) {
        repeatOn(loop, period, task);
    }

    /** As {@link io.stillframe.meta.MetaLeader#handle}, for the control loop. */
    public <R, C extends Call<R>> void handle(Class<C> type, Function<C, CompletableFuture<R>> handler) {
        handlers.add(type, handler);
    }

    long durableGcThreshold() {
        return jobs.durableGcThreshold();
    }

    public List<NodeStatus> nodes() {
        return nodeCommands.list();
    }

    boolean isLive(int node) {
        return members.isLive(node);
    }

    // Any thread may call the rest.

    public long term() {
        return lease.term();
    }

    public boolean isLeading() {
        return !lease.ended().isDone() && lease.isHeld();
    }

    public Founding founding() {
        return founding;
    }

    public Settings settings() {
        return settings;
    }

    Nodes publishedNodes() {
        return publishedNodes;
    }

    /** Runs a task again and again until the term ends. */
    void repeatOn(Loop owner, Duration period, Runnable task) {
        Loop.Timer timer = owner.repeat(period, () -> {
            if (isLeading()) {
                task.run();
            }
        });
        lease.ended().thenRunAsync(timer::cancel, owner);
    }
}
