package io.stillframe.environment;

import org.jspecify.annotations.Nullable;

/**
 * The numbers by which nodes tell whether all of them know a release's messages and log entries. What is new in a release
 * waits for {@code Cluster.hasReached} with that release's own number.
 */
public final class Release {
    /** The oldest release whose nodes can be in a cluster with this one's. */
    public static final int V0_6_0 = 6;

    public static final int V0_7_0 = 7;
    public static final int V0_7_1 = 8;
    public static final int V0_8_0 = 9;

    /** What this build reports. No gate may name it, or the next upgrade would shut that gate again. */
    public static final int CURRENT = V0_8_0;

    public static final String STEP_SKIPPED =
            "the cluster has not finished an upgrade to 0.7.1. Start this node on 0.7.1 and finish that upgrade first, or stop all nodes and start them on this release";

    private Release() {}

    /** Null for a number that this build does not know. */
    public static @Nullable String versionOf(int release) {
        return switch (release) {
            case V0_6_0 -> "0.6.0";
            case V0_7_0 -> "0.7.0";
            case V0_7_1 -> "0.7.1";
            case V0_8_0 -> "0.8.0";
            default -> null;
        };
    }

    /** The version of this build, such as 0.7.0, or null if it does not run from its jar. */
    public static @Nullable String ownVersion() {
        return Release.class.getPackage().getImplementationVersion();
    }
}
