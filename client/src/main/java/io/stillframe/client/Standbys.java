package io.stillframe.client;

import io.stillframe.rpc.RpcConnection;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Keeps connections open to the voters of the ranges in use. Any of them may be the next leader, and a TLS handshake
 * takes longer than a handover.
 */
final class Standbys {
    /** A client that makes only a call or two is gone before the first round. */
    private static final Duration ROUND_PAUSE = Duration.ofSeconds(1);

    /** Handshakes run on the loop that carries the requests. */
    private static final int DIALS_PER_ROUND = 4;

    private final Loop loop;
    private final Nodes nodes;
    private final SequencedSet<Integer> wanted = new LinkedHashSet<>();
    private long round;

    Standbys(Loop loop, Nodes nodes) {
        this.loop = loop;
        this.nodes = nodes;
    }

    void onUsed(CachedRange range) {
        if (range.usedInRound != round) {
            range.usedInRound = round;
            if (wanted.isEmpty()) {
                loop.schedule(ROUND_PAUSE, this::connect);
            }
            wanted.addAll(range.descriptor.voters());
        }
    }

    private void connect() {
        round++;
        int dials = 0;
        while (dials < DIALS_PER_ROUND && !wanted.isEmpty()) {
            RpcConnection connection = nodes.connection(wanted.removeFirst());
            if (connection != null && connection.state() == RpcConnection.State.CONNECTING) {
                dials++;
            }
        }
        if (!wanted.isEmpty()) {
            loop.schedule(ROUND_PAUSE, this::connect);
        }
    }
}
