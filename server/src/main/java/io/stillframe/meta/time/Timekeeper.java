package io.stillframe.meta.time;

import io.stillframe.environment.Feature;
import io.stillframe.meta.Admin;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.Roster;
import io.stillframe.meta.Setting;
import io.stillframe.meta.calls.ClockCalls;
import io.stillframe.meta.time.TimeCalls.Surveyed;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.UnsettledPeriod;
import io.stillframe.range.TimelinePort;
import io.stillframe.range.clock.Charter;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.range.clock.Standing;
import io.stillframe.range.clock.TickNote;
import io.stillframe.range.clock.Timelines;
import io.stillframe.range.clock.WallLead;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's part in keeping the cluster supplied with a timeline: it starts a {@link TimelineChange}, and answers one. */
public final class Timekeeper {
    private static final Logger LOG = LoggerFactory.getLogger(Timekeeper.class);

    /** Each node that sees a need waits a random part of this for every node, so that one goes first, and soon. */
    private static final long TURN_NANOS = Duration.ofMillis(100).toNanos();

    /** After any step of a change, the others leave it this long for every node, and two turns, to take the next. */
    private static final long STEP_NANOS_PER_NODE = Duration.ofMillis(4).toNanos();

    private static final Duration FIRST_TIMELINE_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration MEASURE_TIMEOUT = Duration.ofMillis(800);
    private static final Duration POLL_PAUSE = Duration.ofMillis(10);

    private static final long SLOW_WIDTH_NANOS = Duration.ofMillis(50).toNanos();

    /** Bounds are this wide after a minute without a majority of the members' clocks. */
    private static final long STUCK_WIDTH_NANOS = ClusterClock.WIDTH_MAX.toNanos() / 6;

    /**
     * How often a node saves the time. Whoever outlives a timeline has heard a majority of its members, and has counted
     * the holdover on from their time. That puts it above all that silent nodes can have stamped, whatever the wall clocks
     * show, as long as this is shorter than the half minute that the holdover has to spare.
     */
    static final Duration TIME_SAVE = Duration.ofSeconds(15);

    /** Two nodes that outlive a timeline at once hold each other up. So each waits for those before it. */
    private static final Duration HOLDOVER_STAGGER = Duration.ofSeconds(5);

    /** Longer than an attempt takes from its trial to its binding. */
    private static final long RIVALRY_NANOS = Duration.ofSeconds(10).toNanos();

    /** By then every running member of a new timeline has been heard. */
    private static final long MEMBERS_ANSWER_NANOS = Duration.ofSeconds(2).toNanos();

    private static final Duration ACCEPT_TIMEOUT = Duration.ofSeconds(15);

    private final Cluster cluster;
    private final RandomGenerator random;
    private final SavedTimelines disk;
    private final Roster roster;
    private final TimelinePort timelines;
    private final TimeDoubt doubt;
    private final IsolationCheck company;
    private final int release;

    /** Later deaths do not count, or the first nodes of a slow start would outvote the rest. */
    private final List<Integer> deadAtStart;

    /** When this node was asked to measure each recent timeline, which is the step before that binds. */
    private final Map<Long, Long> announcedNanos = new HashMap<>();

    /** An operator's word holds until cluster time is sound again, so that it cannot weaken a later outage. */
    private final Set<Integer> declaredLost = new TreeSet<>();

    /** All that were ever declared lost. This matters only until the node is {@link #sure}. */
    private final Set<Integer> gone = new TreeSet<>();

    private List<Charter> saved;
    private CompletableFuture<Void> saving = CompletableFuture.completedFuture(null);
    private CompletableFuture<Void> unmarking = CompletableFuture.completedFuture(null);
    private long savedTime;
    private @Nullable TickNote savedTicks;
    private boolean changing;
    private boolean hadNeed;
    private long nextTurnNanos;
    private @Nullable String obstacle;

    /** See {@link TimeSurvey#isSure}. It passes from node to node, and is lost only when all have stopped. */
    private boolean sure;

    /** See {@link TimeSurvey#oldTimesEnd}. */
    private @Nullable Long oldTimesEnd;

    private long unmeasuredNanos;

    /** The cluster time since which the members' wall clocks have been off, or 0. */
    private long differingSince;

    /** An operator's word that the wall clocks are right, until an attempt has acted on it or it has timed out. */
    private CompletableFuture<Void> accepting = CompletableFuture.completedFuture(null);

    /** The timelines that were last found to have all stopped, and when that was first seen. */
    private List<Charter> stopped = List.of();

