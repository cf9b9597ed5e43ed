package io.stillframe.range.replica;

import io.stillframe.environment.Knob;
import io.stillframe.environment.Tuning;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Limits the campaigns that one loop's replicas run at once. Thousands at once would all wait behind each other, time out
 * and start again. Ranges that requests wait for go first, and a replica needs no ticks while it waits its turn. Votes are
 * never held back. See {@code journal/many-replicas.md}.
 */
final class CampaignWindow {
    private static final Knob AT_ONCE = Knob.limit("campaigns at once", 256, 2);

    /** A campaign that has not won by now waits for a node that is far or down, and not for this loop. */
    private static final long PLACE_KEPT_NANOS = Duration.ofMillis(150).toNanos();

    private final Loop loop;
    private final Tuning tuning;
    private final Map<Replica, Long> placesSinceNanos = new LinkedHashMap<>();

    /** Those that have been given a place, and have yet to use it. */
    private final Set<Replica> called = new HashSet<>();

    private final SequencedSet<Replica> inDemand = new LinkedHashSet<>();
    private final SequencedSet<Replica> others = new LinkedHashSet<>();

    CampaignWindow(Loop loop, Tuning tuning) {
        this.loop = loop;
        this.tuning = tuning;
    }

    /** Whether the replica may campaign now. If not, it is in line. */
    boolean admits(Replica replica) {
        if (called.remove(replica) || replica.id == RangeDescriptor.META_ID) {
            return true;
        }
        placesSinceNanos.remove(replica);
        if (hasRoom() && !hasLine()) {
            placesSinceNanos.put(replica, loop.nanoTime());
            return true;
        }
        if (replica.candidacy.isInDemand()) {
            others.remove(replica);
            inDemand.add(replica);
        } else if (!inDemand.contains(replica)) {
            others.add(replica);
        }
        return false;
    }

    boolean hasLine() {
        return !inDemand.isEmpty() || !others.isEmpty();
    }

    /** Frees the places of campaigns that are over, and gives them to the next in line, which must then be ticked. */
    void advance(Consumer<Replica> onCalled) {
        long nowNanos = loop.nanoTime();
        placesSinceNanos
                .entrySet()
                .removeIf(place -> !needsLeader(place.getKey()) || nowNanos - place.getValue() > PLACE_KEPT_NANOS);
        called.retainAll(placesSinceNanos.keySet());
        // Another voter may have won most of the line meanwhile.
        for (long left = 4 * tuning.valueOf(AT_ONCE); left > 0 && hasRoom() && hasLine(); left--) {
            Replica next = (inDemand.isEmpty() ? others : inDemand).removeFirst();
            if (needsLeader(next)) {
                placesSinceNanos.put(next, nowNanos);
                called.add(next);
                onCalled.accept(next);
            }
        }
    }

    private boolean hasRoom() {
        return placesSinceNanos.size() < tuning.valueOf(AT_ONCE);
    }

    private static boolean needsLeader(Replica replica) {
        return !replica.isGone() && replica.raft.leader() == RangeDescriptor.NO_NODE;
    }
}
