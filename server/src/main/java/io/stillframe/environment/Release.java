package io.stillframe.environment;

import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The steps that a cluster climbs, and never descends. Each node reports the highest that it knows. {@link Feature} says what a
 * step turns on, and only the code that carries an upgrade out compares these numbers.
 *
 * <p>From 0.8.0 on, the step below a release is its fence. A node that saves a fence first makes its directory one that the
 * releases before refuse. The release itself is reached once every node has saved its fence, and no fence is skipped.
 */
public final class Release {
    /** Only stopped clusters come from this release, or from earlier ones. */
    public static final int V0_7_0 = 7;

    /** The oldest release whose nodes can be in a cluster with this one's. */
    public static final int V0_7_1 = 8;

    public static final int V0_8_0 = 10;
    public static final int V0_8_1 = 12;

    /** What this build reports. No feature may name it, or the next upgrade would turn that feature off again. */
    public static final int CURRENT = V0_8_1;

    public static final String STEP_SKIPPED =
            "the cluster has not finished an upgrade to 0.7.1. Start this node on 0.7.1 and finish that upgrade first, or stop all nodes and start them on this release";

    private Release() {}

    public static int fenceOf(int release) {
        return release - 1;
    }

    /** The release that a cluster at this step finalizes next, or the current one if none is left. */
    public static int after(int step) {
        return step < V0_8_0 ? V0_8_0 : V0_8_1;
    }

    public static boolean isFence(int step) {
        return step == fenceOf(after(step));
    }

    /** The oldest release that opens a directory which has saved this step. */
    public static int oldestAt(int step) {
        return step >= fenceOf(V0_8_1) ? V0_8_1 : step >= fenceOf(V0_8_0) ? V0_8_0 : V0_7_1;
    }

    /** Null for a number that no node reports. */
    public static @Nullable String versionOf(int release) {
        return switch (release) {
            case V0_7_1 -> "0.7.1";
            case V0_8_0 -> "0.8.0";
            case V0_8_1 -> "0.8.1";
            default -> null;
        };
    }

    /** Whether a node that shows this version runs a release before that one. */
    public static boolean isBefore(@Nullable String version, int release) {
        return version != null
                && IntStream.range(V0_7_1, release).anyMatch(earlier -> version.equals(versionOf(earlier)));
    }

    /** The version of this build, such as 0.8.1, or null if it does not run from its jar. */
    public static @Nullable String ownVersion() {
        return Release.class.getPackage().getImplementationVersion();
    }
}