    private long stoppedSinceNanos;

    /** Make it before the node takes any frame or request. */
    public Timekeeper(
            Cluster cluster,
            Roster roster,
            TimelinePort timelines,
            SavedTimelines disk,
            RandomGenerator random,
            int foundingRelease,
            int release) {
        this.release = release;
        this.cluster = cluster;
        this.random = random;
        this.disk = disk;
        this.roster = roster;
        this.timelines = timelines;
        deadAtStart = roster.dead();
        saved = disk.savedTimelines();
        doubt = new TimeDoubt(cluster, disk.savedDoubt(), () -> write(saved));
        timelines.clock().observe(disk.savedTime());
        savedTicks = disk.savedTicks();
        timelines.resume(saved, disk.clockMemo(), savedTicks);
        nextTurnNanos = cluster.loop().nanoTime();
        unmeasuredNanos = nextTurnNanos;
        savedTime = disk.savedTime();
        oldTimesEnd = foundingRelease >= Feature.NO_OLDER_NODES.release() ? Long.valueOf(0) : disk.savedOldTimesEnd();
        company = new IsolationCheck(cluster, roster, timelines);
        cluster.handle(TimeCalls.SurveyTime.class, Role.NODE, this::answerSurvey);
        answer(TimeCalls.JoinDraft.class, call -> ok(timelines.joinDraft(call.draft(), call.startTime())));
        answer(TimeCalls.MeasureDraft.class, call -> measureDraft(call.draft()));
        answer(
                TimeCalls.JoinTimeline.class,
                call -> ok(timelines.becomeMember(call.charter(), call.draftId(), call.leadNanos())));
        answer(TimeCalls.MeasureTimeline.class, call -> ok(measure(call.charter())));
        answer(TimeCalls.BindTimeline.class, call -> bind(call.charter()));
        answer(TimeCalls.EstablishTimeline.class, call -> ok(establish(call)));
        cluster.handle(TimeCalls.SaveTime.class, Role.NODE, call -> ok(saveTime(call.timestamp())));
        timelines.clock().saveTimeWith(new TimeSaves(cluster, timelines.clock()));
        cluster.handle(Admin.AcceptClocks.class, Role.ADMIN, _ -> acceptClocks());
        cluster.handle(ClockCalls.ReadClocks.class, Role.NODE, _ -> readClocks());
    }

    /** When cluster time may not have been the time of day, if the metadata leader has yet to hear of that. */
    public @Nullable UnsettledPeriod doubt() {
        return doubt.seen();
    }

    /** An operator says that the node is gone for good, and so serves no range. */
    public void onDeclaredLost(int node) {
        declaredLost.add(node);
        gone.add(node);
    }

    public void tick() {
        timelines.setClusterSize(roster.size());
        announcedNanos.values().removeIf(nanos -> cluster.loop().nanoTime() - nanos > RIVALRY_NANOS);
        Standing standing = timelines.standing();
        if (saving.isDone() && !standing.binding().isEmpty()) {
            save(standing.binding());
        }
        if (!saved.isEmpty() && saving.isDone() && isTimeToSave()) {
            write(saved);
        }
        noteEndOfOldTimes(standing);
        if (!standing.measured()) {
            unmeasuredNanos = cluster.loop().nanoTime();
        }
        if (cluster.loop().nanoTime() - unmeasuredNanos > WallLead.PROBATION.toNanos()
                && standing.wallLeadNanos() <= WallLead.TOLERANCE.toNanos()) {
            becomeSure();
        }
        if (sure && disk.isOnProbation() && unmarking.isDone()) {
            unmarking = disk.setOnProbation(false);
        }
        doubtIfWallClocksDiffer(standing);
        doubt.tick();
        company.tick();
        if (standing.isSettled()
                && standing.answeringMembers() >= standing.binding().getFirst().majority()) {
            declaredLost.clear();
        }
        boolean need = seesNeed(standing);
        if (need && !hadNeed && accepting.isDone() && isMyTurn()) {
            waitForTurn(0);
        }
        hadNeed = need;
        if (!changing && need && isMyTurn()) {
            change(standing);
        }
    }

    /** Completes once this node's writes obey a timeline, or after a short while, since all founders must be up for that. */
    public CompletableFuture<Void> firstTimeline() {
        return eventually(
                        FIRST_TIMELINE_TIMEOUT,
                        () -> CompletableFuture.completedFuture(timelines.standing()),
                        Standing::isSettled)
                .thenAccept(_ -> {})
                .exceptionally(_ -> null);
    }

