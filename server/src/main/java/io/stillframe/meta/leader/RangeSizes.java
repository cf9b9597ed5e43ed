package io.stillframe.meta.leader;

import io.stillframe.meta.Setting;
import io.stillframe.meta.Settings;

/**
 * How large ranges are when no operator has said. The size is a setting, so it outlasts a leader that has yet to hear of
 * most ranges, and a restore inherits it before it cuts its slices. See {@code journal/many-replicas.md}.
 */
final class RangeSizes {
    /** Ranges are about 70% full, so this makes 7,000 to 14,000. */
    private static final long FULL_RANGES_MAX = 10_000;

    /** A larger range takes too long to move, so beyond 40 TB there are more of them. */
    private static final long AUTO_BYTES_MAX = 4L << 30;

    private static final int MERGED_BELOW_ONE_IN = 8;

    private RangeSizes() {}

    /** The settings for a cluster with this much data, or the same ones if they will do. The size never falls. */
    static Settings grownFor(long totalBytes, Settings settings) {
        long present = settings.get(Setting.RANGE_AUTO_SIZE);
        long bytes = present;
        while (bytes < AUTO_BYTES_MAX && totalBytes / bytes > FULL_RANGES_MAX) {
            bytes = Math.min(2 * bytes, AUTO_BYTES_MAX);
        }
        return bytes == present || settings.isSet(Setting.RANGE_MAX_SIZE)
                ? settings
                : settings.with(Setting.RANGE_AUTO_SIZE.name(), (bytes >> 20) + "MiB");
    }

    /** A merge may copy a range, so growth does not raise this. A large cluster's upgrade would otherwise move half its data. */
    static long mergedBelow(Settings settings) {
        return (settings.isSet(Setting.RANGE_MAX_SIZE) ? settings : Settings.DEFAULTS).get(Setting.RANGE_MAX_SIZE)
                / MERGED_BELOW_ONE_IN;
    }
}
