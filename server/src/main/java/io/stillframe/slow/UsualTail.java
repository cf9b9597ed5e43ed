package io.stillframe.slow;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;

/** How slow a node's slowest requests are while it works for no backup. Only the watch's thread uses it. */
final class UsualTail {
    private static final int SECONDS_MIN = 5;
    private static final int SECONDS_MAX = 300;

    /** A second with so many times more or fewer requests is no measure. */
    private static final double LOAD_RATIO_MAX = 2;

    private final Deque<Second> quiet = new ArrayDeque<>();

    private record Second(double requestsPerNano, double tailNanos, Usage usage) {}

    /** Fills in the second's usual use and unusual time, and then learns from it. With no measure, all its time is unusual. */
    void judge(Slot second) {
        double load = second.requestsPerNano();
        List<Second> alike = quiet.stream()
                .filter(each -> each.requestsPerNano() <= LOAD_RATIO_MAX * load
                        && load <= LOAD_RATIO_MAX * each.requestsPerNano())
                .sorted(Comparator.comparingDouble(Second::tailNanos))
                .toList();
        Second median = alike.size() < SECONDS_MIN ? new Second(load, 0, Usage.NONE) : alike.get(alike.size() / 2);
        second.usual = median.usage();
        for (int grade = 0; grade < Grades.COUNT; grade++) {
            second.unusualNanos[grade] = Math.max(0, second.nanos[grade] - median.tailNanos() * second.counts[grade]);
        }
        if (load > 0 && !second.usage.hasBackupWork()) {
            quiet.addLast(new Second(load, second.tailNanos(), second.usage));
            if (quiet.size() > SECONDS_MAX) {
                quiet.removeFirst();
            }
        }
    }
}
