package io.stillframe.backup.switchover;

import io.stillframe.backup.api.ChangeCalls;
import io.stillframe.backup.jobs.JobCoordinator;
import io.stillframe.backup.jobs.ledger.ClusterFence;
import io.stillframe.backup.jobs.run.RestoreRanges;
import io.stillframe.backup.jobs.state.SavedSchedules;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.restore.Fence;
import io.stillframe.backup.switchover.SwitchoverCalls.BeginPass;
import io.stillframe.backup.switchover.SwitchoverCalls.CheckCollections;
import io.stillframe.backup.switchover.SwitchoverCalls.CommitMove;
import io.stillframe.backup.switchover.SwitchoverCalls.DescribeSite;
import io.stillframe.backup.switchover.SwitchoverCalls.EndRelay;
import io.stillframe.backup.switchover.SwitchoverCalls.FollowSuccessor;
import io.stillframe.backup.switchover.SwitchoverCalls.HoldSwitchover;
import io.stillframe.backup.switchover.SwitchoverCalls.KeepRelayed;
import io.stillframe.backup.switchover.SwitchoverCalls.LoadRelayed;
import io.stillframe.backup.switchover.SwitchoverCalls.MatchRanges;
import io.stillframe.backup.switchover.SwitchoverCalls.OpenStandby;
import io.stillframe.backup.switchover.SwitchoverCalls.PauseSource;
import io.stillframe.backup.switchover.SwitchoverCalls.Paused;
import io.stillframe.backup.switchover.SwitchoverCalls.ResumeSource;
import io.stillframe.backup.switchover.SwitchoverCalls.SaveLastWrites;
import io.stillframe.backup.switchover.SwitchoverCalls.Site;
import io.stillframe.backup.switchover.SwitchoverCalls.TakeOverSchedules;
import io.stillframe.backup.switchover.SwitchoverCalls.WarmStandby;
import io.stillframe.environment.Feature;
import io.stillframe.history.Birth;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.NodeStatus;
import io.stillframe.net.Addresses;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.FindSuccessor;
import io.stillframe.protocol.FindSuccessor.Successor;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Locate;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** A cluster's part in switchovers, in either role. */
public final class SwitchoverService {
    private static final Duration TICK = Duration.ofMillis(100);
    private static final Duration LOCATE_TIMEOUT = Duration.ofSeconds(2);
    private static final int ROUTES_AT_ONCE = 128;

    /** A refusal names them all, and must stay readable. */
    private static final int ADDRESSES_MAX = 9;

    private final Term term;
    private final JobCoordinator coordinator;
    private final ClusterFence fence;
    private final Departures departures;
    private final Arrivals arrivals;

    private SwitchoverService(Term term, JobCoordinator coordinator, SavedSchedules schedules) {
        this.term = term;
        this.coordinator = coordinator;
        fence = coordinator.ledger().clusterFence();
        arrivals = new Arrivals(term, coordinator, schedules);
        departures = new Departures(term, coordinator, schedules, arrivals::owed);
    }

    /** Makes a node take the calls. The sender routes a request to its range's leader. */
    public static void serve(Cluster cluster, Function<Request, CompletableFuture<Response>> sender) {
        cluster.forwardToLeader(DescribeSite.class, Role.ADMIN);
        cluster.forwardToLeader(CheckCollections.class, Role.ADMIN);
        cluster.forwardToLeader(MatchRanges.class, Role.ADMIN);
        cluster.forwardToLeader(WarmStandby.class, Role.ADMIN);
        cluster.forwardToLeader(BeginPass.class, Role.ADMIN);
        cluster.forwardToLeader(HoldSwitchover.class, Role.ADMIN);
        cluster.forwardToLeader(EndRelay.class, Role.ADMIN);
        cluster.forwardToLeader(PauseSource.class, Role.ADMIN);
        cluster.forwardToLeader(KeepRelayed.class, Role.ADMIN);
        cluster.forwardToLeader(ResumeSource.class, Role.ADMIN);
        cluster.forwardToLeader(CommitMove.class, Role.ADMIN);
        cluster.forwardToLeader(OpenStandby.class, Role.ADMIN);
        cluster.forwardToLeader(SaveLastWrites.class, Role.ADMIN);
        cluster.forwardToLeader(TakeOverSchedules.class, Role.ADMIN);
        cluster.forwardToLeader(FollowSuccessor.class, Role.ADMIN);
        cluster.handle(
                LoadRelayed.class,
                Role.ADMIN,
                call -> load(cluster, new Fence(sender, call.token()), ChangeCalls.Page.unpack(call.cargo()))
                        .thenApply(_ -> new Call.Ok()));
    }

