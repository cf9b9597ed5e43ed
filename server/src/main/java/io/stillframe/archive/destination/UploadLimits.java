package io.stillframe.archive.destination;

import java.time.Duration;

/**
 * How to send one file.
 *
 * @param bytesPerSecond the rate to spread it out to, if a burst could delay the node's own disk or its links to peers
 * @param timeout when to give the attempt up, if the destination's calls can be ended at all
 */
public record UploadLimits(long bytesPerSecond, Duration timeout) {
    private static final Duration TIMEOUT_MIN = Duration.ofMinutes(2);
    private static final long SLOWEST_BYTES_PER_SECOND = 16 << 10;

    /** For a caller that knows nothing of the destination's speed. */
    public static UploadLimits patient(long bytes) {
        return new UploadLimits(Long.MAX_VALUE, TIMEOUT_MIN.plusSeconds(bytes / SLOWEST_BYTES_PER_SECOND));
    }
}
