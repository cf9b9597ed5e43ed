package io.stillframe.feed;

import io.stillframe.mvcc.Cursor;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a node found at the start of a {@link Stretch}. */
sealed interface Finding {
    /**
     * The versions before {@code resume}, or those of the whole stretch if that is null.
     *
     * @param unknownRepairsFrom see {@link Stretch}; 0 from version 0.7.0
     */
    record Changes(List<Version> versions, @Nullable Cursor resume, long unknownRepairsFrom) implements Finding {}

    /** A restore had closed these keys at the time of the pass. */
    record Closed(Span keys) implements Finding {}
}
