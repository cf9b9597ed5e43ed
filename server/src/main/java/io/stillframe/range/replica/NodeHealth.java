package io.stillframe.range.replica;

import io.stillframe.range.RangeListener;
import io.stillframe.range.health.Reluctance;
import io.stillframe.range.peer.Liveness;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;

/** Whether this node is fit to lead, and what its replicas do when a peer comes or goes. */
public final class NodeHealth implements Liveness.Listener {
    private static final long LOG_STUCK_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long WRITER_STUCK_NANOS = Duration.ofSeconds(5).toNanos();

    private final int self;
    private final ReplicaTable replicas;
    private final RangeListener listener;
    private final List<Stopwatch> syncs = new ArrayList<>();
    private final List<Stopwatch> writers = new ArrayList<>();
    /** Range loops add to it. It may also have ranges that this node no longer leads. */
    private final Set<Long> led = new ConcurrentSkipListSet<>();

    private boolean refusesLeases;
    private Reluctance reluctance = Reluctance.NONE;

    public NodeHealth(int self, ReplicaTable replicas, RangeListener listener) {
        this.self = self;
        this.replicas = replicas;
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

    void onLeading(long rangeId) {
        led.add(rangeId);
    }

    /** The replicas that lead. Those that follow cost nothing here. */
    public List<Replica> leaders() {
        forgetLostLeads();
        return led.stream().flatMap(id -> Stream.ofNullable(replicas.get(id))).toList();
    }

    public void forgetLostLeads() {
        led.removeIf(id -> {
            Replica replica = replicas.get(id);
            return replica == null || replica.raft.leadership() == null;
        });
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
        for (Replica replica : replicas.all()) {
            if (restarted && replica.raft.leader() == peer) {
                replica.raft.doubtLeader();
            }
            if (replica.raft.leader() == peer || replica.raft.members().contains(peer)) {
                replica.loop.scheduler().keepTicking(replica);
                if (replica.raft.leadership() != null) {
                    listener.onRangeChanged(replica.id);
                }
            }
        }
    }
}
