package io.stillframe.backup.jobs;

import io.stillframe.backup.api.RestoreMode;
import io.stillframe.backup.jobs.ledger.ClusterFence;
import io.stillframe.backup.jobs.ledger.Ledger;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.JobStore;
import io.stillframe.backup.jobs.state.Order;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.environment.Feature;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a cluster takes while it waits behind the gate of {@code init --restore}. See {@link Ledger}. */
record Gate(Term term, JobStore store, Ledger ledger) {

    /** Any other job would back up nothing, or load keys that nobody could read. */
    void requireAllowed(Order order) {
        ClusterFence fence = ledger.clusterFence();
        if ((fence.isPaused() || fence.isClosed()) && order.kind().loadsKeys() && !order.restoresAllKeys()) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "this cluster is paused or closed, so nobody would get those keys; see `stillframe status`");
        }
        if (fence.isErased() && !order.restoresAllKeys()) {
            throw new StillframeException(ErrorCode.ERR, ClusterFence.ERASED);
        }
        if (!order.restoresAllKeys()
                && store.unfinished().stream().anyMatch(job -> job.order().hasRejoined())) {
            throw new StillframeException(
                    ErrorCode.ERR, "this cluster is a standby, and takes no other job. Check --addr");
        }
        if (order.mode() == RestoreMode.REJOIN && !term.cluster().has(Feature.REJOINING)) {
            throw Feature.REJOINING.refusal();
        }
        if (ledger.isGated() && !order.restoresAllKeys()) {
            throw new StillframeException(
                    ErrorCode.ERR, "this cluster takes no other job until a restore of all keys is complete");
        }
    }

    /** The job that an earlier {@code init --restore} with this order started, unless that came to nothing. */
    Optional<Job> earlierRestore(Order order) {
        if (!term.leader().founding().gated()) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "the cluster was already formed, without --restore, and may have served clients. Stop its nodes and"
                            + " start them with empty directories, or use `stillframe restore`");
        }
        Optional<Job> earlier = store.all().stream()
                .filter(job -> job.order().restoresAllKeys() && (!job.hasEnded() || job.succeeds()))
                .findFirst()
                .filter(job ->
                        job.order().collection().uri().equals(order.collection().uri()))
                .filter(job -> job.order().asOf() == order.asOf() || job.order().requestId() == order.requestId())
                .filter(job -> job.order().mode() == order.mode())
                .filter(job -> readsBackupsOf(job, order.collection().cluster()));
        if (earlier.isEmpty() && !ledger.isGated()) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "the cluster was already formed and restored; `stillframe job list` shows from what");
        }
        return earlier;
    }

    private static boolean readsBackupsOf(Job restore, @Nullable String asked) {
        String source = restore.sourceCluster();
        return asked == null
                || (source == null
                        ? asked.equals(restore.order().collection().cluster())
                        : asked.strip().equals(source));
    }

    List<String> warnings() {
        return ledger.isGated() && !store.isRestoringAllKeys()
                ? List.of("the cluster serves nothing until it has been restored, and no restore is running."
                        + " Run `stillframe init --restore URI` again")
                : List.of();
    }
}
