package io.stillframe.meta.leader;

import io.stillframe.meta.calls.Internal;
import io.stillframe.meta.placement.Directory;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Route;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a voter of the metadata group has heard of all ranges. It lives on the control loop, and outlasts terms, so that a
 * new leader needs only the latest news. Any of it may be old: {@link Fitness} says what a leader can go by.
 */
public final class RangeSurvey {
    /** With more gaps than one in this many ranges, too many lookups would go astray. */
    private static final int RANGES_PER_GAP_MIN = 1_000;

    final Directory directory = new Directory();
    final LeaseholderReports words = new LeaseholderReports();
    private final Map<Integer, Hearing> hearings = new HashMap<>();

    /** The term that stores the directory's changes, if there is one. */
    @Nullable
    DirectoryStore store;

    /** Returns whether none of the node's words that stand is older than this report. */
    public boolean hear(Internal.ReportRanges report, long nowNanos) {
        int node = report.node();
        Hearing before = hearings.get(node);
        Hearing hearing = before != null && before.isContinuedBy(report) ? before : new Hearing(report);
        if (hearing != before) {
            hearings.put(node, hearing);
            directory.holdings(node).rangeIds().forEach(rangeId -> words.withdraw(rangeId, node, nowNanos));
            if (before != null && !before.isOfRun(report.run())) {
                words.onRestart(node);
            }
        }
        if (!hearing.take(report.stretch())) {
            return false;
        }
        report.unled().forEach(rangeId -> words.withdraw(rangeId, node, nowNanos));
        offer(report.changed().stream().map(Internal.RangeReport::route).toList(), nowNanos);
        for (Internal.RangeReport range : report.changed()) {
            if (range.figures() != null) {
                directory.measure(range.route(), range.figures(), nowNanos);
            }
            words.hear(range.route(), range.lagging(), nowNanos);
        }
        return hearing != before || hearing.isComplete();
    }

    /** How far it has the news of the node and run that sent this report. */
    public long heardThrough(Internal.ReportRanges report) {
        Hearing hearing = hearings.get(report.node());
        return hearing != null && hearing.isOfRun(report.run()) ? hearing.through() : 0;
    }

    boolean hasAllNewsOf(int node) {
        Hearing hearing = hearings.get(node);
        return hearing != null && hearing.isComplete();
    }

    /** Whether a leader can begin with this directory, before it has read the stored one. */
    boolean isWarm() {
        return directory.get(RangeDescriptor.META_ID) != null
                && directory.size()
                        > (long) RANGES_PER_GAP_MIN * directory.gaps().size();
    }

    void offer(List<Route> routes, long nowNanos) {
        List<Long> changed = new ArrayList<>();
        routes.forEach(route -> changed.addAll(directory.offer(route, nowNanos)));
        changed.forEach(rangeId -> words.onChanged(rangeId, directory.get(rangeId), nowNanos));
        if (store != null) {
            store.onChanged(changed);
        }
    }
}
