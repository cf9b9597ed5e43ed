package io.stillframe.archive;

import io.stillframe.archive.format.Manifest;
import java.util.List;

/** A full backup and then the incrementals that, together, give the state at {@code asOf}. */
public final class Chain {
    private final List<Manifest> backups;
    private final Route route;
    private final long logicalBytes;

    /** The manifests are those of the route's backups. */
    Chain(Route route, List<Manifest> backups) {
        this.route = route;
        this.backups = List.copyOf(backups);
        logicalBytes = backups.stream().mapToLong(Manifest::logicalBytes).sum();
    }

    public List<Manifest> backups() {
        return backups;
    }

    /** With {@link #asOf}, all that another node needs to open the same chain. */
    public List<String> ids() {
        return route.ids();
    }

    public long asOf() {
        return route.asOf();
    }

    /** Key and value bytes of all its versions, overwritten ones included. */
    public long logicalBytes() {
        return logicalBytes;
    }

    public long storedBytes() {
        return backups.stream().mapToLong(Manifest::storedBytes).sum();
    }

    Route route() {
        return route;
    }

    double shareOf(Manifest backup) {
        return (double) backup.logicalBytes() / Math.max(1, logicalBytes);
    }
}
