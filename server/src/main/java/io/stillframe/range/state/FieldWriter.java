package io.stillframe.range.state;

import io.stillframe.protocol.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Writes a record as numbered fields, which {@link FieldReader} reads.
 *
 * <p>A field starts with a varint: its number, shifted left by three bits, then one bit that is set if it may be
 * skipped, and two bits for its type. The type gives its length: a varint, eight bytes, or a varint and so many bytes.
 * A number that is 0 is left out.
 */
final class FieldWriter {
    static final int VARINT = 0;
    static final int FIXED = 1;
    static final int BYTES = 2;
    static final int TYPE_MASK = 3;
    static final int MAY_SKIP = 4;
    static final int NUMBER_SHIFT = 3;

    private final ByteWriter out;

    FieldWriter(ByteWriter out) {
        this.out = out;
    }

    /**
     * Marks a field that a reader who does not know it may pass over. Such a field must change nothing that an entry does,
     * or two releases would apply it differently. A reader refuses any other unknown field.
     */
    static int skippable(int number) {
        return -number;
    }

    FieldWriter varint(int number, long value) {
        if (value != 0) {
            header(number, VARINT).writeVarint(value);
        }
        return this;
    }

    /** A varint that is written even if it is 0: one of a list, or one whose absence means something else. */
    FieldWriter item(int number, long value) {
        header(number, VARINT).writeVarint(value);
        return this;
    }

    FieldWriter flag(int number, boolean value) {
        return varint(number, value ? 1 : 0);
    }

    /** For timestamps, hashes and random ids, which a varint would make longer. */
    FieldWriter fixed(int number, long value) {
        if (value != 0) {
            header(number, FIXED).writeLong(value);
        }
        return this;
    }

    FieldWriter bytes(int number, byte[] value) {
        header(number, BYTES).writeBytes(value);
        return this;
    }

    FieldWriter nullableBytes(int number, byte @Nullable [] value) {
        return value == null ? this : bytes(number, value);
    }

    /** Starts a field that holds the fields written until {@link #end} is called with the result. */
    int begin(int number) {
        return header(number, BYTES).writeByte(0).size();
    }

    void end(int start) {
        int length = out.size() - start;
        if (length < 0x80) {
            out.array()[start - 1] = (byte) length;
        } else {
            widenLength(start, length);
        }
    }

    private void widenLength(int start, int length) {
        int extraBytes = (Integer.SIZE - 1 - Integer.numberOfLeadingZeros(length)) / 7;
        for (int i = 0; i < extraBytes; i++) {
            out.writeByte(0);
        }
        System.arraycopy(out.array(), start, out.array(), start + extraBytes, length);
        for (int i = 0; i <= extraBytes; i++) {
            out.array()[start - 1 + i] = (byte) (((length >>> (7 * i)) & 0x7f) | (i < extraBytes ? 0x80 : 0));
        }
    }

    private ByteWriter header(int number, int type) {
        int header = (Math.abs(number) << NUMBER_SHIFT) | (number < 0 ? MAY_SKIP : 0) | type;
        return header < 0x80 ? out.writeByte(header) : out.writeVarint(header);
    }
}
