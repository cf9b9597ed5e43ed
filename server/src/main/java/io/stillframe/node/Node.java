package io.stillframe.node;

import io.stillframe.access.Guard;
import io.stillframe.access.NoteBackupDeletion;
import io.stillframe.access.NoteBackupPin;
import io.stillframe.disk.FailedReadException;
import io.stillframe.environment.Environment;
import io.stillframe.environment.Release;
import io.stillframe.gateway.OwnNode;
import io.stillframe.gateway.WatchedWrites;
import io.stillframe.gateway.cuts.Cuts;
import io.stillframe.governor.Governor;
import io.stillframe.meta.Admin;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.Join;
import io.stillframe.meta.Member;
import io.stillframe.meta.PeerWait;
import io.stillframe.meta.Roster;
import io.stillframe.meta.agent.RightsLease;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.range.MetaLease;
import io.stillframe.range.RangeListener;
import io.stillframe.range.Ranges;
import io.stillframe.range.olddisk.DiskAge;
import io.stillframe.repair.RepairDesk;
import io.stillframe.rpc.Hello;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.rpc.Self;
import io.stillframe.rpc.server.RequestWatcher;
import io.stillframe.rpc.server.RpcServer;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import io.stillframe.slow.Watch;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A whole node but for its Redis and HTTP ports. It takes its threads, clock, network and disk as arguments, so the
 * simulator runs the same wiring as production. It listens at once, and then loads its identity, joins a cluster if it
 * is in none, and opens its replicas.
 */
