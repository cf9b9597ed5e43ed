package io.stillframe.range.reshape;

import io.stillframe.raft.RaftMessage;
import io.stillframe.range.replica.Replica;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.WeakHashMap;

/** Keeps a new range's first append for a moment, since it often arrives just before this node applies the split. */
public final class EarlyProbes {
    private static final int RANGES_MAX = 4096;
    private static final long PATIENCE_NANOS = Duration.ofMillis(400).toNanos();

    private record Probe(int from, RaftMessage.Append append, long firstSeenNanos) {}

    private final Loop loop;
    private final SequencedMap<Long, Probe> probes = new LinkedHashMap<>();

    /** Those that were born only after this node had asked for a copy. */
    private final Set<Replica> askedForCopy = Collections.newSetFromMap(new WeakHashMap<>());

    public EarlyProbes(Loop loop) {
        this.loop = loop;
    }

    /** Returns false once the range has been expected for so long that it should be copied here instead. */
    boolean keep(long rangeId, int from, RaftMessage.Append append) {
        Probe earlier = probes.get(rangeId);
        long firstSeenNanos = earlier == null ? loop.nanoTime() : earlier.firstSeenNanos();
        if (append.entries().isEmpty()) {
            probes.put(rangeId, new Probe(from, append, firstSeenNanos));
            if (probes.size() > RANGES_MAX) {
                probes.pollFirstEntry();
            }
        }
        return !isOverdue(firstSeenNanos);
    }

    private boolean isOverdue(long firstSeenNanos) {
        return loop.nanoTime() - firstSeenNanos >= PATIENCE_NANOS;
    }

    /** True once for such a replica, since the offer that answers would erase its keys for nothing. */
    public boolean takeNeedlessOffer(Replica replica) {
        return askedForCopy.remove(replica);
    }

    void deliverTo(Replica replica) {
        Probe probe = probes.remove(replica.id);
        if (probe != null && isOverdue(probe.firstSeenNanos())) {
            askedForCopy.add(replica);
        }
        if (probe != null && replica.probation.isOver()) {
            replica.raft.receive(probe.from(), probe.append());
        }
    }
}
