package io.stillframe.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.VersionSource;
import io.stillframe.archive.read.KeyHistogram;
import io.stillframe.archive.read.RestoreSlice;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Chains with more backups than a reader may have open at once. */
class LongChainTest {
    private final MemoryDestination destination = new MemoryDestination();
    private final Archive archive = new Archive(destination, null);

    @ParameterizedTest
    @ValueSource(longs = {0, 5_000, 4 << 20})
    void anySpanAndMomentIsExactHoweverManyPassesItTakes(long memory) {
        History history = History.random(memory, 1_100, 300);
        history.backUp(archive, memory == 0 ? History.withHistory(50, 100) : History.full(100));
        for (int from = 100; from < 1_100; from += 10) {
            history.backUp(archive, History.incremental(from - 3, from + 10));
        }
        Random random = new Random(memory);

        for (int i = 0; i < 10; i++) {
            long asOf = 900L + random.nextInt(200);
            Key start = history.anyKey();
            Key end = history.anyKey();
            Span span = start.isBefore(end) ? new Span(start, end) : Span.ALL;

            assertThat(History.drain(archive.liveKeys(archive.chain(asOf), span, memory)))
                    .isEqualTo(history.stateAt(asOf).stream()
                            .filter(version -> span.contains(version.key()))
                            .toList());
        }
    }

    @Test
    void itIsRestoredInAHeapThatCannotHoldABlockOfEachBackup(@TempDir Path folder) throws IOException {
        writeChain(Integer.getInteger("incrementals", 1_200), _ -> IntStream.range(0, 60));
        for (Map.Entry<String, byte[]> file : destination.files().entrySet()) {
            Path path = folder.resolve(file.getKey());
            Files.createDirectories(path.getParent());
            Files.write(path, file.getValue());
        }

        assertThat(RestoreProcess.run(folder.toString(), Map.of())).contains("keys: 60");
    }

    @Test
    void aPassSparesTheBackupsWhoseKeysComeLater() {
        Chain chain = writeChain(200, time -> IntStream.range(10 * time, 10 * time + 10));
        AtomicInteger reads = new AtomicInteger();
        destination.beforeEachCall((_, name) -> reads.addAndGet(name.matches("data/inc-200-201/.*data") ? 1 : 0));

        assertThat(History.drain(archive.liveKeys(chain, Span.ALL, 500_000))).hasSize(2_010);
        // Of eight passes.
        assertThat(reads).hasValueLessThanOrEqualTo(4);
    }

    @Test
    void damageEndsTheReadingForGood() {
        Chain chain = writeChain(100, time -> IntStream.of(time));
        History.flipABitOf(destination, "inc-50-51");
        VersionSource keys = archive.liveKeys(chain, Span.ALL);

        assertThatThrownBy(() -> History.drain(keys)).hasMessageContaining("inc-50-51");
        assertThatThrownBy(keys::hasNext).hasMessageContaining("inc-50-51");
    }

    @Test
    void itsSlicesAreEven() {
        History history = new History(1);
        Random random = new Random(1);
        for (int time = 1; time <= 20_000; time++) {
            history.add(new Version(Key.of("key" + random.nextInt(1_000_000)), time, new byte[10]));
        }
        history.backUp(archive, History.full(200));
        for (int from = 200; from < 20_000; from += 200) {
            history.backUp(archive, History.incremental(from, from + 200));
        }
        Chain chain = archive.chain(null);

        List<RestoreSlice> slices = archive.slices(chain, Span.ALL, chain.logicalBytes() / 3);

        assertThat(RestoreSlice.bytesOf(slices)).isCloseTo(chain.logicalBytes(), within(1_000L));
        assertThat(slices).hasSizeBetween(3, 4).allMatch(slice -> slice.bytes() < chain.logicalBytes() * 0.4);
    }

    @Test
    void aHistogramStaysSmallAndKeepsItsShape() {
        KeyHistogram histogram = new KeyHistogram(1_000);
        new Random(1).ints(100_000, 100_000, 900_000).forEach(n -> histogram.add(Key.of("key" + n), 1));
        NavigableMap<Key, Long> cells = new TreeMap<>();

        histogram.forEach(cells::put);

        assertThat(cells).hasSizeLessThan(5_000);
        assertThat(cells.values().stream().mapToLong(Long::longValue).sum()).isEqualTo(100_000);
        assertThat(cells.headMap(Key.of("key500000")).values().stream()
                        .mapToLong(Long::longValue)
                        .sum())
                .isBetween(48_000L, 58_000L);
    }

    /** The function gives the keys that are written at each time. */
    private Chain writeChain(int incrementals, IntFunction<IntStream> keysAt) {
        archive.ownership().claim(History.CLUSTER, false, new Random(1));
        BackupSpec full = new BackupSpec(
                "full", History.CLUSTER, Kind.FULL, 0, 1, List.of(), Configuration.NONE.withSoundPast(true));
        IntStream.rangeClosed(1, 1 + incrementals)
                .forEach(time -> History.backUpExactly(
                        archive,
                        time == 1 ? full : History.incremental(time - 1, time),
                        keysAt.apply(time)
                                .mapToObj(n -> new Version(Key.of("key" + (100_000 + n)), time, new byte[1_000]))
                                .toList()));
        return archive.chain(null);
    }
}
