package io.stillframe.node;

import io.stillframe.audit.ReplicaAudit;
import io.stillframe.backup.jobs.OwnWatch;
import io.stillframe.backup.work.Archives;
import io.stillframe.backup.work.CollectionThreads;
import io.stillframe.client.AsyncClient;
import io.stillframe.client.ClientOptions;
import io.stillframe.environment.Environment;
import io.stillframe.feed.ChangeFeed;
import io.stillframe.governor.Governor;
import io.stillframe.governor.Urgency;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.ClusterView;
import io.stillframe.meta.DiskUse;
import io.stillframe.meta.Member;
import io.stillframe.meta.NodeStatus;
import io.stillframe.meta.agent.Agent;
import io.stillframe.meta.agent.AgentConfig;
import io.stillframe.protocol.UnsettledPeriod;
import io.stillframe.range.Ranges;
import io.stillframe.range.clock.Charter;
import io.stillframe.range.clock.ClockMemo;
import io.stillframe.range.clock.TickNote;
import io.stillframe.range.host.RangeHost;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.rpc.Self;
import io.stillframe.rpc.server.RequestWatcher;
import io.stillframe.rpc.server.RpcServer;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What runs on a node once it has an id: its replicas, its metadata agent and its part in backups. */
final class Services implements AgentConfig.Host {
    private static final Duration DISK_CHECK_PERIOD = Duration.ofMillis(500);
    private static final Duration RANGE_ID_PAUSE = Duration.ofSeconds(1);
    private static final Duration LATENCY_WINDOW = Duration.ofSeconds(5);
    private static final String OLD_DISK =
            "has an old disk, and is waiting to set it aside until its ranges have majorities without it; start the nodes that are down, and do not restart this one";

    private final NodeConfig config;
    private final NodeFiles files;
    private final Removal removal;
    private final Replicas replicas;
    private final Agent agent;
    private final AsyncClient client;
    private final Governor governor;
    private final BackupService backups;
    private final OwnWatch ownWatch;
    private final ReplicaAudit audit;
    private final SilentPeers silentPeers;
    private final HealthWatch health;
    private final FullPeers fullPeers;
    private final FrontDoor frontDoor;
    private boolean checkingDisk;
    private boolean doubtsNewRanges = true;

    /** Call it on the control loop. */
    Services(
            NodeConfig config,
            Loop loop,
            NodeFiles files,
            RpcServer server,
            RpcCaller caller,
            Self self,
            Removal removal,
            Replicas replicas,
            RequestWatcher watcher) {
        this.config = config;
        this.files = files;
        this.removal = removal;
        this.replicas = replicas;
        Environment environment = config.environment();
        Identity identity = replicas.identity();
        RangeHost ranges = replicas.ranges();
        Loop jobsLoop = environment.newLoop("jobs");
        agent = new Agent(new AgentConfig(
                new Member(
                        identity.nodeId(),
                        identity.token(),
                        config.address(),
                        config.zone(),
                        NodeStatus.State.ACTIVE,
                        0),
                config.release(),
                Objects.requireNonNull(identity.founding()),
                replicas.roster(),
                loop,
                environment.newWorkers("sizer", 1),
                environment.newRandom(),
                environment,
                server,
                caller,
                jobsLoop,
                new RpcCaller(environment, jobsLoop, self),
                ranges,
                replicas.store(),
                this));
        Cluster jobs = agent.forJobs();
        client = new AsyncClient(environment, jobsLoop, ClientOptions.of(config.address()), self);
        governor = new Governor(loop);
        ranges.governCopies(governor);
        replicas.store().setCompactionPace(governor.newFlow(Urgency.COMPACTION));
        backups = BackupService.start(
                environment,
                governor,
                jobs,
                ranges,
                client::send,
                config.destinations(),
                config.keys(),
                () -> diskUse().full());
        backups.serveFeeds(environment, jobs, ranges, new ChangeFeed.Clock(replicas.store()::gcThreshold, client::now));
        ownWatch = new OwnWatch(
                jobs,
                new Archives(
                        new CollectionThreads(jobsLoop, () -> environment.newWorkers("claims", 1)),
                        config.destinations(),
                        config.keys()::read),
                ranges.door());
        audit = new ReplicaAudit(
                environment,
                jobs,
                ranges,
                governor.newFlow(Urgency.AUDIT),
                () -> BackupHistory.of(jobs),
                config.listener()::onUnusableDisk);
        silentPeers = new SilentPeers(config, loop, caller, replicas, agent);
        health = new HealthWatch(
                agent,
                replicas,
                environment.newLoop("pulse"),
                () -> new RpcCaller(environment, loop, self),
                server.clientReach());
        fullPeers = new FullPeers(agent, ranges);
        agent.watchSettings(settings -> ranges.door().heed(settings.fence()));
        server.explainClosingWith(() -> agent.settings().fence());
        server.relayTo(replicas.roster()::addressOf);
        frontDoor = new FrontDoor(identity.nodeId(), ranges, fullPeers, loop, governor, watcher);
        ranges.watchFullDisks(frontDoor::hasFullDisk);
        replicas.courier().serveHereWith(frontDoor::serveStep);
        server.tellTimeWith(() -> CompletableFuture.allOf().thenComposeAsync(_ -> present(), loop));
        server.onPeerFrame(replicas::receive)
                .findRoutesWith(ranges::route)
                .afterEachAnswer(frontDoor)
                .onRequest(frontDoor::serve);
        agent.reportWarnings(files::warnings);
        agent.reportWarnings(() -> hasOldDisk() ? List.of(OLD_DISK) : List.of());
        dateLastDoubt(loop);
        checkDisk();
        loop.repeat(DISK_CHECK_PERIOD, this::checkDisk);
        loop.repeat(LATENCY_WINDOW, frontDoor::endWindow);
    }

