package io.stillframe.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.TestTools;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The example alerts, as Prometheus evaluates them. */
class AlertRulesTest {
    private static final Path RULES = TestTools.REPOSITORY.resolve("deploy/alerts.yml");
    private static final Path TESTS = TestTools.REPOSITORY.resolve("deploy/alerts-test.yml");

    @Test
    void eachStateFiresItsAlertsAndNoOthers() throws IOException, InterruptedException {
        Process promtool = new ProcessBuilder(
                        TestTools.require("promtool").toString(), "test", "rules", TESTS.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(promtool.getInputStream().readAllBytes(), UTF_8);

        assertThat(promtool.waitFor()).as(output).isZero();
    }

    @Test
    void everyAlertFiresInSomeTest() throws IOException {
        List<String> alerts = Pattern.compile("- alert: (\\w+)")
                .matcher(Files.readString(RULES))
                .results()
                .map(found -> '"' + found.group(1) + '"')
                .toList();

        assertThat(Files.readString(TESTS)).contains(alerts);
    }
}
