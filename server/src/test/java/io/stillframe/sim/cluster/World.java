package io.stillframe.sim.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Step;
import io.stillframe.sim.SimDisk;
import io.stillframe.sim.Simulator;
import io.stillframe.sim.history.History;
import io.stillframe.sim.history.Ledger;
import io.stillframe.storage.Store;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;

/** What all the actors in one run share. */
record World(
        Simulator simulator,
        Shape shape,
        Keyspace keys,
        Ledger ledger,
        History history,
        MemoryDestination destination,
        MemoryDestination scheduleDestination,
        Set<Store> misreadingStores) {

    static World choose(Simulator simulator) {
        return choose(simulator, Set.of());
    }

    static World choose(Simulator simulator, Set<Extra> extras) {
        return of(simulator, Shape.choose(simulator, extras));
    }

    static World of(Simulator simulator, Shape shape) {
        Ledger ledger = new Ledger();
        return new World(
                simulator,
                shape,
                new Keyspace(simulator.random(), shape.has(Extra.BANK), shape.has(Extra.EXPIRY)),
                ledger,
                new History(simulator, ledger, shape.retention()),
                new MemoryDestination(),
                new MemoryDestination(),
                Collections.newSetFromMap(new IdentityHashMap<>()));
    }

    /** Another cluster's, which shares only the keys' names and the schedule's collection. */
    World standby() {
        World own = of(simulator, Shape.choose(simulator, Set.of(), "s"));
        return new World(
                simulator,
                own.shape,
                keys,
                own.ledger,
                own.history,
                own.destination,
                scheduleDestination.withoutFaults(),
                own.misreadingStores);
    }

    MemoryDestination destinationAt(String uri) {
        return uri.equals(Schedules.URI) ? scheduleDestination : destination;
    }

    /** Values and deltas are unique, so that a version shows which write made it. */
    byte[] newValue() {
        return (simulator.random().nextLong() + " ".repeat(simulator.random().nextInt(shape.valueBytesMax())))
                .getBytes(UTF_8);
    }

    Step newIncrement(Key key) {
        return new Step.Increment(key, simulator.random().nextLong(1, 1L << 40));
    }

    SimDisk newDisk() {
        return new SimDisk(shape.log(), store -> WatchedStore.wrap(store, this));
    }
}
