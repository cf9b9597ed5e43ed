package io.stillframe.sim.cluster;

import java.util.List;

/** A feature at work in a {@link ClusterScenario}. To add one, implement this, and give it a constant in {@link Extra}. */
interface Activity {
    /** What an activity starts with: a formed cluster whose users and faults have begun. */
    record Stage(World world, Terminal terminal, List<Host> hosts, Host unsound, Operator operator) {}

    /** What the operator may do next, while the faults last. A chore may run the simulation until it is done. */
    default List<Runnable> chores() {
        return List.of();
    }

    /** Called as the faults end. It must not wait. */
    default void heal() {}

    /** Called once the usual users have ended and all replicas agree. Schedules, feeds and an upgrade are still going on. */
    default void settle() {}

    /** Called on the healed cluster, once the schedule has been dropped, and before the history is judged. */
    default void finish() {}

    /** Called once the history has been judged, so it may do anything to the keys. */
    default void afterwards() {}
}
