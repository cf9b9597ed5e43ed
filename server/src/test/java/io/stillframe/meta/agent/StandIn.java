package io.stillframe.meta.agent;

import io.stillframe.backup.work.WorkHost;
import io.stillframe.backup.work.Worker;
import io.stillframe.environment.Environment;
import io.stillframe.environment.Feature;
import io.stillframe.environment.Release;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.DiskUse;
import io.stillframe.meta.Join;
import io.stillframe.meta.NodeStatus;
import io.stillframe.meta.Roster;
import io.stillframe.meta.calls.Internal;
import io.stillframe.meta.calls.ReportPeriod;
import io.stillframe.meta.placement.Holdings;
import io.stillframe.meta.placement.RangeFigures;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import io.stillframe.range.ApplyDelays;
import io.stillframe.range.RangeChange;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.rpc.Self;
import io.stillframe.rpc.server.RpcServer;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * A node without data, for {@link MetadataBenchmark}. It finds the metadata leader and reports over real connections, by
 * the product's own classes. It answers a split at once, and refuses every move.
 */
final class StandIn implements Self {
    private static final Duration TICK = Duration.ofMillis(50);
    private static final DiskUse DISK = new DiskUse(4L << 40, 2L << 40);

    /** The same on the wire as the question that begins a round of continuous backup. */
    record FindChanges(long from, long to) implements Call<Changed> {}

    record Changed(List<Span> spans, long leaseSum) {}

    private final Join.Joined joined;
    private final String address;
    private final Loop loop;
    private final Roster roster;
    private final AtomicLongArray digests;
    private final RandomGenerator random;
    private final RpcCaller caller;
    private final RpcServer server;
    private final LeaderLink link;
    private final RangeNews news;
    private final Briefings briefings;
    private final Environment environment;
    private final List<Long> led = new ArrayList<>();
    private boolean reporting;
    private long dueNanos;
    private long reports;
    private long term;
    private long heardThrough;

    /** Stand-ins of one loop share its roster, and all share the digests of their replicas. */
    StandIn(
            Environment environment,
            Loop loop,
            Roster roster,
            AtomicLongArray digests,
            Join.Joined joined,
            String address,
            Worker.Factory exports) {
        this.environment = environment;
        this.joined = joined;
        this.address = address;
        this.loop = loop;
        this.roster = roster;
        this.digests = digests;
        random = environment.newRandom();
        caller = new RpcCaller(environment, loop, this);
        link = new LeaderLink(asCluster(), caller, roster, () -> null, random);
        news = new RangeNews(nodeId(), random.nextLong());
        briefings = new Briefings(asCluster(), roster, link, news);
        dueNanos = loop.nanoTime();
        server = new RpcServer(environment, this);
        new WorkHost(asCluster(), exports);
        server.onCall(Internal.Nudge.class, Role.NODE, loop, this::onNudge)
                .onCall(Internal.ChangeRange.class, Role.NODE, loop, this::change)
                .onCall(FindChanges.class, Role.NODE, loop, _ -> allChanged())
                .listen(address);
        loop.repeat(TICK, this::tick);
    }

    @Override
    public String clusterId() {
        return joined.founding().clusterId();
    }

    @Override
    public int nodeId() {
        return joined.nodeId();
    }

    @Override
    public long now() {
        return 0;
    }

    void lead(List<RangeDescriptor> ranges) {
        loop.execute(() -> ranges.forEach(this::add));
    }

    /** From now on, the load of some ranges changes by enough to be news. */
    void varyLoad(int rangesPerSecond) {
        loop.repeat(
                Duration.ofSeconds(1).dividedBy(rangesPerSecond),
                () -> tell(
                        news.lastOf(led.get(random.nextInt(led.size()))).route().range()));
    }

    /** A real node still believes that it has these keys, so its leases make up the sum. */
    private CompletableFuture<Changed> allChanged() {
        return CompletableFuture.completedFuture(new Changed(
                led.stream().map(id -> news.lastOf(id).route().range().span()).toList(), 0));
    }

    private Route add(RangeDescriptor range) {
        led.add(range.id());
        range.voters().forEach(voter -> digests.addAndGet(voter, Holdings.digestOf(range.id())));
        return tell(range);
    }

    private Route tell(RangeDescriptor range) {
        Route route = new Route(range, nodeId(), 1);
        news.add(new Internal.RangeReport(
                route, new RangeFigures(List.of(), 400L << 20, random.nextInt(40), null, false), List.of()));
        return route;
    }

