package io.stillframe.storage;

import static io.stillframe.storage.TestStore.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store leaves its files alone at the times at which it promises to. */
class QuietStoreTest {
    @Test
    void aLookupThatMayNotWaitReadsNothingAroundAnUnflushedParcel() {
        try (TestStore test = new TestStore(TestStore.Kind.MEMORY)) {
            List<Version> rows = List.of(new Version(key(1), 1, new byte[1]), new Version(key(3), 1, new byte[1]));
            Store.Batch batch = test.store.batch();
            batch.ingest(test.deliver(rows, new SplittableRandom(1)), 10);
            batch.commit();

            for (int number = 0; number < 5; number++) {
                assertThat(test.store.cachedLatest(key(number))).isNull();
                assertThat(test.store.cachedLatest(key(number).next())).isNull();
            }

            assertThat(test.folder().reads()).isZero();
            assertThat(test.store.latest(key(3)).isLive()).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unusedFilesGoAFewAtATimeUnlessRoomIsShort(boolean isShort) {
        try (TestStore test = new TestStore(TestStore.Kind.MEMORY)) {
            SplittableRandom random = new SplittableRandom(1);
            for (int number = 1; number <= 4; number++) {
                byte[] value = new byte[3 << 20];
                random.nextBytes(value);
                test.put(new Version(key(number), number, value));
                test.store.flush();
            }
            Store.Batch batch = test.store.batch();
            batch.clear(Span.ALL);
            batch.commit();
            test.store.flush();
            test.store.setDiskSpace(1L << 30, isShort);

            test.runtime.runFor(Duration.ofMillis(3_100));
            assertThat(test.folder().list()).hasSize(isShort ? 0 : 2);

            test.runtime.runFor(Duration.ofMillis(200));
            assertThat(test.folder().list()).isEmpty();
        }
    }

    @Test
    void closingWaitsForTheDeletionOfUnusedFiles() throws InterruptedException {
        TestStore test = new TestStore(TestStore.Kind.MEMORY);
        test.put(new Version(key(1), 1, new byte[1]));
        test.store.flush();
        Store.Batch batch = test.store.batch();
        batch.clear(Span.ALL);
        batch.commit();
        test.store.flush();
        CompletableFuture<Void> deleting = new CompletableFuture<>();
        CompletableFuture<Void> disk = new CompletableFuture<>();
        test.folder().beforeEachDelete(() -> {
            deleting.complete(null);
            disk.join();
        });
        Thread tidier = Thread.ofPlatform().start(() -> test.runtime.runFor(Duration.ofSeconds(4)));
        deleting.join();

        Thread closer = Thread.ofPlatform().start(test::close);
        while (closer.isAlive() && closer.getState() != Thread.State.WAITING) {
            Thread.sleep(1);
        }
        boolean waited = closer.isAlive();
        disk.complete(null);
        closer.join();
        tidier.join();

        assertThat(waited).isTrue();
        assertThat(test.folder().list()).isEmpty();
    }
}
