package io.stillframe.protocol;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one write made of one key. A null value is a delete.
 *
 * @param expires the timestamp of the value's deadline, or {@link #NEVER}. From then on the key is absent
 */
public record Version(Key key, long timestamp, byte @Nullable [] value, long expires) {
    public static final long NEVER = 0;

    private static final byte[] NO_BYTES = {};

    public Version(Key key, long timestamp, byte @Nullable [] value) {
        this(key, timestamp, value, NEVER);
    }

    /** Stands for a key with no retained version: a delete at timestamp 0. */
    public static Version absent(Key key) {
        return new Version(key, 0, null);
    }

    public boolean isLive() {
        return value != null;
    }

    public boolean hasDeadline() {
        return expires != NEVER;
    }

    /** Whether a value with this deadline, which may be {@link #NEVER}, is gone at the time. */
    public static boolean hasExpired(long expires, long time) {
        return expires != NEVER && expires <= time;
    }

    /** What a read finds at the time, if this is then the key's newest version. Expiry looks like a delete at the deadline. */
    public Version seenAt(long time) {
        return hasExpired(expires, time) ? new Version(key, Math.max(timestamp, expires), null) : this;
    }

    /** Whether the two have the same value and deadline. */
    public boolean hasSameContent(Version other) {
        return expires == other.expires && Arrays.equals(value, other.value);
    }

    /** The same with an empty value, for those who ask only whether and when a key was written. */
    public Version outline() {
        return value == null ? this : new Version(key, timestamp, NO_BYTES, expires);
    }

    /** Key and value bytes together. */
    public int logicalBytes() {
        return key.length() + (value == null ? 0 : value.length);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Version that
                && key.equals(that.key)
                && timestamp == that.timestamp
                && hasSameContent(that);
    }

    @Override
    public int hashCode() {
        return Objects.hash(key, timestamp);
    }
}
