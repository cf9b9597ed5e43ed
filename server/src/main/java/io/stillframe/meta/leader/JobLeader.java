package io.stillframe.meta.leader;

import io.stillframe.access.User;
import io.stillframe.history.Branch;
import io.stillframe.meta.Admin;
import io.stillframe.meta.Changes;
import io.stillframe.meta.Founding;
import io.stillframe.meta.MetaLeader;
import io.stillframe.meta.MetaTable;
import io.stillframe.meta.NodeStatus;
import io.stillframe.meta.Protection;
import io.stillframe.meta.RunningTime;
import io.stillframe.meta.Setting;
import io.stillframe.meta.Settings;
import io.stillframe.meta.calls.Handlers;
import io.stillframe.meta.calls.Internal;
import io.stillframe.meta.placement.DirectoryEntry;
import io.stillframe.meta.placement.SizeMap;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FindSuccessor;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.UnsettledPeriod;
import io.stillframe.range.MetaLease;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A term as the metadata leader, on the jobs' loop. It shares the log with the {@link Leader}, and nothing that can
 * change: each table belongs to one of the two, and each waits only for its own commits.
 *
 * <p>The protections and the GC threshold are on this side. A job reads the threshold and commits its protection in
 * one turn of the loop, and that is atomic only if the threshold is raised by the same loop. So while this loop is
 * stuck, history is kept for longer. See {@code journal/jobs-loop.md}.
 */
final class JobLeader implements MetaLeader {
    private static final Duration HISTORY_PERIOD = Duration.ofMillis(250);

    /** This side's part of {@code status}. */
    record Report(
            Admin.@Nullable RoleInfo role,
            long gcThreshold,
            List<Protection> protections,
            @Nullable Double backupLagSeconds,
            @Nullable Double unprovedSeconds,
            List<String> warnings) {}

    private final JobHost cluster;
    private final Leader control;
    private final Rows rows;
    private final RunningClock runningClock;
    private final CompletableFuture<Void> ended;
    private final Handlers handlers = new Handlers();
    private final List<Supplier<List<String>>> warningSources = new ArrayList<>();
    private @Nullable Supplier<Admin.RoleInfo> role;
    private Supplier<@Nullable Double> backupLag = () -> null;
    private Supplier<@Nullable Double> unprovedAge = () -> null;
    private volatile long durableGcThreshold;
    private volatile boolean isSwitchingOver = true;

    /** As the term began. Any thread may ask. */
    final boolean doubtsRetention;

    /** The control loop makes it, and then leaves it to the other. */
    JobLeader(JobHost cluster, Leader control, MetaLease lease) {
        this.cluster = cluster;
        this.control = control;
        rows = new Rows(lease, cluster.loop());
        runningClock = new RunningClock(rows, control.settings().get(Setting.HISTORY_RETENTION));
        ended = Futures.on(cluster.loop(), lease.ended());
        durableGcThreshold = rows.gcThreshold();
        doubtsRetention = rows.protections().stream().map(Protection::owner).anyMatch(Protection.OF_REPAIR::equals);
    }

    void start(LongSupplier clock) {
        long startNanos = cluster.loop().nanoTime();
        repeat(HISTORY_PERIOD, () -> {
            long now = clock.getAsLong();
            advanceHistory(now);
            GcThresholdRaiser.dateFounding(rows, now - (cluster.loop().nanoTime() - startNanos), control.isFirst);
        });
        cluster.startServices(this);
    }

    /** Any thread may ask. Stores may collect up to this. */
    long durableGcThreshold() {
        return durableGcThreshold;
    }

    <R> CompletableFuture<R> answer(Call<R> call) {
        return rows.onceSettled(handlers.answer(call));
    }

    Call<?> unwrap(Internal.AskLeader request) {
        return handlers.unwrap(request);
    }

    CompletableFuture<Call.Ok> confirmRetention() {
        return rows.changes().release(Protection.OF_REPAIR).commit().thenApply(_ -> new Call.Ok());
    }

    CompletableFuture<Report> report() {
        List<String> warnings =
                warningSources.stream().flatMap(source -> source.get().stream()).toList();
        return rows.onceSettled(CompletableFuture.completedFuture(new Report(
                role == null ? null : role.get(),
                gcThreshold(),
                protections(),
                backupLag.get(),
                unprovedAge.get(),
                warnings)));
    }

    @Override
    public long term() {
        return control.term();
    }

    @Override
    public boolean isLeading() {
        return control.isLeading();
    }

    @Override
    public CompletableFuture<Void> ended() {
        return ended;
    }

    @Override
    public void repeat(Duration period, Runnable task) {
        control.repeatOn(cluster.loop(), period, task);
    }

    @Override
    public <T> MetaTable<T> table(String name, Class<T> rowType) {
        return rows.table(name, rowType);
    }

    @Override
    public Changes changes() {
        return rows.changes();
    }

    @Override
    public <R, C extends Call<R>> void handle(Class<C> type, Function<C, CompletableFuture<R>> handler) {
        handlers.add(type, handler);
    }

