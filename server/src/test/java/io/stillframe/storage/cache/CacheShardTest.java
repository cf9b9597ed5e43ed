package io.stillframe.storage.cache;

import static io.stillframe.storage.TestStore.key;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Version;
import io.stillframe.storage.row.Row;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CacheShardTest {
    private final List<MemorySegment> memory = new ArrayList<>();
    private final long hash = Row.hash(key(0));

    static List<Version> versions() {
        return List.of(
                new Version(key(0), 1, new byte[10]),
                new Version(key(0), 1, new byte[10], 99),
                new Version(key(0), 1, null));
    }

    @ParameterizedTest
    @MethodSource("versions")
    void anEntryWithAFlippedBitIsNeverServedAndIsCachedAgain(Version stored) {
        for (int bit = 0; bit < 64 * Byte.SIZE; bit++) {
            CacheShard shard = new CacheShard(4096, this::allocate);
            shard.fill(stored, hash, shard.ticket());
            MemorySegment ring = memory.getLast();
            ring.set(JAVA_BYTE, bit / 8, (byte) (ring.get(JAVA_BYTE, bit / 8) ^ (1 << (bit % 8))));

            assertThat(shard.get(key(0), hash)).as("bit %d", bit).isIn(null, stored);
            shard.fill(stored, hash, shard.ticket());
            assertThat(shard.get(key(0), hash)).as("bit %d", bit).isEqualTo(stored);
        }
    }

    private MemorySegment allocate(long bytes) {
        memory.add(Arena.ofAuto().allocate(bytes, Long.BYTES));
        return memory.getLast();
    }
}
