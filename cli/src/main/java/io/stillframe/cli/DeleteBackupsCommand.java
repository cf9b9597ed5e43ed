package io.stillframe.cli;

import io.stillframe.access.AuditEvent;
import io.stillframe.access.NoteBackupDeletion;
import io.stillframe.archive.Archive;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "delete", description = "Delete backups that no other backup or restore needs. Needs no cluster.")
final class DeleteBackupsCommand extends AuditedAction {
    @Option(
            names = "--id",
            required = true,
            split = ",",
            paramLabel = "ID",
            description = "Backups from 'backup list'.")
    List<String> ids;

    @Option(
            names = "--without-manifest",
            description = "Delete data that 'backup verify' lists as without a manifest. Its job must have ended.")
    boolean withoutManifest;

    @Override
    void run() {
        Set<String> named = ids.stream().map(String::strip).collect(Collectors.toCollection(TreeSet::new));
        audited(
                "deleted",
                AuditEvent.deletion(WHO, FROM, collection.uri(), List.copyOf(named)),
                outcome -> new NoteBackupDeletion(ACCOUNT, collection.uri(), List.copyOf(named), outcome),
                archive -> delete(archive, named));
        answer(Map.of("deleted", named), () -> "Deleted " + String.join(", ", named) + ".");
    }

    private boolean delete(Archive archive, Set<String> named) {
        if (!withoutManifest) {
            archive.deletions().delete(named, Moment.nanosOf(Instant.now()), ReadThreads.POOL);
        } else if (archive.deletions().unfinished().containsAll(named)) {
            named.forEach(archive.deletions()::deleteUnfinished);
        } else {
            throw new Failure(
                    "not all of those ids have data without a manifest. 'backup verify' lists the ones that do.");
        }
        return true;
    }
}
