package io.stillframe.range.clock;

/** Clocks in states that only this package can bring about. */
public final class Clocks {
    private Clocks() {}

    /** It has lost track of cluster time, and so reveals no recent write. */
    public static ClusterClock withoutBounds() {
        ClusterClock clock = new ClusterClock(() -> 0);
        clock.setBounds(null, Charter.NONE, 0);
        return clock;
    }
}
