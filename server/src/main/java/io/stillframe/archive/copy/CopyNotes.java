package io.stillframe.archive.copy;

import io.stillframe.archive.Archive;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Downloads;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.CheckedJson;
import io.stillframe.archive.format.DamagedRecord;
import io.stillframe.archive.format.MergeId;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.inventory.DamageNotes;
import io.stillframe.archive.prune.Pins;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Copies what a collection says about its backups beside their manifests. It only ever adds. */
record CopyNotes(Archive source, Archive copy) {
    /** Those that are about a cluster's history. The others are about the source's own bytes. */
    void copyNotesOfHistory() {
        List<String> names = source.destination().list(Layout.DAMAGE).stream()
                .filter(DamageNotes::isOfHistory)
                .toList();
        Set<String> present =
                Set.copyOf(names.isEmpty() ? names : copy.destination().list(Layout.DAMAGE));
        names.stream()
                .filter(name -> !present.contains(name))
                .forEach(name -> copy.destination().putIfAbsent(Layout.DAMAGE + "/" + name, new byte[0], Layout.LOG));
    }

    /** A proof or a fingerprint, which may come long after its backup. */
    void copyProofsOf(BackupSummary backup) {
        if (MergeId.isMerged(backup.id())) {
            copyIfSound(Layout.proofOf(backup.id()), backup);
        }
        if (!RoundId.isRound(backup.id())) {
            copyIfSound(Layout.fingerprintOf(backup.id()), backup);
        }
    }

    /** Pins those of the ids that pass the test, as they are in the source. */
    void copyPins(Set<String> ids, Predicate<String> isListed) {
        Pins pins = copy.deletions().pins();
        List<String> listed = ids.stream().filter(isListed).toList();
        Set<String> present = listed.isEmpty() ? Set.of() : pins.ids();
        listed.stream()
                .filter(id -> !present.contains(id))
                .forEach(id -> pins.pin(id, source.deletions().pins().reasonFor(id)));
    }

    private void copyIfSound(String name, BackupSummary backup) {
        Destination from = source.destination();
        if (from.read(name, 0, 1) == null || copy.destination().read(name, 0, 1) != null) {
            return;
        }
        try {
            Downloads.checked(name, () -> {
                byte[] content = from.read(name, 0, CheckedJson.BYTES_MAX);
                if (content != null) {
                    CheckedJson.lines(name, content);
                    copy.destination().putIfAbsent(name, content, Layout.folderOf(backup.id()));
                }
                return true;
            });
        } catch (DamagedRecord damage) {
            // The backup restores without it, and `backup verify` of the source names it.
        }
    }
}