    @Override
    public Founding founding() {
        return control.founding();
    }

    @Override
    public Settings settings() {
        return control.settings();
    }

    @Override
    public CompletableFuture<?> changeSettings(UnaryOperator<Settings> change) {
        return cluster.ask(() -> control.answerJob(new LeaderCalls.ChangeSettings(change)));
    }

    /** Any thread may call it. It is final, since a repeat would soon succeed here, and still not reach the successor. */
    @Override
    public void requireNoSwitchover() {
        FindSuccessor.Reply notice = settings().fence();
        if (notice != null && notice.successor() != null && (notice.closedBecause() == null || isSwitchingOver)) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "nothing was changed, because this cluster is being switched over to cluster %s, at %s. Once that has ended, repeat the command on the cluster that serves"
                            .formatted(
                                    notice.successor().clusterId(),
                                    String.join(",", notice.successor().addresses())));
        }
    }

    @Override
    public void noteSwitchover(boolean unfinished) {
        isSwitchingOver = unfinished;
    }

    @Override
    public CompletableFuture<?> noteBranches(List<Branch> branches) {
        return cluster.ask(() -> control.answerJob(new LeaderCalls.NoteBranches(branches)));
    }

    @Override
    public CompletableFuture<?> noteFence(FindSuccessor.@Nullable Reply notice) {
        return cluster.ask(() -> control.answerJob(new LeaderCalls.NoteFence(notice)));
    }

    @Override
    public CompletableFuture<Void> changeUsers(Consumer<SortedMap<String, User>> change, boolean alwaysWaits) {
        return cluster.ask(() -> control.answerJob(new UserCommands.ChangeUsers(change, alwaysWaits)))
                .thenAccept(_ -> {});
    }

    @Override
    public List<UnsettledPeriod> unsettledPeriods() {
        return control.unsettled.periods();
    }

    @Override
    public boolean mayPrecedeFounding(long timestamp) {
        long existedBy = Math.max(foundedAt(), rows.number(GcThresholdRaiser.EXISTED_BY));
        return existedBy == 0 || timestamp < existedBy;
    }

    @Override
    public long foundedAt() {
        return rows.number(GcThresholdRaiser.FOUNDED_AT);
    }

    @Override
    public RunningTime runningTime(long now) {
        return runningClock.at(now);
    }

    @Override
    public long gcThreshold() {
        return rows.gcThreshold();
    }

    @Override
    public List<Protection> protections() {
        return rows.protections();
    }

    @Override
    public List<NodeStatus> nodes() {
        return control.publishedNodes().all();
    }

    @Override
    public boolean isLive(int node) {
        return control.publishedNodes().live().get(node);
    }

    @Override
    public Route route(Key key) {
        return control.catalog.directory().route(key);
    }

    @Override
    public List<Route> routes(Span span) {
        return control.catalog.directory().routes(span);
    }

    @Override
    public List<Integer> metaVoters() {
        return control.catalog.directory().metaGroup().voters();
    }

    @Override
    public SizeMap sizes() {
        return control.catalog.directory().sizes();
    }

    @Override
    public CompletableFuture<Void> splitAndScatter(List<Key> keys) {
        return cluster.ask(() -> control.rangeCommands.splitAndScatter(keys, false));
    }

    @Override
    public CompletableFuture<Void> split(List<Key> keys, boolean pinned) {
        return cluster.ask(() -> control.rangeCommands.splitInPlace(keys, pinned));
    }

    @Override
    public CompletableFuture<List<Integer>> heirs() {
        return cluster.ask(() -> {
            DirectoryEntry group = control.catalog.directory().metaGroup();
            return CompletableFuture.completedFuture(control.fitness.counted(group).stream()
                    .filter(node -> node != group.leader()
                            && control.members.figures(node).takesLeases())
                    .toList());
        });
    }

    @Override
    public CompletableFuture<Void> handOver(int heir) {
        return cluster.ask(() -> control.rangeCommands.moveMetaLease(heir));
    }

    @Override
    public void addWarnings(Supplier<List<String>> source) {
        warningSources.add(source);
    }

    @Override
    public void reportRole(Supplier<Admin.RoleInfo> source) {
        role = source;
    }

    @Override
    public void reportBackupLag(Supplier<@Nullable Double> source) {
        backupLag = source;
    }

    @Override
    public void reportUnprovedAge(Supplier<@Nullable Double> source) {
        unprovedAge = source;
    }

    private void advanceHistory(long now) {
        Duration retention = settings().get(Setting.HISTORY_RETENTION);
        runningClock.look(now, retention);
        GcThresholdRaiser.advance(rows, retention, runningTime(now), this::isShortOfSpace);
        long threshold = rows.gcThreshold();
        rows.settled().thenRun(() -> durableGcThreshold = Math.max(durableGcThreshold, threshold));
    }

    private boolean isShortOfSpace() {
        return nodes().stream().anyMatch(node -> node.live() && node.disk().nearlyFull());
    }
}
