package io.stillframe.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Piece;
import io.stillframe.archive.format.Positions;
import io.stillframe.archive.format.Section;
import io.stillframe.archive.read.RestoreSlice;
import io.stillframe.mvcc.Cursor;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Costs that must not grow with the size of a collection. */
class LargeCollectionTest {
    private static final int INCREMENTALS = 200;

    private final MemoryDestination destination = new MemoryDestination();
    private final Archive archive = new Archive(destination, null);
    private final Random random = new Random(1);

    @Test
    void withHalfAMillionFilesListingAndFindingAKeyTakeAFewReads() {
        int count = 500_000;
        List<Piece> pieces = IntStream.range(0, count)
                .mapToObj(index -> {
                    Section absent =
                            new Section("data/full-1/" + index + ".data", 99, 0, 99, 50, "0".repeat(64), 1, 1_000);
                    return new Piece(
                            index == 0 ? Positions.EDGE : Cursor.at(key(index)),
                            index == count - 1 ? Positions.EDGE : Cursor.at(key(index + 1)),
                            absent);
                })
                .toList();
        byte[] content = new byte[99];
        pieces.forEach(piece -> destination.files().put(piece.section().file(), content));
        archive.publish(History.full(1), pieces, random);
        destination.files().keySet().removeIf(name -> name.endsWith(".data"));
        AtomicInteger calls = new AtomicInteger();
        destination.beforeEachCall((_, _) -> calls.incrementAndGet());

        assertThat(archive.list())
                .singleElement()
                .extracting(BackupSummary::versions)
                .isEqualTo((long) count);
        Chain chain = archive.chain(null);
        assertThatThrownBy(() ->
                        archive.liveKeys(chain, Span.ofPrefix(key(321_000))).hasNext())
                .hasMessageContaining("/321000.data is missing");

        // The missing file is asked for three times.
        assertThat(calls).hasValueLessThan(14);
        assertThat(archive.slices(chain, Span.ALL, 1_000_000))
                .hasSize(500)
                .allMatch(slice -> slice.bytes() == 1_000_000);
        // Its catalog has over a thousand blocks.
        assertThat(calls).hasValueLessThan(20);
    }

    @Test
    void anIncrementalAndAFirstRoundCostNoMoreAfterYears() {
        List<String> young = callsOfNewBackups(100);
        List<String> old = callsOfNewBackups(50_000);

        assertThat(old).hasSizeLessThan(young.size() + 10).doesNotContain("LIST data");
        assertThat(old.stream()
                        .filter(call -> call.startsWith("READ checkpoints"))
                        .distinct())
                .hasSize(1);
    }

    private static List<String> callsOfNewBackups(int age) {
        MemoryDestination files = new MemoryDestination();
        AgedCollection collection = new AgedCollection(files, age);
        collection.create();
        List<String> calls = new ArrayList<>();
        files.beforeEachCall((operation, name) -> calls.add(operation + " " + name));
        collection.takeIncremental();
        collection.takeFirstRound();
        return calls;
    }

    @Test
    void slicesAreEvenAndTogetherReadAFileAboutOnce() {
        List<Version> versions = IntStream.range(0, 40_000)
                .mapToObj(index -> version(index, 1, 1_000))
                .toList();
        History.backUpExactly(archive, History.full(1), versions);
        Chain chain = archive.chain(null);
        List<RestoreSlice> slices = archive.slices(chain, Span.ALL, 1 << 20);
        AtomicInteger reads = new AtomicInteger();
        destination.beforeEachCall((_, name) -> reads.addAndGet(name.endsWith(".data") ? 1 : 0));

        for (RestoreSlice slice : slices.subList(0, slices.size() - 1)) {
            assertThat(History.drain(archive.liveKeys(chain, slice.span())).size())
                    .isBetween(950, 1_150);
        }

        // A read is at most 2 MiB, and the file has 40.
        assertThat(reads).hasValue(slices.size() - 1);
    }

    @Test
    void aChainOf200IncrementalsWithHugeValuesRestoresInASmallHeap(@TempDir Path folder) throws Exception {
        Archive stored = Archive.open(folder.toString(), null);
        stored.marks().mark(History.full(1).id());
        History.backUpExactly(stored, History.full(1), List.of());
        for (int time = 2; time < 2 + INCREMENTALS; time++) {
            List<Version> versions =
                    new ArrayList<>(List.of(new Version(key(0), time, new byte[Limits.VALUE_BYTES_MAX])));
            for (int index = 1; index < 200; index++) {
                versions.add(version(index, time, 1_000));
            }
            BackupSpec incremental = History.incremental(time - 1, time);
            stored.marks().mark(incremental.id());
            History.backUpExactly(stored, incremental, versions);
        }

        assertThat(RestoreProcess.run(folder.toString(), Map.of())).contains("keys: 200");
    }

    private Version version(int index, long timestamp, int valueBytes) {
        byte[] value = new byte[valueBytes];
        random.nextBytes(value);
        return new Version(key(index), timestamp, value);
    }

    private static Key key(int index) {
        return Key.of("key" + (10_000_000 + index));
    }
}
