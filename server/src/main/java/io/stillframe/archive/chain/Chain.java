package io.stillframe.archive.chain;

import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Manifest;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A full backup and then the incrementals that, together, give the state at {@code asOf}. If the full is borrowed, another
 * cluster's chain stands behind it.
 */
public final class Chain {
    private final List<Manifest> backups;
    private final @Nullable Chain lender;
    private final List<Manifest> withLent;
    private final ChainOutline route;
    private final long logicalBytes;

    public Chain(ChainOutline route, Function<BackupSummary, Manifest> manifests) {
        this.route = route;
        backups = route.backups().stream().map(manifests).toList();
        lender = route.lent() == null ? null : new Chain(route.lent(), manifests);
        withLent = lender == null
                ? backups
                : Stream.concat(lender.withLent.stream(), backups.stream()).toList();
        logicalBytes = withLent.stream().mapToLong(Manifest::logicalBytes).sum();
    }

    /** Those of its own cluster. */
    public List<Manifest> backups() {
        return backups;
    }

    /** All that a reading opens: the lenders' backups, oldest first, and then its own. */
    public List<Manifest> withLent() {
        return withLent;
    }

    /** With {@link #asOf}, all that another node needs to open the same chain. Its own come first, and then its lender's. */
    public List<String> ids() {
        return lender == null
                ? route.ids()
                : Stream.concat(route.ids().stream(), lender.ids().stream()).toList();
    }

    public long asOf() {
        return route.asOf();
    }

    /** Key and value bytes of all its versions, overwritten and borrowed ones included. */
    public long logicalBytes() {
        return logicalBytes;
    }

    public long storedBytes() {
        return withLent.stream().mapToLong(Manifest::storedBytes).sum();
    }

    public @Nullable Chain lender() {
        return lender;
    }

    public ChainOutline route() {
        return route;
    }

    /** Its first few backups. */
    public Chain start(int count) {
        return new Chain(
                route.start(count, 0), listed -> withLent.get(route.withLent().indexOf(listed)));
    }

    public double shareOf(Manifest backup) {
        return (double) backup.logicalBytes() / Math.max(1, logicalBytes);
    }
}
