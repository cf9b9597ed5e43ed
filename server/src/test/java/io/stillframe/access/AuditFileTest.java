package io.stillframe.access;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class AuditFileTest {
    @TempDir
    Path dir;

    @Test
    void usersTextStaysTextOnOneBoundedLine() throws IOException {
        String text = "\"}\n{\"who\":\"role:admin\"}\r\033[2J" + (char) 0x2028 + (char) 0x9b + "%s";
        try (AuditFile log = new AuditFile(dir.resolve("log"))) {
            log.record(AuditEvent.refusal("user:a", "here", "Get", text));
            log.record(AuditEvent.start("user:a", "here", "Set", Map.of("text", text, "key", Key.of("a/b"))));
            log.record(AuditEvent.start("user:a", "here", "Set", Map.of("text", text.repeat(100_000))));
            log.record(AuditEvent.deletion("user:a", "here", "s3://id:pass/word@bucket/x", List.of()));
        }

        String written = Files.readString(dir.resolve("log"));
        assertThat(written).matches("[ -~\n]*").hasSizeLessThan(20_000).doesNotContain("word");
        List<JsonNode> lines = parse(written);
        assertThat(lines).hasSize(4);
        assertThat(lines.get(0).get("reason").asText()).isEqualTo(text);
        assertThat(lines.get(1).at("/details/text").asText()).isEqualTo(text);
        assertThat(lines.get(1).at("/details/key").asText()).isEqualTo("a/b");
    }

    @Test
    void aKeyThatLooksLikeAUriIsLoggedExactlyAndAPasswordNever() {
        String prefix = "https://shop.example:8443/users/ann@mail.example/";
        String uri = "s3://id:pass/word@bucket/x";

        AuditEvent event = AuditEvent.start("user:a", "here", "Restore", Map.of("prefix", Key.of(prefix), "uri", uri))
                .ended(new IOException(uri + " has nothing under " + prefix));

        assertThat(List.of(event.details(), event.reason()))
                .allSatisfy(text ->
                        assertThat(text).contains(prefix, "s3://bucket/x").doesNotContain("word"));
    }

    @Test
    void aLineThatWasCutShortSpoilsNoLaterOne() throws IOException {
        Path file = Files.writeString(dir.resolve("log"), "{\"time\":");
        for (String who : List.of("user:a", "user:b")) {
            try (AuditFile log = new AuditFile(file)) {
                log.record(AuditEvent.refusal(who, "here", "Get", "no"));
            }
        }

        assertThat(parse(Files.readString(file).split("\n", 2)[1]))
                .map(line -> line.get("who").asText())
                .containsExactly("user:a", "user:b");
    }

    /** Opening a pipe that nobody reads never returns. */
    @Test
    @Timeout(120)
    void aHungFileHoldsUpNobodyAndRefusalsPushNoAdministrationOut() throws IOException, InterruptedException {
        Path file = dir.resolve("log");
        assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor())
                .isZero();
        try (AuditFile log = new AuditFile(file)) {
            log.record(AuditEvent.refusal("user:first", "here", "Get", "no"));
            while (log.warnings().isEmpty()) {
                Thread.sleep(50);
            }
            for (int i = 0; i < 2 * AuditFile.WAITING_MAX; i++) {
                log.record(AuditEvent.refusal("user:a", "here", "Get", "no"));
            }
            log.record(AuditEvent.start("role:admin", "here", "SetSetting", Map.of()));

            assertThat(Files.readAllLines(Files.move(file, dir.resolve("pipe"))))
                    .hasSize(1);
        }

        List<JsonNode> lines = parse(Files.readString(file));
        assertThat(lines).hasSizeLessThan(2 * AuditFile.REFUSALS_BURST);
        assertThat(lines).anyMatch(line -> line.get("action").asText().equals("SetSetting"));
        assertThat(lines.stream()
                        .mapToInt(line -> line.at("/details/events").asInt(1))
                        .sum())
                .isEqualTo(2 * AuditFile.WAITING_MAX + 1);
    }

    @Test
    void aLineThatTheFileCouldNotTakeIsLoggedOnceAfterARestart() throws IOException {
        Path file = dir.resolve("unmounted/log");
        Path pending = dir.resolve("pending");
        try (AuditFile log = new AuditFile(file, pending)) {
            log.save(AuditEvent.start("role:admin", "here", "RevokeUser", Map.of()))
                    .join();
        }

        Files.createDirectory(dir.resolve("unmounted"));
        new AuditFile(file, pending).close();
        new AuditFile(file, pending).close();

        assertThat(parse(Files.readString(file)))
                .map(line -> line.get("action").asText())
                .containsExactly("RevokeUser");
    }

    private static List<JsonNode> parse(String written) {
        return written.lines()
                .map(line -> Json.fromBytes(line.getBytes(US_ASCII), JsonNode.class))
                .toList();
    }
}
