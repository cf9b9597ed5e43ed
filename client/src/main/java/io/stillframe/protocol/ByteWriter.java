package io.stillframe.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.RandomAccess;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Builds the binary form that {@link ByteReader} reads. */
public final class ByteWriter {
    // What follows a version's key and timestamp.
    public static final int DELETE = 0;
    public static final int VALUE = 1;
    public static final int VALUE_AND_DEADLINE = 2;

    static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int VARINT_BYTES_MAX = 10;

    private byte[] buffer;
    private int size;

    public ByteWriter(int expectedBytes) {
        buffer = new byte[expectedBytes];
    }

    public ByteWriter writeByte(int value) {
        reserve(1);
        buffer[size++] = (byte) value;
        return this;
    }

    public ByteWriter writeBoolean(boolean value) {
        return writeByte(value ? 1 : 0);
    }

    /** Eight bytes, most significant first. */
    public ByteWriter writeLong(long value) {
        reserve(Long.BYTES);
        LONGS.set(buffer, size, value);
        size += Long.BYTES;
        return this;
    }

    /** Seven bits a byte, least significant first: short for small numbers that are not negative. */
    public ByteWriter writeVarint(long value) {
        reserve(VARINT_BYTES_MAX);
        long rest = value;
        while ((rest & ~0x7fL) != 0) {
            buffer[size++] = (byte) (rest | 0x80);
            rest >>>= 7;
        }
        buffer[size++] = (byte) rest;
        return this;
    }

    public ByteWriter writeBytes(byte[] bytes) {
        return writeVarint(bytes.length).writeRaw(bytes, 0, bytes.length);
    }

    /** Part of an array as it is, with no length before it. */
    public ByteWriter writeRaw(byte[] bytes, int start, int length) {
        reserve(length);
        System.arraycopy(bytes, start, buffer, size, length);
        size += length;
        return this;
    }

    public ByteWriter writeNullableBytes(byte @Nullable [] bytes) {
        writeBoolean(bytes != null);
        return bytes == null ? this : writeBytes(bytes);
    }

    public ByteWriter writeString(String text) {
        return writeBytes(text.getBytes(StandardCharsets.UTF_8));
    }

    public ByteWriter writeKey(Key key) {
        return writeBytes(key.bytes());
    }

    public ByteWriter writeSpan(Span span) {
        return writeKey(span.start()).writeKey(span.end());
    }

    public ByteWriter writeVersion(Version version) {
        writeKey(version.key()).writeLong(version.timestamp());
        byte[] value = version.value();
        return value != null && version.hasDeadline()
                ? writeByte(VALUE_AND_DEADLINE).writeBytes(value).writeLong(version.expires())
                : writeNullableBytes(value);
    }

    public ByteWriter writeLifetime(Lifetime lifetime) {
        return writeByte(lifetime.kind().ordinal()).writeVarint(lifetime.amount());
    }

    public <T> ByteWriter writeList(Collection<T> items, BiConsumer<ByteWriter, T> writeItem) {
        writeVarint(items.size());
        if (items instanceof List<T> list && list instanceof RandomAccess) {
            // Lists of so many classes come here that the compiler cannot do away with an iterator.
            for (int i = 0; i < list.size(); i++) {
                writeItem.accept(this, list.get(i));
            }
        } else {
            items.forEach(item -> writeItem.accept(this, item));
        }
        return this;
    }

    public int size() {
        return size;
    }

    /** Starts with what was written, until the next write. */
    public byte[] array() {
        return buffer;
    }

    public byte[] toBytes() {
        return Arrays.copyOf(buffer, size);
    }

    /** Empties the writer and keeps its memory. */
    public void clear() {
        size = 0;
    }

    private void reserve(int bytes) {
        if (buffer.length - size < bytes) {
            buffer = Arrays.copyOf(buffer, Math.max(2 * buffer.length, size + bytes + 64));
        }
    }
}
