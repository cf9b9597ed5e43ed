package io.stillframe.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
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
                "status --addr http://127.0.0.1:1",
                "cert create --dir unused --hosts a.example:7400",
                "cert create --dir ~/unused",
                "node start --dir unused\r --listen unused:1",
                "backup create here --rate 20 --addr h:1",
                "backup create here --deadline 0s --addr h:1",
                "backup create here --rate 20MiB --deadline 6h --addr h:1",
                "put key",
                "put key -hello --addr h:1",
                "del -hot --addr h:1",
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

    @ParameterizedTest
    @ValueSource(strings = {"a:1, b:2", " a:1 ,b:2,\r", "a:1 b:2", "a:1,\u00A0b:2\n"})
    void spacesAreNoPartOfTheNamesInAList(String list) {
        assertThat(valueOf(list, "status", "--addr")).isEqualTo(List.of("a:1", "b:2"));
        assertThat(valueOf(list, "node", "start", "--dir=d", "--listen=h:1", "--join"))
                .isEqualTo(List.of("a:1", "b:2"));
        assertThat(valueOf(list.replaceAll(":.", ""), "cert", "create", "--dir=d", "--hosts"))
                .isEqualTo(List.of("a", "b"));
    }

    @Test
    void completionKnowsCommandsAndOptions() {
        assertThat(execute("completion")).isZero();
        assertThat(out.toString()).contains("move-lease", "--with-history");
    }

    /** What the command's last word, an option, makes of the text. */
    private static Object valueOf(String text, String... command) {
        String[] words = Stream.concat(Stream.of(command), Stream.of(text)).toArray(String[]::new);
        CommandLine leaf =
                Main.parserFor(words).parseArgs(words).asCommandLineList().getLast();
        return leaf.getCommandSpec().findOption(command[command.length - 1]).getValue();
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
