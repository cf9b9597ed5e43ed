package io.stillframe.client;

import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import org.jspecify.annotations.Nullable;

/** What the client believes about a span: a whole range, or what is left of one whose other keys have newer routes. */
final class CachedRange {
    final Span span;
    final RangeDescriptor descriptor;
    int leader;
    long term;

    /** While no leader is known, the last that was. Requests may still be waiting for it. */
    private int formerLeader = RangeDescriptor.NO_NODE;

    /** Whether the cache has dropped it for newer routes. */
    boolean replaced;

    /** The last round of {@link Standbys} that was told of this range. */
    long usedInRound = -1;

    @Nullable
    LeaderSearch search;

    CachedRange(Span span, Route route) {
        this.span = span;
        descriptor = route.range();
        leader = route.leader();
        term = route.term();
    }

    CachedRange narrowedTo(Span part) {
        return new CachedRange(part, new Route(descriptor, leader, term));
    }

    /** The belief as a route whose bounds are this span's. */
    Route toRoute() {
        RangeDescriptor range = new RangeDescriptor(
                descriptor.id(),
                descriptor.generation(),
                span,
                descriptor.voters(),
                descriptor.learners(),
                descriptor.pinned());
        return new Route(range, leader, term);
    }

    /** Takes a hint about the same generation of this range, unless the hint is older. */
    void update(Route hint) {
        if (hint.term() > term || (hint.term() == term && hint.leader() != RangeDescriptor.NO_NODE)) {
            formerLeader = lastKnownLeader();
            leader = hint.leader();
            term = hint.term();
        }
    }

    void doubt(int node) {
        if (leader == node) {
            formerLeader = node;
            leader = RangeDescriptor.NO_NODE;
        }
    }

    int lastKnownLeader() {
        return leader == RangeDescriptor.NO_NODE ? formerLeader : leader;
    }
}
