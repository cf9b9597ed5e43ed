package io.stillframe.client;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/** Numbers a client's writes. */
final class Session {
    /** It is odd, so no two ranges get the same id. */
    private static final long ID_SPREAD = 0x9e3779b97f4a7c15L;

    final KeyQueues queues = new KeyQueues();

    private final long id;
    private final Map<Long, Lane> busyLanes = new HashMap<>();
    private long lastSequence;

    /**
     * The unfinished writes for one range, which nodes know as a session of its own. A range keeps every receipt that
     * follows a session's oldest unfinished write, so one stuck range would otherwise make all the others keep theirs.
     * A write that turns out to belong to another range is as safe as any.
     */
    static final class Lane {
        final long id;
        private final SequencedSet<Long> unfinished = new LinkedHashSet<>();

        private Lane(long id) {
            this.id = id;
        }

        long settledBelow() {
            return unfinished.getFirst();
        }
    }

    Session(long id) {
        this.id = id;
    }

    Lane laneFor(long rangeId) {
        return busyLanes.computeIfAbsent(id + rangeId * ID_SPREAD, Lane::new);
    }

    /** Returns the write's sequence number. */
    long begin(Lane lane) {
        lane.unfinished.add(++lastSequence);
        return lastSequence;
    }

    void finish(Lane lane, long sequence) {
        lane.unfinished.remove(sequence);
        if (lane.unfinished.isEmpty()) {
            busyLanes.remove(lane.id);
        }
    }
}
