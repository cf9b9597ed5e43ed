package io.stillframe.net;

import java.util.random.RandomGenerator;

/** All that a client takes from the machine, besides its loop. A node's environment is one, and so is the simulator's. */
public interface ClientEnvironment {
    /** A generator for one owner's use. */
    RandomGenerator newRandom();

    Network network();
}
