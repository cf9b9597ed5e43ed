package io.stillframe.net;

import io.stillframe.flow.MemoryBudget;
import java.util.random.RandomGenerator;

/** All that a client takes from the machine, besides its loop. A node's environment is one, and so is the simulator's. */
public interface ClientEnvironment {
    /** A generator for one owner's use. */
    RandomGenerator newRandom();

    Network network();

    /** For the rows that reads hold while they wait for more. An application bounds those by how much it asks at once. */
    default MemoryBudget gatheredReads() {
        return new MemoryBudget("gathered reads", Long.MAX_VALUE);
    }
}
