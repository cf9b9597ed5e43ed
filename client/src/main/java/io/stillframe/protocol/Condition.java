package io.stillframe.protocol;

/** A test of one key. If any condition of a write fails, the write changes nothing. */
public sealed interface Condition {
    Key key();

    /** The key's live version has this timestamp; 0 means absent or deleted. */
    record HasVersion(Key key, long timestamp) implements Condition {}

    /**
     * The key has no version, not even a delete, after this timestamp. For a key that has no value, pass a time as of
     * which it was read: the condition then also fails once the history since then has expired. With 0 it sees only the
     * history that is retained.
     */
    record UnchangedSince(Key key, long timestamp) implements Condition {}
}
