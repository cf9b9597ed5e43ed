package io.stillframe.archive;

import io.stillframe.archive.format.BackupSummary;
import java.util.Set;
import java.util.function.Predicate;

/** How far back a reading of the log goes: to the time of the newest backup that passes the test, or else to the start. */
record Scope(Predicate<BackupSummary> farEnough) {
    static final Scope ALL = new Scope(_ -> false);

    /** Every backup from the time on. */
    static Scope since(long asOf) {
        return new Scope(backup -> backup.asOf() < asOf);
    }

    /** Enough for the chains of one {@link Line} to the time and to all later ones. */
    static Scope chainsFrom(String clusterId, boolean encrypted, long asOf) {
        return new Scope(backup -> backup.startsChain()
                && backup.asOf() <= asOf
                && backup.encrypted() == encrypted
                && backup.clusterId().equals(clusterId));
    }

    /** The same if those backups were not there. */
    Scope past(Set<String> ids) {
        return ids.isEmpty() ? this : new Scope(farEnough.and(backup -> !ids.contains(backup.id())));
    }
}
