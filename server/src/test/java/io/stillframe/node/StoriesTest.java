package io.stillframe.node;

import io.stillframe.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The rules for leases and reboots, each told as a transcript in {@code src/test/resources/stories}. */
class StoriesTest {
    private static final Path STORIES = Path.of("src/test/resources/stories");

    static List<String> stories() throws IOException {
        try (Stream<Path> files = Files.list(STORIES)) {
            return files.map(file -> file.getFileName().toString()).sorted().toList();
        }
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("stories")
    void goesAsTold(String story) throws IOException {
        new Story().play(Files.readAllLines(STORIES.resolve(story)));
    }

    @Test
    void aRestartKeepsWhatCaughtUpOnACopyToo() throws IOException {
        List<String> lines = Files.readAllLines(STORIES.resolve("restart-keeps-what-caught-up-after-a-reboot.txt"));
        lines.add(lines.indexOf("power-off 2") + 1, "copy-disk 2");
        Story story = new Story();
        story.play(lines.subList(0, lines.size() - 1));

        KnownIssue.expectedToFail("no answer", () -> story.play(List.of(lines.getLast())));
    }

    @Test
    void aGroupThatNeedsAnOldDiskServesOnAfterThatNodeRestarts() throws IOException {
        Story story = new Story();
        story.play(Files.readAllLines(
                        STORIES.resolve("status-does-not-offer-to-give-up-the-node-that-exposed-an-old-disk.txt"))
                .stream()
                .takeWhile(line -> !line.equals("kill 3"))
                .toList());
        story.play(List.of("metadata => ok", "kill 2", "start 2", "wait 30s"));

        story.play(List.of("metadata => ok", "kill 2", "start 2", "wait 30s", "metadata => ok", "id 2 => 2"));
        story.play(List.of("start 4 6", "wait 30s", "metadata => ok", "id 2 => 8", "get => paid"));
    }
}
