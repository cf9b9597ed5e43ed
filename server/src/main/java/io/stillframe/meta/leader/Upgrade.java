package io.stillframe.meta.leader;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.environment.Feature;
import io.stillframe.environment.Knob;
import io.stillframe.environment.Release;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.Founding;
import io.stillframe.meta.Member;
import io.stillframe.meta.UpgradeCalls;
import io.stillframe.meta.UpgradeCalls.NodeRelease;
import io.stillframe.meta.UpgradeCalls.UpgradeStatus;
import io.stillframe.meta.calls.Internal;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the cluster up the steps of {@link Release}.
 *
 * <p>Invariant: no feature is on while any member's directory would open on a release that lacks it. A node can go back at any
 * moment, so its word that it runs this release is not enough. For each release in turn, finalizing commits its fence, and goes on
 * once every node has reported that step as saved. See {@code journal/a-way-back.md}.
 */
final class Upgrade {
    static final String NUMBER = "release";

    private static final Logger LOG = LoggerFactory.getLogger(Upgrade.class);

    /** The release whose finalization waits for an operator. */
    private static final String HELD = "held-release";

    /** The release up to which finalizing goes on by itself, once it has begun. */
    private static final String WANTED = "wanted-release";

    private static final Knob TRIAL = Knob.time("an upgrade's trial", Duration.ofDays(1), Duration.ofSeconds(5));
    private static final Duration REVIEW_PERIOD = Duration.ofSeconds(1);
    private static final Duration POLL_PAUSE = Duration.ofMillis(100);
    private static final Duration POLL_TIME = Duration.ofSeconds(5);

    private final Cluster cluster;
    private final Founding founding;
    private final Rows rows;
    private final Members members;
    private final Loop loop;
    private final long trialNanos;
    private final Map<Integer, Long> heardNanos = new HashMap<>();
    private Supplier<CompletableFuture<Void>> askForReports = CompletableFuture::allOf;
    private CompletableFuture<?> unattended = CompletableFuture.allOf();

    /** When the last node was upgraded. A new leader knows only when the last one started, which may be later. */
    private @Nullable Long upgradedNanos;

    Upgrade(Rows rows, Members members, Founding founding, Cluster cluster) {
        this.cluster = cluster;
        this.founding = founding;
        this.rows = rows;
        this.members = members;
        loop = cluster.loop();
        trialNanos = cluster.tuning().valueOf(TRIAL);
    }

    /** {@code nudge} has every live node report, and so hear the news. */
    void serve(Leader leader, Supplier<CompletableFuture<Void>> nudge) {
        askForReports = nudge;
        leader.handle(UpgradeCalls.ShowUpgrade.class, _ -> completedFuture(status(leader)));
        leader.handle(UpgradeCalls.FinalizeUpgrade.class, _ -> finish().thenApply(_ -> status(leader)));
        leader.repeat(REVIEW_PERIOD, this::review);
    }

    /** The cluster's step. */
    int reached() {
        return Math.max(founding.release(), (int) rows.number(NUMBER));
    }

    /** Refuses a node that is new, or was left out of the upgrade as replaced, if it could not read what the others send. */
    void admit(int release) {
        if (release < reached()) {
            throw new StillframeException(
                    ErrorCode.ERR, "the cluster runs a later version of Stillframe; upgrade this node before it joins");
        }
    }

    void hear(Internal.Report report) {
        if (isFinal()) {
            return;
        }
        heardNanos.put(report.node(), loop.nanoTime());
        if (upgradeOf(report.node()) == null) {
            upgradedNanos = null;
        }
        Internal.UpgradeFigures node = upgradeOf(report.node(), next());
        if (node == null) {
            return;
        }
        if (node.savedRelease() >= Release.fenceOf(next())) {
            // A repair may have rebuilt the rows from a node that had not heard of the fence.
            reach(Release.fenceOf(next()));
        } else if (node.held() && Release.after(node.savedRelease()) == next() && !isFinalizing() && !isHeld()) {
            rows.changes().set(HELD, next()).commit();
        }
    }

    List<String> warnings() {
        if (isFinal()) {
            return List.of();
        }
        String obstacle = obstacle(members::isLive);
        if (obstacle != null) {
            return List.of(obstacle);
        }
        return List.of(
                "the upgrade is not final, so its new features and some of its fixes are off; see `stillframe upgrade status`");
    }

    private UpgradeStatus status(Leader leader) {
        advance();
        Long leftNanos = trialLeftNanos();
        return new UpgradeStatus(
                isFinal(),
                !isFinal() && !isFinalizing(),
                UpgradeStatus.wayBackAt(reached()),
                isHeld(),
                leftNanos == null ? null : Duration.ofNanos(leftNanos).toSeconds(),
                NodeRelease.of(leader.nodes()));
    }

    private void review() {
        advance();
        Long leftNanos = trialLeftNanos();
        if (leftNanos != null && leftNanos == 0 && unattended.isDone()) {
            unattended = findObstacle().thenAccept(obstacle -> {
                if (obstacle == null && !isHeld()) {
                    beginFinalizing();
                }
            });
        }
    }

