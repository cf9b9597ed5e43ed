package io.stillframe.storage;

import static io.stillframe.storage.TestStore.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Version;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CheckpointTest {
    /** The log would have to replay it, and to read the keys of its conditional writes again. */
    @Test
    void aCrashDoesNotLoseAMemtableThatWasWrittenOutSecondsBefore() {
        ManualRuntime runtime = new ManualRuntime();
        MemoryDisk disk = new MemoryDisk();
        Version filling = new Version(key(1), 1, new byte[100_000]);
        try (Store store = disk.open(runtime, runtime)) {
            for (Version version : new Version[] {filling, new Version(key(2), 2, new byte[1])}) {
                Store.Batch batch = store.batch();
                batch.put(version);
                batch.commit();
            }

            runtime.runFor(Duration.ofSeconds(4));

            try (Store afterCrash = disk.copy().open(runtime, runtime)) {
                assertThat(afterCrash.latest(key(1))).isEqualTo(filling);
            }
        }
    }
}
