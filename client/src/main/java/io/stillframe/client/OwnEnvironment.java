package io.stillframe.client;

import io.stillframe.flow.MemoryBudget;
import io.stillframe.net.ClientEnvironment;
import io.stillframe.net.Dialler;
import io.stillframe.net.Network;
import io.stillframe.net.Threads;
import io.stillframe.net.Tls;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The real machine, for a client in an application's process. */
record OwnEnvironment(Network network) implements ClientEnvironment {
    /** A client refuses no answer. It has asked for each, and a connection receives one frame at a time. */
    OwnEnvironment(Threads threads, @Nullable Tls tls) {
        this(new Dialler(threads, tls, new MemoryBudget("answers", Long.MAX_VALUE)));
    }

    @Override
    public RandomGenerator newRandom() {
        return new SplittableRandom(new SecureRandom().nextLong());
    }
}
