package io.stillframe.range.replica;

import io.stillframe.range.peer.Liveness;
import java.time.Duration;
import java.util.List;

/** Whether this node is fit to lead, and what its replicas do when a peer comes or goes. */
public final class NodeHealth implements Liveness.Listener {
    private static final long LOG_STUCK_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long WRITER_STUCK_NANOS = Duration.ofSeconds(5).toNanos();

    public final Stopwatch writerBusy;

    private final LocalNode node;
    private final ReplicaTable replicas;
    private final ReplicaScheduler scheduler;
    private boolean refusesLeases;

    public NodeHealth(LocalNode node, ReplicaTable replicas, ReplicaScheduler scheduler) {
        this.node = node;
        this.replicas = replicas;
        this.scheduler = scheduler;
        this.writerBusy = new Stopwatch(node.loop());
    }

    public void setRefusesLeases(boolean refuse) {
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
        List<Integer> onlySelf = List.of(node.id());
        return replicas.all().stream()
                .anyMatch(replica -> replica.raft.members().voters().equals(onlySelf));
    }

    @Override
    public void onPeerChanged(int peer, boolean restarted) {
        for (Replica replica : replicas.all()) {
            if (restarted && replica.raft.leader() == peer) {
                replica.raft.doubtLeader();
            }
            if (replica.raft.leader() == peer || replica.raft.members().contains(peer)) {
                scheduler.keepTicking(replica);
                if (replica.raft.leadership() != null) {
                    node.listener().onRangeChanged(replica.id);
                }
            }
        }
    }
}
