package io.stillframe.archive;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.format.Holds;
import io.stillframe.archive.format.Manifest;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A backup that is to be deleted although the store cannot read its manifest. It may be sound, and only its id says
 * anything about it. So it counts as needed by whatever the backups that stay do not serve.
 */
record UnreadableBackup(String id, List<Manifest> staying) {
    /** The backups that may take its place. Refuses if anything may need it. */
    Set<Manifest> replacements(List<Intents.Publication> publications, List<Holds.Hold> holds) {
        RestorableTimes after = new RestorableTimes(staying);
        Optional<Manifest> nextFull = staying.stream()
                .filter(backup -> backup.startsChain() && backup.isLaterThan(id))
                .findFirst();
        Set<Manifest> replacements = new LinkedHashSet<>();
        nextFull.ifPresent(replacements::add);
        for (Manifest backup : staying) {
            Chain chain = after.chainTo(backup);
            if (chain == null) {
                throw neededBy("backup " + backup.id(), "Name that one too");
            }
            if (!Layout.startedBefore(backup.id(), id)) {
                chain.backups().stream()
                        .filter(member -> !member.isLaterThan(id))
                        .forEach(replacements::add);
            }
        }
        for (Intents.Publication next : publications) {
            if (staying.stream()
                    .noneMatch(backup -> backup.firstRestorable() <= next.asOf() && next.from() <= backup.asOf())) {
                throw neededBy("backup " + next.id() + ", which is being completed,", "Try again");
            }
        }
        for (Holds.Hold hold : holds) {
            if (nextFull.filter(full -> full.clusterId().equals(hold.clusterId()) && full.asOf() <= hold.from())
                    .isEmpty()) {
                throw neededBy("a restore, " + hold.reader() + ",", "Wait for it to end, or cancel it");
            }
        }
        return replacements;
    }

    private ArchiveException neededBy(String user, String remedy) {
        return ArchiveException.refused(
                "nothing was deleted, because " + user + " may need " + id + ", which cannot be read. " + remedy);
    }
}
