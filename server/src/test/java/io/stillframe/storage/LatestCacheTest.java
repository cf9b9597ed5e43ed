package io.stillframe.storage;

import static io.stillframe.storage.TestStore.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Version;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LatestCacheTest {
    private final Engine engine = new MemoryEngine(MemoryEngine.State.EMPTY);
    private final LatestCache cache = new LatestCache(64 << 10, engine::sequence);
    private final Version old = new Version(key(0), 1, new byte[100]);
    private final Version fresh = new Version(key(0), 2, new byte[200]);

    @Test
    void aKeyThatWasReadStaysCachedThroughItsWrites() {
        fill(old);
        cache.commit(engine.writes(), Map.of(key(0), fresh), false);

        assertThat(cache.get(key(0))).isEqualTo(fresh);
    }

    @Test
    void aReadOvertakenByACommitIsNotCached() {
        long ticket = cache.ticket(key(0));
        cache.commit(engine.writes(), Map.of(key(0), fresh), false);
        cache.fill(old, ticket);

        assertThat(cache.get(key(0))).isNull();
    }

    @Test
    void aReadOvertakenByAClearIsNotCached() {
        long ticket = cache.ticket(key(0));
        cache.commit(engine.writes(), Map.of(), true);
        cache.fill(old, ticket);

        assertThat(cache.get(key(0))).isNull();
    }

    @Test
    void aValueTooLargeToCacheStillReplacesTheOldOne() {
        fill(old);
        cache.commit(engine.writes(), Map.of(key(0), new Version(key(0), 2, new byte[1 << 20])), false);

        assertThat(cache.get(key(0))).isNull();
    }

    @Test
    void aHotKeyOutlivesAStreamOfColdOnesThatFarExceedsTheCache() {
        fill(old);
        for (int number = 1; number < 10_000; number++) {
            fill(new Version(key(number), 1, new byte[300]));
            assertThat(cache.get(key(0))).isEqualTo(old);
        }
        assertThat(IntStream.range(1, 10_000)
                        .filter(number -> cache.get(key(number)) != null)
                        .count())
                .isBetween(100L, (64L << 10) / 300);
    }

    private void fill(Version version) {
        cache.fill(version, cache.ticket(version.key()));
    }
}
