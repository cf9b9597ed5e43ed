package io.stillframe.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** A file of {@code command => reply} lines. */
public enum Transcript {
    /** What both Valkey and Stillframe answer. */
    VALKEY,
    /** The same for deadlines and the commands that came with them. It needs real ranges. */
    EXPIRY,
    /** Stillframe's own commands, and where it differs. */
    STILLFRAME;

    private static final String ARROW = " => ";

    /** Sends the commands as one pipeline to an empty server on loopback, and compares every reply. */
    public void replay(int port) throws IOException {
        List<String> expected = lines();
        List<String> commands = commands();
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

    List<String> commands() throws IOException {
        return lines().stream()
                .map(line -> line.substring(0, line.indexOf(ARROW)))
                .toList();
    }

    private List<String> lines() throws IOException {
        try (InputStream in = Transcript.class.getResourceAsStream(name().toLowerCase(Locale.ROOT) + ".txt")) {
            return new String(in.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> line.contains(ARROW))
                    .toList();
        }
    }
}
