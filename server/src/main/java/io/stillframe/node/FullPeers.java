package io.stillframe.node;

import io.stillframe.meta.Cluster;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.range.Ranges;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Which of the nodes that share ranges with this one have full disks. Each says so itself, again and again, so this
 * needs no metadata group and costs nothing while disks have room. A node of an older release refuses the call.
 */
final class FullPeers {
    private static final Duration BELIEVED_FOR = Duration.ofSeconds(2);

    record NoteFullDisk(int node) implements Call<Call.Ok> {}

    private final Cluster cluster;
    private final Ranges ranges;
    private final Map<Integer, Long> heardAtNanos = new ConcurrentHashMap<>();

    FullPeers(Cluster cluster, Ranges ranges) {
        this.cluster = cluster;
        this.ranges = ranges;
        cluster.handle(NoteFullDisk.class, Role.NODE, call -> {
            heardAtNanos.put(call.node(), cluster.loop().nanoTime());
            return CompletableFuture.completedFuture(new Call.Ok());
        });
    }

    /** Call it on the control loop, a few times within {@link #BELIEVED_FOR}. */
    void tick(boolean ownDiskIsFull) {
        heardAtNanos.values().removeIf(nanos -> cluster.loop().nanoTime() - nanos > BELIEVED_FOR.toNanos());
        if (ownDiskIsFull) {
            Futures.on(cluster.loop(), ranges.replicas())
                    .thenAccept(replicas -> replicas.stream()
                            .flatMap(replica -> replica.route().range().voters().stream())
                            .filter(voter -> voter != cluster.nodeId())
                            .distinct()
                            .forEach(peer -> cluster.call(peer, new NoteFullDisk(cluster.nodeId()), BELIEVED_FOR)));
        }
    }

    /** Any thread. */
    boolean isEmpty() {
        return heardAtNanos.isEmpty();
    }

    /** Any thread. */
    boolean contains(int node) {
        return heardAtNanos.containsKey(node);
    }
}
