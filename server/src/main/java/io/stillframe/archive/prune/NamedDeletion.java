package io.stillframe.archive.prune;

import io.stillframe.archive.chain.ChainOutline;
import io.stillframe.archive.chain.RestorableTimes;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.MergeId;
import io.stillframe.archive.format.ReaderHolds;
import io.stillframe.archive.inventory.LoanRules;
import io.stillframe.archive.inventory.Purpose;
import io.stillframe.archive.inventory.View;
import io.stillframe.archive.prune.Eraser.Deletion;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Deletes the backups that an operator names, unless another backup or a reader needs one. A damaged one stays only if it is locked. */
public record NamedDeletion(ReaderHolds holds, Eraser eraser, Set<String> ids, long now) {
    private static final BinaryOperator<BackupSummary> LATER = BinaryOperator.maxBy(BackupSummary.OLDEST_FIRST);

    /** Does nothing if the evidence lacks a backup that takes the place of one that goes. */
    public void run(Evidence evidence) {
        Set<String> unlocked = new HashSet<>();
        Map<String, BackupSummary> newest = new TreeMap<>();
        Set<String> withBackupsLeft = new HashSet<>();
        Consumer<List<String>> giveUp = going -> newest.values().stream()
                .filter(backup -> going.contains(backup.id()) && withBackupsLeft.contains(backup.clusterId()))
                .forEach(eraser.inventory().notes()::noteGivenUp);
        // The note goes first, since a repeat no longer finds what an interrupted attempt has unlisted.
        Sanction noting = going -> {
            try {
                giveUp.accept(going);
            } catch (ArchiveException failure) {
                // On a full disk it follows the deletion, which makes room.
                if (!failure.lacksSpace()) {
                    throw failure;
                }
            }
        };
        List<String> deleted = eraser.delete(evidence, noting, view -> {
            for (BackupSummary backup : view.snapshot().backups()) {
                newest.merge(backup.clusterId(), backup, LATER);
                if (!ids.contains(backup.id())) {
                    withBackupsLeft.add(backup.clusterId());
                }
            }
            List<String> order = Stream.concat(
                            view.contents().backups().reversed().stream().map(BackupSummary::id),
                            view.contents().damaged().keySet().stream())
                    .filter(ids::contains)
                    .toList();
            order.stream().filter(unlocked::add).forEach(id -> requireUnlocked(id, view));
            return order.isEmpty() ? Deletion.NONE : plan(order, view);
        });
        giveUp.accept(deleted);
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

    /** Refuses if anything would be cut off, or be left to a full that may lack keys. */
    private Deletion plan(List<String> order, View view) {
        view.contents().unreadable().forEach(id -> requireListed(id, view));
        RestorableTimes before = view.fitFor(Purpose.KEEPING);
        RestorableTimes backed = before.backed();
        LoanRules.requireSpared(view.snapshot(), ids);
        RestorableTimes after = backed.without(ids).without(view.leaving()).backed();
        List<BackupSummary> backups = before.all();
        HeldTimes held = new HeldTimes(holds.live(now), view.snapshot().backups());
        backups.reversed().stream()
                .filter(backup -> ids.contains(backup.id()))
                .forEach(backup -> requireNotHeld(backup, held, before));
        for (BackupSummary backup : backups) {
            ChainOutline was = ids.contains(backup.id()) ? null : backed.chainTo(backup);
            if (was == null || was.backups().stream().map(BackupSummary::id).noneMatch(ids::contains)) {
                continue;
            }
            ChainOutline becomes = after.chainTo(backup);
            if (becomes == null) {
                throw ArchiveException.refused("nothing was deleted, because backup " + backup.id()
                        + " could no longer be restored. Delete that one first, or name it too");
            }
            if (becomes.backups().getFirst().mayLackKeys()
                    && !was.backups().getFirst().mayLackKeys()) {
                throw inFavourOfDoubtful(becomes.backups().getFirst(), "Name backup " + backup.id() + " too");
            }
        }
        List<BackupSummary> soundFulls = new ReplacingBackups(view, new Deletion(order, List.of()))
                .all().stream()
                        .filter(BackupSummary::mayLackKeys)
                        .map(doubtful -> soundFullAfter(doubtful, after))
                        .toList();
        return new Deletion(order, soundFulls);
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

    private static void requireListed(String unreadable, View view) {
        if (!view.hidden().containsKey(unreadable)) {
            throw ArchiveException.refused(
                    "nothing was deleted, because backup " + unreadable + " may be needed, or may"
                            + " need what would go, and the store cannot read its manifest. Repair that, or remove the file");
        }
    }

    private static void requireNotHeld(BackupSummary backup, HeldTimes held, RestorableTimes timeline) {
        held.oldest(backup.clusterId()).ifPresent(hold -> {
            if (HeldTimes.reaches(hold, backup, timeline)) {
                throw ArchiveException.refused("backup " + backup.id() + " is held by "
                        + (MergeId.isMerged(hold.reader())
                                ? "an unfinished merge. Complete that, or give it up with `backup delete --without-manifest --id "
                                        + hold.reader() + "`"
                                : "a restore, " + hold.reader()
                                        + ". Wait for it to end, or cancel it. If its cluster is gone, remove the file "
                                        + ReaderHolds.nameOf(hold.reader()))
                        + ". Unless renewed, the hold ends with the first backup after "
                        + RestorableTimes.describe(hold.expiresAt()));
            }
        });
    }
}
