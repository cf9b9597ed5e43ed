package io.stillframe.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.stillframe.cli.Launcher.Outcome;
import io.stillframe.net.Addresses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
    @TempDir
    Path dir;

    @Test
    void jobWaitOutlivesCrashesAndOnlyStoppedNodesRestart() throws Exception {
        try (ProcessCluster cluster = ProcessCluster.start(dir, 3)) {
            Launcher cli = cluster.cli();
            JsonNode job = startPausedBackup(cli);
            Launcher.Running waiting = cli.start("job", "wait", job, "--json");

            long survivor = cluster.pid(1);
            long victim = cluster.pid(0);
            cluster.kill(0);
            cluster.startStopped();
            assertThat(cluster.pid(1)).isEqualTo(survivor);
            assertThat(cluster.pid(0)).isNotEqualTo(victim);

            cluster.kill(0, 1, 2);
            cluster.startStopped();
            cli.json("config", "set", "export.rate", "unlimited");
            cli.json("job", "resume", job);
            assertThat(waiting.await().json().get("versions").asInt()).isEqualTo(2);
        }
    }

    @Test
    void aClusterGrowsAndANodeLeaves() throws Exception {
        try (ProcessCluster cluster = ProcessCluster.start(dir, 3)) {
            Launcher cli = cluster.cli();
            cli.json("put", "key", "value");
            assertThat(cli.run("local", "start", "--dir", cluster.dir(), "--nodes", 2)
                            .err())
                    .contains("of 3 nodes");
            cluster.startStopped("--nodes", 4);

            assertThat(cli.json("node", "drain", cluster.id(0)).get("replicas").asInt())
                    .isZero();
            cli.json("node", "remove", cluster.id(0));
            assertThat(cli.json("node", "list").get("nodes")).hasSize(3);
            assertThat(cli.run("get", "key").out()).isEqualTo("value\n");

            cli.json("local", "stop", "--dir", cluster.dir());
            assertThat(cli.json("local", "start", "--dir", cluster.dir()).get("nodes"))
                    .hasSize(3);
        }
    }

    @Test
    void otherUsersCanReadNeitherTheDataNorItsBackups() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.start(dir, 1)) {
            cluster.cli().json("put", "key", "value");
            cluster.cli().json("backup", "create", dir.resolve("backups"));
        }

        try (Stream<Path> files = Files.walk(dir)) {
            assertThat(files.filter(file -> file.endsWith("data") || file.endsWith("backups")))
                    .hasSizeGreaterThanOrEqualTo(2)
                    .allSatisfy(folder -> assertThat(Files.getPosixFilePermissions(folder))
                            .doesNotContain(PosixFilePermission.OTHERS_READ, PosixFilePermission.OTHERS_EXECUTE));
        }
    }

    @Test
    void stopReturnsOnlyOnceTheProcessAndItsPortsAreGone() throws IOException {
        int base;
        ProcessHandle node;
        try (ProcessCluster cluster = ProcessCluster.start(dir, 1)) {
            base = Addresses.parse(cluster.address(0)).getPort();
            node = ProcessHandle.of(cluster.pid(0)).orElseThrow();
        }

        assertThat(Processes.hasEnded(node)).isTrue();
        assertThat(LocalPorts.isFree(base)).isTrue();
    }

    @Test
    void stopLeavesAProcessAloneThatMerelyHasAnOldPid() throws Exception {
        Process bystander = new ProcessBuilder("sleep", "600").start();
        try (ProcessCluster cluster = ProcessCluster.start(dir, 1)) {
            cluster.kill(0);
            Files.writeString(cluster.dir().resolve("node1.pid"), bystander.pid() + "\n");

            assertThat(cluster.cli()
                            .json("local", "stop", "--dir", cluster.dir())
                            .get("stopped")
                            .asInt())
                    .isZero();
            assertThat(bystander.isAlive()).isTrue();
        } finally {
            bystander.destroy();
        }
    }

    @Test
    void aBusyPortIsNamedAndNothingStarts() throws IOException {
        int base = LocalPorts.freeBasePort(3);
        try (ServerSocket other = new ServerSocket(base + 11, 1, InetAddress.getLoopbackAddress())) {
            Outcome refused =
                    new Launcher(dir, Map.of()).run("local", "start", "--dir", "cluster", "--base-port", base);

            assertThat(refused.status()).isEqualTo(1);
            assertThat(refused.err()).contains(":" + other.getLocalPort(), "--base-port");
            assertThat(dir.resolve("cluster/node1.pid")).doesNotExist();
        }
    }

    /** Its two values take minutes at this rate, so it cannot finish before it is paused. */
    private JsonNode startPausedBackup(Launcher cli) throws IOException {
        byte[] value = new byte[256 << 10];
        RandomGenerator.getDefault().nextBytes(value);
        Path file = Files.write(dir.resolve("value"), value);
        cli.json("put", "a", "--file", file);
        cli.json("put", "b", "--file", file);
        cli.json("config", "set", "export.page-size", "1KiB");
        cli.json("config", "set", "export.rate", "1KiB");
        JsonNode job = cli.json("backup", "create", "backups", "--detach").get("job");
        assertThat(cli.json("job", "pause", job).get("state").asText()).isEqualTo("paused");
        return job;
    }
}
