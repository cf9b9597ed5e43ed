package io.stillframe.archive.chain;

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
public record ChainOutline(
        List<BackupSummary> backups, long asOf, @Nullable ChainOutline lent) {
    /** So many borrowed fulls may rest on each other. Each failover adds one, until a real full is complete. */
    public static final int LOANS_MAX = 100;

    public ChainOutline(List<BackupSummary> backups, long asOf) {
        this(backups, asOf, null);
    }

    /** With the routes that the function gives for its borrowed fulls. Null if it gives none for one. */
    public @Nullable ChainOutline completedBy(Function<BackupSummary, @Nullable ChainOutline> lentTo) {
        return completedBy(lentTo, LOANS_MAX);
    }

    /** The lenders' backups, oldest first, and then its own. */
    public List<BackupSummary> withLent() {
        return lent == null
                ? backups
                : Stream.concat(lent.withLent().stream(), backups.stream()).toList();
    }

    /** Of its own backups. */
    public List<String> ids() {
        return backups.stream().map(BackupSummary::id).toList();
    }

    /** The first few, and as many more as it takes to reach a time, if they do. */
    public ChainOutline start(int count, long leastAsOf) {
        int size = Math.min(count, backups.size());
        while (size < backups.size() && backups.get(size - 1).asOf() < leastAsOf) {
            size++;
        }
        return new ChainOutline(backups.subList(0, size), backups.get(size - 1).asOf(), lent);
    }

    private @Nullable ChainOutline completedBy(Function<BackupSummary, @Nullable ChainOutline> lentTo, int loansLeft) {
        if (backups.isEmpty() || !backups.getFirst().borrows()) {
            return this;
        }
        ChainOutline next = loansLeft == 0 ? null : lentTo.apply(backups.getFirst());
        ChainOutline whole = next == null ? null : next.completedBy(lentTo, loansLeft - 1);
        return whole == null ? null : new ChainOutline(backups, asOf, whole);
    }
}
