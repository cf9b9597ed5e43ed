package io.stillframe.backup.merge;

import io.stillframe.archive.Archive;
import io.stillframe.backup.drill.Sides;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.Location;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The cluster and a collection, as the metadata leader reaches them. */
public class LeaderSides implements Sides {
    private final Term term;
    private final Location location;

    public LeaderSides(Term term, Location location) {
        this.term = term;
        this.location = location;
    }

    @Override
    public String clusterId() {
        return term.cluster().clusterId();
    }

    @Override
    public CompletableFuture<Response> send(Request.Scan scan) {
        return term.sender().apply(scan);
    }

    @Override
    public <T> CompletableFuture<T> inCollection(Function<Archive, T> work) {
        return term.archives().call(location, work);
    }
}
