package io.stillframe.archive.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.stillframe.archive.destination.ArchiveException;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * A shell command that prints what a key file would hold. It comes only from this process's own command line. Neither
 * its text nor its output appears in a message, since both may hold secrets. Its errors go to this process's own.
 */
public record KeyCommand(String text, Duration timeout) {
    private static final String WANTED_KEY_VARIABLE = "STILLFRAME_KEY_ID";

    public KeyCommand(String text) {
        this(text, Duration.ofSeconds(15));
    }

    /** With an id, it tells the command which key is wanted, and takes no other. */
    public EncryptionKey run(@Nullable String wantedId) {
        EncryptionKey key = EncryptionKey.parse(output(wantedId), "the output of --key-command");
        if (wantedId != null && !key.id().equals(wantedId)) {
            throw ArchiveException.refused("--key-command printed key " + key.id() + ", but key " + wantedId
                    + " is needed. Have it print the key that $" + WANTED_KEY_VARIABLE + " names");
        }
        return key;
    }

    @Override
    public String toString() {
        return "--key-command";
    }

    private String output(@Nullable String wantedId) {
        Process process = start(wantedId);
        FutureTask<String> output = new FutureTask<>(() -> outputOf(process));
        Thread.ofPlatform().daemon().name("key-command").start(output);
        try {
            return output.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException failure) {
            throw failed(String.valueOf(
                    failure.getCause() == null ? failure : failure.getCause().getMessage()));
        } catch (TimeoutException _) {
            throw failed("it did not end within " + timeout.toSeconds() + " s");
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw failed("it was interrupted");
        } finally {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly();
        }
    }

    private Process start(@Nullable String wantedId) {
        ProcessBuilder shell = new ProcessBuilder("/bin/sh", "-c", text)
                .redirectInput(new File("/dev/null"))
                .redirectError(ProcessBuilder.Redirect.INHERIT);
        if (wantedId != null) {
            shell.environment().put(WANTED_KEY_VARIABLE, wantedId);
        }
        try {
            return shell.start();
        } catch (IOException e) {
            throw failed("no shell could be started");
        }
    }

    private static String outputOf(Process process) throws IOException, InterruptedException {
        byte[] output;
        try (InputStream in = process.getInputStream()) {
            output = in.readNBytes(EncryptionKey.KEY_FILE_BYTES_MAX);
        }
        int status = process.waitFor();
        if (status != 0) {
            throw new IOException("it exited with status " + status);
        }
        return new String(output, ISO_8859_1);
    }

    private static ArchiveException failed(String reason) {
        return ArchiveException.refused("--key-command gave no key: " + reason + ". Run it by hand to see why");
    }
}
