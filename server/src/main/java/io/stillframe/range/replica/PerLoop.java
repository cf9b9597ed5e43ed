package io.stillframe.range.replica;

import java.util.List;
import java.util.function.Function;

/** One of a kind for each range loop. A range's id alone picks its loop, so nothing is stored and no replica ever moves. */
public record PerLoop<T>(List<T> all) {
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    public T of(Replica replica) {
        return all.get(replica.loop.number());
    }

    /** Ids that rise in steps are spread evenly, where a remainder could put them all on one loop. */
    public T of(long rangeId) {
        return all.get((int) Math.unsignedMultiplyHigh(rangeId * GOLDEN_RATIO, all.size()));
    }

    /** For what belongs to no range. */
    public T any() {
        return all.getFirst();
    }

    public <U> PerLoop<U> map(Function<T, U> maker) {
        return new PerLoop<>(all.stream().map(maker).toList());
    }
}
