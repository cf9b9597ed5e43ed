package io.stillframe.sim.cluster;

import io.stillframe.sim.Simulator;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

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
    /** Consumers follow change feeds. */
    FEEDS(0),
    /** Nodes revoke their promises to peers that are well. */
    FALSE_ALARMS(0),
    ROLLBACKS(Rollbacks::new),
    IMPORTS(Imports::new),
    /** A schedule, which may be continuous and may merge its fulls, with every backup restored as it appears. */
    SCHEDULE(Moments::new),
    STANDBY(StandbyCluster::new),
    /** The schedule encrypts its backups. */
    KEY_CHANGES(KeyChanges::new),
    FULL_DISKS(FullDisks::new),
    NAMED_USER(NamedUser::new),
    REPAIR(QuietRepair::new);

    /** Of the {@code cluster} scenario's seeds. */
    private final double share;

    @SuppressWarnings("ImmutableEnumChecker") // It refers to a constructor.
    private final @Nullable Function<Activity.Stage, Activity> activity;

    Extra(double share) {
        this.share = share;
        activity = null;
    }

    Extra(Function<Activity.Stage, Activity> activity) {
        share = 0;
        this.activity = activity;
    }

    /** Any combination, but for large values, which would take most of a campaign's time. */
    static Set<Extra> chooseFreely(Simulator simulator) {
        double share = simulator.pick(List.of(0.4, 0.6, 0.9));
        Set<Extra> chosen = EnumSet.complementOf(EnumSet.of(LARGE_VALUES));
        chosen.removeIf(_ -> !simulator.chance(share));
        if (chosen.contains(STANDBY) || chosen.contains(KEY_CHANGES)) {
            chosen.add(SCHEDULE);
        }
        return chosen;
    }

    boolean isActivity() {
        return activity != null;
    }

    /** Empty for one that the scenario or its users see to. */
    Optional<Activity> start(Activity.Stage stage) {
        return Optional.ofNullable(activity).map(starter -> starter.apply(stage));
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
