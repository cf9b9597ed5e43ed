package io.stillframe.mvcc;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.Arrays;

/**
 * A version that lies in someone else's array, for readers that would otherwise spend their time making objects. Its
 * owner changes it as it moves on.
 */
public final class VersionView {
    /** As a value's length. */
    public static final int DELETE = -1;

    /** An array for copies is used again only up to this size, so that one large value is not held for ever. */
    private static final int REUSED_BYTES_MAX = 64 << 10;

    public byte[] data = {};
    public int keyAt;
    public int keyLength;
    public int valueAt;
    public int valueLength = DELETE;
    private long timestamp;
    private long expires;
    private byte[] own = {};

    /** Shows a delete of this key at timestamp 0, until the rest is set. */
    public void setKey(byte[] array, int at, int length) {
        data = array;
        keyAt = at;
        keyLength = length;
        setRest(0, 0, DELETE, Version.NEVER);
    }

    /** The value lies in the key's array. */
    public void setRest(long newTimestamp, int at, int length, long newExpires) {
        timestamp = newTimestamp;
        expires = newExpires;
        valueAt = at;
        valueLength = length;
    }

    /** Takes a copy of another view's key. */
    public void copyKey(VersionView other) {
        holdKey(other, 0);
    }

    /** Takes a copy of all that another view shows. */
    public void copy(VersionView other) {
        int valueBytes = Math.max(0, other.valueLength);
        holdKey(other, valueBytes);
        System.arraycopy(other.data, other.valueAt, data, keyLength, valueBytes);
        setRest(other.timestamp, keyLength, other.valueLength, other.expires);
    }

    public long timestamp() {
        return timestamp;
    }

    /** See {@link Version#expires}. */
    public long expires() {
        return expires;
    }

    public boolean isLiveAt(long time) {
        return isLive() && !Version.hasExpired(expires, time);
    }

    public boolean isLive() {
        return valueLength != DELETE;
    }

    /** Key and value bytes together. */
    public int logicalBytes() {
        return keyLength + Math.max(0, valueLength);
    }

    public int compareKey(VersionView other) {
        return compareKey(other.data, other.keyAt, other.keyLength);
    }

    public int compareKey(Key key) {
        return compareKey(key.bytes(), 0, key.length());
    }

    public int compareKey(byte[] array, int at, int length) {
        return Arrays.compareUnsigned(data, keyAt, keyAt + keyLength, array, at, at + length);
    }

    public boolean isBeforeEndOf(Span span) {
        return span.end().isEmpty() || compareKey(span.end()) < 0;
    }

    public Key key() {
        return Key.of(Arrays.copyOfRange(data, keyAt, keyAt + keyLength));
    }

    public Version toVersion() {
        return new Version(
                key(), timestamp, isLive() ? Arrays.copyOfRange(data, valueAt, valueAt + valueLength) : null, expires);
    }

    private void holdKey(VersionView other, int roomAfter) {
        int bytes = other.keyLength + roomAfter;
        if (own.length < bytes || own.length > REUSED_BYTES_MAX) {
            own = new byte[bytes];
        }
        System.arraycopy(other.data, other.keyAt, own, 0, other.keyLength);
        setKey(own, 0, other.keyLength);
    }
}
