package io.stillframe.environment;

import org.jspecify.annotations.Nullable;

/**
 * The steps that a cluster climbs, and never descends. Each node reports the highest that it knows. {@link Feature} says what a
 * step turns on, and only the code that carries an upgrade out compares these numbers.
 */
public final class Release {
    /** Only stopped clusters come from this release, or from earlier ones. */
    public static final int V0_7_0 = 7;

    public static final int V0_7_1 = 8;

    /** The upgrade to 0.8.0 is being finalized. A node that saves this step first makes its directory one that 0.7.1 refuses. */
    public static final int FENCE = 9;

    /** Every node has saved the fence. */
    public static final int V0_8_0 = 10;

    /** The only other release whose nodes can be in a cluster with this one's. */
    public static final int PREVIOUS = V0_7_1;

    /** What this build reports. No feature may name it, or the next upgrade would turn that feature off again. */
    public static final int CURRENT = V0_8_0;

    public static final String STEP_SKIPPED =
            "the cluster has not finished an upgrade to 0.7.1. Start this node on 0.7.1 and finish that upgrade first, or stop all nodes and start them on this release";

    private Release() {}

    /** Null for a number that no node reports. */
    public static @Nullable String versionOf(int release) {
        return switch (release) {
            case V0_7_1 -> "0.7.1";
            case V0_8_0 -> "0.8.0";
            default -> null;
        };
    }

    /** Whether a node that shows this version runs the previous release. */
    public static boolean isPrevious(@Nullable String version) {
        return version != null && version.equals(versionOf(PREVIOUS));
    }

    /** The version of this build, such as 0.8.0, or null if it does not run from its jar. */
    public static @Nullable String ownVersion() {
        return Release.class.getPackage().getImplementationVersion();
    }
}
