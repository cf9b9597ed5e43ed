package io.stillframe.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands that merge, against a real node. Each test has a collection of its own. */
class MergeCommandsTest {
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
    void thePartsOfAMergeMakeOneFullThatEqualsTheCluster() {
        cli.json("backup", "create", "merged");
        cli.json("put", "merged/key", "value");
        String asOf = cli.json("backup", "create", "merged", "--incremental")
                .get("as_of")
                .textValue();
        assertThat(cli.run("backup", "merge", "merged", "--part", "1/2").err()).contains("needs --as-of");
        assertThat(cli.run("backup", "merge", "merged", "--part", "0/2", "--as-of", asOf)
                        .err())
                .contains("count from 1");

        JsonNode first = cli.json("backup", "merge", "merged", "--part", "2/2", "--as-of", asOf);
        assertThat(cli.json("backup", "list", "merged").get("backups")).hasSize(2);
        JsonNode last = cli.json("backup", "merge", "merged", "--part", "1/2", "--as-of", asOf);

        assertThat(last.get("id")).isEqualTo(first.get("id"));
        assertThat(last.get("as_of").textValue()).isEqualTo(asOf);
        assertThat(cli.json("backup", "list", "merged").get("backups"))
                .filteredOn(backup -> backup.get("merged").booleanValue())
                .extracting(backup -> backup.get("id"))
                .containsExactly(last.get("id"));
        assertThat(cli.json("fingerprint", "merged", "--as-of", asOf))
                .isEqualTo(cli.json("fingerprint", "--as-of", asOf));
    }
}
