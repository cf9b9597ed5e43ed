package io.stillframe.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Stream;

/** Finds the programs that tools/install-test-tools installs. */
public final class TestTools {
    /** Tests run in their module's folder. */
    public static final Path REPOSITORY = Path.of("..").toAbsolutePath().normalize();

    private TestTools() {}

    /** Skips the test if the program is missing, except in continuous integration, where that is a failure. */
    public static Path require(String program) {
        File[] installed =
                Objects.requireNonNullElse(REPOSITORY.resolve(".tools").toFile().listFiles(), new File[0]);
        Path found = Stream.concat(
                        Stream.of(installed).map(prefix -> prefix.toPath().resolve("bin")),
                        Stream.of(System.getenv("PATH").split(File.pathSeparator))
                                .map(Path::of))
                .map(folder -> folder.resolve(program))
                .filter(Files::isExecutable)
                .findFirst()
                .orElse(null);
        return requireFound(found, "the program " + program);
    }

    /** The same, for a library. */
    public static Path requireFile(Path file) {
        return requireFound(Files.exists(file) ? file : null, file.toString());
    }

    private static Path requireFound(Path found, String what) {
        String remedy = "this test needs " + what + ": run tools/install-test-tools";
        if ("true".equals(System.getenv("CI"))) {
            assertThat(found).as(remedy).isNotNull();
        }
        assumeTrue(found != null, remedy);
        return found;
    }
}
