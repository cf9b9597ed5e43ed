package io.stillframe.meta;

import org.jspecify.annotations.Nullable;

/** The number by which nodes tell whether all of them know this release's messages and log entries. */
public final class Release {
    /** Rises with each release. What is new in one waits for {@link Cluster#isUpgraded}. */
    public static final int CURRENT = 7;

    /** The only other release whose nodes can be in a cluster with this one's. */
    public static final int PREVIOUS = 6;

    private Release() {}

    /** The version of this build, such as 0.7.0, or null if it does not run from its jar. */
    public static @Nullable String ownVersion() {
        return Release.class.getPackage().getImplementationVersion();
    }
}
