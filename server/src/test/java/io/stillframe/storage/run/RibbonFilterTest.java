package io.stillframe.storage.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.storage.row.Bytes;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RibbonFilterTest {
    private static final int PROBES = 200_000;

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void itNeverMissesAKeyAtAnySizeOrLength() {
        for (int keys = 1; keys < 3000; keys += 1 + keys / 20) {
            long[] hashes = random.longs(keys).toArray();
            hashes[keys / 2] = hashes[0];
            byte[] filter = filterOf(hashes, 1 + keys % RibbonFilter.COLUMNS);

            assertThat(LongStream.of(hashes).allMatch(probeOf(filter))).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 8, 10})
    void eachColumnHalvesItsMistakesAndCostsLittleMoreThanABitForEachKey(int columns) {
        byte[] filter = filterOf(random.longs(2048).toArray(), columns);

        long mistakes = random.longs(PROBES).filter(probeOf(filter)).count();

        assertThat(mistakes).isLessThan((PROBES >> columns) * 5L / 4);
        assertThat(filter.length * 8.0 / 2048 / columns).isLessThan(1.13);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 6, 10})
    void aBitThatFlipsInMemoryHidesNoKey(int columns) {
        long[] hashes = random.longs(512).toArray();
        byte[] filter = filterOf(hashes, columns);
        LongPredicate mayHold = probeOf(filter);

        for (int bit = 0; bit < filter.length * Byte.SIZE; bit++) {
            filter[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            assertThat(LongStream.of(hashes).filter(mayHold.negate())).isEmpty();
            filter[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
        }
    }

    private static LongPredicate probeOf(byte[] filter) {
        int header = RibbonFilter.header(filter, 0);
        int checksum = RibbonFilter.checksum(filter, 0);
        return hash -> RibbonFilter.mayHold(filter, 0, header, checksum, hash);
    }

    private static byte[] filterOf(long[] hashes, int columns) {
        Bytes out = new Bytes();
        RibbonFilter.write(hashes, hashes.length, out);
        return Arrays.copyOf(out.array(), RibbonFilter.end(out.array(), 0, columns));
    }
}
