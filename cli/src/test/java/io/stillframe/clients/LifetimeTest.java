package io.stillframe.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.stillframe.cli.Launcher;
import io.stillframe.cli.ProcessCluster;
import io.stillframe.client.StillframeClient;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Lifetimes through the Java client and the command line, on a real process. */
@Timeout(180)
class LifetimeTest {
    private static final byte[] VALUE = "v".getBytes(UTF_8);

    private static ProcessCluster cluster;
    private static StillframeClient client;

    @BeforeAll
    static void start(@TempDir Path dir) throws IOException {
        cluster = ProcessCluster.start(dir, 1);
        client = StillframeClient.connect(cluster.address(0));
    }

    @AfterAll
    static void stop() {
        client.close();
        cluster.close();
    }

    @Test
    void aRestoreKeepsDeadlinesAndBringsBackNoKeyThatHasExpiredSince(@TempDir Path backups) {
        Launcher cli = cluster.cli();
        long written = cli.json("put", "s/long", "v", "--ttl", "1h").get("ts").asLong();
        long asOf = client.put(Key.of("s/brief"), VALUE, Duration.ofMillis(1));
        String id =
                cli.json("backup", "create", backups, "--as-of", asOf).get("id").asText();
        JsonNode held = cli.json("fingerprint");

        cli.json("restore", backups, "--prefix", "s/", "--into", "t/");

        assertThat(cli.json("get", "t/long").get("expires").asLong())
                .isEqualTo(written + Duration.ofHours(1).toNanos());
        assertThat(client.get(Key.of("t/brief")).isLive()).isFalse();
        assertThat(cli.run("get", "s/brief", "--from", backups).output()).isEqualTo("v\n");
        assertThat(cli.run("backup", "dump", backups, "--id", id).output())
                .contains("\"expires\":\"" + (asOf + 1_000_000));
        assertThat(cli.json(
                                "fingerprint",
                                backups,
                                "--expired-by",
                                held.get("as_of").asText())
                        .get("fingerprint"))
                .isEqualTo(held.get("fingerprint"))
                .isNotEqualTo(cli.json("fingerprint", backups).get("fingerprint"));
    }

    @Test
    void aTransactionRunsAgainIfARowThatItScannedHasExpired() {
        Key seat = Key.of("seat/1");
        client.put(seat, VALUE, Duration.ofSeconds(3));
        List<Integer> counts = new ArrayList<>();

        client.run(tx -> {
            counts.add(tx.scan(Span.ofPrefix(Key.of("seat/")), 10).size());
            while (client.get(seat).isLive()) {
                LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
            }
            tx.put(Key.of("taken"), VALUE, Duration.ofHours(1));
            return null;
        });

        assertThat(counts).containsExactly(1, 0);
        assertThat(client.get(Key.of("taken")).hasDeadline()).isTrue();
    }

    @Test
    void aLifetimeThatIsNotPositiveIsRefused() {
        for (Duration lifetime : List.of(Duration.ZERO, Duration.ofNanos(-1), Duration.ofSeconds(Long.MAX_VALUE, 1))) {
            assertThatThrownBy(() -> client.put(Key.of("bad"), VALUE, lifetime))
                    .hasMessageContaining("must be positive");
        }
        assertThat(cluster.cli().run("put", "bad", "v", "--ttl", "0s").status()).isEqualTo(2);
    }
}
