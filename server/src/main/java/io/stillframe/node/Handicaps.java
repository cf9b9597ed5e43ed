package io.stillframe.node;

import io.stillframe.meta.agent.Agent;
import io.stillframe.range.host.RangeHost;
import java.util.EnumSet;
import java.util.Set;

/** The troubles for which a running node refuses leases. It lives on the control loop. */
final class Handicaps {
    enum Kind {
        CUT_LINK,
        SHORT_OF_CPU,
        LOSES_LARGE_PACKETS
    }

    private final Agent agent;
    private final RangeHost ranges;
    private final Set<Kind> present = EnumSet.noneOf(Kind.class);

    Handicaps(Agent agent, RangeHost ranges) {
        this.agent = agent;
        this.ranges = ranges;
    }

    void set(Kind kind, boolean isPresent) {
        if (isPresent ? present.add(kind) : present.remove(kind)) {
            ranges.setTooSlowToHandOver(
                    present.contains(Kind.SHORT_OF_CPU) || present.contains(Kind.LOSES_LARGE_PACKETS));
            agent.setHandicapped(!present.isEmpty());
        }
    }
}