    /** Any one lease can tell the time, so other nodes are asked only if this one holds none. */
    private CompletableFuture<Long> present() {
        return Futures.on(agent.loop(), ranges().presentOfLeases(agent.loop()))
                .thenCompose(time ->
                        time.spans().isEmpty() ? agent.now() : CompletableFuture.completedFuture(time.timestamp()));
    }

    Agent agent() {
        return agent;
    }

    Governor governor() {
        return governor;
    }

    Ranges ranges() {
        return replicas.ranges();
    }

    /** Call it on the control loop. */
    void close() {
        agent.close();
        agent.forJobs().loop().execute(() -> {
            backups.close();
            ownWatch.close();
            audit.close();
        });
        governor.close();
        silentPeers.close();
        health.close();
        client.close();
    }

    @Override
    public boolean isSingleNode() {
        return config.singleNode();
    }

    @Override
    public long steadyNanos() {
        return config.environment().steadyNanos();
    }

    @Override
    public DiskUse diskUse() {
        return frontDoor.disk();
    }

    @Override
    public long writeP99Micros() {
        return frontDoor.writeP99Micros();
    }

    /** Any thread may call this. */
    @Override
    public List<Integer> awaitedNodes() {
        return silentPeers.longAwaited();
    }

    @Override
    public boolean hasOldDisk() {
        return replicas.ranges().hasOldDisk();
    }

    @Override
    public boolean doubtsNewRanges() {
        return doubtsNewRanges;
    }

    @Override
    public void onDeclaredLost(int node) {
        silentPeers.onDeclaredLost(node);
    }

    @Override
    public List<Charter> savedTimelines() {
        return files.timelinesAtStart().timelines();
    }

    @Override
    public long savedTime() {
        return files.timelinesAtStart().time();
    }

    @Override
    public @Nullable UnsettledPeriod savedDoubt() {
        return files.timelinesAtStart().doubt();
    }

    @Override
    public @Nullable Long savedOldTimesEnd() {
        return files.timelinesAtStart().oldTimesEnd();
    }

    @Override
    public @Nullable TickNote savedTicks() {
        return files.timelinesAtStart().ticks();
    }

    @Override
    public ClockMemo clockMemo() {
        return new ClockMemo(config.disk()::clockMemory);
    }

    @Override
    public CompletableFuture<Void> saveTimelines(
            List<Charter> timelines,
            long time,
            @Nullable UnsettledPeriod doubt,
            @Nullable Long oldTimesEnd,
            @Nullable TickNote ticks) {
        return files.saveTimelines(timelines, time, doubt, oldTimesEnd, ticks);
    }

    @Override
    public boolean isOnProbation() {
        return files.isOnProbation();
    }

    @Override
    public CompletableFuture<Void> setOnProbation(boolean probation) {
        return files.setOnProbation(probation);
    }

    @Override
    public CompletableFuture<Void> saveView(ClusterView view) {
        return files.saveViewNow(view);
    }

    @Override
    public @Nullable ClusterView viewOnDisk() {
        return files.viewOnDisk();
    }

    @Override
    public boolean holdsUpgrade() {
        return files.holdsUpgrade();
    }

    @Override
    public CompletableFuture<Void> holdUpgrade() {
        return files.holdUpgrade();
    }

    @Override
    public CompletableFuture<Void> afterViewWrite() {
        return files.afterViewWrite();
    }

    @Override
    public void onRemoved() {
        config.listener().onRemoved();
    }

    @Override
    public void onTurnedAway(String address) {
        removal.onTurnedAway(address);
    }

    /** Until this succeeds, the node doubts its own vote in every range that it has yet to catch up with. */
    private void dateLastDoubt(Loop loop) {
        RangeHost ranges = replicas.ranges();
        ranges.needsNewRangeId()
                .thenComposeAsync(
                        needed -> needed
                                ? agent.takeRangeId().thenAccept(ranges::noteNewRangeId)
                                : CompletableFuture.completedFuture(null),
                        loop)
                .thenRunAsync(
                        () -> {
                            doubtsNewRanges = false;
                            agent.onRangeChanged();
                        },
                        loop)
                .exceptionally(_ -> {
                    loop.schedule(RANGE_ID_PAUSE, () -> dateLastDoubt(loop));
                    return null;
                });
    }

    private void checkDisk() {
        if (!checkingDisk) {
            checkingDisk = true;
            files.run(this::measureDisk).thenAccept(this::onDiskUse).whenComplete((_, _) -> checkingDisk = false);
        }
    }

    private DiskUse measureDisk() throws IOException {
        if (frontDoor.takeRefusedDelete()) {
            // There may be no history to collect, and then only deletes can make room.
            config.disk().dropBallast();
        }
        return config.disk().use(replicas.store().headroomBytes());
    }

    private void onDiskUse(DiskUse measured) {
        DiskUse use = replicas.ranges().hasLackedRoom() ? measured.filled() : measured;
        frontDoor.setDisk(use.withoutDebt());
        replicas.ranges().setDiskSpace(measured.spareBytes(), use.full());
        fullPeers.tick(use.full());

        replicas.store().setDiskSpace(measured.spareBytes(), use.nearlyFull());
    }
}
