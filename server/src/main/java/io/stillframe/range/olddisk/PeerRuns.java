package io.stillframe.range.olddisk;

import java.util.ArrayList;
import java.util.List;

/** The positions that a peer's last few runs have given. They overlap only if a copy of its disk runs beside the original. */
final class PeerRuns {
    private static final int RUNS_MAX = 4;

    private static final class Run {
        final long incarnation;
        final long first;
        long highest;
        boolean refused;

        Run(long incarnation, long first) {
            this.incarnation = incarnation;
            this.first = first;
        }
    }

    /** The newest comes first. */
    private final List<Run> runs = new ArrayList<>();

    /** Returns false for a copy that has leapt although the original has gone on since it was made, and ever after. */
    boolean accept(long incarnation, long position, boolean leaps) {
        Run run = find(incarnation, position);
        run.refused |= leaps && runs.stream().anyMatch(other -> other != run && other.highest >= run.first);
        if (!run.refused) {
            run.highest = Math.max(run.highest, position);
        }
        return !run.refused;
    }

    boolean isRefused(long incarnation) {
        for (Run run : runs) {
            if (run.incarnation == incarnation) {
                return run.refused;
            }
        }
        return false;
    }

    private Run find(long incarnation, long position) {
        for (Run run : runs) {
            if (run.incarnation == incarnation) {
                return run;
            }
        }
        if (runs.size() == RUNS_MAX) {
            runs.removeLast();
        }
        runs.addFirst(new Run(incarnation, position));
        return runs.getFirst();
    }
}
