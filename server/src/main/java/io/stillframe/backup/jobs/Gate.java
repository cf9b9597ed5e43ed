package io.stillframe.backup.jobs;

import io.stillframe.backup.api.RestoreMode;
import io.stillframe.backup.jobs.ledger.ClusterRole;
import io.stillframe.backup.jobs.ledger.Ledger;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.JobStore;
import io.stillframe.backup.jobs.state.Order;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.environment.Feature;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a cluster takes while it waits behind the gate of {@code init --restore}. See {@link Ledger}. */
record Gate(Term term, JobStore store, Ledger ledger) {

    /** Any other job would back up nothing, or load keys that nobody could read. */
    void requireAllowed(Order order) {
        String objection = order.restoresAllKeys() ? null : objectionTo(order);
        if (objection != null) {
            throw new StillframeException(ErrorCode.ERR, objection);
        }
        if (order.mode() == RestoreMode.REJOIN && !term.cluster().has(Feature.REJOINING)) {
            throw Feature.REJOINING.refusal();
        }
    }

    /** No job loads keys beside one that restores all, which the coordinator sees to. */
    private @Nullable String objectionTo(Order order) {
        if (ledger.isGated()) {
            return "this cluster takes no other job until a restore of all keys is complete";
        }
        ClusterRole role = ledger.role();
        return switch (role) {
            case ClusterRole.Paused _, ClusterRole.Closed _ ->
                order.kind().loadsKeys()
                        ? "this cluster is paused or closed, so nobody would get those keys; see `stillframe status`"
                        : null;
            case ClusterRole.Erased _, ClusterRole.Gated _ ->
                "this cluster takes no such job, because " + role.explanation();
            case ClusterRole.Standby(long job, long _) ->
                store.require(job).order().hasRejoined()
                                || ledger.clusterFence().isErased()
                        ? "this cluster is a standby, and takes no other job. Check --addr"
                        : null;
            case ClusterRole.Serving _, ClusterRole.Opening _, ClusterRole.Restoring _, ClusterRole.Rejoining _ -> null;
        };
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
}
