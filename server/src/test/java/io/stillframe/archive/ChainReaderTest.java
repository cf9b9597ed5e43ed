package io.stillframe.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.destination.DirectoryDestination;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.DataFileWriter;
import io.stillframe.archive.format.Piece;
import io.stillframe.archive.format.VersionSource;
import io.stillframe.archive.read.ReadAheadShares;
import io.stillframe.mvcc.Cursor;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A chain is read in few requests, side by side and within its memory, and none of that changes what is read. */
class ChainReaderTest {
    private static final int KEYS = 20_000;

    private final MemoryDestination destination = new MemoryDestination();
    private final SlowDestination withThreads = new SlowDestination(destination, Duration.ZERO);
    private final Archive archive = new Archive(destination, null);
    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(longs = {0, 300_000, 4 << 20, 64 << 20})
    void anySpanHasTheSameKeysWithAnyMemory(long memory) {
        History history = History.random(memory, 1_500, 40_000);
        history.backUp(
                new Archive(destination, History.KEY),
                History.withHistory(100, 700),
                History.incremental(700, 1_000),
                History.incremental(900, 1_500));
        Archive reader = new Archive(withThreads, History.KEY);

        for (int i = 0; i < 30; i++) {
            long asOf = 100L + random.nextInt(1_400);
            Key start = history.anyKey();
            Key end = history.anyKey();
            Span span = start.isBefore(end) ? new Span(start, end) : Span.ALL;
            VersionSource keys = reader.liveKeys(reader.chain(asOf), span, memory);
            List<Version> read = new ArrayList<>();
            while (keys.hasNext()) {
                keys.offerTo(version -> random.nextInt(4) > 0 && read.add(version.toVersion()));
            }

            assertThat(read)
                    .isEqualTo(history.stateAt(asOf).stream()
                            .filter(version -> span.contains(version.key()))
                            .toList());
        }
    }

    @Test
    void withEnoughMemoryASmallIncrementalIsFetchedAMebibyteAtATime() {
        Chain chain = writeChain(8, 10);
        AtomicInteger reads = new AtomicInteger();
        destination.beforeEachCall((_, name) -> reads.addAndGet(name.matches("data/inc.*data") ? 1 : 0));

        assertThat(History.drain(archive.liveKeys(chain, Span.ALL, ReadAheadShares.bytesWanted(9))))
                .hasSize(KEYS);

        // Each has 2 MB, and an index.
        assertThat(reads).hasValueLessThanOrEqualTo(8 * 3);
    }

    @ParameterizedTest
    @ValueSource(longs = {1 << 20, 4 << 20, 20 << 20})
    void whatIsFetchedAheadFitsTheMemory(long memory) {
        Chain chain = writeChain(8, 4);
        long before = archive.bytesRead();

        assertThat(archive.liveKeys(chain, Span.ALL, memory).hasNext()).isTrue();

        long indexBytesMax = 100_000;
        assertThat(archive.bytesRead() - before).isBetween(memory / 2, memory + indexBytesMax);
    }

    @Test
    void theBackupsOfAChainOpenSideBySide() {
        Chain chain = writeChain(20, 1_000);
        AtomicInteger opening = new AtomicInteger();
        CompletableFuture<Boolean> all = new CompletableFuture<Boolean>().orTimeout(1, TimeUnit.MINUTES);
        destination.beforeEachCall((_, name) -> {
            if (name.endsWith(".catalog")) {
                if (opening.incrementAndGet() == chain.backups().size()) {
                    all.complete(true);
                }
                all.join();
            }
        });

        assertThat(new Archive(withThreads, null)
                        .liveKeys(chain, Span.ALL)
                        .next()
                        .key())
                .isEqualTo(key(0));
    }

