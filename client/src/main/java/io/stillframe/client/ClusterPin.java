package io.stillframe.client;

import io.stillframe.rpc.ClusterCheck;
import io.stillframe.rpc.Hello;
import io.stillframe.rpc.Self;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds a client to one cluster: the one named in its options, or else the first that it meets.
 *
 * <p>After a disaster the old addresses answer for a new cluster, which has neither the keys nor the receipts that
 * make a retry harmless. A client that went on there would repeat a payment. So a node of any other cluster counts as
 * unreachable. It is no error of its own, since one reused address says nothing about the others. A node that is in no
 * cluster yet is refused too, because its connection would outlast its joining one. See journal/disaster-recovery.md.
 *
 * <p>A former source that is promoted keeps its id, though its history is another. Its nodes tell their earlier clients from new
 * ones by the {@linkplain Hello#opening opening} that each first met. See journal/one-role.md.
 */
final class ClusterPin implements ClusterCheck {
    private final Consumer<String> onStranger;
    private final AtomicLong firstOpening;
    private final SortedMap<String, String> strangers = new TreeMap<>();
    private volatile @Nullable String clusterId;
    private String advice = "to use that cluster, open a new client";

    /** The listener hears the address of each node of another cluster, every time that it is dialled. All pins of a client share {@code firstOpening}. */
    ClusterPin(@Nullable String clusterId, AtomicLong firstOpening, Consumer<String> onStranger) {
        this.firstOpening = firstOpening;
        this.clusterId = clusterId;
        this.onStranger = onStranger;
    }

    /** Any thread may ask. Null until the client has met a cluster. */
    @Nullable
    String clusterId() {
        return clusterId;
    }

    @Override
    public @Nullable String objectionTo(String address, String nodesCluster) {
        if (nodesCluster.equals(Self.NO_CLUSTER)) {
            return "it is in no cluster yet";
        }
        if (clusterId == null) {
            clusterId = nodesCluster;
        }
        if (nodesCluster.equals(clusterId)) {
            strangers.remove(address);
            return null;
        }
        strangers.put(address, nodesCluster);
        onStranger.accept(address);
        return "it is in another cluster";
    }

    @Override
    public long opening() {
        return firstOpening.get();
    }

    @Override
    public void onMet(long opening) {
        firstOpening.compareAndSet(Hello.NEW_CLIENT, opening);
    }

    /** What to add to the message of a request that went unanswered. */
    String remark() {
        Map.Entry<String, String> stranger = strangers.firstEntry();
        return stranger == null
                ? ""
                : " (%s belongs to cluster %s, and this client to %s; %s)"
                        .formatted(stranger.getKey(), stranger.getValue(), clusterId, advice);
    }

    /** Says in each {@link #remark} why a client that follows restores has not moved. */
    void explainStay(String reason) {
        advice = reason;
    }

    /** For control calls, one of which forms a cluster. */
    ClusterCheck orUnformed() {
        return (address, nodesCluster) ->
                nodesCluster.equals(Self.NO_CLUSTER) ? null : objectionTo(address, nodesCluster);
    }
}
