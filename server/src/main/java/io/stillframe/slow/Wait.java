package io.stillframe.slow;

/** What one node can tell of a wait by itself. */
enum Wait {
    /** The kernel had a serving thread ready to run, and ran another. */
    NO_CORE(Cause.CORE),
    /** The whole process, or its machine, stood still. */
    PAUSED(Cause.CORE),
    BUSY_LOOP(Cause.CORE),
    COLLECTOR(Cause.COLLECTOR),
    LOG(Cause.LOG),
    FOLLOWERS(Cause.PEER),
    FOLLOWERS_LOGS(Cause.PEER),
    KEY(Cause.KEY),
    KEY_IN_GATEWAY(Cause.KEY),
    GATEWAY(Cause.GATEWAY),
    COLD_READ(Cause.COLD_READ),
    STORE(Cause.STORE),
    SCAN(Cause.SCAN),
    LEASE(Cause.LEASE),
    ARRIVAL(Cause.ARRIVAL),
    /** For prepares, which had waits of their own. */
    VOTES(Cause.PEER),
    /** For writes of the same key, which had too. */
    EARLIER_WRITES(Cause.KEY);

    final Cause cause;

    Wait(Cause cause) {
        this.cause = cause;
    }

    boolean isForFollowers() {
        return this == FOLLOWERS || this == FOLLOWERS_LOGS;
    }
}
