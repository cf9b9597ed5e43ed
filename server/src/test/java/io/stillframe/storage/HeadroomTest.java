package io.stillframe.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Key;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** RocksDB compacts without asking for room. */
class HeadroomTest {
    private static final Key ROW = Key.of("row");
    private static final int ROW_BYTES = 8 << 20;

    private final TestStore subject = new TestStore(TestStore.Kind.ROCKS);

    @BeforeEach
    void saveLargeRow() {
        save(ROW_BYTES);
    }

    @AfterEach
    void close() {
        subject.close();
    }

    @Test
    void itCoversACopyOfEveryTableFile() {
        assertThat(subject.store.headroomBytes()).isGreaterThan(ROW_BYTES);
    }

    @Test
    void outdatedRowsDoNotKeepADiskFull() {
        save(1);

        subject.store.setDiskSpace(-1, true);
        subject.runtime.runFor(Duration.ofSeconds(4));

        assertThat(subject.store.headroomBytes()).isLessThan(ROW_BYTES / 2);
    }

    private void save(int bytes) {
        Store.Batch batch = subject.store.batch();
        batch.putSystem(ROW, TestStore.noise(new SplittableRandom(1), bytes));
        batch.commit();
        subject.store.flush();
    }
}
