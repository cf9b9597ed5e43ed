package io.stillframe.cli;

import io.stillframe.access.AuditEvent;
import io.stillframe.archive.Archive;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.StillframeException;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.ParameterException;

/** A command that changes a collection without the cluster, and so must write its own audit lines. */
abstract class AuditedAction extends ClusterAction {
    static final String ACCOUNT = System.getProperty("user.name");
    static final String WHO = "account:" + ACCOUNT;
    static final String FROM = "this machine";

    @Mixin
    CollectionOptions collection;

    @Mixin
    AccountLog accountLog;

    /**
     * Makes the change only once its start has been logged, here or by a node.
     *
     * @param verb for a refusal, such as "deleted"
     * @param noteOf gives the call that tells a node of an outcome
     */
    final <T> T audited(
            String verb, AuditEvent start, Function<String, Call<Call.Ok>> noteOf, Function<Archive, T> change) {
        List<String> problems = accountLog.save(start);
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
            accountLog.save(end).forEach(warning -> note("This command " + warning));
            logInCluster(noteOf.apply(end.outcome()));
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
