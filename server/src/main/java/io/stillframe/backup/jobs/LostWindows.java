package io.stillframe.backup.jobs;

import io.stillframe.archive.Archive;
import io.stillframe.archive.Moments;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.MergeId;
import io.stillframe.archive.format.RunningRestore;
import io.stillframe.archive.format.Window;
import io.stillframe.backup.work.Location;
import io.stillframe.meta.Changes;
import io.stillframe.meta.MetaLeader;
import io.stillframe.meta.MetaTable;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Timestamps;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The periods in which repaired ranges may have lost writes. No backup that this cluster completes ends inside one. So a
 * backup that does may hold writes that the cluster no longer has, and nothing may follow it.
 */
public final class LostWindows {

    public static final long OPEN = Long.MAX_VALUE;

    /** The table of the ranges that repairs have made. */
    public static final String REBUILDS = "rebuilds.1";

    /**
     * One period, without its start.
     *
     * @param historyFrom no job may read an earlier time
     * @param crossedIn the only collections whose chains may lead across it, or null for all. Another may have had a
     *     backup inside it, which a standby has applied, and which has been deleted since
     * @param backupsAreForgotten whether those others may have backups of which no record is left. The lost nodes' time
     *     may have been ahead, so these can even be as of a time after the period
     */
    record Row(
            long after,
            long until,
            long historyFrom,
            @Nullable List<String> crossedIn,
            boolean backupsAreForgotten) {

        boolean endsChainsIn(Location collection) {
            return crossedIn != null && !crossedIn.contains(collection.uri());
        }
    }

    /** The time of a collection's newest backup, when it was first looked at after a period. */
    record Look(long periodUntil, long newest) {}

    /** The part of a row of {@link #REBUILDS} that says which restores the repair found in the backups. */
    record Rebuilt(Noted supply) {}

    record Noted(List<RunningRestore> restores) {}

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

    private final MetaTable<Row> table;

    /** By URI. */
    private final MetaTable<Look> looks;

    private final SortedMap<Long, Map<Span, RunningRestore>> restoresByStart = new TreeMap<>();
    private boolean planning;

    LostWindows(MetaLeader leader) {
        table = leader.table("lost-windows.1", Row.class);
        looks = leader.table("looks-after-repairs.1", Look.class);
        // Jobs resume before the repairs' own part of the leader starts.
        leader.table(REBUILDS, Rebuilt.class)
                .rows()
                .values()
                .forEach(row -> noteRestores(row.supply().restores()));
    }

    public Snapshot snapshotFor(Location collection) {
        return new Snapshot(windows().toList(), chainsFrom(collection, OPEN));
    }

    /** Those of finished repairs. There may be one for each range, so they are joined. */
    List<Window> ended() {
        return Moments.of(windows().filter(window -> window.last() != OPEN)).windows();
    }

    private Stream<Window> windows() {
        return table.rows().values().stream()
                .filter(row -> row.after() < row.until())
                .map(row -> new Window(row.after() + 1, row.until()));
    }

    /** The first time from which a chain in the collection may lead on to the given one. */
    private long chainsFrom(Location collection, long asOf) {
        if (needsLookAt(collection)) {
            return OPEN;
        }
        return table.rows().values().stream()
                .filter(row -> row.until() < asOf && row.endsChainsIn(collection))
                .mapToLong(row -> Math.max(row.until(), newestFromBeforeRepair(collection)) + 1)
                .max()
                .orElse(0);
    }

    /** Whether nobody knows yet which of the collection's backups are from before the last repair. */
    boolean needsLookAt(Location collection) {
        Look look = looks.get(collection.uri());
        return forgottenUntil(collection) > (look == null ? 0 : look.periodUntil());
    }

    Changes noteLook(Location collection, long newest, Changes changes) {
        return changes.put(looks, collection.uri(), new Look(forgottenUntil(collection), newest));
    }

    private long forgottenUntil(Location collection) {
        return table.rows().values().stream()
                .filter(row -> row.backupsAreForgotten() && row.until() != OPEN && row.endsChainsIn(collection))
                .mapToLong(Row::until)
                .max()
                .orElse(0);
    }

    private long newestFromBeforeRepair(Location collection) {
        Look look = looks.get(collection.uri());
        return look == null ? 0 : look.newest();
    }

    /** A restore would take the older backup, with its lost writes, for the newer. A schedule's job waits, since its next run may be far off. */
    void requireNewest(Location collection, long now, boolean scheduled) {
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

    /** Takes in the restores of the backups that a repair uses. No job may be left to tell later backups of them. */
    public void noteRestores(List<RunningRestore> noted) {
        for (RunningRestore restore : noted) {
            restoresByStart
                    .computeIfAbsent(restore.window().first(), _ -> new LinkedHashMap<>())
                    .merge(
                            restore.span(),
                            restore,
                            (one, other) -> one.window().last() < other.window().last() ? other : one);
        }
    }

    Stream<RunningRestore> notedRestores() {
        return restoresByStart.values().stream().flatMap(bySpan -> bySpan.values().stream());
    }

    /** The start of the history that leads to the time without passing through a period, or 0. */
    long wholeSince(long asOf) {
        return windows()
                .filter(window -> window.last() < asOf)
                .mapToLong(window -> window.last() + 1)
                .max()
                .orElse(0);
    }

    /** Whether a repair is under way, beside which no backup may begin. */
    public boolean isOpen() {
        return planning || table.rows().values().stream().anyMatch(row -> row.until() == OPEN);
    }

    public void setPlanning(boolean underWay) {
        planning = underWay;
    }

    public Changes forget(String key, Changes changes) {
        return changes.delete(table, key);
    }

    Changes put(String key, Row row, Changes changes) {
        return changes.put(table, key, row);
    }

    long historyFrom() {
        return table.rows().values().stream().mapToLong(Row::historyFrom).max().orElse(0);
    }

    /** The failure passes unless an operator gave the time. */
    void requireUsable(long asOf, boolean given) {
        if (!given && (isOpen() || hasLost(asOf))) {
            throw new StillframeException(ErrorCode.UNAVAILABLE, "the end of `range repair`");
        }
        if (hasLost(asOf)) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "`range repair` could not bring back the state of " + Timestamps.format(asOf)
                            + ". Choose a time after the repair");
        }
    }

    void requireFollowable(Location collection, long backupTime, long asOf) {
        if (hasLost(backupTime)) {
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

    /** Whether a repair could not bring back the state of that time. */
    boolean hasLost(long timestamp) {
        return contains(timestamp) || timestamp < historyFrom();
    }

    private boolean contains(long timestamp) {
        return table.rows().values().stream().anyMatch(row -> row.after() < timestamp && timestamp <= row.until());
    }
}