    private CompletableFuture<Internal.Routes> change(Internal.ChangeRange call) {
        if (!(call.change() instanceof RangeChange.Split(Key key, long rightId, boolean pinned))) {
            return Futures.failed(ErrorCode.ERR, "a stand-in moves nothing");
        }
        RangeDescriptor whole = news.lastOf(call.rangeId()).route().range();
        if (!whole.span().contains(key)) {
            return Futures.failed(ErrorCode.UNAVAILABLE, "the range has split already");
        }
        dueNanos = loop.nanoTime();
        return CompletableFuture.completedFuture(new Internal.Routes(List.of(
                tell(half(whole, whole.id(), whole.span().withEnd(key), whole.pinned())),
                add(half(whole, rightId, whole.span().withStart(key), pinned)))));
    }

    private static RangeDescriptor half(RangeDescriptor whole, long id, Span span, boolean pinned) {
        return new RangeDescriptor(id, whole.generation() + 1, span, whole.voters(), List.of(), pinned);
    }

    private CompletableFuture<Call.Ok> onNudge(Internal.Nudge nudge) {
        link.found(nudge.leader().id(), nudge.term());
        dueNanos = loop.nanoTime();
        tick();
        return CompletableFuture.completedFuture(new Call.Ok());
    }

    private void tick() {
        link.tick();
        briefings.tick();
        if (!reporting && link.hasLeader() && (heardThrough < news.latest() || loop.nanoTime() - dueNanos >= 0)) {
            report();
        }
    }

    private void report() {
        long periodNanos = ReportPeriod.nanos(roster.size());
        reporting = true;
        dueNanos = loop.nanoTime() + periodNanos;
        Internal.ReportRanges ranges = news.after(heardThrough, RangeNews.pageSize(environment, roster.size()));
        // Until it has ranges it takes no leases, so that the metadata group stays on the real nodes.
        Internal.NodeFigures figures = new Internal.NodeFigures(
                0,
                0,
                0,
                NodeStatus.Exports.NONE,
                DISK,
                !led.isEmpty(),
                Release.CURRENT,
                List.of(),
                ApplyDelays.NONE,
                null,
                null,
                null);
        Internal.Condition condition =
                new Internal.Condition(ranges.run(), ++reports, false, ranges.unled(), Set.of(), false, Set.of());
        Internal.Report report = new Internal.Report(
                nodeId(),
                address,
                "",
                System.currentTimeMillis() * 1_000_000,
                roster.membersVersion(),
                roster.settings().version(),
                figures,
                digests.get(nodeId()),
                ranges.changed(),
                condition,
                ranges.stretch());
        link.call(report, Duration.ofNanos(2 * periodNanos)).whenComplete((answer, failure) -> {
            reporting = false;
            if (failure != null) {
                link.doubt();
                return;
            }
            heardThrough = Objects.requireNonNullElse(
                    answer.heardThrough(),
                    answer.term() == term ? ranges.stretch().through() : 0L);
            term = answer.term();
            roster.update(answer.view());
        });
    }

    /** Stand-ins do not call each other, since their one process would run out of open files. */
    private CompletableFuture<?> call(int node, Call<?> call, Duration timeout) {
        return roster.metaVoters().stream().anyMatch(voter -> voter.id() == node)
                ? caller.call(node, roster.addressOf(node), call, timeout)
                : Futures.failed(ErrorCode.UNAVAILABLE, "node " + node + " is a stand-in");
    }

    @SuppressWarnings("unchecked")
    private Cluster asCluster() {
        return (Cluster) Proxy.newProxyInstance(
                Cluster.class.getClassLoader(),
                new Class<?>[] {Cluster.class},
                (_, method, with) -> switch (method.getName()) {
                    case "nodeId" -> nodeId();
                    case "loop" -> loop;
                    case "tuning" -> environment;
                    case "has" -> roster.has((Feature) with[0]);
                    case "handle" ->
                        server.onCall((Class<Call<Object>>) with[0], (Role) with[1], loop, (Function<
                                        Call<Object>, CompletableFuture<Object>>)
                                with[2]);
                    case "call" -> call((int) with[0], (Call<?>) with[1], (Duration) with[2]);
                    default -> throw new UnsupportedOperationException(method.getName());
                });
    }
}
