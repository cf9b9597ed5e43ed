package io.stillframe.cli;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import io.stillframe.archive.Archive;
import io.stillframe.archive.Ownership;
import io.stillframe.archive.chain.Contents;
import io.stillframe.archive.chain.Period;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.archive.format.KeyCommand;
import io.stillframe.archive.format.KeySource;
import io.stillframe.archive.verify.Proof;
import io.stillframe.archive.verify.Verification;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobCalls.CreateBackup;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Timestamps;
import io.stillframe.protocol.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "backup",
        description = "Take, list, check and delete backups.",
        subcommands = {
            BackupCommands.Create.class,
            MergeCommand.class,
            WorkerCommand.class,
            ListBackupsCommand.class,
            BackupCommands.Verify.class,
            DrillCommand.class,
            DrillNodesCommand.class,
            BackupCommands.Dump.class,
            CopyCommand.class,
            DeleteBackupsCommand.class,
            PinCommands.Pin.class,
            PinCommands.Unpin.class,
            BackupCommands.NewKey.class,
            BackupCommands.Reindex.class,
            BackupCommands.ChangeKey.class
        })
final class BackupCommands extends Helpful {
    @Command(name = "create", description = "Back the cluster up. The job goes on if this command is interrupted.")
    static final class Create extends ClusterAction {
        @Mixin
        CollectionOptions collection;

        @Option(names = "--incremental", description = "Only the changes since the collection's newest backup.")
        boolean incremental;

        @Option(
                names = "--as-of",
                paramLabel = "T",
                description = "The moment to hold: " + Moment.FORMS + ". Default: now.")
        @Nullable
        Moment asOf;

        @Option(names = "--with-history", description = "In a full backup, also every older version that is retained.")
        boolean withHistory;

        @ArgGroup
        @Nullable
        PaceOptions pace;

        @Option(names = "--take-over", description = CollectionOptions.TAKE_OVER_HELP)
        boolean takeOver;

        @Mixin
        ForceOption force;

        /**
         * Gives a backup a proof that outlasts the cluster's history. It is off because it reads every key a second time.
         * Turn it on for a backup with no chain beside it. See journal/lasting-proof.md.
         */
        @Option(
                names = "--fingerprint",
                description = "Then hash the whole cluster, and record that for 'backup verify' to compare with.")
        boolean fingerprint;

        @Option(names = "--detach", description = "Return once the job has started.")
        boolean detach;

        @Override
        void run() throws InterruptedException {
            CreateBackup create = new CreateBackup(
                    Remote.newRequestId(),
                    collection.uri(),
                    collection.keyFile(),
                    incremental,
                    timestampOf(asOf),
                    withHistory,
                    takeOver,
                    PaceOptions.of(pace),
                    fingerprint,
                    force.isGiven(this, takeOver));
            JobInfo backup = cluster().call(create);
            JobWatch.answer(this, backup, detach);
            if (fingerprint && !detach) {
                awaitFingerprint(cluster().call(new JobCalls.ShowJob(backup.job())));
            }
        }

        private void awaitFingerprint(JobInfo backup) throws InterruptedException {
            JobInfo started = cluster().call(new JobCalls.ListJobs()).jobs().stream()
                    .filter(job -> job.kind() == JobKind.FINGERPRINT && job.job() > backup.job())
                    .filter(job ->
                            Objects.equals(job.uri(), backup.uri()) && (job.asOf() == 0 || job.asOf() == backup.asOf()))
                    .findFirst()
                    .orElseThrow(
                            () -> new Failure(
                                    "the backup is complete, but its fingerprint job was refused. The metadata leader's log says why."));
            JobInfo ended = JobWatch.requireComplete(JobWatch.await(cluster(), started, err()));
            note("Recorded the cluster's fingerprint, " + ended.fingerprint() + ".");
        }
    }

    /** A command that reads a collection, and needs no cluster. */
    abstract static class OnCollection extends Action {
        @Mixin
        CollectionOptions collection;

        /** Accepted so that a script can pass it to every command. */
        @Option(names = "--addr", hidden = true)
        @Nullable
        String unusedAddresses;

        abstract void run(Archive archive) throws IOException, InterruptedException;

        void warnOfBackupsBeyondTheLog(Archive archive) {
            List<String> ids = archive.beyondTheLog();
            if (!ids.isEmpty()) {
                note("Warning: the log lacks the newest backups, up to " + ids.getLast() + ". A restore reads them all"
                        + " the same. Unless they are just being completed, run `backup reindex`.");
            }
        }

        @Override
        final void run() throws IOException, InterruptedException {
            try (Archive archive = collection.open()) {
                archive.requireExists();
                run(archive);
            }
        }
    }

    @Command(name = "verify", description = "Check checksums, key coverage and the chain. Needs no cluster.")
    static final class Verify extends OnCollection {
        @Option(names = "--id", paramLabel = "ID", description = "Only this backup, and those that it builds on.")
        @Nullable
        String id;

