package io.stillframe.range.replica;

import io.stillframe.range.RangeListener;
import io.stillframe.range.health.Reluctance;
import io.stillframe.range.peer.Liveness;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Whether this node is fit to lead, and what its replicas do when a peer comes or goes. */
public final class NodeHealth implements Liveness.Listener {
    private static final long LOG_STUCK_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long WRITER_STUCK_NANOS = Duration.ofSeconds(5).toNanos();

    private final int self;
    private final ReplicaTable replicas;
    private final RangeListener listener;
    private final PeerSweep sweep;
    private final List<Stopwatch> syncs = new ArrayList<>();
    private final List<Stopwatch> writers = new ArrayList<>();

    private Set<Integer> namedPeers = new HashSet<>();
    private boolean refusesLeases;
    private Reluctance reluctance = Reluctance.NONE;

    public NodeHealth(int self, ReplicaWalk walk, RangeListener listener) {
        this.self = self;
        this.replicas = walk.replicas();
        this.sweep = new PeerSweep(self, walk, listener);
        this.listener = listener;
    }

    public void watchLog(ReplicaScheduler scheduler) {
        syncs.add(scheduler.syncing);
    }

    public void watchWriter(Stopwatch busy) {
        writers.add(busy);
    }

    public void setRefusesLeases(boolean refuse) {
        refusesLeases = refuse;
    }

    public Reluctance reluctance() {
        return reluctance;
    }

    public void setReluctance(Reluctance next) {
        reluctance = next;
    }

    /** Whether that node is better placed to lead. */
    public boolean yieldsTo(int node, Liveness liveness) {
        return liveness.seemsAlive(node)
                && !liveness.refusesLeases(node)
                && liveness.reluctanceOf(node).compareTo(reluctance) < 0;
    }

    /** Replicas have named these as members since the last call. */
    public Set<Integer> takeNamedPeers() {
        Set<Integer> taken = namedPeers;
        namedPeers = new HashSet<>();
        return taken;
    }

    void onPeerNamed(int peer) {
        namedPeers.add(peer);
    }

    @Override
    public boolean refusesLeases() {
        return refusesLeases;
    }

    @Override
    public boolean isHealthy() {
        return syncs.stream().allMatch(sync -> sync.elapsedNanos() < LOG_STUCK_NANOS)
                && writers.stream().allMatch(writer -> writer.elapsedNanos() < WRITER_STUCK_NANOS);
    }

    @Override
    public boolean hasSavedTimelines() {
        return listener.hasSavedTimelines();
    }

    @Override
    public boolean standsAlone() {
        List<Integer> onlySelf = List.of(self);
        return replicas.all().stream()
                .anyMatch(replica -> replica.raft.members().voters().equals(onlySelf));
    }

    @Override
    public void onPeerChanged(int peer, boolean restarted) {
        sweep.add(peer, restarted);
    }
}
