package io.stillframe.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class UsageTest {
    private final StringWriter out = new StringWriter();
    private final StringWriter err = new StringWriter();

    @Test
    void everyCommandTakesHelpAndJson() {
        leaves(Main.parserFor()).forEach(command -> {
            String name = command.getCommandSpec().qualifiedName();
            assertThat(command.getCommandSpec().findOption("--json")).as(name).isNotNull();
            assertThat(execute(name.substring("stillframe ".length()) + " --help"))
                    .as(name)
                    .isZero();
            assertThat(out.toString()).contains("Usage: " + name);
        });
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "stauts",
                "range",
                "range split",
                "job show seven",
                "status --addr nowhere",
                "put key",
                "scan b a",
                "backup create here --as-of 2027-01-05T12:00:00",
                "local start --dir unused --heap lots",
                "local start --dir unused --cores all",
                "node start --dir unused --listen unused:1 --memory lots"
            })
    void badUsageExitsWithTwoAndSaysWhy(String command) {
        assertThat(execute(command)).isEqualTo(2);
        assertThat(out.toString()).isEmpty();
        assertThat(err.toString()).startsWith("stillframe: ").doesNotContain("Exception");
    }

    @Test
    void completionKnowsCommandsAndOptions() {
        assertThat(execute("completion")).isZero();
        assertThat(out.toString()).contains("move-lease", "--with-history");
    }

    private int execute(String command) {
        String[] words = command.split(" ", -1);
        return Main.parserFor(words)
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(words);
    }

    private static Stream<CommandLine> leaves(CommandLine command) {
        return command.getSubcommands().isEmpty()
                ? Stream.of(command)
                : command.getSubcommands().values().stream().flatMap(UsageTest::leaves);
    }
}
