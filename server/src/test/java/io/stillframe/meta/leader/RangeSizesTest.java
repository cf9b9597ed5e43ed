package io.stillframe.meta.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.meta.Setting;
import io.stillframe.meta.Settings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RangeSizesTest {
    private static final long TB = 1_000_000_000_000L;

    @ParameterizedTest
    @CsvSource({"0, 512", "5, 512", "6, 1024", "20, 2048", "40, 4096", "4000, 4096"})
    void theSizeGrowsWithTheData(long terabytes, long mebibytes) {
        assertThat(RangeSizes.grownFor(terabytes * TB, Settings.DEFAULTS).get(Setting.RANGE_MAX_SIZE))
                .isEqualTo(mebibytes << 20);
    }

    @Test
    void aLeaderThatHasHeardOfFewRangesKeepsTheSize() {
        Settings grown = RangeSizes.grownFor(40 * TB, Settings.DEFAULTS);

        assertThat(RangeSizes.grownFor(0, grown)).isEqualTo(grown);
    }

    @Test
    void anExplicitSizeWinsBeforeAndAfterGrowth() {
        Settings set = Settings.DEFAULTS.with("range.max-size", "512MiB");
        Settings setLater = RangeSizes.grownFor(40 * TB, Settings.DEFAULTS).with("range.max-size", "1GiB");

        assertThat(RangeSizes.grownFor(40 * TB, set)).isEqualTo(set);
        assertThat(setLater.get(Setting.RANGE_MAX_SIZE)).isEqualTo(1L << 30);
        assertThat(RangeSizes.mergedBelow(setLater)).isEqualTo(128L << 20);
    }

    @Test
    void growthMergesNothing() {
        assertThat(RangeSizes.mergedBelow(RangeSizes.grownFor(40 * TB, Settings.DEFAULTS)))
                .isEqualTo(64L << 20);
    }
}
