package io.stillframe.protocol;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Bytes in unsigned order. The array is shared, not copied, so nobody may change it. */
public final class Key implements Comparable<Key> {
    /** Sorts before every real key. As the end of a {@link Span} it means "no end". */
    public static final Key EMPTY = new Key(new byte[0]);

    private final byte[] bytes;
    private int hash;

    private Key(byte[] bytes) {
        this.bytes = bytes;
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static Key of(byte[] bytes) {
        return new Key(bytes);
    }

    public static Key of(String text) {
        return new Key(text.getBytes(StandardCharsets.UTF_8));
    }

    @JsonValue
    public byte[] bytes() {
        return bytes;
    }

    public int length() {
        return bytes.length;
    }

    public boolean isEmpty() {
        return bytes.length == 0;
    }

    /** The smallest key after this one. */
    public Key next() {
        return new Key(Arrays.copyOf(bytes, bytes.length + 1));
    }

    /** The leading {@code {tag}} if there is one, else this key. No range boundary falls inside a group. */
    public Key group() {
        int length = groupLength();
        return length == bytes.length ? this : new Key(Arrays.copyOf(bytes, length));
    }

    public boolean isInGroupOf(Key other) {
        return Arrays.equals(bytes, 0, groupLength(), other.bytes, 0, other.groupLength());
    }

    private int groupLength() {
        if (bytes.length > 0 && bytes[0] == '{') {
            for (int i = 1; i < bytes.length; i++) {
                if (bytes[i] == '}') {
                    return i + 1;
                }
            }
        }
        return bytes.length;
    }

    public boolean isBefore(Key other) {
        return compareTo(other) < 0;
    }

    @Override
    public int compareTo(Key other) {
        return Arrays.compareUnsigned(bytes, other.bytes);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Key key && Arrays.equals(bytes, key.bytes);
    }

    @Override
    public int hashCode() {
        if (hash == 0) {
            hash = Arrays.hashCode(bytes);
        }
        return hash;
    }

    /** See {@link Printable}. */
    @Override
    public String toString() {
        return Printable.text(bytes);
    }
}
