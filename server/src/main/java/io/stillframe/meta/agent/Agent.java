package io.stillframe.meta.agent;

import io.stillframe.access.AuditLog;
import io.stillframe.environment.Feature;
import io.stillframe.environment.Release;
import io.stillframe.environment.Tuning;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.Member;
import io.stillframe.meta.MetaLeader;
import io.stillframe.meta.NodeStatus;
import io.stillframe.meta.Roster;
import io.stillframe.meta.Setting;
import io.stillframe.meta.Settings;
import io.stillframe.meta.calls.Handlers;
import io.stillframe.meta.calls.Internal;
import io.stillframe.meta.leader.DirectoryStore;
import io.stillframe.meta.leader.Leader;
import io.stillframe.meta.leader.LeaderCalls;
import io.stillframe.meta.leader.LeaderDirectives;
import io.stillframe.meta.leader.RangeSurvey;
import io.stillframe.meta.time.ClusterTime;
import io.stillframe.meta.time.Timekeeper;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Directive;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FailureKind;
import io.stillframe.protocol.FindLeaders;
import io.stillframe.protocol.FindNodes;
import io.stillframe.protocol.Locate;
import io.stillframe.protocol.Now;
import io.stillframe.protocol.NowIn;
import io.stillframe.range.MetaLease;
import io.stillframe.range.Ranges;
import io.stillframe.range.health.Reluctance;
import io.stillframe.range.health.Ruling;
import io.stillframe.rpc.CallAttempts;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's part in the metadata: it reports, follows the settings, answers lookups, and leads when it is its turn. */
public final class Agent implements Cluster, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Agent.class);

    private static final Duration INTRODUCTION_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration TICK = Duration.ofMillis(50);

    /** In a larger cluster the metadata leader finds "now" for all, or every node would connect to every other. */
    private static final int NODES_FOR_SHARED_TIME = 16;

    private static final Duration SHARED_TIME_TIMEOUT = Duration.ofSeconds(3);

    private final AgentConfig config;
    private final Roster roster;
    private final Ranges ranges;
    private final Handlers handlers = new Handlers();
    private final LeaderLink link;
    private final Reporter reporter;
    private final RightsLease rightsLease;
    private final ClusterTime time;
    private final Timekeeper timekeeper;
    private final List<Consumer<Settings>> settingsListeners = new ArrayList<>();
    private final JobCluster jobs;
    private final List<Supplier<List<String>>> warningSources = new ArrayList<>();
    private final CompletableFuture<Void> firstNews = new CompletableFuture<>();
    private final Loop.Timer ticker;
    private final UpgradeDesk upgradeDesk;
    private RangeSurvey survey = new RangeSurvey();
    private @Nullable Leader leader;
    private boolean stopping;
    private Ruling ruling = Ruling.FIT;
    private boolean unfit;
    private boolean refusingLeases;

    /** Call it on the control loop. */
    public Agent(AgentConfig config) {
        this.config = config;
        roster = config.roster();
        ranges = config.ranges();
        jobs = new JobCluster(this, config.jobsLoop(), config.server(), config.jobsCaller());
        link = new LeaderLink(this, config.caller(), roster, () -> leader, config.random());
        reporter = new Reporter(config, this, link, this::figures, this::isHalting, this::hear);
        upgradeDesk = new UpgradeDesk(this, config, reporter::reportNow);
        rightsLease = new RightsLease(
                this,
                roster,
                link,
                config.host(),
                ranges.timelines().clock(),
                heard -> changeRoster(() -> roster.update(heard)));
        time = new ClusterTime(this, roster::nodes);
        timekeeper = new Timekeeper(
                this,
                roster,
                ranges.timelines(),
                config.host(),
                config.random(),
                config.founding().release(),
                config.release());
        new LostNodes(this, config).register();
        answerPeers();
        answerLookups(new RouteFinder(this, ranges, roster, link));
        LeaderCalls.forward(this);
        config.server().directives().relayBy(new DirectiveRelay(this));
        new WaitCalls(this, roster, link).register(config.host(), timekeeper, this::warnings);
        watchSettings(settings -> {
            config.store()
                    .setRetentionNanos(settings.get(Setting.HISTORY_RETENTION).toNanos());
            ranges.setTransferRate(settings.get(Setting.TRANSFER_RATE));
            ranges.timelines().clock().setTags(tags());
        });
        ticker = loop().repeat(TICK, this::tick);
    }

    /** Starts a term as the metadata leader. */
    public void lead(MetaLease lease) {
        if (!lease.ended().isDone()) {
            DirectoryStore catalog = new DirectoryStore(lease, loop(), survey);
            catalog.open(config.founding(), () -> lead(lease, catalog));
        }
    }

    private void lead(MetaLease lease, DirectoryStore catalog) {
        if (lease.ended().isDone()) {
            return;
        }
        LOG.info("Leading the metadata group in term {}", lease.term());
        Leader started = new Leader(this, jobs, lease, catalog, config.founding(), ranges::now);
        // Jobs and calls must not go on from an earlier leader's rows in the way of the release before.
        roster.reach(started.release());
        LeaderCalls calls = new LeaderCalls(
                this,
                started,
                config.founding(),
                ranges,
                config.caller(),
                config.host().isSingleNode());
        calls.register();
        LeaderDirectives.serve(started, loop(), config.random().nextLong());
        started.noteUnsettled(timekeeper.doubt());
        started.addWarnings(timekeeper::warnings);
        started.addWarnings(started::reportedWarnings);
        started.handle(
                Internal.GatherTime.class, call -> time.now(call.forBackup()).thenApply(Now.Reply::new));
        started.startJobs(ranges::now);
        leader = started;
        started.ended().thenRun(() -> leader = leader == started ? null : leader);
        link.found(nodeId(), lease.term());
        calls.nudgeAll();
    }

    /** The same cluster for jobs and other long work, on a loop that no split or lookup ever waits for. */
    public Cluster forJobs() {
        return jobs;
    }

    /**
     * Does for silent peers what the metadata group would, since it may be among those that wait for them. One that
     * has never heard of this node could not answer, and is told where it is. One that has been removed or replaced gets
     * no answer from this node, so the peers that are heard must learn that, or they would wait for it for ever.
     */
    public void explainSilence(List<Integer> silent, List<Integer> heard) {
        for (int node : silent) {
            Member member = roster.member(node);
            if (member == null || member.state().mayReturn()) {
                introduce(config.self(), node);
            } else if (!link.hasLeader()) {
                heard.stream().filter(peer -> peer != node).forEach(peer -> introduce(member, peer));
            }
        }
    }

    private void introduce(Member member, int to) {
        call(to, new Internal.Introduce(member), INTRODUCTION_TIMEOUT);
    }

    public RightsLease rights() {
        return rightsLease;
    }

    public boolean hasLeader() {
        return link.hasLeader();
    }

    /** An id above that of every range made so far. */
    public CompletableFuture<Long> takeRangeId() {
        return callLeader(new Internal.TakeRangeId()).thenApply(Internal.RangeId::id);
    }

    /** Completes when the metadata leader first answers this node. */
    public CompletableFuture<Void> firstNews() {
        return firstNews.copy();
    }

    /** See {@link Timekeeper#firstTimeline}. */
    public CompletableFuture<Void> firstTimeline() {
        return timekeeper.firstTimeline();
    }

    /** Any thread may call this. */
    public void onRangeChanged() {
        reporter.hurry();
    }

    public void follow(Ruling next) {
        Internal.Appetite before = appetite();
        ruling = next;
        if (appetite() != before) {
            reporter.hurry();
        }
        reviewRefusal();
    }

    public boolean refusesLeases() {
        return refusingLeases;
    }

    /** Gives this node's leases away, before a stop. */
    public CompletableFuture<Void> handOver() {
        stopping = true;
        unfit = true;
        refusingLeases = true;
        reporter.reportNow();
        return ranges.refuseLeases(true);
    }

    @Override
    public void close() {
        ticker.cancel();
        jobs.close();
    }

    /** The nodes whose place this one has taken at its address. */
    public List<Integer> predecessors() {
        return roster.replacedBy(nodeId());
    }

    @Override
    public int nodeId() {
        return config.self().id();
    }

    @Override
    public String clusterId() {
        return config.founding().clusterId();
    }

    @Override
    public AuditLog auditLog() {
        return config.server().auditLog();
    }

    @Override
    public Tuning tuning() {
        return config.tuning();
    }

    @Override
    public Loop loop() {
        return config.loop();
    }

    @Override
    public Settings settings() {
        return roster.settings();
    }

    @Override
    public boolean has(Feature feature) {
        return roster.has(feature);
    }

    @Override
    public void watchSettings(Consumer<Settings> listener) {
        settingsListeners.add(listener);
        listener.accept(settings());
    }

    @Override
    public CompletableFuture<Long> now() {
        return findNow(false);
    }

    @Override
    public CompletableFuture<Long> nowForBackup() {
        return findNow(true);
    }

    @Override
    public <R, C extends Call<R>> void handle(Class<C> type, Role role, Function<C, CompletableFuture<R>> handler) {
        handlers.add(type, handler);
        config.server().onCall(type, role, loop(), handlers::answer);
    }

    @Override
    public <R, C extends Call<R>> void forwardToLeader(Class<C> type, Role role) {
        handle(type, role, this::callLeader);
    }

    @Override
    public <R> CompletableFuture<R> call(int node, Call<R> call, Duration timeout) {
        if (node == nodeId()) {
            return Futures.withTimeout(loop(), answer(call), timeout, "a call to this node");
        }
        return callPeer(config.caller(), loop(), node, call, timeout);
    }

    /** Any thread may call this, with the caller's loop. */
    public <R> CompletableFuture<R> callPeer(RpcCaller caller, Loop loop, int node, Call<R> call, Duration timeout) {
        String address = roster.addressOf(node);
        if (address != null && call instanceof Directive) {
            return CallAttempts.once(call, caller.wayTo(List.of(address), timeout));
        }
        return address == null
                ? Futures.on(loop, Futures.failed(ErrorCode.UNAVAILABLE, "node " + node + " has no known address"))
                : watched(address, caller.call(node, address, call, timeout));
    }

    private <R> CompletableFuture<R> watched(String address, CompletableFuture<R> answer) {
        answer.whenComplete((_, failure) -> {
            if (failure != null && FailureKind.CALLER_REMOVED.matches(Futures.unwrap(failure))) {
                loop().execute(() -> config.host().onTurnedAway(address));
            }
        });
        return answer;
    }

    @Override
    public <R> CompletableFuture<R> callLeader(Call<R> call) {
        return link.call(call);
    }

    @Override
    public void whenLeading(Consumer<MetaLeader> service) {
        jobs.whenLeading(service);
    }

    @Override
    public void reportExports(Supplier<NodeStatus.Exports> figures) {
        jobs.reportExports(figures);
    }

    @Override
    public void reportWarnings(Supplier<List<String>> source) {
        warningSources.add(source);
    }

    @Override
    public NodeStatus.Exports exports() {
        return jobs.publishedExports();
    }

    private <R> CompletableFuture<R> answer(Call<R> call) {
        return CompletableFuture.completedFuture(call).thenComposeAsync(handlers::answer, loop());
    }

    private void answerPeers() {
        handle(
                Internal.AskLeader.class,
                Role.NODE,
                request -> leader == null
                        ? Futures.failed(ErrorCode.NOT_HERE, "this node does not lead the metadata group")
                        : leader.answerWrapped(request));
        handle(Internal.FindLeader.class, Role.NODE, _ -> {
            long term = leader != null && leader.isLeading() ? leader.term() : 0;
            return CompletableFuture.completedFuture(new Internal.LeaderHint(term, roster.metaVoters(), link.leader()));
        });
        handle(Internal.Nudge.class, Role.NODE, nudge -> {
            roster.hint(nudge.leader());
            link.found(nudge.leader().id(), nudge.term());
            return reporter.reportNow().thenApply(_ -> new Call.Ok());
        });
        handle(Internal.ReportRanges.class, Role.NODE, report -> {
            // A leader goes only by whole reports, whose senders it checks.
            if (leader == null) {
                survey.hear(report, loop().nanoTime());
            }
            return CompletableFuture.completedFuture(new Internal.Heard(survey.heardThrough(report)));
        });
        handle(Internal.CompareSettings.class, Role.NODE, rightsLease::passOn);
        handle(Internal.Introduce.class, Role.NODE, call -> {
            roster.hint(call.member());
            return CompletableFuture.completedFuture(new Call.Ok());
        });
        handle(
                Internal.ChangeRange.class,
                Role.NODE,
                call -> ranges.change(call.rangeId(), call.change()).thenApply(Internal.Routes::new));
        handle(Internal.ReadLeaseTime.class, Role.NODE, call -> {
            if (call.forBackup()) {
                config.store().expectBackup();
            }
            return Futures.on(loop(), ranges.presentOfLeases(loop()));
        });
    }

    private void answerLookups(RouteFinder locator) {
        handle(Locate.class, Role.READ, locator::locate);
        handle(Now.class, Role.READ, _ -> now().thenApply(Now.Reply::new));
        handle(NowIn.class, Role.READ, call -> time.nowIn(call.span()).thenApply(Now.Reply::new));
        handle(
                FindNodes.class,
                Role.READ,
                call -> CompletableFuture.completedFuture(new FindNodes.Reply(locator.addresses(call.ids()))));
        handle(FindLeaders.class, Role.READ, call -> CompletableFuture.completedFuture(locator.ownLeaders(call)));
        handle(
                Internal.LocateHere.class,
                Role.NODE,
                call -> CompletableFuture.completedFuture(new Internal.Routes(locator.own(call.key(), call.limit()))));
    }

    private CompletableFuture<Long> findNow(boolean forBackup) {
        boolean shared = link.hasLeader() && roster.nodes().size() > NODES_FOR_SHARED_TIME;
        CompletableFuture<Long> now = shared
                ? link.call(new Internal.GatherTime(forBackup), SHARED_TIME_TIMEOUT)
                        .thenApply(Now.Reply::timestamp)
                        .exceptionallyCompose(_ -> time.now(forBackup))
                : time.now(forBackup);
        return now.thenApply(timestamp -> {
            ranges.observe(timestamp);
            return timestamp;
        });
    }

    private boolean isHalting() {
        return stopping || config.host().hasOldDisk();
    }

    private Internal.Appetite appetite() {
        if (ruling.refusesLeases() || ruling.reluctance() != Reluctance.NONE) {
            return Internal.Appetite.NONE;
        }
        return ruling.grade() == Ruling.Grade.FIT ? Internal.Appetite.MORE : Internal.Appetite.NO_MORE;
    }

    private void reviewRefusal() {
        unfit = isHalting()
                || ruling.refusesLeases()
                || state() != NodeStatus.State.ACTIVE
                || config.host().diskUse().full();
        // Nodes of 0.7.1 know no reluctance, and would hand the leases back.
        boolean refuse = unfit || (ruling.reluctance() != Reluctance.NONE && !has(Feature.LEAD_ZONES));
        if (refuse != refusingLeases) {
            refusingLeases = refuse;
            ranges.refuseLeases(refuse);
            reporter.hurry();
        }
    }

    private void tick() {
        reviewRefusal();
        link.tick();
        reporter.tick();
        rightsLease.tick();
        timekeeper.tick();
        // The end of an upgrade brings tags with no change of the settings.
        ranges.timelines().clock().setTags(tags());
    }

    private List<String> warnings() {
        return warningSources.stream().flatMap(source -> source.get().stream()).toList();
    }

    private NodeStatus.State state() {
        return Objects.requireNonNullElse(roster.member(nodeId()), config.self())
                .state();
    }

    private Internal.NodeFigures figures(long load) {
        return new Internal.NodeFigures(
                load,
                config.host().writeP99Micros(),
                config.store().collectedVersions(),
                exports(),
                config.host().diskUse(),
                !unfit,
                config.release(),
                warnings(),
                ranges.applyDelays(),
                Release.ownVersion(),
                upgradeDesk.figures(),
                appetite());
    }

    private void changeRoster(Runnable change) {
        Settings former = settings();
        change.run();
        if (settings() != former) {
            settingsListeners.forEach(listener -> listener.accept(settings()));
        }
    }

    private void hear(Internal.News news, long askedNanos) {
        ranges.observe(news.clock());
        config.store().raiseGcThreshold(news.gcThreshold());
        changeRoster(() -> roster.update(news.view()));
        rightsLease.renewFrom(askedNanos, news.clock());
        if (!news.view().metaVoters().contains(nodeId())) {
            survey = new RangeSurvey();
        }
        if (state() == NodeStatus.State.REMOVED) {
            config.host().onRemoved();
        } else {
            firstNews.complete(null);
        }
    }
}
