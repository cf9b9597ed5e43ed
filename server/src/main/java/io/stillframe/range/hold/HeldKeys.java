package io.stillframe.range.hold;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.TryId;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What other threads see of a range's {@link Holds}, as of some applied entry. What it says of a single key may be newer,
 * but a hold never leaves it before its version is in the store.
 */
public final class HeldKeys {
    /** The floor of a key that no transaction is about to change. */
    public static final long NO_FLOOR = Long.MAX_VALUE;

    public static final HeldKeys NONE = new HeldKeys(Map.of(), Map.of(), List.of(), NO_FLOOR, NO_FLOOR, 0);

    /** For adders, the key's integer stays between the lowest and the highest, whichever of them commit. */
    public record Held(Access access, long floor, long lowest, long highest) {}

    private final Map<Key, Held> keys;
    private final Map<TryId, Holds.OfTry> tries;
    private final List<Hold> onSpans;
    private final long floor;
    private final long oldest;
    private final long heapBytes;

    HeldKeys(
            Map<Key, Held> keys,
            Map<TryId, Holds.OfTry> tries,
            List<Hold> onSpans,
            long floor,
            long oldest,
            long heapBytes) {
        this.keys = keys;
        this.tries = tries;
        this.onSpans = onSpans;
        this.floor = floor;
        this.oldest = oldest;
        this.heapBytes = heapBytes;
    }

    /** Every version that a hold has yet to write is above this. */
    public long floor() {
        return floor;
    }

    /** Whether some hold may yet write a version. */
    public boolean mayWrite() {
        return floor != NO_FLOOR;
    }

    /** Whether a hold may yet write a version of the key, at or below the timestamp. */
    public boolean mayWrite(Key key, long upTo) {
        Held held = floor < upTo ? keys.get(key) : null;
        return held != null && held.floor() < upTo;
    }

    /** The keys of the span of which that is true. */
    public List<Key> unwrittenIn(Span span, long upTo) {
        return floor >= upTo
                ? List.of()
                : keys.keySet().stream()
                        .filter(key -> span.contains(key) && mayWrite(key, upTo))
                        .toList();
    }

    /** Whether another try holds a span with the key. */
    public boolean isScanned(Key key, @Nullable TryId writer) {
        return !onSpans.isEmpty() && onSpans.stream().anyMatch(hold -> hold.keepsOut(key, writer));
    }

    /** Null if nothing holds the key itself. */
    public @Nullable Access accessTo(Key key) {
        Held held = keys.get(key);
        return held == null ? null : held.access();
    }

    /** Null if nothing holds the key itself. */
    public @Nullable Held of(Key key) {
        return keys.get(key);
    }

    /** The timestamp of the oldest hold or decision. */
    public long oldest() {
        return oldest;
    }

    /** Those of one undecided try. */
    public long heapBytesOf(TryId id) {
        Holds.OfTry own = tries.get(id);
        return own == null ? 0 : own.heapBytes.get();
    }

    public long heapBytes() {
        return heapBytes;
    }
}