    /** What an operator should know of time, as this node sees it. */
    public List<String> warnings() {
        List<String> warnings = new ArrayList<>();
        if (company.isMissed()) {
            warnings.add(
                    "node %d takes no writes, because it reaches too few other nodes. Start them, or mend the network"
                            .formatted(cluster.nodeId()));
        }
        if (timelines.clock().isOrdered() && timelines.clock().uncertaintyNanos() > ClusterClock.WIDTH_MAX.toNanos()) {
            warnings.add("node %d has lost track of cluster time, and takes no writes%s"
                    .formatted(cluster.nodeId(), obstacle == null ? "" : ": " + obstacle));
        } else if (obstacle != null && timelines.clock().uncertaintyNanos() > SLOW_WIDTH_NANOS) {
            warnings.add("writes on node %d wait %d ms for cluster time, and will be refused at %d ms: %s"
                    .formatted(
                            cluster.nodeId(),
                            Duration.ofNanos(timelines.clock().uncertaintyNanos())
                                    .toMillis(),
                            ClusterClock.WIDTH_MAX.toMillis(),
                            obstacle));
        }
        long leadNanos = timelines.standing().wallLeadNanos();
        long seconds = Math.round(Math.abs(leadNanos) / 1e9);
        String lead = "%d:%02d:%02d".formatted(seconds / 3600, seconds / 60 % 60, seconds % 60);
        if (timelines.clock().mayLag() && timelines.standing().measured()) {
            warnings.add(
                    leadNanos > WallLead.TOLERANCE.toNanos()
                            ? "by the wall clocks the cluster was off for %s, which is not confirmed. If they are wrong, set them. If they are right, run `stillframe clock accept`. They are also believed after %d minutes, unless they were ahead before the outage, or a node that does not answer may know better. Until then keys that may have expired, and new lifetimes, are refused"
                                    .formatted(lead, WallLead.PROBATION.toMinutes())
                            : "the wall clocks disagree on how long the cluster was off. Set them, and start the nodes that are down. For up to %d minutes, keys that may have expired, and new lifetimes, are refused"
                                    .formatted(WallLead.PROBATION.toMinutes()));
        } else if (leadNanos > jumpNanosMax()) {
            warnings.add(
                    "most wall clocks are %s ahead of cluster time. Set them or, if they are right, run `stillframe clock accept`. Keys then expire earlier by as much"
                            .formatted(lead));
        } else if (leadNanos > WallLead.TOLERANCE.toNanos()) {
            warnings.add(
                    "most wall clocks are %s ahead of cluster time, which will jump to them if that lasts %d minutes"
                            .formatted(lead, WallLead.PROBATION.toMinutes()));
        } else if (-leadNanos > WallLead.TOLERANCE.toNanos()) {
            warnings.add(
                    "most wall clocks are %s behind cluster time, which cannot go back; if they are right, schedules run early by that much"
                            .formatted(lead));
        }
        return warnings;
    }

    private boolean isTimeToSave() {
        TickNote ticks = timelines.tickNote();
        return timelines.clock().now() - savedTime > TIME_SAVE.toNanos()
                || (ticks != null && (savedTicks == null || !ticks.addsNothingTo(savedTicks)));
    }

    /** No node runs 0.7.0 any more, and none was further ahead of cluster time than twice the widest bounds. */
    private void noteEndOfOldTimes(Standing standing) {
        if (oldTimesEnd != null || !cluster.has(Feature.NO_OLDER_NODES) || !standing.measured()) {
            return;
        }
        long present = timelines.clock().present();
        if (present != ClusterClock.UNKNOWN) {
            oldTimesEnd = present + 2 * ClusterClock.WIDTH_MAX.toNanos();
            write(standing.binding());
        }
    }

    /** Until all members of a new timeline have answered, one slow clock can pass for most of them. So that must last. */
    private void doubtIfWallClocksDiffer(Standing standing) {
        boolean differ = standing.measured() && Math.abs(standing.wallLeadNanos()) > WallLead.TOLERANCE.toNanos();
        if (!differ) {
            differingSince = 0;
            return;
        }
        long now = timelines.clock().now();
        differingSince = differingSince == 0 ? now : differingSince;
        if (now - differingSince > MEMBERS_ANSWER_NANOS || standing.wallLeadNanos() > 0 || allMembersAnswer(standing)) {
            doubt.raise(differingSince);
            doubt.raise(now);
        }
    }

    private static boolean allMembersAnswer(Standing standing) {
        return standing.binding().stream()
                .allMatch(charter ->
                        standing.answeringMembers() >= charter.members().size());
    }

