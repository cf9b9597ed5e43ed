package io.stillframe.range.serve;

import io.stillframe.range.replica.Replica;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Holds one range loop's writes back until followers have told the time since they arrived. Until then the leader's clock
 * may have missed a pause, and would stamp them below writes that other ranges have answered. A range's writes keep their
 * order, and share one wait. See {@code journal/heard-stamps.md}.
 */
final class StampLines {
    /** The round is that of its first write. */
    private record Line(long round, List<Pending> writes) {}

    private final Confirmations confirmations;
    private final Map<Replica, Line> lines = new HashMap<>();

    StampLines(Confirmations confirmations) {
        this.confirmations = confirmations;
    }

    /** Whether a write that arrived in this round may be stamped now. */
    boolean allow(Replica replica, long round) {
        if (round == Confirmations.NO_ROUND) {
            return true;
        }
        Line line = lines.get(replica);
        return (line == null || round < line.round()) && confirmations.hearTime(replica.view(), round);
    }

    /** Places the write again once it may be allowed, or else after a tick. */
    void hold(Replica replica, long round, Pending write) {
        Line line = lines.get(replica);
        if (line == null) {
            line = new Line(round, new ArrayList<>());
            lines.put(replica, line);
            confirmations.awaitTime(
                    replica.view(), round, () -> replica.loop.strand().dispatch(() -> release(replica)));
        }
        line.writes().add(write);
    }

    private void release(Replica replica) {
        Line line = lines.remove(replica);
        if (line != null) {
            line.writes().forEach(Pending::run);
        }
    }
}
