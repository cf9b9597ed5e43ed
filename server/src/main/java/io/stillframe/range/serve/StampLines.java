package io.stillframe.range.serve;

import static java.util.Objects.requireNonNull;

import io.stillframe.range.replica.Replica;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Holds one range loop's writes back until followers have told the time since they arrived. Until then the leader's clock
 * may have missed a pause, and would stamp them below writes that other ranges have answered. A range's writes keep their
 * order, and those of one round share a wait. See {@code journal/heard-stamps.md}.
 */
final class StampLines {
    /** It has no writes once it has left its line. */
    private record Batch(long round, List<Pending> writes) {}

    private final Confirmations confirmations;

    /** Each in the order of its rounds. */
    private final Map<Replica, List<Batch>> lines = new HashMap<>();

    StampLines(Confirmations confirmations) {
        this.confirmations = confirmations;
    }

    /** Whether a write that arrived in this round may be stamped now. */
    boolean allow(Replica replica, long round) {
        if (round == Confirmations.NO_ROUND) {
            return true;
        }
        List<Batch> line = lines.get(replica);
        return (line == null || round < line.getFirst().round()) && confirmations.hearTime(replica.view(), round);
    }

    /** Places the write again once it may be allowed, or its wait has come to nothing. */
    void hold(Replica replica, long round, Pending write) {
        List<Batch> line = lines.computeIfAbsent(replica, _ -> new ArrayList<>(2));
        int place = line.size();
        while (place > 0 && line.get(place - 1).round() > round) {
            place--;
        }
        if (place == 0 || line.get(place - 1).round() < round) {
            Batch batch = new Batch(round, new ArrayList<>(2));
            line.add(place++, batch);
            confirmations.awaitTime(
                    replica.view(), round, () -> replica.loop.strand().dispatch(() -> release(replica, batch)));
        }
        line.get(place - 1).writes().add(write);
    }

    /** If the time was not told, the whole line starts again, and so keeps its order. */
    private void release(Replica replica, Batch last) {
        if (last.writes().isEmpty()) {
            return;
        }
        long through = confirmations.hearTime(replica.view(), last.round()) ? last.round() : Long.MAX_VALUE;
        List<Batch> line = requireNonNull(lines.get(replica));
        List<Pending> due = new ArrayList<>(last.writes().size());
        while (!line.isEmpty() && line.getFirst().round() <= through) {
            List<Pending> writes = line.removeFirst().writes();
            due.addAll(writes);
            writes.clear();
        }
        if (line.isEmpty()) {
            lines.remove(replica);
        }
        due.forEach(Pending::run);
    }
}
