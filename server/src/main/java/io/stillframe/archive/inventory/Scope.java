package io.stillframe.archive.inventory;

import io.stillframe.archive.chain.Line;
import io.stillframe.archive.format.BackupSummary;
import java.time.Duration;
import java.util.Set;
import java.util.function.Predicate;

/** How far back a reading of the log goes: to the time of the newest backup that passes the test, or else to the start. */
public record Scope(Predicate<BackupSummary> farEnough) {
    /** How far a schedule looks back beyond its retained history or its last fold, for gaps and for rounds. */
    public static final long RECENT_NANOS = Duration.ofDays(2).toNanos();

    public static final Scope ALL = new Scope(_ -> false);

    /** Every backup from the time on. */
    public static Scope since(long asOf) {
        return new Scope(backup -> backup.asOf() < asOf);
    }

    /** Enough for the chains of one {@link Line} to the time and to all later ones. */
    public static Scope chainsFrom(String clusterId, boolean encrypted, long asOf) {
        return new Scope(backup -> backup.startsChain()
                && backup.asOf() <= asOf
                && backup.encrypted() == encrypted
                && backup.clusterId().equals(clusterId));
    }

    /** The same if those backups were not there. */
    public Scope past(Set<String> ids) {
        return ids.isEmpty() ? this : new Scope(farEnough.and(backup -> !ids.contains(backup.id())));
    }
}
