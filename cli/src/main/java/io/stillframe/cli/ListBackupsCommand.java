package io.stillframe.cli;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.stillframe.archive.Archive;
import io.stillframe.archive.chain.Period;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.MergeId;
import io.stillframe.archive.inventory.Standing;
import io.stillframe.archive.inventory.View;
import io.stillframe.archive.prune.Pins;
import io.stillframe.archive.prune.Surplus;
import io.stillframe.backup.api.ScheduleCalls.Borrowed;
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
            Standing standing,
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

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Borrowed borrowed,

            String clusterId,
            boolean pinned,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String pinReason) {
        Backup(BackupSummary backup, View view, boolean precedesRecovery, boolean pinned, @Nullable String pinReason) {
            this(
                    backup.id(),
                    backup.kind().name().toLowerCase(Locale.ROOT),
                    view.standingOf(backup),
                    backup.from(),
                    backup.asOf(),
                    backup.versions(),
                    backup.storedBytes(),
                    backup.keyId() != null,
                    backup.leavesOutRestore(),
                    view.has(backup, Standing.MAY_LACK_KEYS),
                    precedesRecovery,
                    MergeId.isMerged(backup.id()),
                    view.has(backup, Standing.UNPROVED),
                    backup.borrows()
                            ? new Borrowed(backup.loan().lender(), backup.loan().asOf())
                            : null,
                    backup.clusterId(),
                    pinned,
                    pinReason);
        }
    }

    @Option(names = "--all", description = "Show every period and backup, as the JSON always does.")
    boolean all;

    @Override
    void run(Archive archive) {
        View view = archive.view();
        Set<BackupSummary> beforeRecovery = Set.copyOf(view.beforeRecovery());
        Pins pins = archive.deletions().pins();
        Set<String> pinned = pins.ids();
        Listed listed = new Listed(
                view.backups().stream()
                        .map(backup -> new Backup(
                                backup,
                                view,
                                beforeRecovery.contains(backup),
                                pinned.contains(backup.id()),
                                pinned.contains(backup.id()) ? pins.reasonFor(backup.id()) : null))
                        .toList(),
                view.restorable(),
                view.unproven(),
                List.copyOf(view.damaged().keySet()));
        view.warnings().forEach(damage -> note("Warning: " + damage + "."));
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
