package io.stillframe.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.stillframe.client.StillframeClient;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real commands and nodes. Each test has a prefix of its own. */
class ImportCommandTest {
    private static final int KEYS = 3000;

    @TempDir
    static Path dir;

    private static ProcessCluster cluster;
    private static Launcher cli;

    @BeforeAll
    static void start() throws IOException {
        cluster = ProcessCluster.start(dir, 3);
        cli = cluster.cli();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void itResumesAfterItsCommandIsKilledAndOutlastsANode() throws Exception {
        Path file = writeShuffled("killed/");
        cli.json("config", "set", "restore.rate", "32KiB");
        Launcher.Running first = cli.start("import", file);
        Launcher.eventually(
                "some rows are loaded", () -> runningJob().path("done_bytes").asLong() > 0);
        first.process().destroyForcibly().waitFor();
        JsonNode job = runningJob();
        assertThat(cli.run("get", "killed/00000").err()).contains("being restored");

        JsonNode resumed = cli.json("import", file, "--detach");
        Files.delete(file);
        cluster.kill(leaderOfTheRange());
        cli.json("config", "set", "restore.rate", "unlimited");

        assertThat(resumed.get("job")).isEqualTo(job.get("job"));
        assertThat(resumed.get("done_bytes").asLong())
                .isGreaterThanOrEqualTo(job.get("done_bytes").asLong());
        assertThat(cli.json("job", "wait", job.get("job")).get("keys").asInt()).isEqualTo(KEYS);
        cluster.startStopped();
        try (StillframeClient client = connect()) {
            assertThat(client.multiGet(IntStream.range(0, KEYS)
                            .mapToObj(n -> Key.of(keyOf("killed/", n)))
                            .toList()))
                    .map(row -> new String(row.value(), UTF_8))
                    .isEqualTo(IntStream.range(0, KEYS)
                            .mapToObj(ImportCommandTest::valueOf)
                            .toList());
        }
    }

    @Test
    void aDumpComesBackWithItsDeadlines() throws IOException {
        String line = "{\"key\":\"ZHVtcA==\",\"ts\":\"5\",\"value\":\"AP8=\",\"expires\":\"4000000000000000000\"}";
        Path file = Files.writeString(dir.resolve("dump"), line);

        assertThat(cli.json("import", file).get("keys").asInt()).isEqualTo(1);

        String id = cli.json("backup", "create", "backups").get("id").asText();
        assertThat(cli.run("backup", "dump", "backups", "--id", id).output().replaceAll("\"ts\":\"\\d+", "\"ts\":\"5"))
                .contains(line);
        assertThat(cli.run("import", file).err()).contains("there are live keys");
    }

    @Test
    void aDetachedImportChecksItsProgramAndItsCountToo() {
        String rows = "echo a,title; echo key,value; echo run/a,1";

        assertThat(cli.run("import", "--detach", "--header-line=2", "--run", rows + "; exit 3")
                        .err())
                .contains("status 3");
        assertThat(cli.run("import", "--detach", "--header-line=2", "--rows=2", "--run", rows)
                        .err())
                .contains("number of rows is 1");
        assertThat(cli.run("import").status()).isEqualTo(2);
        assertThat(cli.json("import", "--header-line=2", "--run", rows)
                        .get("keys")
                        .asInt())
                .isEqualTo(1);
    }

    /** Its writer may go on, or fail and delete what it has written. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @EnabledOnOs(OS.LINUX)
    void aFileThatChangesWhileItIsReadIsRefused(boolean isDeleted) throws Exception {
        Path file = Files.write(
                dir.resolve("changing"),
                IntStream.rangeClosed(0, 500_000)
                        .mapToObj(n -> n == 0 ? "key,value" : "changing/" + n + ",1")
                        .toList());
        Launcher.Running running = cli.start("import", file);
        while (running.process().isAlive() && !hasOpened(running.process(), file)) {
            Thread.sleep(1);
        }

        if (isDeleted) {
            Files.delete(file);
        } else {
            Files.writeString(file, "changing/more,1\n", StandardOpenOption.APPEND);
        }

        assertThat(running.await().err()).contains("it changed while it was read");
    }

    private static boolean hasOpened(Process process, Path file) throws IOException {
        Path real = file.toRealPath();
        for (File open : requireNonNullElse(new File("/proc/" + process.pid() + "/fd").listFiles(), new File[0])) {
            if (open.getCanonicalFile().toPath().equals(real)) {
                return true;
            }
        }
        return false;
    }

    @Test
    void aBadLineIsNamedAndNoJobStarts() throws IOException {
        Path file = writeShuffled("bad/");
        Files.writeString(file, "bad/00007,again\n", StandardOpenOption.APPEND);
        int jobs = cli.json("job", "list").get("jobs").size();

        for (Launcher.Outcome outcome : List.of(cli.run("import", file), cli.run("import", file, "--detach"))) {
            assertThat(outcome.status()).isEqualTo(1);
            assertThat(outcome.err()).containsOnlyOnce(file + ": line 3002: the key 'bad/00007' is repeated");
        }
        assertThat(cli.json("job", "list").get("jobs")).hasSize(jobs);
    }

    @Test
    void changesGoOnFromACursorThatWasSavedDuringAnImport() throws Exception {
        long from = cli.json("put", "feed/z", "0").get("ts").asLong();
        cli.json("put", "feed/z", "1");
        // It fills a page, which therefore ends with the cursor's pass.
        cli.json("put", "feed/zz", "--file", Files.write(dir.resolve("large"), new byte[4 << 20]));
        Path file = writeShuffled("feed/");
        cli.json("config", "set", "restore.rate", "32KiB");
        Launcher.Running first = cli.start("import", file);
        Launcher.eventually(
                "some rows are loaded", () -> runningJob().path("done_bytes").asLong() > 0);
        JsonNode job = runningJob().get("job");
        cli.json("job", "pause", job);
        String cursor;
        try (StillframeClient client = connect()) {
            cursor = client.changes(Span.ofPrefix(Key.of("feed/")), from, 1, Duration.ofMinutes(1))
                    .cursor();
        }
        Object[] resume = {"changes", "--cursor", cursor, "--prefix", "feed/"};

        assertThat(cli.run(resume).err()).contains("Wait for it to end");
        cli.json("config", "set", "restore.rate", "unlimited");
        cli.json("job", "resume", job);
        assertThat(first.process().waitFor()).isZero();

        assertThat(cli.run(resume)
                        .output()
                        .lines()
                        .filter(line -> line.contains("\"key\""))
                        .count())
                .isEqualTo(KEYS + 1);
    }

    private static StillframeClient connect() {
        return StillframeClient.connect(cluster.address(0));
    }

    private static JsonNode runningJob() {
        return cli.json("job", "list")
                .get("jobs")
                .valueStream()
                .filter(job -> job.get("state").asText().equals("running"))
                .findFirst()
                .orElse(Json.MAPPER.missingNode());
    }

    private static int leaderOfTheRange() {
        int id = cli.json("range", "list").at("/ranges/0/leader").asInt();
        return IntStream.range(0, 3)
                .filter(node -> cluster.id(node) == id)
                .findFirst()
                .orElseThrow();
    }

    private static Path writeShuffled(String prefix) throws IOException {
        List<String> lines = IntStream.range(0, KEYS)
                .mapToObj(n -> keyOf(prefix, n) + "," + valueOf(n))
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(lines, new Random(1));
        lines.addFirst("key,value");
        return Files.write(Files.createTempFile(dir, "rows", ".csv"), lines);
    }

    private static String keyOf(String prefix, int number) {
        return "%s%05d".formatted(prefix, number);
    }

    private static String valueOf(int number) {
        return "%05d".formatted(number).repeat(200);
    }
}
