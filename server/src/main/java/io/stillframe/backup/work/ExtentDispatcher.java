package io.stillframe.backup.work;

import io.stillframe.backup.work.DispatchPass.Unassigned;
import io.stillframe.backup.work.WorkCalls.AssignmentId;
import io.stillframe.backup.work.WorkCalls.Report;
import io.stillframe.environment.Knob;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.MetaLeader;
import io.stillframe.meta.Setting;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Route;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Hands out a job's extents, and moves no data. At every moment each extent is unassigned, with exactly one {@link
 * RemoteWorker}, or finished. A node that fails, freezes or falls behind loses its extents to other replicas.
 *
 * <p>Each range is looked at when it is handed out and when it is finished. The loop also serves splits and
 * lookups, so no turn of it takes on more than a slice of the ranges, and the rate of polls does not grow with the nodes.
 */
public final class ExtentDispatcher {
    private static final Duration TICK = Duration.ofMillis(200);

    /** In an outage every range may be without a node, and looking at them all is not worth doing each tick. */
    private static final int TICKS_PER_RETRY = 5;

    /** A replica of the wrong kind is chosen only when it has this many times less to do. */
    private static final int WRONG_KIND_COST = 4;

    /** Work moves to a node that has this many times less to do. */
    private static final int FAR_AHEAD = 4;

    private static final Knob RANGES_PER_SLICE = Knob.limit("ranges handed out at once", 1_000);
    private static final Duration SLICE_PAUSE = Duration.ofMillis(10);
    private static final Knob WORKERS_PER_TICK = Knob.limit("workers sent to at once", 64);

    /** Each worker beyond this many lengthens the time between every worker's polls, which keeps them to about 300 a second. */
    private static final int UNPACED_WORKERS_MAX = 16;

    private static final Duration POLL_PERIOD_PER_WORKER = Duration.ofMillis(3);

    /** Hears how the work goes. After {@code onFinished} or {@code onFailed} the dispatcher has stopped. */
    public interface Listener {
        void onOutputs(List<Output> outputs);

        /** A node has given its share up, for a reason that may pass. */
        default void onTrouble(String reason) {}

        /** A node has given its share up, could not serve some of it, or is about to fail the work. */
        default void onSetback(int node) {}

        /** A node gets only what no replica with less of this can take. */
        default long distrustOf(int node) {
            return 0;
        }

        /** How fast each node should go, while this many are at work. */
        default JobRate rate(int nodes) {
            return JobRate.USUAL;
        }

        void onFinished();

        void onFailed(String reason);
    }

    private final Cluster cluster;
    private final MetaLeader leader;
    private final long job;
    private final Work work;
    private final LongSupplier serials;
    private final Listener listener;
    private final ExtentSet unfinished = new ExtentSet();
    private final Map<Integer, RemoteWorker> workers = new TreeMap<>();
    private final NodeBackoff backoff;
    private final Loop.Timer ticking;
    private final List<Unassigned> unassigned = new ArrayList<>();
    private final DispatchPass round;

    private int busyWorkers;
    private long ticks;
    private @Nullable String blockedBy;
    private boolean preferLeaders;
    private boolean stopped;

    /** Starts at once. The serials must rise over all the term's dispatchers. */
    public ExtentDispatcher(
            Cluster cluster,
            MetaLeader leader,
            long job,
            Work work,
            List<Extent> extents,
            LongSupplier serials,
            Listener listener) {
        this.cluster = cluster;
        this.leader = leader;
        this.job = job;
        this.work = work;
        this.serials = serials;
        this.listener = listener;
        this.round = new DispatchPass(job, leader::route, this::handOutInRange);
        this.backoff = new NodeBackoff(cluster.loop());
        extents.forEach(unfinished::add);
        release(extents, RangeDescriptor.NO_NODE);
        this.ticking = cluster.loop().repeat(TICK, this::tick);
        cluster.loop().execute(this::tick);
    }

    /** What holds the work up, in words for an operator. */
    public @Nullable String waitingFor() {
        String trouble = backoff.reason();
        if (trouble != null || blockedBy != null) {
            return trouble != null ? trouble : blockedBy;
        }
        for (RemoteWorker worker : workers.values()) {
            if (worker.waitingFor() != null) {
                return "node " + worker.node() + ": " + worker.waitingFor();
            }
        }
        return null;
    }

    /** At least one. */
    public int nodesAtWork() {
        return Math.max(1, busyWorkers);
    }

    public void stop() {
        stopped = true;
        ticking.cancel();
        workers.values().forEach(RemoteWorker::dismiss);
        workers.clear();
    }

    private void tick() {
        if (stopped || finishIfDone()) {
            return;
        }
        preferLeaders = work instanceof Work.Erase || !leader.settings().get(Setting.EXPORT_FROM_FOLLOWERS);
        for (RemoteWorker worker : List.copyOf(workers.values())) {
            if (!leader.isLive(worker.node())) {
                dismiss(worker, "it has stopped reporting");
            }
        }
        ticks++;
        if (round.isOver() && (blockedBy == null || ticks % TICKS_PER_RETRY == 0)) {
            round.begin(unassigned);
            unassigned.clear();
            blockedBy = null;
            handOutSlice();
        }
        List<RemoteWorker> inTurn = workersInTurn();
        if (round.isOver()) {
            inTurn.forEach(this::relieveIfBehind);
        }
        busyWorkers = (int)
                workers.values().stream().filter(worker -> !worker.isIdle()).count();
        inTurn.forEach(RemoteWorker::send);
    }

