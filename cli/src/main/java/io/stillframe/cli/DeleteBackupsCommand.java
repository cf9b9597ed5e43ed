package io.stillframe.cli;

import io.stillframe.access.AuditEvent;
import io.stillframe.access.AuditFile;
import io.stillframe.access.NoteBackupDeletion;
import io.stillframe.archive.Archive;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

@Command(name = "delete", description = "Delete backups that no other backup or restore needs. Needs no cluster.")
final class DeleteBackupsCommand extends ClusterAction {
    @Mixin
    CollectionOptions collection;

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

    @Option(
            names = "--audit-log",
            paramLabel = "FILE",
            defaultValue = "${env:XDG_STATE_HOME:-${sys:user.home}/.local/state}/stillframe/audit.log",
            description = "Where to log the deletion. Default: ~/.local/state/stillframe/audit.log. A node of the"
                    + " cluster at --addr logs it too.")
    Path auditLog;

    @Override
    void run() {
        Set<String> named = ids.stream().map(String::strip).collect(Collectors.toCollection(TreeSet::new));
        String account = System.getProperty("user.name");
        AuditEvent event =
                AuditEvent.deletion("account:" + account, "this machine", collection.uri(), List.copyOf(named));
        List<String> problems = logHere(event);
        if (!problems.isEmpty()
                && !logInCluster(
                        new NoteBackupDeletion(account, collection.uri(), List.copyOf(named), event.outcome()))) {
            throw new Failure(
                    "nothing was deleted, since this command " + problems.getFirst() + ". Give --audit-log or --addr.");
        }
        try {
            delete(named);
            event = event.ended(null);
        } catch (RuntimeException failure) {
            event = event.ended(failure);
            throw failure;
        } finally {
            logHere(event).forEach(warning -> note("This command " + warning));
            logInCluster(new NoteBackupDeletion(account, collection.uri(), List.copyOf(named), event.outcome()));
        }
        answer(Map.of("deleted", named), () -> "Deleted " + String.join(", ", named) + ".");
    }

    private void delete(Set<String> named) {
        try (Archive archive = collection.open()) {
            archive.requireExists();
            if (!withoutManifest) {
                archive.deletions().delete(named, Moment.nanosOf(Instant.now()), ReadThreads.POOL);
            } else if (archive.deletions().unfinished().containsAll(named)) {
                named.forEach(archive.deletions()::deleteUnfinished);
            } else {
                throw new Failure(
                        "not all of those ids have data without a manifest. 'backup verify' lists the ones that do.");
            }
        }
    }

    /** Returns once the event is on disk, or else with what is wrong. */
    private List<String> logHere(AuditEvent event) {
        try {
            Files.createDirectories(auditLog.toAbsolutePath().resolveSibling(""));
        } catch (IOException e) {
            return List.of("cannot make the folder of its audit log: " + e);
        }
        try (AuditFile log = new AuditFile(auditLog)) {
            return log.save(event)
                    .handle((_, failure) -> failure == null ? List.<String>of() : List.of(Futures.messageOf(failure)))
                    .join();
        }
    }

    /** Returns whether a node has logged it. */
    private boolean logInCluster(NoteBackupDeletion deletion) {
        try {
            if (addresses != null && !addresses.isEmpty()) {
                cluster().callBriefly(deletion);
                return true;
            }
        } catch (StillframeException | ParameterException e) {
            note("No node has logged this: " + e.getMessage());
        }
        return false;
    }
}
