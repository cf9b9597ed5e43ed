package io.stillframe.archive.format;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.stillframe.KnownIssue;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Some password managers leave an agent running, which keeps their output open. */
class KeyAgentTest {
    @Test
    void theKeyIsTakenOnceTheCommandItselfHasEnded(@TempDir Path folder) {
        // The agent ends with the folder. The JDK closes the pipe of a process that ends before anybody reads it, so
        // the command waits for the reader first.
        String agent = "while [ -d '" + folder + "' ]; do sleep 1; done 2>/dev/null &";
        KeyCommand command =
                new KeyCommand("echo " + "a".repeat(64) + "; " + agent + " sleep 4", Duration.ofSeconds(8));

        KnownIssue.expectedToFail(
                "it did not end within",
                () -> assertThatCode(() -> command.run(null)).doesNotThrowAnyException());
    }
}
