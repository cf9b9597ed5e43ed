package io.stillframe.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A folder stands in for the key service. */
class KeyCommandTest {
    @Test
    void aScheduleBacksUpAndChangesItsKeyWithTheNodesOwnCommand(@TempDir Path dir)
            throws IOException, InterruptedException {
        String address = "127.0.0.1:" + ProcessCluster.freePort();
        Launcher cli = new Launcher(dir, Map.of("STILLFRAME_ADDR", address, "STILLFRAME_HEAP", "512m"));
        String first = cli.json("backup", "new-key", "first").get("key_id").asText();
        String second = cli.json("backup", "new-key", "second").get("key_id").asText();
        Files.copy(dir.resolve("first"), dir.resolve(first));
        String own = "--key-command=cat $STILLFRAME_KEY_ID";
        String withFirst = "--key-command=echo >> ran; cat first";
        String withSecond = "--key-command=cat second";
        Process node = cli.start("node", "start", "--dir=data", "--listen", address, "--single-node", own)
                .process();
        try {
            Launcher.eventually("the cluster is formed", () -> cli.run("init").status() == 0);
            cli.json("put", "k", "v");
            cli.json("backup", "create", "backups", withFirst);
            cli.json("schedule", "create", "backups", "--full=@yearly", "--continuous", withFirst);
            assertThat(Files.readAllLines(dir.resolve("ran")))
                    .as("runs, which are the two commands'")
                    .hasSize(2);
            assertThat(cli.run("schedule", "list").out()).contains(first + ", from each node's --key-command");

            Object[] change = {"backup", "change-key", "backups", withFirst, "--new-key-command=cat second"};
            assertThat(cli.run(change).err()).contains("--key-command gave no key");
            Files.copy(dir.resolve("second"), dir.resolve(second));
            Launcher.eventually("the node finds the key", () -> cli.run(change).status() == 0);
            cli.json("put", "k", "later");

            Launcher.eventually(
                    "the write is saved",
                    () -> cli.run("get", "k", "--from=backups", withSecond)
                            .out()
                            .contains("later"));
            assertThat(cli.run("get", "k", "--from=backups", withFirst).status())
                    .isEqualTo(1);
            assertThat(cli.run("backup", "list", "backups", withSecond, "--key-file=second")
                            .status())
                    .isEqualTo(2);
            new Launcher(dir, Map.of("STILLFRAME_KEY_ID", second)).json("backup", "verify", "backups", own);
            cli.json("restore", "backups", "--prefix=k", "--into=copy", withSecond);
            assertThat(cli.run("get", "copy").out()).contains("later");
        } finally {
            node.destroyForcibly().waitFor();
        }
    }
}