    private boolean finishIfDone() {
        if (!unfinished.isEmpty()) {
            return false;
        }
        stop();
        listener.onFinished();
        return true;
    }

    private void release(List<Extent> extents, int avoid) {
        extents.forEach(extent -> unassigned.add(new Unassigned(extent, avoid)));
    }

    private void dismiss(RemoteWorker worker, String reason) {
        workers.remove(worker.node());
        backoff.add(worker.node(), reason);
        listener.onSetback(worker.node());
        release(worker.dismiss(), worker.node());
    }

    private void handOutSlice() {
        for (int i = 0; i < cluster.tuning().valueOf(RANGES_PER_SLICE) && !round.isOver() && !stopped; i++) {
            round.step();
        }
        if (!round.isOver() && !stopped) {
            cluster.loop().schedule(SLICE_PAUSE, this::handOutSlice);
        }
    }

    private void handOutInRange(Unassigned next, Route route) {
        Extent extent = next.extent();
        int node = cheapestReplica(route, next.avoid());
        if (node == RangeDescriptor.NO_NODE) {
            unassigned.add(new Unassigned(extent, RangeDescriptor.NO_NODE));
            if (blockedBy == null) {
                blockedBy = "a working replica of the keys " + extent.span();
            }
            return;
        }
        workers.computeIfAbsent(node, this::newWorker).add(extent);
    }

    private RemoteWorker newWorker(int node) {
        return new RemoteWorker(
                cluster, node, new AssignmentId(job, leader.term(), serials.getAsLong()), work, new News());
    }

    private int cheapestReplica(Route route, int avoid) {
        int cheapest = RangeDescriptor.NO_NODE;
        for (int node : route.range().voters()) {
            if (isAble(node, avoid) && (cheapest == RangeDescriptor.NO_NODE || isBetter(node, cheapest, route))) {
                cheapest = node;
            }
        }
        return cheapest;
    }

    private boolean isBetter(int node, int other, Route route) {
        int byDistrust = Long.compare(listener.distrustOf(node), listener.distrustOf(other));
        return byDistrust == 0 ? cost(node, route) < cost(other, route) : byDistrust < 0;
    }

    private boolean isAble(int node, int avoid) {
        return node != avoid && leader.isLive(node) && !backoff.contains(node);
    }

    /** A restore sends its parcels to every replica, so any of them may as well pack them. */
    private long cost(int node, Route route) {
        RemoteWorker worker = workers.get(node);
        long load = worker == null ? 0 : worker.load();
        boolean rightKind = work instanceof Work.Load || (node == route.leader()) == preferLeaders;
        return (load + 1) * (rightKind ? 1 : WRONG_KIND_COST);
    }

    /** In a large cluster the workers take turns at being relieved and sent to. */
    private List<RemoteWorker> workersInTurn() {
        int turns = Math.ceilDiv(workers.size(), (int) cluster.tuning().valueOf(WORKERS_PER_TICK));
        return workers.values().stream()
                .filter(worker -> worker.node() % turns == ticks % turns)
                .toList();
    }

    /** Takes work back from a node when another replica of that work has run out, or nearly. */
    private void relieveIfBehind(RemoteWorker worker) {
        Extent spare = worker.spare();
        if (spare == null) {
            return;
        }
        int other = cheapestReplica(leader.route(spare.start().key()), worker.node());
        if (other != RangeDescriptor.NO_NODE && listener.distrustOf(other) == 0 && isFarAhead(other, worker)) {
            worker.reclaimHalf();
        }
    }

    private boolean isFarAhead(int node, RemoteWorker behind) {
        RemoteWorker worker = workers.get(node);
        return (worker == null ? 0 : worker.load()) * FAR_AHEAD < behind.load();
    }

    private final class News implements RemoteWorker.Listener {
        @Override
        public void onReport(RemoteWorker worker, Report report) {
            release(report.givenBack(), worker.node());
            release(report.refused(), worker.node());
            if (!report.refused().isEmpty()) {
                listener.onSetback(worker.node());
            }
            if (!report.outputs().isEmpty()) {
                backoff.forgive(worker.node());
                report.outputs().forEach(output -> output.extents().forEach(unfinished::remove));
                listener.onOutputs(report.outputs());
                finishIfDone();
            }
        }

        @Override
        public void onTrouble(RemoteWorker worker, Trouble trouble) {
            if (trouble.fatal()) {
                stop();
                listener.onSetback(worker.node());
                listener.onFailed("node " + worker.node() + ": " + trouble.reason());
            } else {
                listener.onTrouble("node " + worker.node() + ": " + trouble.reason());
                dismiss(worker, trouble.reason());
            }
        }

        @Override
        public JobRate rate() {
            return listener.rate(nodesAtWork());
        }

        @Override
        public boolean isHandingOut() {
            return !round.isOver();
        }

        /** As workers run out of work the others are heard sooner, so that the job's end is not held up. */
        @Override
        public Duration pollPeriod(RemoteWorker worker) {
            int paced = (worker.isIdle() ? workers.size() : busyWorkers) - UNPACED_WORKERS_MAX;
            long periodNanos = paced * POLL_PERIOD_PER_WORKER.toNanos();
            return Duration.ofNanos(Math.clamp(periodNanos, 0, WorkCalls.POLL_PERIOD_MAX.toNanos()));
        }
    }
}
