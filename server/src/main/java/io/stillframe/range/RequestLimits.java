package io.stillframe.range;

/**
 * The most memory that each kind of unanswered request may hold on a node. Any more are refused as OVERLOADED.
 *
 * @param loadBytes rows that a restore is writing
 * @param waitingReadBytes reads that wait for their range
 * @param queuedReadBytes reads that wait for the store
 */
public record RequestLimits(long writeBytes, long loadBytes, long waitingReadBytes, long queuedReadBytes) {
    public static final RequestLimits DEFAULT = new RequestLimits(24 << 20, 8 << 20, 8 << 20, 16 << 20);
}
