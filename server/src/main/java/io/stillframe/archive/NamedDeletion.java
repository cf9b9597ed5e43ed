package io.stillframe.archive;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.Holds;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.Manifest;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Deletes the backups that an operator names, unless another backup or a reader needs one. A damaged one may always go. */
record NamedDeletion(
        Manifests manifests, Keyring keys, Holds holds, Intents intents, Eraser eraser, Set<String> ids, long now) {
    /** Does nothing if the evidence lacks a backup that takes the place of one that goes. */
    void run(Evidence evidence) {
        Contents contents = manifests.readAllButLost();
        List<Manifest> going = ids.stream()
                .filter(id -> !contents.damaged().containsKey(id))
                .map(manifests::get)
                .sorted(Manifests.OLDEST_FIRST.reversed())
                .toList();
        List<String> order = Stream.concat(
                        going.stream().map(Manifest::id), ids.stream().filter(contents.damaged()::containsKey))
                .toList();
        order.forEach(this::requireUnlocked);
        Predicate<Set<String>> check = goingToo -> evidence.askFor(replacements(goingToo));
        // First without an intent, which would keep new incrementals from backups that stay after all.
        if (check.test(intents.beingDeleted())) {
            eraser.eraseIf(order, "delete-" + now, check);
        }
    }

    private void requireUnlocked(String id) {
        String lock = eraser.whyLocked(id);
        if (lock != null) {
            throw ArchiveException.refused("nothing was deleted, because backup " + id + " is locked: " + lock);
        }
    }

    /** The backups that take the place of those that go. Refuses if anything would be cut off. */
    private Set<Manifest> replacements(Set<String> goingToo) {
        List<Intents.Publication> publications = new ArrayList<>(intents.publications());
        // A failed attempt's intent stays beside the manifest of a later one.
        Set<String> complete = Set.copyOf(manifests.ids());
        publications.removeIf(next -> complete.contains(next.id()));
        Contents contents = manifests.readNewButLost();
        List<Manifest> backups = contents.backups();
        List<Manifest> going = backups.reversed().stream()
                .filter(backup -> ids.contains(backup.id()))
                .toList();
        RestorableTimes before = new RestorableTimes(backups);
        RestorableTimes after = before.without(ids).without(goingToo);
        for (Manifest backup : going) {
            requireNotHeld(backup, before);
            publications.forEach(next -> requireParentStays(next, backup, before, after));
        }
        Set<Manifest> replacements = new LinkedHashSet<>();
        contents.unreadable().forEach(id -> replacements.addAll(replacementsOfUnreadable(id, after, publications)));
        going.forEach(backup -> fullLeftAloneBy(backup, after).ifPresent(replacements::add));
        for (Manifest backup : backups) {
            Chain was = ids.contains(backup.id()) ? null : before.chainTo(backup);
            if (was == null || was.backups().stream().map(Manifest::id).noneMatch(ids::contains)) {
                continue;
            }
            Chain becomes = after.chainTo(backup);
            if (becomes == null) {
                throw ArchiveException.refused("nothing was deleted, because backup " + backup.id()
                        + " could no longer be restored. Delete that one first, or name it too");
            }
            if (mayLackKeys(becomes.backups().getFirst())
                    && !mayLackKeys(was.backups().getFirst())) {
                throw inFavourOfDoubtful(becomes.backups().getFirst(), "Name backup " + backup.id() + " too");
            }
            Set<Manifest> used = Set.copyOf(was.backups());
            becomes.backups().stream().filter(member -> !used.contains(member)).forEach(replacements::add);
        }
        List.copyOf(replacements).stream()
                .filter(this::mayLackKeys)
                .forEach(doubtful -> replacements.add(soundFullAfter(doubtful, after)));
        return replacements;
    }

    private Manifest soundFullAfter(Manifest doubtful, RestorableTimes after) {
        return after.backupsOf(doubtful.clusterId()).stream()
                .filter(full -> full.startsChain() && full.asOf() >= doubtful.asOf() && !mayLackKeys(full))
                .findFirst()
                .orElseThrow(() -> inFavourOfDoubtful(doubtful, "Take a full backup first"));
    }

    private boolean mayLackKeys(Manifest backup) {
        return Configuration.mayLackKeys(backup, keys);
    }

    private static ArchiveException inFavourOfDoubtful(Manifest full, String remedy) {
        return ArchiveException.refused("nothing was deleted in favour of backup " + full.id()
                + ", which may lack keys, since version 0.4.0 took part in it. " + remedy);
    }

    private Set<Manifest> replacementsOfUnreadable(
            String id, RestorableTimes after, List<Intents.Publication> publications) {
        if (!ids.contains(id)) {
            throw ArchiveException.refused("nothing was deleted, because backup " + id
                    + " may need what would go, and the store cannot read its manifest. Repair that, or name it too");
        }
        return new UnreadableBackup(id, after.all()).replacements(publications, holds.live(now));
    }

    /**
     * The next full, unless earlier backups still lead to its time. A restore prefers that full anyway, but if it is
     * damaged, the way back is through the backup that goes.
     */
    private static Optional<Manifest> fullLeftAloneBy(Manifest going, RestorableTimes after) {
        return after.backupsOf(going.clusterId()).stream()
                .filter(Manifest::startsChain)
                .filter(full -> full.asOf() >= going.asOf() || full.asOf() > going.firstRestorable())
                .findFirst()
                .filter(full -> after.chainAround(full) == null);
    }

    private void requireParentStays(
            Intents.Publication next, Manifest going, RestorableTimes before, RestorableTimes after) {
        if (!ids.contains(next.id())
                && before.coversPartOf(going.clusterId(), going.encrypted(), next.from(), next.asOf())
                && !after.coversPartOf(going.clusterId(), going.encrypted(), next.from(), next.asOf())) {
            throw ArchiveException.refused("nothing was deleted, because backup " + next.id()
                    + " is being completed and could not be restored. Pause its schedule and try again or, if its"
                    + " cluster is gone, first delete that one with --without-manifest");
        }
    }

    private void requireNotHeld(Manifest backup, RestorableTimes timeline) {
        holds.oldest(backup.clusterId(), now).ifPresent(hold -> {
            Chain read = timeline.chainTo(backup.clusterId(), backup.encrypted(), hold.from());
            if (backup.asOf() >= hold.from() || (read != null && read.backups().contains(backup))) {
                throw ArchiveException.refused("backup " + backup.id() + " is held by a restore, " + hold.reader()
                        + ". Wait for it to end, or cancel it. Unless renewed, the hold expires at "
                        + RestorableTimes.describe(hold.expiresAt()));
            }
        });
    }
}
