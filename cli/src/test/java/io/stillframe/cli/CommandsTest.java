package io.stillframe.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.stillframe.cli.Launcher.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands against a real cluster. Each test has keys and collections of its own. */
class CommandsTest {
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
    void aNewClusterIsHealthyAndNothingGoesToStandardError() {
        Outcome status = cli.run("status", "--json");
        assertThat(status.err()).isEmpty();
        assertThat(status.json().get("nodes"))
                .hasSize(3)
                .allMatch(node -> node.get("live").asBoolean());
        assertThat(cli.run("node", "list").out()).contains(cluster.address(0), cluster.address(2));
        assertThat(cli.json("init").get("already_formed").asBoolean()).isTrue();
    }

    @Test
    void anyBytesCanBeWrittenReadAndDeleted() {
        String key = "@bytes/\\x00\\xff";
        String first = cli.json("put", key, "one\\x0a").get("ts").textValue();
        assertThat(cli.run("put", key, "lost", "--if-version", 0).status()).isEqualTo(1);
        cli.json("put", key, "two", "--if-version", first);

        assertThat(cli.run("get", key).out()).isEqualTo("two\n");
        assertThat(cli.run("get", key, "--as-of", first, "--raw").out()).isEqualTo("one\n");
        assertThat(cli.json("get", key).get("key").asText()).isEqualTo("QGJ5dGVzLwD/");
        cli.json("del", key);
        assertThat(cli.run("get", key).status()).isEqualTo(1);
    }

    @Test
    void aScanCrossesRangesAndSaysWhereItStopped() {
        List.of("a", "b", "c").forEach(name -> cli.json("put", "scan/" + name, name));
        cli.json("range", "split", "scan/b");

        assertThat(cli.run("scan", "--prefix", "scan/").out()).isEqualTo("scan/a\ta\nscan/b\tb\nscan/c\tc\n");
        JsonNode limited = cli.json("scan", "scan/", "scan0", "--limit", 2);
        assertThat(limited.get("rows")).hasSize(2);
        assertThat(limited.hasNonNull("resume")).isTrue();
        assertThat(cli.run("scan", "--prefix", "scan/", "--reverse").out())
                .isEqualTo("scan/c\tc\nscan/b\tb\nscan/a\ta\n");
    }

    @Test
    void changesArePrintedUpToAResolvedTime() {
        String from = cli.json("put", "feed/a", "0").get("ts").textValue();
        String put = cli.json("put", "feed/a", "1").get("ts").textValue();
        cli.json("put", "feed0", "other");
        String deleted = cli.json("del", "feed/a").get("ts").textValue();

        List<JsonNode> lines = cli.run("changes", "--from", from, "--prefix", "feed/")
                .output()
                .lines()
                .map(Launcher::parse)
                .toList();
        assertThat(lines)
                .filteredOn(line -> line.has("key"))
                .map(line ->
                        line.get("ts").textValue() + "=" + line.get("value").textValue())
                .containsExactly(put + "=MQ==", deleted + "=null");
        assertThat(lines.getLast().get("resolved").asLong()).isGreaterThanOrEqualTo(Long.parseLong(deleted));

        String cursor = lines.getLast().get("cursor").textValue();
        String later = cli.json("put", "feed/b", "2").get("ts").textValue();
        assertThat(cli.run("changes", "--cursor", cursor, "--prefix", "feed/")
                        .output()
                        .lines()
                        .map(Launcher::parse))
                .filteredOn(line -> line.has("key"))
                .map(line -> line.get("ts").textValue())
                .containsExactly(later);
        assertThat(cli.run("changes", "--cursor", cursor, "--from", from).status())
                .isEqualTo(2);
        assertThat(cli.run("changes").status()).isEqualTo(2);
    }

    @Test
    void rangesSplitMoveAndMerge() {
        cli.json("range", "split", "range/m");
        JsonNode moved = cli.json("range", "move-lease", "range/m", "--to", cluster.id(2));
        assertThat(moved.at("/ranges/0/leader").asInt()).isEqualTo(cluster.id(2));
        assertThat(cli.run("range", "list").out()).contains("range/m");

        cli.json("range", "merge", "range/m");
        assertThat(cli.run("range", "list").out()).doesNotContain("range/m");
    }

