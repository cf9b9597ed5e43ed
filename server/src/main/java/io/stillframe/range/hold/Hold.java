package io.stillframe.range.hold;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Lifetime;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.TryId;
import org.jspecify.annotations.Nullable;

/** One try's claim on one key or span, from its prepare until it is aborted or its version is written. */
public final class Hold {
    private static final int OVERHEAD_BYTES = 512;

    public final TryId id;
    public final Key anchor;
    public final Key key;
    public final KeyUse use;

    /** If present, it keeps writes out of this span, which starts at its key. */
    public final @Nullable Span span;

    /** What a writer sets, or null for a delete. */
    public final byte @Nullable [] value;

    /** That of the value. It may count from the commit. */
    public final Lifetime lifetime;

    /** Its first floor. */
    public final long preparedAt;

    long floor;
    boolean committed;

    public Hold(
            TryId id, Key anchor, Key key, KeyUse use, byte @Nullable [] value, Lifetime lifetime, long preparedAt) {
        this(id, anchor, key, null, use, value, lifetime, preparedAt);
    }

    public Hold(TryId id, Key anchor, Span span, long preparedAt) {
        this(id, anchor, span.start(), span, KeyUse.READ, null, Lifetime.UNLIMITED, preparedAt);
    }

    private Hold(
            TryId id,
            Key anchor,
            Key key,
            @Nullable Span span,
            KeyUse use,
            byte @Nullable [] value,
            Lifetime lifetime,
            long preparedAt) {
        this.span = span;
        this.id = id;
        this.anchor = anchor;
        this.key = key;
        this.use = use;
        this.value = value;
        this.lifetime = lifetime;
        this.preparedAt = preparedAt;
        this.floor = preparedAt;
    }

    /** An increment that has committed at this timestamp without a prepare, and waits only for earlier ones. */
    public static Hold joining(TryId id, Key key, KeyUse use, long commit) {
        return new Hold(id, key, key, use, null, Lifetime.UNLIMITED, commit - 1).resumedAt(commit - 1, true);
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

    /** Null if none of it lies there. */
    @Nullable
    Hold within(Span range) {
        if (span == null) {
            return range.contains(key) ? this : null;
        }
        return span.overlaps(range)
                ? new Hold(id, anchor, span.intersect(range), preparedAt).resumedAt(floor, false)
                : null;
    }

    /** Whether it is on a span with the key, and is not the writer's own. */
    boolean keepsOut(Key written, @Nullable TryId writer) {
        return span != null && span.contains(written) && !id.equals(writer);
    }

    /** Without its value, and without the anchor, which all of a try's keys share. */
    public static long heapBytesOfKey(Key key) {
        return (long) OVERHEAD_BYTES + key.length();
    }

    /** Its start counts twice, as it is saved. */
    public static long heapBytesOfSpan(Key anchor, Key start, int endBytes) {
        return heapBytesOfKey(start) + start.length() + endBytes + anchor.length();
    }

    long heapBytes() {
        return span == null
                ? heapBytesOfKey(key) + (value == null ? 0 : value.length)
                : heapBytesOfSpan(anchor, key, span.end().length());
    }
}
