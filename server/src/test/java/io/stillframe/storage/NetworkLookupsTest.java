package io.stillframe.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.disk.AsyncReads;
import io.stillframe.disk.DamagedStoreException;
import io.stillframe.machine.NettyEnvironment;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Loop;
import io.stillframe.storage.base.RocksEngine;
import io.stillframe.storage.compact.StoreThreads;
import io.stillframe.storage.run.DiskFolder;
import io.stillframe.storage.run.StoreSizes;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Cold gets on real network loops, from a store that dwarfs the page cache. */
@Timeout(60)
class NetworkLookupsTest {
    private static final int MIB = 1 << 20;
    private static final int KEYS = 20_000;
    private static final int KEYS_PER_BLOCK_MAX = 50;

    private final List<Throwable> halts = new CopyOnWriteArrayList<>();

    @AutoClose
    private final NettyEnvironment environment = new NettyEnvironment(2, null, halts::add);

    private final Loop network = environment.networkLoops().getFirst().loop();

    @TempDir
    Path directory;

    private Store store;

    private record Answer(Version version, boolean onSameLoop, String thread) {}

    @BeforeEach
    void load() throws IOException {
        AsyncReads.assumeSupportedIn(directory);
        store = new MvccStore(
                RocksEngine.open(directory, 8 * MIB),
                new DiskFolder(directory.resolve("history"), 0),
                new StoreSizes(1024, MIB, 64 * MIB, 16 * MIB, 8192, 16),
                new StoreThreads(environment, environment.newLoop("timers")));
        SplittableRandom random = new SplittableRandom(1);
        Store.Batch batch = store.batch();
        IntStream.range(0, KEYS).forEach(n -> batch.put(new Version(key(n), n + 1, TestStore.noise(random, 200))));
        batch.commit();
        store.flush();
        store.latest(key(KEYS - 1));
    }

    @AfterEach
    void close() {
        if (store != null) {
            store.close();
        }
        assertThat(halts).isEmpty();
    }

    @Test
    void aNetworkLoopReadsItsOwnGetsThoughNothingElseWakesIt() throws Exception {
        for (int n = 0; n < KEYS - KEYS_PER_BLOCK_MAX; n += 2 * KEYS_PER_BLOCK_MAX) {
            Answer answer = getOnLoop(n).get();

            assertThat(answer.version().timestamp()).isEqualTo(n + 1);
            assertThat(answer.onSameLoop()).isTrue();
        }
    }

    @Test
    void anotherThreadsGetIsReadByANetworkLoop() throws Exception {
        assertThat(get(0).get().thread()).startsWith("network");
    }

    @Test
    void aReadThroughThePageCacheIsLeftToAThreadThatMayWait() throws Exception {
        getOnLoop(0).get();

        Answer sameBlock = getOnLoop(1).get();

        assertThat(sameBlock.version().timestamp()).isEqualTo(2);
        assertThat(sameBlock.thread()).startsWith("read");
    }

    @Test
    void aBurstSpillsOverAndIsAnsweredWhole() throws Exception {
        List<CompletableFuture<Answer>> gets = CompletableFuture.supplyAsync(
                        () -> IntStream.range(0, 2000).mapToObj(n -> get(n * 10)).toList(), network)
                .get();

        for (int n = 0; n < gets.size(); n++) {
            assertThat(gets.get(n).get().version().timestamp()).isEqualTo(n * 10L + 1);
        }
        assertThat(gets.getLast().get().thread()).startsWith("read");
    }

    @Test
    void damageReachesTheCallerAndTheLoopReadsOn() throws Exception {
        try (RandomAccessFile file = new RandomAccessFile(
                TestStore.files(directory.resolve("history")).getFirst(), "rwd")) {
            file.write(new byte[100]);
        }

        assertThat(getOnLoop(0))
                .failsWithin(Duration.ofSeconds(30))
                .withThrowableOfType(ExecutionException.class)
                .withCauseInstanceOf(DamagedStoreException.class);
        assertThat(getOnLoop(KEYS / 2).get().onSameLoop()).isTrue();
    }

    @Test
    void theStoreClosesUnderReadsInFlight() throws Exception {
        CompletableFuture.runAsync(() -> IntStream.range(0, 300).forEach(n -> get(n * 60)), network)
                .get();

        store.close();

        CompletableFuture.runAsync(() -> {}, network).get();
        assertThat(halts).isEmpty();
    }

    private CompletableFuture<Answer> getOnLoop(int number) {
        return CompletableFuture.completedFuture(number).thenComposeAsync(this::get, network);
    }

    private CompletableFuture<Answer> get(int number) {
        CompletableFuture<Answer> answer = new CompletableFuture<>();
        store.fetchLatest(
                key(number),
                version -> answer.complete(new Answer(
                        version, network.inLoop(), Thread.currentThread().getName())),
                answer::completeExceptionally);
        return answer;
    }

    private static Key key(int number) {
        return Key.of("key%08d".formatted(number));
    }
}
