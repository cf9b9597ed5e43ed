package io.stillframe.sim.history;

import io.stillframe.protocol.Key;
import java.util.List;

/** When a request began: after so many others had ended, and behind the earlier commands in its lanes. */
public final class Start {
    /** One key on one connection, whose commands keep their order without waiting for each other's answers. */
    record Lane(String connection, Key key) {}

    final int endedBefore;
    final long nanos;
    final List<Lane> lanes;

    Start(int endedBefore, long nanos, List<Lane> lanes) {
        this.endedBefore = endedBefore;
        this.nanos = nanos;
        this.lanes = lanes;
    }
}
