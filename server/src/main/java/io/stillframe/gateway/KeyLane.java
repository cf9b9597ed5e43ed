package io.stillframe.gateway;

import io.stillframe.protocol.Key;
import java.util.ArrayDeque;

/** One key's turn-taking on one connection. See {@link Sequencer}. */
final class KeyLane {
    final Key key;
    final ArrayDeque<Task> waiting = new ArrayDeque<>(1);

    /** Whether the first that waits has been told that it may go. */
    boolean granted;

    int running;
    boolean runningWrites;

    KeyLane(Key key) {
        this.key = key;
    }
}
