package io.stillframe.sim.cluster;

import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.sim.SimDisk;
import io.stillframe.sim.Simulator;
import io.stillframe.sim.history.History;
import io.stillframe.sim.history.Ledger;

/** What all the actors in one run share. */
record World(
        Simulator simulator,
        Shape shape,
        Keyspace keys,
        Ledger ledger,
        History history,
        MemoryDestination destination,
        MemoryDestination scheduleDestination) {

    static World choose(Simulator simulator) {
        Ledger ledger = new Ledger();
        Shape shape = Shape.choose(simulator);
        return new World(
                simulator,
                shape,
                new Keyspace(simulator.random()),
                ledger,
                new History(simulator, ledger, shape.retention()),
                new MemoryDestination(),
                new MemoryDestination());
    }

    MemoryDestination destinationAt(String uri) {
        return uri.equals(Schedules.URI) ? scheduleDestination : destination;
    }

    SimDisk newDisk() {
        return new SimDisk(shape.log(), store -> WatchedStore.wrap(store, this));
    }
}
