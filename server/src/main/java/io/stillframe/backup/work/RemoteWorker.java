package io.stillframe.backup.work;

import io.stillframe.backup.work.WorkCalls.Adjust;
import io.stillframe.backup.work.WorkCalls.Assign;
import io.stillframe.backup.work.WorkCalls.AssignmentId;
import io.stillframe.backup.work.WorkCalls.Poll;
import io.stillframe.backup.work.WorkCalls.Report;
import io.stillframe.backup.work.WorkCalls.Revoke;
import io.stillframe.environment.Knob;
import io.stillframe.meta.Cluster;
import io.stillframe.protocol.Call;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The coordinator's end of one node's {@link Assignment}. Until it is dismissed, only it may finish its extents. */
final class RemoteWorker {
    private static final Knob EXTENTS_PER_CALL = Knob.limit("extents in a call", WorkCalls.EXTENTS_MAX);

    interface Listener {
        /** The report's extents are no longer the worker's. */
        void onReport(RemoteWorker worker, Report report);

        void onTrouble(RemoteWorker worker, Trouble trouble);

        /** The least time from one poll of the node to the next. */
        Duration pollPeriod(RemoteWorker worker);

        JobRate rate();

        /** Whether more extents are about to come, so that sending at once would make many small messages. */
        boolean isHandingOut();
    }

    private final Cluster cluster;
    private final int node;
    private final AssignmentId id;
    private final Work work;
    private final Listener listener;
    private final ExtentSet outstanding = new ExtentSet();
    private final List<Extent> unsent = new ArrayList<>();
    private int sendingExtents;
    private int queued;
    private int active;
    private int giveBack;
    private @Nullable String waitingFor;
    private Loop.@Nullable Timer pause;
    private long polledAtNanos;
    private boolean assigned;
    private boolean sending;
    private boolean dismissed;

    RemoteWorker(Cluster cluster, int node, AssignmentId id, Work work, Listener listener) {
        this.cluster = cluster;
        this.node = node;
        this.id = id;
        this.work = work;
        this.listener = listener;
    }

    int node() {
        return node;
    }

    /** About how many extents the node has to do. */
    int load() {
        return queued + active + sendingExtents + unsent.size();
    }

    boolean isIdle() {
        return outstanding.isEmpty();
    }

    @Nullable
    String waitingFor() {
        return outstanding.isEmpty() ? null : waitingFor;
    }

    /** The last of its extents, if the node has any that it has not started. */
    @Nullable
    Extent spare() {
        return queued == 0 || giveBack > 0 || outstanding.isEmpty() ? null : outstanding.last();
    }

    /** Takes on an extent, which goes out with the next {@link #send()}. */
    void add(Extent extent) {
        outstanding.add(extent);
        unsent.add(extent);
    }

    /** Asks, with the next {@link #send()}, for half of what the node has not started. */
    void reclaimHalf() {
        giveBack = Math.min(Math.ceilDiv(queued, 2), WorkCalls.EXTENTS_MAX);
        queued -= giveBack;
    }

    void send() {
        if (sending || dismissed || (unsent.isEmpty() && giveBack == 0)) {
            return;
        }
        List<Extent> extents =
                WorkCalls.takeFirst(unsent, (int) cluster.tuning().valueOf(EXTENTS_PER_CALL));
        Call<Call.Ok> call =
                assigned ? new Adjust(id, extents, giveBack) : new Assign(id, work, extents, listener.rate());
        sending = true;
        sendingExtents = extents.size();
        giveBack = 0;
        call(call, _ -> onSent());
    }

    /** Ends the assignment, and gives back every extent that was not reported. */
    List<Extent> dismiss() {
        dismissed = true;
        // Only a courtesy: a node that misses it stops when the polls do.
        cluster.call(node, new Revoke(id), WorkCalls.TIMEOUT);
        return outstanding.drain();
    }

    private void onSent() {
        sending = false;
        queued += sendingExtents;
        sendingExtents = 0;
        if (!assigned || pause != null) {
            assigned = true;
            poll();
        }
        if (!listener.isHandingOut()) {
            send();
        }
    }

    private void onReport(Report report) {
        report.outputs().forEach(output -> output.extents().forEach(outstanding::remove));
        report.givenBack().forEach(outstanding::remove);
        report.refused().forEach(outstanding::remove);
        queued = report.queued();
        active = report.active();
        waitingFor = report.waitingFor();
        listener.onReport(this, report);
        if (dismissed) {
            return;
        }
        // A late answer shortens the pause, or a busy coordinator's assignments would expire and make it busier.
        Duration wait = listener.pollPeriod(this).minusNanos(cluster.loop().nanoTime() - polledAtNanos);
        if (report.trouble() != null) {
            listener.onTrouble(this, report.trouble());
        } else if (!wait.isPositive() || report.outputs().size() == WorkCalls.OUTPUTS_MAX) {
            poll();
        } else {
            pause = cluster.loop().schedule(wait, this::poll);
        }
    }

    private void poll() {
        if (pause != null) {
            pause.cancel();
            pause = null;
        }
        if (!dismissed) {
            polledAtNanos = cluster.loop().nanoTime();
            call(new Poll(id, listener.rate()), this::onReport);
        }
    }

    private <R> void call(Call<R> call, Consumer<R> onReply) {
        CompletableFuture<R> reply = cluster.call(node, call, WorkCalls.TIMEOUT);
        // A task of its own, so that a broken invariant stops the node instead of vanishing into a future.
        reply.whenComplete((value, failure) -> cluster.loop().execute(() -> {
            if (dismissed) {
                return;
            }
            if (failure == null) {
                onReply.accept(value);
            } else {
                listener.onTrouble(this, Trouble.passing(Futures.messageOf(failure)));
            }
        }));
    }
}