        @Override
        void run(Archive archive) {
            Verification result = archive.verify(id, ReadThreads.POOL);
            if (result.problems().isEmpty()) {
                warnOfBackupsBeyondTheLog(archive);
            } else if (result.files() == 0 && archive.ownership().keyId() != null) {
                // Without the key, every backup and round would be listed as a problem.
                archive.ownership().requirePresentKey();
            }
            answer(
                    result,
                    () -> new Table()
                                    .field("Backups", result.backups().size())
                                    .field(
                                            "Read",
                                            Text.count(result.files()) + " files, " + Text.bytes(result.storedBytes()))
                                    .field("Versions", Text.count(result.versions()))
                                    .field("Proved", result.proofs().isEmpty() ? null : proofs(result.proofs()))
                                    .field(
                                            "Problems",
                                            result.problems().isEmpty()
                                                    ? "none"
                                                    : result.problems().size())
                                    .field(
                                            "May lack keys",
                                            result.mayLackKeys().isEmpty()
                                                    ? null
                                                    : String.join(", ", result.mayLackKeys()))
                                    .field(
                                            "Data without a manifest",
                                            result.withoutManifest().isEmpty()
                                                    ? null
                                                    : String.join(", ", result.withoutManifest()))
                            + (result.gaps().isEmpty() ? "" : "\n\n" + periods("GAP FROM", result.gaps())));
            if (!result.problems().isEmpty()) {
                throw new Failure("the collection does not verify:\n  " + String.join("\n  ", result.problems()));
            }
        }
    }

    @Command(name = "dump", description = "Print a line of JSON for each version in a backup. Needs no cluster.")
    static final class Dump extends OnCollection {
        @Option(names = "--id", required = true, paramLabel = "ID", description = "A backup from 'backup list'.")
        String id;

        @Override
        void run(Archive archive) throws IOException {
            Iterator<Version> versions = archive.dump(id, ReadThreads.POOL);
            try (JsonGenerator out = Json.MAPPER.createGenerator(streamAnswer())) {
                out.setRootValueSeparator(null);
                while (versions.hasNext()) {
                    VersionJson.write(out, versions.next());
                    out.writeRaw('\n');
                }
            }
        }
    }

    @Command(
            name = "reindex",
            description =
                    "Make a collection's log anew from its manifests. Releases before 0.7.0 then no longer open it."
                            + " Needs no cluster.")
    static final class Reindex extends OnCollection {
        @Override
        void run(Archive archive) {
            archive.reindex();
            Contents contents = archive.contents();
            contents.warnings().forEach(damage -> note("Warning: " + damage + "."));
            int count = contents.backups().size();
            answer(Map.of("backups", count), () -> "Backups in the new log: " + Text.count(count) + ".");
        }
    }

    @Command(
            name = "change-key",
            description = "Encrypt new backups with another key, which then also opens the old ones.")
    static final class ChangeKey extends ClusterAction {
        @Mixin
        CollectionOptions collection;

        @ArgGroup(multiplicity = "1")
        @Nullable
        NewKeyOptions next;

        static final class NewKeyOptions {
            @Option(
                    names = "--new-key-file",
                    paramLabel = "FILE",
                    description = "The new key. Every node must have it at this path.")
            @Nullable
            Path file;

            @Option(
                    names = "--new-key-command",
                    paramLabel = "CMD",
                    description = "A shell command that prints the new key. Every node's own must find it.")
            @Nullable
            String command;

            String place() {
                return command == null
                        ? requireNonNull(file).toAbsolutePath().toString()
                        : KeySource.placeOfCommand(
                                new KeyCommand(command).run(null).id());
            }
        }

        @Override
        void run() {
            if (collection.keyFile() == null) {
                throw new Failure(Ownership.NO_FIRST_KEY + ".");
            }
            String path = requireNonNull(next).place();
            cluster().call(new ScheduleCalls.ChangeKey(collection.uri(), collection.keyFile(), path));
            answer(Map.of("key_file", path), () -> "The collection's key is now the one in " + path + ".");
            noteOtherUsersOf(collection.keyFile());
        }

        private void noteOtherUsersOf(@Nullable String oldFile) {
            try {
                cluster().callBriefly(new ScheduleCalls.ListSchedules()).schedules().stream()
                        .filter(other -> other.options() != null
                                && Objects.equals(other.options().keyFile(), oldFile))
                        .forEach(other -> note("Warning: schedule " + other.schedule() + " (" + other.uri()
                                + ") still needs " + oldFile + "."));
            } catch (StillframeException unanswered) {
                note("Before you remove the old key, check in `schedule list` that no other schedule needs it.");
            }
        }
    }

    @Command(
            name = "new-key",
            description = "Make a key for --key-file. Keep a copy: without it, no restore is possible.")
    static final class NewKey extends Action {
        private static final int KEY_BYTES = 32;

        @Parameters(paramLabel = "FILE", description = "A file that does not exist yet.")
        Path file;

        @Override
        void run() throws IOException {
            if (Files.exists(file)) {
                throw new Failure(file + " exists already, and backups may need the key in it. Choose another name.");
            }
            byte[] key = new byte[KEY_BYTES];
            new SecureRandom().nextBytes(key);
            Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
            Files.writeString(file, HexFormat.of().formatHex(key) + "\n", StandardOpenOption.SYNC);
            String id = EncryptionKey.read(file).id();
            answer(
                    Map.of("key_file", file.toAbsolutePath().toString(), "key_id", id),
                    () -> "Wrote a new key to " + file + ". Its id is " + id + ".");
        }
    }

    private static String proofs(List<Proof> proofs) {
        long recorded = proofs.stream()
                .filter(proof -> proof.against() == Proof.Witness.CLUSTER)
                .count();
        return recorded + " against the cluster's fingerprint, " + (proofs.size() - recorded)
                + " against earlier backups";
    }

    private static Table periods(String heading, List<Period> periods) {
        Table table = new Table(heading, "TO", "CLUSTER");
        periods.forEach(period ->
                table.row(Timestamps.format(period.from()), Timestamps.format(period.to()), period.clusterId()));
        return table;
    }
}