    @Test
    void smallFilesAreFetchedSideBySideAndOnlyWhileTheyFitTheMemory() {
        List<Version> versions = versions(1, 1);
        List<Piece> pieces = new ArrayList<>();
        BackupSpec full = History.full(1);
        archive.marks().mark(full.id());
        for (int from = 0, to = 1_000; from < KEYS; from = to, to += 1_000) {
            DataFileWriter file = archive.newFile(full.id(), random);
            versions.subList(from, to).forEach(file::add);
            file.endPiece(Cursor.at(from == 0 ? Key.EMPTY : key(from)), Cursor.at(to == KEYS ? Key.EMPTY : key(to)));
            pieces.addAll(file.upload());
        }
        archive.publish(full, pieces, random);
        Chain chain = archive.chain(null);
        long before = archive.bytesRead();

        assertThat(archive.liveKeys(chain, Span.ALL, 3 << 20).hasNext()).isTrue();
        assertThat(archive.bytesRead() - before).isLessThan(3 << 20);

        CountDownLatch underWay = new CountDownLatch(4);
        CompletableFuture<Boolean> all = new CompletableFuture<Boolean>().orTimeout(1, TimeUnit.MINUTES);
        destination.beforeEachCall((_, name) -> {
            if (name.endsWith(".data")) {
                underWay.countDown();
                if (underWay.getCount() == 0) {
                    all.complete(true);
                }
                all.join();
            }
        });
        VersionSource keys = new Archive(withThreads, null).liveKeys(chain, Span.ALL, ReadAheadShares.bytesWanted(1));
        assertThat(History.drain(keys)).isEqualTo(versions);
    }

    @Test
    void readersOfAFolderThatReuseEachOthersArraysGetTheirOwnKeys(@TempDir Path folder) {
        List<Version> versions = versions(1, 1);
        Archive stored = new Archive(new DirectoryDestination(folder), History.KEY);
        stored.marks().mark(History.full(1).id());
        History.backUpExactly(stored, History.full(1), versions);
        Chain chain = stored.chain(null);

        long before = stored.bytesRead();
        List<VersionSource> readers = Stream.generate(() -> stored.liveKeys(chain, Span.ALL, 2 << 20))
                .limit(3)
                .toList();

        // At different places, so that one fetches while another is within a stretch.
        for (int at = 0; at < KEYS + 2_000; at++) {
            for (int reader = 0, own = at; reader < readers.size(); reader++, own -= 700) {
                if (own >= 0 && own < KEYS) {
                    assertThat(readers.get(reader).next()).isEqualTo(versions.get(own));
                }
            }
        }
        // A block that had been overwritten would have failed its checksum, and been fetched again.
        assertThat(stored.bytesRead() - before).isLessThan(3 * chain.storedBytes() + 50_000);
    }

    @Test
    void aFetchThatFailsAheadOfItsTimeEndsTheReadingOnlyWhenItIsDue() {
        Chain chain = writeChain(0, 1);
        AtomicInteger reads = new AtomicInteger();
        destination.beforeEachCall((_, name) -> {
            // After the index and the first stretch.
            if (name.endsWith(".data") && reads.incrementAndGet() == 3) {
                throw MemoryDestination.outage();
            }
        });
        VersionSource keys = archive.liveKeys(chain, Span.ALL, ReadAheadShares.bytesWanted(1));
        List<Key> read = new ArrayList<>(List.of(keys.next().key()));
        assertThat(reads).hasValue(3);

        assertThatThrownBy(() -> keys.forEachRemaining(version -> read.add(version.key())))
                .hasMessageContaining("unavailable");

        assertThat(read)
                .hasSizeGreaterThan(KEYS / 3)
                .isEqualTo(IntStream.range(0, read.size())
                        .mapToObj(ChainReaderTest::key)
                        .toList());
        assertThatThrownBy(keys::hasNext).hasMessageContaining("unavailable");
    }

    /** A full of 20 MB, and incrementals that each change one key in so many. */
    private Chain writeChain(int incrementals, int step) {
        History.backUpExactly(archive, History.full(1), versions(1, 1));
        for (int time = 2; time < 2 + incrementals; time++) {
            History.backUpExactly(archive, History.incremental(time - 1, time), versions(time, step));
        }
        return archive.chain(null);
    }

    private List<Version> versions(long timestamp, int step) {
        return IntStream.iterate(0, n -> n < KEYS, n -> n + step)
                .mapToObj(n -> {
                    byte[] value = new byte[1_000];
                    random.nextBytes(value);
                    return new Version(key(n), timestamp, value);
                })
                .toList();
    }

    private static Key key(int number) {
        return Key.of("key" + (100_000 + number));
    }
}
