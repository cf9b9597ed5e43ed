package io.stillframe.range.state;

import static io.stillframe.protocol.ByteReader.malformed;

import io.stillframe.protocol.Key;
import org.jspecify.annotations.Nullable;

/**
 * The anchors of the holds in one page, state or copy, as it is written or read. A hold may share the anchor of the one before
 * it. 0.7.0 refuses that form: it repeats the anchor for each key, which can make 32 MiB of a request of 100 KB.
 *
 * <p>So anchors are repeated until the upgrade has ended, but never beyond what the heap can take. See {@code
 * journal/cost-of-a-write.md}.
 */
public final class Anchors {
    private final boolean everyNodeShares;
    private final long repeatedBytesMax;
    private long repeatedBytes;
    private @Nullable Key last;

    Anchors(boolean everyNodeShares, long repeatedBytesMax) {
        this.everyNodeShares = everyNodeShares;
        this.repeatedBytesMax = repeatedBytesMax;
    }

    /** For reading either form, or writing that of 0.7.0. */
    static Anchors repeated() {
        return new Anchors(false, Long.MAX_VALUE);
    }

    static Anchors shared() {
        return new Anchors(true, 0);
    }

    /** Whether the next hold that is written leaves this anchor out. */
    boolean omits(Key anchor) {
        if (!anchor.equals(last)) {
            last = anchor;
            return false;
        }
        repeatedBytes += anchor.length();
        return everyNodeShares || repeatedBytes > repeatedBytesMax;
    }

    /** Whether any node of the cluster can read what has been written. */
    public boolean suitEveryNode() {
        return everyNodeShares || repeatedBytes <= repeatedBytesMax;
    }

    /** The anchor of the next hold that is read, given the one that it has, if any. Equal neighbours get one object. */
    Key read(@Nullable Key stored) {
        if (stored != null && !stored.equals(last)) {
            last = stored;
        }
        if (last == null) {
            throw malformed("a hold shares the anchor of no other");
        }
        return last;
    }
}