    @Test
    void aBadSettingIsRefusedWithOneDocumentAndAReason() {
        cli.json("config", "set", "history.max-hold", "49h");
        Outcome refused = cli.run("config", "set", "history.max-hold", "soon", "--json");

        assertThat(refused.status()).isEqualTo(1);
        assertThat(refused.err()).contains("soon", "4h");
        assertThat(Launcher.parse(refused.out()).has("error")).isTrue();
        assertThat(cli.run("config", "list").out()).contains("49h");
    }

    @Test
    void aNewClustersUpgradeIsFinal() {
        assertThat(cli.json("upgrade", "status").get("can_go_back").asBoolean(true))
                .isFalse();
        assertThat(cli.json("upgrade", "finalize").get("finalized").asBoolean()).isTrue();
        assertThat(cli.run("upgrade", "hold").err()).contains("no upgrade to hold");
    }

    @Test
    void aDeadAddressIsSkippedAndNoLiveOneIsAnError() throws IOException {
        String dead = "127.0.0.1:" + LocalPorts.freeBasePort(1);
        assertThat(cli.json("status", "--addr", dead + "," + cluster.address(1)).get("nodes"))
                .hasSize(3);

        Outcome none = cli.run("status", "--addr", dead);
        assertThat(none.status()).isEqualTo(1);
        assertThat(none.err()).contains(dead, "--addr");
        assertThat(new Launcher(dir, Map.of()).run("status").status()).isEqualTo(2);
    }

    @Test
    void anEncryptedChainInARelativeDirectoryRestoresAPrefix() {
        cli.json("backup", "new-key", "chain.key");
        cli.json("put", "chain/a", "old");
        JsonNode full = cli.json("backup", "create", "chain", "--key-file", "chain.key");
        cli.json("put", "chain/a", "new");
        JsonNode changes = cli.json("backup", "create", "chain", "--key-file", "chain.key", "--incremental");
        String asOf = changes.get("as_of").textValue();

        assertThat(changes.get("from")).isEqualTo(full.get("as_of"));
        assertThat(cli.json("backup", "list", dir.resolve("chain")).get("backups"))
                .hasSize(2);
        assertThat(cli.json("fingerprint", "chain", "--key-file", "chain.key", "--as-of", asOf))
                .isEqualTo(cli.json("fingerprint", "--as-of", asOf));
        assertThat(cli.run("backup", "verify", "chain").status()).isEqualTo(1);
        assertThat(cli.run("backup", "new-key", "chain.key").status()).isEqualTo(1);
        JsonNode line = cli.json(
                "backup",
                "dump",
                "chain",
                "--key-file",
                "chain.key",
                "--id",
                changes.get("id").asText());
        assertThat(line.get("value").asText()).isEqualTo("bmV3");

        Object[] restore = {"restore", "chain", "--key-file", "chain.key", "--prefix", "chain/"};
        assertThat(cli.run(restore).status()).as("a restore over live keys").isEqualTo(1);
        cli.json("del", "chain/a");
        assertThat(cli.run(restore).out()).contains("complete");
        assertThat(cli.run("get", "chain/a").out()).isEqualTo("new\n");
    }

    @Test
    void verifyNamesAMissingFile() throws IOException {
        cli.json("put", "damaged/a", "value");
        cli.json("backup", "create", "damaged");
        cli.json("backup", "verify", "damaged");
        Path data;
        try (Stream<Path> files = Files.walk(dir.resolve("damaged"))) {
            data = files.filter(file -> file.toString().endsWith(".data"))
                    .findFirst()
                    .orElseThrow();
        }
        Files.delete(data);

        Outcome verified = cli.run("backup", "verify", "damaged");
        assertThat(verified.status()).isEqualTo(1);
        assertThat(verified.err()).contains(data.getFileName().toString());
    }

    @Test
    void schedulesAreMadeListedAndDropped() {
        JsonNode made = cli.json("schedule", "create", "nightly", "--full", "0 2 29 2 *", "--keep", "1461d");
        assertThat(cli.run("schedule", "list").out()).contains("nightly", "1461d");

        cli.json("schedule", "drop", made.get("schedule"));
        assertThat(cli.json("schedule", "list").get("schedules")).isEmpty();
    }
}
