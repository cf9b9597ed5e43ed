package io.stillframe.meta.leader;

import io.stillframe.meta.calls.Internal;

/** How much of one node's {@linkplain Internal.Stretch numbered news} has arrived. Reports may be lost, late or repeated. */
final class Hearing {
    private final long run;

    /** A range that the node gave up before this was never heard of as led. */
    private final long latestAtFirst;

    private long through;
    private long latest;

    Hearing(Internal.ReportRanges first) {
        run = first.run();
        latestAtFirst = first.stretch().latest();
    }

    /** False if the node may have given up ranges of which it can no longer tell, so that nothing heard so far holds. */
    boolean isContinuedBy(Internal.ReportRanges report) {
        return isOfRun(report.run()) && report.stretch().forgotten() <= Math.max(through, latestAtFirst);
    }

    boolean isOfRun(long other) {
        return run == other;
    }

    /** Returns false for a report that a later one has overtaken. */
    boolean take(Internal.Stretch stretch) {
        if (stretch.latest() < latest) {
            return false;
        }
        latest = stretch.latest();
        if (stretch.after() <= through) {
            through = Math.max(through, stretch.through());
        }
        return true;
    }

    long through() {
        return through;
    }

    boolean isComplete() {
        return through == latest;
    }
}
