package io.stillframe.protocol;

import java.time.Duration;

/** Sizes and times that clients and nodes agree on. */
public final class Limits {
    public static final int KEY_BYTES_MAX = 8 << 10;
    public static final int VALUE_BYTES_MAX = 4 << 20;
    public static final int REQUEST_BYTES_MAX = 16 << 20;

    /** Larger requests have queues and memory of their own, so that a flood of them does not delay small ones. */
    public static final int SMALL_REQUEST_BYTES_MAX = 16 << 10;

    /** A request that names more keys than this is large: it is handled away from the threads that others share. */
    public static final int ORDINARY_KEYS_MAX = 4096;

    /** The most conditions and steps in a write whose keys are of several groups. */
    public static final int TRANSACTION_KEYS_MAX = ORDINARY_KEYS_MAX;

    public static final int TRANSACTION_BYTES_MAX = 4 << 20;
    public static final int TRANSACTION_SCANS_MAX = 256;

    /** Room for the largest request together with the headers that replication adds. */
    public static final int FRAME_BYTES_MAX = 24 << 20;

    /** How long after it was issued a write may still be applied, and so how long its outcome is remembered. */
    public static final long RETRY_WINDOW_NANOS = Duration.ofSeconds(30).toNanos();

    /** A timestamp further ahead of a node's clock than this is refused as being in the future. */
    public static final long CLOCK_ALLOWANCE_NANOS = Duration.ofMillis(500).toNanos();

    /** A client reckons cluster time this much too slowly, so that it never gains on it. */
    public static final long CLIENT_CLOCK_LOSES_ONE_IN = 500;

    private Limits() {}
}
