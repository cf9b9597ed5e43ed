package io.stillframe.archive;

import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.inventory.CollectionState;
import io.stillframe.archive.inventory.CollectionState.Source;
import io.stillframe.archive.inventory.Inventory;
import io.stillframe.archive.inventory.Scope;
import io.stillframe.archive.inventory.View;
import io.stillframe.archive.log.Entry;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * One step of a walk over all manifests, which finds the damage that no new backup meets. What it finds, and what has broken
 * the newest chain, goes into the log. Every view then checks those manifests, however old they become.
 *
 * @param reached the time after which the next step goes on
 * @param damage what is wrong with each manifest that is known to be bad
 */
public record ManifestScrub(long reached, List<String> damage) {
    static final int STEP = 256;

    /** Every entry repeats them. */
    private static final int SUSPECTS_MAX = 64;

    /** Does nothing in a collection that has no sound log, or belongs to another cluster. */
    static ManifestScrub step(Inventory inventory, Scope newestChain, String clusterId, long after) {
        View recent = inventory.view(newestChain);
        Entry entry = recent.snapshot().entry();
        if (!mayNote(recent.snapshot(), clusterId)) {
            return new ManifestScrub(after, List.of());
        }
        List<BackupSummary> next = inventory.log().backupsAfter(entry, after, STEP);
        next = next.isEmpty() ? inventory.log().backupsAfter(entry, Long.MIN_VALUE, STEP) : next;
        Set<String> faulty = inventory.manifests().faulty(next).stream()
                .map(BackupSummary::id)
                .collect(Collectors.toSet());
        boolean sound = faulty.isEmpty()
                && suspectsIn(recent).isEmpty()
                && entry.suspects().isEmpty();
        return new ManifestScrub(
                next.isEmpty() ? after : next.getLast().asOf(), sound ? List.of() : note(inventory, clusterId, faulty));
    }

    private static List<String> note(Inventory inventory, String clusterId, Set<String> faulty) {
        for (int attempts = 0; ; attempts++) {
            Inventory.requirePatience(attempts);
            View all = inventory.view(Scope.ALL, faulty);
            Entry entry = all.snapshot().entry();
            List<String> suspects = suspectsIn(all);
            if (suspects.equals(entry.suspects()) || !mayNote(all.snapshot(), clusterId)) {
                return suspects.stream().map(all.contents().damaged()::get).toList();
            }
            inventory.offer(all.snapshot(), entry.suspecting(suspects));
        }
    }

    /** Newest first. A manifest that the store fails to read may be sound, and becomes no suspect by that. */
    private static List<String> suspectsIn(View view) {
        List<String> earlier = view.snapshot().entry().suspects();
        return view.hidden().values().stream()
                .sorted(BackupSummary.OLDEST_FIRST.reversed())
                .map(BackupSummary::id)
                .filter(id ->
                        earlier.contains(id) || !view.contents().unreadable().contains(id))
                .limit(SUSPECTS_MAX)
                .toList();
    }

    private static boolean mayNote(CollectionState now, String clusterId) {
        return now.source() == Source.LOG && Ownership.mayDelete(now, clusterId);
    }
}
