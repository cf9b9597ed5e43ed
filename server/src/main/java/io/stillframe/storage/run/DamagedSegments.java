package io.stillframe.storage.run;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.protocol.Span;
import io.stillframe.storage.row.Interval;
import io.stillframe.storage.row.RowSource;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segments in which a read has met damage, whoever made it. Compactions leave their runs alone. Once the spans that
 * cannot be read have been cleared, the rest of such a segment is written to a new file. Any thread may use this.
 */
public final class DamagedSegments {
    private static final Logger LOG = LoggerFactory.getLogger(DamagedSegments.class);

    private final Set<Segment> unreadable = ConcurrentHashMap.newKeySet();

    /** Every row of these that is still in use can be read. */
    private final Set<Segment> salvageable = ConcurrentHashMap.newKeySet();

    /** Whether {@link #examine} may find anything. */
    public boolean mayCostRows() {
        return !unreadable.isEmpty();
    }

    /** Reads what the runs have of the damaged segments, and gives those of the spans in which that fails. */
    public Set<Span> examine(List<Run> runs, List<Span> spans) {
        Set<Span> spoilt = new HashSet<>();
        for (Segment segment : List.copyOf(unreadable)) {
            // A sound copy in memory would hide damage that requests, which never use it, go on meeting.
            segment.owner().readAhead().forget(segment);
            boolean readable = true;
            for (Run run : runs) {
                for (Slice slice : run.slices()) {
                    if (slice.segment() == segment && !canRead(run, slice.interval())) {
                        readable = false;
                        spans.stream()
                                .filter(span -> !canRead(run, slice.interval().intersect(Interval.of(span))))
                                .forEach(spoilt::add);
                    }
                }
            }
            if (readable && unreadable.remove(segment)) {
                salvageable.add(segment);
            }
        }
        return spoilt;
    }

    DamagedStoreException note(Segment segment, String fault, @Nullable Throwable cause) {
        DamagedStoreException damage =
                DamagedStoreException.confined("history segment " + segment.id() + " " + fault, cause);
        salvageable.remove(segment);
        if (unreadable.add(segment)) {
            LOG.error(damage.getMessage(), cause);
        }
        return damage;
    }

    boolean touch(Run run) {
        return mayCostRows() && run.slices().stream().map(Slice::segment).anyMatch(unreadable::contains);
    }

    /** Adds the segments that should be rewritten for their damage, and takes out those that cannot be. */
    void amend(Set<Segment> toRepack) {
        toRepack.addAll(salvageable);
        toRepack.removeAll(unreadable);
    }

    void forget(Segment segment) {
        unreadable.remove(segment);
        salvageable.remove(segment);
    }

    private static boolean canRead(Run run, Interval interval) {
        if (interval.isEmpty()) {
            return true;
        }
        try {
            for (RowSource rows = RunRows.of(run, interval, Access.PEEK); rows.hasRow(); rows.next()) {
                rows.whole();
            }
            return true;
        } catch (DamagedStoreException _) {
            return false;
        }
    }
}
