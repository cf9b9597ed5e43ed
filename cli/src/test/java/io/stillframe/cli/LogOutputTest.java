package io.stillframe.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LogOutputTest {
    @Test
    @Timeout(120)
    void aLogThatNobodyReadsBlocksNobodyAndSaysWhatItDropped() throws IOException {
        Pipe pipe = Pipe.open();
        PrintStream log = LogOutput.inFrontOf(new PrintStream(Channels.newOutputStream(pipe.sink()), false, UTF_8));
        String line = "x".repeat(1023);
        int lines = 4 * LogOutput.BUFFER_BYTES / 1024;

        log.println("first");
        for (int i = 0; i < lines; i++) {
            log.println(line);
        }

        try (BufferedReader reader =
                new BufferedReader(new InputStreamReader(Channels.newInputStream(pipe.source()), UTF_8))) {
            List<String> kept = reader.lines()
                    .takeWhile(read -> !read.contains("were dropped"))
                    .toList();
            assertThat(kept).startsWith("first", line).hasSizeLessThan(lines);
            log.println("last");
            assertThat(reader.lines().filter("last"::equals).findFirst()).isPresent();
        }
    }
}
