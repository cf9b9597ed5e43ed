package io.stillframe.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.stillframe.archive.Archive;
import io.stillframe.archive.History;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.backup.drill.TrialProcess;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Drills against a real node that requires TLS. */
class DrillCommandTest {
    private static final int KEYS = 8000;

    @TempDir
    static Path dir;

    private static ProcessCluster cluster;
    private static Launcher cli;

    @BeforeAll
    static void start() throws IOException {
        cluster = ProcessCluster.start(dir, 1, "--tls");
        cli = cluster.cli();
        cli.json("workload", "load", "--keys", KEYS, "--value-bytes", 1000);
        cli.json("put", "lost", "v");
        cli.json("backup", "new-key", "key");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void provesBackupsWhoseKeysHaveExpiredSinceAndLeavesNothing(@TempDir Path scratch) throws InterruptedException {
        JsonNode written = cli.json("put", "brief", "v", "--ttl=2s");
        String asOf = written.get("ts").asText();
        cli.json("backup", "create", "whole", "--key-file=key", "--as-of", asOf);
        Launcher.eventually("the key has expired", () -> cli.run("get", "brief").status() != 0);
        Launcher.eventually(
                "the backup has removed its marker",
                () -> Stream.of(dir.resolve("whole/data").toFile().listFiles())
                        .allMatch(backup -> Files.notExists(backup.toPath().resolve("started"))));
        List<Path> before = filesIn(dir.resolve("whole"));

        JsonNode report = cli.json("backup", "drill", "whole", "--key-command=cat key", "--scratch", scratch);

        assertThat(report.get("as_of").asText()).isEqualTo(asOf);
        assertThat(report.get("proved_share").asDouble()).isEqualTo(1);
        assertThat(report.get("keys").asLong()).isEqualTo(KEYS + 2);
        assertThat(report.get("estimated_restore_seconds").asDouble()).isPositive();
        assertThat(scratch).isEmptyDirectory();
        assertThat(filesIn(dir.resolve("whole"))).isEqualTo(before);
    }

    @Test
    void aSampleProvesItsShare() {
        cli.json("backup", "create", "sampled");

        JsonNode report = cli.json("backup", "drill", "sampled", "--sample=2MiB");

        assertThat(report.get("proved_share").asDouble()).isBetween(0.1, 0.5);
        assertThat(report.get("keys").asLong()).isBetween(KEYS / 10L, KEYS / 2L);
    }

    @Test
    void namesAWrongKeyAndAMissingFile() throws IOException {
        cli.json("backup", "create", "broken", "--key-file=key");
        String other = cli.json("backup", "new-key", "other").get("key_id").asText();
        assertThat(failureOf("broken", "--key-file=other")).contains("not with the given key " + other);

        Path file = filesIn(dir.resolve("broken/data")).stream()
                .filter(path -> path.getFileName().toString().endsWith(".data"))
                .findFirst()
                .orElseThrow();
        Files.delete(file);
        assertThat(failureOf("broken", "--key-file=key", "--sample=1KiB")).contains(file.getFileName() + " is missing");
    }

    @Test
    void namesAnOmittedKey() {
        cli.json("backup", "create", "sound");
        try (Archive sound = Archive.open(dir.resolve("sound").toString(), null);
                Archive wrong = Archive.open(dir.resolve("wrong").toString(), null)) {
            BackupSummary full = sound.list().getFirst();
            List<Version> versions = new ArrayList<>();
            sound.dump(full.id()).forEachRemaining(versions::add);
            versions.removeIf(version -> version.key().equals(Key.of("lost")));
            wrong.marks().mark("planted");
            History.backUpExactly(
                    wrong,
                    new BackupSpec("planted", full.clusterId(), full.kind(), 0, full.asOf(), List.of()),
                    versions);
        }

        assertThat(failureOf("wrong")).contains("they lack key 'lost'");
    }

    @Test
    void aScheduleDrillsBesideANodeAndThenOnAWorker(@TempDir Path scratch) throws InterruptedException {
        String id = cli.json(
                        "schedule",
                        "create",
                        "scheduled",
                        "--key-file=key",
                        "--full=@yearly",
                        "--continuous",
                        "--drill=* * * * * *",
                        "--drill-sample=2MiB")
                .get("schedule")
                .asText();
        Process worker = null;
        try {
            Launcher.eventually("a drill has ended", () -> lastDrill().isObject());
            assertThat(lastDrill().get("error").isNull()).as("%s", lastDrill()).isTrue();
            assertThat(lastDrill().get("estimated_restore_seconds").isNull()).isTrue();
            assertThat(cli.run("schedule", "list").out()).containsPattern("Last drill +passed at");

            worker = cli.start("backup", "worker", "scheduled", "--key-command=cat key", "--scratch", scratch)
                    .process();
            Launcher.eventually(
                    "the worker has drilled",
                    () -> lastDrill().get("estimated_restore_seconds").isNumber()
                            || !lastDrill().get("error").isNull());
            assertThat(lastDrill().get("proved_share").asDouble())
                    .as("%s", lastDrill())
                    .isBetween(0.1, 0.5);
        } finally {
            cli.json("schedule", "drop", id);
            if (worker != null) {
                worker.destroyForcibly();
            }
        }
        Launcher.eventually("nothing is left", () -> scratch.toFile().list().length == 0);
    }

    private static JsonNode lastDrill() {
        return cli.json("schedule", "list").at("/schedules/0/drill/last");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKillLeavesNoDataAndNoProcess(boolean ofTheNodes, @TempDir Path scratch)
            throws IOException, InterruptedException {
        String collection = "killed-" + ofTheNodes;
        cli.json("backup", "create", collection);
        Path left = Files.createDirectory(scratch.resolve(TrialProcess.FOLDER_PREFIX + "of-a-power-cut"));
        Files.createFile(left.resolve("drill.lock"));
        Launcher.Running drill = cli.start("backup", "drill", collection, "--scratch", scratch);
        Path holds = dir.resolve(collection).resolve("holds");
        Launcher.eventually(
                "the restore has begun",
                () -> !drill.process().isAlive()
                        || Stream.ofNullable(holds.toFile().list())
                                .flatMap(Stream::of)
                                .anyMatch(name -> name.endsWith(".hold")));
        try (Stream<Path> folders = Files.list(scratch)) {
            assertThat(Files.getPosixFilePermissions(folders.findFirst().orElseThrow()))
                    .isEqualTo(PosixFilePermissions.fromString("rwx------"));
        }
        List<ProcessHandle> children = drill.process().descendants().toList();

        (ofTheNodes ? children.getLast() : drill.process().toHandle()).destroyForcibly();

        assertThat(drill.await().status()).isNotZero();
        Launcher.eventually("its processes have ended", () -> children.stream().allMatch(Processes::hasEnded));
        assertThat(scratch).isEmptyDirectory();
        assertThat(holds).isEmptyDirectory();
        assertThat(Files.getPosixFilePermissions(holds))
                .as("the nodes may be other users of the group")
                .containsAll(Files.getPosixFilePermissions(holds.resolveSibling("manifests")));
    }

    @Test
    void aKillJustAsTheFolderIsMadeLeavesNothing(@TempDir Path scratch) throws InterruptedException {
        cli.json("backup", "create", "killed-early");
        Process drill = cli.start("backup", "drill", "killed-early", "--scratch", scratch)
                .process();
        while (drill.isAlive() && scratch.toFile().list().length == 0) {
            Thread.onSpinWait();
        }

        drill.destroyForcibly().waitFor();

        Launcher.eventually("nothing is left", () -> scratch.toFile().list().length == 0);
    }

    private static String failureOf(String... arguments) {
        Launcher.Outcome outcome = cli.run(Stream.concat(Stream.of("backup", "drill", "--json"), Stream.of(arguments))
                .toArray());
        assertThat(outcome.status()).as(outcome.err()).isEqualTo(1);
        assertThat(Launcher.parse(outcome.out()).get("proved_share").asDouble()).isZero();
        return outcome.err();
    }

    private static List<Path> filesIn(Path folder) {
        try (Stream<Path> paths = Files.walk(folder)) {
            return paths.filter(Files::isRegularFile).sorted().toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
