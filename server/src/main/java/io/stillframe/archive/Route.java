package io.stillframe.archive;

import io.stillframe.archive.format.BackupSummary;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The backups of a {@link Chain} that has been chosen, before their manifests are read.
 *
 * @param backups one cluster's
 * @param lent if the first is a borrowed full, the route to what it holds, once that has been chosen
 */
record Route(
        List<BackupSummary> backups, long asOf, @Nullable Route lent) {
    /** So many borrowed fulls may rest on each other. Each failover adds one, until a real full is complete. */
    static final int LOANS_MAX = 100;

    Route(List<BackupSummary> backups, long asOf) {
        this(backups, asOf, null);
    }

    /** With the routes that the function gives for its borrowed fulls. Null if it gives none for one. */
    @Nullable
    Route completedBy(Function<BackupSummary, @Nullable Route> lentTo) {
        return completedBy(lentTo, LOANS_MAX);
    }

    /** The lenders' backups, oldest first, and then its own. */
    List<BackupSummary> withLent() {
        return lent == null
                ? backups
                : Stream.concat(lent.withLent().stream(), backups.stream()).toList();
    }

    /** Of its own backups. */
    List<String> ids() {
        return backups.stream().map(BackupSummary::id).toList();
    }

    /** The first few, and as many more as it takes to reach a time, if they do. */
    Route start(int count, long leastAsOf) {
        int size = Math.min(count, backups.size());
        while (size < backups.size() && backups.get(size - 1).asOf() < leastAsOf) {
            size++;
        }
        return new Route(backups.subList(0, size), backups.get(size - 1).asOf(), lent);
    }

    private @Nullable Route completedBy(Function<BackupSummary, @Nullable Route> lentTo, int loansLeft) {
        if (backups.isEmpty() || !backups.getFirst().borrows()) {
            return this;
        }
        Route next = loansLeft == 0 ? null : lentTo.apply(backups.getFirst());
        Route whole = next == null ? null : next.completedBy(lentTo, loansLeft - 1);
        return whole == null ? null : new Route(backups, asOf, whole);
    }
}