    private boolean seesNeed(Standing standing) {
        if (!standing.isSettled() || !accepting.isDone()) {
            return true;
        }
        int wanted = standing.isMember() ? standing.binding().getFirst().majority() : Charter.MEMBERS_MAX;
        return !sure || standing.answeringMembers() < wanted || standing.contradicted() || dueJumpNanos(standing) > 0;
    }

    private long dueJumpNanos(Standing standing) {
        return standing.dueJumpNanos() > jumpNanosMax() ? 0 : standing.dueJumpNanos();
    }

    private long jumpNanosMax() {
        return roster.settings().get(Setting.MAX_JUMP).toNanos();
    }

    private Credit credit(Standing standing) {
        long outageNanosMax = Math.max(WallLead.LAG_MIN.toNanos(), jumpNanosMax());
        return new Credit(
                dueJumpNanos(standing), jumpNanosMax(), outageNanosMax, standing.dueJumpNanos() > 0, List.copyOf(gone));
    }

    private CompletableFuture<Admin.ClocksAccepted> acceptClocks() {
        if (!timelines.standing().measured()) {
            return Futures.failed(
                    ErrorCode.UNAVAILABLE, "this node does not know cluster time yet; see `stillframe status`");
        }
        long before = timelines.clock().now() - cluster.loop().nanoTime();
        if (accepting.isDone()) {
            CompletableFuture<Void> word = new CompletableFuture<>();
            accepting = word;
            nextTurnNanos = cluster.loop().nanoTime();
            cluster.loop()
                    .schedule(
                            ACCEPT_TIMEOUT,
                            () -> word.completeExceptionally(new Admin.AcceptClocks()
                                    .inDoubt(Objects.requireNonNullElse(
                                            obstacle, "other nodes are changing cluster time"))));
        }
        return accepting.thenApply(_ -> {
            long now = timelines.clock().now();
            return new Admin.ClocksAccepted(
                    now, Math.max(0, Math.round((now - cluster.loop().nanoTime() - before) / 1e9)));
        });
    }

    private void becomeSure() {
        if (!sure) {
            sure = true;
            timelines.settle();
        }
    }

    private void change(Standing standing) {
        changing = true;
        CompletableFuture<Void> word = accepting;
        new TimelineChange(
                        cluster,
                        roster,
                        deadAtStart,
                        List.copyOf(declaredLost),
                        random,
                        this::hasOutlivedHoldover,
                        this::hasRival,
                        word.isDone() ? credit(standing) : Credit.UNLIMITED)
                .run()
                .whenComplete((settled, failure) -> {
                    changing = false;
                    if (failure == null) {
                        word.complete(null);
                        if (settled) {
                            becomeSure();
                        }
                    }
                    yieldTurn();
                    String reason = failure == null ? null : Futures.messageOf(failure);
                    if (reason != null && !reason.equals(obstacle)) {
                        LOG.info("Other nodes cannot be given the keeping of cluster time yet: {}", reason);
                    }
                    obstacle = reason;
                });
    }

    private boolean hasOutlivedHoldover(TimeSurvey survey) {
        List<Charter> binding = survey.binding();
        if (binding.isEmpty() || !binding.stream().allMatch(survey::seemsStopped)) {
            giveUpIfStuck(survey);
            return false;
        }
        long nowNanos = cluster.loop().nanoTime();
        if (!binding.equals(stopped)) {
            stopped = binding;
            stoppedSinceNanos = nowNanos;
        }
        int turn = Math.min(survey.answering().indexOf(cluster.nodeId()), Charter.MEMBERS_MAX);
        return nowNanos - stoppedSinceNanos
                > Timelines.HOLDOVER.plus(HOLDOVER_STAGGER.multipliedBy(turn)).toNanos();
    }

    private boolean hasRival(long timeline) {
        return announcedNanos.keySet().stream().anyMatch(other -> other != timeline);
    }

    /** A timeline that can neither be measured nor replaced would otherwise never stop, and never be outlived. */
    private void giveUpIfStuck(TimeSurvey survey) {
        if (timelines.clock().uncertaintyNanos() > STUCK_WIDTH_NANOS
                && survey.binding().stream().anyMatch(survey::isStuck)) {
            timelines.giveUpClocks();
        }
    }

    private boolean isMyTurn() {
        return cluster.loop().nanoTime() - nextTurnNanos >= 0;
    }

    private void yieldTurn() {
        waitForTurn(2 * TURN_NANOS + roster.size() * STEP_NANOS_PER_NODE);
    }

