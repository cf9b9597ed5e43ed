package io.stillframe.protocol;

/** A test of one key. If any condition of a write fails, the write changes nothing. */
public sealed interface Condition {
    Key key();

    /** The key's live version has this timestamp; 0 means absent, deleted or expired. */
    record HasVersion(Key key, long timestamp) implements Condition {}

    /**
     * The key has no version, not even a delete, after this timestamp, and has not expired since. Pass the time at which it was read, as the
     * client's {@code Snapshot.unchanged()} does. For a key without a value, the condition also fails once the history since
     * then has expired. The timestamp of an absent key's version, 0, is refused: it does not say since when.
     */
    record UnchangedSince(Key key, long timestamp) implements Condition {}

    /** The key's integer, which is 0 if it is absent, is at least this before the write. It fails for any other value. */
    record AtLeast(Key key, long least) implements Condition {}
}
