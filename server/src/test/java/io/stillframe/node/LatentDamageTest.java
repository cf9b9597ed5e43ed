package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LatentDamageTest {
    /** The store keeps versions in one kind of file until GC has passed them, and then in another. */
    @ParameterizedTest
    @ValueSource(strings = {"4h", "2s"})
    void damageInKeysThatNobodyReadsStopsTheNodeSoThatItIsRebuilt(String retention, @TempDir Path folder)
            throws IOException {
        try (SavedCluster saved = new SavedCluster(folder, 1)) {
            TestCluster cluster = saved.cluster;
            cluster.call(new Admin.Init());
            cluster.awaitServing();
            cluster.set("history.retention", retention);
            writeAndLetItRest(cluster);
            List<Throwable> halts = new ArrayList<>();
            cluster.nodes.getFirst().onHalt(halts::add);

            flipMiddleOfLargestFile(folder.resolve("node-1/data/store"));

            cluster.eventually("the node to stop", () -> !halts.isEmpty());
            assertThat(halts).singleElement().matches(Damage::explains);
            assertThat(halts.getFirst()).hasStackTraceContaining("SpanHasher");
        }
    }

    private static void writeAndLetItRest(TestCluster cluster) {
        Random random = new Random(1);
        for (int key = 0; key < 100; key++) {
            byte[] value = new byte[10_000];
            random.nextBytes(value);
            cluster.result(cluster.client().put(Key.of("key" + key), value));
        }
        cluster.runFor(Duration.ofSeconds(150));
    }

    private static void flipMiddleOfLargestFile(Path store) throws IOException {
        try (Stream<Path> paths = Files.walk(store)) {
            Path largest = paths.max(
                            Comparator.comparingLong(path -> path.toFile().length()))
                    .orElseThrow();
            try (RandomAccessFile file = new RandomAccessFile(largest.toFile(), "rw")) {
                file.seek(file.length() / 2);
                int old = file.read();
                file.seek(file.length() / 2);
                file.write(~old);
            }
        }
    }
}
