package io.stillframe.range.clock;

import java.util.List;

/**
 * Names a {@link Timeline}.
 *
 * @param id above that of every timeline that its founder had heard of
 * @param members the nodes whose clocks define it; empty while this node knows only the id
 */
public record Charter(long id, List<Integer> members) {
    /** Below every id. */
    public static final long NONE = 0;

    /** So many failures as would stop a timeline have long since stopped some range. */
    public static final int MEMBERS_MAX = 7;

    /** Ids that are drawn at the same time differ in these bits. */
    public static final int RANDOM_ID_BITS = 32;

    /** Set in an id unless the timeline is provisional. */
    public static final long SETTLED = 1L << (RANDOM_ID_BITS - 1);

    /**
     * Whether nodes write by it only {@linkplain ClusterClock#isInCompany in company}. In a smaller cluster that would stop
     * about as many ranges as it frees.
     */
    public boolean needsCompany() {
        return members.size() == MEMBERS_MAX;
    }

    public int majority() {
        return members.size() / 2 + 1;
    }
}
