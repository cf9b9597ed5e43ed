package io.stillframe.meta;

/** The number by which nodes tell whether all of them know this release's messages and log entries. */
public final class Release {
    /** Rises with each release that nodes must all have before they use what is new in it. Version 0.3.0 reports 0. */
    public static final int CURRENT = 6;

    /** The release of version 0.4.0, which {@link Cluster#isUpgraded} stands for. */
    public static final int V0_4 = 4;

    public static final int V0_5 = 5;

    public static final int V0_6 = 6;

    private Release() {}
}
