package io.stillframe.range.copy;

import io.stillframe.governor.ByteRate;
import io.stillframe.governor.Flow;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;

/**
 * How fast this node sends copies, in bytes of rows, or takes them in, in bytes received. A receiver has a pace too, since every peer may
 * be sending to it. Any thread may set the flow and the limit.
 */
public final class CopyPace {
    private static final Duration WAIT_MAX = Duration.ofMillis(100);

    private record Step(long bytes, BooleanSupplier isUrgent, Runnable action) {}

    private final Loop loop;
    private final Deque<Step> waiting = new ArrayDeque<>();
    private final long leastBytesPerSecond;
    private volatile Flow flow = Flow.unlimited();
    private boolean governed;
    private long mostBytesPerSecond = ByteRate.UNLIMITED;

    /** Copies get the least rate however much requests suffer, because a range is a replica short until they end. */
    CopyPace(Loop loop, long leastBytesPerSecond) {
        this.loop = loop;
        this.leastBytesPerSecond = leastBytesPerSecond;
    }

    public synchronized void follow(Flow governedFlow) {
        flow = governedFlow;
        governed = true;
        setMost(mostBytesPerSecond);
    }

    public synchronized void setMost(long bytesPerSecond) {
        mostBytesPerSecond = bytesPerSecond;
        if (governed) {
            flow.setLimits(leastBytesPerSecond, bytesPerSecond);
        }
    }

    /** A size between these. A loop that serves requests handles each part, so it is the least while they come first. */
    int partBytes(int least, int most) {
        return flow.isGivingWay() ? least : Math.max(least, flow.stepBytes(most));
    }

    /** Runs the step once the earlier ones are paid for. Call it on the loop. */
    void inTurn(long bytes, Runnable action) {
        inTurn(bytes, () -> false, action);
    }

    /** A step that is urgent, or becomes so while it waits, runs without being paid for. */
    void inTurn(long bytes, BooleanSupplier isUrgent, Runnable action) {
        if (isUrgent.getAsBoolean()) {
            action.run();
            return;
        }
        waiting.add(new Step(bytes, isUrgent, action));
        if (waiting.size() == 1) {
            runNext();
        }
    }

    private void runNext() {
        Duration delay = flow.delay();
        Step step = delay.isZero()
                ? waiting.element()
                : waiting.stream()
                        .filter(each -> each.isUrgent().getAsBoolean())
                        .findFirst()
                        .orElse(null);
        if (step == null) {
            loop.schedule(delay.compareTo(WAIT_MAX) < 0 ? delay : WAIT_MAX, this::runNext);
            return;
        }
        waiting.remove(step);
        if (delay.isZero()) {
            flow.charge(step.bytes());
        }
        if (!waiting.isEmpty()) {
            loop.execute(this::runNext);
        }
        step.action().run();
    }
}
