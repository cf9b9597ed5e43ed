package io.stillframe.cli;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.StillframeException;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command that does something, and answers people in text or scripts in JSON. */
abstract class Action extends Helpful implements Callable<Integer> {
    private static final int STREAM_BUFFER_BYTES = 64 << 10;

    @Spec
    CommandSpec spec;

    @Option(names = "--json", description = "Answer with one JSON document.")
    boolean json;

    private boolean answered;

    /** Returns normally when done, and throws when it has failed. */
    abstract void run() throws IOException, InterruptedException;

    /** Whether another command reads this one's JSON, and tells the user of a failure. */
    boolean isRelayed() {
        return false;
    }

    /** Releases what {@link #run} opened. */
    void cleanUp() {}

    @Override
    public final Integer call() {
        try {
            WarmUp.await();
            run();
            return System.out.checkError() ? fail("could not write the answer to standard output.") : ExitCode.OK;
        } catch (Failure e) {
            fail(String.valueOf(e.getMessage()));
            return e.exitStatus;
        } catch (StillframeException | ArchiveException e) {
            return fail(String.valueOf(e.getMessage()));
        } catch (UncheckedIOException e) {
            return fail(describe(Objects.requireNonNull(e.getCause())));
        } catch (IOException e) {
            return fail(describe(e));
        } catch (InterruptedException e) {
            return fail("interrupted.");
        } finally {
            cleanUp();
        }
    }

    final void answer(Object document, Supplier<String> text) {
        answered = true;
        out().println(json ? toJson(document) : text.get());
    }

    /** For a long answer. Unlike {@code System.out}, the stream reports a closed pipe or a full disk. */
    final OutputStream streamAnswer() {
        answered = true;
        return new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), STREAM_BUFFER_BYTES);
    }

    /** Tells the person who is waiting, outside the answer. */
    final void note(String message) {
        err().println(message);
    }

    final PrintWriter err() {
        return spec.commandLine().getErr();
    }

    final ParameterException badUsage(String message) {
        return new ParameterException(spec.commandLine(), message);
    }

    private PrintWriter out() {
        return spec.commandLine().getOut();
    }

    private int fail(String message) {
        if (json && !answered) {
            out().println(toJson(Map.of("error", message)));
        }
        if (!isRelayed()) {
            note("stillframe: " + message);
        }
        return ExitCode.SOFTWARE;
    }

    static String toJson(Object document) {
        return new String(Json.toBytes(document), StandardCharsets.UTF_8);
    }

    /** The JDK's file errors often carry only a path, and their cause in the class name. */
    private static String describe(Throwable error) {
        return error instanceof FileSystemException
                ? error.getClass().getSimpleName() + ": " + error.getMessage() + ". Check the path and its permissions."
                : String.valueOf(error.getMessage());
    }
}
