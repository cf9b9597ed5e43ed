package io.stillframe.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkloadCommandsTest {
    private static final String EVERY_KIND =
            "get=1,absent=1,multiget=1,scan=1,asof=1,put=1,conditional=1,transfer=1,increment=1";

    @TempDir
    Path dir;

    @Test
    void bothProtocolsGiveRightAnswersAndTheBackupMatchesTheirRecords() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.start(dir, 1)) {
            Launcher cli = cluster.cli();
            cli.json("workload", "load", "--keys", 100, "--ranges", 4, "--part", "1/2");
            cli.json("workload", "load", "--keys", 100, "--ranges", 4, "--part", "2/2", "--redis", cluster.resp(0));
            Launcher.Running viaClient = startRun(cli, "--record", "client.rec");
            Launcher.Running viaRedis = startRun(cli, "--record", "redis.rec", "--redis", cluster.resp(0));
            JsonNode reshaped = cli.json("workload", "reshape");
            assertThat(reshaped.get("failures")).isEmpty();
            assertThat(reshaped.at("/merges/count").asInt()).isGreaterThanOrEqualTo(4);
            Files.writeString(dir.resolve("client.json"), viaClient.await().out());
            Files.writeString(dir.resolve("redis.json"), viaRedis.await().out());

            JsonNode merged = cli.json("workload", "merge", "client.json", "redis.json");
            assertThat(merged.get("error_examples")).isEmpty();
            assertThat(merged.get("kinds")).hasSize(9);

            cli.json("backup", "create", "backups");
            JsonNode checked = cli.json("workload", "check", "backups", "--record", "client.rec,redis.rec");
            assertThat(checked.get("keys").asInt()).isPositive();

            cli.json("put", "acct/0000000000000000000", "overwritten");
            Launcher.Outcome tampered = cli.run("workload", "check", "--record", "client.rec,redis.rec");
            assertThat(tampered.status()).isOne();
            assertThat(tampered.err()).contains("acct/0000000000000000000 has a value that was never written to it");
        }
    }

    @Test
    void badOptionsAreUsageErrors() {
        Launcher cli = new Launcher(dir, Map.of());
        for (String arguments : List.of("run --value-bytes=3", "run --mix=get=0", "run --rate=-1", "load --part=3/2")) {
            Launcher.Outcome outcome = cli.run((Object[]) ("workload " + arguments).split(" ", -1));
            assertThat(outcome.status()).as(arguments).isEqualTo(2);
            assertThat(outcome.err()).contains(arguments.substring(arguments.indexOf('-'), arguments.indexOf('=')));
        }
    }

    private static Launcher.Running startRun(Launcher cli, Object... more) {
        List<Object> command = new ArrayList<>(List.of("workload", "run", "--json", "--keys", 100, "--rate", 300));
        command.addAll(List.of("--warm-up", "0s", "--duration", "5s", "--threads", 1, "--mix", EVERY_KIND));
        command.addAll(List.of(more));
        return cli.start(command.toArray());
    }
}
