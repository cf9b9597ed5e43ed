package io.stillframe.storage;

import static io.stillframe.storage.TestStore.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.storage.TestStore.Kind;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SpanSizesTest {
    @ParameterizedTest
    @EnumSource
    void sizesAndMiddlesAreAboutRightBeforeAndAfterAFoldHoweverWellItCompresses(Kind kind) {
        try (TestStore subject = new TestStore(kind)) {
            subject.put(IntStream.range(0, 8000)
                    .mapToObj(number -> new Version(key(number), 1, new byte[250]))
                    .toList());
            // Memory tables are only sampled, so only flushed data can be held to close bounds.
            assertThat(subject.store.estimateBytes(Span.ALL)).isPositive();
            assertThat(subject.store.middleKey(Span.ALL)).isBetween(key(1), key(7999));
            subject.store.flush();
            assertAboutRight(subject.store);
            subject.collectThrough(1);
            subject.store.flush();
            assertAboutRight(subject.store);
        }
    }

    @ParameterizedTest
    @EnumSource
    void oneKeyCannotBeDividedButTwoCan(Kind kind) {
        try (TestStore subject = new TestStore(kind)) {
            assertThat(subject.store.middleKey(Span.ALL)).isNull();
            subject.put(new Version(key(1), 1, new byte[100_000]));
            assertThat(subject.store.middleKey(Span.ALL)).isNull();
            subject.put(new Version(key(1).next(), 1, new byte[1]));
            assertThat(subject.store.middleKey(Span.ALL)).isEqualTo(key(1).next());
        }
    }

    private static void assertAboutRight(Store store) {
        Span span = new Span(key(2000), key(6000));
        assertThat(store.estimateBytes(span)).isBetween(900_000L, 1_400_000L);
        assertThat(store.middleKey(span)).isBetween(key(3700), key(4300));
    }
}
