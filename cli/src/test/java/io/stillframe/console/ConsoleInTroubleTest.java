package io.stillframe.console;

import static io.stillframe.cli.Launcher.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.cli.Launcher;
import io.stillframe.cli.ProcessCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.chrome.ChromeDriver;

/** What the console shows of jobs that change nothing, and of nodes that are down. */
class ConsoleInTroubleTest {
    @Test
    void itMarksADryRunShowsNoDeadDiskAndNamesTheNodesToStart(@TempDir Path dir)
            throws IOException, InterruptedException {
        try (ProcessCluster cluster = ProcessCluster.start(dir, 3)) {
            Launcher cli = cluster.cli();
            cli.json("put", "key", "value");
            cli.json("backup", "create", "backups");
            cli.json("restore", "backups", "--prefix", "k", "--replace", "--dry-run");
            cluster.kill(2);
            ChromeDriver browser = Browser.open(dir.resolve("profile"));
            try {
                browser.get("http://" + cluster.http(0) + "/");
                eventually(
                        "a node is down",
                        () -> ConsoleTest.text(browser, "nodes").contains("down"));

                assertThat(ConsoleTest.text(browser, "jobs")).contains("restore, dry run");
                assertThat(ConsoleTest.text(browser, "nodes")).doesNotContain("0 B");

                cluster.kill(1);
                eventually(
                        "the nodes are named",
                        () -> ConsoleTest.text(browser, "warnings").contains(cluster.address(1)));
            } finally {
                browser.quit();
            }
        }
    }
}