public final class Node implements Watch.Host, Self, OwnNode {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);

    private static final Duration INIT_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration INIT_PAUSE = Duration.ofMillis(50);

    /** The metadata group is off the data path, so a node that cannot find its leader counts as serving after this. */
    private static final Duration FIRST_CONTACT_TIMEOUT = Duration.ofSeconds(10);

    private final NodeConfig config;
    private final Guard guard;
    private final Watcher watcher;
    private final Loop loop;
    private final NodeFiles files;
    private final Cuts cuts;
    private final RpcServer server;
    private final RpcCaller caller;
    private final CompletableFuture<Enrolment> enrolment;
    private final CompletableFuture<Services> services = new CompletableFuture<>();
    private final CompletableFuture<Void> serving = new CompletableFuture<>();
    private final WatchedWrites watchedWrites = new WatchedWrites(this::historyTag);
    private volatile @Nullable RightsLease rights;
    private volatile @Nullable Identity identity;
    private volatile @Nullable Removal removal;
    private volatile @Nullable Replicas replicas;
    private volatile @Nullable JoinList joinList;
    private volatile @Nullable Readiness readiness;
    private volatile boolean stopping;

    /** Hears of the cluster on the control loop, before the node can lead, and of served requests on any thread. */
    record Watcher(Consumer<Cluster> onJoined, RequestWatcher requests) {}

    private Node(NodeConfig config, Guard guard, Watcher watcher) {
        this.guard = guard;
        this.watcher = watcher;
        this.config = config;
        Environment environment = config.environment();
        loop = environment.newLoop("control");
        files = new NodeFiles(config.disk(), environment.newWorkers("files", 1), loop);
        cuts = new Cuts(loop, environment.memory());
        server = new RpcServer(environment, this, guard, watcher.requests());
        loop.repeat(RpcServer.REVIEW_PERIOD, server::reviewBacklogs);
        caller = new RpcCaller(environment, loop, this);
        enrolment = files.load(Identity.blank(environment.newRandom(), config.address()))
                .thenApplyAsync(saved -> new Enrolment(config, loop, caller, files, saved), loop);
    }

    /** Returns once it listens, and goes on starting in the background. */
    public static Node start(NodeConfig config) {
        return start(config, Guard.withoutLog(), new Watcher(_ -> {}, RequestWatcher.NONE));
    }

    static Node start(NodeConfig config, Guard guard, Watcher watcher) {
        Node node = new Node(config, guard, watcher);
        node.listen();
        node.loop.execute(node::boot);
        return node;
    }

    /** Completes once the node has an id, has opened its replicas, and has looked for the metadata leader. */
    public CompletableFuture<Void> serving() {
        return serving.copy();
    }

    /** Completes, on the control loop, with what paces the node's background work. */
    public CompletableFuture<Governor> governor() {
        return services.thenApply(Services::governor);
    }

    /** Completes, on the control loop, with the cluster as the node's jobs see it. */
    public CompletableFuture<Cluster> cluster() {
        return services.thenApplyAsync(started -> started.agent().forJobs(), loop);
    }

    /** Null until the replicas are open. */
    public @Nullable Ranges ranges() {
        Replicas open = replicas;
        return open == null ? null : open.ranges();
    }

    @Override
    public Cuts cuts() {
        return cuts;
    }

    @Override
    public @Nullable Version latestAtHand(Key key) {
        Ranges ranges = ranges();
        return ranges == null || !ranges.readsAlone(key) ? null : ranges.latestAtHand(key);
    }

    @Override
    public CompletableFuture<List<Member>> members() {
        return services.thenApplyAsync(
                _ -> Objects.requireNonNull(replicas).roster().view().members(), loop);
    }

    @Override
    public List<Integer> followersOf(Key key) {
        Ranges ranges = ranges();
        Route route = ranges == null ? null : ranges.route(key);
        return route == null
                ? List.of()
                : route.range().voters().stream()
                        .filter(voter -> voter != nodeId())
                        .sorted()
                        .toList();
    }

    @Override
    public Hello.Support formats() {
        return files.formats();
    }

    @Override
    public boolean timeMayLag() {
        Ranges ranges = ranges();
        return ranges != null && ranges.timelines().clock().mayLag();
    }

    @Override
    public WatchedWrites watchedWrites() {
        return watchedWrites;
    }

    private int historyTag() {
        return services.state() == Future.State.SUCCESS
                ? services.resultNow().agent().branches().current().tag()
                : 0;
    }

    /** The least time that a write takes here, or {@link Long#MAX_VALUE} while the node does not know cluster time. */
    long clockUncertaintyNanos() {
        Ranges ranges = ranges();
        return ranges == null ? Long.MAX_VALUE : ranges.timelines().clock().uncertaintyNanos();
    }

    public Admin.Description describe() {
        String waitingFor = waitingFor();
        Ranges ranges = ranges();
        return new Admin.Description(
                nodeId(),
                identity == null ? null : clusterId(),
                waitingFor == null,
                waitingFor,
                awaitedNodes(),
                ranges != null && ranges.diskHangs());
    }

    /** Why the next node of a rolling restart should not be stopped yet, or null. Any thread may call this. */
    @Nullable
    String catchingUp() {
        Readiness started = readiness;
        return started == null ? "its data to open" : started.waitingFor();
    }

    /** Gives the node's leases away, so that stopping it stalls nobody. */
    public CompletableFuture<Void> handOver() {
        stopping = true;
        return services.isDone()
                ? services.thenComposeAsync(started -> started.agent().handOver(), loop)
                : CompletableFuture.completedFuture(null);
    }

    /** Stops everything but the store and the environment, which belong to the caller. Waits, so not for a loop. */
    public void close() {
        stopping = true;
        server.close();
        caller.close();
        Optional.ofNullable(removal).ifPresent(Removal::close);
        services.thenAcceptAsync(Services::close, loop);
        services.thenRunAsync(
                () -> {
                    Objects.requireNonNull(joinList).close();
                    Objects.requireNonNull(readiness).close();
                },
                loop);
        // Queued behind any opening that is under way, so that nothing opens after it.
        Futures.await(files.run(() -> this));
        Replicas open = replicas;
        if (open != null) {
            open.close();
        }
    }

    @Override
    public String clusterId() {
        Identity known = identity;
        return known == null || known.founding() == null
                ? NO_CLUSTER
                : known.founding().clusterId();
    }

    @Override
    public int nodeId() {
        Identity known = identity;
        return known == null ? RangeDescriptor.NO_NODE : known.nodeId();
    }

    @Override
    public long now() {
        Ranges ranges = ranges();
        return ranges == null ? 0 : ranges.now();
    }

    @Override
    public void onTimeHeard(long time) {
        RightsLease lease = rights;
        if (lease != null) {
            lease.onTimeHeard(time);
        }
    }

    @Override
    public long lostNanos() {
        Ranges ranges = ranges();
        return ranges == null ? 0 : ranges.timelines().clock().lostNanos();
    }

    private List<Integer> awaitedNodes() {
        return services.isDone() ? services.resultNow().awaitedNodes() : List.of();
    }

    private @Nullable String waitingFor() {
        JoinList list = joinList;
        if (!stopping && list != null && list.waitingFor() != null) {
            return list.waitingFor();
        }
        if (stopping || serving.isDone()) {
            return stopping ? "its stop" : null;
        }
        if (!awaitedNodes().isEmpty()) {
            return PeerWait.describe(awaitedNodes());
        }
        if (identity != null) {
            return Optional.ofNullable(removal)
                    .map(Removal::waitingFor)
                    .orElse(services.isDone() ? "the metadata leader" : "its data to open");
        }
        return enrolment.state() == Future.State.SUCCESS ? enrolment.resultNow().waitingFor() : "its disk";
    }

    private void listen() {
        server.onCall(Admin.Describe.class, Role.READ, _ -> CompletableFuture.completedFuture(describe()))
                .onCall(
                        NoteBackupDeletion.class,
                        Role.ADMIN,
                        loop,
                        _ -> CompletableFuture.completedFuture(new Call.Ok()))
                .onCall(NoteBackupPin.class, Role.ADMIN, loop, _ -> CompletableFuture.completedFuture(new Call.Ok()))
                .onCall(Admin.Init.class, Role.ADMIN, call -> init(false, call.nodes()))
                .onCall(Admin.InitForRestore.class, Role.ADMIN, call -> init(true, call.nodes()))
                .onCall(Enrolment.FormCluster.class, Role.NODE, call -> form(false, call.nodes()))
                .onCall(Enrolment.FormGatedCluster.class, Role.NODE, call -> form(true, call.nodes()))
                .onCall(
                        Enrolment.Probe.class,
                        Role.NODE,
                        probe -> enrolment.thenApplyAsync(it -> answer(it, probe), loop))
                .listen(config.listen());
    }

    private Enrolment.Standing answer(Enrolment started, Enrolment.Probe probe) {
        JoinList list = joinList;
        if (list != null && probe.join() != null) {
            list.onCallFromMember(probe.from());
        }
        return started.answer(probe);
    }

    private CompletableFuture<Admin.Formed> form(boolean gated, int nodes) {
        return enrolment.thenComposeAsync(it -> it.form(gated, nodes), loop);
    }

    private CompletableFuture<Admin.Formed> init(boolean gated, int nodes) {
        CompletableFuture<Admin.Formed> usable = enrolment
                .thenComposeAsync(it -> it.init(gated, nodes), loop)
                .thenCompose(formed -> serving.thenCompose(_ -> awaitLeaders())
                        .thenCompose(_ -> services.resultNow().agent().firstTimeline())
                        .thenApply(_ -> formed));
        return Futures.withTimeout(
                loop, usable, INIT_TIMEOUT, "waiting for the cluster to serve, which needs a majority of its nodes,");
    }

    private CompletableFuture<Long> awaitLeaders() {
        Cluster cluster = services.resultNow().agent();
        return Futures.retry(
                loop,
                INIT_TIMEOUT,
                INIT_PAUSE,
                Futures::isTransient,
                () -> cluster.callLeader(new Admin.ListSettings()).thenCompose(_ -> cluster.now()));
    }

    private void boot() {
        enrolment
                .thenCompose(Enrolment::enrolled)
                .thenCompose(this::openAsMember)
                .thenAccept(this::startServices)
                .exceptionally(failure -> {
                    failedToStart(Futures.unwrap(failure));
                    return null;
                });
    }

    private CompletableFuture<Replicas> openAsMember(NodeFiles.Saved saved) {
        identity = saved.identity();
        LOG.info("This is node {} of cluster {}", nodeId(), clusterId());
        if (saved.view() != null && saved.view().release() < Release.V0_7_1) {
            LOG.warn("This node works only with nodes of its own release, since {}", Release.STEP_SKIPPED);
        }
        Removal check = new Removal(config, loop, files, saved);
        removal = check;
        return check.awaitMembership(server).thenCompose(_ -> openReplicas(saved, check.roster()));
    }

    private CompletableFuture<Replicas> openReplicas(NodeFiles.Saved saved, Roster roster) {
        if (config.singleNode() && roster.nodes().size() > 1) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "this node's cluster has the nodes " + roster.nodes()
                            + "; start it with --join, and not with --single-node");
        }
        return files.run(() -> {
            if (stopping) {
                throw new StillframeException(ErrorCode.UNAVAILABLE, "the node is stopping");
            }
            Replicas open = Replicas.open(config, files, saved.identity(), roster, this, new RangeEvents());
            replicas = open;
            return open;
        });
    }

    private void startServices(Replicas open) {
        if (stopping) {
            return;
        }
        Services started = new Services(
                config, loop, files, server, caller, this, Objects.requireNonNull(removal), open, watcher.requests());
        if (config.singleNode()) {
            server.onCall(
                    Join.class,
                    Role.NODE,
                    _ -> Futures.failed(
                            ErrorCode.ERR,
                            config.address() + " runs with --single-node; to add nodes, restart it with --join"));
        }
        started.agent()
                .handle(
                        RepairDesk.AskOfWatchedWrites.class,
                        Role.NODE,
                        _ -> CompletableFuture.completedFuture(
                                new RepairDesk.EarlierWrites(watchedWrites.earlierOnesHaveEnded())));
        watcher.onJoined().accept(started.agent().forJobs());
        joinList = new JoinList(config, loop, caller, enrolment.resultNow().self(), open, started.agent());
        readiness = new Readiness(
                started.agent(),
                open.ranges(),
                open.links(),
                () -> started.diskUse().full(),
                open.identity().replicasToCreate());
        rights = started.agent().rights();
        guard.serveUsersWhile(rights);
        cuts.start(
                started.agent(),
                open.roster(),
                new NoteFile(files, config.disk()),
                open.ranges().timelines().clock()::now,
                config.environment().newRandom().nextLong());
        services.complete(started);
        Futures.withTimeout(loop, started.agent().firstNews(), FIRST_CONTACT_TIMEOUT, "finding the metadata leader")
                .whenComplete((_, _) -> {
                    LOG.info("Node {} is serving at {}", nodeId(), config.address());
                    // Not before, since users may have been revoked while the node was down.
                    started.agent().watchSettings(settings -> guard.setUsers(settings.users()));
                    serving.complete(null);
                });
    }

    private void failedToStart(Throwable cause) {
        if (stopping) {
            return;
        }
        if (Damage.explains(cause)) {
            config.listener().onUnusableDisk(String.valueOf(cause.getMessage()));
        } else if (FailedReadException.fileBehind(cause) != null) {
            // As under a request: the next start reads that file again, and sets the data aside if it still cannot.
            config.environment().halt(cause);
        } else if (cause instanceof StillframeException refusal) {
            config.listener().onCannotRun(refusal.getMessage());
        } else {
            LOG.error("The node could not start", cause);
            config.listener().onCannotRun("the node could not start: " + Futures.messageOf(cause));
        }
    }

    /** Takes events from the range loop, which may come before the services have started. */
    private final class RangeEvents implements RangeListener {

        @Override
        public boolean hasSavedTimelines() {
            return !files.timelinesAtStart().timelines().isEmpty();
        }

        @Override
        public void onMetaLease(MetaLease lease) {
            // The task is run by the loop itself, so that a failure in it stops the node and is not lost in a future.
            services.thenAccept(started -> loop.execute(() -> started.agent().lead(lease)));
        }

        @Override
        public void onRangeChanged(long rangeId) {
            if (services.isDone()) {
                services.resultNow().agent().onRangeChanged();
            }
        }

        @Override
        public void onVouchedFor() {
            files.run(() -> {
                if (Objects.requireNonNull(replicas).diskAge() != DiskAge.CURRENT) {
                    config.disk().claim();
                }
                return this;
            });
        }

        @Override
        public void onLogDurable(long position) {
            config.disk().noteLogPosition(position);
        }

        @Override
        public void onStaleDisk(String evidence) {
            config.listener().onUnusableDisk(evidence);
        }
    }
}
