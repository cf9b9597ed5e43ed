package io.stillframe.slow;

import java.util.ArrayDeque;
import java.util.Deque;

/** How slow a node's slowest requests are while it works for no backup. Only the watch's thread uses it. */
final class UsualTail {
    private static final double QUIET_CORES_MAX = 0.01;
    private static final int SECONDS_MIN = 5;
    private static final int SECONDS_MAX = 300;

    /** A second with so many times more or fewer requests is no measure. */
    private static final double LOAD_RATIO_MAX = 2;

    private final Deque<Second> quiet = new ArrayDeque<>();

    private record Second(double requestsPerNano, double tailNanos) {}

    /** Fills in the second's unusual time, and then learns from it. With no measure, all its time is unusual. */
    void judge(Slot second) {
        double load = second.requestsPerNano();
        double[] tails = quiet.stream()
                .filter(each -> each.requestsPerNano() <= LOAD_RATIO_MAX * load
                        && load <= LOAD_RATIO_MAX * each.requestsPerNano())
                .mapToDouble(Second::tailNanos)
                .sorted()
                .toArray();
        double usualNanos = tails.length < SECONDS_MIN ? 0 : tails[tails.length / 2];
        for (int grade = 0; grade < Grades.COUNT; grade++) {
            second.unusualNanos[grade] = Math.max(0, second.nanos[grade] - usualNanos * second.counts[grade]);
        }
        if (load > 0 && second.usage.rate(Usage.Figure.BACKUP_NANOS) < QUIET_CORES_MAX) {
            quiet.addLast(new Second(load, second.tailNanos()));
            if (quiet.size() > SECONDS_MAX) {
                quiet.removeFirst();
            }
        }
    }
}
