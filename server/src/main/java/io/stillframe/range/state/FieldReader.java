package io.stillframe.range.state;

import static io.stillframe.protocol.ByteReader.malformed;
import static io.stillframe.range.state.FieldWriter.BYTES;
import static io.stillframe.range.state.FieldWriter.FIXED;
import static io.stillframe.range.state.FieldWriter.VARINT;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.Key;

/** Reads what {@link FieldWriter} wrote. After each {@link #next}, the caller takes the field's value or skips it. */
final class FieldReader {
    private final ByteReader in;
    private final int end;
    private int header;

    private FieldReader(ByteReader in, int end) {
        this.in = in;
        this.end = end;
    }

    /** The fields from this offset to the end. */
    static FieldReader of(byte[] bytes, int offset) {
        ByteReader in = new ByteReader(bytes);
        in.skip(offset);
        return new FieldReader(in, bytes.length);
    }

    /** The fields behind a length, which are not copied. */
    static FieldReader ofSized(ByteReader in) {
        int length = in.readInt();
        return new FieldReader(in, in.copy().skip(length) + length);
    }

    /** A single field, with other bytes behind it. */
    static FieldReader ofOne(ByteReader in) {
        FieldReader one = new FieldReader(in, Integer.MAX_VALUE);
        one.next();
        return one;
    }

    boolean next() {
        int position = in.skip(0);
        if (position > end) {
            throw malformed("a field ends after its record");
        }
        if (position == end) {
            return false;
        }
        header = in.readInt();
        return true;
    }

    int number() {
        return header >>> FieldWriter.NUMBER_SHIFT;
    }

    long varint() {
        return expect(VARINT).readVarint();
    }

    /** A varint that must fit an int and not be negative. */
    int count() {
        return expect(VARINT).readInt();
    }

    boolean flag() {
        return varint() != 0;
    }

    long fixed() {
        return expect(FIXED).readLong();
    }

    byte[] bytes() {
        return expect(BYTES).readBytes();
    }

    Key key() {
        return Key.of(bytes());
    }

    /** The fields inside this one. They must all be read before this reader goes on. */
    FieldReader fields() {
        int length = expect(BYTES).readInt();
        int start = in.skip(0);
        if (length > end - start) {
            throw malformed("a field ends after its record");
        }
        return new FieldReader(in, start + length);
    }

    /** For a field that this release does not know. It throws unless the writer marked the field as skippable. */
    void skip() {
        if ((header & FieldWriter.MAY_SKIP) == 0) {
            throw malformed("unknown field " + number() + ", which a newer Stillframe wrote; upgrade this node");
        }
        switch (header & FieldWriter.TYPE_MASK) {
            case VARINT -> in.readVarint();
            case FIXED -> in.skip(Long.BYTES);
            case BYTES -> in.skip(in.readInt());
            default -> throw malformed("a field is of unknown type");
        }
    }

    private ByteReader expect(int type) {
        if ((header & FieldWriter.TYPE_MASK) != type) {
            throw malformed("field " + number() + " has the wrong type");
        }
        return in;
    }
}
