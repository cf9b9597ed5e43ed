package io.stillframe.range.hold;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.TryId;
import org.jspecify.annotations.Nullable;

/** One try's claim on one key, from its prepare until it is aborted or its version is written. */
public final class Hold {
    private static final int OVERHEAD_BYTES = 512;

    public final TryId id;
    public final Key anchor;
    public final Key key;
    public final KeyUse use;

    /** What a writer sets, or null for a delete. */
    public final byte @Nullable [] value;

    /** Its first floor. */
    public final long preparedAt;

    long floor;
    boolean committed;

    public Hold(TryId id, Key anchor, Key key, KeyUse use, byte @Nullable [] value, long preparedAt) {
        this.id = id;
        this.anchor = anchor;
        this.key = key;
        this.use = use;
        this.value = value;
        this.preparedAt = preparedAt;
        this.floor = preparedAt;
    }

    /** An increment that has committed at this timestamp without a prepare, and waits only for earlier ones. */
    public static Hold joining(TryId id, Key key, KeyUse use, long commit) {
        return new Hold(id, key, key, use, null, commit - 1).resumedAt(commit - 1, true);
    }

    /** For one that is not among the {@link Holds} yet. */
    public Hold resumedAt(long savedFloor, boolean hasCommitted) {
        floor = savedFloor;
        committed = hasCommitted;
        return this;
    }

    /** Its try commits above this, if at all. Once it has committed, its timestamp is the next one. */
    public long floor() {
        return floor;
    }

    public boolean isCommitted() {
        return committed;
    }

    long heapBytes() {
        return (long) OVERHEAD_BYTES + key.length() + anchor.length() + (value == null ? 0 : value.length);
    }
}
