package io.stillframe.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.stillframe.archive.BackupFuzzTarget;
import io.stillframe.gateway.RedisFuzzTarget;
import io.stillframe.range.peer.PeerFuzzTarget;
import io.stillframe.rpc.server.NativeFuzzTarget;
import io.stillframe.wal.LogFuzzTarget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Replays what tools/fuzz has kept: the inputs that reach new code, and those that once failed. */
class FuzzCorpusTest {
    @Test
    void redisRequestsAreAnsweredOrRefused() throws IOException {
        replay("redis", RedisFuzzTarget::fuzzerTestOneInput);
    }

    @Test
    void nativeFramesAreAnsweredOrRefused() throws IOException {
        replay("native", NativeFuzzTarget::fuzzerTestOneInput);
    }

    @Test
    void peerFramesAreReadOrRefused() throws IOException {
        replay("peer", PeerFuzzTarget::fuzzerTestOneInput);
    }

    @Test
    void logRecordsAreReadOrReportedAsDamage() throws IOException {
        replay("log", LogFuzzTarget::fuzzerTestOneInput);
    }

    @Test
    void backupFilesAreReadOrReportedAsDamage() throws IOException {
        replay("backup", BackupFuzzTarget::fuzzerTestOneInput);
    }

    private static void replay(String corpus, Consumer<byte[]> target) throws IOException {
        List<String> inputs = Files.readAllLines(Path.of("src/test/resources/fuzz", corpus + ".txt"));
        assertThat(inputs).isNotEmpty();
        for (String input : inputs) {
            assertThatCode(() -> target.accept(Base64.getDecoder().decode(input)))
                    .as(input)
                    .doesNotThrowAnyException();
        }
    }
}
