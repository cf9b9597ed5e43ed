package io.stillframe.backup.export;

import io.stillframe.runtime.Loop;
import java.time.Duration;

/**
 * What a node has learnt of how fast a destination takes files. A slow upload cannot be told from a hung one by its
 * progress, since socket buffers swallow megabytes at once. So an attempt has a time limit, and each that passes it
 * doubles the limit and shrinks the next files. Any steady speed is then enough. The limit falls again once no attempt
 * has needed it for a while. See {@code journal/destinations.md}.
 */
final class UploadSpeed {
    static final Duration FIRST_TIMEOUT = Duration.ofSeconds(20);
    static final long FILE_BYTES_MAX = 8 << 20;

    private static final Duration TIMEOUT_MAX = Duration.ofMinutes(15);
    private static final Duration QUICK_FOR = Duration.ofSeconds(30);
    private static final long FILE_BYTES_MIN = 128 << 10;

    private final Loop loop;
    private long slowAtNanos;
    private Duration timeout = FIRST_TIMEOUT;
    private long fileBytes = FILE_BYTES_MAX;

    UploadSpeed(Loop loop) {
        this.loop = loop;
    }

    Duration timeout() {
        return timeout;
    }

    /** A size that is stored soon enough to keep the checkpoints coming. */
    long fileBytes() {
        return fileBytes;
    }

    void onStored(long bytes, Duration took) {
        if (took.multipliedBy(2).compareTo(FIRST_TIMEOUT) > 0) {
            slowAtNanos = loop.nanoTime();
        } else if (loop.nanoTime() - slowAtNanos > QUICK_FOR.toNanos()) {
            timeout = FIRST_TIMEOUT;
        }
        if (took.compareTo(Batch.AGE_MAX) > 0) {
            shrinkTo(bytes * Batch.AGE_MAX.toMillis() / took.toMillis());
        } else if (took.multipliedBy(2).compareTo(Batch.AGE_MAX) < 0) {
            fileBytes = Math.min(2 * fileBytes, FILE_BYTES_MAX);
        }
    }

    /** Hearing of several attempts with the same limit, or of one again, changes nothing more. */
    void onOverdue(long bytes, Duration limit) {
        slowAtNanos = loop.nanoTime();
        timeout = Duration.ofNanos(Math.clamp(2 * limit.toNanos(), timeout.toNanos(), TIMEOUT_MAX.toNanos()));
        shrinkTo(bytes * Batch.AGE_MAX.toMillis() / limit.toMillis());
    }

    private void shrinkTo(long bytes) {
        fileBytes = Math.clamp(bytes, FILE_BYTES_MIN, fileBytes);
    }
}
