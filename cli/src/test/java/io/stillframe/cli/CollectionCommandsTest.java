package io.stillframe.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.stillframe.cli.Launcher.Outcome;
import io.stillframe.protocol.Timestamps;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands that look after a collection, against a real node. Each test has a collection of its own. */
class CollectionCommandsTest {
    private static final String NEVER = "0 0 29 2 *";

    @TempDir
    static Path dir;

    private static ProcessCluster cluster;
    private static Launcher cli;

    @BeforeAll
    static void start() throws IOException {
        cluster = ProcessCluster.start(dir, 1);
        cli = cluster.cli();
        cli.json("put", "key", "value");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aPinnedBackupIsListedAsSuchAndCannotBeDeleted() {
        String full = backUp("pinned");
        backUp("pinned");

        cli.json("backup", "pin", "pinned", "--id", " " + full, "--reason", "legal hold");

        assertRefused(cli.run("backup", "delete", "pinned", "--id", full), "is pinned (legal hold)");
        assertThat(cli.json("backup", "list", "pinned").get("backups").findValuesAsText("pinned"))
                .containsExactly("true", "false");
        String text = cli.run("backup", "list", "pinned").out();
        assertThat(text).startsWith("RESTORABLE").contains(full, "pinned: legal hold");
        assertThat(text.lines()).allMatch(line -> line.length() <= 80);

        cli.json("backup", "unpin", "pinned", "--id", full);
        cli.json("backup", "delete", "pinned", "--id", full);
    }

    @Test
    void aRejoinThatIsRefusedLeavesNoFileAndOverwritesNone() throws IOException {
        backUp("own");
        Path folder = Files.createDirectory(dir.resolve("saved"));
        Path earlier = Files.writeString(folder.resolve("earlier"), "kept");

        assertRefused(cli.run("restore", "own", "--follow", "--rejoin", "--dropped", earlier), "exists");
        assertRefused(
                cli.run("restore", "own", "--follow", "--rejoin", "--dropped", folder.resolve("new")),
                "no other cluster");

        assertThat(folder.toFile().list()).containsExactly("earlier");
        assertThat(earlier).hasContent("kept");
        assertThat(cli.run("get", "key").out()).isEqualTo("value\n");
    }

    @Test
    void statusNamesTheJobThatKeepsAStandbysKeysClosed() throws InterruptedException {
        cli.json("put", "followed/a", "one");
        backUp("followed");
        cli.json("del", "followed/a");

        long job = cli.json("restore", "followed", "--prefix", "followed/", "--follow", "--detach")
                .get("job")
                .asLong();

        try {
            Launcher.eventually("it follows", () -> cli.json("job", "show", job).hasNonNull("lag_seconds"));
            assertThat(cli.run("status").out()).contains("standby", "closed until `job promote " + job + "`");
        } finally {
            cli.json("job", "promote", job);
        }
        assertThat(cli.run("status").out()).doesNotContain("standby");
    }

    @Test
    void aCopyHasWhatItsSourceHasDeleted() {
        String first = backUp("near");
        assertThat(cli.json("backup", "copy", "near", "far").get("backups").asInt())
                .isEqualTo(1);
        String second = backUp("near");
        cli.json("backup", "delete", "near", "--id", first);

        JsonNode copied = cli.json("backup", "copy", "near", "far", "--rate", "10MiB");

        JsonNode backups = cli.json("backup", "list", "far").get("backups");
        assertThat(backups.findValuesAsText("id")).containsExactly(first, second);
        assertThat(copied.get("as_of")).isEqualTo(backups.get(1).get("as_of"));
        assertRefused(cli.run("backup", "copy", "far", "far/."), "the source itself");
        assertRefused(cli.run("backup", "create", "far"), "is a copy");
    }

    @Test
    void aCopyIsClosedToOtherUsers() throws IOException {
        backUp("private");

        cli.json("backup", "copy", "private", "also-private");

        assertThat(Files.getPosixFilePermissions(dir.resolve("also-private/data")))
                .doesNotContain(PosixFilePermission.OTHERS_READ, PosixFilePermission.OTHERS_EXECUTE);
    }

    @Test
    void aCopyIsNotPrunedToLessThanTheTimeBetweenTwoBackups() {
        backUp("here");
        backUp("here");
        cli.json("backup", "copy", "here", "there");

        assertRefused(cli.run("backup", "copy", "here", "there", "--keep", "1ms"), "'m' means minutes");

        assertThat(cli.json("backup", "list", "there").get("backups")).hasSize(2);
        cli.json("backup", "copy", "here", "there", "--keep", "1h");
    }

    @Test
    void aCopyIsPrunedOnlyWithALineInTheAuditLog(@TempDir Path logs) throws IOException {
        String first = backUp("logged");
        cli.json("backup", "copy", "logged", "logged-copy");
        Path log = logs.resolve("audit.log");

        for (int more = 0;
                cli.json("backup", "list", "logged-copy")
                        .get("backups")
                        .findValuesAsText("id")
                        .contains(first);
                more++) {
            assertThat(more).isLessThan(30);
            backUp("logged");
            List<String> times = cli.json("backup", "list", "logged")
                    .get("backups")
                    .findValuesAsText("as_of")
                    .reversed();
            long longestGapNanos = IntStream.range(1, Math.min(5, times.size()))
                    .mapToLong(index -> Long.parseLong(times.get(index - 1)) - Long.parseLong(times.get(index)))
                    .max()
                    .orElseThrow();
            String keep = (longestGapNanos / 1_000_000 + 1) + "ms";
            cli.json("backup", "copy", "logged", "logged-copy", "--keep", keep, "--audit-log", log);
        }

        assertThat(Files.readAllLines(log))
                .filteredOn(line -> line.contains(first + '"') && line.contains("logged-copy"))
                .satisfiesExactly(
                        line -> assertThat(line).contains("started"),
                        line -> assertThat(line).contains("\"ok\""));
    }

    @Test
    void aScheduleTakesAndDropsACopysOptions() {
        String options = "--full @yearly --copy-to second --copy-keep 800d --copy-keep-yearly 7 --copy-rate 5MiB";
        String id = cli.json((Object[]) ("schedule create copied " + options).split(" "))
                .get("schedule")
                .asText();

        assertThat(cli.run("schedule", "alter", id, "--copy-keep", "900d").out())
                .contains("/second, at most 5.0 MiB/s", "900d0h, and fulls: 7 yearly");
        assertThat(cli.run("schedule", "alter", id, "--no-copy-to").out()).doesNotContain("Copy");
        cli.json("schedule", "drop", id);
    }

    @Test
    void alterSetsAndRemovesOptionsAndKeepsTheOthers() {
        String id = cli.json(
                        "schedule",
                        "create",
                        "altered",
                        "--full",
                        "@daily",
                        "--keep",
                        "35d",
                        "--keep-monthly",
                        "13",
                        "--rate",
                        "20MiB",
                        "--fingerprint")
                .get("schedule")
                .asText();

        assertThat(cli.run(
                                "schedule",
                                "alter",
                                id,
                                "--keep-yearly",
                                "7",
                                "--no-rate",
                                "--deadline",
                                "6h",
                                "--no-fingerprint")
                        .out())
                .contains("@daily", "35d0h, and fulls: 13 monthly, 7 yearly", "within 6h")
                .doesNotContain("fingerprint");
        assertThat(cli.run("schedule", "alter", id, "--no-keep-monthly", "--no-rate")
                        .out())
                .contains("fulls: 7 yearly", "within 6h");
        for (String mistake :
                List.of("--json", "--keep-daily=-1", "--keep=1d --no-keep", "--rate=1MiB --deadline=1h", "--no-full")) {
            assertThat(cli.run((Object[]) ("schedule alter " + id + " " + mistake).split(" "))
                            .status())
                    .as(mistake)
                    .isEqualTo(2);
        }
        assertThat(cli.json("schedule", "alter", id, "--keep", "all")
                        .get("keep_seconds")
                        .asLong())
                .isZero();
        cli.json("schedule", "drop", id);
    }

    @Test
    void deleteTakesAChainOnlyWithWhatFollowsIt() {
        String full = backUp("deleted");
        String incremental = backUp("deleted", "--incremental");
        String kept = backUp("deleted");

        assertRefused(cli.run("backup", "delete", "deleted", "--id", full), incremental);
        assertRefused(cli.run("backup", "delete", "deleted", "--id", kept, "--without-manifest"), "manifest");
        assertThat(listed("deleted")).containsExactly(full, incremental, kept);

        cli.json("backup", "delete", "deleted", "--id", full + ", " + incremental);
        assertThat(listed("deleted")).containsExactly(kept);
        assertThat(dir.resolve("deleted/data").resolve(full)).doesNotExist();
        cli.json("backup", "verify", "deleted");
    }

    @Test
    void aTimeOfDayNamesTheSameMomentAsItsTimestampWhileTheClocksAreRight() {
        String written = cli.json("put", "timed/key", "old").get("ts").textValue();
        Instant timeOfDay = Timestamps.toInstant(Long.parseLong(written));
        cli.json("backup", "create", "timed", "--as-of", timeOfDay);
        cli.json("del", "timed/key");

        assertThat(cli.run("get", "timed/key", "--as-of", timeOfDay).out()).isEqualTo("old\n");
        assertThat(cli.json("fingerprint", "timed", "--as-of", timeOfDay))
                .isEqualTo(cli.json("fingerprint", "--as-of", written));
        assertRefused(cli.run("restore", "timed", "--prefix", "timed/", "--as-of", "-1d"), "cannot restore");
        cli.json("restore", "timed", "--prefix", "timed/", "--as-of", timeOfDay);
        assertThat(cli.run("get", "timed/key").out()).isEqualTo("old\n");
        assertRefused(cli.run("declare-successor"), "successor of none");
    }

    @Test
    void aLostManifestAndDataWithoutOneAreNamedAndDeletedOnlyOnRequest() throws IOException {
        String lost = backUp("orphan");
        backUp("orphan");
        Files.delete(dir.resolve("orphan/manifests/" + lost + ".manifest"));
        Files.createFile(Files.createDirectory(dir.resolve("orphan/data/dead")).resolve("started"));

        assertRefused(cli.run("backup", "verify", "orphan"), lost + ".manifest is missing");
        assertThat(cli.json("backup", "reindex", "orphan").get("backups").intValue())
                .isOne();
        cli.json("backup", "delete", "orphan", "--id", lost);
        assertThat(cli.run("backup", "verify", "orphan").output()).contains("dead");
        assertRefused(cli.run("backup", "delete", "orphan", "--id", "dead"), "no complete backup");
        cli.json("backup", "delete", "orphan", "--id", "dead", "--without-manifest");

        assertThat(dir.resolve("orphan/data").resolve(lost)).doesNotExist();
        assertThat(dir.resolve("orphan/data/dead")).doesNotExist();
    }

    @Test
    void aNewKeyAloneWritesAndOpensTheWholeChain() throws IOException {
        cli.json("backup", "new-key", "old.key");
        cli.json("backup", "new-key", "new.key");
        backUp("rekeyed", "--key-file", "old.key");
        assertRefused(cli.run("backup", "change-key", "rekeyed", "--new-key-file", "new.key"), "a new collection");

        cli.json("backup", "change-key", "rekeyed", "--key-file", "old.key", "--new-key-file", "new.key");

        assertRefused(cli.run("backup", "create", "rekeyed", "--key-file", "old.key"), "not with the given key");
        assertRefused(cli.run("backup", "create", "rekeyed"), "--key-file");
        Files.delete(dir.resolve("old.key"));
        cli.json("put", "rekeyed", "later");
        backUp("rekeyed", "--key-file", "new.key", "--incremental");
        JsonNode saved = cli.json("fingerprint", "rekeyed", "--key-file", "new.key");
        assertThat(saved)
                .isEqualTo(cli.json("fingerprint", "--as-of", saved.get("as_of").textValue()));
    }

    @Test
    void verifyWithoutTheKeyAsksForItOnceAndCallsNoBackupAProblem() {
        cli.json("backup", "new-key", "forgotten.key");
        cli.json("backup", "new-key", "wrong.key");
        backUp("locked", "--key-file", "forgotten.key");
        backUp("locked", "--key-file", "forgotten.key", "--incremental");

        for (String command : List.of("backup verify locked", "backup verify locked --key-file wrong.key")) {
            Outcome outcome = cli.run(words(command));
            assertRefused(outcome, "the collection is encrypted with key");
            assertThat(outcome.out()).isEmpty();
        }
    }

    @Test
    void aBackupOfVersion04IsUsedOnlyIfThatIsAccepted() throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("../server/src/test/resources/backup-continuous.zip"));
                Stream<Path> files = Files.walk(zip.getPath("/"))) {
            for (Path file : files.toList()) {
                Files.copy(file, dir.resolve("of-0.4" + file));
            }
        }

        assertThat(cli.json("backup", "list", "of-0.4").findValuesAsText("may_lack_keys"))
                .containsOnly("true");
        assertRefused(cli.run("fingerprint", "of-0.4"), "--accept-incomplete");
        assertRefused(cli.run("restore", "of-0.4", "--prefix", "a"), "--accept-incomplete");

        assertThat(cli.json("fingerprint", "of-0.4", "--accept-incomplete")
                        .get("keys")
                        .asInt())
                .isEqualTo(2);
        assertThat(cli.run("restore", "of-0.4", "--prefix", "a", "--accept-incomplete")
                        .output())
                .contains("complete", "may lack keys");
    }

    @Test
    void statusWarnsWhileTheOnlyScheduleIsPaused() throws InterruptedException {
        JsonNode schedule =
                cli.json("schedule", "create", "paused", "--full", NEVER).get("schedule");

        assertThat(cli.json("schedule", "pause", schedule).get("paused").asBoolean())
                .isTrue();
        Launcher.eventually("status warns", CollectionCommandsTest::warnsOfAPause);

        assertThat(cli.json("schedule", "resume", schedule).get("paused").asBoolean())
                .isFalse();
        Launcher.eventually("the warning ends", () -> !warnsOfAPause());
        cli.json("schedule", "drop", schedule);
    }

    @Test
    void eachCommandThatWritesTakesACollectionOverOnlyWhenToldTo(@TempDir Path elsewhere) throws IOException {
        Path shared = dir.resolve("taken");
        JsonNode schedule =
                cli.json("schedule", "create", shared, "--full", NEVER).get("schedule");
        try (ProcessCluster second = ProcessCluster.start(elsewhere, 1)) {
            Launcher other = second.cli();
            assertRefused(other.run("backup", "create", shared), "--take-over");
            assertThat(other.run("backup", "create", shared, "--force").status())
                    .isEqualTo(2);
            other.json("backup", "create", shared, "--take-over", "--force");

            assertRefused(cli.run("schedule", "resume", schedule), "--take-over");
            cli.json("schedule", "resume", schedule, "--take-over");
            backUp("taken");

            assertRefused(other.run("restore", shared), "--cluster");
            assertRefused(other.run("schedule", "create", shared, "--full", NEVER), "--take-over");
            other.json("schedule", "create", shared, "--full", NEVER, "--take-over", "--force");
            assertRefused(cli.run("backup", "create", shared), "--take-over");
        } finally {
            cli.json("schedule", "drop", schedule);
        }
    }

    @Test
    void verifyComparesABackupWithItsRecordedFingerprint() {
        backUp("proved");
        assertThat(cli.json("backup", "verify", "proved").get("proofs")).isEmpty();

        backUp("proved", "--fingerprint");
        assertThat(cli.run("backup", "verify", "proved").output()).contains("1 against the cluster's fingerprint");
    }

    @Test
    void keysAndTheirHistoryAreReadFromACollectionAsFromTheCluster() {
        cli.json("backup", "new-key", "read.key");
        String first = cli.json("put", "read/a", "one").get("ts").textValue();
        backUp("read", "--key-file", "read.key", "--as-of", first);
        cli.json("put", "read/b", "two");
        cli.json("put", "read/c", "");
        cli.json("del", "read/a");
        String end = cli.json("backup", "create", "read", "--key-file", "read.key", "--incremental")
                .get("as_of")
                .textValue();
        Launcher alone = new Launcher(dir, Map.of());

        for (String command : List.of(
                "get read/b", "scan --prefix read/", "history read/a", "history read/a --limit 1", "history nobody")) {
            String atEnd = command + " --as-of " + end;
            assertThat(alone.json(words(atEnd + " --from read --key-file read.key")))
                    .isEqualTo(cli.json(words(atEnd)));
        }
        assertThat(alone.run(words("get read/a --from read --key-file read.key --as-of " + first))
                        .output())
                .isEqualTo("one\n");
        assertThat(cli.run("history", "read/a").output()).matches("\\d+\t\\S+\tdel\n" + first + "\t\\S+\tput\tone\n");
        assertRefused(alone.run(words("get read/a --from read --key-file read.key")), "has no value as of " + end);
        assertRefused(alone.run(words("scan --from read")), "--key-file");
        assertThat(cli.run(words("get read/b --key-file read.key")).status()).isEqualTo(2);
    }

    @Test
    void aTenantsPastCanBeLookedAtAndCountedBeforeItIsRolledBack() {
        cli.json("put", "shop/a", "right");
        backUp("shop");
        cli.json("put", "shop/a", "wrong");
        cli.json("put", "shop/b", "added");

        cli.json(words("restore shop --prefix shop/ --into old-shop/"));
        assertThat(cli.run(words("scan --prefix old-shop/")).output()).isEqualTo("old-shop/a\tright\n");
        assertThat(cli.run(words("restore shop --prefix shop/ --replace --dry-run"))
                        .output())
                .containsPattern("add +0\nKeys to change +1\nKeys to delete +1");
        assertThat(cli.run(words("restore shop --prefix shop/ --dry-run")).status())
                .isEqualTo(2);
        assertThat(cli.json(words("restore shop --prefix shop/ --replace")).get("changes"))
                .hasToString("{\"added\":0,\"changed\":1,\"deleted\":1}");
    }

    @Test
    void aPlaceWithoutACollectionIsNotListedAsEmpty() {
        assertRefused(cli.run("backup", "list", "mistyped"), "no collection of backups");
    }

    private static String backUp(String collection, String... options) {
        Object[] command = Stream.concat(Stream.of("backup", "create", collection), Stream.of(options))
                .toArray();
        return cli.json(command).get("id").asText();
    }

    private static Object[] words(String command) {
        return command.split(" ", -1);
    }

    private static List<String> listed(String collection) {
        return cli.json("backup", "list", collection).get("backups").findValuesAsText("id");
    }

    private static boolean warnsOfAPause() {
        return cli.run("status").output().contains("every schedule is paused");
    }

    private static void assertRefused(Outcome outcome, String cause) {
        assertThat(outcome.status()).as(outcome.out()).isEqualTo(1);
        assertThat(outcome.err()).contains(cause);
    }
}
