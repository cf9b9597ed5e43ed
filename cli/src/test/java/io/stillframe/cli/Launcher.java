package io.stillframe.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import io.stillframe.protocol.Json;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Runs {@code bin/stillframe} as a user would. */
public final class Launcher {
    public static final Path CHECKOUT = Path.of("..").toAbsolutePath().normalize();

    private static final Duration PATIENCE = Duration.ofMinutes(5);

    private final Path program;
    private final Path workingDir;
    private final Map<String, String> environment;

    /** What a command did. */
    public record Outcome(int status, String out, String err) {
        /** Standard output, of a command that must have succeeded. */
        public String output() {
            assertThat(status).as(err).isZero();
            return out;
        }

        /** The one JSON document that is its output. */
        public JsonNode json() {
            return parse(output());
        }
    }

    /** A command that has been started. */
    public record Running(Process process, CompletableFuture<String> out, CompletableFuture<String> err) {
        /** Waits for the command, and for its pipes to close. */
        public Outcome await() {
            try {
                return process.onExit()
                        .thenCompose(ended -> out.thenCombine(err, (o, e) -> new Outcome(ended.exitValue(), o, e)))
                        .orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS)
                        .join();
            } finally {
                process.destroy();
            }
        }
    }

    public Launcher(Path workingDir, Map<String, String> environment) {
        this(CHECKOUT.resolve("bin/stillframe"), workingDir, environment);
    }

    private Launcher(Path program, Path workingDir, Map<String, String> environment) {
        this.program = program;
        this.workingDir = workingDir;
        this.environment = environment;
    }

    /** Runs another program, in the same directory and environment. */
    public Launcher of(Path otherProgram) {
        return new Launcher(otherProgram, workingDir, environment);
    }

    public Outcome run(Object... args) {
        return start(args).await();
    }

    /** Runs a command with {@code --json}. It must succeed. */
    public JsonNode json(Object... args) {
        List<Object> all = new ArrayList<>(List.of(args));
        all.add("--json");
        return run(all.toArray()).json();
    }

    public Running start(Object... args) {
        ProcessBuilder builder = new ProcessBuilder(program.toString())
                .directory(workingDir.toFile())
                .redirectInput(new File("/dev/null"));
        List.of(args).forEach(arg -> builder.command().add(arg.toString()));
        builder.environment().keySet().removeIf(name -> name.startsWith("STILLFRAME_"));
        builder.environment()
                .put("XDG_STATE_HOME", CHECKOUT.resolve("cli/target/state").toString());
        builder.environment().putAll(environment);
        try {
            Process process = builder.start();
            return new Running(process, readAll(process.getInputStream()), readAll(process.getErrorStream()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static JsonNode parse(String document) {
        try {
            return Json.MAPPER
                    .reader()
                    .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                    .readTree(document);
        } catch (IOException e) {
            throw new AssertionError("not one JSON document: " + document, e);
        }
    }

    /** Waits for something that must happen, however slow the machine. */
    public static void eventually(String what, BooleanSupplier happened) throws InterruptedException {
        Polling polling = new Polling();
        while (!happened.getAsBoolean()) {
            assertThat(polling.hasLasted(PATIENCE))
                    .as("gave up waiting until %s", what)
                    .isFalse();
            polling.pause();
        }
    }

    private static CompletableFuture<String> readAll(InputStream stream) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try (stream) {
                        return new String(stream.readAllBytes(), StandardCharsets.UTF_8);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                Thread.ofPlatform().daemon()::start);
    }
}
