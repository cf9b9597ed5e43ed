package io.stillframe.cli;

import io.stillframe.access.AuditEvent;
import io.stillframe.access.NoteBackupPin;
import io.stillframe.protocol.Typed;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The subcommands of {@code backup} that keep a backup from every deletion, and let it go again. */
final class PinCommands {
    private PinCommands() {}

    @Command(name = "pin", description = "Keep a backup, and all that it needs, from being deleted. Needs no cluster.")
    static final class Pin extends AuditedAction {
        @Option(names = "--id", required = true, paramLabel = "ID", description = "A backup from 'backup list'.")
        String id;

        @Option(
                names = "--reason",
                paramLabel = "TEXT",
                description = "For 'backup list' to show. It is not encrypted.")
        @Nullable
        String reason;

        @Override
        void run() {
            String backup = Typed.strip(id);
            audited(
                    "pinned",
                    AuditEvent.pinning(WHO, FROM, collection.uri(), backup, reason),
                    outcome -> new NoteBackupPin(ACCOUNT, collection.uri(), backup, true, outcome),
                    archive -> {
                        archive.deletions().pins().pin(backup, reason);
                        return true;
                    });
            answer(Map.of("id", backup, "pinned", true), () -> "Pinned " + backup + ".");
        }
    }

    @Command(name = "unpin", description = "Let a pinned backup be deleted again, also by pruning. Needs no cluster.")
    static final class Unpin extends AuditedAction {
        @Option(names = "--id", required = true, paramLabel = "ID", description = "A backup from 'backup list'.")
        String id;

        @Override
        void run() {
            String backup = Typed.strip(id);
            boolean wasPinned = audited(
                    "unpinned",
                    AuditEvent.unpinning(WHO, FROM, collection.uri(), backup),
                    outcome -> new NoteBackupPin(ACCOUNT, collection.uri(), backup, false, outcome),
                    archive -> archive.deletions().pins().unpin(backup));
            answer(
                    Map.of("id", backup, "pinned", false),
                    () -> wasPinned ? "Unpinned " + backup + "." : "Backup " + backup + " was not pinned.");
        }
    }
}
