package io.stillframe.meta.leader;

import io.stillframe.environment.Feature;
import io.stillframe.history.Branch;
import io.stillframe.history.Branches;
import io.stillframe.meta.Admin;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.ClusterView;
import io.stillframe.meta.Founding;
import io.stillframe.meta.Join;
import io.stillframe.meta.Loss;
import io.stillframe.meta.NodeStatus;
import io.stillframe.meta.Setting;
import io.stillframe.meta.Settings;
import io.stillframe.meta.calls.ClockCalls;
import io.stillframe.meta.calls.Internal;
import io.stillframe.meta.calls.RouteChain;
import io.stillframe.meta.placement.Directory;
import io.stillframe.meta.placement.Holdings;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FindBirth;
import io.stillframe.protocol.FindSuccessor;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Locate;
import io.stillframe.protocol.Route;
import io.stillframe.range.Ranges;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The calls that the metadata leader answers, from nodes and from operators. */
public final class LeaderCalls {
    private static final Duration NUDGE_TIMEOUT = Duration.ofSeconds(1);
    private static final long LIST_GAP_NANOS_PER_REPLICA = 400_000;

    /** Goes only from one of the leader's loops to the other. */
    record ChangeSettings(UnaryOperator<Settings> change) implements Call<Call.Ok> {}

    record NoteBranches(List<Branch> branches) implements Call<Call.Ok> {}

    record NoteFence(FindSuccessor.@Nullable Reply notice) implements Call<Call.Ok> {}

    private final Cluster cluster;
    private final Leader leader;
    private final Founding founding;
    private final Ranges ranges;
    private final Directory directory;
    private final AddressClaims claims;
    private final UserCommands users;
    private final boolean singleNode;
    private final Map<Integer, Long> nextListNanos = new HashMap<>();

    public LeaderCalls(
            Cluster cluster, Leader leader, Founding founding, Ranges ranges, RpcCaller caller, boolean singleNode) {
        this.singleNode = singleNode;
        this.cluster = cluster;
        this.leader = leader;
        this.founding = founding;
        this.ranges = ranges;
        this.directory = leader.catalog.directory();
        this.users = new UserCommands(cluster.loop(), leader, this::nudgeAll);
        this.claims = new AddressClaims(leader.members, caller);
    }

    /** Makes a node accept the calls that come from outside the cluster. */
    public static void forward(Cluster cluster) {
        cluster.forwardToLeader(Join.class, Role.NODE);
        cluster.forwardToLeader(Admin.ListNodes.class, Role.READ);
        cluster.forwardToLeader(Admin.ListRanges.class, Role.READ);
        cluster.forwardToLeader(Admin.ListUnsettled.class, Role.READ);
        cluster.forwardToLeader(Admin.DrainNode.class, Role.ADMIN);
        cluster.forwardToLeader(Admin.RemoveNode.class, Role.ADMIN);
        cluster.forwardToLeader(Admin.SplitRanges.class, Role.ADMIN);
        cluster.forwardToLeader(Admin.SpreadRanges.class, Role.ADMIN);
        cluster.forwardToLeader(Admin.MoveLease.class, Role.ADMIN);
        cluster.forwardToLeader(Admin.ListSettings.class, Role.ADMIN);
        cluster.forwardToLeader(Admin.SetSetting.class, Role.ADMIN);
        UserCommands.forward(cluster);
        cluster.handle(
                FindSuccessor.class,
                Role.READ,
                _ -> CompletableFuture.completedFuture(
                        Objects.requireNonNullElse(cluster.settings().fence(), FindSuccessor.Reply.OPEN)));
        cluster.handle(
                FindBirth.class,
                Role.READ,
                _ -> CompletableFuture.completedFuture(
                        new FindBirth.Reply(cluster.branches().bornBy(Long.MAX_VALUE))));
        // The boundary is checked apart from the merge, which may be sent twice and must then succeed.
        cluster.handle(
                Admin.MergeRanges.class,
                Role.ADMIN,
                merge -> requireBoundary(merge, cluster::callLeader).thenCompose(_ -> cluster.callLeader(merge)));
    }

    static CompletableFuture<Void> requireBoundary(
            Admin.MergeRanges merge, Function<Locate, CompletableFuture<Locate.Reply>> directory) {
        return directory
                .apply(new Locate(merge.key(), 1))
                .thenCompose(found -> startsRange(merge.key(), found)
                        ? CompletableFuture.allOf()
                        : Futures.failed(
                                ErrorCode.ERR,
                                "there is no boundary at " + merge.key() + "; see `stillframe range list`"));
    }

    private static boolean startsRange(Key key, Locate.Reply found) {
        return !key.isEmpty()
                && found.routes().stream()
                        .anyMatch(route -> route.range().span().start().equals(key));
    }

