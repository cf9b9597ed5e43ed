package io.stillframe.sim;

import io.stillframe.range.Ranges;
import io.stillframe.range.host.RangeHost;
import io.stillframe.range.peer.Liveness;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** Knows which nodes may count on a promise that has been revoked. Only such a node may hold a lease beside its successor. */
public final class Revocations {
    private final Simulator simulator;
    private final IdentityHashMap<Ranges, Map<Integer, Long>> countsByGiver = new IdentityHashMap<>();
    private final Map<Integer, Long> misledUntilNanos = new HashMap<>();

    public Revocations(Simulator simulator) {
        this.simulator = simulator;
    }

    /** Call it before each check. It also asks the runs that have ended since the last call. */
    public void review(List<Ranges> running, List<Integer> nodes) {
        running.forEach(ranges -> countsByGiver.computeIfAbsent(ranges, _ -> new HashMap<>()));
        countsByGiver.forEach((giver, counts) -> {
            for (int node : nodes) {
                long count = ((RangeHost) giver).revocationsOf(node);
                if (count > counts.getOrDefault(node, 0L)) {
                    counts.put(node, count);
                    misledUntilNanos.put(node, simulator.nowNanos() + Liveness.PROMISE.toNanos());
                }
            }
        });
        countsByGiver.keySet().retainAll(running);
    }

    public boolean mayMislead(int node) {
        return simulator.nowNanos() < misledUntilNanos.getOrDefault(node, 0L);
    }
}
