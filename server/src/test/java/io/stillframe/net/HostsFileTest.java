package io.stillframe.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The JVM's own hosts file minds the case, as Alpine's does. Its second line stands for DNS, which answers any other spelling. */
class HostsFileTest {
    private static final String NAME = "stillframe.test";

    @Test
    void anEntryOverridesDnsInLaterLookupsToo(@TempDir Path folder) throws Exception {
        String others = LongStream.range(1, 128)
                .mapToObj(turn -> SystemNames.spell(NAME, turn * Resolver.FRESH.toNanos()))
                .collect(Collectors.joining(" "));
        Path hosts = Files.writeString(folder.resolve("hosts"), "127.0.1.1 " + NAME + "\n127.0.2.2 " + others + "\n");

        Process application = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Djdk.net.hosts.file=" + hosts,
                        "-cp",
                        System.getProperty("java.class.path"),
                        Application.class.getName())
                .start();
        String found = new String(application.getInputStream().readAllBytes(), UTF_8);

        assertThat(application.waitFor()).isZero();
        KnownIssue.expectedToFail("127.0.2.2", () -> assertThat(found.lines()).containsOnly("127.0.1.1"));
    }

    static final class Application {
        private Application() {}

        public static void main(String[] args) throws Exception {
            for (int i = 0; i < 2; i++) {
                System.out.println(SystemNames.lookUp(NAME, true).getFirst().getHostAddress());
                Thread.sleep(Resolver.FRESH);
            }
        }
    }
}