    private void waitForTurn(long leastNanos) {
        nextTurnNanos = cluster.loop().nanoTime() + leastNanos + random.nextLong(roster.size() * TURN_NANOS);
    }

    private <R, C extends Call<R>> void answer(Class<C> type, Function<C, CompletableFuture<R>> handler) {
        cluster.handle(type, Role.NODE, call -> {
            yieldTurn();
            return handler.apply(call);
        });
    }

    private CompletableFuture<Call.Ok> ok(CompletableFuture<?> done) {
        return done.thenApply(_ -> new Call.Ok());
    }

    private CompletableFuture<Surveyed> answerSurvey(TimeCalls.SurveyTime call) {
        if (call.forCompany()) {
            // The survey comes second, so that it names every timeline that the leases' followers had told of.
            return timelines.leases().thenCompose(leases -> survey(List.of(), leases));
        }
        yieldTurn();
        return call.onProbation() && !sure
                ? disk.setOnProbation(true).thenCompose(_ -> survey(call.silent(), null))
                : survey(call.silent(), null);
    }

    private CompletableFuture<Surveyed> survey(List<Integer> silent, TimelinePort.@Nullable Leases leases) {
        return timelines
                .survey(silent)
                .thenApply(survey -> new Surveyed(survey, roster.highestId(), sure, leases, oldTimesEnd, release));
    }

    /** A provisional time may lag by a whole outage. That is on some disk before any write is stamped by it. */
    private CompletableFuture<Void> establish(TimeCalls.EstablishTimeline call) {
        if (!call.provisional()) {
            CompletableFuture<Void> established = timelines.establish(call.charter(), call.floor());
            becomeSure();
            return established;
        }
        doubt.raise(call.floor());
        write(saved);
        return saving.thenCompose(_ -> timelines.establish(call.charter(), call.floor()));
    }

    private CompletableFuture<ClockCalls.Clocks> readClocks() {
        return Futures.on(cluster.loop(), timelines.survey(List.of()))
                .thenApply(survey -> new ClockCalls.Clocks(
                        survey.standing().measured(),
                        survey.highest(),
                        survey.wallNanos(),
                        doubt.seen(),
                        timelines.clock().mayLag()));
    }

    private CompletableFuture<Boolean> measure(Charter charter) {
        announcedNanos.put(charter.id(), cluster.loop().nanoTime());
        return eventually(MEASURE_TIMEOUT, () -> timelines.measure(charter), measured -> measured);
    }

    private CompletableFuture<TimeCalls.WallLead> measureDraft(Charter draft) {
        return eventually(MEASURE_TIMEOUT, () -> timelines.measureDraft(draft), OptionalLong::isPresent)
                .thenApply(lead -> new TimeCalls.WallLead(lead.orElseThrow()));
    }

    private <T> CompletableFuture<T> eventually(
            Duration timeout, Supplier<CompletableFuture<T>> look, Predicate<T> ready) {
        return Futures.retry(
                cluster.loop(),
                timeout,
                POLL_PAUSE.plusNanos(roster.size() * STEP_NANOS_PER_NODE / 16),
                Futures::isTransient,
                () -> look.get()
                        .thenCompose(found -> ready.test(found)
                                ? CompletableFuture.completedFuture(found)
                                : Futures.failed(ErrorCode.UNAVAILABLE, "the timeline's members do not answer")));
    }

    private CompletableFuture<Surveyed> bind(Charter charter) {
        return Futures.on(cluster.loop(), timelines.bind(List.of(charter)))
                .thenCompose(_ -> save(timelines.standing().binding()))
                .thenCompose(_ -> survey(List.of(), null));
    }

    /** Completes once these are on disk. Files are written in the order in which they were asked for. */
    private CompletableFuture<Void> save(List<Charter> binding) {
        if (!binding.equals(saved) || saving.isCompletedExceptionally()) {
            write(binding);
        }
        return saving;
    }

    private CompletableFuture<Void> saveTime(long timestamp) {
        if (timestamp > savedTime || saving.isCompletedExceptionally()) {
            savedTime = Math.max(savedTime, timestamp);
            write(saved);
        }
        return saving;
    }

    private void write(List<Charter> binding) {
        saved = binding;
        savedTime = Math.max(savedTime, timelines.clock().now());
        TickNote ticks = timelines.tickNote();
        savedTicks = ticks == null ? savedTicks : ticks;
        saving = disk.saveTimelines(binding, savedTime, doubt.seen(), oldTimesEnd, savedTicks);
    }
}
