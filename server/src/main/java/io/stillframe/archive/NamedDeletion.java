package io.stillframe.archive;

import io.stillframe.archive.Eraser.Deletion;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Holds;
import io.stillframe.archive.format.MergeId;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Deletes the backups that an operator names, unless another backup or a reader needs one. A damaged one stays only if it is locked. */
record NamedDeletion(Holds holds, Eraser eraser, Set<String> ids, long now) {
    /** Does nothing if the evidence lacks a backup that takes the place of one that goes. */
    void run(Evidence evidence) {
        Set<String> unlocked = new HashSet<>();
        eraser.delete(Scope.ALL, view -> {
            List<String> order = Stream.concat(
                            view.contents().backups().reversed().stream().map(BackupSummary::id),
                            view.contents().damaged().keySet().stream())
                    .filter(ids::contains)
                    .toList();
            order.stream().filter(unlocked::add).forEach(id -> requireUnlocked(id, view));
            Deletion deletion = order.isEmpty() ? Deletion.NONE : plan(order, view);
            return evidence.askFor(deletion.replacements()) ? deletion : Deletion.NONE;
        });
    }

    private void requireUnlocked(String id, View view) {
        String lock = eraser.whyLocked(id);
        if (lock == null && view.contents().damaged().containsKey(id)) {
            lock = eraser.whyCatalogIsLocked(id);
        }
        if (lock != null) {
            throw ArchiveException.refused("nothing was deleted, because backup " + id + " is locked: " + lock);
        }
    }

    /** Finds the backups that take the place of those that go. Refuses if anything would be cut off. */
    private Deletion plan(List<String> order, View view) {
        Contents contents = view.contents();
        // One that the store cannot read may be sound, and so counts like any other.
        RestorableTimes before = new RestorableTimes(Stream.concat(
                        contents.backups().stream(),
                        contents.unreadable().stream().map(id -> listingOf(id, view)))
                .toList());
        RestorableTimes after = before.without(ids).without(view.leaving());
        List<BackupSummary> backups = before.all();
        List<BackupSummary> going = backups.reversed().stream()
                .filter(backup -> ids.contains(backup.id()))
                .toList();
        going.forEach(backup -> requireNotHeld(backup, before));
        Set<BackupSummary> replacements = new LinkedHashSet<>();
        going.forEach(backup -> fullLeftAloneBy(backup, after).ifPresent(replacements::add));
        for (BackupSummary backup : backups) {
            Route was = ids.contains(backup.id()) ? null : before.chainTo(backup);
            if (was == null || was.backups().stream().map(BackupSummary::id).noneMatch(ids::contains)) {
                continue;
            }
            Route becomes = after.chainTo(backup);
            if (becomes == null) {
                throw ArchiveException.refused("nothing was deleted, because backup " + backup.id()
                        + " could no longer be restored. Delete that one first, or name it too");
            }
            if (becomes.backups().getFirst().mayLackKeys()
                    && !was.backups().getFirst().mayLackKeys()) {
                throw inFavourOfDoubtful(becomes.backups().getFirst(), "Name backup " + backup.id() + " too");
            }
            Set<BackupSummary> used = Set.copyOf(was.backups());
            becomes.backups().stream().filter(member -> !used.contains(member)).forEach(replacements::add);
        }
        List.copyOf(replacements).stream()
                .filter(BackupSummary::mayLackKeys)
                .forEach(doubtful -> replacements.add(soundFullAfter(doubtful, after)));
        Set<BackupSummary> links = after.linksTo(going);
        going.stream()
                .flatMap(backup -> nextFull(backup, after).stream())
                .distinct()
                .flatMap(full -> Stream.ofNullable(after.chainAround(full)))
                .forEach(around -> links.addAll(around.backups()));
        return new Deletion(order, replacements, links);
    }

    private BackupSummary soundFullAfter(BackupSummary doubtful, RestorableTimes after) {
        return after.backupsOf(doubtful.clusterId()).stream()
                .filter(full -> full.startsChain() && full.asOf() >= doubtful.asOf() && !full.mayLackKeys())
                .findFirst()
                .orElseThrow(() -> inFavourOfDoubtful(doubtful, "Take a full backup first"));
    }

    private static ArchiveException inFavourOfDoubtful(BackupSummary full, String remedy) {
        return ArchiveException.refused("nothing was deleted in favour of backup " + full.id()
                + ", which may lack keys, since version 0.4.0 took part in it. " + remedy);
    }

    private static BackupSummary listingOf(String unreadable, View view) {
        BackupSummary listed = view.hidden().get(unreadable);
        if (listed == null) {
            throw ArchiveException.refused(
                    "nothing was deleted, because backup " + unreadable + " may be needed, or may"
                            + " need what would go, and the store cannot read its manifest. Repair that, or remove the file");
        }
        return listed;
    }

    /**
     * The next full, unless earlier backups still lead to its time. A restore prefers that full anyway, but if it is
     * damaged, the way back is through the backup that goes.
     */
    private static Optional<BackupSummary> fullLeftAloneBy(BackupSummary going, RestorableTimes after) {
        return nextFull(going, after).filter(full -> after.chainAround(full) == null);
    }

    private static Optional<BackupSummary> nextFull(BackupSummary going, RestorableTimes after) {
        return after.backupsOf(going.clusterId()).stream()
                .filter(BackupSummary::startsChain)
                .filter(full -> full.asOf() >= going.asOf() || full.asOf() > going.firstRestorable())
                .findFirst();
    }

    private void requireNotHeld(BackupSummary backup, RestorableTimes timeline) {
        holds.oldest(backup.clusterId(), now).ifPresent(hold -> {
            Route read = timeline.chainTo(backup.clusterId(), backup.encrypted(), hold.from());
            if (backup.asOf() >= hold.from() || (read != null && read.backups().contains(backup))) {
                throw ArchiveException.refused("backup " + backup.id() + " is held by "
                        + (MergeId.isMerged(hold.reader())
                                ? "an unfinished merge. Complete that, or give it up with `backup delete --without-manifest --id "
                                        + hold.reader() + "`"
                                : "a restore, " + hold.reader() + ". Wait for it to end, or cancel it")
                        + ". Unless renewed, the hold expires at "
                        + RestorableTimes.describe(hold.expiresAt()));
            }
        });
    }
}