    public void register() {
        users.register();
        leader.upgrade.serve(leader, this::nudgeAll);
        leader.handle(Internal.Report.class, report -> claims.check(report).thenApply(_ -> hear(report)));
        answer(
                Internal.CheckReplicas.class,
                call -> leader.catalog.newerThan(
                        call.node(),
                        call.replicas(),
                        voter -> leader.members.isHeardSinceReturnOf(call.node(), voter)));
        leader.handle(
                Internal.TakeRangeId.class, _ -> leader.catalog.newRangeId().thenApply(Internal.RangeId::new));
        answer(Locate.class, this::locate);
        leader.handle(Join.class, call -> claims.check(call).thenApply(_ -> join(call)));
        leader.handle(Admin.GetStatus.class, _ -> leader.jobReports.fetch().thenApply(this::status));
        answer(Admin.ListNodes.class, _ -> new Admin.Nodes(leader.nodes()));
        handleOnceLoaded(
                Admin.ListRanges.class,
                call -> CompletableFuture.completedFuture(leader.rangeCommands.list(call.from())));
        leader.handle(
                Admin.ListUnsettled.class, _ -> leader.unsettled.freshPeriods().thenApply(Admin.Unsettled::new));
        answer(ClockCalls.NoteUnsettled.class, call -> {
            leader.unsettled.note(call.seen());
            return new Call.Ok();
        });
        answer(Admin.ListSettings.class, _ -> listSettings());
        answerOnFreshReports(Internal.AskRedundancy.class, call -> leader.nodeCommands.redundancy(call.askerId()));
        answerOnFreshReports(Admin.DrainNode.class, call -> leader.nodeCommands.drain(call.id(), call.undo()));
        answerOnFreshReports(Admin.RemoveNode.class, call -> {
            leader.nodeCommands.remove(call.id());
            return new Call.Ok();
        });
        answer(Loss.RemoveBanned.class, call -> {
            call.nodes().stream()
                    .filter(id -> leader.members.get(id).state() != NodeStatus.State.REMOVED)
                    .forEach(id -> leader.members.setState(id, NodeStatus.State.REMOVED));
            return new Call.Ok();
        });
        leader.handle(Admin.SetSetting.class, this::set);
        leader.handle(ChangeSettings.class, this::change);
        leader.handle(NoteBranches.class, this::note);
        leader.handle(NoteFence.class, call -> changeAndTell(leader.settings().withFence(call.notice())));
        leader.handle(Admin.SplitRanges.class, call -> leader.rangeCommands.split(call.keys()));
        leader.handle(
                Admin.SpreadRanges.class,
                call -> leader.rangeCommands.spread(call.keys()).thenApply(_ -> new Call.Ok()));
        handleOnceLoaded(Admin.MergeRanges.class, call -> leader.rangeCommands.merge(call.key()));
        handleOnceLoaded(Admin.MoveLease.class, call -> leader.rangeCommands.moveLease(call.key(), call.to()));
    }

    /** Has every live node report now. Completes when they have, or have had their chance. */
    public CompletableFuture<Void> nudgeAll() {
        Internal.Nudge nudge = new Internal.Nudge(leader.members.get(cluster.nodeId()), leader.term());
        return CompletableFuture.allOf(leader.members.all().stream()
                .filter(member -> leader.isLive(member.id()))
                .map(member -> cluster.call(member.id(), nudge, NUDGE_TIMEOUT).exceptionally(_ -> new Call.Ok()))
                .toArray(CompletableFuture[]::new));
    }

    private <R, C extends Call<R>> void answer(Class<C> type, Function<C, R> handler) {
        leader.handle(type, call -> CompletableFuture.completedFuture(handler.apply(call)));
    }

    private <R, C extends Call<R>> void answerOnFreshReports(Class<C> type, Function<C, R> handler) {
        handleOnceLoaded(type, call -> nudgeAll().thenApply(_ -> handler.apply(call)));
    }

    /** For a call that must see all that an earlier leader has answered. */
    private <R, C extends Call<R>> void handleOnceLoaded(Class<C> type, Function<C, CompletableFuture<R>> handler) {
        leader.handle(type, call -> leader.catalog.loaded().thenCompose(_ -> handler.apply(call)));
    }

    private Join.Joined join(Join call) {
        leader.upgrade.admit(call.release());
        return new Join.Joined(leader.members.join(call).id(), founding, view(0, 0));
    }

