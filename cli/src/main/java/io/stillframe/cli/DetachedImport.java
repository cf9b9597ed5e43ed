package io.stillframe.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stillframe.protocol.Json;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Runs an import in a process that outlives the command, since the nodes cannot go on without someone to send them rows. */
final class DetachedImport {
    private DetachedImport() {}

    /** Answers for the command once the process has checked the file and started the job. */
    static void start(ImportCommand command) throws IOException, InterruptedException {
        Process process = launch(command);
        Thread abandon = new Thread(process::destroy);
        Runtime.getRuntime().addShutdownHook(abandon);
        Thread relay = Thread.ofPlatform().daemon().start(() -> relayNotes(process));
        String answer = process.inputReader(UTF_8).readLine();
        JsonNode document = Json.MAPPER.readTree(Objects.requireNonNullElse(answer, "{}"));
        if (!document.has("job")) {
            relay.join();
            throw new Failure(document.path("error")
                    .asText("the process that reads the file ended with status " + process.waitFor() + "."));
        }
        Runtime.getRuntime().removeShutdownHook(abandon);
        command.answer(
                ((ObjectNode) document).put("pid", process.pid()),
                () ->
                        "Started job %s. Process %d on this machine sends its rows. Follow it with: stillframe job wait %1$s"
                                .formatted(document.get("job"), process.pid()));
    }

    /** The file is opened here, since a name such as /dev/fd/63 means nothing to another process. */
    private static Process launch(ImportCommand command) throws IOException {
        List<String> words = new ArrayList<>(List.of(Processes.detacher(), Processes.launcher(), "import", "--json"));
        words.add(command.producer == null ? "-" : "--run=" + command.producer);
        if (command.rowCount != null) {
            words.add("--rows=" + command.rowCount);
        }
        if (command.headerLine != null) {
            words.add("--header-line=" + command.headerLine);
        }
        words.add(ImportCommand.IN_BACKGROUND + "=" + command.fileName());
        words.add("--spaces=" + command.spaces);
        words.add("--addr=" + String.join(",", requireNonNull(command.addresses)));
        if (command.certs != null) {
            words.add("--certs=" + command.certs);
        }
        ProcessBuilder builder = new ProcessBuilder(words)
                .redirectInput(
                        command.file == null || command.file.equals(ImportCommand.STANDARD_INPUT)
                                ? Redirect.INHERIT
                                : Redirect.from(command.file.toFile()));
        if (Boolean.getBoolean("stillframe.terminal")) {
            builder.environment().merge("STILLFRAME_JAVA_OPTS", " -Dstillframe.terminal=true", String::concat);
        }
        try {
            return builder.start();
        } catch (IOException e) {
            throw e.getCause() instanceof FileNotFoundException noFile ? noFile : e;
        }
    }

    /** The process must not hold this command's own streams, or a script that reads them would wait for it. */
    private static void relayNotes(Process process) {
        try {
            process.getErrorStream().transferTo(System.err);
        } catch (IOException ended) {
            // Its answer says why.
        }
    }
}
