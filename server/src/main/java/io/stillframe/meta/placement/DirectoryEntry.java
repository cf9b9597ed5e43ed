package io.stillframe.meta.placement;

import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import java.util.List;

/**
 * The directory's entry for one range.
 *
 * @param settledSinceNanos when its bounds last changed, or it was last seen busy
 * @param unused whether it was seen to be made, and has had no request since. A load of 0 does not show that, since each
 *     new leaseholder reports that at first
 */
public record DirectoryEntry(Route route, RangeFigures figures, long settledSinceNanos, boolean unused) {
    public RangeDescriptor range() {
        return route.range();
    }

    public long id() {
        return range().id();
    }

    public int leader() {
        return route.leader();
    }

    public Span span() {
        return range().span();
    }

    public List<Integer> voters() {
        return range().voters();
    }
}
