package io.stillframe.archive.inventory;

import io.stillframe.archive.chain.Contents;
import io.stillframe.archive.chain.RestorableTimes;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Downloads;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.inventory.CollectionState.Source;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Views that also have the complete backups which are later than all in the log. A log cannot show that its own end is
 * lost, or was copied too early, and both look like a publisher that has yet to add its entry. Such a backup is exact
 * either way, so it may be read. But it may yet be rejected, so nothing may be built on it or deleted in its favour. See
 * journal/beyond-the-log.md.
 *
 * @param clusterId if given, only its backups mark the log's end. Those of a successor are later than any that it lacks
 */
public record BeyondTheLog(
        Destination destination,
        Inventory inventory,
        @Nullable String clusterId) {
    public BeyondTheLog(Destination destination, Inventory inventory) {
        this(destination, inventory, null);
    }

    View view(Scope scope, Set<String> ids) {
        View first = inventory.view(scope, ids);
        long from = searchStart(endOf(first.snapshot()));
        List<String> names = namesFrom(from);
        if (first.snapshot().ids().containsAll(LogFromManifests.idsAmong(names, List.of()))) {
            return first;
        }
        // A reading after the listing has whatever those follow.
        return extend(inventory.view(new Scope(scope.farEnough().and(backup -> backup.asOf() < from)), ids), names);
    }

    /** See {@link Inventory#wholeView}. */
    public View wholeView() {
        View listed = inventory.wholeView();
        return extend(listed, namesFrom(searchStart(endOf(listed.snapshot()))));
    }

    private View extend(View listed, List<String> names) {
        if (listed.snapshot().source() != Source.LOG) {
            return listed;
        }
        return listed.plusUnlisted(laterThan(listed.snapshot(), names));
    }

    /** The time of the newest listed backup, or 0. */
    long endOfLog() {
        return endOf(inventory.snapshot(new Scope(this::marksTheEnd)));
    }

    /** Leaves out those that have been listed while it looked. */
    public List<String> ids() {
        View view = view(Scope.ALL, Set.of());
        Set<String> listed = view.snapshot().ids();
        listed.addAll(inventory.snapshot(Scope.since(endOf(view.snapshot()))).ids());
        return view.contents().backups().stream()
                .map(BackupSummary::id)
                .filter(id -> !listed.contains(id))
                .toList();
    }

    /** Refuses a deletion that would cut off a backup which the log lacks. */
    public void requireNoneNeeds(Set<String> going) {
        View view = view(Scope.ALL, Set.of());
        RestorableTimes before = view.fitFor(Purpose.KEEPING).backed();
        RestorableTimes after = before.without(going).backed();
        for (BackupSummary backup : before.all()) {
            if (view.has(backup, Standing.UNLISTED) && before.reaches(backup) && !after.reaches(backup)) {
                throw ArchiveException.refused("nothing was deleted, because backup " + backup.id()
                        + " could no longer be restored. The log lacks that one. Unless it is just being completed,"
                        + " run `backup reindex`, and then name it too");
            }
        }
    }

    /** An id has the time at which its job began, which may then have waited. */
    private static long searchStart(long endOfLog) {
        return Math.max(0, endOfLog - Scope.RECENT_NANOS);
    }

    private List<String> namesFrom(long time) {
        return destination.listAfter(Layout.MANIFESTS, Layout.idAt(time));
    }

    private Contents laterThan(CollectionState log, List<String> names) {
        Set<String> ids = LogFromManifests.idsAmong(names, log.entry().erasing());
        ids.removeAll(log.ids());
        long end = endOf(log);
        // A copy that may not delete has thousands that it has unlisted.
        ids.removeIf(id -> {
            RoundId round = RoundId.parse(id);
            return round != null && round.asOf() <= end;
        });
        Contents found = inventory.manifests().readWhatCanBe(List.copyOf(ids));
        NavigableMap<String, String> damaged = new TreeMap<>(found.damaged());
        damaged.keySet()
                .removeIf(id -> destination.listFirst(Layout.folderOf(id)).isEmpty());
        return new Contents(
                found.backups().stream()
                        .filter(backup -> backup.asOf() > end && hasCatalog(backup.id()))
                        .toList(),
                damaged,
                found.unreadable().stream().filter(damaged::containsKey).collect(Collectors.toSet()));
    }

    /** A manifest may have come after its backup's files were erased. */
    private boolean hasCatalog(String id) {
        Manifest backup = inventory.manifests().find(id);
        return backup != null
                && Downloads.expected(destination, backup.catalog().file(), 0, 1) != null;
    }

    private long endOf(CollectionState log) {
        return log.backups().reversed().stream()
                .filter(this::marksTheEnd)
                .mapToLong(BackupSummary::asOf)
                .findFirst()
                .orElse(0);
    }

    private boolean marksTheEnd(BackupSummary backup) {
        return clusterId == null || backup.clusterId().equals(clusterId.strip());
    }
}
