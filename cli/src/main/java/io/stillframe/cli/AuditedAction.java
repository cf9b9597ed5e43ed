package io.stillframe.cli;

import io.stillframe.access.AuditEvent;
import io.stillframe.access.AuditFile;
import io.stillframe.archive.Archive;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** A command that changes a collection without the cluster, and so must write its own audit lines. */
abstract class AuditedAction extends ClusterAction {
    static final String ACCOUNT = System.getProperty("user.name");
    static final String WHO = "account:" + ACCOUNT;
    static final String FROM = "this machine";

    @Mixin
    CollectionOptions collection;

    @Option(
            names = "--audit-log",
            paramLabel = "FILE",
            defaultValue = "${env:XDG_STATE_HOME:-${sys:user.home}/.local/state}/stillframe/audit.log",
            description = "Where to log the change. Default: ~/.local/state/stillframe/audit.log. A node of the"
                    + " cluster at --addr logs it too.")
    Path auditLog;

    /**
     * Makes the change only once its start has been logged, here or by a node.
     *
     * @param verb for a refusal, such as "deleted"
     * @param noteOf gives the call that tells a node of an outcome
     */
    final <T> T audited(
            String verb, AuditEvent start, Function<String, Call<Call.Ok>> noteOf, Function<Archive, T> change) {
        List<String> problems = logHere(start);
        if (!problems.isEmpty() && !logInCluster(noteOf.apply(start.outcome()))) {
            throw new Failure("nothing was " + verb + ", since this command " + problems.getFirst()
                    + ". Give --audit-log or --addr.");
        }
        AuditEvent end = start;
        try (Archive archive = collection.open()) {
            archive.requireExists();
            T result = change.apply(archive);
            end = start.ended(null);
            return result;
        } catch (RuntimeException failure) {
            end = start.ended(failure);
            throw failure;
        } finally {
            logHere(end).forEach(warning -> note("This command " + warning));
            logInCluster(noteOf.apply(end.outcome()));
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
    private boolean logInCluster(Call<Call.Ok> notice) {
        try {
            if (addresses != null && !addresses.isEmpty()) {
                cluster().callBriefly(notice);
                return true;
            }
        } catch (StillframeException | ParameterException e) {
            note("No node has logged this: " + e.getMessage());
        }
        return false;
    }
}
