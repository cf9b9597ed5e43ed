package io.stillframe.range.state;

import static io.stillframe.protocol.ByteReader.malformed;

import io.stillframe.protocol.Key;
import org.jspecify.annotations.Nullable;

/**
 * The anchors of the holds in one page, state or copy, as it is written or read. A hold may share the anchor of the one before
 * it. Repeating it for each key could make 32 MiB of a request of 100 KB. See {@code journal/cost-of-a-write.md}.
 */
final class Anchors {
    private @Nullable Key last;

    /** Whether the next hold that is written leaves this anchor out. */
    boolean omits(Key anchor) {
        boolean shared = anchor.equals(last);
        last = anchor;
        return shared;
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
