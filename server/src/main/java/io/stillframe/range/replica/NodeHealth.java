package io.stillframe.range.replica;

import io.stillframe.range.peer.Liveness;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Whether this node is fit to lead, and what its replicas do when a peer comes or goes. */
public final class NodeHealth implements Liveness.Listener {
    private static final long LOG_STUCK_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long WRITER_STUCK_NANOS = Duration.ofSeconds(5).toNanos();

    private final int self;
    private final List<WatchedLoop> loops = new ArrayList<>();
    private boolean refusesLeases;

    private record WatchedLoop(
            LocalNode node, ReplicaTable replicas, ReplicaScheduler scheduler, Stopwatch writerBusy) {}

    public NodeHealth(int self) {
        this.self = self;
    }

    /** Counts a range loop, with its store writer, as a part of this node. */
    public void watch(LocalNode node, ReplicaTable replicas, ReplicaScheduler scheduler, Stopwatch writerBusy) {
        loops.add(new WatchedLoop(node, replicas, scheduler, writerBusy));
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
        return loops.stream()
                .allMatch(loop -> loop.scheduler.syncing.elapsedNanos() < LOG_STUCK_NANOS
                        && loop.writerBusy.elapsedNanos() < WRITER_STUCK_NANOS);
    }

    @Override
    public boolean standsAlone() {
        List<Integer> onlySelf = List.of(self);
        return loops.stream()
                .flatMap(loop -> loop.replicas.all().stream())
                .anyMatch(replica -> replica.raft.members().voters().equals(onlySelf));
    }

    @Override
    public void onPeerChanged(int peer, boolean restarted) {
        loops.forEach(loop -> onPeerChanged(loop, peer, restarted));
    }

    private static void onPeerChanged(WatchedLoop loop, int peer, boolean restarted) {
        for (Replica replica : loop.replicas.all()) {
            if (restarted && replica.raft.leader() == peer) {
                replica.raft.doubtLeader();
            }
            if (replica.raft.leader() == peer || replica.raft.members().contains(peer)) {
                loop.scheduler.keepTicking(replica);
                if (replica.raft.leadership() != null) {
                    loop.node.listener().onRangeChanged(replica.id);
                }
            }
        }
    }
}
