package io.stillframe.meta;

import io.stillframe.environment.Release;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import java.util.List;

/**
 * How a cluster began: all that a founder needs to create its first replicas.
 *
 * @param gated whether it serves nothing until a restore of all keys is complete
 * @param release the {@link Release} that all its founders had, or 0 for one before version 0.6.0
 */
public record Founding(String clusterId, List<Member> founders, boolean gated, int release) {
    public static final long FIRST_RANGE_ID = 2;

    /** Whether a release before 0.6.0 founded it. The stored data of such a cluster needs some checks. */
    public boolean predatesV06() {
        return release == 0;
    }

    public List<RangeDescriptor> firstRanges() {
        List<Integer> voters = founders.stream().map(Member::id).toList();
        return List.of(
                new RangeDescriptor(RangeDescriptor.META_ID, 1, Span.ALL, voters, List.of(), false),
                new RangeDescriptor(FIRST_RANGE_ID, 1, Span.ALL, voters, List.of(), false));
    }

    public ClusterView firstView() {
        return new ClusterView(
                Settings.DEFAULTS, founders, firstRanges().getFirst().voters(), release);
    }
}
