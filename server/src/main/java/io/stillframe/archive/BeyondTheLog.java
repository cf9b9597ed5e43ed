package io.stillframe.archive;

import io.stillframe.archive.Snapshot.Source;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Manifest;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Views that also have the complete backups which are later than all in the log. A log cannot show that its own end is
 * lost, or was copied too early, and both look like a publisher that has yet to add its entry. Such a backup is exact
 * either way, so it may be read. But it may yet be rejected, so nothing may be built on it or deleted in its favour. See
 * journal/beyond-the-log.md.
 */
record BeyondTheLog(Destination destination, Inventory inventory) implements Views {
    @Override
    public View view(Scope scope, Set<String> ids) {
        View first = inventory.view(scope, ids);
        // An id has the time at which its job began, which may then have waited.
        long from = Math.max(0, endOf(first.snapshot()) - Coverage.RECENT_NANOS);
        List<String> names = destination.listAfter(Layout.MANIFESTS, Layout.idAt(from));
        if (first.snapshot().ids().containsAll(Importer.idsAmong(names, List.of()))) {
            return first;
        }
        // A reading after the listing has whatever those follow.
        View listed = inventory.view(new Scope(scope.farEnough().and(backup -> backup.asOf() < from)), ids);
        if (listed.snapshot().source() != Source.LOG) {
            return listed;
        }
        Contents all = listed.contents().plus(laterThan(listed.snapshot(), names));
        return new View(listed.snapshot(), all, listed.since(), listed.hidden());
    }

    /** The time of the newest listed backup, or 0. */
    long endOfLog() {
        return endOf(inventory.snapshot(new Scope(_ -> true)));
    }

    /** Leaves out those that have been listed while it looked. */
    List<String> ids() {
        View view = view(Scope.ALL);
        Set<String> listed = view.snapshot().ids();
        listed.addAll(inventory.snapshot(Scope.since(endOf(view.snapshot()))).ids());
        return view.contents().backups().stream()
                .map(BackupSummary::id)
                .filter(id -> !listed.contains(id))
                .toList();
    }

    private Contents laterThan(Snapshot log, List<String> names) {
        Set<String> ids = Importer.idsAmong(names, log.entry().erasing());
        ids.removeAll(log.ids());
        Contents found = inventory.manifests().readWhatCanBe(List.copyOf(ids));
        NavigableMap<String, String> damaged = new TreeMap<>(found.damaged());
        damaged.keySet()
                .removeIf(id -> destination.listFirst(Layout.folderOf(id)).isEmpty());
        return new Contents(
                found.backups().stream()
                        .filter(backup -> backup.asOf() > endOf(log) && hasCatalog(backup.id()))
                        .toList(),
                damaged,
                found.unreadable().stream().filter(damaged::containsKey).collect(Collectors.toSet()));
    }

    /** A manifest may have come after its backup's files were erased. */
    private boolean hasCatalog(String id) {
        Manifest backup = inventory.manifests().find(id);
        return backup != null && destination.readExpected(backup.catalog().file(), 0, 1) != null;
    }

    private static long endOf(Snapshot log) {
        return log.backups().isEmpty() ? 0 : log.backups().getLast().asOf();
    }
}
