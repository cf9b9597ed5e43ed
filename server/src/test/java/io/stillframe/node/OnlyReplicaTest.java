package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.meta.Admin;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import io.stillframe.runtime.Futures;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A bad block in the real files of a cluster of one node. */
class OnlyReplicaTest {
    private static final Key DAMAGED = Key.of("{group}damaged");

    @ParameterizedTest
    @ValueSource(ints = {1, 20, Limits.ORDINARY_KEYS_MAX + 1})
    void aWriteThatReadsADamagedKeyIsRefusedAndItsRangeGoesOn(int keysRead, @TempDir Path folder) throws IOException {
        try (SavedCluster saved = new SavedCluster(folder, 1, 1)) {
            TestCluster cluster = withDamagedKey(saved);
            List<Step> steps = IntStream.range(0, keysRead)
                    .<Step>mapToObj(step -> new Step.Read(step == keysRead - 1 ? DAMAGED : Key.of("{group}" + step)))
                    .toList();
            Write write = new Write(List.of(), steps, false);

            assertThatThrownBy(() -> cluster.result(cluster.client().write(write)))
                    .hasMessageContaining("No other node has this range")
                    .matches(failure -> Futures.codeOf(failure) == ErrorCode.UNAVAILABLE);

            cluster.put(DAMAGED.toString(), "41");
            assertThat(cluster.result(cluster.client().increment(DAMAGED, 1))).isEqualTo(42);
        }
    }

    private static TestCluster withDamagedKey(SavedCluster saved) throws IOException {
        TestCluster cluster = saved.cluster;
        cluster.call(new Admin.Init());
        cluster.awaitServing();
        cluster.nodes.getFirst().stall("audit", Duration.ofHours(1));
        byte[] value = new byte[1 << 20];
        new Random(1).nextBytes(value);
        cluster.result(cluster.client().put(DAMAGED, value));
        cluster.runFor(Duration.ofSeconds(150));
        saved.damageValue(1, value);
        return cluster;
    }
}
