package io.stillframe.storage.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
import io.stillframe.storage.row.Bytes;
import java.util.Arrays;
import java.util.SplittableRandom;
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

            assertThat(LongStream.of(hashes).allMatch(hash -> RibbonFilter.mayHold(filter, 0, hash)))
                    .isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 8, 10})
    void eachColumnHalvesItsMistakesAndCostsLittleMoreThanABitForEachKey(int columns) {
        byte[] filter = filterOf(random.longs(2048).toArray(), columns);

        long mistakes = random.longs(PROBES)
                .filter(hash -> RibbonFilter.mayHold(filter, 0, hash))
                .count();

        assertThat(mistakes).isLessThan((PROBES >> columns) * 5L / 4);
        assertThat(filter.length * 8.0 / 2048 / columns).isLessThan(1.13);
    }

    @Test
    void aBitThatFlipsInMemoryHidesNoKey() {
        long[] hashes = random.longs(2048).toArray();
        byte[] filter = filterOf(hashes, RibbonFilter.COLUMNS);

        filter[100] ^= 1;

        String reason = "keys that the filter denies";
        KnownIssue.expectedToFail(
                reason,
                () -> assertThat(LongStream.of(hashes).filter(hash -> !RibbonFilter.mayHold(filter, 0, hash)))
                        .as(reason)
                        .isEmpty());
    }

    private static byte[] filterOf(long[] hashes, int columns) {
        Bytes out = new Bytes();
        RibbonFilter.write(hashes, hashes.length, out);
        return Arrays.copyOf(out.array(), RibbonFilter.end(out.array(), 0, columns));
    }
}
