package io.stillframe.sim.raft;

import io.stillframe.sim.SimFolder;
import io.stillframe.sim.SimMachine;
import org.jspecify.annotations.Nullable;

/** What a member keeps through a crash, and the member that runs now, if any. */
final class Server {
    final int id;
    final SimMachine machine;
    final SimFolder folder = new SimFolder();
    Applied flushed = Applied.NOTHING;
    int boots;

    @Nullable
    Member member;

    Server(int id, SimMachine machine) {
        this.id = id;
        this.machine = machine;
    }
}
