package io.stillframe.range.peer;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** Every peer heard of since this node started. */
final class PeerTable {
    private final List<Peer> all = new CopyOnWriteArrayList<>();
    private volatile @Nullable Peer[] byId = new Peer[0];

    /** Any thread. */
    @Nullable
    Peer find(int node) {
        @Nullable Peer[] peers = byId;
        return node < peers.length ? peers[node] : null;
    }

    Peer get(int node) {
        Peer peer = find(node);
        return peer == null ? add(node) : peer;
    }

    private synchronized Peer add(int node) {
        Peer peer = find(node);
        if (peer == null) {
            peer = new Peer(node);
            all.add(peer);
            @Nullable Peer[] peers = Arrays.copyOf(byId, Math.max(byId.length, node + 1));
            peers[node] = peer;
            byId = peers;
        }
        return peer;
    }

    List<Peer> all() {
        return all;
    }
}
