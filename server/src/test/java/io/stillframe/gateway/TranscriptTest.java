package io.stillframe.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Replays files of {@code command => reply} lines, as one pipeline. The replies in {@code valkey.txt} were recorded
 * from Valkey. To check them again, start an empty one on loopback and pass {@code -Dvalkey.port=PORT}.
 */
class TranscriptTest {
    private static final String ARROW = " => ";

    @Test
    void redisCommandsAnswerAsValkeyDoes() throws IOException {
        try (TestGateway server = new TestGateway()) {
            replay("valkey.txt", Integer.getInteger("valkey.port", server.gateway.port()));
        }
    }

    @Test
    void ownCommandsAndRefusalsAnswerAsDocumented() throws IOException {
        try (TestGateway server = new TestGateway()) {
            replay("stillframe.txt", server.gateway.port());
        }
    }

    private static void replay(String resource, int port) throws IOException {
        List<String> expected;
        try (InputStream in = TranscriptTest.class.getResourceAsStream(resource)) {
            expected = new String(in.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> line.contains(ARROW))
                    .toList();
        }
        List<String> commands = expected.stream()
                .map(line -> line.substring(0, line.indexOf(ARROW)))
                .toList();
        List<String> actual = new ArrayList<>();
        try (RawClient client = new RawClient(port)) {
            client.send(String.join("\r\n", commands) + "\r\n");
            for (String command : commands) {
                // A connection's id and the server's name differ by nature.
                actual.add(command + ARROW + client.reply().strip().replaceFirst("\\[\\$server, .*", "[...]"));
            }
        }
        assertSoftly(softly -> {
            for (int i = 0; i < expected.size(); i++) {
                softly.assertThat(actual.get(i)).isEqualTo(expected.get(i));
            }
        });
    }
}
