package io.stillframe.sim.cluster;

import io.stillframe.sim.Simulator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** What only some seeds of a cluster have. */
public enum Extra {
    /** Half the users go through the nodes' Redis gateways. */
    REDIS(0.4),
    /** A few values have the largest size. Such a seed takes several times as long. */
    LARGE_VALUES(0.04),
    /** The nodes begin on the previous release. */
    UPGRADE(0.2),
    /** Tenants write keys that expire within seconds, and use them around their deadlines. */
    EXPIRY(0.4),
    /** Tellers move money between accounts, and all users write keys of several ranges at once. */
    BANK(0.4),
    /** Consumers follow change feeds. Only their own scenario has them. */
    FEEDS(0);

    private final double share;

    Extra(double share) {
        this.share = share;
    }

    static Set<Extra> choose(Simulator simulator, List<Extra> certain) {
        Set<Extra> chosen = EnumSet.noneOf(Extra.class);
        for (Extra extra : values()) {
            if ((extra.share > 0 && simulator.chance(extra.share)) || certain.contains(extra)) {
                chosen.add(extra);
            }
        }
        return chosen;
    }
}
