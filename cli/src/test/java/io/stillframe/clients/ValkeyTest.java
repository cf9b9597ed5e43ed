package io.stillframe.clients;

import io.stillframe.archive.TestTools;
import io.stillframe.cli.Launcher;
import io.stillframe.cli.ProcessCluster;
import io.stillframe.gateway.Transcript;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ValkeyTest {
    @Test
    void theRepliesThatNodesAreHeldToAreValkeysOwn(@TempDir Path dir) throws Exception {
        Launcher cli = new Launcher(dir, Map.of()).of(TestTools.require("redis-cli"));
        int port = ProcessCluster.freePort();
        Process valkey = cli.of(TestTools.require("valkey-server"))
                .start("--bind", "127.0.0.1", "--port", port, "--save", "")
                .process();
        try {
            Launcher.eventually(
                    "Valkey serves", () -> cli.run("-p", port, "PING").out().equals("PONG\n"));
            Transcript.VALKEY.replay(port);
            Transcript.EXPIRY.replay(port);
        } finally {
            valkey.destroyForcibly().waitFor();
        }
    }
}
