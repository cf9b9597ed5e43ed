package io.stillframe.cli;

import static java.util.Objects.requireNonNull;

import io.stillframe.archive.Archive;
import io.stillframe.archive.destination.Destinations;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.archive.format.KeyCommand;
import io.stillframe.archive.format.KeySource;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The key of an encrypted collection. */
class KeyFileOption {
    @Option(
            names = "--key-file",
            paramLabel = "FILE",
            description = "The key of an encrypted collection. For a job, every node must have it at this path.")
    @Nullable
    Path file;

    @Option(
            names = "--key-command",
            paramLabel = "CMD",
            description =
                    "A shell command that prints that key. For a job, every node must have been started with its own.")
    @Nullable
    String command;

    @Spec(Spec.Target.MIXEE)
    CommandSpec user;

    private @Nullable EncryptionKey printed;

    final boolean isGiven() {
        if (file != null && command != null) {
            throw new ParameterException(user.commandLine(), "--key-file and --key-command exclude each other.");
        }
        return file != null || command != null;
    }

    /** The key's {@linkplain KeySource place} for the nodes. A path is absolute, since they have their own working directories. */
    final @Nullable String keyFile() {
        if (!isGiven()) {
            return null;
        }
        return file == null
                ? KeySource.placeOfCommand(requireNonNull(key()).id())
                : file.toAbsolutePath().toString();
    }

    /** A file is read anew each time, and a command runs once. */
    final @Nullable EncryptionKey key() {
        if (isGiven() && command != null) {
            printed = printed == null ? new KeyCommand(command).run(null) : printed;
            return printed;
        }
        return file == null ? null : EncryptionKey.read(file);
    }

    /** For the keys that a collection moves on to. */
    final KeySource source() {
        return new KeySource(command == null ? null : new KeyCommand(command));
    }

    final Archive open(String uri) {
        return open(uri, key());
    }

    static Archive open(String uri, @Nullable EncryptionKey key) {
        return new Archive(Destinations.open(Destinations.normalize(uri)), key);
    }
}
