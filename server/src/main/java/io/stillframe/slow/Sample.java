package io.stillframe.slow;

import io.stillframe.protocol.Key;
import io.stillframe.trace.Stage;
import io.stillframe.trace.Trace;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * One request that was kept.
 *
 * @param keys the one that it waited for, if that is known, or else its first ones
 */
record Sample(Kind kind, long endNanos, long totalNanos, Map<Stage, Long> stageNanos, List<Key> keys) {
    static Sample of(Kind kind, Trace trace, List<Key> keys) {
        Map<Stage, Long> stages = new EnumMap<>(Stage.class);
        for (Stage stage : Stage.ALL) {
            if (trace.nanos(stage) > 0) {
                stages.put(stage, trace.nanos(stage));
            }
        }
        Key awaited = trace.awaitedKey();
        return new Sample(
                kind, trace.endNanos(), trace.totalNanos(), stages, awaited == null ? keys : List.of(awaited));
    }

    static Sample inGateway(long endNanos, long nanos, long forKeysNanos, List<Key> keys) {
        return new Sample(
                Kind.GATEWAY,
                endNanos,
                nanos,
                new EnumMap<>(Map.of(Stage.GATEWAY, nanos - forKeysNanos, Stage.KEY, forKeysNanos)),
                keys);
    }

    long startNanos() {
        return endNanos - totalNanos;
    }
}
