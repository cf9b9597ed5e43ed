package io.stillframe.cli;

import io.stillframe.archive.chain.Period;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.inventory.Standing;
import io.stillframe.cli.ListBackupsCommand.Backup;
import io.stillframe.cli.ListBackupsCommand.Listed;
import io.stillframe.protocol.Timestamps;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A collection for people to read, newest first.
 *
 * @param all whether to show every period and backup, and not only what fits a terminal
 */
record BackupListText(Listed listed, boolean all) {
    private static final int PERIODS_SHOWN = 24;
    private static final int FULLS_SHOWN = 12;
    private static final int INCREMENTALS_SHOWN = 6;

    @Override
    public String toString() {
        StringJoiner text = new StringJoiner("\n\n");
        text.add(
                listed.restorable().isEmpty()
                        ? "Nothing can be restored."
                        : periods("RESTORABLE", listed.restorable()));
        if (!listed.unproven().isEmpty()) {
            text.add(periods("UNPROVEN", listed.unproven())
                    + "\nThe cluster may have had yet to be restored then, so a moment without keys is"
                    + "\nrefused. For encrypted backups, --key-file may settle that.");
        }
        if (!listed.backups().isEmpty()) {
            text.add(backups());
        }
        return text.toString();
    }

    private String periods(String heading, List<Period> oldestFirst) {
        StringJoiner lines = new StringJoiner("\n");
        List<Period> shown = oldestFirst.reversed().stream()
                .limit(all ? Long.MAX_VALUE : PERIODS_SHOWN)
                .toList();
        String cluster = null;
        for (Period period : shown) {
            if (!period.clusterId().equals(cluster)) {
                cluster = period.clusterId();
                lines.add(heading + ", of cluster " + cluster);
            }
            lines.add(
                    period.from() == period.to()
                            ? "  only " + Timestamps.format(period.to())
                            : "  from " + Timestamps.format(period.from()) + "\n    to "
                                    + Timestamps.format(period.to()));
        }
        if (shown.size() < oldestFirst.size()) {
            lines.add("  and " + (oldestFirst.size() - shown.size()) + " more, back to "
                    + Text.time(oldestFirst.getFirst().from()));
        }
        return lines.toString();
    }

    private String backups() {
        Set<Backup> shown = new HashSet<>();
        newest(BackupListText::isFull, FULLS_SHOWN).forEach(shown::add);
        newest(BackupListText::isIncremental, INCREMENTALS_SHOWN).forEach(shown::add);
        newest(backup -> all || backup.pinned(), Integer.MAX_VALUE).forEach(shown::add);
        Table table = all
                ? new Table("BACKUP", "KIND", "FROM", "AS OF", "VERSIONS", "SIZE")
                : new Table("BACKUP", "KIND", "AS OF", "SIZE");
        newest(shown::contains, Integer.MAX_VALUE).forEach(backup -> {
            if (all) {
                table.row(
                        backup.id(),
                        backup.kind(),
                        Text.time(backup.from()),
                        Timestamps.format(backup.asOf()),
                        Text.count(backup.versions()),
                        Text.bytes(backup.bytes()));
            } else {
                table.row(backup.id(), backup.kind(), Text.time(backup.asOf()), Text.bytes(backup.bytes()));
            }
            remarks(backup).forEach(table::remark);
        });
        return table + "\n\n" + totals()
                + (shown.size() < listed.backups().size()
                        ? "\nThese are the newest and the pinned. --all lists every one."
                        : "");
    }

    private String totals() {
        List<Backup> backups = listed.backups();
        long fulls = backups.stream().filter(BackupListText::isFull).count();
        long incrementals =
                backups.stream().filter(BackupListText::isIncremental).count();
        return "Fulls: " + Text.count(fulls) + ". Incrementals: " + Text.count(incrementals) + ". Rounds: "
                + Text.count(backups.size() - fulls - incrementals) + ". Size: "
                + Text.bytes(backups.stream().mapToLong(Backup::bytes).sum())
                + (backups.stream().allMatch(Backup::encrypted) ? ", encrypted." : ".");
    }

    private List<String> remarks(Backup backup) {
        List<String> remarks = new ArrayList<>();
        if (backup.pinned()) {
            // Whoever can write to the collection must not be able to steer a terminal.
            String reason = Objects.requireNonNullElse(backup.pinReason(), "").replaceAll("\\p{Cc}+", " ");
            remarks.add(reason.isBlank() ? "pinned" : "pinned: " + reason);
        }
        if (backup.borrowed() != null) {
            remarks.add("borrows cluster " + backup.borrowed().cluster() + " as of "
                    + Text.time(backup.borrowed().asOf())
                    + (backup.standing() == Standing.LENDER_LOST ? ", which is lost" : ""));
        }
        if (backup.merged()) {
            remarks.add(backup.awaitsProof() ? "merged, not known to be proved" : "merged");
        }
        if (backup.encrypted() && !listed.backups().stream().allMatch(Backup::encrypted)) {
            remarks.add("encrypted");
        }
        if (backup.standing() == Standing.OTHER_KEY) {
            remarks.add("not opened by this key");
        }
        if (backup.standing() == Standing.BUILT_ON_LOST_WRITES) {
            remarks.add("built on lost writes");
        }
        if (backup.leavesOutRestore()) {
            remarks.add("without an unfinished restore");
        }
        if (backup.mayLackKeys()) {
            remarks.add("may lack keys");
        }
        if (backup.precedesRecovery()) {
            remarks.add("empty: before a recovery");
        }
        return remarks;
    }

    private Stream<Backup> newest(Predicate<Backup> wanted, int count) {
        return listed.backups().reversed().stream().filter(wanted).limit(count);
    }

    private static boolean isFull(Backup backup) {
        return backup.kind().startsWith("full");
    }

    private static boolean isIncremental(Backup backup) {
        return !isFull(backup) && !RoundId.isRound(backup.id());
    }
}
