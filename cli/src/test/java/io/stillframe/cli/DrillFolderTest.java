package io.stillframe.cli;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.drill.TrialProcess;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The decrypted replicas that a power cut has left go when the machine's node or worker starts again. */
class DrillFolderTest {
    @TempDir
    Path dir;

    @TempDir
    Path scratch;

    @Test
    void aNodeDeletesThemAndSparesADrillThatRuns() throws IOException, InterruptedException {
        Path left = folderOfADrill("left");
        Path running = folderOfADrill("running");
        try (FileChannel lock = FileChannel.open(running.resolve("drill.lock"), WRITE)) {
            lock.lock();
            Launcher cli = new Launcher(dir, Map.of("TMPDIR", scratch.toString()));
            try {
                cli.json(
                        "local",
                        "start",
                        "--dir=cluster",
                        "--nodes=1",
                        "--heap=512m",
                        "--base-port",
                        ProcessCluster.freePort());

                Launcher.eventually("the folder has gone", () -> Files.notExists(left));
            } finally {
                cli.run("local", "stop", "--dir=cluster");
            }
            assertThat(running.resolve("replicas")).exists();
        }
    }

    @Test
    void soDoesAWorker() throws IOException, InterruptedException {
        Path left = folderOfADrill("left");
        try (ProcessCluster cluster = ProcessCluster.start(dir, 1)) {
            cluster.cli().json("backup", "create", "collection");
            Process worker = cluster.cli()
                    .start("backup", "worker", "collection", "--scratch", scratch)
                    .process();
            try {
                Launcher.eventually("the folder has gone", () -> Files.notExists(left) || !worker.isAlive());
                assertThat(left).doesNotExist();
            } finally {
                worker.destroyForcibly().waitFor();
            }
        }
    }

    private Path folderOfADrill(String name) throws IOException {
        Path folder = Files.createDirectory(scratch.resolve(TrialProcess.FOLDER_PREFIX + name));
        Files.createFile(folder.resolve("drill.lock"));
        Files.writeString(folder.resolve("replicas"), "decrypted");
        return folder;
    }
}