    private Internal.News hear(Internal.Report report) {
        if (leader.members.get(report.node()).state() == NodeStatus.State.REPLACED) {
            leader.upgrade.admit(report.figures().release());
        }
        leader.members.hear(report);
        users.hear(report);
        leader.upgrade.hear(report);
        ranges.observe(report.clock());
        leader.fitness.hear(report, leader.catalog.hear(report.ranges()));

        return new Internal.News(
                leader.term(),
                ranges.now(),
                leader.durableGcThreshold(),
                view(report.membersVersion(), report.settingsVersion()),
                expectedReplicas(report),
                leader.catalog.survey.heardThrough(report.ranges()));
    }

    /** While ranges split or move, every report differs from the directory. A node with many is then told only now and then. */
    private @Nullable List<Long> expectedReplicas(Internal.Report report) {
        Holdings expected = directory.holdings(report.node());
        long nowNanos = cluster.loop().nanoTime();
        if (expected.digest() == report.replicaDigest()
                || nowNanos - nextListNanos.getOrDefault(report.node(), nowNanos) < 0) {
            return null;
        }
        nextListNanos.put(report.node(), nowNanos + expected.rangeIds().size() * LIST_GAP_NANOS_PER_REPLICA);
        return List.copyOf(expected.rangeIds());
    }

    /** For a node that has these versions. It ignores settings that are no newer than its own, which can be large. */
    private ClusterView view(long membersVersion, long settingsVersion) {
        return new ClusterView(
                leader.settings().version() > settingsVersion ? leader.settings() : Settings.DEFAULTS,
                leader.members.changedAfter(membersVersion),
                directory.metaGroup().voters(),
                leader.upgrade.reached());
    }

    private Locate.Reply locate(Locate call) {
        List<Route> routes = RouteChain.from(call.key(), call.limit(), directory::route);
        return new Locate.Reply(routes, Map.of());
    }

    private Admin.Status status(JobLeader.Report jobs) {
        List<NodeStatus> nodes = leader.nodes();
        NodeCommands.Shortfall shortfall =
                leader.nodeCommands.shortfall(singleNode ? 1 : leader.settings().get(Setting.REPLICATION_FACTOR));
        return new Admin.Status(
                founding.clusterId(),
                jobs.role(),
                cluster.nodeId(),
                directory.metaGroup().voters().stream().sorted().toList(),
                directory.size(),
                shortfall.underReplicated(),
                shortfall.unavailable(),
                shortfall.unknown(),
                jobs.gcThreshold(),
                nodes,
                jobs.protections(),
                jobs.backupLagSeconds(),
                jobs.unprovedSeconds(),
                Stream.of(
                                leader.nodeCommands.warnings(nodes),
                                leader.nodeCommands.remedy(shortfall),
                                leader.upgrade.warnings(),
                                leader.warnings(),
                                jobs.warnings())
                        .flatMap(List::stream)
                        .toList());
    }

    private Admin.SettingList listSettings() {
        return new Admin.SettingList(Setting.all().stream()
                .map(setting -> setting.describe(leader.settings().text(setting)))
                .toList());
    }

    private CompletableFuture<Call.Ok> note(NoteBranches call) {
        Branches known = new Branches(cluster.clusterId(), leader.settings().branches());
        return changeAndTell(leader.settings().with(known.with(call.branches())));
    }

    /** It tells the nodes even if nothing changes, since an earlier leader may not have got that far. */
    private CompletableFuture<Call.Ok> changeAndTell(Settings next) {
        return leader.change(next).thenCompose(_ -> nudgeAll()).thenApply(_ -> new Call.Ok());
    }

    /** With no change to make, an earlier attempt's may still be on its way to the log. */
    private CompletableFuture<Call.Ok> change(ChangeSettings call) {
        Settings next = call.change().apply(leader.settings());
        CompletableFuture<Void> durable = next.equals(leader.settings())
                ? leader.rows.settled()
                : leader.change(next).thenCompose(_ -> nudgeAll());
        return durable.thenApply(_ -> new Call.Ok());
    }

    private CompletableFuture<Admin.SettingInfo> set(Admin.SetSetting call) {
        leader.requireNoSwitchover();
        if (Setting.named(call.name()) == Setting.RANGE_AUTO_SIZE && !cluster.has(Feature.GROWING_RANGES)) {
            throw Feature.GROWING_RANGES.refusal();
        }
        if (Setting.named(call.name()) == Setting.LEAD_ZONES) {
            if (!cluster.has(Feature.LEAD_ZONES)) {
                throw Feature.LEAD_ZONES.refusal();
            }
            leader.nodeCommands.requireZones(
                    leader.settings().with(call.name(), call.value()).get(Setting.LEAD_ZONES));
        }
        return leader.set(call.name(), call.value())
                .thenCompose(_ -> nudgeAll())
                .thenApply(_ -> Setting.named(call.name()).describe(call.value()));
    }
}
