package io.stillframe.cli;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.stillframe.archive.Archive;
import io.stillframe.archive.Contents;
import io.stillframe.archive.IncompleteBackups;
import io.stillframe.archive.MergeProofs;
import io.stillframe.archive.Period;
import io.stillframe.archive.Pins;
import io.stillframe.archive.Surplus;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.MergeId;
import io.stillframe.protocol.Timestamp;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "list", description = "Show what a collection can restore, and its backups. Needs no cluster.")
final class ListBackupsCommand extends BackupCommands.OnCollection {
    record Listed(List<Backup> backups, List<Period> restorable, List<Period> unproven, List<String> damaged) {}

    record Backup(
            String id,
            String kind,
            @Timestamp long from,
            @Timestamp long asOf,
            long versions,
            long bytes,
            boolean encrypted,
            boolean leavesOutRestore,
            boolean mayLackKeys,
            boolean precedesRecovery,
            boolean merged,
            boolean awaitsProof,
            String clusterId,
            boolean pinned,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String pinReason) {
        Backup(
                BackupSummary backup,
                boolean mayLackKeys,
                boolean precedesRecovery,
                boolean awaitsProof,
                boolean pinned,
                @Nullable String pinReason) {
            this(
                    backup.id(),
                    backup.kind().name().toLowerCase(Locale.ROOT),
                    backup.from(),
                    backup.asOf(),
                    backup.versions(),
                    backup.storedBytes(),
                    backup.keyId() != null,
                    backup.leavesOutRestore(),
                    mayLackKeys,
                    precedesRecovery,
                    MergeId.isMerged(backup.id()),
                    awaitsProof,
                    backup.clusterId(),
                    pinned,
                    pinReason);
        }
    }

    @Option(names = "--all", description = "Show every period and backup, as the JSON always does.")
    boolean all;

    @Override
    void run(Archive archive) {
        Contents contents = archive.verifiedContents();
        Set<BackupSummary> beforeRecovery = Set.copyOf(contents.beforeRecovery());
        IncompleteBackups incomplete = contents.incomplete();
        MergeProofs proofs = archive.merges().proofs();
        Pins pins = archive.deletions().pins();
        Set<String> pinned = pins.ids();
        Listed listed = new Listed(
                contents.backups().stream()
                        .map(backup -> new Backup(
                                backup,
                                incomplete.mayLackKeys(backup),
                                beforeRecovery.contains(backup),
                                !proofs.isTrusted(backup.id()),
                                pinned.contains(backup.id()),
                                pinned.contains(backup.id()) ? pins.reasonFor(backup.id()) : null))
                        .toList(),
                contents.restorable(),
                contents.unproven(),
                List.copyOf(contents.damaged().keySet()));
        contents.warnings().forEach(damage -> note("Warning: " + damage + "."));
        warnOfBackupsBeyondTheLog(archive);
        Set<String> lost = new TreeSet<>(pinned);
        listed.backups().forEach(backup -> lost.remove(backup.id()));
        lost.forEach(id -> note("Warning: the pinned backup " + id + " is damaged or gone."));
        noteHolds(archive);
        answer(listed, () -> new BackupListText(listed, all).toString());
    }

    private void noteHolds(Archive archive) {
        try {
            archive.deletions()
                    .holds(Moment.nanosOf(Instant.now()))
                    .forEach(hold -> note("Note: " + Surplus.heldBy(hold) + "."));
        } catch (ArchiveException unreadable) {
            note("Warning: nothing can be pruned while a hold cannot be read: " + unreadable.getMessage());
        }
    }
}
