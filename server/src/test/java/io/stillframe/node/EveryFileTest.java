package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import io.stillframe.storage.SavedFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever happens to one file of a real data directory, nobody serves an old value, and no other node suffers. */
class EveryFileTest {
    private static final List<String> KEYS = List.of("flushed", "only in the log");
    private static final int FLIPS_IN_A_FILE = 3;

    @TempDir
    Path folder;

    private int runs;

    private interface Harm {
        void to(Path nodeFolder) throws IOException;
    }

    @Test
    void aLoneNodeAnswersRightlyOrReportsTheDamage() throws IOException {
        Path image = crashedCluster(1);
        for (Map.Entry<String, Harm> harm :
                harmsTo(image.resolve("node-1"), FLIPS_IN_A_FILE).entrySet()) {
            try (Running running = start(image, 1, harm.getValue())) {
                running.assertLoneNodeIsRightOrAside(harm.getKey());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"data/log", "data/store", "data/log data/store"})
    void aLoneNodeDoesNotTakeALostFolderForANewOne(String lost) throws IOException {
        Harm harm = node -> {
            for (String name : lost.split(" ", -1)) {
                Files.move(node.resolve(name), node.resolve(name + ".lost"));
            }
        };
        try (Running running = start(crashedCluster(1), 1, harm)) {
            running.cluster.runFor(Duration.ofSeconds(10));

            assertThat(running.cluster.nodes.getFirst().node.describe().clusterId())
                    .isNull();
        }
    }

    /** A torn write looks the same, and after a reboot no peer remembers how far the log had got. */
    @Test
    void aLoneNodeNoticesThatTheEndOfALogFileWasWipedInAPowerCut() throws IOException {
        Path image = crashedCluster(1);
        Harm harm = node -> {
            Path log = node.resolve("data/log/000000000001.log");
            byte[] content = Files.readAllBytes(log);
            int lastWrite = new String(content, StandardCharsets.ISO_8859_1).lastIndexOf(KEYS.getLast());
            Arrays.fill(content, lastWrite, content.length, (byte) 0);
            Files.write(log, content);
        };
        try (Running running = start(image, 1, harm)) {
            running.assertLoneNodeIsRightOrAside("its last write");
        }
    }

    @Test
    void oneNodeOfThreeComesBackAndCostsTheOthersNothing() throws IOException {
        Path image = crashedCluster(3);
        Path third = image.resolve("node-3");
        Map<String, Harm> harms = harmsTo(third, 1);
        for (String name : filesOf(third)) {
            Path twin = image.resolve("node-2").resolve(name);
            if (Files.exists(twin)) {
                harms.put(
                        name + " cloned",
                        node -> Files.copy(twin, node.resolve(name), StandardCopyOption.REPLACE_EXISTING));
            }
        }
        for (Map.Entry<String, Harm> harm : harms.entrySet()) {
            try (Running running = start(image, 3, harm.getValue())) {
                running.assertClusterHeals(harm.getKey());
            }
        }
    }

    private static Map<String, Harm> harmsTo(Path node, int flips) throws IOException {
        Map<String, Harm> harms = new TreeMap<>();
        for (String name : filesOf(node)) {
            harms.put(name + " deleted", copy -> Files.delete(copy.resolve(name)));
            byte[] content = Files.readAllBytes(node.resolve(name));
            int used = lastUsed(content);
            for (int flip = 1; flip <= flips && used > 0; flip++) {
                int at = used * flip / (flips + 1);
                harms.put(name + " flipped at " + at, copy -> {
                    byte[] flipped = content.clone();
                    flipped[at] ^= 4;
                    Files.write(copy.resolve(name), flipped);
                });
            }
        }
        return harms;
    }

    private static int lastUsed(byte[] content) {
        return IntStream.range(0, content.length)
                .filter(at -> content[at] != 0)
                .max()
                .orElse(0);
    }

    private static List<String> filesOf(Path node) throws IOException {
        try (Stream<Path> paths = Files.walk(node)) {
            return paths.filter(Files::isRegularFile)
                    .map(path -> node.relativize(path).toString())
                    .toList();
        }
    }

    /** The directories of nodes that lost power, with one key's newest value in the store and one's only in the log. */
    private Path crashedCluster(int size) throws IOException {
        Path image = folder.resolve("image");
        try (Running running = new Running(folder.resolve("first"), size)) {
            TestCluster cluster = running.cluster;
            cluster.runFor(Duration.ofSeconds(1));
            cluster.call(new Admin.Init());
            cluster.awaitServing();
            KEYS.forEach(key -> cluster.put(key, "old"));
            cluster.put(KEYS.getFirst(), "new");
            cluster.runFor(Duration.ofSeconds(70));
            cluster.put(KEYS.getLast(), "new");
            cluster.runFor(Duration.ofSeconds(3));
            SavedFiles.copy(running.root, image);
        }
        return image;
    }

    /** Harms the last node. */
    private Running start(Path image, int size, Harm harm) throws IOException {
        Path root = folder.resolve("run");
        SavedFiles.copy(image, root);
        harm.to(root.resolve("node-" + size));
        return new Running(root, size);
    }

    private final class Running implements AutoCloseable {
        final TestCluster cluster = new TestCluster(++runs);
        final Path root;
        private final List<DataDirectory> directories = new ArrayList<>();

        Running(Path root, int size) throws IOException {
            this.root = root;
            List<String> join =
                    IntStream.rangeClosed(1, size).mapToObj(TestNode::addressOf).toList();
            for (int number = 1; number <= size; number++) {
                TestNode node = new TestNode(cluster.simulator, number, "", join, new MemoryDestination());
                node.singleNode = size == 1;
                cluster.nodes.add(node);
                directories.add(DataDirectory.open(root.resolve("node-" + number), root, 128 << 20));
                if (number < size) {
                    // Only the harmed node is to count as a copy.
                    directories.getLast().claim();
                    directories.getLast().noteLogPosition(0);
                }
                node.startOn(directories.getLast());
                node.onHalt(cause -> {
                    assertThat(cause).matches(Damage::explains);
                    node.onUnusableDisk(cause.getMessage());
                });
            }
        }

        void assertLoneNodeIsRightOrAside(String harm) {
            TestNode node = cluster.nodes.getFirst();
            for (String key : KEYS) {
                CompletableFuture<Version> read = cluster.client().get(Key.of(key));
                cluster.eventually("an answer after " + harm, read::isDone);
                assertThat(node.stopReason).as(harm).isNull();
                if (node.id() != 0 && read.isCompletedExceptionally()) {
                    assertThat(read.exceptionNow()).as(harm).hasMessageContaining("The store is damaged");
                } else if (node.id() != 0) {
                    assertThat(new String(read.join().value(), StandardCharsets.UTF_8))
                            .as(harm)
                            .isEqualTo("new");
                }
            }
        }

        void assertClusterHeals(String harm) {
            TestNode third = cluster.nodes.getLast();
            cluster.eventually("the node's return after " + harm, third::isServing);
            cluster.runFor(Duration.ofSeconds(5));
            cluster.eventually("the node's return after " + harm, third::isServing);
            assertThat(cluster.nodes.subList(0, 2))
                    .as(harm)
                    .extracting(TestNode::id)
                    .containsExactly(1, 2);
            cluster.awaitAllOn(1, 2, third.id());
            cluster.nodes.getFirst().kill();
            KEYS.forEach(key -> assertThat(cluster.get(key)).as(harm).isEqualTo("new"));
        }

        @Override
        public void close() throws IOException {
            cluster.closeRanges();
            cluster.nodes.forEach(TestNode::kill);
            for (DataDirectory directory : directories) {
                directory.closeStore();
                directory.close();
            }
            try (Stream<Path> paths = Files.walk(root)) {
                for (Path path : paths.toList().reversed()) {
                    Files.delete(path);
                }
            }
        }
    }
}
