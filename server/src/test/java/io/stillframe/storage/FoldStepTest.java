package io.stillframe.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Version;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FoldStepTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 32})
    void aStepFoldsEveryKeyEvenIfItCountsReplacedVersionsFromASample(int stride) {
        Engine engine = new MemoryEngine(MemoryEngine.State.EMPTY);
        Bucket bucket = new Bucket(1, 2, 2);
        Engine.Writes writes = engine.writes();
        for (int number = 0; number < 100; number++) {
            Version version = new Version(TestStore.key(number), 2, new byte[1]);
            Rows.putInLog(writes, bucket.id(), Rows.of(version.key()), version);
            if (number >= 32) {
                Rows.putInBase(writes, Rows.of(version.key()), 1, new byte[1]);
            }
        }
        writes.commit();

        Buckets.Fold fold = new Buckets.Fold(bucket, Buckets.rowsOf(bucket).start());
        FoldStep step = FoldStep.read(engine.live(), new LatestCache(1024, engine::sequence), fold, stride);

        assertThat(step.survivors()).hasSize(100);
        assertThat(step.dropped()).isEqualTo(68);
    }
}