    /** Answers them until the term ends. */
    public static void lead(Term term, JobCoordinator coordinator, SavedSchedules schedules) {
        SwitchoverService service = new SwitchoverService(term, coordinator, schedules);
        term.leader().handle(DescribeSite.class, _ -> service.describe());
        service.departures.open();
        service.arrivals.open();
        new Warming(term, coordinator.relays()).open();
        term.repeatWithTime(TICK, service::tick);
    }

    /** Prepares the messages that a pause waits for. It takes a while. */
    public static void rehearse() {
        Stream.of(
                        PauseSource.class,
                        Paused.class,
                        KeepRelayed.class,
                        CommitMove.class,
                        OpenStandby.class,
                        Birth.class,
                        FindSuccessor.Reply.class)
                .forEach(Json::prepare);
    }

    /** No pause outlasts its purpose, whoever has died. */
    private void tick() {
        departures.tick();
        arrivals.tick();
        if (fence.isPaused() && !departures.holdsPause() && !arrivals.holdsPause()) {
            fence.resume(term.leader().changes());
        }
    }

    private CompletableFuture<Site> describe() {
        if (!term.cluster().has(Feature.SWITCHOVER)) {
            throw Feature.SWITCHOVER.refusal();
        }
        term.requireTime();
        if (departures.holdsPause()) {
            // It is another command's, most likely one that has died, and soon ends one way or the other.
            return Futures.delay(term.cluster().loop(), TICK.multipliedBy(2)).thenCompose(_ -> describe());
        }
        return departures.estate().thenApply(estate -> {
            List<NodeStatus> live =
                    term.leader().nodes().stream().filter(NodeStatus::live).toList();
            List<String> addresses =
                    live.stream().map(NodeStatus::addr).limit(ADDRESSES_MAX).toList();
            return new Site(
                    new Successor(
                            term.cluster().clusterId(),
                            addresses,
                            addresses.stream()
                                    .map(SwitchoverService::redisAddressOf)
                                    .toList()),
                    term.time(),
                    fence.token(),
                    fence.closedFor(),
                    departures.committed(),
                    coordinator.relays().standing(),
                    arrivals.birth(),
                    departures.objection(),
                    live.stream().anyMatch(node -> node.disk().nearlyFull()),
                    live.stream().mapToLong(NodeStatus::requestsPerSecond).sum(),
                    RestoreRanges.startsIn(term.leader()).pack(),
                    estate,
                    term.cluster().has(Feature.COLLECTION_CHECKS),
                    arrivals.holdsPause());
        });
    }

    /** A node's Redis port is the one after its native port. */
    private static String redisAddressOf(String address) {
        int colon = address.lastIndexOf(':');
        return address.substring(0, colon + 1) + (Addresses.parse(address).getPort() + 1);
    }

    /** Loads all ranges side by side. The routes only share the rows out. */
    private static CompletableFuture<Void> load(Cluster cluster, Fence fence, List<Version> rows) {
        if (rows.isEmpty()) {
            return CompletableFuture.allOf();
        }
        return cluster.call(cluster.nodeId(), new Locate(rows.getFirst().key(), ROUTES_AT_ONCE), LOCATE_TIMEOUT)
                .thenCompose(located -> {
                    List<CompletableFuture<Void>> loads = new ArrayList<>();
                    int end = 0;
                    for (Route route : located.routes()) {
                        int start = end;
                        while (end < rows.size()
                                && route.range().span().endsAfter(rows.get(end).key())) {
                            end++;
                        }
                        loads.add(fence.load(rows.subList(start, end)));
                    }
                    loads.add(end == 0 ? fence.load(rows) : load(cluster, fence, rows.subList(end, rows.size())));
                    return CompletableFuture.allOf(loads.toArray(CompletableFuture[]::new));
                });
    }
}
