package io.stillframe.backup.jobs.ledger;

import io.stillframe.archive.Archive;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.MergeId;
import io.stillframe.archive.format.Window;
import io.stillframe.backup.jobs.ledger.Ledger.Loss;
import io.stillframe.backup.work.Location;
import io.stillframe.history.Break;
import io.stillframe.meta.Changes;
import io.stillframe.meta.MetaLeader;
import io.stillframe.meta.MetaTable;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Timestamps;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Which backups a new one may follow, in view of repairs. A backup that ends inside a repair's window may hold writes that the
 * cluster no longer has, so nothing may follow it.
 */
public final class ChainsAfterRepair {

    /** The time of a collection's newest backup, when it was first looked at after a period. */
    record Look(long periodUntil, long newest) {}

    /** The periods as they were at one time, for a collection in which no chain leads on from before {@code chainsFrom}. Any thread may call. */
    public record Snapshot(List<Window> windows, long chainsFrom) {
        /**
         * The first time from {@code oldest} on at which a new backup in the collection may start. One that started at or
         * before a backup with lost writes would lead on from it, for restores or for standbys.
         */
        public long firstStartIn(Archive archive, String clusterId, long oldest) {
            if (windows.stream().allMatch(window -> window.last() < oldest)) {
                return oldest;
            }
            return archive.coverage().recentContents(clusterId, oldest).backups().stream()
                    .filter(backup -> backup.clusterId().equals(clusterId) && contains(backup.asOf()))
                    .mapToLong(backup -> backup.asOf() + 1)
                    .reduce(Math.max(oldest, chainsFrom), Math::max);
        }

        /** The backups inside a period from which another leads on beyond it, as a new schedule of version 0.7.0 did. A full may also have been merged later, from a chain that crosses the whole period. */
        public Set<String> wronglyFollowedIn(Archive archive, String clusterId) {
            OptionalLong since = windows.stream().mapToLong(Window::first).min();
            if (since.isEmpty()) {
                return Set.of();
            }
            List<BackupSummary> own = archive.coverage().recentContents(clusterId, since.getAsLong()).backups().stream()
                    .filter(backup -> backup.clusterId().equals(clusterId))
                    .toList();
            List<BackupSummary> onward = own.stream()
                    .filter(backup -> !backup.startsChain() && !contains(backup.asOf()))
                    .toList();
            return own.stream()
                    .filter(backup -> contains(backup.asOf()))
                    .filter(backup -> onward.stream()
                            .filter(next -> !MergeId.isMerged(backup.id()) || contains(next.from()))
                            .anyMatch(next -> next.from() <= backup.asOf() && backup.asOf() < next.asOf()))
                    .map(BackupSummary::id)
                    .collect(Collectors.toSet());
        }

        private boolean contains(long timestamp) {
            return windows.stream().anyMatch(window -> window.contains(timestamp));
        }
    }

    private final Ledger ledger;

    /** By URI. */
    private final MetaTable<Look> looks;

    public ChainsAfterRepair(MetaLeader leader, Ledger ledger) {
        this.ledger = ledger;
        looks = leader.table("looks-after-repairs.1", Look.class);
    }

    public Snapshot snapshotFor(Location collection) {
        return new Snapshot(
                ledger.breaks().windows().map(Ledger::windowOf).toList(), chainsFrom(collection, Break.UNENDED));
    }

    /** The first time from which a chain in the collection may lead on to the given one. */
    private long chainsFrom(Location collection, long asOf) {
        if (needsLookAt(collection)) {
            return Break.UNENDED;
        }
        return ledger.losses().stream()
                .filter(row -> row.until() < asOf && row.endsChainsIn(collection))
                .mapToLong(row -> Math.max(row.until(), newestFromBeforeRepair(collection)) + 1)
                .max()
                .orElse(0);
    }

    /** Whether nobody knows yet which of the collection's backups are from before the last repair. */
    public boolean needsLookAt(Location collection) {
        Look look = looks.get(collection.uri());
        return forgottenUntil(collection) > (look == null ? 0 : look.periodUntil());
    }

    public Changes noteLook(Location collection, long newest, Changes changes) {
        return changes.put(looks, collection.uri(), new Look(forgottenUntil(collection), newest));
    }

    private long forgottenUntil(Location collection) {
        return ledger.losses().stream()
                .filter(row ->
                        row.backupsAreForgotten() && row.until() != Break.UNENDED && row.endsChainsIn(collection))
                .mapToLong(Loss::until)
                .max()
                .orElse(0);
    }

    private long newestFromBeforeRepair(Location collection) {
        Look look = looks.get(collection.uri());
        return look == null ? 0 : look.newest();
    }

    /** A restore would take the older backup, with its lost writes, for the newer. A schedule's job waits, since its next run may be far off. */
    public void requireNewest(Location collection, long now, boolean scheduled) {
        long newest = newestFromBeforeRepair(collection);
        if (now <= newest && scheduled) {
            throw new StillframeException(
                    ErrorCode.UNAVAILABLE,
                    "the cluster's time to pass " + Timestamps.format(newest)
                            + ", that of a backup from before `range repair`. Check the clocks");
        }
        if (now <= newest) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "the collection has a backup from before `range repair` as of " + Timestamps.format(newest)
                            + ", which is ahead of the cluster's time. Check the clocks, or use another collection");
        }
    }

    public void requireFollowable(Location collection, long backupTime, long asOf) {
        if (ledger.breaks().hasLost(backupTime)) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "the collection's newest backup is as of " + Timestamps.format(backupTime)
                            + ", and `range repair` could not bring back that state. Take a full backup");
        }
        if (backupTime < chainsFrom(collection, asOf)) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "`range repair` did not read this collection, whose standbys may hold lost writes. Take a full backup");
        }
    }
}