    /** Takes the steps that need nobody's word. */
    private void advance() {
        if (isFinal() || !nodes(id -> upgradeOf(id, next()) == null).isEmpty()) {
            return;
        }
        reach(Release.V0_7_1);
        if (nodes(id -> !isFenced(id)).isEmpty()) {
            reach(next());
        }
        if (isFinal() || !nodes(id -> upgradeOf(id) == null).isEmpty()) {
            return;
        }
        if (upgradedNanos == null) {
            upgradedNanos = loop.nanoTime()
                    - nodes(_ -> true).stream()
                            .map(this::upgradeOf)
                            .mapToLong(node -> node == null ? 0 : node.runNanos())
                            .min()
                            .orElse(0);
        }
        if (isFinalizing()) {
            reach(Release.fenceOf(next()));
        }
    }

    private void beginFinalizing() {
        if (!isFinal()) {
            rows.changes().set(WANTED, Release.CURRENT).commit();
            reach(Release.fenceOf(next()));
        }
    }

    private CompletableFuture<?> finish() {
        if (isFinal()) {
            return CompletableFuture.allOf();
        }
        return findObstacle()
                .thenCompose(obstacle -> {
                    if (obstacle == null) {
                        beginFinalizing();
                    } else if (!isFinal() && !isFinalizing()) {
                        throw new StillframeException(ErrorCode.ERR, obstacle);
                    }
                    return pollUntil(loop.nanoTime(), () -> {
                        advance();
                        return isFinal();
                    });
                })
                .thenCompose(_ -> askForReports.get());
    }

    /** A node counts as live for some seconds after its end, and may be on its way back. So each must report anew. */
    private CompletableFuture<@Nullable String> findObstacle() {
        long askedNanos = loop.nanoTime();
        IntPredicate answered = id -> heardNanos.getOrDefault(id, askedNanos) - askedNanos > 0;
        return pollUntil(
                        askedNanos,
                        () -> isFinal()
                                || nodes(id -> members.isLive(id) && !answered.test(id))
                                        .isEmpty())
                .thenCompose(_ -> obstacle(answered) == null && !cluster.has(Feature.SWITCHOVER)
                        ? Futures.on(loop, cluster.callLeader(new UpgradeCalls.FindClaim()))
                        : completedFuture(new UpgradeCalls.Claim(null)))
                .<@Nullable String>thenApply(claim -> claim.obstacle() == null ? obstacle(answered) : claim.obstacle());
    }

    private CompletableFuture<Void> pollUntil(long startNanos, BooleanSupplier done) {
        return askForReports
                .get()
                .thenCompose(_ -> done.getAsBoolean() || loop.nanoTime() - startNanos > POLL_TIME.toNanos()
                        ? CompletableFuture.allOf()
                        : Futures.delay(loop, POLL_PAUSE).thenCompose(_ -> pollUntil(startNanos, done)));
    }

    private @Nullable String obstacle(IntPredicate isUp) {
        List<Integer> old = nodes(id -> members.isLive(id) && isUp.test(id) && upgradeOf(id) == null);
        if (!old.isEmpty()) {
            return "the upgrade waits for nodes " + old
                    + ", which still run the previous release; restart them on this version";
        }
        List<Integer> down = nodes(id -> !members.isLive(id) || !isUp.test(id));
        return down.isEmpty()
                ? null
                : "the upgrade waits for nodes " + down
                        + ", which are down; start them on this version, or remove them";
    }

    private void reach(int step) {
        if (step > reached()) {
            if (step > Release.V0_7_1) {
                LOG.info(
                        "The upgrade to {} is {}",
                        Release.versionOf(next()),
                        Release.isFence(step) ? "being finalized, and no node can go back" : "final");
            }
            rows.changes().set(NUMBER, step).commit().thenCompose(_ -> askForReports.get());
        }
    }

    private @Nullable Long trialLeftNanos() {
        if (upgradedNanos == null || isFinal() || isFinalizing() || isHeld() || obstacle(members::isLive) != null) {
            return null;
        }
        return Math.max(0, trialNanos - (loop.nanoTime() - upgradedNanos));
    }

    private boolean isFinal() {
        return reached() >= Release.CURRENT;
    }

    private int next() {
        return Release.after(reached());
    }

    private boolean isFinalizing() {
        return Release.isFence(reached()) || rows.number(WANTED) > reached();
    }

    private boolean isHeld() {
        return !isFinal() && !isFinalizing() && rows.number(HELD) == next();
    }

    private boolean isFenced(int id) {
        Internal.UpgradeFigures node = upgradeOf(id, next());
        return node != null && node.savedRelease() >= Release.fenceOf(next());
    }

    /** Null unless the node is live, and runs this release. */
    private Internal.@Nullable UpgradeFigures upgradeOf(int id) {
        return upgradeOf(id, Release.CURRENT);
    }

    /** Null unless the node is live, and runs that release or a later one. */
    private Internal.@Nullable UpgradeFigures upgradeOf(int id, int release) {
        Internal.NodeFigures figures = members.figures(id);
        return figures.release() >= release ? figures.upgrade() : null;
    }

    private List<Integer> nodes(IntPredicate wanted) {
        return members.all().stream()
                .filter(member -> member.state().mayReturn())
                .map(Member::id)
                .filter(wanted::test)
                .toList();
    }
}
