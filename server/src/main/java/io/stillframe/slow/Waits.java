package io.stillframe.slow;

import io.stillframe.trace.Stage;
import java.util.EnumMap;
import java.util.Map;

/** Turns a request's stages into what it waited for. */
final class Waits {
    private Waits() {}

    /**
     * A sync or a peer seems slow while the thread that waits for it has no core. So the time that the node lost during a stage is
     * taken off it first. The stages are taken to have run in their order.
     */
    static Map<Wait, Double> of(Sample sample, Timeline timeline) {
        Map<Wait, Double> waits = new EnumMap<>(Wait.class);
        long startNanos = sample.startNanos();
        for (Map.Entry<Stage, Long> stage : sample.stageNanos().entrySet()) {
            long nanos = stage.getValue();
            Timeline.Lost lost = timeline.between(startNanos, startNanos + nanos);
            waits.merge(Wait.COLLECTOR, nanos * lost.toCollector(), Double::sum);
            waits.merge(Wait.PAUSED, nanos * lost.paused(), Double::sum);
            double withoutCoreNanos = withoutCore(stage.getKey(), nanos, lost);
            waits.merge(Wait.NO_CORE, withoutCoreNanos, Double::sum);
            waits.merge(
                    in(stage.getKey(), sample.kind()),
                    nanos * (1 - lost.toCollector() - lost.paused()) - withoutCoreNanos,
                    Double::sum);
            startNanos += nanos;
        }
        waits.values().removeIf(nanos -> nanos <= 0);
        return waits;
    }

    /**
     * A request in a loop's queue loses all the time that the loop does. One that waits for a disk or a peer needs a core only as
     * that begins and ends. Other requests' waits explain the rest.
     */
    private static double withoutCore(Stage stage, long nanos, Timeline.Lost lost) {
        return switch (stage) {
            case ARRIVAL, QUEUE, PACING, APPLY, REPLY -> nanos * lost.withoutCore();
            case GATEWAY, LEASE, CONFIRM, FSYNC, MAJORITY, STORE, COMMIT_WAIT ->
                Math.min(nanos * lost.withoutCore(), 2.0 * lost.longestWaitNanos());
            case KEY, PREPARE, EARLIER_WRITES -> 0;
        };
    }

    private static Wait in(Stage stage, Kind kind) {
        return switch (stage) {
            case GATEWAY -> Wait.GATEWAY;
            case ARRIVAL -> Wait.ARRIVAL;
            case QUEUE, PACING, REPLY -> Wait.BUSY_LOOP;
            case LEASE -> Wait.LEASE;
            case CONFIRM, COMMIT_WAIT -> Wait.FOLLOWERS;
            case KEY -> kind == Kind.GATEWAY ? Wait.KEY_IN_GATEWAY : Wait.KEY;
            case PREPARE -> Wait.VOTES;
            case FSYNC -> Wait.LOG;
            case MAJORITY -> Wait.FOLLOWERS_LOGS;
            case APPLY -> Wait.STORE;
            case EARLIER_WRITES -> Wait.EARLIER_WRITES;
            case STORE -> kind == Kind.SCAN ? Wait.SCAN : Wait.COLD_READ;
        };
    }
}
