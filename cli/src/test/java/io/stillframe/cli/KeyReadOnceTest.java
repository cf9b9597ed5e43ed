package io.stillframe.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A key may come from a pipe, or from a command that prompts, so a command must ask for it only once. */
class KeyReadOnceTest {
    @TempDir
    static Path dir;

    private static ProcessCluster cluster;
    private static Launcher cli;

    @BeforeAll
    static void backUp() throws IOException {
        cluster = ProcessCluster.start(dir, 1);
        cli = cluster.cli();
        cli.json("put", "k", "v");
        cli.json("backup", "new-key", "key");
        cli.json("backup", "create", "backups", "--key-file=key");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aCopyTakesAKeyFileThatIsAPipe() {
        assertThat(withKeyInAPipe("backup verify backups").status()).isZero();

        Launcher.Outcome copy = withKeyInAPipe("backup copy backups copy");

        KnownIssue.expectedToFail(
                "64 hexadecimal digits",
                () -> assertThat(copy.status()).as(copy.err()).isZero());
    }

    @Test
    void aDrillRunsTheKeyCommandOnce(@TempDir Path scratch) throws IOException {
        Path ran = dir.resolve("ran");
        String command = "echo >> '%s'; cat '%s'".formatted(ran, dir.resolve("key"));

        cli.json("backup", "drill", "backups", "--key-command", command, "--scratch", scratch);

        List<String> runs = Files.readAllLines(ran);
        String reason = "runs of the command";
        KnownIssue.expectedToFail(reason, () -> assertThat(runs).as(reason).hasSize(1));
    }

    private static Launcher.Outcome withKeyInAPipe(String words) {
        return cli.of(Path.of("/bin/sh"))
                .run(
                        "-c",
                        "cat key | \"$0\" " + words + " --key-file /dev/stdin",
                        Launcher.CHECKOUT.resolve("bin/stillframe"));
    }
}
