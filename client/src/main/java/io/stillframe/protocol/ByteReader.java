package io.stillframe.protocol;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads what {@link ByteWriter} wrote. Malformed input throws {@link StillframeException} and allocates little. */
public final class ByteReader {
    private static final int PRESIZED_ITEMS_MAX = 64;

    private final byte[] buffer;
    private final int end;
    private int position;
    private int listItemsMax = Integer.MAX_VALUE;

    public ByteReader(byte[] bytes) {
        this(bytes, bytes.length);
    }

    /** Reads only the first bytes. */
    public ByteReader(byte[] bytes, int length) {
        buffer = bytes;
        end = length;
    }

    /** From now on a longer list fails with TOOLARGE before any of it is read. */
    public ByteReader limitLists(int itemsMax) {
        listItemsMax = itemsMax;
        return this;
    }

    /** A reader at the same position, for looking ahead. */
    public ByteReader copy() {
        ByteReader copy = new ByteReader(buffer, end);
        copy.position = position;
        return copy;
    }

    public static StillframeException malformed(String what) {
        return new StillframeException(ErrorCode.ERR, "malformed message: " + what);
    }

    public boolean hasMore() {
        return position < end;
    }

    public int readByte() {
        return buffer[skip(1)] & 0xff;
    }

    public boolean readBoolean() {
        return readByte() != 0;
    }

    public long readLong() {
        return (long) ByteWriter.LONGS.get(buffer, skip(Long.BYTES));
    }

    public long readVarint() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int next = readByte();
            value |= (long) (next & 0x7f) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw malformed("a number is too long");
    }

    /** A varint that must fit an int and not be negative. */
    public int readInt() {
        long value = readVarint();
        if (value < 0 || value > Integer.MAX_VALUE) {
            throw malformed("a number is out of range");
        }
        return (int) value;
    }

    /** The constant whose ordinal is the next byte. */
    public <E extends Enum<E>> E readEnum(E[] constants) {
        int ordinal = readByte();
        if (ordinal >= constants.length) {
            throw malformed("unknown constant " + ordinal);
        }
        return constants[ordinal];
    }

    public byte[] readBytes() {
        int length = readInt();
        int start = skip(length);
        return Arrays.copyOfRange(buffer, start, start + length);
    }

    public byte @Nullable [] readNullableBytes() {
        return readBoolean() ? readBytes() : null;
    }

    /** Passes over bytes, and returns where in the array they start. */
    public int skip(int bytes) {
        require(bytes);
        position += bytes;
        return position - bytes;
    }

    /** All that is left, not copied. */
    public ByteBuffer readRest() {
        int length = end - position;
        return ByteBuffer.wrap(buffer).slice(skip(length), length);
    }

    public String readString() {
        return new String(readBytes(), StandardCharsets.UTF_8);
    }

    public Key readKey() {
        return Key.of(readBytes());
    }

    public Span readSpan() {
        return new Span(readKey(), readKey());
    }

    public Lifetime readLifetime() {
        return new Lifetime(readEnum(Lifetime.Kind.values()), readVarint());
    }

    public Version readVersion() {
        Key key = readKey();
        long timestamp = readLong();
        return switch (readByte()) {
            case ByteWriter.DELETE -> new Version(key, timestamp, null);
            case ByteWriter.VALUE -> new Version(key, timestamp, readBytes());
            case ByteWriter.VALUE_AND_DEADLINE -> new Version(key, timestamp, readBytes(), readLong());
            default -> throw malformed("unknown kind of version");
        };
    }

    public <T> List<T> readList(Function<ByteReader, T> readItem) {
        return readList(Integer.MAX_VALUE, readItem);
    }

    /** For items that take far more memory than the one byte that may stand for them. */
    public <T> List<T> readList(int countMax, Function<ByteReader, T> readItem) {
        int count = readInt();
        if (count > countMax) {
            throw malformed("a list has more than " + countMax + " items");
        }
        require(count);
        if (count > listItemsMax) {
            throw new StillframeException(ErrorCode.TOOLARGE, "a list has more than " + listItemsMax + " items");
        }
        if (count <= 1) {
            return count == 0 ? List.of() : List.of(readItem.apply(this));
        }
        List<T> items = new ArrayList<>(Math.min(count, PRESIZED_ITEMS_MAX));
        for (int i = 0; i < count; i++) {
            items.add(readItem.apply(this));
        }
        return items;
    }

    private void require(int bytes) {
        if (end - position < bytes) {
            throw malformed("it ends early");
        }
    }
}
