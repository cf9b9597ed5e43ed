package io.stillframe.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.cli.ProcessCluster;
import io.stillframe.client.StillframeClient;
import io.stillframe.protocol.Key;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class SmallHeapTest {
    @Test
    void anIdleNodeSendsAReplyThatIsLargerThanItsBudgetForReplies(@TempDir Path dir) throws IOException {
        List<Key> keys = IntStream.range(0, 16).mapToObj(i -> Key.of("k" + i)).toList();
        byte[] value = new byte[(1 << 20) - 100];
        try (ProcessCluster cluster = ProcessCluster.start(dir, 1, "--heap", "384m");
                StillframeClient client = StillframeClient.connect(cluster.address(0))) {
            keys.forEach(key -> client.put(key, value));

            assertThat(client.multiGet(keys))
                    .extracting(version -> version.value().length)
                    .hasSize(16)
                    .containsOnly(value.length);
        }
    }
}
