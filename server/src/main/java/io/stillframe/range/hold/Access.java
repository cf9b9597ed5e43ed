package io.stillframe.range.hold;

/** What a write needs of a key. */
public enum Access {
    /** That it stays as it is. */
    READ,
    /** To add to its integer, which may have to be above a bound. */
    ADD,
    /** To have it alone. */
    WRITE;

    public boolean sharesWith(Access other) {
        return this == other && this != WRITE;
    }
}
