package io.stillframe.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoTest {
    @TempDir
    Path dir;

    private Launcher cli;

    @BeforeEach
    void keepTheDemoInTheTestsDirectory() {
        cli = new Launcher(dir, Map.of("STILLFRAME_JAVA_OPTS", "-Djava.io.tmpdir=" + dir));
    }

    @Test
    void theRestoredClusterMatchesAndNothingIsLeft() throws IOException {
        Launcher.Outcome demo = cli.run("demo", "--keys", 2000, "--rate", 200, "--json");
        JsonNode result = demo.json();

        int changed = result.at("/books/changed").asInt();
        assertThat(changed).isPositive();
        assertThat(result.at("/books/surplus").asText()).isEqualTo("0");
        assertThat(result.at("/restored/keys").asInt())
                .isEqualTo(result.at("/source/keys").asInt())
                .isGreaterThanOrEqualTo(2000 + changed);
        assertThat(result.at("/restored/fingerprint")).isEqualTo(result.at("/source/fingerprint"));
        assertThat(demo.err()).contains("Console: http://127.0.0.1:");
        assertNothingIsLeft();
    }

    @Test
    void anInterruptedDemoLeavesNothing() throws Exception {
        Launcher.Running demo = cli.start("demo");
        Launcher.eventually("a node has been launched", () -> !nodes().isEmpty());
        demo.process().toHandle().destroy();

        assertThat(demo.await().err()).contains("interrupted").doesNotContain("Exception");
        assertNothingIsLeft();
    }

    private void assertNothingIsLeft() throws IOException {
        assertThat(nodes()).isEmpty();
        try (Stream<Path> left = Files.list(dir)) {
            assertThat(left).noneMatch(path -> path.getFileName().toString().startsWith("stillframe-demo"));
        }
    }

    private List<String> nodes() {
        return ProcessHandle.allProcesses()
                .flatMap(process -> process.info().commandLine().stream())
                .filter(command -> command.contains("node start --dir " + dir))
                .toList();
    }
}
