package io.stillframe.storage;

import static io.stillframe.storage.TestStore.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Version;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The collection of values whose deadlines have passed. */
class ExpiredValuesTest {
    private static final int KEYS = 2_000;

    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @EnumSource(TestStore.Kind.class)
    void theyGoWithoutAWriteOnceBothTheThresholdAndTheGuardAllowIt(TestStore.Kind kind) {
        try (TestStore subject = new TestStore(kind)) {
            List<Version> versions = IntStream.range(0, KEYS)
                    .mapToObj(number -> version(number, 10, number % 2 == 0 ? 50 : 90))
                    .toList();
            subject.put(versions);

            subject.collectThrough(50);
            assertThat(subject.rows()).isEqualTo(versions);

            subject.store.setExpiryGuard((_, _) -> true);
            subject.collectThrough(50);
            assertThat(subject.rows())
                    .isEqualTo(versions.stream()
                            .filter(version -> version.expires() == 90)
                            .toList());

            subject.collectThrough(90);
            assertThat(subject.rows()).isEmpty();
        }
    }

    /** The store's tiny segments make the older run too large to rewrite for so little. */
    @Test
    void oneAboveAnOlderValueLosesItsBytesAndStillHidesThat() {
        try (TestStore subject = new TestStore(TestStore.Kind.MEMORY)) {
            subject.store.setExpiryGuard((_, _) -> true);
            subject.put(IntStream.range(0, KEYS)
                    .mapToObj(number -> version(number, 10, Version.NEVER))
                    .toList());
            subject.collectThrough(10);
            subject.put(IntStream.range(0, KEYS / 20)
                    .mapToObj(number -> version(20 * number, 20, 30))
                    .toList());

            subject.collectThrough(30);

            assertThat(subject.rows()).contains(new Version(key(20), 20, new byte[0], 30));
            assertThat(subject.read(Selection.stateAt(30))).hasSize(KEYS - KEYS / 20);
        }
    }

    private Version version(int number, long timestamp, long expires) {
        return new Version(key(number), timestamp, TestStore.noise(random, 500), expires);
    }
}
