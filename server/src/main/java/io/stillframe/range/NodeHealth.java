package io.stillframe.range;

import io.stillframe.range.peer.Liveness;
import java.time.Duration;
import java.util.List;

/** Whether this node is fit to lead, and what its replicas do when a peer comes or goes. */
final class NodeHealth implements Liveness.Listener {
    private static final long LOG_STUCK_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long WRITER_STUCK_NANOS = Duration.ofSeconds(5).toNanos();

    final Stopwatch writerBusy;

    private final RangeHostConfig config;
    private final ReplicaTable replicas;
    private final Scheduler scheduler;
    private boolean refusesLeases;

    NodeHealth(RangeHostConfig config, ReplicaTable replicas, Scheduler scheduler) {
        this.config = config;
        this.replicas = replicas;
        this.scheduler = scheduler;
        this.writerBusy = new Stopwatch(config.loop());
    }

    void setRefusesLeases(boolean refuse) {
        refusesLeases = refuse;
    }

    @Override
    public boolean refusesLeases() {
        return refusesLeases;
    }

    @Override
    public boolean isHealthy() {
        return scheduler.syncing.elapsedNanos() < LOG_STUCK_NANOS && writerBusy.elapsedNanos() < WRITER_STUCK_NANOS;
    }

    @Override
    public boolean standsAlone() {
        List<Integer> onlySelf = List.of(config.nodeId());
        return replicas.all().stream()
                .anyMatch(replica -> replica.raft.members().voters().equals(onlySelf));
    }

    @Override
    public void onPeerChanged(int node, boolean restarted) {
        for (Replica replica : replicas.all()) {
            if (restarted && replica.raft.leader() == node) {
                replica.raft.doubtLeader();
            }
            if (replica.raft.leader() == node || replica.raft.members().contains(node)) {
                scheduler.keepTicking(replica);
            }
        }
    }
}
