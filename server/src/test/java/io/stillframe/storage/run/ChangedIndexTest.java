package io.stillframe.storage.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.mvcc.Cursor;
import io.stillframe.protocol.Key;
import io.stillframe.storage.row.Bytes;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A bit that flips in what leads a lookup to its block hides no key. {@link RibbonFilterTest} covers the runs' filters. */
class ChangedIndexTest {
    @Test
    void aFilterOfRecentKeysDeniesNoKeyAlsoAfterMoreAreAdded() {
        for (int bit = 0; bit < Long.SIZE; bit++) {
            long[] hashes = new SplittableRandom(bit).longs(6).toArray();
            RecentKeys keys = new RecentKeys(0);
            keys.begin(0);
            LongStream.of(hashes).limit(4).forEach(keys::add);

            keys.view().filters()[0][0] ^= 1L << bit;
            LongStream.of(hashes).skip(4).forEach(keys::add);

            assertThat(LongStream.of(hashes)).allMatch(hash -> (keys.view().holding(hash) & 1) != 0);
        }
    }

    @Test
    void aSoundOneStillDeniesMostOtherKeys() {
        SplittableRandom random = new SplittableRandom(1);
        RecentKeys keys = new RecentKeys(32_000);
        keys.begin(0);
        random.longs(5_000).forEach(keys::add);

        assertThat(random.longs(100_000)
                        .filter(hash -> (keys.view().holding(hash) & 1) != 0)
                        .count())
                .isLessThan(1_500);
    }

    @Test
    void aChangedSeparatorLeadsToNoOtherBlock() {
        Bytes out = new Bytes();
        Separators.write(
                Stream.of("a", "m", "t")
                        .map(key -> new Separators.Separator(Key.of(key).bytes(), 0, 0, 0))
                        .toList(),
                out);
        int separatorBytes = out.size();
        Stream.of(0, 100, 200, 300).forEach(out::appendInt);
        RibbonFilter.write(new long[] {1}, 1, out);
        Segment segment = new Segment(new Segment.Summary(1, 300, 1, 1, 0, 0, 0), null);
        IndexPage page = IndexPage.of(Arrays.copyOf(out.array(), out.size()), RibbonFilter.COLUMNS, segment, 0);
        Cursor position = new Cursor(Key.of("n"), 1);
        assertThat(page.blockOf(position)).isEqualTo(1);

        for (int bit = 0; bit < separatorBytes * Byte.SIZE; bit++) {
            page.bytes[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            assertThatThrownBy(() -> page.blockOf(position)).hasMessageContaining("this machine's memory");
            page.bytes[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
        }
    }
}
